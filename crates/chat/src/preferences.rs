//! How a person uses a group on one device, and so what they are told of.
//!
//! Preferences are the driver's to keep. Her other devices learn of read marks and mutes, and a relay only
//! of mutes, from a device that [subscribes to push](hawser_device::Device::set_push_muted).
//!
//! A read mark belongs to a group, and says nothing of what has been shown on this device. A mute and a
//! lifetime belong to a [conversation](hawser_device::ConversationId), and hold in all its groups.

mod continuation;
mod line;
mod table;

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::conversation::{Conversation, DISAPPEARING, Words};
use crate::timeline::Position;
pub use continuation::Continuation;
pub use line::{Line, Nature};
pub use table::PreferenceTable;

/// One group's settings on one device.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct GroupPreferences {
    /// All up to here has been read.
    pub read: Position,
    /// Whether only mentions are worth an [`Alert`].
    pub muted: bool,
    /// How long the messages sent from here last, or 0 for good.
    pub lifetime_s: u32,
}

/// How long a new message is to last. [`GroupPreferences::decide`] says what that comes to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lifetime {
    /// As the user has set for the conversation.
    AsSet,
    /// For good, whatever is set.
    ForGood,
    /// So long, whatever is set.
    Seconds(NonZeroU32),
    /// As is set, but no longer than this. It is for a message that is sent again.
    AtMost(NonZeroU32),
}

impl Lifetime {
    /// That of a message for which the user may have chosen so many seconds, with 0 for good.
    pub fn chosen(seconds: Option<u32>) -> Self {
        seconds.map_or(Self::AsSet, |it| NonZeroU32::new(it).map_or(Self::ForGood, Self::Seconds))
    }

    /// That of a text as a program has built it. Its 0 is the default, and so is no choice.
    pub fn in_text(lifetime_s: u32) -> Self {
        NonZeroU32::new(lifetime_s).map_or(Self::AsSet, Self::Seconds)
    }

    /// That of a message which may have had a lifetime when it was first written.
    pub fn again(earlier_s: Option<u32>) -> Self {
        earlier_s.and_then(NonZeroU32::new).map_or(Self::AsSet, Self::AtMost)
    }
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
    /// The seconds that a new message is to last, or 0 for good. Every app's messages get theirs here.
    pub fn decide(&self, lifetime: Lifetime) -> u32 {
        match lifetime {
            Lifetime::AsSet => self.lifetime_s,
            Lifetime::ForGood => 0,
            Lifetime::Seconds(seconds) => seconds.get(),
            Lifetime::AtMost(most) => {
                NonZeroU32::new(self.lifetime_s).map_or(most, |it| it.min(most)).get()
            }
        }
    }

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
