//! What this node can tell an operator about a session. Nothing here changes one.

use tensorkeel_core::SessionId;

use super::Sessions;
use super::holdings::is_in_memory;
use crate::history::Note;

/// A popular prompt has hundreds of holders.
const MAX_NAMED_HOLDERS: usize = 3;

impl Sessions {
    /// How many of the first blocks of `session` are in memory here.
    pub(crate) fn blocks_here(&self, session: &SessionId) -> u32 {
        let blocks = self.holdings.with_copy(session, |copy| {
            copy.chunks().iter().map_while(|held| is_in_memory(held).then_some(held.chunk.blocks)).sum()
        });
        blocks.unwrap_or(0)
    }

    /// An open has just taken `session` from another node.
    pub(crate) fn note_pull(&self, session: SessionId) {
        // The former home comes first, if it is among them.
        let from = self
            .holdings
            .with_copy(&session, |copy| copy.sources(0).next().filter(|_| copy.owes_settlement()));
        let from = from.flatten();
        self.directory.history().note(Note::Pulled(session, from));
    }

    pub(super) fn note_miss(&self, session: &SessionId, at: u32, missed: u32, is_shed: bool) {
        if is_shed {
            self.directory.history().note(Note::Shed(session.clone()));
        } else if missed > 0 {
            let asked = self
                .holdings
                .with_copy(session, |copy| copy.sources(at + 1).take(MAX_NAMED_HOLDERS).collect());
            let (session, asked) = (session.clone(), asked.unwrap_or_default());
            self.directory.history().note(Note::Missed { session, at, blocks: missed, asked });
        }
    }
}
