//! The models that are small enough for every run of the tests.

use tensorkeel_protocol::Safeguard;
use tensorkeel_sim::{Model, Promise};

fn broken_promise(model: &str) -> Option<Promise> {
    Model::named(model).unwrap().explore().err().map(|counterexample| counterexample.violation.promise)
}

#[test]
fn no_state_of_the_small_models_breaks_a_promise() {
    let of_puts = ["append-or-chain", "racing-chains", "racing-puts", "lost-chunk"];
    for name in ["takeover", "stop", "split", "move", "there-and-back", "rivals", "takeover-move-free"]
        .into_iter()
        .chain(of_puts)
    {
        Model::named(name)
            .unwrap()
            .explore()
            .unwrap_or_else(|counterexample| panic!("{name}: {counterexample}"));
    }
}

#[test]
fn the_search_finds_what_a_missing_safeguard_allows() {
    for (safeguard, model, promise) in [
        (Safeguard::SealBeforeSwap, "takeover", Promise::Fenced),
        (Safeguard::SealEveryBackup, "takeover", Promise::Fenced),
        (Safeguard::CommitBeforeReply, "takeover", Promise::Fenced),
        (Safeguard::SealBeforeCheckpoint, "stop", Promise::Fenced),
        (Safeguard::FreezeHoldsAppends, "move", Promise::Linearizable),
        (Safeguard::NoticesCarryStamps, "there-and-back", Promise::Kept),
    ] {
        assert_eq!(safeguard.turned_off(|| broken_promise(model)), Some(promise), "{safeguard:?}");
    }
}
