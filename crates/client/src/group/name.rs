//! A group's name, and whether the device has reason to believe it.
//!
//! Only admins may name a group, but any member may be the one that adds a newcomer. So the name
//! travels with the signature of the member that set it, and the newcomer checks that.

use hawser_mls::Extensions;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{GroupName, Message};
use serde::{Deserialize, Serialize};

use crate::context::Scope;
use crate::roster::Roster;

/// The longest name of a group.
pub const NAME_BYTES: usize = 256;
/// The extension that holds the name, in the GroupInfo inside a Welcome and in no other.
const EXTENSION: u16 = 0xF0A2;
const SIGNATURE_BYTES: usize = 64;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Name {
    signed: GroupName,
    /// Whether a member that may name the group is known to have chosen it.
    verified: bool,
}

impl Name {
    /// One that this device chose, or heard from a member that may name the group.
    pub(super) fn verified(signed: GroupName) -> Self {
        Self { signed, verified: true }
    }

    /// The name among a Welcome's extensions, judged by the roster that the Welcome leads to.
    pub(super) fn from_welcome(extensions: &Extensions, group: GroupId, roster: &Roster) -> Self {
        let signed = extensions.get(EXTENSION).and_then(decode).unwrap_or_default();
        let signer = roster.member(signed.signer).filter(|_| roster.may_rename(signed.signer));
        let verified =
            signer.is_some_and(|it| signed.is_signed_by(group, it.node().signature_key()));
        Self { signed, verified }
    }

    /// The extensions for a Welcome. A device that may name the group signs afresh, as the member
    /// that first did may have left.
    pub(super) fn for_welcome(&self, roster: &Roster, cx: &Scope) -> Extensions {
        let own = (self.verified && roster.may_rename(cx.device.id))
            .then(|| GroupName::new(cx.group, &self.signed.text, &cx.device.identity));
        Extensions::default().with(EXTENSION, own.as_ref().unwrap_or(&self.signed).encode_to_vec())
    }

    /// The text if it is verified, and otherwise nothing.
    pub(super) fn text(&self) -> &str {
        if self.verified { &self.signed.text } else { "" }
    }

    /// The text if it is only the word of the member that added this device.
    pub(super) fn unverified_text(&self) -> Option<&str> {
        (!self.verified && !self.signed.text.is_empty()).then_some(&self.signed.text)
    }
}

/// `None` unless it is well formed and within the limits.
pub(super) fn decode(bytes: &[u8]) -> Option<GroupName> {
    let fits =
        |it: &GroupName| it.text.len() <= NAME_BYTES && it.signature.len() <= SIGNATURE_BYTES;
    GroupName::decode(bytes).ok().filter(fits)
}
