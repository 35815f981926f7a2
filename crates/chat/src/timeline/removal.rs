//! How a [`Kind::Removed`](super::Kind::Removed) is stored.
//!
//! Earlier releases stored only the epoch, in entries and in a browser's segments, which have no
//! version. So one with an asker begins with a number that no epoch reaches.

use std::fmt;

use hawser_device::Peer;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserializer, Serialize, Serializer};

const HAS_ASKER: u64 = u64::MAX - 2;

pub(super) fn serialize<S: Serializer>(
    epoch: &u64,
    by: &Option<Peer>,
    to: S,
) -> Result<S::Ok, S::Error> {
    match by {
        None if *epoch != HAS_ASKER => (epoch,).serialize(to),
        _ => (HAS_ASKER, (epoch, by)).serialize(to),
    }
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(
    from: D,
) -> Result<(u64, Option<Peer>), D::Error> {
    from.deserialize_tuple(2, Fields)
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = (u64, Option<Peer>);

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a removal")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let removal = match fields.next_element()? {
            Some(HAS_ASKER) => fields.next_element()?,
            epoch => epoch.map(|epoch| (epoch, None)),
        };
        removal.ok_or_else(|| Error::missing_field("epoch"))
    }
}
