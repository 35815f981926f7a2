//! The `MLSMessage` wrapper (§6).

use crate::codec::{Decode, Encode, Reader, wire_enum};
use crate::error::Malformed;

pub(crate) const MLS_10: u16 = 1;

wire_enum! {
    /// What an `MLSMessage` holds.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub enum WireFormat: u16 {
        PublicMessage = 1,
        PrivateMessage = 2,
        Welcome = 3,
        GroupInfo = 4,
        KeyPackage = 5,
    }
}

impl WireFormat {
    pub(super) fn wrap(self, body: &impl Encode) -> Vec<u8> {
        ((Version, self), body).encoded()
    }

    pub(super) fn unwrap<'a, T>(
        self,
        bytes: &'a [u8],
        body: impl FnOnce(&mut Reader<'a>) -> Result<T, Malformed>,
    ) -> Result<T, Malformed> {
        Reader::whole(bytes, |reader| {
            Version::decode(reader)?;
            if Self::decode(reader) == Ok(self) { body(reader) } else { Err(Malformed::WireFormat) }
        })
    }
}

/// A `ProtocolVersion` that must be MLS 1.0.
pub(super) struct Version;

impl Encode for Version {
    fn encode(&self, out: &mut Vec<u8>) {
        MLS_10.encode(out);
    }
}

impl Decode for Version {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        if u16::decode(reader)? == MLS_10 { Ok(Self) } else { Err(Malformed::Version) }
    }
}

/// Gives a structure `to_bytes` and `from_bytes`, under the wire format of the same name.
macro_rules! mls_message {
    ($name:ident) => {
        impl $name {
            /// Encodes this as an `MLSMessage`.
            pub fn to_bytes(&self) -> Vec<u8> {
                $crate::wire::WireFormat::$name.wrap(self)
            }

            /// Decodes an `MLSMessage` that holds one of these.
            pub fn from_bytes(bytes: &[u8]) -> Result<Self, $crate::error::Error> {
                Ok($crate::wire::WireFormat::$name.unwrap(bytes, $crate::codec::Decode::decode)?)
            }
        }
    };
}

pub(super) use mls_message;
