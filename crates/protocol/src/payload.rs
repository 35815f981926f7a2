//! The envelope of what people say to each other.

use bytes::Bytes;

use crate::fields::fields;
use crate::traits::Sender;
use crate::wire::{Attachment, Deletion, Edit, Message, Payload, Reaction, Text, payload::Kind};

const VERSION: u32 = 1;
/// The fields of most payloads: the version and a text.
const TEXT_FIELDS: [u64; 2] = [1, 2];

impl Payload {
    /// A message of plain text.
    pub fn text(body: impl Into<String>) -> Self {
        Text { body: body.into(), ..Text::default() }.into()
    }

    /// A reaction to the message in this record. An empty one takes back the last.
    pub fn reaction(record: u64, emoji: impl Into<String>) -> Self {
        Self::of(Kind::Reaction(Reaction { record, emoji: emoji.into() }))
    }

    /// New words for one's own message.
    pub fn edit(record: u64, body: impl Into<String>) -> Self {
        Self::of(Kind::Edit(Edit { record, body: body.into() }))
    }

    /// Asks every member to erase one's own message.
    pub fn deletion(record: u64) -> Self {
        Self::of(Kind::Deletion(Deletion { record, as_admin: false }))
    }

    /// Asks every member to erase anybody's message. Only an admin may.
    pub fn admin_deletion(record: u64) -> Self {
        Self::of(Kind::Deletion(Deletion { record, as_admin: true }))
    }

    /// Whether only an [admin](Sender::Admin) may send these bytes. Mere text is not decoded.
    pub fn needs_admin(bytes: &[u8]) -> bool {
        !is_mere_text(bytes)
            && Self::parse(bytes).is_some_and(|it| it.traits().sender == Sender::Admin)
    }

    /// Whether these bytes are of a kind that this version does not know, and is to say nothing of.
    /// The flag cannot hide a known kind, another version, or anything malformed.
    pub fn is_passed_over(bytes: &[u8]) -> bool {
        let is_ignorable = |it: Self| it.version == VERSION && it.kind.is_none() && it.ignorable;
        !is_mere_text(bytes) && Self::decode(bytes).is_ok_and(is_ignorable)
    }

    /// What a member sent, or `None` if this version cannot read it.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        Self::decode(bytes).ok().filter(|it| it.version == VERSION && it.kind.is_some())
    }

    /// The bytes to send.
    pub fn to_bytes(&self) -> Bytes {
        self.encode_to_vec().into()
    }

    /// Its words, if it is text.
    pub fn as_text(&self) -> Option<&str> {
        match &self.kind {
            Some(Kind::Text(text)) => Some(&text.body),
            _ => None,
        }
    }

    /// The words of a text or an edit.
    pub fn words(&self) -> Option<&str> {
        self.traits().words
    }

    /// The file that it carries, if it has one that makes sense.
    pub fn as_file(&self) -> Option<&Attachment> {
        self.traits().file.filter(|file| file.is_sound())
    }

    /// Its kind alone, without what the envelope adds.
    pub fn bare(&self) -> Self {
        self.kind.clone().map(Self::of).unwrap_or_default()
    }

    /// One of any kind, in its envelope.
    pub fn of(kind: Kind) -> Self {
        let payload = Self { version: VERSION, kind: Some(kind), ..Self::default() };
        Self { ignorable: payload.traits().is_ignorable, ..payload }
    }
}

impl crate::wire::SiblingPayload {
    /// One that carries a note, which every conversation passes over.
    pub fn of(note: Bytes) -> Self {
        Self { version: VERSION, ignorable: true, note, ..Self::default() }
    }

    /// Its bytes.
    pub fn to_bytes(&self) -> Bytes {
        self.encode_to_vec().into()
    }

    /// The one in such bytes.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        Self::decode(bytes).ok().filter(|it| it.version == VERSION)
    }
}

fn is_mere_text(bytes: &[u8]) -> bool {
    fields(bytes).all(|it| it.is_ok_and(|(key, _)| TEXT_FIELDS.contains(&(key >> 3))))
}

impl From<Text> for Payload {
    fn from(text: Text) -> Self {
        Self::of(Kind::Text(text))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_known_versions_and_kinds_are_read() {
        let bytes = Payload::text("ahoy").to_bytes();
        assert_eq!(bytes, b"\x08\x01\x12\x06\x0a\x04ahoy"[..]);
        assert_eq!(Payload::parse(&bytes).unwrap().as_text(), Some("ahoy"));
        assert_eq!(Payload::parse(b"\x08\x02\x12\x06\x0a\x04ahoy"), None);
        assert_eq!(Payload::parse(b"\x08\x01\x7a\x00"), None);
    }

    #[test]
    fn the_flag_passes_over_only_an_unknown_kind_of_this_version() {
        let is_hidden = |bytes: &[u8]| Payload::is_passed_over(&[bytes, b"\x40\x01"].concat());
        let (unknown, text) = (b"\x08\x01\x7a\x00", Payload::text("ahoy").to_bytes());
        assert!(is_hidden(unknown) && !Payload::is_passed_over(unknown));
        for known in [text.clone(), Payload::deletion(1).to_bytes()] {
            assert!(!is_hidden(&known));
            assert!(!is_hidden(&[unknown, &known[..]].concat()));
            assert!(!is_hidden(&[&known[..], unknown].concat()));
        }
        // Another version, a text that is not UTF-8, and a text that is a number.
        for unreadable in
            [&b"\x08\x02\x7a\x00"[..], b"\x08\x01\x12\x03\x0a\x01\xff", b"\x08\x01\x10\x00"]
        {
            assert!(!is_hidden(unreadable));
        }
    }
}
