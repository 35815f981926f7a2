//! What a failed run has to say.

/// What was broken. The numbers are those of `docs/checker.md`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says what it is")]
pub enum Promise {
    #[error("P1, P2 (what was acknowledged is kept)")]
    Kept,
    #[error("P3 (one log, and one commit for each epoch)")]
    OneLog,
    #[error("P4 (the same sequence for every member)")]
    SameSequence,
    #[error("P5 (the same secrets)")]
    SameSecrets,
    #[error("P7 (a removal is immediate, and no message overtakes its sender's earlier change)")]
    Immediate,
    #[error("P9 (every message to every member, and no other)")]
    Delivered,
    #[error("P10 (once, in the sender's order)")]
    InOrder,
    #[error("P11 (thirty days)")]
    Retained,
    #[error("P12 (everything finishes after healing)")]
    Drains,
    #[error("P14 (every request takes effect, or is refused with reason)")]
    Answered,
    #[error("P16 (nobody can stop a group, or silence a device)")]
    Unstoppable,
    #[error("a core's own invariant")]
    Invariant,
}

/// A broken promise.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{promise}: {detail}")]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How.
    pub detail: String,
}

pub(crate) type Verdict<T = ()> = Result<T, Violation>;

/// Returns a violation of the named promise.
macro_rules! broken {
    ($promise:ident, $($detail:tt)+) => {
        return Err($crate::violation::Violation {
            promise: $crate::violation::Promise::$promise,
            detail: format!($($detail)+),
        })
    };
}

/// Returns a violation of the named promise, unless the condition holds.
macro_rules! ensure {
    ($holds:expr, $($violation:tt)+) => {
        if !$holds {
            $crate::violation::broken!($($violation)+)
        }
    };
}

pub(crate) use {broken, ensure};
