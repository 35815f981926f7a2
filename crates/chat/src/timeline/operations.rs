//! What the user has asked for that is not a message, so that a failure can say what has failed.

use std::collections::BTreeMap;

use hawser_device::{CommandError, Device, Intent, IntentId, MessageId, PolicyEdit};
use hawser_protocol::GroupId;
use serde::{Deserialize, Serialize};

use super::{Entry, Kind, Operation};

/// A longer list of people is cut short.
const NAMES: usize = 4;
/// Stands for the purpose of a message that the user has taken back.
const RETRACTED: &str = "";

/// The purpose of each operation that has yet to end, in words that can follow "to". A driver saves
/// this with the device.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Operations(BTreeMap<String, String>);

impl Operations {
    /// Must follow the command that began the operation.
    pub fn note(&mut self, group: GroupId, operation: Operation, purpose: &str) {
        self.0.insert(key(group, operation), purpose.into());
    }

    /// [`Device::request_change`], with a note of it.
    pub fn request_change(
        &mut self,
        device: &mut Device,
        group: GroupId,
        intent: Intent,
        now_ms: u64,
    ) -> Result<IntentId, CommandError> {
        let purpose = purpose(&intent);
        let id = device.request_change(group, intent, now_ms)?;
        self.note(group, Operation::Intent(id), &purpose);
        Ok(id)
    }

    /// [`Device::rename`], with a note of it.
    pub fn rename(
        &mut self,
        device: &mut Device,
        group: GroupId,
        edit: &str,
        now_ms: u64,
    ) -> Result<IntentId, CommandError> {
        let id = device.rename(group, edit, now_ms)?;
        let purpose = match edit.find('\n') {
            None => "change the name",
            Some(0) => "change the topic",
            Some(_) => "change the name and the topic",
        };
        self.note(group, Operation::Intent(id), purpose);
        Ok(id)
    }

    /// Notes that the user has taken a message back, so that its failure is no news.
    pub fn retract(&mut self, group: GroupId, id: MessageId) {
        self.note(group, Operation::Message(id), RETRACTED);
    }

    /// Whether they have.
    pub fn is_retracted(&self, group: GroupId, id: MessageId) -> bool {
        self.0.get(&key(group, Operation::Message(id))).is_some_and(|it| it == RETRACTED)
    }

    /// A group's operations go on in another, under the same ids.
    pub fn note_move(&mut self, from: GroupId, to: GroupId) {
        let (from, to) = (from.to_string(), to.to_string());
        let renamed = |(key, purpose): (String, _)| (key.replace(&from, &to), purpose);
        self.0 = std::mem::take(&mut self.0).into_iter().map(renamed).collect();
    }

    /// Takes each new entry, and adds to one that tells of a failure.
    pub fn explain(&mut self, entry: &mut Entry) {
        let purpose = entry.ends.and_then(|operation| self.0.remove(&key(entry.group, operation)));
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

fn key(group: GroupId, operation: Operation) -> String {
    match operation {
        Operation::Creation => group.to_string(),
        Operation::Message(id) => format!("{group} message {id}"),
        Operation::Intent(id) => format!("{group} wish {id}"),
    }
}

fn purpose(intent: &Intent) -> String {
    match intent {
        Intent::Add(_) => "add a device".into(),
        Intent::AddPeople(people) => format!("add {}", names(people)),
        Intent::Remove(_) => "remove a device".into(),
        Intent::RemovePeople(people) => format!("remove {}", names(people)),
        Intent::Leave => "leave".into(),
        Intent::Rotate => "change your key".into(),
        Intent::EditPolicy(PolicyEdit { promote, .. }) if !promote.is_empty() => {
            format!("add {} to the admins", names(promote))
        }
        Intent::EditPolicy(PolicyEdit { demote, .. }) if !demote.is_empty() => {
            format!("remove {} from the admins", names(demote))
        }
        Intent::EditPolicy(PolicyEdit { add: Some(_), .. }) => "change who can add people".into(),
        Intent::EditPolicy(PolicyEdit { remove: Some(_), .. }) => {
            "change who can remove people".into()
        }
        Intent::EditPolicy(PolicyEdit { post: Some(_), .. }) => "change who can post".into(),
        Intent::EditPolicy(_) | Intent::SetPolicy(_) => "change the rules".into(),
    }
}

fn names(people: &[String]) -> String {
    match people.split_at_checked(NAMES) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => people.join(", "),
    }
}
