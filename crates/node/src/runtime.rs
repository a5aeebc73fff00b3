//! The control thread's runtime.

use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, LocalOptions, LocalRuntime};

/// Less than the ten seconds after which an idle thread ends, so two threads take turns and one is free.
const SHIFT: Duration = Duration::from_secs(6);

/// A runtime that outlasts a limit on the number of threads.
pub(crate) fn start() -> io::Result<LocalRuntime> {
    // Not a `LocalSet`, which would poll the node's future, and with it the watches on etcd, at every wake-up.
    let runtime = Builder::new_current_thread().enable_all().build_local(LocalOptions::default())?;
    runtime.spawn_blocking(keep_a_thread);
    Ok(runtime)
}

/// Tokio panics if it has no thread for blocking work and can start none. While it has one, the work waits instead.
///
/// Each of these jobs queues the next behind all that waits, so a thread is always there and starves nothing.
/// Keeping threads for ever would do too, but would keep those of the largest burst.
fn keep_a_thread() {
    std::thread::sleep(SHIFT);
    tokio::task::spawn_blocking(keep_a_thread);
}

#[cfg(test)]
mod tests {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, sock_filter, sock_fprog};

    use super::*;

    /// Makes this thread's attempts to start another fail as they do at a limit, which would not bind root.
    fn forbid_threads() {
        let step = |code: u32, jt, k| sock_filter { code: code as u16, jt, jf: 0, k };
        let mut steps = [
            step(BPF_LD | BPF_W | BPF_ABS, 0, 0),
            step(BPF_JMP | BPF_JEQ | BPF_K, 2, libc::SYS_clone as u32),
            step(BPF_JMP | BPF_JEQ | BPF_K, 1, libc::SYS_clone3 as u32),
            step(BPF_RET | BPF_K, 0, libc::SECCOMP_RET_ALLOW),
            step(BPF_RET | BPF_K, 0, libc::SECCOMP_RET_ERRNO | libc::EAGAIN as u32),
        ];
        let program = sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        rustix::thread::set_no_new_privs(true).unwrap();
        // SAFETY: the program outlives the call, and binds only this thread.
        let result =
            unsafe { libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &raw const program) };
        assert!(result == 0 && std::thread::Builder::new().spawn(|| ()).is_err());
    }

    #[test]
    fn work_is_done_although_no_thread_can_be_started_for_it() {
        let story = || {
            let runtime = start().unwrap();
            forbid_threads();
            assert_eq!(runtime.block_on(runtime.spawn_blocking(|| 7)).unwrap(), 7);
            runtime.shutdown_background();
        };
        std::thread::spawn(story).join().unwrap();
    }
}
