//! Why the directory lists no device for a name.

use hawser_protocol::wire::Reason;
use hawser_protocol::{Account, Denial};

/// Why the directory lists no device for a name.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Absence {
    /// No account has that handle: it is misspelt, or its owner was never invited.
    Unknown,
    /// The person has been invited, and has never enrolled a device.
    Unenrolled,
    /// The person has been off-boarded.
    Closed,
    /// Every device has been revoked or has expired, or the list cannot be trusted.
    NoDevice,
}

impl Absence {
    /// For an account that has no valid device.
    pub(crate) fn of(account: &Account) -> Self {
        match account.devices() {
            _ if account.is_closed() => Self::Closed,
            [] => Self::Unenrolled,
            _ => Self::NoDevice,
        }
    }

    /// Why this person cannot be added.
    pub fn denial(self, person: &str) -> Denial {
        Reason::UnknownDevice.because(match self {
            Self::Unknown => format!("nobody has the handle \"{person}\""),
            Self::Unenrolled => format!("\"{person}\" was invited, but has yet to enrol"),
            Self::Closed => format!("\"{person}\" has been off-boarded"),
            Self::NoDevice => format!("\"{person}\" has no device"),
        })
    }
}
