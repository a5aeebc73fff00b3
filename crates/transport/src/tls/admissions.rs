//! The certificates that peers have shown, so that their connections can end once they no longer count.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use foldhash::HashMap;
use rustls::pki_types::{CertificateDer, UnixTime};

/// A peer's certificate, then any intermediate ones.
pub(super) type Chain = Vec<CertificateDer<'static>>;

/// What all connections of one certificate share.
pub(crate) struct Admission {
    since: UnixTime,
    withdrawn: AtomicBool,
}

/// The admissions that some connection still holds.
#[derive(Default)]
pub(super) struct Admissions(HashMap<Chain, Weak<Admission>>);

impl Admission {
    /// Whether the certificate has been revoked, or its authority is no longer trusted.
    pub(crate) fn is_withdrawn(&self) -> bool {
        self.withdrawn.load(Ordering::Relaxed)
    }

    /// Withdraws it unless it `counts` as of its beginning. So mere expiry ends no connection.
    pub(super) fn review(&self, counts: impl FnOnce(UnixTime) -> bool) {
        self.withdrawn.fetch_or(!counts(self.since), Ordering::Relaxed);
    }
}

impl Admissions {
    pub(super) fn admit(&mut self, chain: &[CertificateDer<'static>]) -> Arc<Admission> {
        let known = self.0.get(chain).and_then(Weak::upgrade).filter(|it| !it.is_withdrawn());
        known.unwrap_or_else(|| {
            self.0.retain(|_, it| it.strong_count() > 0);
            let admission = Arc::new(Admission { since: UnixTime::now(), withdrawn: false.into() });
            self.0.insert(chain.to_vec(), Arc::downgrade(&admission));
            admission
        })
    }

    pub(super) fn held(&self) -> Vec<(Chain, Arc<Admission>)> {
        self.0.iter().filter_map(|(chain, it)| Some((chain.clone(), it.upgrade()?))).collect()
    }
}
