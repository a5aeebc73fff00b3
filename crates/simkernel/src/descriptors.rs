//! What descriptors refer to, and the ways to wait for it.

use std::collections::BTreeSet;

use libc::*;

use crate::files::File;
use crate::kernel::{Kernel, MICROSECOND, MILLISECOND, Pid, Tid};
use crate::sockets::Socket;
use crate::syscalls::{Call, Outcome, Stop, real};
use crate::user::Address;

/// The number of an object. It is never used again.
pub(crate) type Id = usize;

pub(crate) enum Kind {
    Socket(Box<Socket>),
    File(File),
    /// An `eventfd`.
    Counter(u64),
    /// The objects on which something has happened since the last wait.
    Epoll(BTreeSet<Id>),
    /// A `pidfd`.
    Process(Pid),
    Terminal,
}

pub(crate) struct Object {
    pub(crate) kind: Kind,
    pub(crate) is_nonblocking: bool,
    /// A socket without any stays until it has sent everything.
    pub(crate) references: usize,
    waiters: Vec<Tid>,
    watches: Vec<Watch>,
}

/// An object's entry in an epoll set. All are edge-triggered.
#[derive(Clone, Copy)]
struct Watch {
    epoll: Id,
    descriptor: u64,
    events: i32,
    data: u64,
}

#[derive(Default)]
pub(crate) struct Objects(Vec<Option<Box<Object>>>);

impl Objects {
    pub(crate) fn add(&mut self, kind: Kind) -> Id {
        let object =
            Object { kind, is_nonblocking: false, references: 1, waiters: Vec::new(), watches: Vec::new() };
        self.0.push(Some(Box::new(object)));
        self.0.len() - 1
    }

    pub(crate) fn get(&mut self, id: Id) -> Option<&mut Object> {
        self.0[id].as_deref_mut()
    }

    pub(crate) fn remove(&mut self, id: Id) {
        self.0[id] = None;
    }

    pub(crate) fn ids(&self) -> std::ops::Range<Id> {
        0..self.0.len()
    }

    pub(crate) fn standard_streams(&mut self) -> Vec<Option<Id>> {
        (0..3).map(|_| Some(self.add(Kind::Terminal))).collect()
    }
}

impl Kernel {
    pub(crate) fn id(&mut self, descriptor: u64) -> Outcome<Id> {
        self.process()
            .descriptors
            .get(descriptor as u32 as usize)
            .copied()
            .flatten()
            .ok_or(Stop::Errno(EBADF))
    }

    pub(crate) fn object(&mut self, descriptor: u64) -> Outcome<&mut Object> {
        self.id(descriptor).map(|id| self.objects.get(id).expect("a descriptor keeps its object"))
    }

    pub(crate) fn open(&mut self, kind: Kind, is_nonblocking: bool) -> i64 {
        let id = self.objects.add(kind);
        self.objects.get(id).expect("it is new").is_nonblocking = is_nonblocking;
        self.install(id)
    }

    /// Gives the current process a descriptor, which takes over one of the object's references.
    pub(crate) fn install(&mut self, id: Id) -> i64 {
        let descriptors = &mut self.process().descriptors;
        let free = descriptors.iter().position(Option::is_none).unwrap_or(descriptors.len());
        descriptors.resize(descriptors.len().max(free + 1), None);
        descriptors[free] = Some(id);
        free as i64
    }

    /// Another reference to a descriptor's object.
    pub(crate) fn share(&mut self, descriptor: u64) -> Outcome<Id> {
        self.object(descriptor)?.references += 1;
        self.id(descriptor)
    }

    pub(crate) fn duplicate(&mut self, descriptor: u64) -> Outcome {
        self.share(descriptor).map(|id| self.install(id))
    }

    pub(crate) fn set_nonblocking(&mut self, descriptor: u64, is_nonblocking: bool) -> Outcome {
        self.object(descriptor)?.is_nonblocking = is_nonblocking;
        Ok(0)
    }

    pub(crate) fn close(&mut self, descriptor: u64) -> Outcome {
        let id = self.id(descriptor)?;
        self.process().descriptors[descriptor as u32 as usize] = None;
        self.release(id);
        Ok(0)
    }

    pub(crate) fn release(&mut self, id: Id) {
        let Some(object) = self.objects.get(id) else { return };
        object.references -= 1;
        if object.references > 0 {
            return;
        }
        object.watches.clear();
        match &object.kind {
            Kind::Socket(_) => return self.close_socket(id),
            Kind::File(file) => drop(real(SYS_close, [file.real])),
            _ => {}
        }
        self.objects.remove(id);
    }

    /// Has the current thread woken by the next news of an object.
    pub(crate) fn subscribe(&mut self, id: Id) {
        let waiters = &mut self.objects.get(id).expect("it is open").waiters;
        if !waiters.contains(&self.current) {
            waiters.push(self.current);
        }
    }

    /// Tells whoever waits for an object that `events` may have happened.
    pub(crate) fn notify(&mut self, id: Id, events: i32) {
        let Some(object) = self.objects.get(id) else { return };
        let (waiters, watches) = (std::mem::take(&mut object.waiters), object.watches.clone());
        waiters.into_iter().for_each(|tid| self.wake(tid));
        for watch in watches.into_iter().filter(|watch| (watch.events | EPOLLHUP | EPOLLERR) & events != 0) {
            if let Some(Object { kind: Kind::Epoll(ready), .. }) = self.objects.get(watch.epoll) {
                ready.insert(id);
                self.notify(watch.epoll, EPOLLIN);
            }
        }
    }

    fn readiness(&mut self, id: Id) -> i32 {
        match self.objects.get(id).map(|object| &object.kind) {
            Some(Kind::Socket(_)) => self.socket_readiness(id),
            Some(Kind::Counter(0) | Kind::Terminal) => EPOLLOUT,
            Some(Kind::Counter(_) | Kind::File(_)) => EPOLLIN | EPOLLOUT,
            Some(&Kind::Process(pid)) if self.processes[pid].exit.is_some() => EPOLLIN,
            _ => 0,
        }
    }

    pub(crate) fn epoll_control(
        &mut self,
        epoll: u64,
        operation: i32,
        descriptor: u64,
        event: Address,
    ) -> Outcome {
        let (epoll, id, descriptor) = (self.id(epoll)?, self.id(descriptor)?, descriptor as u32 as u64);
        let watches = &mut self.object(descriptor)?.watches;
        watches.retain(|watch| (watch.epoll, watch.descriptor) != (epoll, descriptor));
        if operation != EPOLL_CTL_DEL {
            let epoll_event { events, u64: data } = event.read();
            assert!(events as i32 & EPOLLET != 0, "only edge-triggered epoll is simulated");
            watches.push(Watch { epoll, descriptor, events: events as i32, data });
            let events = self.readiness(id);
            self.notify(id, events);
        }
        Ok(0)
    }

    pub(crate) fn epoll_wait(&mut self, call: &mut Call) -> Outcome {
        let [descriptor, events, most, timeout_ms, ..] = call.args;
        let (epoll, events) =
            (self.id(descriptor)?, Address(events).slice::<epoll_event>(most as u32 as u64));
        let Kind::Epoll(ready) = &mut self.object(descriptor)?.kind else { return Err(Stop::Errno(EINVAL)) };
        // Each round of a busy event loop must take some time.
        if call.is_first_attempt && (timeout_ms as i32 == 0 || !ready.is_empty()) {
            call.deadline = Some(self.now + MICROSECOND);
            return Err(Stop::Wait);
        }
        let (ids, mut count) =
            (ready.extract_if(.., |_| true).take(events.len() / 2 + 1).collect::<Vec<_>>(), 0);
        for id in ids {
            let readiness = self.readiness(id);
            for watch in self.objects.get(id).iter().flat_map(|it| &it.watches).filter(|it| it.epoll == epoll)
            {
                let happened = readiness & (watch.events | EPOLLHUP | EPOLLERR);
                if happened != 0 {
                    events[count] = epoll_event { events: happened as u32, u64: watch.data };
                    count += 1;
                }
            }
        }
        if count == 0 {
            self.subscribe(epoll);
            call.wait_for(self.now, u64::try_from(timeout_ms as i32).ok().map(|ms| ms * MILLISECOND))?;
        }
        Ok(count as i64)
    }

    pub(crate) fn poll(&mut self, call: &mut Call) -> Outcome {
        let [entries, len, timeout, ..] = call.args;
        let mut count = 0;
        for entry in Address(entries).slice::<pollfd>(len).iter_mut().filter(|entry| entry.fd >= 0) {
            let id = self.id(entry.fd as u64)?;
            entry.revents = self.readiness(id) as i16 & (entry.events | POLLHUP | POLLERR);
            count += i64::from(entry.revents != 0);
            self.subscribe(id);
        }
        if count == 0 {
            let in_ms = || u64::try_from(timeout as i32).ok().map(|ms| ms * MILLISECOND);
            call.wait_for(
                self.now,
                if call.number == SYS_poll { in_ms() } else { Address(timeout).nanos() },
            )?;
        }
        Ok(count)
    }

    /// Reads or writes an `eventfd`.
    pub(crate) fn count(&mut self, call: &Call) -> Outcome {
        let [descriptor, value, ..] = call.args;
        let id = self.id(descriptor)?;
        let Kind::Counter(count) = &mut self.object(descriptor)?.kind else {
            unreachable!("the caller has looked")
        };
        if call.number == SYS_write {
            *count += Address(value).read::<u64>();
            self.notify(id, EPOLLIN);
        } else if *count == 0 {
            return Err(Stop::Errno(EAGAIN));
        } else {
            Address(value).write(std::mem::take(count));
        }
        Ok(8)
    }
}
