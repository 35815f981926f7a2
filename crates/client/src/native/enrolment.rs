//! What a person gives to enrol: an invitation or a link, its passcode, and a region's name.

use hawser_protocol::text::fold;
use hawser_protocol::wire::{Invitation, Relay};
use hawser_protocol::{BadInvitation, BadPasscode, LockedInvitation};

use crate::Device;

/// What to [enrol](super::Client::enrol_for) with.
#[derive(Debug, Clone)]
pub struct Enrolment {
    /// The invitation.
    pub invitation: Invitation,
    /// An index into its federation's regions. Those relays are tried first.
    pub region: u32,
}

/// Why what a person gave is no [`Enrolment`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum InvitationError {
    /// The text is not an invitation.
    #[error(transparent)]
    Code(#[from] BadInvitation),
    /// The invitation is locked, and no passcode was given.
    #[error("this invitation needs the passcode that came with it")]
    NeedsPasscode,
    /// The passcode is wrong.
    #[error(transparent)]
    Passcode(#[from] BadPasscode),
    /// The region is not among these, which are the federation's.
    #[error("the regions are {}", .0.join(", "))]
    Region(Vec<String>),
}

impl Enrolment {
    /// Reads an invitation, or a link to the web app with one. The default region is the first.
    pub fn parse(
        text: &str,
        passcode: Option<&str>,
        region: Option<&str>,
    ) -> Result<Self, InvitationError> {
        let invitation = match text.parse::<LockedInvitation>() {
            Ok(locked) => locked.unlock(passcode.ok_or(InvitationError::NeedsPasscode)?)?,
            Err(_) => text.parse()?,
        };
        let regions = &invitation.federation.regions;
        let region =
            region.map_or(Some(0), |name| regions.iter().position(|it| fold(it) == fold(name)));
        let region = region.ok_or_else(|| InvitationError::Region(regions.clone()))? as u32;
        Ok(Self { invitation, region })
    }
}

/// Whether a device was made from a mistyped copy of this invitation, by which it can have reached no
/// relay. A code from an earlier release has no checksum.
pub(super) fn is_misled(device: &Device, invitation: &Invitation) -> bool {
    let (known, given) = (device.federation(), &invitation.federation);
    let is_given = |relay: &Relay| given.relays.iter().any(|it| it.address == relay.address);
    device.device_list().entries().is_empty()
        && device.groups().next().is_none()
        && (known.tls_root != given.tls_root || !known.relays.iter().any(is_given))
}
