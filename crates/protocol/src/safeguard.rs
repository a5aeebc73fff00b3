//! The rules that the promises rest on, each with a switch that exists only in tests.
//!
//! The simulator's turn one off at a time, and require that a checker notices. The switches come with the feature
//! `safeguard-switches`, which only a dev-dependency enables. Without it [`Safeguard::is_on`] is the constant
//! `true`, and the other branches are not in the binary.

/// A rule without which some promise breaks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Safeguard {
    /// Nothing is sealed until the metadata store has accepted an intent.
    IntentBeforeSeal,
    /// The old group stops before the record is swapped, and not when it hears of that.
    SealBeforeSwap,
    /// A backup that gives its state to a successor accepts nothing further.
    SealWhatIsRead,
    /// Without the owner's seal, every backup's is needed.
    SealEveryBackup,
    /// The longest of the sealed states is the cut.
    LongestCut,
    /// Rival cuts for one epoch are kept apart.
    StageByConfiguration,
    /// A duplicate of a cut does not rewind a replica.
    StageOnce,
    /// A shard starts afresh only if a backup is dead as well as its owner.
    RestartOnlyWhenLost,
    /// On more than two hosts, no group is staged without a backup.
    NeverAlone,
    /// A replica is sealed before its checkpoint is taken.
    SealBeforeCheckpoint,
    /// A checkpoint counts only for the configuration that it names.
    CheckpointNamesToken,
    /// A backup's checkpoint is not taken for its owner's.
    CheckpointNamesMember,
    /// A configuration that is only staged gets a checkpoint too.
    CheckpointWhatIsStaged,
    /// A node that has taken its checkpoints accepts no new replica.
    StageNothingAfterStop,
    /// A shard starts afresh only after its members have been asked for checkpoints.
    AskBeforeRestart,
    /// A refusal says nothing about other copies of a request.
    DoubtAfterRefusal,
    /// An entry is visible only once a backup has it.
    CommitBeforeReply,
    /// That goes for reads too: a lease confirms nothing.
    ConfirmReads,
    /// Nobody is told of a removal until every backup has it.
    RemovalsAwaitEveryBackup,
    /// What an owner has applied in order to seal is not shown to those who clean up.
    SealedOwnersDoNotAnswer,
    /// A retry gets the first verdict.
    Receipts,
    /// A late duplicate does nothing, even when its verdict has been forgotten.
    ReceiptFloor,
    /// A request that a shard drops as stale is not answered.
    StaleIsNoAnswer,
    /// Only the home of the current epoch appends.
    AppendNamesEpoch,
    /// A free hits only the incarnation that it names.
    FreeNamesIncarnation,
    /// Holders are told of a free.
    AnnounceFree,
    /// Nothing is appended between a move's last copy and its commit.
    FreezeHoldsAppends,
    /// A former home keeps its copy until the new one has everything, and not only until the commit.
    KeepUntilSettled,
    /// A notice that is older than the copy is ignored.
    NoticesCarryStamps,
    /// An old handle gives nothing once a later epoch has truncated.
    HandlesHeedTruncates,
    /// An append replaces the blocks that it overlaps only if they are the same.
    OverlapMustAgree,
    /// The reply to a node's own question is ignored if an engine's request has overlapped it.
    InquiriesYield,
    /// A move commits only if its last copy has every block that is due.
    CopyBeforeCommit,
    /// A fragment that a restarted holder finds counts only once the directory has listed its chunk.
    ConfirmFoundFragments,
    /// A holder erases the fragments that the directory no longer lists.
    SweepsEraseUnlisted,
    /// But only after a second census, since a chunk may change shards during one.
    SecondCensus,
    /// A state that no backup has confirmed does not count for a census.
    CensusIsConfirmed,
    /// Nor does a census count for a chunk that has been claimed since it began, or for a record in a silent shard.
    ClaimsAwaitTheirShard,
    /// A chunk stays marked for as long as any record lists it.
    CountListers,
}

#[cfg(not(feature = "safeguard-switches"))]
impl Safeguard {
    /// Whether it applies.
    pub const fn is_on(self) -> bool {
        true
    }
}

#[cfg(feature = "safeguard-switches")]
thread_local! {
    static OFF: std::cell::Cell<Option<Safeguard>> = const { std::cell::Cell::new(None) };
}

#[cfg(feature = "safeguard-switches")]
impl Safeguard {
    /// Whether it applies. A test of real nodes turns one off as it does [those of weights](crate::saving::Safeguard::VARIABLE).
    pub fn is_on(self) -> bool {
        OFF.get() != Some(self) && !crate::saving::Safeguard::is_named(self)
    }

    /// Runs `test` with this safeguard turned off on this thread.
    pub fn turned_off<T>(self, test: impl FnOnce() -> T) -> T {
        let before = OFF.replace(Some(self));
        let result = test();
        OFF.set(before);
        result
    }
}
