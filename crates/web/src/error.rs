//! Why a request had no effect.

use hawser_client::CommandError;
use hawser_client::history::Missing;
use hawser_protocol::BadId;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Error {
    #[error(transparent)]
    Command(#[from] CommandError),
    #[error(transparent)]
    Id(#[from] BadId),
    #[error(transparent)]
    Missing(#[from] Missing),
    #[error("with no admin the rules could never change again; make someone else an admin first")]
    LastAdmin,
    #[error("that message has been sent again already, or has gone")]
    NotFailed,
    #[error("that message has no file")]
    NoFile,
    #[error("nothing was done: the group has no {0}")]
    Stranger(String),
}
