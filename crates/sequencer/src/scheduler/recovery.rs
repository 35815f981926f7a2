//! Getting a group back after a commit that members cannot read.
//!
//! The relay cannot check a commit's secret parts, so it learns of a bad one only from members that
//! ask to rejoin. One at a time, 8,000 of them would take half an hour, and those offline would
//! miss everything meanwhile. So the first to rejoin is invited to *reseat* the rest: one commit
//! that removes every other leaf and adds it again, with a Welcome.
//!
//! A report cannot be verified. So it changes no roster and no policy, and the work that it can
//! cause is limited by the person. The quotas go into the log with each reseat, so an invitation
//! that a change of leader cuts short uses up none. For the same reason, a commit's author is
//! suspended for long only on the word of many people.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashSet;
use hawser_protocol::rules::Change;
use hawser_protocol::{AccountId, DeviceId};

use super::ReseatPackages;
use crate::origin::Origin;
use crate::owner::{Candidate, Owner};
use crate::reseats::Reseats;
use crate::state::{Group, State};

const HOUR_MS: u64 = 60 * 60 * 1000;

/// Reports from this many people, or half the people in the group if that is fewer, are believed.
const QUORUM: usize = 16;
/// Fewer than that get a reseat only this often, and otherwise rejoin one by one.
const BENEFIT_OF_DOUBT_MS: u64 = HOUR_MS;
/// One person leads a reseat at most this often.
const LEADING_MS: u64 = 24 * HOUR_MS;
/// The longest that the author of a commit which a quorum could not read may not commit.
const LONGEST_SUSPENSION_MS: u64 = HOUR_MS;
/// How many of one person's devices may rejoin free of charge because of one commit.
const EXCUSED_DEVICES: usize = 4;
/// How many epochs' authors are remembered.
const AUTHORS: usize = 64;

struct Report {
    origin: Origin,
    epoch: u64,
}

struct Author {
    epoch: u64,
    device: DeviceId,
    owner: Owner,
    rejoin: bool,
    /// The devices that have been excused a rejoin by reporting it, by person.
    victims: BTreeMap<AccountId, Vec<DeviceId>>,
    /// Likewise those that it added, and that have been excused one with no report.
    newcomers: BTreeMap<AccountId, Vec<DeviceId>>,
}

/// A device has to rejoin because of another person's commit, by its own report.
pub(super) struct Excuse {
    /// That commit's author, unless it was a rejoin, which a bad GroupInfo may have spoilt.
    pub(super) suspect: Option<Owner>,
}

pub(crate) struct Recovery {
    /// Each person's latest since the last reseat.
    reports: BTreeMap<AccountId, Report>,
    /// How many reports are believed, and the epoch in which that was worked out.
    quorum: usize,
    counted_in: Option<u64>,
    /// The device that has just rejoined, and is to reseat the others.
    due: Option<Origin>,
    /// The key packages for that reseat, once they are being chosen.
    pub(crate) packages: Option<ReseatPackages>,
    /// As the log has them, but with any invitations since.
    reseats: Reseats,
    /// The latest first.
    authors: VecDeque<Author>,
    /// The devices whose next rejoin is not charged to their owners.
    excused: BTreeMap<DeviceId, Excuse>,
}

impl Recovery {
    pub(crate) fn new(reseats: Reseats) -> Self {
        let (reports, due, packages, authors, excused) = Default::default();
        Self { reports, quorum: QUORUM, counted_in: None, due, packages, reseats, authors, excused }
    }

    /// Works out the quorum, before a report is taken. It counts people, as reports do. Otherwise one
    /// person could put it out of reach by adding devices.
    pub(crate) fn count_people(&mut self, group: &Group, state: &State) {
        if self.counted_in.replace(group.epoch()) != Some(group.epoch()) {
            let mut people = HashSet::default();
            let owners = group.members().map(|device| Owner::of(state, device));
            let counted = owners.filter(|owner| people.insert(*owner)).take(2 * QUORUM).count();
            self.quorum = (counted / 2).max(2);
        }
    }

    /// A member says that it could not enter this epoch.
    pub(crate) fn report(&mut self, member: Candidate, person: AccountId, epoch: u64) {
        if epoch >= self.reseats.epoch {
            self.reports.insert(person, Report { origin: member.origin, epoch });
        }
        let by_another = |it: &&mut Author| it.epoch == epoch && it.owner != member.owner;
        if let Some(author) = self.authors.iter_mut().find(by_another) {
            let victims = author.victims.entry(person).or_default();
            if victims.len() < EXCUSED_DEVICES && !victims.contains(&member.device()) {
                victims.push(member.device());
                let suspect = (!author.rejoin).then_some(author.owner);
                self.excused.insert(member.device(), Excuse { suspect });
            }
        }
    }

    /// A member whose seat began in this epoch asks to rejoin, and reports nothing. So does one whose
    /// Welcome was spoilt, as that is no ground for a reseat. It is excused likewise, and blames nobody.
    pub(crate) fn excuse_newcomer(&mut self, member: Candidate, person: AccountId, seated: u64) {
        let by_another = |it: &&mut Author| it.epoch == seated && it.owner != member.owner;
        if let Some(author) = self.authors.iter_mut().find(by_another) {
            let newcomers = author.newcomers.entry(person).or_default();
            if newcomers.len() < EXCUSED_DEVICES && !newcomers.contains(&member.device()) {
                newcomers.push(member.device());
                self.excused.entry(member.device()).or_insert(Excuse { suspect: None });
            }
        }
    }

    /// Whether a seat that began in the epoch `seated` has been through a reseat since the epoch that
    /// a report names, if it names one.
    pub(crate) fn has_reseated(&self, seated: u64, unreadable: u64) -> bool {
        seated <= self.reseats.epoch && (1..self.reseats.epoch).contains(&unreadable)
    }

    /// Whether a device's rejoin is another person's doing, by its own report. Otherwise whoever
    /// poisons commits could use up its victims' rate limits, and so keep them without keys. A false
    /// report gains only rejoins that the group's own rate limit still spaces out.
    pub(super) fn take_excuse(&mut self, device: DeviceId) -> Option<Excuse> {
        self.excused.remove(&device)
    }

    /// Whether anybody has reported one of a person's recent commits, rejoins apart.
    pub(super) fn is_reported(&self, owner: Owner) -> bool {
        self.authors.iter().any(|it| it.owner == owner && !it.rejoin && !it.victims.is_empty())
    }

    /// The same, rejoins included.
    pub(super) fn has_victims(&self, owner: Owner) -> bool {
        self.authors.iter().any(|it| it.owner == owner && !it.victims.is_empty())
    }

    pub(super) fn forget_report(&mut self, device: DeviceId) {
        self.reports.retain(|_, report| report.origin.device != device);
    }

    /// Whether a reseat is due, and its key packages are not being chosen for this epoch yet.
    pub(crate) fn needs_packages(&mut self, epoch: u64) -> bool {
        self.packages.take_if(|it| it.epoch() != epoch || self.due.is_none());
        self.due.is_some() && self.packages.is_none()
    }

    /// The device to invite to reseat the others, if it is time.
    pub(crate) fn take_due(&mut self) -> Option<Origin> {
        self.due.take()
    }

    /// The devices that are suspended at this time.
    pub(crate) fn suspended(&self, time_ms: u64) -> impl Iterator<Item = DeviceId> {
        let current = self.reseats.suspended.iter().filter(move |(_, until)| time_ms < **until);
        current.map(|(device, _)| *device)
    }

    /// Those of them that an operator has suspended.
    pub(super) fn barred(&self, time_ms: u64) -> impl Iterator<Item = DeviceId> {
        let current = self.reseats.barred.iter().filter(move |(_, until)| time_ms < **until);
        current.map(|(device, _)| *device)
    }

    pub(super) fn suspend(&mut self, until: &[(DeviceId, u64)], time_ms: u64) {
        self.reseats.suspend(until, time_ms);
    }

    /// Whether enough people have reported an unreadable commit to be believed.
    pub(crate) fn has_quorum(&self) -> bool {
        self.reports.len() >= self.quorum
    }

    /// What to log with the reseat that begins this epoch.
    pub(crate) fn after_reseat(&self, epoch: u64, time_ms: u64) -> Reseats {
        let mut reseats = Reseats { epoch, ..self.reseats.clone() };
        reseats.suspended.retain(|_, until_ms| time_ms < *until_ms);
        for (place, author) in self.authors.iter().enumerate() {
            let accusers = self.reports.values().filter(|report| report.epoch == author.epoch);
            let accusers = accusers.count();
            if accusers >= self.quorum {
                // A bad GroupInfo shows only in the rejoin that uses it, so its author is a suspect
                // too. One of the two may have been framed by the other, so they share the reports.
                let suspects = 1 + usize::from(author.rejoin);
                let until_ms = time_ms + suspension_ms(accusers / suspects);
                for suspect in self.authors.range(place..).take(suspects) {
                    reseats.suspend_at_least(suspect.device, until_ms);
                }
            }
        }
        reseats
    }

    /// Takes note of the commit that began the group's epoch.
    pub(crate) fn committed(&mut self, change: &Change, owner: Owner, group: &Group, time_ms: u64) {
        if !change.reseated.is_empty() {
            self.reports.clear();
            self.excused.clear();
            self.reseats = group.reseats();
        } else if change.rejoin {
            self.consider_reseat(change.committer, time_ms);
        }
        change.removed.iter().for_each(|device| _ = self.excused.remove(device));
        self.authors.truncate(AUTHORS - 1);
        let (epoch, device, rejoin) = (group.epoch(), change.committer, change.rejoin);
        let (victims, newcomers) = Default::default();
        self.authors.push_front(Author { epoch, device, owner, rejoin, victims, newcomers });
    }

    fn consider_reseat(&mut self, rejoiner: DeviceId, time_ms: u64) {
        let Reseats { led, invited_ms, .. } = &mut self.reseats;
        led.retain(|_, until_ms| time_ms < *until_ms);
        let rested = invited_ms.is_none_or(|at_ms| time_ms >= at_ms + BENEFIT_OF_DOUBT_MS);
        let own = self.reports.iter().find(|(_, report)| report.origin.device == rejoiner);
        if let Some((person, report)) = own
            && (rested || self.reports.len() >= self.quorum)
            && !led.contains_key(person)
        {
            led.insert(*person, time_ms + LEADING_MS);
            (self.due, *invited_ms) = (Some(report.origin), Some(time_ms));
        }
    }
}

/// How long so many people's reports keep a person from committing: a second, doubled for each
/// after the first. A few liars then cost an honest person seconds, while a commit that really cuts
/// off many people costs its author far longer than they take to recover.
fn suspension_ms(accusers: usize) -> u64 {
    (1000 << accusers.saturating_sub(1).min(QUORUM)).min(LONGEST_SUSPENSION_MS)
}
