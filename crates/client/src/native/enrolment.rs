//! Enrolling, with an invitation or a link, its passcode, and a region's name.

use std::path::Path;

use hawser_device::Device;
use hawser_protocol::text::fold;
use hawser_protocol::wire::{Invitation, Relay};
use hawser_protocol::{BadInvitation, BadPasscode, LockedInvitation};
use tokio::sync::watch;

use super::driver::Opening;
use super::handle::Handle;
use super::session::Program;
use super::store::Store;
use super::{Client, Error, Secret, State};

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

impl Client {
    /// Makes a device in `dir`, and returns once the relays know it and others can add it.
    /// `region` is an index into the federation's regions: those relays are tried first.
    ///
    /// If this is interrupted, repeat it or [open](Self::open) the device. If the relays turn
    /// the invitation down, `dir` is left free for another.
    pub async fn enrol(
        dir: impl AsRef<Path>,
        secret: Secret,
        invitation: &Invitation,
        region: u32,
    ) -> Result<Self, Error> {
        Self::enrol_watched(dir, secret, invitation, region, drop).await
    }

    /// The same, and gives `watch` the [state](Self::state) before it waits for the relays.
    pub async fn enrol_watched(
        dir: impl AsRef<Path>,
        secret: Secret,
        invitation: &Invitation,
        region: u32,
        watch: impl FnOnce(watch::Receiver<State>),
    ) -> Result<Self, Error> {
        let enrolment = Enrolment { invitation: invitation.clone(), region };
        Self::enrol_for(dir, secret, enrolment, true, watch).await
    }

    /// The same, for a caller that does or does not [await its
    /// intents](hawser_device::Config::awaits_intents).
    pub async fn enrol_for(
        dir: impl AsRef<Path>,
        secret: Secret,
        Enrolment { invitation, region }: Enrolment,
        awaits_intents: bool,
        watch: impl FnOnce(watch::Receiver<State>),
    ) -> Result<Self, Error> {
        let (dir, enrol) = (dir.as_ref(), Some((invitation.clone(), region)));
        let start = async || {
            let (dir, secret, enrol) = (dir.into(), secret.clone(), enrol.clone());
            let opening = Opening { dir, secret, enrol, awaits_intents, program: Program::App };
            Handle::start(opening).await.map(|handle| Self { handle })
        };
        let mut client = start().await?;
        let look =
            move |it: &Device| (it.identity().is_from(&invitation), is_misled(it, &invitation));
        match client.inspect(look).await? {
            (false, _) => return Err(Error::Occupied(dir.into())),
            (true, false) => {}
            (true, true) => {
                client.close_at_once().await;
                Store::discard(dir)?;
                client = start().await?;
            }
        }
        watch(client.state());
        match client.catch_up().await {
            Err(error @ Error::Rejected(_))
                if client.inspect(Device::is_invitation_refused).await? =>
            {
                client.close().await;
                Store::discard(dir).and(Err(error))
            }
            result => result.map(|()| client),
        }
    }
}

/// Whether a device was made from a mistyped copy of this invitation, by which it can have reached no
/// relay. A code from an earlier release has no checksum.
fn is_misled(device: &Device, invitation: &Invitation) -> bool {
    let (known, given) = (device.federation(), &invitation.federation);
    let is_given = |relay: &Relay| given.relays.iter().any(|it| it.address == relay.address);
    device.is_unheard() && (known.tls_root != given.tls_root || !known.relays.iter().any(is_given))
}
