//! Holding a commit's size to what it does, so that padding makes nothing costly or undeliverable.

use bytes::Bytes;
use hawser_mls::{PublicGroup, ValidatedCommit, Welcome};
use hawser_protocol::Denial;
use hawser_protocol::limits::{
    COMMIT_DATA_BYTES, CONTEXT_BYTES, GROUP_INFO_BYTES, KEY_PACKAGE_BYTES, PROPOSAL_BYTES,
};
use hawser_protocol::rules::RollChange;
use hawser_protocol::wire::{AdditionNote, Message, Reason, RollNote};

/// More than the framing of a commit, its author's leaf and the public keys of its path.
const FIXED_BYTES: usize = 2 * KEY_PACKAGE_BYTES;
/// More than one encrypted path secret, which has 82 bytes, or one Remove or reference.
const ITEM_BYTES: usize = 96;
/// More than one joiner's encrypted group secrets in a Welcome, which have 115 bytes.
const SECRETS_BYTES: usize = 256;
/// More than one id in a Removal.
const TARGET_BYTES: usize = 32;
/// More than one Addition in a note, which has 130 bytes at most.
const ADDITION_BYTES: usize = 160;
/// The most in an extension's type and length.
const HEADER_BYTES: usize = 6;

pub(super) fn check_commit(
    encoded: &[u8],
    cited: &[Bytes],
    commit: &ValidatedCommit,
    roll: &RollChange,
    warrant_bytes: usize,
) -> Result<(), Denial> {
    // A committer may add a Removal of its own to the warrants of its Turn.
    let ids = commit.removed().len() + roll.struck.len();
    // Every field of a note has been verified, and encoding it again leaves out any padding.
    let note_bytes = match roll.reserved.is_empty() {
        true => 0,
        false => RollNote::in_data(commit.authenticated_data()).encoded_len(),
    };
    let carried = AdditionNote::in_data(commit.authenticated_data()).additions.len();
    let note_bytes = note_bytes + carried.min(commit.added().len()) * ADDITION_BYTES;
    let data_limit = COMMIT_DATA_BYTES + warrant_bytes + ids * TARGET_BYTES + note_bytes;
    let data = commit.authenticated_data().len();
    if data > data_limit {
        return Err(too_large("this commit's authenticated data", data_limit));
    }
    if cited.iter().any(|proposal| proposal.len() > PROPOSAL_BYTES) {
        return Err(too_large("a proposal", PROPOSAL_BYTES));
    }
    let items = commit.path_encryptions() + commit.removed().len() + commit.cited().len();
    let limit = FIXED_BYTES
        + data
        + items * ITEM_BYTES
        + commit.added().len() * PROPOSAL_BYTES
        + commit.extension_change().map_or(0, |_| CONTEXT_BYTES);
    if encoded.len() > limit { Err(too_large("this commit", limit)) } else { Ok(()) }
}

/// With larger extensions, their author's GroupInfo could just fit and an honest member's not.
pub(super) fn check_context(group: &PublicGroup) -> Result<(), Denial> {
    let bytes: usize = group.extensions().iter().map(|it| HEADER_BYTES + it.data.len()).sum();
    if bytes > CONTEXT_BYTES {
        return Err(too_large("a group's extensions", CONTEXT_BYTES));
    }
    Ok(())
}

/// Each joiner is sent its own secrets and the whole group info, in one frame with the tree.
pub(super) fn check_welcome(welcome: &Welcome, joiners: usize) -> Result<(), Denial> {
    if welcome.encrypted_group_info.len() > GROUP_INFO_BYTES {
        return Err(too_large("the group info in a Welcome", GROUP_INFO_BYTES));
    }
    let padded = welcome
        .secrets
        .iter()
        .map(|entry| &entry.encrypted_group_secrets)
        .any(|secrets| secrets.kem_output.len() + secrets.ciphertext.len() > SECRETS_BYTES);
    if padded || welcome.secrets.len() > joiners {
        return Err(Reason::TooLarge.because("the Welcome holds more than its joiners' secrets"));
    }
    Ok(())
}

fn too_large(what: &str, limit: usize) -> Denial {
    Reason::TooLarge.because(format!("{what} may have {limit} bytes"))
}
