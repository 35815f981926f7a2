//! Getting a group back after a commit that members cannot read.
//!
//! The relay cannot check a commit's secret parts, so it learns of a bad one only from members that
//! ask to rejoin. One at a time, 8,000 of them would take half an hour, and those offline would
//! miss everything meanwhile. So the first to rejoin is invited to *reseat* the rest: one commit
//! that removes every other leaf and adds it again, with a Welcome.
//!
//! A report cannot be verified. So it changes no roster and no policy, and the work that it can
//! cause is rationed by the person.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use hawser_protocol::DeviceId;
use hawser_protocol::rules::Change;

use crate::origin::Origin;

/// Reports from this many people, or half the members if that is fewer, are believed.
const QUORUM: usize = 16;
/// Fewer than that get a reseat only this often, and otherwise rejoin one by one.
const BENEFIT_OF_DOUBT: Duration = Duration::from_secs(60 * 60);
/// One person leads a reseat at most this often.
const LEADING: Duration = Duration::from_secs(24 * 60 * 60);
/// How long the author of a commit that a quorum could not read may not commit.
const SUSPENSION: Duration = Duration::from_secs(60 * 60);
/// How many epochs' authors are remembered.
const AUTHORS: usize = 64;

struct Report {
    origin: Origin,
    epoch: u64,
}

struct Author {
    epoch: u64,
    device: DeviceId,
    rejoin: bool,
}

#[derive(Default)]
pub(crate) struct Recovery {
    /// Each person's latest since the last reseat.
    reports: BTreeMap<String, Report>,
    /// The device that has just rejoined, and is to reseat the others.
    due: Option<Origin>,
    /// The epoch that the last reseat began, and when one was last invited.
    reseated_epoch: u64,
    invited_at: Option<Instant>,
    /// People who have led one, and devices that are suspended, each until when.
    led: BTreeMap<String, Instant>,
    suspended: BTreeMap<DeviceId, Instant>,
    /// The latest first.
    authors: VecDeque<Author>,
}

impl Recovery {
    /// A member says that it could not enter this epoch.
    pub(crate) fn report(&mut self, origin: Origin, person: String, epoch: u64) {
        if epoch >= self.reseated_epoch {
            self.reports.insert(person, Report { origin, epoch });
        }
    }

    /// The device to invite to reseat the others, if it is time.
    pub(crate) fn take_due(&mut self) -> Option<Origin> {
        self.due.take()
    }

    pub(crate) fn is_suspended(&self, device: DeviceId, now: Instant) -> bool {
        self.suspended.get(&device).is_some_and(|until| now < *until)
    }

    /// Takes note of the commit that began this epoch.
    pub(crate) fn committed(&mut self, change: &Change, epoch: u64, members: usize, now: Instant) {
        let quorum = (members / 2).clamp(2, QUORUM);
        if !change.reseated.is_empty() {
            self.suspend_the_accused(quorum, now);
            self.reports.clear();
            self.reseated_epoch = epoch;
        } else if change.rejoin {
            self.consider_reseat(change.committer, quorum, now);
        }
        self.authors.truncate(AUTHORS - 1);
        self.authors.push_front(Author { epoch, device: change.committer, rejoin: change.rejoin });
    }

    fn consider_reseat(&mut self, rejoiner: DeviceId, quorum: usize, now: Instant) {
        self.led.retain(|_, until| now < *until);
        let rested = self.invited_at.is_none_or(|at| now >= at + BENEFIT_OF_DOUBT);
        let own = self.reports.iter().find(|(_, report)| report.origin.device == rejoiner);
        if let Some((person, report)) = own
            && (rested || self.reports.len() >= quorum)
            && !self.led.contains_key(person)
        {
            self.led.insert(person.clone(), now + LEADING);
            (self.due, self.invited_at) = (Some(report.origin), Some(now));
        }
    }

    /// A bad GroupInfo shows only in the rejoin that uses it, so then the author before is accused too.
    fn suspend_the_accused(&mut self, quorum: usize, now: Instant) {
        self.suspended.retain(|_, until| now < *until);
        for (place, author) in self.authors.iter().enumerate() {
            let accusers = self.reports.values().filter(|report| report.epoch == author.epoch);
            if accusers.count() >= quorum {
                let accused = self.authors.range(place..).take(1 + usize::from(author.rejoin));
                self.suspended.extend(accused.map(|author| (author.device, now + SUSPENSION)));
            }
        }
    }
}
