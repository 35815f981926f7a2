//! What happened between a group's messages, sorted as a person would tell it.

use std::collections::BTreeSet;

use bytes::Bytes;
use hawser_device::{AskedBy, Label, Peer};
use hawser_protocol::wire::{Payload, Policy, Who, payload};
use serde::Serialize;

use super::Enclosure;
use crate::timeline::{Cause, Kind, Message};

/// Anything but a message. Each `by` and `from` is a handle, and each `reason` is fit to show.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(tag = "kind", rename_all = "camelCase")]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Notice {
    /// This device made the group.
    Founded,
    /// It was added.
    Added { by: Option<String> },
    /// It got new keys, after a gap.
    Rejoined,
    /// The members or the rules changed.
    Change(Box<Change>),
    /// It lost its seat.
    Removed { by: Option<String> },
    /// The group got a new name or topic.
    Renamed { by: String, name: String, topic: String },
    /// Something that the user asked for failed.
    Failed(Unsent),
    /// It may or may not have been done.
    Unknown(Unsent),
    /// It was done only in part.
    Partial { reason: String },
    /// A removal went ahead of so many queued messages.
    Overtaken { count: usize },
    /// A message could not be decrypted.
    Undecryptable { from: String },
    /// Messages are missing here.
    Gap { reason: String },
    /// Messages from here on will come later.
    Delayed { reason: String },
    /// Nobody whom the device knew has vouched for the group, and these members are new to it.
    Unconfirmed {
        #[serde(skip)]
        strangers: Vec<Peer>,
    },
    /// A relay misbehaved, or else the relays have lost records.
    Alarm { reason: String, is_loss: bool },
}

/// What one commit did to a group's people and rules.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct Change {
    /// What somebody is known to have asked for. The other lists leave those people out.
    pub additions: Vec<Addition>,
    /// Likewise.
    pub removals: Vec<Removal>,
    /// Those who left of their own accord.
    pub leavers: People,
    /// Those who are new.
    pub joined: People,
    /// Those who left or were removed.
    pub left: People,
    /// Members who have linked a device.
    pub linked: People,
    /// Members who have lost one, and stay.
    pub unlinked: People,
    /// Members who have a new device by an invitation or a recovery code.
    pub seated: People,
    /// Those who were added with no device.
    pub reserved: People,
    /// Everybody who was, asked for or not.
    pub all_reserved: People,
    /// Those who were removed while they had none.
    pub struck: People,
    /// The new rules, if it set any.
    pub policy: Option<Rules>,
    /// Who chose them.
    pub policy_by: Option<String>,
}

/// Those whom one member had added.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Addition {
    /// That member's handle.
    pub by: String,
    /// All of them.
    pub people: People,
    /// Those with a device.
    pub joined: People,
    /// The rest.
    pub reserved: People,
}

/// Those whom one member had removed.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Removal {
    /// That member's handle.
    pub by: String,
    /// All of them.
    pub people: People,
}

/// A list of people, which may be cut short.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct People {
    /// The first few handles, in order.
    pub names: Vec<String>,
    /// How many there are.
    pub count: usize,
    /// How often they were listed, which in a list of devices is how many those are.
    #[serde(skip)]
    pub devices: usize,
}

/// Who may do what.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct Rules {
    /// What is left to admins.
    pub admins_only: AdminsOnly,
    /// The handles of those who are in the group.
    pub admins: Vec<String>,
    /// How many more the policy names.
    pub absent_admins: usize,
}

/// For each thing that members do, whether only admins may.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[expect(missing_docs, reason = "the names say it")]
pub struct AdminsOnly {
    pub add: bool,
    pub remove: bool,
    pub post: bool,
}

/// Something that the user asked for, which did not or may not have come about.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct Unsent {
    /// Why.
    pub reason: String,
    /// What was to be sent, if it was a payload.
    #[serde(skip)]
    pub payload: Option<Bytes>,
    /// Its words, if it was a message.
    pub text: Option<String>,
    /// Its file.
    pub file: Option<Enclosure>,
    /// What it must keep if it is sent again.
    pub again: Option<Again>,
    /// Whether the app still has that file.
    pub has_copy: bool,
    /// If it was an edit whose words the app has kept, the record of its message.
    pub edits: Option<u64>,
}

/// The rest of a message that was not sent. Each is 0 if it had none.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct Again {
    /// The record of the message that it answered.
    pub reply_to: u64,
    /// How long it was to last.
    pub lifetime_s: u32,
}

impl Notice {
    /// `None` for a message, and for what only ends an operation. Each list keeps at most `names`.
    pub fn of(kind: &Kind, names: usize) -> Option<Self> {
        Some(match kind {
            Kind::Epoch { cause, .. } => Self::of_cause(cause, names),
            Kind::Removed { by, .. } => Self::Removed { by: handle(by) },
            Kind::Forgotten { .. } => Self::Removed { by: None },
            Kind::Renamed { by, name } => {
                let Label { name, topic } = Label::parse(name);
                Self::Renamed { by: by.person.clone(), name: name.into(), topic: topic.into() }
            }
            Kind::Failed { reason, payload } => Self::Failed(Unsent::of(reason, payload)),
            Kind::Unknown { reason, payload } => Self::Unknown(Unsent::of(reason, payload)),
            Kind::Partial { reason } => Self::Partial { reason: reason.clone() },
            Kind::Overtaken { count } => Self::Overtaken { count: *count },
            Kind::Undecryptable { sender, .. } => {
                Self::Undecryptable { from: sender.person.clone() }
            }
            Kind::Gap { reason, .. } => Self::Gap { reason: reason.clone() },
            Kind::Outdated { message, .. } => {
                Self::Gap { reason: Message::outdated_reason(&message.sender) }
            }
            Kind::Delayed { reason, .. } => Self::Delayed { reason: reason.clone() },
            Kind::Unconfirmed { strangers } => Self::Unconfirmed { strangers: strangers.clone() },
            Kind::Alarm { reason, .. } => {
                let is_loss = *reason == hawser_device::RelayMisbehaviour::RolledBack.to_string();
                let rest =
                    is_loss.then_some(". Members who were away may never get its last messages");
                Self::Alarm { reason: format!("{reason}{}", rest.unwrap_or_default()), is_loss }
            }
            Kind::Message(_)
            | Kind::Reapplied(_)
            | Kind::Corrected { .. }
            | Kind::Done { .. }
            | Kind::Disappeared { .. }
            | Kind::Declined { .. } => return None,
        })
    }

    fn of_cause(cause: &Cause, names: usize) -> Self {
        let (added, removed, staying, policy, admins, roll, askers) = match cause {
            Cause::Founded => return Self::Founded,
            Cause::Added { by } => return Self::Added { by: handle(by) },
            Cause::Rejoined { .. } => return Self::Rejoined,
            Cause::Commit { added, removed, staying, policy, admins, roll, askers, .. } => {
                (added, removed, staying, policy, admins, roll, askers)
            }
        };
        let (explained, reserved) = (askers.explained(), BTreeSet::from_iter(&roll.reserved));
        let is_open = |person: &String| !explained.contains(person);
        let stays =
            |person: &String| staying.contains(person) && !roll.first_seated.contains(person);
        let all = |people: &[String]| People::of(people, names);
        let some = |people: &[String], wanted: &dyn Fn(&String) -> bool| {
            People::of(people.iter().filter(|it| wanted(it)), names)
        };
        let owners = |peers: &[Peer], wanted: &dyn Fn(&String) -> bool| {
            People::of(peers.iter().map(|it| &it.person).filter(|it| wanted(it)), names)
        };
        let addition = |AskedBy { by, people }: &AskedBy| Addition {
            by: by.person.clone(),
            people: all(people),
            joined: some(people, &|it| !reserved.contains(it)),
            reserved: some(people, &|it| reserved.contains(it)),
        };
        let removal = |it: &AskedBy| Removal { by: it.by.person.clone(), people: all(&it.people) };
        Self::Change(Box::new(Change {
            additions: askers.added_by.iter().map(addition).collect(),
            removals: askers.removed_by.iter().map(removal).collect(),
            leavers: all(&askers.left),
            joined: owners(added, &|it| is_open(it) && !stays(it)),
            left: owners(removed, &|it| is_open(it) && !stays(it)),
            linked: owners(added, &|it| stays(it) && !roll.seated.contains(it)),
            unlinked: owners(removed, &stays),
            seated: all(&roll.on_new_devices()),
            reserved: some(&roll.reserved, &is_open),
            all_reserved: all(&roll.reserved),
            struck: some(&roll.struck, &is_open),
            policy: policy.as_ref().map(|it| Rules::of(it, admins)),
            policy_by: handle(&askers.policy_by),
        }))
    }
}

impl People {
    /// These people, each once, with at most so many `names`.
    pub fn of<'a>(people: impl IntoIterator<Item = &'a String>, names: usize) -> Self {
        let mut devices = 0;
        let people = BTreeSet::from_iter(people.into_iter().inspect(|_| devices += 1));
        Self {
            count: people.len(),
            devices,
            names: people.into_iter().take(names).cloned().collect(),
        }
    }
}

impl Rules {
    /// A policy's, given the handles of those of its admins who are in the group.
    pub fn of(policy: &Policy, admins: &[String]) -> Self {
        let [add, remove, post] =
            [policy.add(), policy.remove(), policy.post()].map(|who| who == Who::Admins);
        Self {
            admins_only: AdminsOnly { add, remove, post },
            admins: admins.into(),
            absent_admins: policy.admins.len().saturating_sub(admins.len()),
        }
    }
}

impl Unsent {
    fn of(reason: &str, bytes: &Option<Bytes>) -> Self {
        let payload = bytes.as_deref().and_then(Payload::parse).unwrap_or_default();
        let again = match &payload.kind {
            Some(payload::Kind::Text(it)) => {
                Some(Again { reply_to: it.reply_to, lifetime_s: it.lifetime_s })
            }
            _ => None,
        };
        Self {
            reason: reason.into(),
            payload: bytes.clone(),
            text: payload.as_text().map(String::from),
            file: payload.as_file().map(Enclosure::from),
            again,
            has_copy: false,
            edits: None,
        }
    }
}

fn handle(peer: &Option<Peer>) -> Option<String> {
    peer.as_ref().map(|it| it.person.clone())
}
