//! Why a request had no effect.

use hawser_client::CommandError;
use hawser_protocol::BadId;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Error {
    #[error(transparent)]
    Command(#[from] CommandError),
    #[error(transparent)]
    Id(#[from] BadId),
    /// A policy is replaced whole, so one made from an old copy would undo others' changes.
    #[error("the rules can be changed only while this device is connected and up to date")]
    Behind,
    #[error("with no admin the rules could never change again; make someone else an admin first")]
    LastAdmin,
    #[error("that message has no file")]
    NoFile,
    #[error("nothing was done: the group has no {0}")]
    Stranger(String),
}
