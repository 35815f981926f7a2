//! Every figure that is read from the record, in a form that adds up across groups and parts.

use std::time::Duration;

use hawser_workload::{GroupId, Time, Workload};
use serde::{Deserialize, Serialize};

use crate::histogram::{Histogram, Wait};
use crate::laggards::{Slowest, Stall};
use crate::links::LinkWaits;
use crate::morning::MorningWaits;

/// Twice the goal for the slowest recovery, a cold start, so that only a stall that is no mere miss
/// of a goal fails a run.
pub(crate) const LONGEST_STALL_MS: f64 = 20_000.0;
/// A change may meet that stall as it asks for its turn, and again with its commit.
pub(crate) const LONGEST_CHANGE_MS: f64 = 2.0 * LONGEST_STALL_MS;

/// Unnamed groups are measured in three classes of starting size.
pub(crate) const SIZE_CLASSES: [&str; 3] = ["upto_100", "upto_1000", "over_1000"];

/// Capacity is the highest rate at which no more than one delivery in 100 has a greater excess.
pub(crate) const SLOW: Duration = Duration::from_millis(100);

/// The index in [`SIZE_CLASSES`] of a group that starts with `size` seats.
pub(crate) fn size_class(size: usize) -> usize {
    usize::from(size > 100) + usize::from(size > 1000)
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Measures {
    pub(crate) counts: Counts,
    /// For each class of unnamed group, and then for each named group.
    pub(crate) deliveries: Vec<DeliveryWaits>,
    pub(crate) slowest: Slowest,
    /// The excess of deliveries to devices that nobody is watching, which the others leave out.
    pub(crate) unwatched: Histogram,
    /// For each `[[link]]`. The other waits leave out what its devices sent, received or asked for.
    pub(crate) links: Vec<LinkWaits>,
    /// For each kind of change.
    pub(crate) changes: [Histogram; 4],
    pub(crate) catch_up: Histogram,
    pub(crate) returning: Histogram,
    /// Until a device that was kept back showed the newest message of its group.
    pub(crate) newest: Histogram,
    pub(crate) morning: MorningWaits,
    pub(crate) lateness: Histogram,
    /// For how long operations were held for devices that had no seat, and that nobody was adding.
    pub(crate) held: Histogram,
    /// What was left out of waits because all who could have acted were offline.
    pub(crate) offline_in_catch_up: Histogram,
    pub(crate) offline_in_change: Histogram,
    pub(crate) offline_in_delivery: Histogram,
    /// Equal slices of the measured time: its days, if it is accelerated.
    pub(crate) slices: Vec<Slice>,
    /// For each fault.
    pub(crate) stalls: Vec<Stall>,
    /// The longest that a member's send waited, from the first fault on, while a majority was up.
    pub(crate) majority_stall: Wait,
    /// Of named groups.
    pub(crate) commits: Vec<CommitCost>,
}

macro_rules! counts {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
        pub(crate) struct Counts {
            $($(#[$doc])* pub(crate) $name: u64,)*
        }

        impl Counts {
            fn merge(&mut self, other: Self) {
                $(self.$name = self.$name.wrapping_add(other.$name);)*
            }
        }
    };
}

counts! {
    // From time 0 to the end of traffic.
    planned,
    acknowledged,
    moot,
    live,
    catch_up,
    rotation_uploads,
    rotations,
    // Over the whole record.
    owed,
    messages,
    decryptions,
    commits,
    entries,
    removals,
    requests,
    gaps,
    /// Decryptions of messages from a past that spans some days.
    aged_decryptions,
    /// Commits held to the logarithmic bound.
    healthy_commits,
    pressed,
    /// The sum of a hash of each send that was pressed.
    pressed_digest,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DeliveryWaits {
    pub(crate) wait: Histogram,
    pub(crate) excess: Histogram,
}

impl DeliveryWaits {
    pub(crate) fn merge(&mut self, other: &Self) {
        self.wait.merge(&other.wait);
        self.excess.merge(&other.excess);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Slice {
    /// Of the messages scheduled in it.
    pub(crate) waits: Histogram,
    /// How many of those waits were more than [`SLOW`] above their floor.
    pub(crate) slow: u64,
    /// Deliveries made in it.
    pub(crate) live: u64,
    pub(crate) catch_up: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CommitCost {
    pub(crate) group: GroupId,
    pub(crate) at: Time,
    pub(crate) epoch: u64,
    pub(crate) encryptions: u32,
    pub(crate) bytes: u32,
    pub(crate) repair: bool,
}

impl Measures {
    pub(crate) fn new(workload: &Workload, faults: usize) -> Self {
        let slices = match workload.days {
            0 => ((workload.duration_s * 4.0) as usize).clamp(1, 120),
            days => days as usize,
        };
        let slice = Slice { waits: Histogram::new(6), slow: 0, live: 0, catch_up: 0 };
        Self {
            deliveries: vec![DeliveryWaits::default(); SIZE_CLASSES.len() + workload.groups.len()],
            links: LinkWaits::for_each_link(workload),
            slices: vec![slice; slices],
            stalls: vec![Stall::default(); faults],
            majority_stall: Wait(0),
            ..Self::default()
        }
    }

    /// The slice that holds `t`, of a run measured from 0 to `end`.
    pub(crate) fn slice(&mut self, t: Time, end: Time) -> &mut Slice {
        let slices = self.slices.len();
        let index = (t.0 as f64 / end.0 as f64 * slices as f64) as usize;
        &mut self.slices[index.min(slices - 1)]
    }

    /// Notes an operation that was scheduled for `at`, if its wait began only later.
    pub(crate) fn hold(&mut self, at: Time, due: Time) {
        if due > at {
            self.held.record(Wait::between(at, due));
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.counts.merge(other.counts);
        self.deliveries.iter_mut().zip(&other.deliveries).for_each(|(a, b)| a.merge(b));
        other.slowest.0.into_iter().for_each(|delivery| self.slowest.insert(delivery));
        self.changes.iter_mut().zip(&other.changes).for_each(|(a, b)| a.merge(b));
        self.links.iter_mut().zip(&other.links).for_each(|(a, b)| a.merge(b));
        self.unwatched.merge(&other.unwatched);
        self.catch_up.merge(&other.catch_up);
        self.returning.merge(&other.returning);
        self.newest.merge(&other.newest);
        self.morning.merge(other.morning);
        self.lateness.merge(&other.lateness);
        self.held.merge(&other.held);
        self.offline_in_catch_up.merge(&other.offline_in_catch_up);
        self.offline_in_change.merge(&other.offline_in_change);
        self.offline_in_delivery.merge(&other.offline_in_delivery);
        for (ours, theirs) in self.slices.iter_mut().zip(&other.slices) {
            ours.waits.merge(&theirs.waits);
            ours.slow += theirs.slow;
            ours.live += theirs.live;
            ours.catch_up += theirs.catch_up;
        }
        self.majority_stall = self.majority_stall.max(other.majority_stall);
        self.stalls.resize(self.stalls.len().max(other.stalls.len()), Stall::default());
        let pairs = self.stalls.iter_mut().zip(other.stalls);
        pairs.filter(|(a, b)| a.wait_ms < b.wait_ms).for_each(|(a, b)| *a = b);
        self.commits.extend(other.commits);
    }

    /// Shrinks the histograms for travel: reported waits to within 1%, and the chart's to 12%.
    pub(crate) fn coarsen(&mut self) {
        let deliveries = self.deliveries.iter_mut().flat_map(|d| [&mut d.wait, &mut d.excess]);
        let rest = [&mut self.catch_up, &mut self.returning, &mut self.lateness, &mut self.held];
        let offline = [
            &mut self.offline_in_catch_up,
            &mut self.offline_in_change,
            &mut self.offline_in_delivery,
        ];
        deliveries
            .chain(&mut self.changes)
            .chain(rest)
            .chain([&mut self.newest, &mut self.unwatched])
            .chain(offline)
            .chain(self.morning.histograms_mut())
            .chain(self.links.iter_mut().flat_map(LinkWaits::histograms_mut))
            .for_each(|waits| waits.coarsen(7));
        self.slices.iter_mut().for_each(|slice| slice.waits.coarsen(3));
    }
}
