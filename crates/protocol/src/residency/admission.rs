//! Lets in only as many turns as memory can see through to their end.
//!
//! A turn pins its session from its fetch until its engine releases the view, and needs more memory in between, to
//! append. If turns pinned all of it, none could finish, and no session could migrate. So each takes a *ticket* for its
//! session's whole size first, and waits with nothing pinned.
//!
//! The largest sessions go first. They have the most to lose and are the nearest to their end, and while they run the
//! others do not grow. In the order of arrival, all would take turns at pushing each other out of memory.
//!
//! Turns that have much to fetch hold memory for long. They come after all others, and share only half of it.
//! A turn that has all of its blocks here passes them, unless a reservation waits for views.
//!
//! A large put needs memory that no ticket has foreseen, and ends a turn. So it goes before all turns. Puts share a
//! quarter of memory, since the requests of one conversation all put the same blocks, and then wait for each other.
//!
//! A ticket lapses if its view is kept, so an engine that releases nothing holds others up only once.
//! Fetches that would not fit beside such views go one at a time.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use crate::Time;

/// Turns that fetch share this fraction of the memory, unless one is alone.
const FETCHING_DIVISOR: u64 = 2;
/// Large puts share this fraction, unless one is alone.
const PUTTING_DIVISOR: u64 = 4;
/// This fraction is left for appends. A turn is also let in while the others take no more than that.
const HEADROOM_DIVISOR: u64 = 8;
/// A turn that lacks less than this fraction does not count as fetching. A put of less is not large.
const BRIEF_DIVISOR: u64 = 32;
/// A ticket lapses this long after its fetch, and as long after memory was last short,
const LAPSE: Duration = Duration::from_secs(1);
/// but no later than this after its fetch.
const LONGEST_HOLD: Duration = Duration::from_secs(5);
/// An engine that has held a view for this long is not expected to release it soon.
const USUAL_HOLD: Duration = Duration::from_secs(2);
/// A put that has waited for this long has been slowed as much as drives that are behind would slow it.
const PUT_DELAY: Duration = Duration::from_secs(1);

/// Puts rank above every session, and so in the order of their arrival.
const PUT_RANK: Reverse<u64> = Reverse(u64::MAX);

/// A node's turns in flight, and those that wait to be.
pub struct Admission {
    capacity_bytes: u64,
    /// The largest first.
    waiting: BTreeMap<TicketId, Waiting>,
    admitted: BTreeMap<TicketId, Admitted>,
    admitted_bytes: u64,
    /// What writes to the drives pin.
    writing_bytes: u64,
    /// The sizes of those that have lapsed, and may still be pinned.
    lapsed: BTreeMap<TicketId, u64>,
    /// All that was pinned when one of them last lapsed although memory was short. They may share blocks, so it bounds their sum.
    pub(super) pinned_bytes: u64,
    /// Those without a ticket, the oldest first.
    views: BTreeMap<u64, (Time, u64)>,
    last_id: u64,
    last_departure: Time,
    /// When a turn last ended while another was waiting.
    overloaded: Option<Time>,
    /// What the last poll gave, unless something has changed since. Every waiter polls, and only the first has to work.
    polled: Option<Option<Time>>,
    /// When a turn's reservation last waited or was refused, or the fetches that wait would not have fitted.
    pub(super) last_shortage: Time,
    /// A reservation waits for views to be released.
    holds_views_back: bool,
}

/// Names one turn, and ranks it. Never reused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TicketId(Reverse<u64>, u64);

/// What a turn will pin.
#[derive(Debug, Clone, Copy)]
pub struct Demand {
    /// All of it, including what it may miss and append again.
    pub bytes: u64,
    /// The part that it will fetch.
    pub absent_bytes: u64,
}

#[derive(Clone, Copy)]
struct Waiting {
    since: Time,
    demand: Demand,
    /// It has much to fetch, and still waits for others' fetches.
    is_behind_fetches: bool,
    /// It goes before the turns that are not.
    is_overdue: bool,
}

struct Admitted {
    demand: Demand,
    /// When its fetch ended.
    fetched: Option<Time>,
}

impl Admission {
    pub(super) fn new(capacity_bytes: u64) -> Self {
        let (waiting, admitted, last_departure, last_shortage) = Default::default();
        Self {
            capacity_bytes,
            waiting,
            admitted,
            admitted_bytes: 0,
            writing_bytes: 0,
            lapsed: BTreeMap::new(),
            pinned_bytes: 0,
            views: BTreeMap::new(),
            last_id: 0,
            last_departure,
            overloaded: None,
            polled: None,
            last_shortage,
            holds_views_back: false,
        }
    }

    /// A turn of a session of `session_bytes` has come. It is let in at once if it can be.
    ///
    /// The session's earlier tickets stand for what `demand` leaves out.
    pub fn enter(&mut self, now: Time, session_bytes: u64, demand: Demand) -> TicketId {
        (self.last_id, self.polled) = (self.last_id + 1, None);
        let id = TicketId(Reverse(session_bytes), self.last_id);
        if self.waiting.is_empty()
            && self.admitted_bytes + demand.bytes <= self.capacity_bytes / FETCHING_DIVISOR
        {
            self.admit(id, demand);
        } else {
            self.wait(now, id, demand);
            self.poll(now);
        }
        id
    }

    /// A put of `bytes` has come. A small one needs no ticket.
    pub fn enter_put(&mut self, now: Time, bytes: u64) -> Option<TicketId> {
        if bytes <= self.capacity_bytes / BRIEF_DIVISOR || bytes > self.capacity_bytes {
            return None;
        }
        (self.last_id, self.polled) = (self.last_id + 1, None);
        let id = TicketId(PUT_RANK, self.last_id);
        self.wait(now, id, Demand { bytes, absent_bytes: 0 });
        self.poll(now);
        Some(id)
    }

    fn wait(&mut self, since: Time, id: TicketId, demand: Demand) {
        let is_behind_fetches = self.is_fetching(&demand);
        self.waiting.insert(id, Waiting { since, demand, is_behind_fetches, is_overdue: false });
    }

    /// A view of `bytes` has been given without a ticket, since all of it was here. It lasts until it [leaves](Self::leave).
    ///
    /// It keeps nobody out, since many such views are of the same blocks.
    pub fn note_view(&mut self, now: Time, bytes: u64) -> TicketId {
        self.last_id += 1;
        self.views.insert(self.last_id, (now, bytes));
        TicketId(Reverse(bytes), self.last_id)
    }

    /// What turns pin that will probably end soon. The largest is left out, since it may be the asker's own.
    pub(super) fn passing_bytes(&self, now: Time) -> u64 {
        let is_recent = |since: Time| now.since(since) < USUAL_HOLD;
        let turns = self.admitted.iter().filter(|(id, it)| !id.is_put() && it.fetched.is_none_or(is_recent));
        let views = self.views.values().rev().take_while(|(since, _)| is_recent(*since));
        let sizes = turns.map(|(_, it)| it.demand.bytes).chain(views.map(|(_, bytes)| *bytes));
        let (sum, largest) = sizes.fold((0, 0), |(sum, largest), bytes| (sum + bytes, bytes.max(largest)));
        sum - largest
    }

    /// Whether it has yet to be let in.
    pub fn is_waiting(&self, id: TicketId) -> bool {
        self.waiting.contains_key(&id)
    }

    /// What the turns that wait ahead of it will fetch, if it has to wait for them.
    pub fn absent_bytes_ahead(&self, id: TicketId) -> Option<u64> {
        self.waiting.get(&id).filter(|it| it.is_behind_fetches)?;
        let ahead = self.waiting.range(..id).filter(|(_, it)| it.is_behind_fetches);
        Some(ahead.map(|(_, it)| it.demand.absent_bytes).sum())
    }

    /// Whether it is views more than fetches that keep turns waiting. A miss would then save no time, since the blocks
    /// that replace it need the same memory.
    pub fn is_held_by_views(&self) -> bool {
        self.admitted_bytes - self.fetching_bytes() > self.capacity_bytes / FETCHING_DIVISOR
    }

    /// The same for only what engines have in their hands. In overload, puts and the smallest fetches take seconds too.
    pub fn is_held_by_engines(&self) -> bool {
        let handed = self.admitted.iter().filter(|(_, it)| it.fetched.is_some());
        handed.map(|(_, it)| it.demand.bytes).sum::<u64>() > self.capacity_bytes / FETCHING_DIVISOR
    }

    /// Whether a put has been waiting for so long that those ahead of it should not linger.
    pub fn keeps_puts_waiting(&self, now: Time) -> bool {
        self.waiting.first_key_value().is_some_and(|(id, it)| id.is_put() && now.since(it.since) >= PUT_DELAY)
    }

    /// Chunks of this size are pinned while they are written, which leaves less for fetches.
    pub fn set_writing_bytes(&mut self, bytes: u64) {
        (self.writing_bytes, self.polled) = (bytes, None);
    }

    /// How much it stands for, until it lapses or leaves.
    pub fn bytes(&self, id: TicketId) -> Option<u64> {
        let waiting = || self.waiting.get(&id).map(|it| it.demand.bytes);
        self.admitted.get(&id).map(|it| it.demand.bytes).or_else(waiting)
    }

    /// It waits for others' fetches no longer, only for memory.
    pub fn pass_fetches(&mut self, id: TicketId) {
        self.polled = None;
        self.waiting.entry(id).and_modify(|it| it.is_behind_fetches = false);
    }

    /// It has waited for so long that it goes before larger turns, in the order of arrival.
    pub fn mark_overdue(&mut self, id: TicketId) {
        self.polled = None;
        self.waiting.entry(id).and_modify(|it| (it.is_behind_fetches, it.is_overdue) = (false, true));
    }

    /// Its time is up. It is let in regardless if no turn has ended meanwhile, since a retry would fare no better.
    pub fn time_out(&mut self, id: TicketId) {
        if self.waiting.get(&id).is_some_and(|it| self.last_departure <= it.since) {
            self.polled = None;
            self.promote(id);
        }
    }

    fn promote(&mut self, id: TicketId) {
        if let Some(Waiting { demand, .. }) = self.waiting.remove(&id) {
            self.admit(id, demand);
        }
    }

    /// Its fetch has ended. If it still waits, it has given up.
    pub fn fetched(&mut self, now: Time, id: TicketId) {
        self.polled = None;
        self.waiting.remove(&id);
        self.admitted.entry(id).and_modify(|it| it.fetched = Some(now));
    }

    /// A call has taken its memory back from the engine, so it no longer lapses.
    pub fn resume(&mut self, id: TicketId) {
        self.polled = None;
        self.admitted.entry(id).and_modify(|it| it.fetched = None);
    }

    /// It pins nothing any more, or has gone without being let in.
    pub fn leave(&mut self, now: Time, id: TicketId) {
        if self.views.remove(&id.1).is_some() {
            return;
        }
        self.polled = None;
        self.waiting.remove(&id);
        if self.lapsed.remove(&id).is_some() && self.lapsed.is_empty() {
            self.pinned_bytes = 0;
        }
        if let Some(Admitted { demand, .. }) = self.admitted.remove(&id) {
            (self.admitted_bytes, self.last_departure) = (self.admitted_bytes - demand.bytes, now);
            self.overloaded = self.has_waiters().then_some(now).or(self.overloaded);
        }
    }

    /// Whether any turn waits.
    pub fn has_waiters(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether there are more turns than memory: some have lately had to wait, while others kept ending.
    ///
    /// Releasing a view would not mend that.
    pub fn is_overloaded(&self, now: Time) -> bool {
        self.overloaded.is_some_and(|at| now.since(at) < LONGEST_HOLD)
    }

    /// Lets in all who can be. Returns when to call it again at the latest, unless only another call can change anything.
    pub fn poll(&mut self, now: Time) -> Option<Time> {
        if let Some(due) = self.polled.filter(|due| due.is_none_or(|due| now < due)) {
            return due;
        }
        let shortage = self.last_shortage;
        let lapse = |it: &Admitted| it.lapse(shortage);
        for (id, it) in self.admitted.extract_if(.., |_, it| lapse(it).is_some_and(|lapse| lapse <= now)) {
            self.admitted_bytes -= it.demand.bytes;
            self.lapsed.insert(id, it.demand.bytes);
        }

        if self.admit_puts() {
            self.admit_turns();
        }
        *self.polled.insert(self.admitted.values().filter_map(lapse).min())
    }

    /// If a ticket is about to lapse in favour of fetches: the memory that they and the appends will need.
    pub(super) fn needed_after_lapse(&self, now: Time) -> Option<u64> {
        if self.polled.is_some_and(|due| due.is_none_or(|due| now < due)) {
            return None;
        }
        let waiting_bytes: u64 = self.waiting.values().map(|it| it.demand.absent_bytes).sum();
        let is_due = |it: &Admitted| it.lapse(self.last_shortage).is_some_and(|lapse| lapse <= now);
        (waiting_bytes > 0 && self.admitted.values().any(is_due)).then(|| {
            let fetching = self.admitted.values().filter(|it| it.fetched.is_none());
            let fetching_bytes: u64 = fetching.map(|it| it.demand.absent_bytes).sum();
            waiting_bytes + fetching_bytes + self.capacity_bytes / HEADROOM_DIVISOR
        })
    }

    pub(super) fn hold_views_back(&mut self, holds: bool) {
        if std::mem::replace(&mut self.holds_views_back, holds) != holds {
            self.polled = None;
        }
    }

    /// No more than `bytes` are pinned now.
    pub(super) fn unpinned_to(&mut self, bytes: u64) {
        (self.pinned_bytes, self.polled) = (self.pinned_bytes.min(bytes), None);
    }

    /// Returns whether turns may follow. They may not while a put waits for their memory.
    fn admit_puts(&mut self) -> bool {
        while let Some((&id, &Waiting { demand: Demand { bytes, .. }, .. })) = self.waiting.first_key_value()
            && id.is_put()
        {
            let puts = self.admitted.iter().take_while(|(id, _)| id.is_put());
            let putting_bytes: u64 = puts.map(|(_, it)| it.demand.bytes).sum();
            if putting_bytes > 0 && putting_bytes + bytes > self.capacity_bytes / PUTTING_DIVISOR {
                return true;
            }
            if self.admitted_bytes + bytes > self.capacity_bytes {
                return false;
            }
            self.promote(id);
        }
        true
    }

    fn admit_turns(&mut self) {
        let mut fetching_bytes = self.fetching_bytes();
        let waiting = self.waiting.iter().filter(|(id, _)| !id.is_put()).map(|(id, it)| (*id, *it));
        let (fetches, mut others): (Vec<_>, Vec<_>) = waiting.partition(|(_, it)| it.is_behind_fetches);
        others.sort_by_key(|(id, it)| if it.is_overdue { id.1 } else { u64::MAX });
        // A fetch needs memory that views have left, however old they are. One that is alone may try regardless.
        let kept_bytes = self.pinned_bytes.min(self.lapsed.values().sum());
        let fits = |this: &Self, id, demand: Demand| {
            let is_bound = this.is_fetching(&demand) && !this.admitted.is_empty();
            this.fits(this.admitted_bytes + if is_bound { kept_bytes } else { 0 }, id, demand)
        };
        let mut all_fit = true;
        for (id, Waiting { demand: demand @ Demand { bytes, .. }, is_overdue, .. }) in others {
            let fits_but_for_fetches = self.fits(self.admitted_bytes - fetching_bytes, id, demand);
            // A fetch may be waiting for this very session to leave, which it can only once its turns here have ended.
            let passes_fetches = demand.absent_bytes == 0 && !self.holds_views_back;
            if fits(self, id, demand) || passes_fetches && fits_but_for_fetches {
                self.promote(id);
                fetching_bytes += if self.is_fetching(&demand) { bytes } else { 0 };
            } else if !is_overdue && fits_but_for_fetches {
                // It waits for a fetch to end, which is too long to hold up smaller turns.
                all_fit = false;
            } else {
                return;
            }
        }
        for (id, Waiting { demand: demand @ Demand { bytes, .. }, .. }) in fetches {
            let has_share =
                fetching_bytes == 0 || fetching_bytes + bytes <= self.capacity_bytes / FETCHING_DIVISOR;
            if !(all_fit && has_share && fits(self, id, demand)) {
                return;
            }
            self.promote(id);
            fetching_bytes += bytes;
        }
    }

    fn fetching_bytes(&self) -> u64 {
        let fetching =
            self.admitted.values().filter(|it| it.fetched.is_none() && self.is_fetching(&it.demand));
        fetching.map(|it| it.demand.bytes).sum()
    }

    fn fits(&self, taken_bytes: u64, TicketId(Reverse(session_bytes), _): TicketId, demand: Demand) -> bool {
        let others_bytes = taken_bytes.saturating_sub(session_bytes.saturating_sub(demand.bytes));
        // A turn that has all of its blocks here may be of the very ones that are being written.
        let bytes = demand.bytes + if demand.absent_bytes > 0 { self.writing_bytes } else { 0 };
        let headroom = self.capacity_bytes / HEADROOM_DIVISOR;
        others_bytes <= headroom || taken_bytes + bytes + headroom <= self.capacity_bytes
    }

    fn admit(&mut self, id: TicketId, demand: Demand) {
        self.admitted.insert(id, Admitted { demand, fetched: None });
        self.admitted_bytes += demand.bytes;
    }

    fn is_fetching(&self, demand: &Demand) -> bool {
        demand.absent_bytes > self.capacity_bytes / BRIEF_DIVISOR
    }
}

impl Admitted {
    fn lapse(&self, last_shortage: Time) -> Option<Time> {
        self.fetched.map(|end| (end.max(last_shortage) + LAPSE).min(end + LONGEST_HOLD))
    }
}

impl TicketId {
    fn is_put(self) -> bool {
        self.0 == PUT_RANK
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(Duration::ZERO);

    fn enter(admission: &mut Admission, demand: Demand) -> TicketId {
        admission.enter(START, demand.bytes, demand)
    }

    fn local(bytes: u64) -> Demand {
        Demand { bytes, absent_bytes: 0 }
    }

    fn absent(bytes: u64) -> Demand {
        Demand { bytes, absent_bytes: bytes }
    }

    #[test]
    fn turns_leave_room_for_their_appends() {
        let mut admission = Admission::new(80);
        let ids = [30, 30, 10, 5].map(|bytes| enter(&mut admission, local(bytes)));
        assert_eq!(ids.map(|id| admission.is_waiting(id)), [false, false, false, true]);
        assert!(admission.is_held_by_views());

        admission.leave(START, ids[0]);
        admission.poll(START);

        assert!(!admission.has_waiters());
    }

    #[test]
    fn fetches_wait_for_each_other_and_local_turns_pass_them() {
        let mut admission = Admission::new(80);
        let ids = [absent(30), absent(20), absent(5), local(20)].map(|demand| enter(&mut admission, demand));
        assert_eq!(ids.map(|id| admission.is_waiting(id)), [false, true, true, false]);
        assert_eq!((admission.absent_bytes_ahead(ids[2]), admission.is_held_by_views()), (Some(20), false));

        admission.fetched(START, ids[0]);
        admission.poll(START);

        assert_eq!(ids.map(|id| admission.is_waiting(id)), [false, false, true, false]);
    }

    #[test]
    fn a_session_of_any_size_gets_in_and_smaller_ones_wait_behind_it() {
        let mut admission = Admission::new(80);
        let [first, medium, large, small] = [60, 20, 100, 5].map(|bytes| enter(&mut admission, local(bytes)));
        assert!(admission.is_waiting(small));

        admission.leave(START, first);
        admission.poll(START);

        assert_eq!([large, medium, small].map(|id| admission.is_waiting(id)), [false, true, true]);
    }

    #[test]
    fn a_turn_that_waits_for_a_fetch_to_end_holds_up_only_further_fetches() {
        let mut admission = Admission::new(80);
        admission.hold_views_back(true);

        let ids = [absent(30), local(50), absent(5), local(5)].map(|demand| enter(&mut admission, demand));

        assert_eq!(ids.map(|id| admission.is_waiting(id)), [false, true, true, false]);
    }

    #[test]
    fn only_a_turn_that_has_all_its_blocks_passes_a_fetch() {
        for (absent_bytes, waits) in [(0, false), (1, true)] {
            let mut admission = Admission::new(80);
            enter(&mut admission, absent(30));

            let id = enter(&mut admission, Demand { bytes: 50, absent_bytes });

            assert_eq!(admission.is_waiting(id), waits);
        }
    }

    #[test]
    fn a_session_that_grows_does_not_wait_for_itself() {
        let mut admission = Admission::new(80);
        enter(&mut admission, local(70));

        admission.enter(START, 75, local(5));

        assert!(!admission.has_waiters());
    }

    #[test]
    fn a_turn_whose_time_is_up_goes_in_only_if_the_others_are_stuck() {
        let mut admission = Admission::new(80);
        let [_, brief, first, second] = [60, 5, 20, 20].map(|bytes| enter(&mut admission, local(bytes)));

        admission.time_out(first);
        admission.leave(START + LAPSE, brief);
        admission.time_out(second);

        assert_eq!([first, second].map(|id| admission.is_waiting(id)), [false, true]);
    }

    #[test]
    fn a_turn_that_is_overdue_goes_before_larger_ones() {
        let mut admission = Admission::new(80);
        let [first, small, large] = [70, 20, 60].map(|bytes| enter(&mut admission, local(bytes)));
        admission.mark_overdue(small);

        admission.leave(START, first);
        admission.poll(START);

        assert_eq!([small, large].map(|id| admission.is_waiting(id)), [false, true]);
    }

    #[test]
    fn memory_is_overloaded_only_while_some_turns_wait_and_others_end() {
        let (mut admission, now) = (Admission::new(80), START + LAPSE);
        let [first, ..] = [60, 60, 60].map(|bytes| enter(&mut admission, local(bytes)));
        assert!(!admission.is_overloaded(now));

        admission.leave(now, first);

        assert!(admission.is_overloaded(now) && !admission.is_overloaded(now + LONGEST_HOLD));
    }

    #[test]
    fn a_large_put_goes_before_all_turns_and_may_use_the_headroom() {
        let mut admission = Admission::new(80);
        let [_, second] = [50, 20].map(|bytes| enter(&mut admission, local(bytes)));
        assert_eq!(admission.enter_put(START, 2), None);
        let put = admission.enter_put(START, 30).unwrap();
        admission.leave(START, second);
        let next = enter(&mut admission, local(5));

        assert_eq!([put, next].map(|id| admission.is_waiting(id)), [false, true]);
    }

    #[test]
    fn puts_wait_for_each_other_in_order_and_turns_pass_them() {
        let mut admission = Admission::new(80);
        let puts = [15, 10, 15].map(|bytes| admission.enter_put(START, bytes).unwrap());
        let turn = enter(&mut admission, local(20));
        assert!(!admission.is_waiting(turn));
        admission.fetched(START, puts[0]);
        admission.resume(puts[0]);
        admission.poll(START + LONGEST_HOLD);
        assert_eq!(puts.map(|id| admission.is_waiting(id)), [false, true, true]);

        admission.leave(START + LONGEST_HOLD, puts[0]);
        admission.poll(START + LONGEST_HOLD);

        assert_eq!(puts.map(|id| admission.is_waiting(id)), [false, false, true]);
    }

    #[test]
    fn puts_count_as_kept_waiting_only_while_the_first_has_waited_for_long() {
        let mut admission = Admission::new(80);
        let [_, turn] = [50, 50].map(|bytes| enter(&mut admission, local(bytes)));
        assert!(admission.is_waiting(turn) && !admission.keeps_puts_waiting(START + PUT_DELAY));

        let [first, _] = [15, 15].map(|bytes| admission.enter_put(START, bytes).unwrap());
        admission.enter_put(START + PUT_DELAY, 15);

        assert_eq!([START, START + PUT_DELAY].map(|now| admission.keeps_puts_waiting(now)), [false, true]);
        admission.leave(START + PUT_DELAY, first);
        admission.poll(START + PUT_DELAY);
        assert!(!admission.keeps_puts_waiting(START + PUT_DELAY));
    }

    #[test]
    fn writes_keep_out_a_turn_that_fetches_unless_it_is_alone() {
        let mut admission = Admission::new(80);
        admission.set_writing_bytes(40);

        let nearly_local = |bytes| Demand { bytes, absent_bytes: 1 };
        let ids = [nearly_local(45), local(10), nearly_local(10)].map(|it| enter(&mut admission, it));
        assert_eq!(ids.map(|id| admission.is_waiting(id)), [false, false, true]);

        admission.set_writing_bytes(0);
        admission.poll(START);
        assert!(!admission.has_waiters());
    }

    #[test]
    fn engines_do_not_hold_the_memory_of_puts_and_small_fetches_that_are_under_way() {
        let mut admission = Admission::new(80);
        let turn = enter(&mut admission, Demand { bytes: 45, absent_bytes: 1 });
        admission.enter_put(START, 20);
        assert!(!admission.is_held_by_engines());

        admission.fetched(START, turn);

        assert!(admission.is_held_by_engines());
    }

    #[test]
    fn a_view_that_is_kept_stops_counting_but_later_while_memory_is_short() {
        for (shortage, lapse) in [(Duration::ZERO, LAPSE), (2 * LAPSE, 3 * LAPSE), (9 * LAPSE, LONGEST_HOLD)]
        {
            let mut admission = Admission::new(80);
            let [kept, next] = [60, 20].map(|bytes| enter(&mut admission, local(bytes)));
            admission.fetched(START, kept);
            admission.last_shortage = START + shortage;

            assert_eq!((admission.poll(START), admission.is_waiting(next)), (Some(START + lapse), true));
            assert_eq!((admission.poll(START + lapse), admission.is_waiting(next)), (None, false));
        }
    }
}
