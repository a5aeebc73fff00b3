//! A host's engine: the handles that it has, and what it has been told through each.

use std::collections::{BTreeMap, VecDeque};

use tensorkeel_core::engine::Handle;
use tensorkeel_core::{ChunkId, ChunkRef, SessionId};
use tensorkeel_protocol::copies::SessionCopy;
use tensorkeel_protocol::state::prefix;

use super::{Block, Call, Outcome, Output, Report, blocks_of};

/// How many superseded handles of a session an engine keeps.
const HANDLES: usize = 3;

#[derive(Debug, Clone, Default, Hash)]
pub(super) struct Engine {
    handles: BTreeMap<SessionId, VecDeque<Opened>>,
}

#[derive(Debug, Clone, Hash)]
struct Opened {
    handle: Handle,
    blocks: Vec<Block>,
    last_write: Option<Write>,
}

/// What an engine asks for when it appends.
#[derive(Debug, Clone, Hash)]
pub(super) struct Write {
    pub(super) at: u32,
    pub(super) truncate: bool,
    pub(super) chunks: Vec<ChunkRef>,
}

impl Engine {
    /// The newest handle.
    pub(super) fn handle(&self, id: &SessionId) -> Option<Handle> {
        Some(self.handles.get(id)?.back()?.handle)
    }

    pub(super) fn opened(&mut self, id: &SessionId, handle: Handle, chunks: &[ChunkRef]) {
        let handles = self.handles.entry(id.clone()).or_default();
        handles.push_back(Opened { handle, blocks: blocks_of(chunks).collect(), last_write: None });
        if handles.len() > HANDLES {
            handles.pop_front();
        }
    }

    /// What `call` writes through the newest handle.
    pub(super) fn write(&mut self, id: &SessionId, call: &Call) -> Option<Write> {
        let opened = self.newest(id)?;
        let write = match (call, opened.last_write.clone()) {
            (Call::Append { dropping, chunks }, _) => {
                let at = opened.handle.len.saturating_sub(*dropping);
                Write { at, truncate: *dropping > 0, chunks: chunks.clone() }
            }
            (Call::Repeat(more), Some(last)) => Write { chunks: [&last.chunks[..], more].concat(), ..last },
            (Call::Contradict(chunks), Some(last)) => {
                Write { at: last.at, truncate: false, chunks: chunks.clone() }
            }
            _ => return None,
        };
        Some(opened.last_write.insert(write).clone())
    }

    /// The directory has applied `write`. Whatever it took for that, only a truncate may have removed blocks.
    pub(super) fn written(&mut self, id: &SessionId, write: &Write, out: &mut Output) {
        let opened = self.newest(id).expect("it was sent through a handle");
        let replaced = opened.blocks.splice(write.at as usize.., blocks_of(&write.chunks)).collect();
        opened.handle.len = opened.blocks.len() as u32;
        if !write.truncate {
            let expected = blocks_of(&write.chunks).collect();
            out.reports.push(Report::Resolved { session: id.clone(), given: replaced, expected });
        }
    }

    /// The engine hears that the blocks of `write` stand among the session's first `len`.
    pub(super) fn acknowledged(&mut self, id: &SessionId, write: &Write, len: u32, out: &mut Output) {
        let blocks = &self.newest(id).expect("it was sent through a handle").blocks;
        let expected = blocks.get(write.at as usize..len as usize).unwrap_or_default().to_vec();
        let given = blocks_of(&write.chunks).collect();
        out.reports.push(Report::Resolved { session: id.clone(), given, expected });
    }

    /// Resolves through every handle, and gives what the newest does.
    pub(super) fn resolve(
        &self,
        id: &SessionId,
        copy: Option<&SessionCopy<ChunkId>>,
        out: &mut Output,
    ) -> Outcome {
        let (Some(copy), Some(handles)) = (copy, self.handles.get(id)) else { return Outcome::Missed };
        let mut newest = Vec::new();
        for opened in handles {
            newest = prefix(local_chunks(copy), copy.blocks_of(&opened.handle)).collect();
            let (given, expected) = (blocks_of(&newest).collect(), opened.blocks.clone());
            out.reports.push(Report::Resolved { session: id.clone(), given, expected });
        }
        Outcome::Done(newest)
    }

    fn newest(&mut self, id: &SessionId) -> Option<&mut Opened> {
        self.handles.get_mut(id)?.back_mut()
    }
}

impl Write {
    /// Whether `copy` has these blocks at their positions, as far as either goes.
    pub(super) fn agrees_with(&self, copy: &SessionCopy<ChunkId>) -> bool {
        let overlap = copy.handle().len.saturating_sub(self.at) as usize;
        let here: Vec<_> = blocks_of(&Vec::from_iter(local_chunks(copy))).skip(self.at as usize).collect();
        overlap > 0 && here.starts_with(&Vec::from_iter(blocks_of(&self.chunks).take(overlap)))
    }
}

/// The first chunks of `copy`, as far as their bytes are there. The bytes say which they are, and not the list.
pub(super) fn local_chunks(copy: &SessionCopy<ChunkId>) -> impl Iterator<Item = ChunkRef> {
    copy.chunks().iter().map_while(|held| held.bytes.map(|id| ChunkRef { id, ..held.chunk }))
}
