//! Saying what became of a backup's messages.

use std::fmt;

use hawser_protocol::GroupId;

use crate::plain_text::line;

/// What became of some earlier messages. Those that the device had already are in neither count.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Imported {
    /// How many are new to it.
    pub added: usize,
    /// How many it has not taken, or has not kept.
    pub left_out: usize,
    /// Those, by group and by reason.
    pub omissions: Vec<Omission>,
}

/// Some of one group's messages that were left out. It displays as a sentence for the user.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Omission {
    /// Which group.
    pub group: GroupId,
    /// Its name, which may be empty.
    pub name: String,
    /// Why.
    pub reason: Obstacle,
    /// How many.
    pub count: usize,
}

/// Why a device does not take a message that it lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[non_exhaustive]
pub enum Obstacle {
    /// The storage limit has no room for it now.
    Limit,
    /// The user has erased the group's messages here.
    Erased,
    /// She has declined the request that it is of.
    Declined,
    /// It is of a direct conversation with somebody whom she has blocked since the backup was made.
    Blocked,
    /// It has been changed since, and its last words are not known.
    Outdated,
    /// The store has no positions for it.
    NoRoom,
}

impl Imported {
    pub(crate) fn leave_out(&mut self, omission: Omission) {
        let key = |it: &Omission| (it.group, it.reason);
        self.left_out += omission.count;
        match self.omissions.iter_mut().find(|it| key(it) == key(&omission)) {
            Some(known) => known.count += omission.count,
            None => self.omissions.extend(Some(omission).filter(|it| it.count > 0)),
        }
    }
}

impl Obstacle {
    /// Whether the user has not chosen it.
    pub(crate) fn is_loss(self) -> bool {
        !matches!(self, Self::Erased | Self::Declined | Self::Blocked)
    }
}

impl fmt::Display for Omission {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = match (line(&self.name), self.group.is_direct()) {
            (name, _) if name.is_empty() => format!("group {}", self.group),
            (name, true) => format!("the conversation with {name}"),
            (name, false) => format!("\"{name}\""),
        };
        let why = match self.reason {
            Obstacle::Limit => "this device is at its storage limit. Raise that, and restore again",
            Obstacle::Erased => "you deleted its messages on this device",
            Obstacle::Declined => "you declined it",
            Obstacle::Blocked => {
                "you have blocked them since. To have those, unblock them and restore again"
            }
            Obstacle::Outdated => {
                "this device knows of later edits, and lacks their words. A newer backup has them"
            }
            Obstacle::NoRoom => "this device has no place for more earlier messages",
        };
        let plural = if self.count == 1 { "" } else { "s" };
        write!(f, "this leaves out {} message{plural} of {name}, as {why}", self.count)
    }
}
