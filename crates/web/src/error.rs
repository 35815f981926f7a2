//! Why a request had no effect.

use hawser_client::history::Missing;
use hawser_client::people_list::BadList;
use hawser_client::{CommandError, NotMembers};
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
    #[error("nobody was removed, as you are among those chosen; to go yourself, leave the group")]
    OwnHandle,
    #[error("that message has been sent again already, or has gone")]
    NotFailed,
    #[error("that message has already left this device")]
    Posted,
    #[error("that is more than can wait to be sent, so send fewer files, or wait for earlier ones")]
    NoRoomForFiles,
    #[error("this is too long, so take out {0} or more of its characters")]
    LabelTooLong(usize),
    #[error("with no connection, you can write only to someone who is in one of your groups")]
    UnknownPerson,
    #[error("that message has no file")]
    NoFile,
    #[error(transparent)]
    NotMembers(#[from] NotMembers),
    #[error(transparent)]
    List(#[from] BadList),
}
