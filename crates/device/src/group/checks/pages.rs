//! Dividing a question about all of a group's members into Lookups.

use hawser_protocol::DeviceId;
use hawser_protocol::limits::LOOKUP_DEVICES;
use hawser_protocol::wire::{Lookup, MemberRange};

use crate::context::Scope;
use crate::trust::roster::Roster;

/// How many go together, which is enough for 8,192 members. The next go when all are answered.
const PAGES: usize = 16;
/// A page with more ids than this is sent as a range. Below that, the bytes saved are not worth the
/// second round trip that a change of members can cost.
const SENT_IDS: usize = 256;

/// The next Lookups about the other members whose ids come after this one, in the order of the ids.
pub(super) fn next_pages(roster: &Roster, after: Option<DeviceId>, cx: &Scope) -> Vec<Lookup> {
    let members = roster.public().members().map(|it| DeviceId::from(it.id()));
    let mut devices = Vec::from_iter(members.filter(|it| Some(*it) > after && *it != cx.device.id));
    devices.sort_unstable();
    let page = |ids: &[DeviceId]| {
        let range = MemberRange { group: cx.group, first: ids[0], last: ids[ids.len() - 1] };
        let range = (ids.len() > SENT_IDS).then(|| range.into());
        Lookup { devices: ids.to_vec(), range, ..Lookup::default() }
    };
    devices.chunks(LOOKUP_DEVICES).take(PAGES).map(page).collect()
}
