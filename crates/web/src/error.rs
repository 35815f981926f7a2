//! Why a request had no effect.

use hawser_client::CommandError;
use hawser_client::action::ActionError;
use hawser_client::history::Missing;
use hawser_client::people_list::BadList;
use hawser_protocol::BadId;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Error {
    #[error(transparent)]
    Command(#[from] CommandError),
    #[error(transparent)]
    Id(#[from] BadId),
    #[error(transparent)]
    Missing(#[from] Missing),
    #[error(transparent)]
    Action(#[from] ActionError),
    #[error("that message has been sent again already, or has gone")]
    NotFailed,
    #[error("that message has already left this device")]
    Posted,
    #[error("that is more than can wait to be sent, so send fewer files, or wait for earlier ones")]
    NoRoomForFiles,
    #[error("with no connection, you can write only to someone who is in one of your groups")]
    UnknownPerson,
    #[error("that message has no file")]
    NoFile,
    #[error("another backup or export has taken this one's place")]
    NoJob,
    #[error(transparent)]
    Backup(#[from] hawser_client::backup::BackupError),
    #[error(transparent)]
    List(#[from] BadList),
}
