//! Starts a run in a new copy of this program, which turns to it before `main`.

use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, fs, io, ptr};

use foldhash::SharedSeed;

use crate::kernel::Kernel;
use crate::{Host, cpu};

/// Holds where the first process begins, the seed and the argument.
const VARIABLE: &str = "SIMKERNEL_RUN";
/// A thread that spins without a system call stops virtual time. This limit on processor time ends such a run.
const MAX_PROCESSOR_SECONDS: u64 = 1800;

/// A run that has ended.
#[derive(Debug, Clone)]
pub struct Run {
    /// Whether its first process returned, and did not panic.
    pub has_passed: bool,
    /// What its processes wrote to standard output.
    pub output: String,
    /// What they wrote to standard error. Each line has its time and its process.
    pub log: String,
    /// A digest of every system call, with its time and result, and of every byte that was sent.
    pub trace: u64,
    /// How long it took in virtual time.
    pub simulated: Duration,
    /// How many system calls it made.
    pub calls: u64,
}

/// Runs `main` with `argument` as the first process of a new world, which ends with it.
///
/// It has no environment and no files, so a run depends on nothing but the build and these arguments.
pub fn run(main: fn(&str), seed: u64, argument: &str) -> io::Result<Run> {
    let directory = tempfile::Builder::new().prefix("simkernel-").tempdir_in("/dev/shm")?;
    let [root, output, log] = ["root", "output", "log"].map(|name| directory.path().join(name));
    fs::create_dir(&root)?;
    let offset = (main as usize).wrapping_sub(before_main as *const () as usize);
    let status = Command::new("/proc/self/exe")
        .env_clear()
        .env(VARIABLE, format!("{offset} {seed} {argument}"))
        .current_dir(root)
        .stdin(Stdio::null())
        .stdout(fs::File::create(&output)?)
        .stderr(fs::File::create(&log)?)
        .status()?;
    let (output, mut log) = (fs::read_to_string(output)?, fs::read_to_string(log)?);
    if status.code().is_none() {
        log += &format!("the run itself ended with {status}\n");
    }
    let (output, figures) = output.rsplit_once('\n').unwrap_or_default();
    let figure = |index| figures.split(' ').nth(index).and_then(|it| it.parse().ok()).unwrap_or(0);
    let (trace, simulated, calls) = (figure(0), Duration::from_nanos(figure(1)), figure(2));
    Ok(Run { has_passed: status.success(), output: output.into(), log, trace, simulated, calls })
}

/// Before `main` the statics are as the linker left them, and there is no other thread.
#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = before_main;

extern "C" fn before_main() {
    let Ok(order) = env::var(VARIABLE) else { return };
    let [offset, seed, argument] = order.splitn(3, ' ').collect::<Vec<_>>()[..] else {
        panic!("{VARIABLE} is malformed")
    };
    let [offset, seed] = [offset, seed].map(|number| number.parse::<u64>().expect("it is a number"));
    let mut descriptors = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: `run` took the offset from this same program. Nobody else reads the seed while it is written.
    let main: fn(&str) = unsafe {
        libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
        libc::setrlimit(
            libc::RLIMIT_CPU,
            &libc::rlimit { rlim_cur: MAX_PROCESSOR_SECONDS, rlim_max: MAX_PROCESSOR_SECONDS },
        );
        libc::getrlimit(libc::RLIMIT_NOFILE, &mut descriptors);
        libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur: descriptors.rlim_max, ..descriptors });
        libc::mallopt(libc::M_ARENA_MAX, 1);
        // It would come from addresses that the real kernel chooses, and there is no other way to set it.
        let hash_seed = ptr::from_ref(SharedSeed::global_random()).expose_provenance();
        ptr::with_exposed_provenance_mut::<SharedSeed>(hash_seed).write_volatile(SharedSeed::from_u64(seed));
        std::mem::transmute((before_main as *const () as usize).wrapping_add(offset as usize))
    };
    // This takes one of the C library's few keys for thread-local values, which each process would otherwise do.
    drop(std::thread::current());
    let argument = argument.to_owned();
    cpu::start(|| Kernel::new(seed));
    Host::FIRST.spawn("story", move || main(&argument));
    loop {
        std::thread::park();
    }
}
