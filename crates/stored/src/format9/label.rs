//! The labels on format 9's drives.

#![allow(clippy::needless_update, reason = "a field that format 10 gains has its default here")]

use serde::Deserialize;

use super::{Duration, KeyId, SessionId, Stamp, decode};
use crate::{Unreadable, label as new};

#[derive(Deserialize)]
enum Kind<'a> {
    Fragment {
        stripe: u32,
        #[serde(borrow)]
        session: SessionId<'a>,
        stamp: Stamp,
        position: u32,
    },
    Note(SessionId<'a>, Vec<Use<'a>>),
    Ages(Vec<(KeyId, Duration)>),
}

#[derive(Deserialize)]
struct Use<'a> {
    chunk: &'a [u8],
    fragment: u8,
    stamp: Stamp,
    position: u32,
}

pub(crate) fn read(bytes: &[u8]) -> Result<new::Label, Unreadable> {
    // The first labels had no age.
    let (kind, age) = decode(bytes).or_else(|_| decode(bytes).map(|kind| (kind, Duration::default())))?;
    let mut label = new::Label { age_ns: nanoseconds(age), ..Default::default() };
    match kind {
        Kind::Fragment { stripe, session, stamp, position } => {
            label.fragment = Some(new::Fragment {
                stripe,
                namespace: session.namespace.into(),
                session: session.name.into(),
                stamp: stamp.into(),
                position,
                ..Default::default()
            });
        }
        Kind::Note(session, uses) => {
            let uses = uses.into_iter().map(|it| new::Use {
                chunk: it.chunk.into(),
                fragment: it.fragment.into(),
                stamp: it.stamp.into(),
                position: it.position,
                ..Default::default()
            });
            label.note = Some(new::Note {
                namespace: session.namespace.into(),
                session: session.name.into(),
                uses: uses.collect(),
                ..Default::default()
            });
        }
        Kind::Ages(ages) => {
            let (sessions, ages_ns) = ages.into_iter().map(|(key, age)| (key.0, nanoseconds(age))).unzip();
            label.ages = Some(new::Ages { sessions, ages_ns, ..Default::default() });
        }
    }
    Ok(label)
}

fn nanoseconds(age: Duration) -> u64 {
    age.seconds.saturating_mul(1_000_000_000).saturating_add(age.nanoseconds.into())
}
