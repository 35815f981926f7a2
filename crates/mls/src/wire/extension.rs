//! Extensions (§13.4), and the contents of those that the RFC defines.

use crate::codec::{Decode, Encode, Reader, wire_struct};
use crate::error::Malformed;

wire_struct! {
    /// One extension. Types from 0xF000 are for private use.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct Extension {
        pub extension_type: u16,
        pub data: Vec<u8>,
    }
}

impl Extension {
    pub const RATCHET_TREE: u16 = 2;
    pub const REQUIRED_CAPABILITIES: u16 = 3;
    pub const EXTERNAL_PUB: u16 = 4;
    pub const EXTERNAL_SENDERS: u16 = 5;
    /// Marks a key package that may be used again (draft-ietf-mls-extensions).
    pub const LAST_RESORT: u16 = 10;
    /// In a group info, the hash of [when each member joined](crate::Member::since). It is our own.
    pub const SENIORITY: u16 = 0xF0A5;

    /// Whether every client supports this type without listing it (§7.2).
    pub fn is_default(extension_type: u16) -> bool {
        (1..=Self::EXTERNAL_SENDERS).contains(&extension_type)
    }
}

/// A list of extensions in which no type appears twice.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Extensions(Vec<Extension>);

impl Extensions {
    /// This list with an extension added, or replaced where it stands.
    #[must_use]
    pub fn with(mut self, extension_type: u16, data: impl Into<Vec<u8>>) -> Self {
        match self.0.iter_mut().find(|old| old.extension_type == extension_type) {
            Some(old) => old.data = data.into(),
            None => self.0.push(Extension { extension_type, data: data.into() }),
        }
        self
    }

    /// The data of the extension of this type.
    pub fn get(&self, extension_type: u16) -> Option<&[u8]> {
        self.iter().find(|any| any.extension_type == extension_type).map(|found| &found.data[..])
    }

    /// The extensions, in order.
    pub fn iter(&self) -> impl Iterator<Item = &Extension> {
        self.0.iter()
    }

    /// The types that a leaf has to list in order to support.
    pub(crate) fn custom_types(&self) -> impl Iterator<Item = u16> {
        self.iter().map(|any| any.extension_type).filter(|&kind| !Extension::is_default(kind))
    }
}

impl Encode for Extensions {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
    }
}

impl Decode for Extensions {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let list: Vec<Extension> = reader.read()?;
        let mut types: Vec<_> = list.iter().map(|any| any.extension_type).collect();
        types.sort_unstable();
        let distinct = types.is_sorted_by(|a, b| a < b);
        if distinct { Ok(Self(list)) } else { Err(Malformed::DuplicateExtension) }
    }
}

wire_struct! {
    /// What a group requires of every member (§11.1).
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub struct RequiredCapabilities {
        pub extension_types: Vec<u16>,
        pub proposal_types: Vec<u16>,
        pub credential_types: Vec<u16>,
    }
}

wire_struct! {
    /// An outsider that may send proposals (§12.1.8.1).
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct ExternalSender {
        pub signature_key: Vec<u8>,
        pub credential_type: u16,
        pub credential: Vec<u8>,
    }
}

impl ExternalSender {
    pub(crate) fn all_in(extensions: &Extensions) -> Result<Vec<Self>, Malformed> {
        extensions.get(Extension::EXTERNAL_SENDERS).map_or(Ok(Vec::new()), Vec::decode_all)
    }
}
