//! The library's errors, sorted by what a caller can do about them.

use hawser_client::CommandError;
use hawser_client::backup::BackupError;
use hawser_client::native::{Error, InvitationError};

/// Why a call failed. Its message is fit to show to a person. Being offline is never an error.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
#[error("{0}")]
pub enum HawserError {
    /// An argument is wrong, such as an id, an invitation or a message that is too long.
    Invalid(String),
    /// The invitation is locked, and its passcode is missing or wrong.
    WrongPasscode(String),
    /// The folder holds no device.
    NotEnrolled(String),
    /// The folder holds a device from another invitation.
    Occupied(String),
    /// The device or the backup was sealed with another secret.
    WrongSecret(String),
    /// The outbox is full, or another process does not hand the device over. Try again later.
    Busy(String),
    /// The relays will not have this device, for example because it has been revoked.
    Rejected(String),
    /// The device is no longer in the group, or is leaving it.
    NotAMember(String),
    /// A removal has failed. Tell the user, and then dismiss that, before sending there again.
    RemovalFailed(String),
    /// The relays or the group's rules turned it down.
    Refused(String),
    /// Some of an addition or a removal was done, and the rest was turned down.
    Partial(String),
    /// It may or may not have been done, and the device will never know.
    Unknown(String),
    /// The message has no file, or that has expired or is damaged.
    NoFile(String),
    /// The device's files could not be read or written.
    Storage(String),
    /// The client has been stopped, or this process is a fork of one that had used the library.
    Stopped(String),
}

impl From<Error> for HawserError {
    fn from(error: Error) -> Self {
        use CommandError::*;
        let variant = match &error {
            Error::Command(UnknownGroup | TooLarge { .. } | OtherRejoin | Invalid(_))
            | Error::Action(_)
            | Error::BadInvitation(_) => Self::Invalid,
            Error::Backup(BackupError::WrongPassphrase) => Self::WrongSecret,
            Error::Backup(_) => Self::Invalid,
            Error::NotEnrolled(_) | Error::Unenrolled => Self::NotEnrolled,
            Error::Occupied(_) => Self::Occupied,
            Error::NeedsPassphrase | Error::WrongSecret => Self::WrongSecret,
            Error::Busy | Error::Command(OutboxFull) => Self::Busy,
            Error::Rejected(_) => Self::Rejected,
            Error::Command(NotAMember | Leaving) => Self::NotAMember,
            Error::Command(RemovalFailed) => Self::RemovalFailed,
            Error::Refused(_) | Error::Command(Unaccepted) => Self::Refused,
            Error::Partial(_) => Self::Partial,
            Error::Unknown(_) => Self::Unknown,
            Error::NoFile | Error::Fetch(_) => Self::NoFile,
            Error::Load(_) | Error::Database(_) | Error::File(..) => Self::Storage,
            Error::Stopped => Self::Stopped,
        };
        variant(format!("{:#}", anyhow::Error::from(error)))
    }
}

impl From<InvitationError> for HawserError {
    fn from(error: InvitationError) -> Self {
        let variant = match error {
            InvitationError::NeedsPasscode | InvitationError::Passcode(_) => Self::WrongPasscode,
            InvitationError::Code(_) | InvitationError::Region(_) => Self::Invalid,
        };
        variant(error.to_string())
    }
}
