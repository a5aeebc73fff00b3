//! How many blocks a handle has, counting the changes that have landed without its caller being told.
//!
//! The directory forgets that with the session, and the node with its copy. Only the handle lasts for as long as it
//! can be asked. So the node reports the fate of each change, however late, and it is kept here.

use std::sync::Arc;

use parking_lot::Mutex;
use tensorkeel_core::engine::Append;

/// The length of one handle's blocks.
#[derive(Debug)]
pub(crate) struct Length(Mutex<State>);

#[derive(Debug)]
struct State {
    blocks: u32,
    /// The changes whose fates have yet to be reported.
    awaited: u32,
    /// Some fate will never be.
    is_in_doubt: bool,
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
        Arc::new(Self(Mutex::new(State { blocks, awaited: 0, is_in_doubt: false })))
    }

    /// The number of blocks, and whether every change is accounted for.
    pub(crate) fn get(&self) -> (u32, bool) {
        let state = self.0.lock();
        (state.blocks, state.awaited == 0 && !state.is_in_doubt)
    }

    pub(crate) fn awaits_any(&self) -> bool {
        self.0.lock().awaited > 0
    }

    /// The node has answered a change with this length, which includes any that was in doubt.
    pub(crate) fn confirm(&self, blocks: u32) {
        let mut state = self.0.lock();
        if state.is_in_doubt {
            state.blocks = blocks;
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
    pub(crate) fn end(mut self, has_landed: bool) {
        self.has_landed = Some(has_landed);
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        let mut state = self.length.0.lock();
        state.awaited -= 1;
        match self.has_landed {
            Some(true) if self.truncate => state.blocks = self.end,
            Some(true) => state.blocks = state.blocks.max(self.end),
            Some(false) => {}
            None => state.is_in_doubt = true,
        }
    }
}
