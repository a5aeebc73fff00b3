//! Which part of the kernel answers which call, and the calls about threads, time and memory.

use libc::*;
use rand::{Rng, RngCore};

use crate::cpu::{self, Context, Registers};
use crate::descriptors::Kind;
use crate::kernel::{EPOCH, Exit, Kernel, MICROSECOND, Time, print};
use crate::user::Address;

/// What every host says that it has.
const PROCESSORS: u32 = 8;
const MAX_DESCRIPTORS: u64 = 1 << 20;
const PR_GET_AUXV: i32 = 0x4155_5856;

/// A system call in progress. It is attempted again each time its thread is woken.
pub(crate) struct Call {
    pub(crate) number: i64,
    pub(crate) args: [u64; 6],
    registers: Option<*const Registers>,
    pub(crate) is_first_attempt: bool,
    /// When it gives up or goes on, as the first attempt has decided.
    pub(crate) deadline: Option<Time>,
    /// It is done, and its thread has only lost the processor.
    result: Option<i64>,
}

pub(crate) enum Step {
    Done(i64),
    Switch,
}

/// Why a call has no result yet.
pub(crate) enum Stop {
    Errno(i32),
    /// Until the thread is woken, or the call's deadline.
    Wait,
}

pub(crate) type Outcome<T = i64> = Result<T, Stop>;

impl Call {
    pub(crate) fn new(number: i64, args: [u64; 6], registers: Option<&Registers>) -> Self {
        let registers = registers.map(std::ptr::from_ref);
        Self { number, args, registers, is_first_attempt: true, deadline: None, result: None }
    }

    /// Waits, unless `timeout` has passed since the first wait.
    pub(crate) fn wait_for(&mut self, now: Time, timeout: Option<Time>) -> Outcome<()> {
        self.deadline = self.deadline.or(timeout.map(|timeout| now.saturating_add(timeout)));
        if self.deadline.is_some_and(|deadline| deadline <= now) { Ok(()) } else { Err(Stop::Wait) }
    }
}

/// Passes a call to the real kernel. Its descriptors and paths must have been translated.
pub(crate) fn real<const N: usize>(number: i64, args: [u64; N]) -> Outcome {
    // SAFETY: the arguments are those of a simulated thread's own call, or point to the kernel's own values.
    match unsafe { cpu::syscall(number, std::array::from_fn(|at| args.get(at).copied().unwrap_or(0))) } {
        error @ -4095..0 => Err(Stop::Errno(-error as i32)),
        result => Ok(result),
    }
}

/// Succeeds, with `value` written to the address `at`.
fn give<T>(at: u64, value: T) -> Outcome {
    Address(at).write(value);
    Ok(0)
}

#[expect(non_upper_case_globals, reason = "they are the C library's names")]
impl Kernel {
    pub(crate) fn attempt(&mut self, call: &mut Call) -> Step {
        let [a, b, c, ..] = call.args;
        if let Some(result) = call.result {
            return Step::Done(result);
        }
        // These leave no trace, so that a replay may log more than the run did.
        match call.number {
            SYS_write if a == 1 => print(1, Address(b).slice(c)),
            SYS_write if a == 2 => self.log(Address(b).slice(c)),
            SYS_brk | SYS_mmap | SYS_munmap | SYS_mremap | SYS_mprotect | SYS_madvise => {
                return Step::Done(self.memory_call(call).unwrap_or_else(Stop::result));
            }
            _ => return self.attempt_traced(call),
        }
        Step::Done(c as i64)
    }

    fn attempt_traced(&mut self, call: &mut Call) -> Step {
        let result = match self.dispatch(call) {
            Err(Stop::Wait) => {
                call.is_first_attempt = false;
                self.wait(call.deadline);
                return Step::Switch;
            }
            outcome => outcome.unwrap_or_else(Stop::result),
        };
        self.calls += 1;
        self.record(self.now ^ (call.number as u64) << 52);
        self.record(result as u64 ^ (self.current as u64) << 32);
        // Whoever a call has woken may run before its caller goes on. The C library holds no lock at these.
        if matches!(call.number, SYS_futex | SYS_sendto | SYS_writev | SYS_write)
            && self.rng.random_ratio(1, 8)
        {
            call.result = Some(result);
            self.make_ready(self.current, self.now);
            return Step::Switch;
        }
        Step::Done(result)
    }

    fn dispatch(&mut self, call: &mut Call) -> Outcome {
        let [a, b, c, d, ..] = call.args;
        let done = |()| Ok(0);
        match call.number {
            SYS_futex => self.futex(call),
            SYS_clone => self.clone_thread(call),
            SYS_exit => self.end_thread(call),
            SYS_exit_group => self.end_own_process(Exit::Status(a as i32)),
            SYS_tgkill => self.end_own_process(Exit::Signal(c as i32)),
            SYS_sched_yield => call.wait_for(self.now, Some(MICROSECOND)).and_then(done),
            SYS_nanosleep => call.wait_for(self.now, Address(a).nanos()).and_then(done),
            SYS_clock_nanosleep => {
                let origin = if b as i32 & TIMER_ABSTIME == 0 { 0 } else { self.now };
                let timeout = Address(c).nanos().map(|time| time.saturating_sub(origin));
                call.wait_for(self.now, timeout).and_then(done)
            }
            SYS_clock_gettime => give(b, self.read_clock(a as i32)),
            SYS_getrandom => {
                self.rng.fill_bytes(Address(a).slice(b));
                Ok(b as i64)
            }
            SYS_getpid => Ok(self.pid() as i64),
            SYS_gettid => Ok(self.current as i64 + 1),
            SYS_rt_sigaction => {
                let handlers = &mut self.process().handlers;
                Address(c).write([handlers.get(&(a as i32)).copied().unwrap_or(SIG_DFL), 0, 0, 0]);
                handlers.extend((b != 0).then(|| (a as i32, Address(b).read())));
                Ok(0)
            }
            SYS_rt_sigprocmask => give(c, 0u64),
            SYS_sched_getaffinity => {
                Address(c).write((1u64 << PROCESSORS) - 1);
                Ok(8)
            }
            SYS_prlimit64 if b == RLIMIT_NOFILE.into() => give(d, [MAX_DESCRIPTORS; 2]),
            SYS_prlimit64 => give(d, [RLIM_INFINITY; 2]),
            // Without the address of the vDSO, nobody finds the real clock.
            SYS_prctl if a as i32 == PR_GET_AUXV => {
                Address(b).write([AT_PAGESZ, 4096, AT_CLKTCK, 100, AT_NULL, 0]);
                Ok(48)
            }
            SYS_prctl
            | SYS_set_robust_list
            | SYS_rseq
            | SYS_sigaltstack
            | SYS_sched_setaffinity
            | SYS_setpriority => Ok(0),
            SYS_getuid | SYS_geteuid | SYS_getgid | SYS_getegid | SYS_uname => real(call.number, call.args),
            // Their callers have another way.
            SYS_clone3 | SYS_splice | SYS_copy_file_range => Err(Stop::Errno(ENOSYS)),

            SYS_close => self.close(a),
            SYS_dup => self.duplicate(a),
            SYS_fcntl if matches!(b as i32, F_DUPFD | F_DUPFD_CLOEXEC) => self.duplicate(a),
            SYS_fcntl if matches!(b as i32, F_GETFD | F_SETFD) => self.id(a).map(|_| 0),
            SYS_fcntl if b as i32 == F_GETFL && !self.is_file(a) => {
                Ok(i64::from(O_RDWR | if self.object(a)?.is_nonblocking { O_NONBLOCK } else { 0 }))
            }
            SYS_fcntl if b as i32 == F_SETFL => self.set_nonblocking(a, c as i32 & O_NONBLOCK != 0),
            SYS_ioctl if b == FIONBIO => self.set_nonblocking(a, Address(c).read::<i32>() != 0),
            SYS_ioctl if b == TCGETS => Err(Stop::Errno(ENOTTY)),
            SYS_eventfd2 => Ok(self.open(Kind::Counter(a), b as i32 & EFD_NONBLOCK != 0)),
            SYS_epoll_create1 => Ok(self.open(Kind::Epoll(Default::default()), false)),
            SYS_epoll_ctl => self.epoll_control(a, b as i32, c, Address(d)),
            SYS_epoll_wait | SYS_epoll_pwait => self.epoll_wait(call),
            SYS_poll | SYS_ppoll => self.poll(call),
            SYS_read | SYS_write if matches!(self.object(a)?.kind, Kind::Counter(_)) => self.count(call),
            SYS_read | SYS_write | SYS_readv | SYS_writev if !self.is_file(a) => self.socket_call(call),
            SYS_sendfile | SYS_socket..=SYS_getsockopt | SYS_accept4 => self.socket_call(call),
            _ => self.file_call(call),
        }
    }

    pub(crate) fn unsupported(&mut self, call: &Call) -> ! {
        self.fail(&format!("system call {} with {:x?} is not simulated", call.number, call.args))
    }

    fn futex(&mut self, call: &mut Call) -> Outcome {
        let [address, operation, value, timeout, ..] = call.args;
        let (key, tid) = ((self.pid(), address), self.current);
        match operation as i32 & FUTEX_CMD_MASK {
            FUTEX_WAKE | FUTEX_WAKE_BITSET => Ok(self.wake_futex(address, value as u32 as usize)),
            command @ (FUTEX_WAIT | FUTEX_WAIT_BITSET) if call.is_first_attempt => {
                if Address(address).read::<u32>() != value as u32 {
                    return Err(Stop::Errno(EAGAIN));
                }
                self.futexes.entry(key).or_default().push_back(tid);
                call.deadline = Address(timeout).nanos().map(|time| match command {
                    FUTEX_WAIT => self.now.saturating_add(time),
                    _ if operation as i32 & FUTEX_CLOCK_REALTIME != 0 => time.saturating_sub(EPOCH),
                    _ => time,
                });
                Err(Stop::Wait)
            }
            FUTEX_WAIT | FUTEX_WAIT_BITSET => {
                let Some(waiters) = self.futexes.get_mut(&key).filter(|it| it.contains(&tid)) else {
                    return Ok(0);
                };
                call.wait_for(self.now, None)?;
                waiters.retain(|&waiter| waiter != tid);
                if waiters.is_empty() {
                    self.futexes.remove(&key);
                }
                Err(Stop::Errno(ETIMEDOUT))
            }
            _ => self.unsupported(call),
        }
    }

    fn wake_futex(&mut self, address: u64, most: usize) -> i64 {
        let key = (self.pid(), address);
        let mut waiters = self.futexes.remove(&key).unwrap_or_default();
        let count = most.min(waiters.len());
        waiters.drain(..count).for_each(|tid| self.wake(tid));
        if !waiters.is_empty() {
            self.futexes.insert(key, waiters);
        }
        count as i64
    }

    fn clone_thread(&mut self, call: &Call) -> Outcome {
        let [flags, stack, parent_tid, end_flag, thread_locals, _] = call.args;
        let Some(registers) = call.registers.filter(|_| flags as i32 & CLONE_THREAD != 0) else {
            self.unsupported(call)
        };
        // SAFETY: the registers outlive the call, and the C library has made the stack for this thread.
        let context = unsafe { Context::of_clone(&*registers, stack as usize, thread_locals as usize) };
        let pid = self.starting.take().unwrap_or(self.pid());
        let tid = self.add_thread(pid, context, end_flag);
        self.make_ready(tid, self.now);
        Address(parent_tid).write(tid as u32 + 1);
        Ok(tid as i64 + 1)
    }

    fn end_thread(&mut self, call: &Call) -> Outcome {
        assert!(call.is_first_attempt);
        let end_flag = self.threads[self.current].end_flag;
        Address(end_flag).write(0u32);
        self.wake_futex(end_flag, 1);
        // Its stack may be another thread's from now on, so no stale wake-up must run it.
        self.threads[self.current].has_ended = true;
        Err(Stop::Wait)
    }

    fn end_own_process(&mut self, exit: Exit) -> Outcome {
        self.end_process(self.pid(), exit);
        Err(Stop::Wait)
    }

    fn memory_call(&mut self, call: &Call) -> Outcome {
        let [start, len, third, flags, descriptor, offset] = call.args;
        match call.number {
            // Hash tables take a seed from the address of the stack.
            SYS_mmap if flags as i32 & MAP_STACK != 0 => {
                self.next_stack += len.next_multiple_of(4096);
                let start = self.next_stack - len.next_multiple_of(4096);
                real(SYS_mmap, [start, len, third, flags | MAP_FIXED_NOREPLACE as u64, descriptor, offset])
            }
            SYS_mmap if flags as i32 & MAP_ANONYMOUS == 0 => {
                let start = real(SYS_mmap, [start, len, third, flags, self.file(descriptor)?.real, offset])?;
                self.process().mappings.insert(start as u64, len);
                Ok(start)
            }
            SYS_munmap => {
                self.process().mappings.extract_if(start..start + len, |_, _| true).for_each(drop);
                real(SYS_munmap, call.args)
            }
            // Memory that nobody touches then costs nothing.
            SYS_madvise if third as i32 != MADV_DONTNEED => Ok(0),
            _ => real(call.number, call.args),
        }
    }
}

impl Stop {
    fn result(self) -> i64 {
        let Self::Errno(errno) = self else { unreachable!("a call that waits has no result") };
        -i64::from(errno)
    }
}
