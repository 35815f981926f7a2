//! Which one-time key package each recent claim was given, so that a repeat gets the same one.

use hawser_protocol::DeviceId;
use serde::{Deserialize, Serialize};

use crate::paged_map::PagedMap;

/// How long a claim is remembered. Repeating an older one only wastes a package.
const LIFETIME_MS: u64 = 60 * 60 * 1000;

#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct ClaimId {
    /// The device whose package is claimed.
    pub(crate) device: DeviceId,
    pub(crate) claimer: DeviceId,
    /// The number that the claimer chose.
    pub(crate) id: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Granted {
    package: u64,
    until_ms: u64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Claims(PagedMap<ClaimId, Granted>);

impl Claims {
    /// The package that this claim was given, unless that is now too old to hand out.
    pub(crate) fn package(&self, claim: ClaimId, time_ms: u64) -> Option<u64> {
        self.0.get(&claim).filter(|it| time_ms < it.until_ms).map(|it| it.package)
    }

    /// Remembers a package that may be handed out until the first of these times.
    pub(super) fn grant(&mut self, claim: ClaimId, package: u64, until_ms: u64, time_ms: u64) {
        let until_ms = until_ms.min(time_ms.saturating_add(LIFETIME_MS));
        self.0.insert(claim, Granted { package, until_ms });
    }

    /// Forgets the old ones among so many claims. Returns the claim to continue from, if any is left.
    pub(super) fn expire(&mut self, time_ms: u64, from: ClaimId, count: usize) -> Option<ClaimId> {
        let mut claims = self.0.iter_from(&from);
        let old = claims.by_ref().take(count).filter(|(_, it)| it.until_ms <= time_ms);
        let old = Vec::from_iter(old.map(|(claim, _)| *claim));
        let next = claims.next().map(|(claim, _)| *claim);
        drop(claims);
        old.iter().for_each(|claim| _ = self.0.remove(claim));
        next
    }
}
