//! The one form in which history travels: some of a group's messages, as they now read.
//!
//! It has no place for a lifetime, a group's key or a notice.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hawser_device::internal::{decode, encode};
use hawser_device::{GroupView, Peer, Person};
use hawser_protocol::traits::{Aspect, Target};
use hawser_protocol::wire::Attachment;
use hawser_protocol::{AccountId, DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use super::ledger::Deletion;
use crate::conversation::{Item, Words};
use crate::timeline::Position;

/// Release `598afa08` reads only this form, which has none of the fields that are skipped below. It takes
/// no parcel of a group in which it has no seat, and only those need a title.
const PLAIN: u8 = 1;
const FULL: u8 = 2;
/// It is of no group, and has only `used_names`. Only a backup has one.
const USED_NAMES: u8 = 4;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Parcel {
    pub(crate) group: GroupId,
    pub(crate) messages: Vec<Earlier>,
    /// Their messages may be in any parcel, or in none.
    pub(crate) deletions: Vec<Deletion>,
    #[serde(skip)]
    pub(crate) title: Option<Title>,
    /// Only a backup says so, as siblings share their mutes otherwise.
    #[serde(skip)]
    pub(crate) is_muted: bool,
    /// The records from which its maker was still asking the group what has changed.
    #[serde(skip)]
    pub(crate) questions: BTreeSet<u64>,
    /// The position and the record of each message with a file, on the device that makes it.
    #[serde(skip)]
    pub(crate) files: Vec<(Position, u64)>,
    #[serde(skip)]
    pub(crate) used_names: Vec<u64>,
}

/// What a conversation is called, for a device that has no seat there.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Title {
    /// The group's last name, or the other person's handle. It is empty if it is not known.
    pub name: String,
    /// That person, if it is a direct conversation.
    pub peer: Option<Person>,
    /// Whether she was blocked already, so that the user has kept the conversation all the same.
    pub is_peer_blocked: bool,
    /// Whose request it is, if the user has not accepted it.
    pub request: Option<Request>,
}

/// The part of a conversation that a stranger has asked the user to accept.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// Who has.
    pub adder: Peer,
    /// The epoch by which the user's answers name it.
    pub(super) since: u64,
    /// The messages of earlier epochs are no part of it.
    pub(super) first_epoch: u64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Earlier {
    pub(crate) record: u64,
    pub(super) epoch: u64,
    pub(super) time_ms: u64,
    pub(super) sender: Peer,
    pub(super) content: Content,
    #[serde(skip)]
    pub(super) details: Details,
}

/// What more is known of a message's changes.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Details {
    /// Whether it is [outdated](Words::Outdated), so that its body stands for nothing.
    pub(super) is_outdated: bool,
    /// The last record in which it may have been deleted.
    pub(super) deleted_in: Option<u64>,
    /// See [`MessageView::proof`](crate::conversation::MessageView::proof).
    pub(super) proof: Bytes,
    /// By their records.
    pub(super) amendments: BTreeMap<u64, Amendment>,
}

/// Who sent an edit or a reaction, and when.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Amendment {
    pub(super) account: AccountId,
    pub(super) device: DeviceId,
    pub(super) epoch: Option<u64>,
    pub(super) time_ms: u64,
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

impl Parcel {
    pub(crate) fn new(group: GroupId) -> Self {
        let (messages, deletions, title, is_muted, questions, files, used_names) =
            Default::default();
        Self { group, messages, deletions, title, is_muted, questions, files, used_names }
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        if !self.used_names.is_empty() {
            return encode(&(USED_NAMES, &self.used_names));
        }
        let all = self.messages.iter().map(|it| &it.details).enumerate();
        let details = Vec::from_iter(all.filter(|it| *it.1 != Details::default()));
        match self.title.is_none() && details.is_empty() && self.questions.is_empty() {
            _ if !self.used_names.is_empty() => encode(&(USED_NAMES, &self.used_names)),
            true => encode(&(PLAIN, self)),
            false => encode(&(FULL, self, &self.title, self.is_muted, &self.questions, details)),
        }
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        match bytes.split_first()? {
            (&USED_NAMES, rest) => {
                let used_names = decode(rest).ok().filter(|it: &Vec<u64>| !it.is_empty())?;
                Some(Self { used_names, ..Self::new(GroupId::default()) })
            }
            (&PLAIN, rest) => decode(rest).ok(),
            (&FULL, rest) => {
                let (mut parcel, title, is_muted, questions, details): (
                    Self,
                    _,
                    _,
                    _,
                    Vec<(usize, _)>,
                ) = decode(rest).ok()?;
                for (index, details) in details {
                    parcel.messages.get_mut(index)?.details = details;
                }
                Some(Self { title, is_muted, questions, ..parcel })
            }
            _ => None,
        }
    }

    /// Leaves what release `598afa08` can read of one with no title. Returns a parcel of its questions and
    /// the messages that have lost anything by that, which a later release is to take first.
    pub(crate) fn split_off_details(&mut self) -> Option<Self> {
        let detailed = self.messages.iter().filter(|it| it.details != Details::default());
        let messages = Vec::from_iter(detailed.cloned());
        if (messages.is_empty() && self.questions.is_empty()) || self.title.is_some() {
            return None;
        }
        self.messages.retain_mut(|it| !std::mem::take(&mut it.details).is_outdated);
        let questions = std::mem::take(&mut self.questions);
        Some(Self { messages, questions, ..Self::new(self.group) })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.messages.is_empty() && self.deletions.is_empty()
    }

    /// Whether another group's is to follow. A group's first messages keep their place behind its deletions.
    pub(crate) fn ends_turn(&self) -> bool {
        !self.messages.is_empty() || self.deletions.is_empty()
    }

    /// The record after the last that its maker is known to have read.
    pub(crate) fn end(&self) -> u64 {
        let last = |it: &Earlier| match &it.content {
            Content::Text(written) if !it.details.is_outdated => it.record.max(written.edited_in),
            _ => it.record,
        };
        self.messages.iter().map(last).max().map_or(0, |it| it.saturating_add(1))
    }

    /// How many of its messages have words.
    pub(crate) fn count(&self) -> usize {
        self.messages.iter().filter(|it| it.deletion().is_none() && !it.details.is_outdated).count()
    }
}

impl Title {
    pub(super) fn of(group: GroupView) -> Self {
        let name = group.unverified_name().unwrap_or(group.name());
        Self { name: name.into(), peer: group.direct_peer().cloned(), ..Self::default() }
    }
}

impl Earlier {
    /// `None` for what must not travel. A message of an unknown kind may be one that is to disappear.
    pub(super) fn of(item: &Item) -> Option<Self> {
        let said = item.said().filter(|it| it.expires_ms.is_none())?;
        let (record, epoch) = (said.record?, said.epoch?);
        let content = match &said.words {
            Words::Unreadable => return None,
            Words::Deleted => Content::Deleted { by_admin: false },
            Words::DeletedByAdmin => Content::Deleted { by_admin: true },
            Words::Text(_) | Words::Outdated => Content::Text(Box::new(Written {
                body: said.text().unwrap_or_default().into(),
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
            })),
        };
        let is_outdated = said.words == Words::Outdated;
        let details = Details { is_outdated, proof: said.proof(), ..Details::default() };
        let (time_ms, sender) = (item.time_ms, said.sender.clone());
        Some(Self { record, epoch, time_ms, sender, content, details })
    }

    /// What has deleted it, if anything has.
    pub(super) fn deletion(&self) -> Option<Deletion> {
        let Content::Deleted { by_admin } = self.content else { return None };
        Some(Deletion { record: self.record, by: (!by_admin).then_some(self.sender.account) })
    }
}

/// The records of the messages that the user has asked to delete, while the log has yet to decide.
pub(crate) fn queued_deletions(group: Option<GroupView>) -> BTreeSet<u64> {
    let targets = group.into_iter().flat_map(|it| it.pending()).filter_map(|it| Target::of(it.1));
    targets.filter(|it| it.aspect == Aspect::Whole).map(|it| it.record).collect()
}

#[cfg(test)]
mod tests {
    use hawser_protocol::wire::Payload;
    use hawser_protocol::wire::payload::Kind;

    use super::*;
    use crate::conversation::Conversation;
    use crate::samples::{entry, message};

    /// Bug KA41. A new kind does not compile until it is in this list. If it keeps anything in a
    /// message's `extras`, a parcel must then be made to carry that.
    #[test]
    fn no_kind_keeps_what_a_parcel_would_leave_behind() {
        let next = |it: &Payload| match it.kind.as_ref()? {
            Kind::Text(_) => Some(Payload::reaction(1, "+")),
            Kind::Reaction(_) => Some(Payload::edit(1, "Berth 5")),
            Kind::Edit(_) => Some(Payload::deletion(1)),
            Kind::Deletion(_) => None,
        };
        let mut conversation = Conversation::new(GroupId::default());
        for (record, payload) in
            (1..).zip(std::iter::successors(Some(Payload::text("Berth 4")), next))
        {
            conversation
                .push(record, entry(GroupId::default(), 0, message("ada", record, payload)));
            assert!(
                conversation.items().iter().filter_map(Item::said).all(|it| it.extras.is_empty())
            );
            assert!(conversation.items().iter().all(|it| Earlier::of(it).is_some()));
        }
    }
}
