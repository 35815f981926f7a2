//! A message, as the library's conversation reads it.

use std::collections::HashMap;

use hawser_client::Peer;
use hawser_client::conversation::Item;

/// A message.
#[derive(uniffi::Record)]
pub struct Message {
    /// The position of its event on this device.
    pub position: u64,
    /// Its number in the group, the same for every member. A gap may have hidden that.
    pub record: Option<u64>,
    /// When the relays saved it, in milliseconds since 1970.
    pub time_ms: u64,
    /// Who sent it.
    pub sender: Peer,
    /// Whether that is this device.
    pub own: bool,
    /// Plain text, never markup. There is none if it is deleted, or of a kind that is unknown.
    pub text: Option<String>,
    /// The file that it carries, of which the text is the caption.
    pub attachment: Option<Attachment>,
    /// The record of the message that it answers.
    pub reply_to: Option<u64>,
    /// Each person's reaction.
    pub reactions: HashMap<String, String>,
    /// Whether its sender has changed it.
    pub edited: bool,
    /// Whether its sender or an admin has deleted it.
    pub deleted: bool,
    /// When it disappears. Marking it as read brings that forward.
    pub expires_ms: Option<u64>,
}

/// What its sender says of a file.
#[derive(uniffi::Record)]
pub struct Attachment {
    /// A name that is safe to save it under.
    pub name: String,
    /// Such as `image/png`.
    pub media_type: String,
    /// In bytes.
    pub size: u32,
    /// In pixels, or 0 if it is no picture.
    pub width: u32,
    /// Likewise.
    pub height: u32,
}

impl Message {
    pub(crate) fn of(item: &Item) -> Option<Self> {
        let said = item.said()?;
        Some(Self {
            position: item.position,
            record: said.record,
            time_ms: item.time_ms,
            sender: said.sender.clone(),
            own: said.is_from_this_device(),
            text: said.text().map(String::from),
            attachment: said.file.as_ref().map(|file| Attachment {
                name: file.safe_name(),
                media_type: file.media_type.clone(),
                size: file.size,
                width: file.width,
                height: file.height,
            }),
            reply_to: said.reply_to,
            reactions: HashMap::from_iter(said.reactions.clone()),
            edited: said.is_edited(),
            deleted: said.words.is_deleted(),
            expires_ms: said.expires_ms,
        })
    }
}
