//! Telling a repeat of a keyed message from another message under the same key.
//!
//! The first message itself is compared. A digest beside the key would outlast erased words.

use hawser_chat::timeline::{Kind, Message, Operation};
use hawser_device::{CommandError, Device, Failure, MessageId};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Reason};

use crate::native::Error;
use crate::native::store::Store;

/// Whether this message still holds its key. One that was lost with its seat was never sent, nor was
/// any behind it, so it does not. Nor does one that failed in a group which has ended.
/// Fails if the device has it, and it is not the same as the repeat.
pub(super) fn holds_key(
    device: &Device,
    store: &Store,
    group: GroupId,
    id: MessageId,
    is_same: impl FnOnce(&Payload) -> bool,
) -> Result<bool, Error> {
    let first = match store.ending(group, Operation::Message(id))?.map(|entry| entry.kind) {
        Some(Kind::Message(message)) => unless_deleted(&message),
        Some(Kind::Failed { reason, .. })
            if reason.starts_with(&Failure::Moot.to_string())
                || device.group(group).is_some_and(|it| it.has_ended())
                || was_start_refused(store, group)? =>
        {
            return Ok(false);
        }
        Some(_) => None,
        None => {
            device.group(group).and_then(|it| Payload::parse(it.pending().find(|it| it.0 == id)?.1))
        }
    };
    if first.is_some_and(|first| !is_same(&first)) {
        let why = "this was not sent, as its key has been used for other words or another file";
        return Err(CommandError::from(Reason::Invalid.because(why)).into());
    }
    Ok(true)
}

/// Whether it is a direct conversation that this device failed to begin. Its id may since have come to life.
fn was_start_refused(store: &Store, group: GroupId) -> Result<bool, Error> {
    let ending = if group.is_direct() { store.ending(group, Operation::Creation)? } else { None };
    Ok(ending.is_some_and(|it| matches!(it.kind, Kind::Failed { .. })))
}

/// A deleted message is stored as a deletion of itself.
fn unless_deleted(message: &Message) -> Option<Payload> {
    Payload::parse(&message.payload)
        .filter(|it| message.record.is_none_or(|record| !it.traits().erases(record)))
}
