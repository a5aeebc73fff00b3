//! Holds what each rank is given in a turn, by its handle and then by keys, to the session's [`Rounds`].

use std::cell::{Cell, RefCell};
use std::num::NonZeroU64;
use std::rc::Rc;

use foldhash::HashMap;
use tensorkeel_core::engine::{Part, PinId, RankGroup, Request, Response, SessionRequest, View};
use tensorkeel_core::{Error, Result, SessionId, Stamp, Version};
use tokio::time::Instant;

use super::agreement::{cut, hash, into_view};
use super::bindings::{LAG, Second};
use super::rounds::{Block, Hold, Reader, Rounds};
use crate::engines::Engine;

/// Beyond so many remembered blocks, which take about 256 MB, further ones are missed.
const MAX_BLOCKS: usize = 16 << 20;

type Shared = Rc<RefCell<Rounds>>;

pub(super) struct Contexts {
    sessions: RefCell<HashMap<(SessionId, RankGroup), Shared>>,
    began: Instant,
    /// When the last sweep was, and how many blocks it has left.
    swept: Cell<(Second, usize)>,
    /// How many have been added since.
    added: Cell<usize>,
}

/// Where an answer belongs.
pub(super) struct Place {
    pub(super) session: SessionId,
    pub(super) epoch: Option<Stamp>,
    pub(super) is_by_keys: bool,
    /// The position of its first block.
    pub(super) from: u32,
    /// So many of its first blocks will not be used.
    pub(super) known: u32,
}

/// What lasts as long as a view.
struct Claim {
    rounds: Shared,
    reader: Reader,
    hold: Hold,
}

impl Contexts {
    pub(super) fn new() -> Self {
        let (sessions, swept, added) = Default::default();
        Self { sessions, began: Instant::now(), swept, added }
    }

    /// Runs one rank's `open` of `session`.
    pub(super) async fn open(
        &self,
        session: &SessionId,
        part: Part,
        open: impl Future<Output = Result<Response>>,
    ) -> Result<Response> {
        let rounds = self.rounds(session.clone(), part);
        let begun = rounds.borrow_mut().begin_open(part.rank(), self.now());
        let outcome = open.await;
        let epoch = if let Ok(Response::Session(handle)) = &outcome { Some(handle.epoch) } else { None };
        rounds.borrow_mut().end_open(begun, epoch, self.now());
        outcome
    }

    /// Has `serve` make a write of all ranks.
    pub(super) async fn write(
        &self,
        part: Part,
        write: Request,
        serve: impl AsyncFnOnce(Request) -> Result<Response>,
    ) -> Result<Response> {
        let Request::Session(SessionRequest::Append(append)) = &write else { return serve(write).await };
        let (key, epoch, at) = ((append.session.clone(), part.group()), append.handle.epoch, append.at);
        let outcome = serve(write).await;
        if matches!(outcome, Ok(_) | Err(Error::Unconfirmed(_)))
            && let Some(rounds) = self.sessions.borrow().get(&key)
        {
            rounds.borrow_mut().note_append(epoch, at, outcome.is_ok());
        }
        outcome
    }

    /// As much of what has just been `found` as agrees with the other ranks' views.
    pub(super) fn answer(&self, engine: &Engine, part: Part, place: Place, found: Response) -> Response {
        let Place { session, epoch, is_by_keys, from, known } = place;
        let reader = Reader { rank: part.rank(), epoch, is_by_keys };
        self.give(engine, (self.rounds(session, part), reader), (from, known), into_view(found))
    }

    /// The same for the `batch` of a stream that follows the view `after`, if that is of a turn.
    pub(super) async fn next(
        &self,
        engine: &Engine,
        after: PinId,
        batch: impl Future<Output = Result<Response>>,
    ) -> Result<Response> {
        let Some(last) = engine.tied::<Claim>(after) else { return batch.await };
        let view = into_view(batch.await?);
        Ok(self.give(engine, (last.rounds.clone(), last.reader), (last.hold.end, 0), view))
    }

    fn give(
        &self,
        engine: &Engine,
        (rounds, reader): (Shared, Reader),
        (from, known): (u32, u32),
        mut view: View,
    ) -> Response {
        let all = engine.map_blocks(&view, block);
        let (known, now) = (all.len().min(known as usize), self.now());
        let blocks = if self.has_room(now) { &all[known..] } else { &[] };
        let before = rounds.borrow().size();
        let hold = rounds.borrow_mut().give(reader, from.saturating_add(known as u32), blocks, now);
        self.added.update(|added| added + rounds.borrow().size() - before);
        if known + hold.len() < all.len() {
            cut(&mut view, (known + hold.len()) as u32);
        }
        engine.tie(view.pin, Claim { rounds, reader, hold });
        Response::View(view)
    }

    fn rounds(&self, session: SessionId, part: Part) -> Shared {
        let now = self.now();
        if now >= self.swept.get().0 + LAG {
            self.sweep(now);
        }
        let new = || Rc::new(RefCell::new(Rounds::new(part.ranks(), now)));
        self.sessions.borrow_mut().entry((session, part.group())).or_insert_with(new).clone()
    }

    fn has_room(&self, now: Second) -> bool {
        let (at, left) = self.swept.get();
        if left + self.added.get() >= MAX_BLOCKS && (now > at || left < MAX_BLOCKS) {
            self.sweep(now);
        }
        self.swept.get().1 < MAX_BLOCKS
    }

    fn sweep(&self, now: Second) {
        let mut sessions = self.sessions.borrow_mut();
        // Views, and opens that are under way, have a reference each.
        sessions.retain(|_, it| Rc::strong_count(it) > 1 || !it.borrow().is_idle(now));
        let len = sessions.len();
        sessions.shrink_to(2 * len);
        self.swept.set((now, sessions.values().map(|it| it.borrow().size()).sum()));
        self.added.set(0);
    }

    fn now(&self) -> Second {
        self.began.elapsed().as_secs() as Second
    }
}

fn block(key: &[u8], version: Version) -> Block {
    Block { key: hash(key) as u32, version: NonZeroU64::MIN | hash(version) }
}
