//! The one number that stands for every format which relays store, or send to each other or to devices.
//!
//! A program supports its own version and the one before. It reads both at all times, so each format
//! must show in its own bytes which it is. It writes only the version that is *in force*: for a relay
//! the cluster's, and on a device's link the lower of that and the device's newest.

use crate::Denial;
use crate::planted::planted;
use crate::wire::Reason;

/// This release's version. It rises once in each release that changes a format.
pub const VERSION: u32 = V7;

/// The version of release 0.3.0. What is new in it is written only where this one is in force.
pub const V7: u32 = 7;

/// The first that a later release supports too. Earlier ones each stood alone.
const FIRST: u32 = 6;

/// What a program can read, and what it is to write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    /// The highest that it supports.
    pub newest: u32,
    /// The one that it writes.
    pub in_force: u32,
}

impl Default for Versions {
    /// This program's, before it has heard which is in force.
    fn default() -> Self {
        Self::up_to(VERSION + u32::from(planted("next_release")))
    }
}

impl Versions {
    /// Those of the release that has this version, before it has heard which is in force.
    pub fn up_to(newest: u32) -> Self {
        Self { newest, in_force: 0 }.following(0)
    }

    fn oldest(self) -> u32 {
        self.newest.saturating_sub(1).max(FIRST)
    }

    /// Goes by the version that a relay has announced, or by the nearest that this program supports.
    #[must_use]
    pub fn following(self, announced: u32) -> Self {
        Self { in_force: announced.min(self.newest).max(self.oldest()), ..self }
    }

    /// A relay's versions for a link whose other end has chosen this one, or which side is too old.
    pub fn accept(self, chosen: u32) -> Result<Self, Denial> {
        if (self.oldest()..=self.in_force).contains(&chosen) {
            return Ok(Self { in_force: chosen, ..self });
        }
        let older = if chosen < self.in_force { "this program" } else { "the relays" };
        Err(Reason::UnsupportedVersion.because(format!(
            "this relay speaks version {}, not {chosen}, so {older} must be upgraded",
            self.in_force
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_may_be_one_release_behind_or_ahead_and_otherwise_hears_who_is_too_old() {
        let link = |device, relay, in_force| {
            let relay = Versions::up_to(relay).following(in_force);
            let chosen = Versions::up_to(device).following(relay.in_force).in_force;
            relay.accept(chosen).map(|it| it.in_force).map_err(|it| it.detail)
        };
        assert_eq!([link(7, 8, 7), link(8, 8, 7), link(8, 7, 7)], [Ok(7), Ok(7), Ok(7)]);
        assert_eq!([link(7, 8, 8), link(8, 8, 8), link(9, 8, 8)], [Ok(7), Ok(8), Ok(8)]);
        assert!(link(6, 8, 8).unwrap_err().contains("this program must be"));
        assert!(link(9, 8, 7).unwrap_err().contains("the relays must be"));
        assert!(Versions::up_to(FIRST).accept(FIRST - 1).is_err());
    }
}
