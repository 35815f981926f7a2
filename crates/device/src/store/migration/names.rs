//! A group's header begins with its name, which no longer tracks who is to repeat it.

use std::collections::BTreeMap;

use hawser_protocol::DeviceId;
use hawser_protocol::wire::GroupName;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::store::{Key, LoadError, Part, encode};

#[derive(Deserialize)]
struct ReleasedHalf {
    name: GroupName,
    verified: bool,
    _welcomer: Option<DeviceId>,
    _repeat: u32,
}

#[derive(Serialize)]
enum Half {
    Unknown,
    _Hashed,
    _Outdated,
    Signed { name: GroupName, verified: bool },
}

/// It leaves the rest of each header as it finds it.
pub(super) fn keep_signed(pairs: &mut BTreeMap<Key, Zeroizing<Vec<u8>>>) -> Result<(), LoadError> {
    for (_, value) in pairs.iter_mut().filter(|(it, _)| matches!(it, Key::Group(_, Part::Header))) {
        let ((halves, _welcomed_epoch), rest): (([ReleasedHalf; 2], u64), _) =
            postcard::take_from_bytes(value).map_err(|_| LoadError::Damaged)?;
        let halves = halves.map(|ReleasedHalf { name, verified, .. }| match name.text.is_empty() {
            true if !verified => Half::Unknown,
            _ => Half::Signed { name, verified },
        });
        *value = [&encode(&(halves, None::<u64>)), rest].concat().into();
    }
    Ok(())
}
