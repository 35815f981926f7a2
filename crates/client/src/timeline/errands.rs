//! What the user has asked for that is not a message, so that a failure can say what has failed.

use std::collections::BTreeMap;

use hawser_protocol::GroupId;
use serde::{Deserialize, Serialize};

use super::{Entry, Errand, Kind};
use crate::{CommandError, Device, MessageId, PolicyEdit, Wish, WishId};

/// A longer list of people is cut short.
const NAMES: usize = 4;
/// Stands for the purpose of a message that the user has taken back.
const RETRACTED: &str = "";

/// The purpose of each errand that has yet to end, in words that can follow "to". A driver saves
/// this with the device.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Errands(BTreeMap<String, String>);

impl Errands {
    /// Must follow the command that began the errand.
    pub fn note(&mut self, group: GroupId, errand: Errand, purpose: &str) {
        self.0.insert(key(group, errand), purpose.into());
    }

    /// [`Device::wish`], with a note of it.
    pub fn wish(
        &mut self,
        device: &mut Device,
        group: GroupId,
        wish: Wish,
        now_ms: u64,
    ) -> Result<WishId, CommandError> {
        let purpose = purpose(&wish);
        let id = device.wish(group, wish, now_ms)?;
        self.note(group, Errand::Wish(id), &purpose);
        Ok(id)
    }

    /// [`Device::rename`], with a note of it.
    pub fn rename(
        &mut self,
        device: &mut Device,
        group: GroupId,
        edit: &str,
        now_ms: u64,
    ) -> Result<WishId, CommandError> {
        let id = device.rename(group, edit, now_ms)?;
        let purpose = match edit.find('\n') {
            None => "change the name",
            Some(0) => "change the topic",
            Some(_) => "change the name and the topic",
        };
        self.note(group, Errand::Wish(id), purpose);
        Ok(id)
    }

    /// Notes that the user has taken a message back, so that its failure is no news.
    pub fn retract(&mut self, group: GroupId, id: MessageId) {
        self.note(group, Errand::Message(id), RETRACTED);
    }

    /// Whether they have.
    pub fn is_retracted(&self, group: GroupId, id: MessageId) -> bool {
        self.0.get(&key(group, Errand::Message(id))).is_some_and(|it| it == RETRACTED)
    }

    /// Takes each new entry, and adds to one that tells of a failure.
    pub fn explain(&mut self, entry: &mut Entry) {
        let purpose = entry.ends.and_then(|errand| self.0.remove(&key(entry.group, errand)));
        if purpose.as_deref() == Some(RETRACTED) {
            if let Kind::Failed { .. } = entry.kind {
                entry.kind = Kind::Done { epoch: None };
            }
        } else if let Some(purpose) = purpose
            && let Kind::Failed { reason, .. }
            | Kind::Partial { reason }
            | Kind::Unknown { reason, .. } = &mut entry.kind
        {
            *reason = format!("{reason}. You had asked to {purpose}");
        }
    }
}

fn key(group: GroupId, errand: Errand) -> String {
    match errand {
        Errand::Creation => group.to_string(),
        Errand::Message(id) => format!("{group} message {id}"),
        Errand::Wish(id) => format!("{group} wish {id}"),
    }
}

fn purpose(wish: &Wish) -> String {
    match wish {
        Wish::Add(_) => "add a device".into(),
        Wish::AddPeople(people) => format!("add {}", names(people)),
        Wish::Remove(_) => "remove a device".into(),
        Wish::RemovePeople(people) => format!("remove {}", names(people)),
        Wish::Leave => "leave".into(),
        Wish::Rotate => "change your key".into(),
        Wish::EditPolicy(PolicyEdit { promote, .. }) if !promote.is_empty() => {
            format!("add {} to the admins", names(promote))
        }
        Wish::EditPolicy(PolicyEdit { demote, .. }) if !demote.is_empty() => {
            format!("remove {} from the admins", names(demote))
        }
        Wish::EditPolicy(PolicyEdit { add: Some(_), .. }) => "change who can add people".into(),
        Wish::EditPolicy(PolicyEdit { remove: Some(_), .. }) => {
            "change who can remove people".into()
        }
        Wish::EditPolicy(PolicyEdit { post: Some(_), .. }) => "change who can post".into(),
        Wish::EditPolicy(_) | Wish::SetPolicy(_) => "change the rules".into(),
    }
}

fn names(people: &[String]) -> String {
    match people.split_at_checked(NAMES) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => people.join(", "),
    }
}
