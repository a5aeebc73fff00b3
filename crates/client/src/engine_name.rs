//! Engines' names. They are drawn and never chosen, because nothing could tell two engines of one name apart.

use rand::TryRngCore;
use rand::rngs::OsRng;
use tensorkeel_core::{Error, KeyHash, Result};

/// A name that no other engine has. One rank draws it at each start of the engine, and sends it to the others.
pub fn draw_engine_name() -> String {
    name_of(OsRng.try_next_u64().expect("the kernel has random numbers"))
}

/// The number in this name.
pub(crate) fn engine_id(name: &str) -> Result<u64> {
    let number = name.split('-').nth(1).and_then(|digits| u64::from_str_radix(digits, 16).ok());
    number.filter(|number| name_of(*number) == name).ok_or_else(|| {
        Error::Invalid(format!(
            "another engine could be called {name:?} too: \
             call `draw_engine_name` once, and give the result to all ranks as `engine=`"
        ))
    })
}

/// It ends in a checksum, which a name that somebody has made up lacks.
fn name_of(number: u64) -> String {
    format!("engine-{number:016x}-{:08x}", KeyHash::of(&number.to_le_bytes()).to_bits() as u32)
}
