//! A conversation's items as a person is shown them, in any language and any app.
//!
//! The web app takes these as JSON, and its TypeScript types are generated from them. The command line
//! words the same [`Notice`]s.

mod notice;

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use hawser_protocol::GroupId;
use hawser_protocol::wire::Attachment;
use serde::Serialize;

use crate::conversation::{Body, Item, MessageView, Words};
use crate::timeline::{Message, Position};
pub use notice::{Addition, AdminsOnly, Again, Change, Notice, People, Removal, Rules, Unsent};

/// How many people of a list a row names.
const NAMES: usize = 4;
/// How many kinds of reaction to a message are listed.
pub const REACTIONS: usize = 12;

/// One item of a conversation.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct Row {
    /// The entry that it began as.
    pub position: Position,
    /// That entry's time.
    pub time_ms: u64,
    /// Whether it is in a direct conversation, whose notices are worded differently.
    pub direct: bool,
    /// Whether it shows an edit, deletion or reaction of the user's that is still queued.
    pub changing: bool,
    /// Whether it is the [end of a seat](Item::is_restart) that went on in a restarted group.
    pub restart: bool,
    /// What.
    #[serde(flatten)]
    pub body: RowBody,
}

/// The kinds of row.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(tag = "kind", rename_all = "camelCase")]
pub enum RowBody {
    /// A message.
    Message(MessageRow),
    /// Anything else.
    #[serde(untagged)]
    Notice(Notice),
}

/// A message as it now reads.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct MessageRow {
    /// Its sender's handle.
    pub from: String,
    /// Whether that is the user, on any device.
    pub mine: bool,
    /// Its place in the log, unless that lies in a gap.
    pub record: Option<u64>,
    /// There is none if it is deleted, or of an unknown kind.
    pub text: Option<String>,
    /// The file that it carries.
    pub file: Option<Enclosure>,
    /// The bytes done and in all, while the app is downloading that.
    pub progress: Option<[u64; 2]>,
    /// Whether anybody has deleted it.
    pub deleted: bool,
    /// Whether that was an admin.
    pub by_admin: bool,
    /// Whether its sender has changed it.
    pub edited: bool,
    /// Whether it mentions the user.
    pub mentions_me: bool,
    /// Where each mention of a member starts and ends, in UTF-16 code units, if the app has marked them.
    pub mentions: Vec<[usize; 2]>,
    /// When it disappears.
    pub expires_ms: Option<u64>,
    /// Whether it is to disappear, and its lifetime has yet to start.
    pub unshown: bool,
    /// Whether it answers another.
    pub is_reply: bool,
    /// Whether that one has been deleted.
    pub answers_deleted: bool,
    /// That one, if the device has it.
    pub quote: Option<Quote>,
    /// Each emoji, with how many people chose it.
    pub reactions: Vec<(String, usize)>,
    /// The user's.
    pub my_reaction: Option<String>,
}

/// A message that another answers.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Quote {
    /// Its row.
    pub position: Position,
    /// Its sender's handle.
    pub from: String,
    /// Its beginning.
    pub text: String,
}

/// A file, as its sender describes it. Only the name has been made safe.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct Enclosure {
    /// A name to save it under.
    pub name: String,
    /// Such as `image/png`.
    pub media_type: String,
    /// In bytes.
    pub size: u32,
    /// In pixels, or 0 if it is no picture.
    pub width: u32,
    /// Likewise.
    pub height: u32,
    /// A JPEG, in base 64.
    pub thumbnail: Option<String>,
}

impl Row {
    /// An item as the user with the handle `me` sees it. `quoted` is the message that it answers.
    pub fn of(group: GroupId, item: &Item, quoted: Option<&Item>, me: &str) -> Self {
        let body = match &item.body {
            Body::MessageView(said) if said.words == Words::Outdated => {
                RowBody::Notice(Notice::Gap { reason: Message::outdated_reason(&said.sender) })
            }
            Body::MessageView(said) => RowBody::Message(MessageRow::of(said, quoted, me)),
            Body::Notice(kind) => RowBody::Notice(
                Notice::of(kind, NAMES).expect("a conversation keeps no bookkeeping"),
            ),
        };
        let Item { position, time_ms, .. } = *item;
        Self { position, time_ms, direct: group.is_direct(), changing: false, restart: false, body }
    }
}

impl MessageRow {
    fn of(said: &MessageView, quoted: Option<&Item>, me: &str) -> Self {
        let quote = |item: &Item| {
            let (position, said) = (item.position, item.said()?);
            Some(Quote { position, from: said.sender.person.clone(), text: said.excerpt()? })
        };
        let mut counts = BTreeMap::<&str, usize>::new();
        said.reactions.values().for_each(|emoji| *counts.entry(emoji).or_default() += 1);
        Self {
            from: said.sender.person.clone(),
            mine: said.sender.person == me,
            record: said.record,
            text: said.text().map(String::from),
            file: said.file.as_deref().map(Enclosure::from),
            progress: None,
            deleted: said.words.is_deleted(),
            by_admin: said.words == Words::DeletedByAdmin,
            edited: said.is_edited(),
            mentions_me: said.mentions(me),
            mentions: Vec::new(),
            expires_ms: said.expires_ms,
            unshown: said.is_unshown(),
            is_reply: said.reply_to.is_some(),
            answers_deleted: quoted.and_then(Item::said).is_some_and(|it| it.words.is_deleted()),
            quote: quoted.and_then(quote),
            reactions: counts.into_iter().take(REACTIONS).map(|(it, n)| (it.into(), n)).collect(),
            my_reaction: said.reactions.get(me).cloned(),
        }
    }
}

impl From<&Attachment> for Enclosure {
    fn from(file: &Attachment) -> Self {
        Self {
            name: file.safe_name(),
            media_type: file.media_type.clone(),
            size: file.size,
            width: file.width,
            height: file.height,
            thumbnail: (!file.thumbnail.is_empty()).then(|| STANDARD.encode(&file.thumbnail)),
        }
    }
}
