//! How many blocks a handle has, counting the changes that have landed without its caller being told.
//!
//! The directory forgets that with the session, and the node with its copy. Only the handle lasts for as long as it
//! can be asked. So the node reports the fate of each change, however late, and it is kept here.

use std::sync::Arc;

use parking_lot::Mutex;
use tensorkeel_core::engine::{Append, Certainty};

/// The length of one handle's blocks.
#[derive(Debug)]
pub(crate) struct Length(Mutex<State>);

#[derive(Debug)]
struct State {
    blocks: u32,
    /// The changes whose fates have yet to be reported.
    awaited: u32,
    /// The fewest and the most blocks that it may have, once some fate will never be.
    bounds: Option<[u32; 2]>,
}

/// A change that has been sent. Dropping it says that its fate will never be known.
pub(crate) struct Awaited {
    length: Arc<Length>,
    end: u32,
    truncate: bool,
    has_landed: Option<bool>,
}

impl Length {
    pub(crate) fn new(blocks: u32) -> Arc<Self> {
        Arc::new(Self(Mutex::new(State { blocks, awaited: 0, bounds: None })))
    }

    /// The number of blocks by the changes that are known to have landed, and what the others mean for it.
    pub(crate) fn get(&self) -> (u32, Certainty) {
        let state = self.0.lock();
        let certainty = match state.bounds {
            Some([least, most]) if least < most => Certainty::AtLeast(least),
            None if state.awaited == 0 => Certainty::Exact,
            _ => Certainty::Unreported,
        };
        (state.blocks, certainty)
    }

    pub(crate) fn awaits_any(&self) -> bool {
        self.0.lock().awaited > 0
    }

    /// The node has answered a change with this length, which includes any that was in doubt.
    pub(crate) fn confirm(&self, blocks: u32) {
        let mut state = self.0.lock();
        if state.bounds.is_some() {
            (state.blocks, state.bounds) = (blocks, Some([blocks; 2]));
        }
    }

    pub(crate) fn expect(self: &Arc<Self>, append: &Append) -> Awaited {
        self.0.lock().awaited += 1;
        let end = append.at.saturating_add(append.new.blocks.len() as u32);
        Awaited { length: self.clone(), end, truncate: append.truncate, has_landed: None }
    }
}

impl Awaited {
    /// Changes must end in the order in which they landed.
    pub(crate) fn end(mut self, has_landed: Option<bool>) {
        self.has_landed = has_landed;
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        let mut state = self.length.0.lock();
        state.awaited -= 1;
        let after = |blocks: u32| if self.truncate { self.end } else { blocks.max(self.end) };
        match self.has_landed {
            Some(true) => {
                (state.blocks, state.bounds) = (after(state.blocks), state.bounds.map(|it| it.map(after)))
            }
            Some(false) => {}
            None => {
                let [least, most] = state.bounds.unwrap_or([state.blocks; 2]);
                state.bounds = Some([least.min(after(least)), most.max(after(most))]);
            }
        }
    }
}
