//! Telling a repeat of a keyed message from another message under the same key.
//!
//! The first message itself is compared. A digest beside the key would outlast erased words.

use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Reason};

use crate::native::Error;
use crate::native::store::Store;
use crate::timeline::{Kind, Operation};
use crate::{CommandError, Device, MessageId};

/// Fails if the device still has this message, and it has other words than these.
pub(super) fn check(
    device: &Device,
    store: &Store,
    group: GroupId,
    id: MessageId,
    words: Option<&str>,
) -> Result<(), Error> {
    let first = match store.ending(group, Operation::Message(id))?.map(|entry| entry.kind) {
        Some(Kind::Message(message)) => Payload::parse(&message.payload),
        Some(_) => None,
        None => {
            device.group(group).and_then(|it| Payload::parse(it.pending().find(|it| it.0 == id)?.1))
        }
    };
    if first.is_some_and(|first| first.words() != words) {
        let denial =
            Reason::Invalid.because("this was not sent, as its key has been used for other words");
        return Err(CommandError::from(denial).into());
    }
    Ok(())
}
