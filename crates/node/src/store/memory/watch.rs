//! Tells followers what this node holds. Changes are recorded only while somebody asks for them.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::engine::{Changes, HeldChunk, WatchCursor, WatchRequest};
use tensorkeel_core::{Namespace, NodeId};
use tensorkeel_protocol::residency::Entry;
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::Memory;
use super::content::{Content, Tag};

/// Recording ends once nobody has asked for this long, or at most twice as long.
const IDLE: Duration = Duration::from_secs(30);
/// The most entries and keys in one answer, which bounds its time on the control thread.
const MAX_ITEMS: usize = 4096;

/// Serves all followers, and keeps nothing for any of them.
pub(crate) struct Watches {
    me: NodeId,
    memory: Rc<Memory>,
    was_asked: Cell<bool>,
}

impl Watches {
    pub(crate) fn new(me: NodeId, memory: Rc<Memory>) -> Rc<Self> {
        Rc::new(Self { me, memory, was_asked: Cell::new(false) })
    }

    pub(crate) fn serve(self: &Rc<Self>, WatchRequest { namespace, after }: WatchRequest) -> Changes {
        let table = &mut self.memory.residency.borrow_mut().table;
        self.was_asked.set(true);
        if table.recorded().is_none() {
            table.record_changes(true);
            spawn_local(self.clone().stop_when_idle());
        }
        let recorded = table.recorded().expect("it records now");
        let after = after.filter(|after| after.node == self.me && recorded.contains(&after.position));
        let mut position = after.map_or(*recorded.start(), |after| after.position);
        let (mut entries, mut items) = (Vec::new(), 0);
        for (at, number, entry) in table.changes_since(position) {
            if items >= MAX_ITEMS {
                break;
            }
            let held = entry.and_then(|entry| held(entry, &namespace));
            items += 1 + held.as_ref().map_or(0, |held| held.keys.len());
            entries.push((number, held));
            position = at + 1;
        }
        let cursor = WatchCursor { node: self.me, position };
        Changes { is_reset: after.is_none(), entries, cursor, is_current: position == *recorded.end() }
    }

    async fn stop_when_idle(self: Rc<Self>) {
        while self.was_asked.take() {
            sleep(IDLE).await;
        }
        self.memory.residency.borrow_mut().table.record_changes(false);
    }
}

fn held(entry: &Entry<Content, Tag>, namespace: &Namespace) -> Option<HeldChunk> {
    entry.session().filter(|session| session.namespace == *namespace)?;
    let (id, tier) = (entry.tag.chunk?, entry.tier()?);
    let keys = entry.payload().and_then(Content::blocks).into_iter().flatten().map(|block| block.key);
    Some(HeldChunk { id, tier, keys: keys.collect() })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tensorkeel_core::{BlockInfo, Incarnation, Key, Name, NodeKey, SessionId, Version};
    use tensorkeel_memory::Arena;
    use tensorkeel_protocol::residency::Class;
    use tokio::task::LocalSet;

    use super::*;
    use crate::store::Cached;

    fn watches() -> Rc<Watches> {
        let memory = Memory::new(Arena::unbacked(64 << 20).unwrap(), Memory::RELEASE_WAIT);
        Watches::new(NodeId { key: NodeKey(1), incarnation: Incarnation(1) }, memory)
    }

    fn keep(watches: &Watches, number: u32) -> Cached {
        let (memory, namespace) = (&watches.memory, Namespace::new("model").unwrap());
        let key = Key::new(&number.to_le_bytes()).unwrap();
        let block = BlockInfo { key, len: 8, version: Version(u128::from(number).into()) };
        let chunk = memory.arena.reserve(&[8]).unwrap().seal(&namespace, &[block]).unwrap();
        let session = Arc::new(SessionId { name: Name::new("agent").unwrap(), namespace });
        let cached = memory.refer(&session, chunk.whole(), Class::Primary);
        memory.admit(&chunk);
        cached
    }

    fn ask(watches: &Rc<Watches>, after: Option<&Changes>) -> Changes {
        let namespace = Namespace::new("model").unwrap();
        watches.serve(WatchRequest { namespace, after: after.map(|changes| changes.cursor) })
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_is_recorded_while_nobody_asks_and_a_follower_that_returns_starts_over() {
        let story = async {
            let watches = watches();
            let is_recording = || watches.memory.residency.borrow().table.recorded().is_some();
            let (first, _second) = (keep(&watches, 1), keep(&watches, 2));
            assert!(!is_recording());
            let mut last = ask(&watches, None);
            for _ in 0..10 {
                sleep(IDLE / 2).await;
                last = ask(&watches, Some(&last));
                assert!(!last.is_reset && last.entries.is_empty());
            }

            sleep(IDLE * 3).await;
            assert!(!is_recording());
            drop(first);

            let again = ask(&watches, Some(&last));
            assert!(again.is_reset && again.is_current);
            assert_eq!(again.entries.iter().filter(|(_, held)| held.is_some()).count(), 1);
        };
        LocalSet::new().run_until(story).await;
    }

    #[tokio::test]
    async fn a_large_listing_comes_in_parts_and_includes_what_changes_between_them() {
        let story = async {
            let watches = watches();
            let mut kept = Vec::from_iter((0..MAX_ITEMS as u32).map(|number| keep(&watches, number)));
            let first = ask(&watches, None);
            assert!(!first.is_current && first.entries.len() == MAX_ITEMS / 2);

            kept.remove(0);

            let second = ask(&watches, Some(&first));
            let third = ask(&watches, Some(&second));
            assert!(!second.is_current && third.is_current);
            assert_eq!(third.entries, [(0, None)]);
        };
        LocalSet::new().run_until(story).await;
    }
}
