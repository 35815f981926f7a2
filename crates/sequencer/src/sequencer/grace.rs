//! Seating newcomers without holding up their group's messages.
//!
//! A newcomer must be able to read what is written after her enrolment is [confirmed](super::arrivals), and
//! that waits for every leader's acknowledgement. So the leader of a busy group puts its own off for a
//! moment. Meanwhile members seat her and read that commit, and the gate holds no message for her.
//!
//! The grace always ends before the acknowledgement is proposed, and a new leader gives none. A revocation is
//! acknowledged in the same order, and ends the grace at once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use hawser_protocol::DeviceId;

use super::Sequencer;
use crate::ending_mark::EndingMark;
use crate::layout::ShardId;

/// Time for the seating that is under way, for her own, and for a distant member to read it. It ends at
/// the first upkeep after this.
const GRACE: Duration = Duration::from_millis(1500);

/// The newcomers whom one leader has yet to acknowledge.
#[derive(Default)]
pub(super) struct Grace {
    /// By the shard of their accounts, and in the order of their marks.
    queues: BTreeMap<ShardId, VecDeque<Newcomer>>,
    devices: BTreeSet<DeviceId>,
}

struct Newcomer {
    device: DeviceId,
    /// The mark before her own.
    previous: EndingMark,
    until: Instant,
}

impl Grace {
    pub(super) fn devices(&self) -> &BTreeSet<DeviceId> {
        &self.devices
    }

    /// The latest of a shard's marks that may be acknowledged, unless all may.
    pub(super) fn limit(&self, source: ShardId) -> Option<EndingMark> {
        Some(self.queues.get(&source)?.front()?.previous)
    }

    /// Ends the grace of each queue's first newcomers, for as long as they pass this test.
    fn end(&mut self, is_over: impl Fn(ShardId, &Newcomer) -> bool) -> bool {
        let before = self.devices.len();
        for (source, queue) in &mut self.queues {
            while let Some(first) = queue.pop_front_if(|it| is_over(*source, it)) {
                self.devices.remove(&first.device);
            }
        }
        self.devices.len() < before
    }
}

impl Sequencer {
    /// A device's first key packages have just taken the mark after this one.
    pub(super) fn give_grace(&mut self, device: DeviceId, previous: EndingMark) {
        if self.leaderships.iter().all(Option::is_none) {
            return;
        }
        let (source, now) = (self.state.layout.device_shard(device), self.now.instant);
        for group in self.awaited_by(device, self.now.wall_ms).groups.into_iter().map(|it| it.group)
        {
            let shard = self.state.layout.group_shard(group);
            // An earlier leader may have acknowledged her.
            if self.state.known_ending(shard, source) <= previous
                && self.open_scheduler(group).is_some_and(|it| it.seat_offers.note_newcomer(now))
                && let Ok(leadership) = self.leadership(shard)
                && leadership.grace.devices.insert(device)
            {
                let newcomer = Newcomer { device, previous, until: now + GRACE };
                leadership.grace.queues.entry(source).or_default().push_back(newcomer);
            }
        }
    }

    pub(super) fn end_overdue_grace(&mut self, shard: ShardId) {
        let now = self.now.instant;
        if self.leadership(shard).is_ok_and(|it| it.grace.end(|_, it| it.until <= now)) {
            self.acknowledge_endings(shard);
        }
    }

    /// A device of this shard has ended.
    pub(super) fn end_grace_of(&mut self, source: ShardId) {
        for leadership in self.leaderships.iter_mut().flatten() {
            leadership.grace.end(|it, _| it == source);
        }
    }
}
