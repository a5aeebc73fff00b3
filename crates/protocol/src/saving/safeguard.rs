//! The rules that saved weights rest on, each with a switch that exists only in the build for tests.
//!
//! They are kept in real processes and on real disks, so a test turns one off for whole nodes, by naming it in
//! their environment, and requires that the story which relies on it fails. Without the feature `safeguard-switches`
//! [`Safeguard::is_on`] is the constant `true`, and no variable is read.

/// A rule without which weights are lost or wrong.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Safeguard {
    /// Two copies on one host are one.
    DifferentHosts,
    /// A holder that has restarted does not count until it has vouched again.
    VouchAfterRestart,
    /// A file is kept only if it has its blob's hash.
    VerifyWrites,
    /// A receipt covers the files that were there already.
    VerifyBeforeReceipt,
    /// Every holder still answers just before a version becomes visible.
    PingBeforeCommit,
    /// A file of which etcd has no record is kept.
    DeleteOnlyOnTombstone,
    /// A chunk is verified when it is read from a disk.
    VerifyReads,
    /// A chunk is verified when it comes from a peer.
    VerifyRelayed,
}

#[cfg(not(feature = "safeguard-switches"))]
impl Safeguard {
    /// Whether the rule is kept.
    pub const fn is_on(self) -> bool {
        true
    }
}

#[cfg(feature = "safeguard-switches")]
impl Safeguard {
    // Shows that a test notices the loss of a rule, as it did for all eight:
    // journal/bugs-found-by-reading.md. Unset because weights are lost or wrong without the rule. Set it only
    // in such a test.
    /// Names the one that is off, as `Debug` does.
    pub const VARIABLE: &str = "TENSORKEEL_SAFEGUARD_OFF";

    /// Whether the rule is kept.
    pub fn is_on(self) -> bool {
        !Self::is_named(self)
    }

    pub(crate) fn is_named(safeguard: impl std::fmt::Debug) -> bool {
        static OFF: std::sync::OnceLock<Option<String>> = std::sync::OnceLock::new();
        OFF.get_or_init(|| std::env::var(Self::VARIABLE).ok())
            .as_ref()
            .is_some_and(|off| *off == format!("{safeguard:?}"))
    }
}
