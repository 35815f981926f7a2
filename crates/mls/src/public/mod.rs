//! A group as it can be known without secrets. Relays and members validate with this same code.

mod changes;
mod check;
mod commit;
mod context;
mod draft;
mod group;
mod handshake;
mod import;
mod leaf_rules;
mod proposal;

pub use changes::{Added, ExtensionChange, Proposer, Removed, Updated};
pub use check::{AnyCredential, CommitSummary, CredentialCheck};
pub use commit::{NO_PROPOSALS, ValidatedCommit};
pub use group::PublicGroup;
pub use proposal::{Change, ValidatedProposal};

pub(crate) use changes::FormerLeaves;
pub(crate) use context::Context;

pub(crate) use draft::{Draft, Item};
pub(crate) use handshake::Handshake;
pub(crate) use leaf_rules::Judge;

#[cfg(test)]
pub(crate) use context::{confirmed_transcript_hash, interim_transcript_hash};
#[cfg(feature = "dealer")]
pub use leaf_rules::packages_checked;
