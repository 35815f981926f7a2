//! The envelope of what people say to each other.

use bytes::Bytes;

use crate::wire::{Message, Payload, Text, payload::Kind};

const VERSION: u32 = 1;

impl Payload {
    /// A message of plain text.
    pub fn text(body: impl Into<String>) -> Self {
        Self { version: VERSION, kind: Some(Kind::Text(Text { body: body.into() })) }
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
        self.kind.as_ref().map(|Kind::Text(text)| text.body.as_str())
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
}
