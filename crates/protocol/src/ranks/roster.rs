//! Tells apart the engines of one namespace that have given no name.
//!
//! Each rank enlists when it makes its cache. Ranks may write together only if nobody else could stand in the place of
//! one of them. From then on they are known as one engine, whoever enlists later.

/// Who says that it is which rank. An `M` is a connection.
#[derive(Debug)]
pub struct Roster<M> {
    entries: Vec<Entry<M>>,
    engines: u64,
}

#[derive(Debug)]
struct Entry<M> {
    member: M,
    rank: usize,
    /// `None` until it has written.
    engine: Option<u64>,
}

impl<M> Default for Roster<M> {
    fn default() -> Self {
        Self { entries: Vec::new(), engines: 0 }
    }
}

impl<M: PartialEq> Roster<M> {
    /// Repeating it changes nothing.
    pub fn enlist(&mut self, member: M, rank: usize) {
        if !self.entries.iter().any(|it| it.rank == rank && it.member == member) {
            self.entries.push(Entry { member, rank, engine: None });
        }
    }

    /// Forgets those that have left. Returns whether anybody remains.
    pub fn prune(&mut self, has_left: impl Fn(&M) -> bool) -> bool {
        self.entries.retain(|it| !has_left(&it.member));
        !self.entries.is_empty()
    }

    /// Whether `writers`, one for each rank in their order, have written together before.
    pub fn knows(&self, writers: &[M]) -> bool {
        let (own, _) = self.split(writers);
        own.len() == writers.len() && own.iter().all(|it| it.engine.is_some() && it.engine == own[0].engine)
    }

    /// Whether they can only be one engine. If so, they are known as that from now on.
    pub fn admit(&mut self, writers: &[M]) -> bool {
        let (own, others) = self.split(writers);
        let engine = own.iter().find_map(|it| it.engine);
        let may_belong = |it: &&Entry<M>| it.engine.is_none() || it.engine == engine;
        // A newcomer may as well be the restarted rank of another engine that lacks it.
        let lacks_only_newcomers = |other: &&Entry<M>| {
            let has = |rank| others.iter().any(|it| (it.engine, it.rank) == (other.engine, rank));
            let mut lacking = own.iter().filter(|it| !has(it.rank)).peekable();
            engine.is_some() && lacking.peek().is_some() && lacking.all(|it| it.engine.is_none())
        };
        let is_clear = own.len() == writers.len()
            && own.iter().all(may_belong)
            && !others.iter().any(|it| may_belong(it) || lacks_only_newcomers(it));
        if !is_clear && writers.iter().any(|it| *it != writers[0]) {
            return false;
        }
        self.engines += 1;
        for entry in self.entries.iter_mut().filter(|it| writers[it.rank] == it.member) {
            entry.engine = Some(self.engines);
        }
        true
    }

    fn split(&self, writers: &[M]) -> (Vec<&Entry<M>>, Vec<&Entry<M>>) {
        self.entries.iter().partition(|it| writers[it.rank] == it.member)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A member's last character is its rank.
    fn enlist(roster: &mut Roster<&str>, members: &[&'static str]) {
        members.iter().for_each(|it| roster.enlist(it, usize::from(it.ends_with('1'))));
    }

    #[test]
    fn nobody_writes_while_a_rank_has_two_newcomers() {
        let mut roster = Roster::default();
        enlist(&mut roster, &["a0", "a1", "b1"]);
        assert!(!roster.admit(&["a0", "b1"]) && !roster.admit(&["a0", "a1"]));
        roster.prune(|it| *it == "b1");
        assert!(roster.admit(&["a0", "a1"]) && roster.knows(&["a0", "a1"]));
    }

    #[test]
    fn engines_that_began_in_turn_stay_apart_through_restarts() {
        let mut roster = Roster::default();
        enlist(&mut roster, &["a0", "a1"]);
        assert!(roster.admit(&["a0", "a1"]));
        enlist(&mut roster, &["b1"]);
        assert!(!roster.admit(&["a0", "b1"]) && roster.knows(&["a0", "a1"]));
        enlist(&mut roster, &["b0"]);
        assert!(roster.admit(&["b0", "b1"]) && !roster.admit(&["b0", "a1"]));

        roster.prune(|it| *it == "a1");
        enlist(&mut roster, &["new-a1"]);
        assert!(!roster.admit(&["b0", "new-a1"]) && roster.admit(&["a0", "new-a1"]));

        roster.prune(|it| it.ends_with('1'));
        enlist(&mut roster, &["whose1"]);
        assert!(!roster.admit(&["a0", "whose1"]) && !roster.admit(&["b0", "whose1"]));
    }
}
