//! Halting the groups of devices that have ended, and confirming that to whoever revoked them.
//!
//! One entry can end 64 devices that are each in thousands of groups. So a leader logs one person's
//! departures a slice at a time, and begins the next only when the last has been applied. Other
//! groups' records come between the slices, and other people's departures wait for none of them.
//! A revocation is confirmed only once all its groups have logged it, so no promise waits on this.

use std::collections::VecDeque;

use hawser_protocol::wire::{Revoked, Warrants};
use hawser_protocol::{AccountId, DeviceId, GroupId};

use super::Sequencer;
use crate::layout::ShardId;
use crate::origin::Origin;
use crate::owner::Owner;
use crate::state::Span;

/// A slice ends once it has done the work of visiting this many memberships.
const SLICE: usize = 4096;
/// What a departure counts as, and each revocation in it.
const DEPARTURE: usize = 16;
const REVOCATION: usize = 4;
/// How many memberships are visited to confirm revocations after any one input. The rest are left
/// to slices.
const AT_ONCE: usize = 64;

/// One person's devices that have ended, in one shard.
pub(super) struct Expulsion {
    person: AccountId,
    /// Those whose groups have yet to be visited, and the next membership of the first.
    devices: VecDeque<DeviceId>,
    next: Option<Span>,
    /// The work of the present slice, and how many of the leader's entries must be applied to end it.
    work: usize,
    until: u64,
}

/// Who waits to hear that a device is revoked, until it is shut out of every group.
#[derive(Default)]
pub(super) struct Revokers {
    waits: VecDeque<Wait>,
    /// How many at the front have not been checked since the state last changed.
    unchecked: usize,
}

struct Wait {
    device: DeviceId,
    revokers: Vec<Origin>,
    /// The first of its memberships whose group is not known to have halted.
    next: Option<Span>,
}

impl Revokers {
    pub(super) fn add(&mut self, revoker: Origin, device: DeviceId) {
        match self.waits.iter_mut().find(|wait| wait.device == device) {
            Some(wait) => {
                wait.revokers.retain(|old| old.device != revoker.device);
                wait.revokers.push(revoker);
            }
            None => self.waits.push_back(Wait { device, revokers: vec![revoker], next: None }),
        }
    }
}

impl Sequencer {
    /// Begins to halt the groups of these devices, which are one person's and have ended, in a
    /// shard that this node may lead.
    pub(super) fn expel(&mut self, shard: ShardId, devices: &[DeviceId]) {
        let (Some(leadership), state) = (&mut self.leaderships[usize::from(shard)], &self.state)
        else {
            return;
        };
        let is_known = |it: &DeviceId| state.spans_in_shard(shard, *it, None).next().is_some();
        let mut devices = Vec::from_iter(devices.iter().copied().filter(is_known));
        let Some(person) = devices.first().and_then(|device| state.person(*device)) else { return };
        let place = leadership.expulsions.iter().position(|it| it.person == person);
        let new = Expulsion { person, devices: VecDeque::new(), next: None, work: 0, until: 0 };
        let mut expulsion =
            place.and_then(|place| leadership.expulsions.remove(place)).unwrap_or(new);
        devices.retain(|device| !expulsion.devices.contains(device));
        expulsion.devices.extend(devices);
        self.continue_slice(shard, expulsion);
    }

    /// Whether [`Self::continue_expulsions`] has work.
    pub(super) fn has_expulsions_due(&self) -> bool {
        self.revokers.unchecked > 0 || self.shard_to_expel_from().is_some()
    }

    /// Does at most one slice of departures, and one of confirmations.
    pub(super) fn continue_expulsions(&mut self) {
        while let Some(shard) = self.shard_to_expel_from() {
            let expulsion = self
                .leadership(shard)
                .ok()
                .and_then(|leadership| leadership.expulsions.pop_front());
            if let Some(expulsion) = expulsion.filter(|it| !it.devices.is_empty()) {
                self.continue_slice(shard, Expulsion { work: 0, ..expulsion });
                break;
            }
        }
        self.confirm(SLICE);
    }

    fn shard_to_expel_from(&self) -> Option<ShardId> {
        let place = self.leaderships.iter().position(|leadership| {
            leadership
                .as_ref()
                .is_some_and(|it| it.expulsions.front().is_some_and(|e| e.until <= it.applied))
        })?;
        Some(place as ShardId)
    }

    fn continue_slice(&mut self, shard: ShardId, mut expulsion: Expulsion) {
        while let Some(&device) = expulsion.devices.front().filter(|_| expulsion.work < SLICE) {
            let spans = self.state.spans_in_shard(shard, device, expulsion.next);
            let spans = Vec::from_iter(spans.take(2));
            expulsion.work += 2;
            if let Some(span) = spans.first().filter(|span| span.last_record.is_none()) {
                expulsion.work += self.expel_from(span.group, expulsion.devices.make_contiguous());
            }
            expulsion.next = spans.get(1).copied();
            if expulsion.next.is_none() {
                expulsion.devices.pop_front();
            }
        }
        // It is kept even if it is finished, so that this person's next devices share the slice.
        if let Ok(leadership) = self.leadership(shard) {
            leadership.expulsions.push_back(Expulsion { until: leadership.proposed, ..expulsion });
        }
    }

    /// Halts a group until the first of these devices is removed, unless that has been done. The
    /// others, which are the same person's, go into the same record. Returns the work that it took.
    pub(super) fn expel_from(&mut self, group: GroupId, devices: &[DeviceId]) -> usize {
        let now = self.now.instant;
        let Ok((scheduler, state)) = self.scheduler_and_state(group) else { return 0 };
        // It is logged even for a device that is departing, in case members doubt that warrant.
        let is_due = |it: &&DeviceId| {
            scheduler.tip.find_seat(**it).is_some() && !scheduler.tip.has_expelled(**it)
        };
        let Some(owner) = devices.first().filter(is_due).map(|it| Owner::of(state, *it)) else {
            return 0;
        };
        let due = devices.iter().filter(is_due);
        let revocations = Vec::from_iter(due.filter_map(|device| state.revocation(*device)));
        // No member would believe a bar that has no evidence, so that waits for the operator.
        if revocations.is_empty() {
            return 0;
        }
        revocations.iter().for_each(|_| scheduler.note_ended(owner, now));
        let work = DEPARTURE + REVOCATION * revocations.len();
        self.depart(group, Warrants { removals: Vec::new(), revocations });
        self.schedule(group);
        work
    }

    /// Answers each revocation that every shard has acknowledged, once its device's groups have all
    /// halted. The leaders of other shards hear of it no sooner than this one does.
    pub(super) fn answer_revokers(&mut self) {
        self.revokers.unchecked = self.revokers.waits.len();
        self.confirm(AT_ONCE);
    }

    /// Checks waits until about this many memberships have been visited.
    fn confirm(&mut self, visits: usize) {
        let mut work = 0;
        while self.revokers.unchecked > 0 && work < visits {
            self.revokers.unchecked -= 1;
            let Some(mut wait) = self.revokers.waits.pop_front() else { return };
            let (state, device) = (&self.state, wait.device);
            work += 1;
            // From then on it gets no new seat, so a group that has been passed needs no second look.
            if wait.next.is_none() && !state.is_ending_acknowledged(device) {
                self.revokers.waits.push_back(wait);
                continue;
            }
            let is_open = |span: &Span| {
                span.last_record.is_none()
                    && state.group(span.group).is_some_and(|group| !group.has_expelled(device))
            };
            let mut visited = 0;
            wait.next = state.spans_from(device, wait.next).find(|span| {
                visited += 1;
                visited > AT_ONCE || is_open(span)
            });
            work += visited;
            if wait.next.is_none() {
                for to in wait.revokers {
                    // A device that has no seat may just have revoked the one that would have added it.
                    if self.state.spans(to.device).next().is_none() {
                        work += self.tell_awaited(to);
                    }
                    self.notify(to, Revoked { device });
                }
                continue;
            }
            self.revokers.waits.push_back(wait);
            if visited > AT_ONCE {
                self.revokers.unchecked = self.revokers.waits.len();
            }
        }
    }
}
