//! What a holder writes beside each record, in the stored format.

use std::num::NonZeroU32;
use std::time::Duration;

use tensorkeel_core::{ChunkId, Digest, KeyId, Name, Namespace, SessionId, Stamp, Stripe};
use tensorkeel_protocol::disk::{Age, FragmentId, Reference};
use tensorkeel_stored::{Unreadable, label as stored};

pub(crate) enum Label {
    Fragment(Stripe, Reference),
    /// Each with the stamp and the position of a [`Reference`].
    Note(SessionId, Vec<(FragmentId, Stamp, u32)>),
    /// When sessions were last used, by their [hashes](SessionId::hash_key). It is removed once it has been read.
    Ages(Vec<(KeyId, Age)>),
}

impl Label {
    pub(crate) fn encode(&self, age: Age) -> Vec<u8> {
        let nanoseconds = |age: Age| age.0.as_nanos().try_into().unwrap_or(u64::MAX);
        let mut label = stored::Label { age_ns: nanoseconds(age), ..Default::default() };
        match self {
            Self::Fragment(stripe, Reference { session, stamp, position }) => {
                label.fragment = Some(stored::Fragment {
                    stripe: stripe.0.get(),
                    namespace: session.namespace.to_string(),
                    session: session.name.to_string(),
                    stamp: (*stamp).into(),
                    position: *position,
                });
            }
            Self::Note(session, uses) => {
                let uses =
                    uses.iter().map(|&(FragmentId { chunk, fragment }, stamp, position)| stored::Use {
                        chunk: chunk.0.0.into(),
                        fragment: u8::from(fragment).into(),
                        stamp: stamp.into(),
                        position,
                    });
                label.note = Some(stored::Note {
                    namespace: session.namespace.to_string(),
                    session: session.name.to_string(),
                    uses: uses.collect(),
                });
            }
            Self::Ages(ages) => {
                let (sessions, ages_ns) = ages.iter().map(|&(key, age)| (key.0, nanoseconds(age))).unzip();
                label.ages = Some(stored::Ages { sessions, ages_ns });
            }
        }
        label.write()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<(Self, Age), Unreadable> {
        Self::of(stored::Label::read(bytes)?).ok_or_else(|| Unreadable::malformed("it is no valid label"))
    }

    fn of(label: stored::Label) -> Option<(Self, Age)> {
        let age = |nanoseconds| Age(Duration::from_nanos(nanoseconds));
        let id = |namespace: &str, name: &str| {
            Some(SessionId { name: Name::new(name).ok()?, namespace: Namespace::new(namespace).ok()? })
        };
        let this = if let Some(it) = label.fragment {
            let session = id(&it.namespace, &it.session)?;
            let reference = Reference { session, stamp: it.stamp.into(), position: it.position };
            Self::Fragment(Stripe(NonZeroU32::new(it.stripe)?), reference)
        } else if let Some(note) = label.note {
            let uses = note.uses.into_iter().map(|it| {
                let chunk = ChunkId(Digest(it.chunk.try_into().ok()?));
                let fragment = u8::try_from(it.fragment).ok()?.try_into().ok()?;
                Some((FragmentId { chunk, fragment }, it.stamp.into(), it.position))
            });
            Self::Note(id(&note.namespace, &note.session)?, uses.collect::<Option<_>>()?)
        } else {
            let stored::Ages { sessions, ages_ns } = label.ages?;
            Self::Ages(sessions.into_iter().map(KeyId).zip(ages_ns.into_iter().map(age)).collect())
        };
        Some((this, age(label.age_ns)))
    }
}
