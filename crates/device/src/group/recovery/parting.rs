//! The masks that release `414cbc76` put in a commit for the devices that it removed.
//! Such commits stay in the relays' logs for the retention period.

use std::collections::BTreeMap;

use hawser_protocol::DeviceId;
use hawser_protocol::fields::fields;

use crate::store::decode;

/// The key of the field that follows the Warrants in a commit's authenticated data.
const FIELD: u8 = 15 << 3 | 2;
/// The most bytes in that.
const BYTES: usize = 800;

/// A device, an epoch, and the masks of that epoch and the ones before it, sealed to its leaf of that time.
type Seal = (DeviceId, u64, Vec<u8>);

/// The sealed masks that a commit's authenticated data has for this device, by their latest epochs.
pub(in crate::group) fn find(data: &[u8], me: DeviceId) -> BTreeMap<u64, Vec<u8>> {
    let field = fields(data).map_while(Result::ok).find(|it| it.0 == u64::from(FIELD));
    let field = field.map(|it| it.1).filter(|it| it.len() <= BYTES);
    let seals: Vec<Seal> = field.and_then(|it| decode(it).ok()).unwrap_or_default();
    seals.into_iter().filter(|it| it.0 == me).map(|(_, last, sealed)| (last, sealed)).collect()
}
