//! What waits for the user in messages that the read mark may have passed.
//!
//! It is kept in the summary of its message's segment, so the save that erases a message erases this.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::wire::Payload;
use serde::{Deserialize, Serialize};

use crate::conversation::Conversation;
use crate::timeline::{Kind, Position};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Reminders {
    /// The messages to which an edit has added a mention, and that have not been shown since.
    pub(super) mentions: BTreeSet<Position>,
    /// By the position of the notice of each failure.
    pub(super) failed_edits: BTreeMap<Position, FailedEdit>,
}

/// An edit of this device's that the log may not have.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedEdit {
    /// The record of its message.
    pub record: u64,
    /// What that was to say.
    pub text: String,
}

impl Reminders {
    /// Those that still apply to a message of this segment.
    pub(super) fn within(mut self, segment: &Conversation, me: &str) -> Self {
        let has_text = |record| segment.message(record).and_then(|it| it.said()?.text()).is_some();
        self.mentions.retain(|at| segment.item(*at).is_some_and(|it| it.mentions(me)));
        self.failed_edits.retain(|_, edit| has_text(edit.record));
        self
    }
}

impl FailedEdit {
    pub(super) fn of(kind: &Kind) -> Option<Self> {
        let (Kind::Failed { payload, .. } | Kind::Unknown { payload, .. }) = kind else {
            return None;
        };
        let payload = Payload::parse(payload.as_ref()?)?;
        payload.traits().new_words().map(|(record, text)| Self { record, text: text.into() })
    }
}
