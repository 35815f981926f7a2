//! A running count of what is owed, so that a drain can end as soon as it is complete.
//!
//! An acknowledged message owes one delivery to each other member of its epoch, and a commit owes
//! one entry to each member and one notice to each device removed. Only the totals are kept. They
//! decide when to stop; whether the right devices got the right things is for the checks.

use std::iter::Sum;
use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use hawser_workload::{GroupId, Part, Plan};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::event::Event;

/// History up to this age, 29.9 days, must arrive. Beyond it the relay may report a gap.
pub(crate) const RETENTION: Duration = Duration::from_secs(299 * 8640);

/// Whether some of this group's past is old enough to have expired.
pub(crate) fn may_expire(plan: &Plan, group: GroupId) -> bool {
    plan.past(group).first().is_some_and(|step| step.age > RETENTION)
}

/// What is outstanding. One process's counts may be negative; sum those of all processes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owed {
    /// Sends and requests with no outcome yet.
    pub pending: i64,
    /// Decryptions still to come.
    pub deliveries: i64,
    /// Entries into epochs, and notices of removal, still to come.
    pub epochs: i64,
    /// The epochs whose messages each gap excuses.
    gaps: Vec<(GroupId, Range<u64>)>,
    /// Messages acknowledged in each epoch of each group that may expire.
    perishable: Vec<(GroupId, u64, i64)>,
}

impl Owed {
    /// Whether nothing is owed. Counts are read while devices run, so ask twice to be sure.
    pub fn is_settled(&self) -> bool {
        let excused = self.gaps.iter().flat_map(|(gapped, epochs)| {
            let missed = move |(group, epoch, _): &&_| group == gapped && epochs.contains(epoch);
            self.perishable.iter().filter(missed).map(|&(_, _, messages)| messages)
        });
        self.pending == 0 && self.epochs == 0 && (0..=excused.sum()).contains(&self.deliveries)
    }
}

impl Sum for Owed {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |mut all, part| {
            all.pending += part.pending;
            all.deliveries += part.deliveries;
            all.epochs += part.epochs;
            all.gaps.extend(part.gaps);
            all.perishable.extend(part.perishable);
            all
        })
    }
}

/// One process's counts.
pub(super) struct Ledger {
    /// The seats that the process's devices are dealt.
    dealt: i64,
    perishable: Vec<GroupId>,
    books: Mutex<Books>,
}

#[derive(Default)]
struct Books {
    epochs: FxHashMap<(GroupId, u64), Account>,
    gaps: Vec<(GroupId, Range<u64>)>,
    counters: Vec<Arc<Counters>>,
}

#[derive(Default)]
struct Account {
    members: i64,
    messages: i64,
    commits: i64,
}

/// Written by one thread only, and on cache lines of its own.
#[derive(Default)]
#[repr(align(128))]
struct Counters {
    pending: AtomicI64,
    deliveries: AtomicI64,
    epochs: AtomicI64,
}

impl Ledger {
    pub(super) fn new(plan: &Plan, part: Part) -> Self {
        let own = plan.devices_of(part);
        let founders = plan.groups().iter().flat_map(|group| &group.founders);
        let groups = (0..plan.groups().len() as u32).map(GroupId);
        Self {
            dealt: founders.filter(|device| own.contains(&device.0)).count() as i64,
            perishable: groups.filter(|&group| may_expire(plan, group)).collect(),
            books: Mutex::default(),
        }
    }

    pub(super) fn owed(&self) -> Owed {
        let books = self.books();
        let mut owed = Owed { epochs: self.dealt, gaps: books.gaps.clone(), ..Owed::default() };
        for (&(group, epoch), account) in &books.epochs {
            owed.deliveries += account.messages * (account.members - 1);
            owed.epochs += account.commits * account.members;
            if self.perishable.contains(&group) {
                owed.perishable.push((group, epoch, account.messages));
            }
        }
        for counters in &books.counters {
            owed.pending += counters.pending.load(Ordering::Relaxed);
            owed.deliveries += counters.deliveries.load(Ordering::Relaxed);
            owed.epochs += counters.epochs.load(Ordering::Relaxed);
        }
        owed
    }

    fn books(&self) -> MutexGuard<'_, Books> {
        self.books.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn post(&self, group: GroupId, epoch: u64, change: impl FnOnce(&mut Account)) {
        change(self.books().epochs.entry((group, epoch)).or_default());
    }
}

/// One thread's way into the ledger. It locks once for each message and each new epoch, but not
/// for each recipient.
pub(super) struct Teller {
    ledger: Arc<Ledger>,
    counters: Arc<Counters>,
    known: FxHashSet<(GroupId, u64)>,
}

impl Teller {
    pub(super) fn new(ledger: Arc<Ledger>) -> Self {
        let counters = Arc::<Counters>::default();
        ledger.books().counters.push(counters.clone());
        Self { ledger, counters, known: FxHashSet::default() }
    }

    pub(super) fn note(&mut self, group: GroupId, event: &Event) {
        let Counters { pending, deliveries, epochs } = &*self.counters;
        let (counter, change) = match event {
            Event::Decrypted { .. } => (deliveries, -1),
            Event::Sent { .. } | Event::Asked { .. } => (pending, 1),
            Event::SendMoot { .. } | Event::Done { .. } | Event::RequestMoot { .. } => {
                (pending, -1)
            }
            Event::Acked { epoch, .. } => {
                self.ledger.post(group, *epoch, |account| account.messages += 1);
                (pending, -1)
            }
            Event::Entered(entry) => {
                if self.known.insert((group, entry.epoch)) {
                    let members = entry.roster.size.into();
                    self.ledger.post(group, entry.epoch, |account| account.members = members);
                }
                (epochs, -1)
            }
            Event::Removed { .. } => (epochs, -1),
            Event::Committed(commit) => {
                self.ledger.post(group, commit.epoch, |account| account.commits += 1);
                (epochs, commit.departed().count() as i64)
            }
            Event::Gap { from, to } => {
                self.ledger.books().gaps.push((group, *from..*to));
                (epochs, 1 - to.saturating_sub(*from) as i64)
            }
            Event::Failed { .. } | Event::Refused { .. } | Event::RotationUpload => return,
        };
        counter.fetch_add(change, Ordering::Relaxed);
    }
}
