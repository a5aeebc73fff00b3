//! Lets overloaded nodes hear of each other's cutoffs.
//!
//! They meet at the shards' owners, to which all have links. A node that is not short of processors sends nothing.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tensorkeel_core::KeyHash;
use tensorkeel_core::engine::Rank;
use tensorkeel_protocol::shedding::Reports;
use tensorkeel_transport::Channel;

use super::Directory;

#[derive(Default)]
pub(super) struct Cutoffs {
    /// What this node has been told as an owner,
    told: RefCell<Reports>,
    /// and what owners have passed on to it.
    heard: RefCell<Reports>,
    exchanges: Cell<u64>,
}

#[derive(Serialize, Deserialize)]
enum Message {
    /// To an owner: the last rank that the sender serves, if it sheds any. What does another node serve?
    Own(Option<Rank>),
    Another(Rank),
}

impl Directory {
    pub(super) fn pass_cutoffs_on(self: &Rc<Self>) {
        let this = self.clone();
        self.links.subscribe(Channel::Cutoffs, move |from, message| {
            let (now, mut told) = (this.clock.now(), this.cutoffs.told.borrow_mut());
            match message {
                Message::Own(last) => {
                    if let Some(another) = told.latest_but(now, from) {
                        this.links.send(from, Channel::Cutoffs, &Message::Another(another));
                    }
                    last.into_iter().for_each(|last| told.note(now, from, last));
                }
                Message::Another(last) => this.cutoffs.heard.borrow_mut().note(now, from, last),
            }
        });
    }

    /// Tells the next owner the `last` rank that an engine is served here. Gives that of another node, if one has come lately.
    pub(crate) fn exchange_cutoff(&self, last: Option<Rank>) -> Option<Rank> {
        let me = self.links.id();
        let owners = Vec::from_iter(self.machine().topology().owners().filter(|owner| *owner != me));
        self.cutoffs.exchanges.update(|count| count + 1);
        // In a fixed order, each node would always come after the same other one.
        let scatter = KeyHash::of(&me.key.0.wrapping_add(self.cutoffs.exchanges.get()).to_le_bytes());
        let next = (scatter.to_bits() as usize).checked_rem(owners.len())?;
        self.links.send(owners[next], Channel::Cutoffs, &Message::Own(last));
        self.cutoffs.heard.borrow().latest_but(self.clock.now(), me)
    }
}
