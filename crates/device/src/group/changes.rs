//! Changes that the user has asked for, from the asking until a commit carries them.

pub(super) mod agenda;
pub(super) mod asked;
mod batch;
pub(super) mod claims;
pub(super) mod edit;
pub(super) mod intents;
pub(super) mod legacy;
pub(super) mod lull;
pub(super) mod name;
pub(super) mod newcomers;
pub(super) mod pending_commits;
pub(super) mod pending_removals;
pub(super) mod targets;
