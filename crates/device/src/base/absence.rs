//! Why people cannot be added or removed. Each reason has their names in quotation marks, by which
//! `hawser-chat`'s `PeopleList::named_in` finds their rows.

use hawser_protocol::wire::Reason;
use hawser_protocol::{Account, Denial};

/// Why the directory lists no device for a name. It displays as words that follow the name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Absence {
    /// No account has that handle: it is misspelt, or its owner was never invited.
    #[error("is nobody's handle")]
    Unknown,
    /// The person has been invited, and has never enrolled a device.
    #[error("was invited, but has yet to enrol")]
    Unenrolled,
    /// The person has been off-boarded.
    #[error("has been off-boarded")]
    Closed,
    /// Every device has been revoked or has expired, or the list cannot be trusted.
    #[error("has no device")]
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
    pub(crate) fn denial(self, person: &str) -> Denial {
        Reason::UnknownDevice.because(format!("\"{person}\" {self}"))
    }
}

/// Names that a change to a group's members was given, and that are no member's.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("nothing was done: the group has no \"{}\"", .0.join("\", \""))]
pub struct NotMembers(pub Vec<String>);

/// Adds to the reasons why some of a change cannot be made.
pub(crate) fn add_failure(failures: &mut Option<Denial>, failure: Denial) {
    match failures {
        // Each of a person's devices may fail alike.
        Some(earlier) if earlier.detail.contains(&failure.detail) => {}
        Some(earlier) => earlier.detail.extend(["; ", &failure.detail]),
        None => *failures = Some(failure),
    }
}

/// The same for one reason that is about all of these, if there are any.
pub(crate) fn add_failure_of_all<'a>(
    names: impl Iterator<Item = &'a String>,
    failures: &mut Option<Denial>,
    failure: &Denial,
) {
    let names = Vec::from_iter(names.map(String::as_str));
    if !names.is_empty() {
        add_failure_of(&names.join("\", \""), failures, failure);
    }
}

/// The same for a reason that does not yet say whom it is about.
pub(crate) fn add_failure_of(name: &str, failures: &mut Option<Denial>, failure: &Denial) {
    add_failure(failures, failure.reason.because(format!("\"{name}\": {failure}")));
}
