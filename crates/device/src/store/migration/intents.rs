//! An intent has a position in the log, where it had two times and a leaf key. An addition has
//! Reservations.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::wire::Policy;
use hawser_protocol::{AccountId, DeviceId};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::store::{Key, LoadError, Part, decode, encode};

type Devices = BTreeSet<DeviceId>;
type People = BTreeSet<String>;
type NoReservations = Vec<()>;

#[derive(Deserialize)]
struct Released {
    id: u64,
    aim: IntentKind,
    after: u64,
    _device_ms: u64,
    log_ms: u64,
    progress: Progress,
    _leaf_key: Option<Vec<u8>>,
}

#[derive(Serialize, Deserialize)]
struct Progress {
    begun: Option<u64>,
    done: Option<u64>,
    partial_failure: Option<(i32, String)>,
    may_be_sent: bool,
    is_blind: bool,
}

#[derive(Serialize, Deserialize)]
enum IntentKind {
    Add(
        Devices,
        People,
        People,
        BTreeMap<DeviceId, String>,
        Devices,
        People,
        #[serde(skip_deserializing)] NoReservations,
    ),
    Remove(Devices, BTreeSet<AccountId>, Devices, People, bool, bool),
    Leave,
    Rotate,
    Policy(Edit),
}

#[derive(Serialize, Deserialize)]
enum Edit {
    Whole(Policy),
    Parts([Option<i32>; 3], People, People),
}

/// Every unread record counts as later, but for a leave of a seat on offer, which none did.
pub(super) fn replace_times(
    pairs: &mut BTreeMap<Key, Zeroizing<Vec<u8>>>,
) -> Result<(), LoadError> {
    for (_, value) in
        pairs.iter_mut().filter(|(it, _)| matches!(it, Key::Group(_, Part::Intent(_))))
    {
        let Released { id, aim, after, log_ms, progress, .. } = decode(value)?;
        let position = if log_ms == u64::MAX { u64::MAX } else { 0 };
        *value = encode(&(id, aim, after, position, progress)).into();
    }
    Ok(())
}
