//! Invitations as people pass them around: one line of text.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::Bytes;

use crate::wire::{Invitation, Message};

const PREFIX: &str = "hawser1.";

/// Text or bytes that are not an invitation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("this is not a whole invitation; one begins with `{PREFIX}` and has no spaces")]
pub struct BadInvitation;

impl Invitation {
    /// The public key by which the account's device list knows this invitation.
    pub fn key(&self) -> &Bytes {
        self.link.as_ref().map_or(&self.grant.key, |link| &link.invitation_key)
    }

    /// The invitation as text that is safe in a URL. It holds the secret.
    pub fn to_code(&self) -> String {
        format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(self.encode_to_vec()))
    }
}

impl FromStr for Invitation {
    type Err = BadInvitation;

    fn from_str(code: &str) -> Result<Self, BadInvitation> {
        let encoded = code.trim().strip_prefix(PREFIX).ok_or(BadInvitation)?;
        let bytes = URL_SAFE_NO_PAD.decode(encoded).map_err(|_| BadInvitation)?;
        let invitation = Self::decode(bytes.as_slice()).map_err(|_| BadInvitation)?;
        // The secret is the last field, so this also catches a code that was cut short.
        if invitation.secret.is_empty() { Err(BadInvitation) } else { Ok(invitation) }
    }
}

impl fmt::Debug for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Invitation").field("handle", &self.grant.handle).finish_non_exhaustive()
    }
}
