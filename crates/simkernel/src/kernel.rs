//! Virtual time, threads and processes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::cpu::{self, Context};
use crate::descriptors::{Id, Objects};
use crate::drives::Drives;
use crate::heap::Heap;
use crate::network::Network;

/// Nanoseconds of the monotonic clock, which all hosts share.
pub(crate) type Time = u64;
pub(crate) type Pid = usize;
pub(crate) type Tid = usize;

pub(crate) const MICROSECOND: Time = 1000;
pub(crate) const MILLISECOND: Time = 1000 * MICROSECOND;
pub(crate) const SECOND: Time = 1000 * MILLISECOND;
/// The machines have been up for a while, so that a program may subtract from an instant.
pub(crate) const BOOT: Time = 100_000 * SECOND;
/// From the monotonic clock to the wall's.
pub(crate) const EPOCH: Time = 1_800_000_000 * SECOND;
/// The run ends with this process.
pub(crate) const FIRST_PROCESS: Pid = 1;

/// How a process ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Exit {
    /// By itself, with this status.
    Status(i32),
    /// By this signal.
    Signal(i32),
}

impl Exit {
    /// By `abort`.
    pub const ABORTED: Self = Self::Signal(libc::SIGABRT);
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Event {
    /// It is void unless the thread still has this ticket.
    Run(Tid, u64),
    Transmit(Id),
    Reset(Id),
    Probe(Id, u64),
}

pub(crate) struct Thread {
    pub(crate) pid: Pid,
    context: Context,
    ticket: u64,
    is_waiting: bool,
    pub(crate) has_ended: bool,
    /// Where the C library wants to be told of its end.
    pub(crate) end_flag: u64,
}

pub(crate) struct Process {
    pub(crate) name: String,
    pub(crate) host: usize,
    pub(crate) heap: *mut Heap,
    statics: Box<[u8]>,
    pub(crate) descriptors: Vec<Option<Id>>,
    /// Its mappings of files, by address.
    pub(crate) mappings: BTreeMap<u64, u64>,
    pub(crate) handlers: BTreeMap<i32, usize>,
    pub(crate) signals: VecDeque<i32>,
    pub(crate) main_thread: Tid,
    pub(crate) exit: Option<Exit>,
    /// Becomes readable when it has ended.
    pub(crate) pidfds: Vec<Id>,
    /// While it is paused, the threads that would have run.
    pub(crate) held: Option<Vec<Tid>>,
    pub(crate) max_stall: Time,
    stalled_until: Time,
    pub(crate) unfinished_line: Vec<u8>,
    pub(crate) wakeups: u64,
}

pub(crate) struct Kernel {
    pub(crate) seed: u64,
    pub(crate) rng: SmallRng,
    pub(crate) now: Time,
    /// A digest of every call, with its time and result, and of every byte sent.
    pub(crate) trace: u64,
    pub(crate) calls: u64,
    events: BinaryHeap<Reverse<(Time, u64, Event)>>,
    scheduled: u64,
    pub(crate) current: Tid,
    #[expect(clippy::vec_box, reason = "a switch writes to a thread after the kernel's borrow has ended")]
    pub(crate) threads: Vec<Box<Thread>>,
    pub(crate) processes: Vec<Process>,
    /// The process to which the next new thread belongs, if not to its maker's.
    pub(crate) starting: Option<Pid>,
    first_statics: Box<[u8]>,
    pub(crate) futexes: BTreeMap<(Pid, u64), VecDeque<Tid>>,
    pub(crate) next_stack: u64,
    pub(crate) objects: Objects,
    pub(crate) network: Network,
    pub(crate) drives: Drives,
}

impl Kernel {
    /// The calling thread becomes process zero, whose only job is to start the first real one.
    pub(crate) fn new(seed: u64) -> Self {
        let mut kernel = Self {
            seed,
            rng: SmallRng::seed_from_u64(seed),
            now: BOOT,
            trace: 0,
            calls: 0,
            events: BinaryHeap::new(),
            scheduled: 0,
            current: 0,
            threads: Vec::new(),
            processes: Vec::new(),
            starting: None,
            first_statics: cpu::copy_statics(),
            futexes: BTreeMap::new(),
            next_stack: 0x1000_0000_0000,
            objects: Objects::default(),
            network: Network::default(),
            drives: Drives::default(),
        };
        let host = kernel.network.add_host();
        let pid = kernel.add_process("init", host);
        kernel.add_thread(pid, Context::of_this_thread(), 0);
        kernel
    }

    pub(crate) fn pid(&self) -> Pid {
        self.threads[self.current].pid
    }

    pub(crate) fn process(&mut self) -> &mut Process {
        &mut self.processes[self.threads[self.current].pid]
    }

    pub(crate) fn add_process(&mut self, name: &str, host: usize) -> Pid {
        let process = Process {
            name: name.into(),
            host,
            heap: Heap::create(self.processes.len() + 1),
            statics: self.first_statics.clone(),
            descriptors: self.objects.standard_streams(),
            mappings: BTreeMap::new(),
            handlers: BTreeMap::new(),
            signals: VecDeque::new(),
            main_thread: self.threads.len(),
            exit: None,
            pidfds: Vec::new(),
            held: None,
            max_stall: 0,
            stalled_until: 0,
            unfinished_line: Vec::new(),
            wakeups: 0,
        };
        self.processes.push(process);
        self.processes.len() - 1
    }

    pub(crate) fn add_thread(&mut self, pid: Pid, context: Context, end_flag: u64) -> Tid {
        self.threads.push(Box::new(Thread {
            pid,
            context,
            ticket: 0,
            is_waiting: false,
            has_ended: false,
            end_flag,
        }));
        self.threads.len() - 1
    }

    /// No two readings are equal, as on a real machine.
    pub(crate) fn read_clock(&mut self, clock: i32) -> libc::timespec {
        self.now += 1;
        let mut tv_sec = (self.now / SECOND) as i64;
        if matches!(clock, libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE) {
            let host = self.process().host;
            tv_sec += (EPOCH / SECOND) as i64 + self.network.hosts[host].clock_offset_s;
        }
        libc::timespec { tv_sec, tv_nsec: (self.now % SECOND) as i64 }
    }

    pub(crate) fn record(&mut self, value: u64) {
        self.trace = (self.trace.rotate_left(23) ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    pub(crate) fn at(&mut self, time: Time, event: Event) {
        self.scheduled += 1;
        self.events.push(Reverse((time, self.scheduled, event)));
    }

    /// How long a thread takes to get a processor. It is what shuffles the threads.
    fn wake_latency(&mut self) -> Time {
        let most = if self.rng.random_ratio(1, 64) { 800 } else { 40 };
        self.rng.random_range(2 * MICROSECOND..most * MICROSECOND)
    }

    pub(crate) fn make_ready(&mut self, tid: Tid, after: Time) {
        let (time, thread) = (after + self.wake_latency(), &mut self.threads[tid]);
        (thread.is_waiting, thread.ticket) = (false, thread.ticket + 1);
        let event = Event::Run(tid, thread.ticket);
        self.at(time, event);
    }

    /// Has a thread try its call again, if it is waiting in one. That is always harmless.
    pub(crate) fn wake(&mut self, tid: Tid) {
        if self.threads[tid].is_waiting {
            self.make_ready(tid, self.now);
        }
    }

    /// The current thread runs again when it is woken, or at `deadline`.
    pub(crate) fn wait(&mut self, deadline: Option<Time>) {
        self.threads[self.current].ticket += 1;
        if let Some(deadline) = deadline {
            self.make_ready(self.current, deadline.min(Time::MAX / 2));
        }
        self.threads[self.current].is_waiting = true;
    }

    /// Lets time pass until a thread can run. Unless that is the current one, says where to save this and to go on.
    pub(crate) fn schedule(&mut self) -> Option<(*mut usize, Context)> {
        let next = loop {
            let Some(Reverse((time, _, event))) = self.events.pop() else {
                self.fail("every thread waits for ever")
            };
            self.now = self.now.max(time);
            match event {
                Event::Run(tid, ticket) if self.threads[tid].ticket == ticket && self.may_run(tid) => {
                    break tid;
                }
                Event::Run(..) => {}
                Event::Transmit(socket) => self.transmit(socket),
                Event::Reset(socket) => self.abort(socket, libc::ECONNRESET),
                Event::Probe(socket, ticket) => self.probe(socket, ticket),
            }
        };
        let (from, to) = (self.pid(), self.threads[next].pid);
        self.processes[to].wakeups += 1;
        if from != to {
            cpu::save_statics(&mut self.processes[from].statics);
            // SAFETY: the next thread belongs to that process.
            unsafe { cpu::load_statics(&self.processes[to].statics) };
        }
        let last = std::mem::replace(&mut self.current, next);
        (last != next).then(|| (self.threads[last].context.saved_stack(), self.threads[next].context))
    }

    fn may_run(&mut self, tid: Tid) -> bool {
        self.threads[tid].is_waiting = false;
        let process = &mut self.processes[self.threads[tid].pid];
        if process.exit.is_some() || self.threads[tid].has_ended {
            return false;
        } else if let Some(held) = &mut process.held {
            held.push(tid);
            return false;
        } else if process.max_stall > 0 && self.now > process.stalled_until + MILLISECOND && self.rng.random()
        {
            let most = process.max_stall >> self.rng.random_range(0..6);
            process.stalled_until = self.now + self.rng.random_range(0..=most);
        }
        let until = process.stalled_until;
        if until > self.now {
            self.make_ready(tid, until);
        }
        until <= self.now
    }

    pub(crate) fn signal(&mut self, pid: Pid, signal: i32) {
        let process = &mut self.processes[pid];
        match process.handlers.get(&signal).copied().unwrap_or(libc::SIG_DFL) {
            libc::SIG_DFL => self.end_process(pid, Exit::Signal(signal)),
            libc::SIG_IGN => {}
            _ => {
                process.signals.push_back(signal);
                let main_thread = process.main_thread;
                self.wake(main_thread);
            }
        }
    }

    /// A signal that the current thread must handle, with the handler's address.
    pub(crate) fn take_signal(&mut self) -> Option<(i32, usize)> {
        let (tid, process) = (self.current, self.process());
        let signal = process.signals.pop_front_if(|_| process.main_thread == tid)?;
        Some((signal, process.handlers[&signal]))
    }

    /// Its threads stay where they are for ever, so no destructor runs.
    pub(crate) fn end_process(&mut self, pid: Pid, exit: Exit) {
        if self.processes[pid].exit.is_some() {
            return;
        } else if pid == FIRST_PROCESS {
            self.finish(exit == Exit::Status(0));
        }
        let process = &mut self.processes[pid];
        process.exit = Some(exit);
        let (descriptors, pidfds) =
            (std::mem::take(&mut process.descriptors), std::mem::take(&mut process.pidfds));
        // SAFETY: only its own threads use its heap and its mappings, and they never run again.
        unsafe {
            Heap::destroy(process.heap);
            for (start, len) in std::mem::take(&mut process.mappings) {
                libc::munmap(start as _, len as usize);
            }
        }
        descriptors.into_iter().flatten().for_each(|id| self.release(id));
        pidfds.into_iter().for_each(|id| self.notify(id, libc::EPOLLIN));
    }

    /// Writes the whole lines among `bytes` to the run's log.
    pub(crate) fn log(&mut self, bytes: &[u8]) {
        let (seconds, process) = ((self.now - BOOT) as f64 / SECOND as f64, self.process());
        for part in bytes.split_inclusive(|&byte| byte == b'\n') {
            process.unfinished_line.extend(part);
            if part.ends_with(b"\n") {
                let line = std::mem::take(&mut process.unfinished_line);
                print(
                    2,
                    format!("{seconds:11.6} {:8} {}", process.name, String::from_utf8_lossy(&line))
                        .as_bytes(),
                );
            }
        }
    }

    pub(crate) fn fail(&mut self, why: &str) -> ! {
        self.log(format!("the simulated kernel gives up: {why}\n").as_bytes());
        self.finish(false)
    }

    /// The last line of the output is for [`crate::run`].
    fn finish(&self, has_passed: bool) -> ! {
        print(1, format!("\n{} {} {}", self.trace, self.now - BOOT, self.calls).as_bytes());
        // SAFETY: it ends the program.
        unsafe { libc::_exit((!has_passed).into()) }
    }
}

/// Writes to a real standard stream, without the locks that the standard library keeps in statics.
pub(crate) fn print(descriptor: u64, bytes: &[u8]) {
    // SAFETY: the bytes outlive the call. The streams are files, which take a write whole.
    unsafe {
        cpu::syscall(libc::SYS_write, [descriptor, bytes.as_ptr() as u64, bytes.len() as u64, 0, 0, 0])
    };
}
