//! The terms of a turn, which the scheduler sets and a commit is held to.

use bytes::Bytes;
use hawser_mls::KeyPackage;
use hawser_protocol::rules::valid_until_ms;
use hawser_protocol::wire::Certificate;
use hawser_protocol::{AccountId, DeviceId};

/// What a turn obliges its holder to do. The default is for a commit that came without a turn.
#[derive(Clone, Default)]
pub(crate) struct TurnTerms {
    /// Whether the leader gave this turn.
    pub(crate) invited: bool,
    /// The devices that the commit must remove, in order.
    pub(crate) remove: Vec<DeviceId>,
    /// Those of them that a Removal names, so that their owners may keep no vacant place.
    pub(crate) named: Vec<DeviceId>,
    /// The accounts whose vacant places it must end, in order.
    pub(crate) strike: Vec<AccountId>,
    /// The size of the warrants for all that.
    pub(crate) warrant_bytes: usize,
    /// The holder was told to commit those removals and nothing else.
    pub(crate) removals_only: bool,
    /// The holder is suspended or over its rate limit, so anything else is refused.
    pub(crate) restricted: bool,
    pub(crate) repair: bool,
    /// The holder waited for this turn as a device that has to rejoin.
    pub(crate) rejoin: bool,
    /// It may commit that rejoin and nothing else, although it is suspended or over its quota.
    pub(crate) is_reprieve: bool,
    /// The holder is a suspended admin, so the commit must set the policy or the name.
    pub(crate) must_govern: bool,
    /// The turn came during a pause for senders, so the commit must not close the window by choice.
    pub(crate) is_early: bool,
    pub(crate) reseat: bool,
    /// The only key packages that a reseat may use.
    pub(crate) packages: Vec<Bytes>,
    /// Its holder may have good reason to give it back.
    pub(crate) optional: bool,
    pub(crate) foreign_adds: Vec<ForeignAdd>,
}

impl TurnTerms {
    pub(crate) fn has_removals(&self) -> bool {
        !(self.remove.is_empty() && self.strike.is_empty())
    }

    /// Lets a commit that the holder is still sending for an earlier turn satisfy this one too.
    pub(crate) fn allow_for(&mut self, earlier: &Self) {
        let is_in_both = |device: &DeviceId| earlier.remove.binary_search(device).is_ok();
        if self.remove.iter().any(is_in_both) {
            self.remove.retain(is_in_both);
            self.named.retain(|device| earlier.named.binary_search(device).is_ok());
            self.strike.retain(|account| earlier.strike.binary_search(account).is_ok());
        }
        self.rejoin |= earlier.rejoin;
        self.warrant_bytes = self.warrant_bytes.max(earlier.warrant_bytes);
        if self.foreign_adds.is_empty() {
            self.foreign_adds.clone_from(&earlier.foreign_adds);
        }
    }
}

/// An addition that one member asked for and another is to commit. If the device can no longer be
/// added when the commit arrives, that is held against the author.
#[derive(Clone)]
pub(crate) struct ForeignAdd {
    pub(crate) author: DeviceId,
    pub(crate) device: DeviceId,
    pub(crate) certificate: Box<Certificate>,
    /// When the key package expires.
    pub(crate) valid_until_ms: u64,
}

impl ForeignAdd {
    /// It must stay valid for this long after it is accepted, which outlasts any lease.
    pub(crate) const MARGIN_MS: u64 = 60_000;

    pub(crate) fn new(author: DeviceId, device: DeviceId, package: &KeyPackage) -> Self {
        let certificate = Box::new(Certificate::in_leaf(&package.leaf_node));
        Self { author, device, certificate, valid_until_ms: valid_until_ms(&package.leaf_node) }
    }
}
