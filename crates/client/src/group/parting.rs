//! What a commit gives a device that it removes, which can no longer [ask](super::epoch_recovery)
//! for anything.
//!
//! It gives only masks, and seals each to the leaf that the device had in that epoch.
//! The committer cannot tell a victim from a device that read those epochs and was then stolen. So
//! it gives only masks that such a device would still have in its own [escrow](super::escrow).

use std::collections::BTreeMap;

use hawser_mls::epoch_recovery;
use hawser_protocol::DeviceId;
use hawser_protocol::fields::fields;

use super::escrow::{Escrow, Leaf};
use crate::context::Scope;
use crate::roster::Roster;
use crate::store::{decode, encode};

/// The key of the field that follows the Warrants in a commit's authenticated data.
const FIELD: u8 = 15 << 3 | 2;
/// The most bytes in that. With a Removal of the committer's own it is within the relay's limit.
const BYTES: usize = 800;
/// More than a device's id, an epoch, a length, a KEM output and a tag.
const SEAL_BYTES: usize = 80;
/// The most leaves that share those bytes.
const LEAVES: usize = 4;

/// A device, an epoch, and the masks of that epoch and the ones before it, sealed to its leaf of that time.
type Seal = (DeviceId, u64, Vec<u8>);

/// The field for the devices that a commit of this epoch removes. It is empty if none is owed a mask.
pub(super) fn give(
    going: impl Iterator<Item = DeviceId>,
    escrow: &Escrow,
    roster: &Roster,
    cx: &mut Scope,
) -> Vec<u8> {
    let me = cx.device.id;
    let has_mask = |leaf: &Leaf| escrow.masks(leaf.epochs.clone()).next().is_some();
    let mut leaves = Vec::from_iter(going.flat_map(|device| {
        escrow.leaves(device, roster).filter(has_mask).enumerate().map(move |it| (device, it))
    }));
    // Each device has a place for its earlier leaf before any has a second.
    leaves.sort_by_key(|(_, (place, _))| *place);
    let with_masks = |(device, (_, leaf)): (DeviceId, (usize, Leaf))| {
        let is_on_its_disk = |(epoch, _): &(u64, _)| {
            let mut members = roster.public().members().map(|it| DeviceId::from(it.id()));
            members.any(|it| it != device && it != me && escrow.is_kept_for(it, *epoch))
        };
        let masks = escrow.masks(leaf.epochs.clone()).take(BYTES / 32).take_while(is_on_its_disk);
        let masks = Vec::from_iter(masks.map(|(_, mask)| mask));
        (!masks.is_empty()).then_some((device, leaf, masks))
    };
    let mut owed = Vec::from_iter(leaves.into_iter().take(LEAVES).filter_map(with_masks));
    // What a short run leaves of its share goes to the longer ones.
    owed.sort_by_key(|(_, _, masks)| std::cmp::Reverse(masks.len()));
    let (mut room, mut seals) = ((BYTES - owed.len() * SEAL_BYTES) / 32, Vec::<Seal>::new());
    while let Some((device, Leaf { key, epochs }, mut masks)) = owed.pop() {
        masks.truncate(room / (owed.len() + 1));
        room -= masks.len();
        let sealed = epoch_recovery::seal_answer(&key, masks.as_flattened(), cx.device.rng.rng());
        seals.extend(sealed.map(|it| (device, epochs.end - 1, it)));
    }
    if seals.is_empty() { Vec::new() } else { encode(&(FIELD, encode(&seals))) }
}

/// The sealed masks that a commit's authenticated data has for this device, by their latest epochs.
pub(super) fn find(data: &[u8], me: DeviceId) -> BTreeMap<u64, Vec<u8>> {
    let field = fields(data).map_while(Result::ok).find(|it| it.0 == u64::from(FIELD));
    let field = field.map(|it| it.1).filter(|it| it.len() <= BYTES);
    let seals: Vec<Seal> = field.and_then(|it| decode(it).ok()).unwrap_or_default();
    seals.into_iter().filter(|it| it.0 == me).map(|(_, last, sealed)| (last, sealed)).collect()
}
