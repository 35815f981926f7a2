//! Agreeing on a version of the protocol. Each side announces a range, and both use the highest
//! version that is in both.

use std::fmt;

use crate::refusal::Denial;
use crate::wire::{Hello, Reason};

/// The newest version of the protocol that this crate speaks.
pub const VERSION: u32 = 5;

/// The versions of the protocol that one side of a connection speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    /// The lowest.
    pub oldest: u32,
    /// The highest.
    pub newest: u32,
}

impl Versions {
    /// This crate's.
    pub const OURS: Self = Self { oldest: 5, newest: VERSION };

    /// The version that a relay with this range uses with a device, or which of them must be updated.
    pub fn negotiate(self, hello: &Hello) -> Result<u32, Denial> {
        let oldest = if hello.oldest_version == 0 { hello.version } else { hello.oldest_version };
        let device = Self { oldest, newest: hello.version };
        let common = self.newest.min(device.newest);
        if common >= self.oldest.max(device.oldest) {
            return Ok(common);
        }
        let older = if device.newest < self.oldest { "this app" } else { "the relay" };
        Err(Reason::UnsupportedVersion.because(format!(
            "the relay speaks {self} of the protocol and this app {device}, so {older} must be updated"
        )))
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { oldest, newest } if oldest == newest => write!(f, "version {newest}"),
            Self { oldest, newest } => write!(f, "versions {oldest} to {newest}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_highest_common_version_is_used_or_the_older_side_is_named() {
        let negotiate = |oldest_version, version| {
            let hello = Hello { oldest_version, version, ..Hello::default() };
            Versions { oldest: 5, newest: 7 }.negotiate(&hello).map_err(|denial| denial.detail)
        };
        for (oldest, newest, common) in [(0, 6, 6), (3, 5, 5), (7, 9, 7), (1, 9, 7)] {
            assert_eq!(negotiate(oldest, newest), Ok(common));
        }
        for (oldest, newest, ending) in [
            (0, 4, "this app version 4, so this app must be updated"),
            (0, 8, "this app version 8, so the relay must be updated"),
            (8, 9, "this app versions 8 to 9, so the relay must be updated"),
        ] {
            assert!(negotiate(oldest, newest).unwrap_err().ends_with(ending));
        }
        assert!(negotiate(7, 5).is_err());
    }
}
