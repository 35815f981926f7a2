//! The one form in which history travels: some of a group's messages, as they now read.
//!
//! It has no place for a lifetime, a group's key or a notice.

use std::collections::BTreeMap;

use hawser_device::internal::{decode, encode};
use hawser_device::{GroupView, Peer};
use hawser_protocol::traits::{Aspect, Target};
use hawser_protocol::wire::{Attachment, Payload};
use hawser_protocol::{AccountId, GroupId};
use serde::{Deserialize, Serialize};

use super::Store;
use crate::conversation::{Item, Words};
use crate::timeline::Position;

const VERSION: u8 = 1;
/// A parcel ends with the message that takes it past this.
const PARCEL_BYTES: usize = 512 << 10;
/// Or after so many of a store's pages, all of which a browser must hold at once.
const PARCEL_PAGES: usize = 8;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Parcel {
    pub(crate) group: GroupId,
    /// Newest first.
    pub(crate) messages: Vec<Earlier>,
    /// Those of messages that its maker never had.
    pub(crate) deletions: Vec<Deletion>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Earlier {
    pub(crate) record: u64,
    pub(crate) epoch: u64,
    pub(super) time_ms: u64,
    pub(super) sender: Peer,
    pub(super) content: Content,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Content {
    Text(Box<Written>),
    Deleted { by_admin: bool },
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Written {
    pub(super) body: String,
    pub(super) not_mentioned: Vec<String>,
    pub(super) reply_to: Option<u64>,
    pub(super) file: Option<Attachment>,
    /// The record of the last edit, or 0.
    pub(super) edited_in: u64,
    /// Each with its record and its person. An empty one has been taken back.
    pub(super) reactions: Vec<(u64, String, String)>,
}

/// A request to erase a message, which has yet to be held against that message's sender.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Deletion {
    pub(super) record: u64,
    /// `None` for an admin.
    pub(super) by: Option<AccountId>,
}

impl Parcel {
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        encode(&(VERSION, self))
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        decode(bytes.strip_prefix(&[VERSION])?).ok()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.messages.is_empty() && self.deletions.is_empty()
    }

    /// The wanted ones among a group's last messages before a position, and the position to go on
    /// from, which is 0 at the end.
    pub(crate) fn gather<S: Store>(
        store: &mut S,
        group: GroupView,
        mut before: Position,
        is_wanted: impl Fn(&Earlier) -> bool,
    ) -> Result<(Self, Position), S::Error> {
        let mut parcel = Self { group: group.id(), messages: Vec::new(), deletions: Vec::new() };
        let (doomed, mut bytes) = (queued_deletions(group), 0);
        for _ in 0..PARCEL_PAGES {
            let Some((first, items)) = store.page(group.id(), before)? else {
                return Ok((parcel, 0));
            };
            for item in items.iter().rev() {
                let Some(message) = Earlier::of(item, &doomed).filter(&is_wanted) else { continue };
                bytes += encode(&message).len();
                parcel.messages.push(message);
                if bytes >= PARCEL_BYTES {
                    return Ok((parcel, item.position));
                }
            }
            before = first;
        }
        Ok((parcel, before))
    }

    /// The wanted ones among the messages in these records.
    pub(crate) fn pick<S: Store>(
        store: &mut S,
        group: GroupView,
        records: &[u64],
        is_wanted: impl Fn(&Earlier) -> bool,
    ) -> Result<Self, S::Error> {
        let (items, doomed) = (store.messages(group.id(), records)?, queued_deletions(group));
        let messages = items.iter().flatten().filter_map(|it| Earlier::of(it, &doomed));
        let messages = messages.filter(is_wanted).collect();
        Ok(Self { group: group.id(), messages, deletions: Vec::new() })
    }
}

impl Earlier {
    /// `None` for what must not travel. A message of an unknown kind may be one that is to disappear.
    pub(crate) fn of(item: &Item, doomed: &BTreeMap<u64, bool>) -> Option<Self> {
        let said = item.said().filter(|it| it.expires_ms.is_none())?;
        let (record, epoch) = (said.record?, said.epoch?);
        let content = match &said.words {
            Words::Unreadable => return None,
            Words::DeletedByAdmin => Content::Deleted { by_admin: true },
            Words::Text(body) if !doomed.contains_key(&record) => {
                Content::Text(Box::new(Written {
                    body: body.clone(),
                    not_mentioned: said.not_mentioned().into(),
                    reply_to: said.reply_to,
                    file: said.file.as_deref().cloned(),
                    edited_in: said.edited_in(),
                    reactions: (said.reacted_in())
                        .map(|(person, record)| {
                            let emoji = said.reactions.get(person).cloned().unwrap_or_default();
                            (record, person.clone(), emoji)
                        })
                        .collect(),
                }))
            }
            Words::Text(_) => Content::Deleted { by_admin: doomed[&record] },
            Words::Deleted => Content::Deleted { by_admin: false },
        };
        Some(Self { record, epoch, time_ms: item.time_ms, sender: said.sender.clone(), content })
    }

    pub(crate) fn is_deleted(&self) -> bool {
        matches!(self.content, Content::Deleted { .. })
    }
}

/// The records of the messages that the user has asked to delete, whether or not the log has that,
/// and whether she first asked as an admin.
pub(crate) fn queued_deletions(group: GroupView) -> BTreeMap<u64, bool> {
    let mut doomed = BTreeMap::new();
    for (_, payload) in group.pending() {
        if let Some(Target { record, aspect: Aspect::Whole }) = Target::of(payload) {
            doomed.entry(record).or_insert(Payload::needs_admin(payload));
        }
    }
    doomed
}
