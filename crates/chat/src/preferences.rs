//! How a person uses a group on one device, and so what they are told of.
//!
//! Preferences are the driver's to keep. Her other devices learn of read marks and mutes, and a relay only
//! of mutes, from a device that [subscribes to push](hawser_device::Device::set_push_muted).

use serde::{Deserialize, Serialize};

use crate::conversation::{Conversation, DISAPPEARING, Words};
use crate::timeline::Position;

/// One group's settings on one device.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct GroupPreferences {
    /// All up to here has been read.
    pub read: Position,
    /// Whether only mentions are worth an [`Alert`].
    // This quiets a group. It is off so that a person is told of every message until they choose
    // otherwise. Turn it on for a group that is too busy. The gain was not measured, and no journal
    // entry covers it.
    pub muted: bool,
    /// How long the messages sent from here last, or 0 for good.
    // This has every member erase the messages after that time. The gain was not measured. It is
    // off because they are then gone for good. Set it where words should not be kept. See
    // journal/decisions/conversations-are-folds.md.
    pub lifetime_s: u32,
}

/// What waits to be read in a group.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unread {
    /// Other people's messages. Reactions and edits do not count.
    pub count: usize,
    /// Whether any of them mentions this person.
    pub mentioned: bool,
}

impl std::iter::Sum for Unread {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, it| Self {
            count: sum.count + it.count,
            mentioned: sum.mentioned || it.mentioned,
        })
    }
}

/// A message that is worth a notification.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Alert {
    /// Where it is in the timeline.
    pub position: Position,
    /// Who sent it.
    pub from: String,
    /// How it begins. Words that are to disappear are left out, as a system keeps notifications
    /// for as long as it likes.
    pub text: String,
    /// Whether it mentions this person.
    pub mention: bool,
}

impl GroupPreferences {
    /// What `me` has not read.
    pub fn unread(&self, conversation: &Conversation, me: &str) -> Unread {
        let unread = || conversation.unread(self.read, me);
        Unread { count: unread().count(), mentioned: unread().any(|said| said.mentions(me)) }
    }

    /// What to tell `me` of the messages after a position, as they now read, oldest first.
    pub fn alerts<'a>(
        self,
        conversation: &'a Conversation,
        after: Position,
        me: &'a str,
    ) -> impl DoubleEndedIterator<Item = Alert> + 'a {
        conversation.after(after.max(self.read)).iter().filter_map(move |item| {
            let said = item.said().filter(|it| it.sender.person != me)?;
            let mention = said.mentions(me);
            let text = match (&said.words, said.expires_ms) {
                (Words::Deleted | Words::DeletedByAdmin, _) => return None,
                _ if self.muted && !mention => return None,
                (_, Some(_)) => DISAPPEARING.into(),
                _ => said.excerpt()?,
            };
            Some(Alert { position: item.position, from: said.sender.person.clone(), text, mention })
        })
    }
}
