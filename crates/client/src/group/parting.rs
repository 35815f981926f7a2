//! What a commit gives a device that it removes, which can no longer [ask](super::rescue) for anything.
//!
//! It gives only masks, of epochs in which that device had its present leaf, and seals them to that
//! leaf. The committer cannot tell a victim from a device that read those epochs and was then stolen. So
//! it gives only masks that such a device would still have in its own [escrow](super::escrow).

use hawser_mls::rescue;
use hawser_protocol::DeviceId;
use hawser_protocol::fields::fields;

use super::escrow::Escrow;
use crate::context::Scope;
use crate::roster::Roster;
use crate::store::{decode, encode};

/// The key of the field that follows the Warrants in a commit's authenticated data.
const FIELD: u8 = 15 << 3 | 2;
/// The most bytes in that. With a Removal of the committer's own it is within the relay's limit.
const BYTES: usize = 800;
/// More than a device's id, a length, a KEM output and a tag.
const SEAL_BYTES: usize = 72;
/// The most devices that share those bytes.
const DEVICES: usize = 4;

/// The field for the devices that a commit of this epoch removes. It is empty if none is owed a mask.
pub(super) fn give(
    going: impl Iterator<Item = DeviceId>,
    escrow: &Escrow,
    roster: &Roster,
    cx: &mut Scope,
) -> Vec<u8> {
    let mut going = going.peekable();
    let Some(first) = going.peek().and_then(|_| escrow.kept_by_all(roster, cx.device.id)) else {
        return Vec::new();
    };
    let masks = |device| escrow.last_masks(device, (first, roster.epoch()));
    let owed = Vec::from_iter(going.filter(|it| masks(*it).next().is_some()).take(DEVICES));
    let most = (BYTES / owed.len().max(1) - SEAL_BYTES) / 32;
    let seal = |device: DeviceId| {
        let key = roster.member(device)?.encryption_key().try_into().ok()?;
        let masks = Vec::from_iter(masks(device).take(most));
        Some((device, rescue::seal_answer(key, masks.as_flattened(), cx.device.chance.rng())?))
    };
    let seals = Vec::from_iter(owed.into_iter().filter_map(seal));
    if seals.is_empty() { Vec::new() } else { encode(&(FIELD, encode(&seals))) }
}

/// The sealed masks that a commit's authenticated data has for this device.
pub(super) fn find(data: &[u8], me: DeviceId) -> Option<Vec<u8>> {
    let (_, field) = fields(data).map_while(Result::ok).find(|it| it.0 == u64::from(FIELD))?;
    let seals: Vec<(DeviceId, Vec<u8>)> =
        decode(Some(field).filter(|it| it.len() <= BYTES)?).ok()?;
    Some(seals.into_iter().find(|(device, _)| *device == me)?.1)
}
