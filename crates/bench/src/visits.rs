//! What each host has seen of a session, which decides what is checked on the clock, what the floor
//! counts, and who is a bystander.
//!
//! A session only changes at its end, so what a host has seen of it is always a prefix. Blocks that
//! sessions share are remembered by the host instead, so that a prompt counts once for each host.

use foldhash::HashMap;
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::contents::BytesSerial;
use crate::context::Context;
use crate::router::Seat;
use crate::trace::Host;

/// The hosts that one session has been on.
#[derive(Debug, Default)]
pub(crate) struct Visits(SmallVec<[(Host, Seen); 2]>);

/// What one host has seen of the blocks that sessions share.
#[derive(Debug, Default)]
pub(crate) struct SharedBlocks(Mutex<HashMap<BytesSerial, Seen>>);

/// How many leading blocks a host has seen.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Seen {
    /// Those that its engine has read from the node's memory. Appending a block does not read it.
    pub(crate) read: u32,
    /// Those that the host ever held.
    pub(crate) held: u32,
    /// Which of the node's lives `read` speaks of.
    life: u32,
}

impl Visits {
    pub(crate) fn hosts(&self) -> impl Iterator<Item = Host> {
        self.0.iter().map(|(host, _)| *host)
    }

    /// Notes that the session was sent to `host`.
    pub(crate) fn enter(&mut self, host: Host) -> &mut Seen {
        let found = self.hosts().position(|visited| visited == host);
        let index = found.unwrap_or_else(|| {
            self.0.push((host, Seen::default()));
            self.0.len() - 1
        });
        &mut self.0[index].1
    }

    /// What `seat` has seen of `context`, through this session or another.
    pub(crate) fn seen(&mut self, seat: Seat, context: &Context, shared: &SharedBlocks) -> Seen {
        let mut seen = self.enter(seat.host).in_life(seat.life);
        let mut start = 0;
        for (name, len) in context.shared() {
            if seen.read < start + len {
                let known = shared.0.lock().get(&name).copied().unwrap_or_default().in_life(seat.life);
                for (count, more) in [(&mut seen.read, known.read), (&mut seen.held, known.held)] {
                    if *count >= start {
                        *count = (*count).max(start + more.min(len));
                    }
                }
            }
            start += len;
        }
        seen
    }

    /// Records that `seat` has read the first `read` blocks of `context`, and holds all that are stored.
    pub(crate) fn record(&mut self, seat: Seat, read: u32, context: &Context, shared: &SharedBlocks) {
        let now = Seen { read, held: context.stored_len(), life: seat.life };
        let before = std::mem::replace(self.enter(seat.host), now).in_life(seat.life);
        shared.learn(context, before.read, now);
    }

    /// Tells each host what it has seen of blocks that have just come to be shared.
    pub(crate) fn share<'a>(&self, context: &Context, shared: impl Fn(Host) -> &'a SharedBlocks) {
        self.0.iter().for_each(|&(host, seen)| shared(host).learn(context, 0, seen));
    }

    /// The blocks from position `len` on have been replaced, so nobody has seen them.
    pub(crate) fn cut(&mut self, len: u32) {
        for (_, seen) in &mut self.0 {
            (seen.read, seen.held) = (seen.read.min(len), seen.held.min(len));
        }
    }
}

impl SharedBlocks {
    /// Merges in `seen`, of which the first `known` blocks are no news.
    fn learn(&self, context: &Context, known: u32, seen: Seen) {
        let mut start = 0;
        for (name, len) in context.shared() {
            if known < start + len {
                let within = |count: u32| count.saturating_sub(start).min(len);
                let mut blocks = self.0.lock();
                let entry = blocks.entry(name).or_default();
                let life = entry.life.max(seen.life);
                let read = entry.in_life(life).read.max(within(seen.in_life(life).read));
                *entry = Seen { read, held: entry.held.max(within(seen.held)), life };
            }
            start += len;
        }
    }
}

impl Seen {
    /// A restarted node has new memory, none of which its engine has read.
    fn in_life(self, life: u32) -> Self {
        Self { read: if self.life == life { self.read } else { 0 }, held: self.held, life }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::contents::Contents;
    use crate::contents::Values;
    use crate::context::tests::append;

    const A: Seat = Seat { host: 0, life: 0 };
    const B: Seat = Seat { host: 1, life: 0 };

    #[derive(Default)]
    struct Session(Context, Visits);

    struct World(Contents, [SharedBlocks; 2]);

    impl World {
        fn new() -> Self {
            Self(Contents::new(64, Values::Random), Default::default())
        }

        /// Gives how many blocks the engine had not read, and how many the host never held.
        fn turn(&self, Session(context, visits): &mut Session, seat: Seat, count: u32) -> (u32, u32) {
            let (len, shared) = (context.stored_len(), &self.1[seat.host]);
            let seen = visits.seen(seat, context, shared);
            append(context, count, &self.0);
            visits.record(seat, len, context, shared);
            (len - seen.read, len - seen.held)
        }

        fn fork(&self, Session(context, visits): &mut Session, len: u32) -> Session {
            let child = context.share(len);
            visits.share(context, |host| &self.1[host]);
            Session(child, Visits::default())
        }
    }

    #[test]
    fn a_host_that_gets_a_session_back_lacks_only_what_changed_since() {
        let (world, session) = (World::new(), &mut Session::default());
        assert_eq!(world.turn(session, A, 10), (0, 0));
        assert_eq!(world.turn(session, A, 2), (10, 0));
        assert_eq!(world.turn(session, B, 3), (12, 12));
        assert_eq!(world.turn(session, A, 0), (5, 3));

        session.0.cut(4);
        session.1.cut(4);
        world.turn(session, A, 6);
        assert_eq!(world.turn(session, B, 0), (6, 6));
    }

    #[test]
    fn a_shared_prompt_counts_once_for_each_host() {
        let (world, prompt) = (World::new(), &mut Session::default());
        world.turn(prompt, A, 8);

        assert_eq!(world.turn(&mut world.fork(prompt, 8), A, 1), (8, 0));
        assert_eq!(world.turn(&mut world.fork(prompt, 5), B, 1), (5, 5));
        assert_eq!(world.turn(&mut world.fork(prompt, 8), B, 1), (3, 3));
        assert_eq!(world.turn(&mut world.fork(prompt, 6), B, 1), (0, 0));
    }

    #[test]
    fn after_a_restart_everything_is_read_anew_but_was_once_held() {
        let (world, prompt) = (World::new(), &mut Session::default());
        world.turn(prompt, A, 8);
        let session = &mut world.fork(prompt, 8);
        world.turn(session, A, 2);
        world.turn(session, A, 0);

        assert_eq!(world.turn(session, Seat { life: 1, ..A }, 0), (10, 0));
    }
}
