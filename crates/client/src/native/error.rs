//! What can go wrong in the native driver.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hawser_device::{CommandError, FetchError, LoadError};
use hawser_protocol::{BadCredential, Denial};

/// Why a call to a [`Client`](super::Client) failed. Being offline is never an error.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Error {
    /// The directory holds no device.
    #[error("no device has been enrolled in {0}")]
    NotEnrolled(PathBuf),
    /// No relay has confirmed the device's enrolment, so the command line will not connect it.
    #[error("this device's enrolment has not been finished")]
    Unenrolled,
    /// The directory holds a device from another invitation.
    #[error("another device has been enrolled in {0}")]
    Occupied(PathBuf),
    /// The invitation is not sound.
    #[error("this invitation cannot be used: {0}")]
    BadInvitation(#[from] BadCredential),
    /// The device was sealed with a passphrase, and a key file was given.
    #[error("this device is locked with a passphrase")]
    NeedsPassphrase,
    /// The passphrase or key file is not the one that the device was sealed with.
    #[error("that passphrase or key file does not unlock this device")]
    WrongSecret,
    /// Another process runs the device, and did not hand it over.
    #[error("another process is using this device, and does not answer")]
    Busy,
    /// The relays will not have this device. What it was waiting for may have been done all the same.
    #[error("the relays turned this device away: {0}")]
    Rejected(Denial),
    /// The device turned the command down on the spot.
    #[error(transparent)]
    Command(#[from] CommandError),
    /// An [action](super::Client::act) is mistaken, and nothing was queued.
    #[error(transparent)]
    Action(hawser_chat::action::ActionError),
    /// A backup was not made, or nothing was taken from one.
    #[error(transparent)]
    Backup(#[from] hawser_chat::backup::BackupError),
    /// The relay or the group's rules turned it down.
    #[error("{0}")]
    Refused(String),
    /// Some of an addition or a removal was done, and the rest was turned down.
    #[error("this was done only in part: {0}")]
    Partial(String),
    /// It may or may not have been done, and the device will never know.
    #[error("this may or may not have been done: {0}")]
    Unknown(String),
    /// The message has no file, or has been erased.
    #[error("that message has no file")]
    NoFile,
    /// A file could not be had.
    #[error("cannot fetch the file: {0}")]
    Fetch(FetchError),
    /// The database is not what this version wrote.
    #[error(transparent)]
    Load(#[from] LoadError),
    /// The database failed, and what it had saved is safe. If it was locked or full, later calls work
    /// once it is not. Otherwise the client has stopped.
    #[error("the device's database failed")]
    Database(#[source] Arc<rusqlite::Error>),
    /// A file could not be used.
    #[error("cannot use {0}")]
    File(PathBuf, #[source] Arc<io::Error>),
    /// The client has been closed.
    #[error("the client has stopped")]
    Stopped,
}

impl Error {
    /// Whether the store is only locked by another process, or has no room.
    pub(super) fn is_transient(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        use rusqlite::ErrorCode::{DatabaseBusy, DiskFull};
        match self {
            Self::Database(it) => matches!(it.sqlite_error_code(), Some(DatabaseBusy | DiskFull)),
            Self::File(_, it) => matches!(it.kind(), StorageFull | QuotaExceeded),
            _ => false,
        }
    }

    pub(super) fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::File(path.into(), error.into())
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        Self::Database(error.into())
    }
}
