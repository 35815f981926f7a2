//! What was asked for, and who was in the group after each record of its log.

use std::collections::{BTreeMap, BTreeSet};

use hawser_client::{Wish, WishId};
use hawser_protocol::wire::record::Body;
use hawser_protocol::{DeviceId, GroupId};

use crate::world::World;

pub(super) struct Asked {
    pub(super) phone: usize,
    pub(super) id: WishId,
    pub(super) wish: Wish,
    pub(super) at_ms: u64,
    pub(super) at_record: usize,
    pub(super) devices: Vec<DeviceId>,
}

pub(super) struct Moment {
    pub(super) time_ms: u64,
    pub(super) seated: BTreeSet<DeviceId>,
    pub(super) departing: BTreeSet<DeviceId>,
}

impl Asked {
    pub(super) fn is_removal(&self) -> bool {
        matches!(self.wish, Wish::Remove(_) | Wish::RemovePeople(_))
    }
}

impl Moment {
    pub(super) fn stays(&self, device: &DeviceId) -> bool {
        self.seated.contains(device) && !self.departing.contains(device)
    }

    /// A group is over once every member is departing.
    pub(super) fn is_out(&self, device: &DeviceId) -> bool {
        !self.seated.contains(device) || self.seated == self.departing
    }
}

/// Whether an addition or removal was followed by its opposite. A device learns the relays' time
/// only to within a link's delay, which is up to 3 s here.
pub(super) fn is_overtaken(
    it: &Asked,
    asked: &[Asked],
    moments: &[Moment],
    kin: &dyn Fn(&DeviceId) -> Vec<DeviceId>,
    end_ms: u64,
) -> bool {
    let devices = Vec::from_iter(it.devices.iter().flat_map(kin));
    let calls_off = |other: &Asked| {
        (other.phone == it.phone && other.id > it.id)
            && other.is_removal()
            && other.devices.iter().any(|device| devices.contains(device))
    };
    let from_ms = if it.is_removal() { it.at_ms } else { it.at_ms - 3000 };
    let mut steps = moments.windows(2).filter(|m| (from_ms..=end_ms).contains(&m[1].time_ms));
    let reverses = |m: &[Moment], device| {
        m[0].stays(device) != it.is_removal() && m[1].stays(device) == it.is_removal()
    };
    steps.any(|m| devices.iter().any(|device| reverses(m, device)))
        || (!it.is_removal() && asked.iter().any(calls_off))
}

pub(super) fn moments(world: &World, group: GroupId) -> Vec<Moment> {
    let (mut seats, mut departing) = (BTreeMap::from([(world.id(0), 0)]), BTreeSet::new());
    let mut moments = Vec::new();
    for record in world.relay.records(group) {
        match &record.body {
            Some(Body::Commit(commit)) => {
                for gone in &commit.removed {
                    seats.remove(gone);
                    departing.remove(gone);
                }
                seats.extend(commit.added.iter().map(|it| (*it, commit.epoch)));
            }
            Some(Body::Departure(warrants)) => {
                for it in &warrants.removals {
                    let meant = |d: &&DeviceId| seats.get(*d).is_some_and(|e| *e <= it.epoch);
                    departing.extend(it.targets.iter().filter(meant));
                    departing.extend(
                        it.siblings.iter().map(|s| s.device).filter(|d| seats.contains_key(d)),
                    );
                }
                departing.extend(
                    warrants
                        .revocations
                        .iter()
                        .map(|it| it.device)
                        .filter(|d| seats.contains_key(d)),
                );
            }
            _ => {}
        }
        let seated = seats.keys().copied().collect();
        moments.push(Moment { time_ms: record.time_ms, seated, departing: departing.clone() });
    }
    moments
}
