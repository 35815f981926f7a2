//! A leader's pass over its shard's groups, for work that no entry will remind it of.
//!
//! An earlier leader may have left a group halted, or died before it halted the groups of a revoked
//! device, and a snapshot may skip a revocation or an enrolment.
//! The pass goes a slice at a time, between other
//! work. A revocation is confirmed only once its groups have logged it, so no promise waits on it.

use hawser_protocol::DeviceId;

use super::Sequencer;
use super::seatings::may_be_owed_seats;
use crate::layout::ShardId;

/// A slice ends once it has checked this many members.
const SLICE_MEMBERS: usize = 1024;
/// Scheduling a group costs about as much as checking this many.
const SCHEDULE_MEMBERS: usize = 64;

impl Sequencer {
    pub(super) fn shard_to_review(&self) -> Option<ShardId> {
        let mut leaderships = self.leaderships.iter();
        let place =
            leaderships.position(|it| it.as_ref().is_some_and(|it| it.unreviewed.is_some()))?;
        Some(place as ShardId)
    }

    pub(super) fn review_slice(&mut self, shard: ShardId) {
        let Some(leadership) = &mut self.leaderships[usize::from(shard)] else { return };
        let Some(first) = leadership.unreviewed.take() else { return };
        let (mut work, mut unsettled) = (0, Vec::new());
        for (id, group) in self.state.shard(shard).groups_from(first) {
            if work >= SLICE_MEMBERS {
                leadership.unreviewed = Some(id);
                break;
            }
            let is_revoked = |it: &DeviceId| self.state.has_ended(*it) && !group.has_expelled(*it);
            let mut revoked = Vec::from_iter(group.members().filter(is_revoked));
            revoked.sort_by_cached_key(|device| (self.state.person(*device), *device));
            if !leadership.visits.reviewed_early.remove(&id) {
                leadership.visits.add(id, may_be_owed_seats(group, &self.state));
            }
            work += 1 + 2 * group.members().len() + group.places.len();
            if !revoked.is_empty() || group.has_departure() {
                work += SCHEDULE_MEMBERS * (1 + revoked.len());
                unsettled.push((id, revoked));
            }
        }
        for (group, revoked) in unsettled {
            let people = revoked.chunk_by(|a, b| self.state.person(*a) == self.state.person(*b));
            Vec::from_iter(people).into_iter().for_each(|devices| self.expel(shard, devices));
            self.schedule(group);
            self.note_halt(group);
        }
    }
}
