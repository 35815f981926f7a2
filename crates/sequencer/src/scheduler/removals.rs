//! Removals that have been asked for, and wait for the next commit.
//!
//! Their warrants go into Turns, commits and departure records, so their size is bounded three ways.
//! One Removal is in proportion to the members that it adds to those who are going. Hence all of
//! them together are in proportion to the group. And one Turn or record carries at most
//! [`WARRANT_BYTES`], with the rest left to the next.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use hawser_protocol::limits::{SPARE_TARGETS, WARRANT_BYTES};
use hawser_protocol::rules::Change;
use hawser_protocol::wire::{Message, Reason, Removal, Revocation, Sibling, Warrants};
use hawser_protocol::{AccountId, Denial, DeviceId};

use super::moves::Move;
use super::search::Search;
use super::starved_senders::Left;
use crate::state::{Group, State};

/// A removal that no member has committed in this time is logged, which halts the group.
const GRACE: Duration = Duration::from_millis(1500);
/// The most that protobuf puts before a warrant in a list.
const PREFIX_BYTES: usize = 4;
/// The most siblings in one removal. Its asker sees any others, and asks again.
const SIBLINGS: usize = 1024;

#[derive(Default)]
pub(crate) struct Removals {
    /// In order of arrival, each with when its asker began to wait.
    waiting: Vec<(Removal, Instant)>,
    /// The members that they remove, and the vacant places that they end.
    targets: BTreeSet<DeviceId>,
    vacancies: BTreeSet<AccountId>,
    /// The members whose owners' removal has been asked for, even if they were going already.
    dismissed: BTreeSet<DeviceId>,
    search: Search,
}

/// The removals of one turn.
pub(super) struct Batch {
    /// These three are as in [`TurnTerms`](crate::turn_terms::TurnTerms).
    pub(super) devices: Vec<DeviceId>,
    pub(super) named: Vec<DeviceId>,
    pub(super) strike: Vec<AccountId>,
    pub(super) warrants: Warrants,
    /// Whether there are more than fit.
    pub(super) is_partial: bool,
}

impl Removals {
    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(super) fn left(&self, group: &Group) -> Left {
        match (group.is_halted(), self.is_empty()) {
            (true, _) => Left::Logged,
            (false, false) => Left::Waiting,
            (false, true) => Left::Nothing,
        }
    }

    /// Whether a device's removal is waiting, or has been logged as a departure.
    pub(crate) fn is_going(&self, device: DeviceId, group: &Group) -> bool {
        self.targets.contains(&device) || group.is_departing(device)
    }

    /// Those that are waiting, and those that have been logged.
    pub(super) fn accepted<'a>(&'a self, group: &'a Group) -> impl Iterator<Item = &'a Removal> {
        self.waiting.iter().map(|(removal, _)| removal).chain(&group.departure.warrants.removals)
    }

    /// Whether every seat and vacant place that this removal would end is going already.
    pub(crate) fn covers(&self, removal: &Removal, group: &Group) -> bool {
        group.targets(removal).all(|device| self.is_going(device, group))
            && group.vacancies_in(removal).all(|account| self.is_striking(account, group))
    }

    fn is_striking(&self, account: AccountId, group: &Group) -> bool {
        self.vacancies.contains(&account) || group.is_striking(account)
    }

    /// Whether it is the first to name the owner of a device that is going. That person could
    /// otherwise keep her place, or have her next device added by a turn that began earlier.
    pub(crate) fn names_new_owner(&self, removal: &Removal, group: &Group, state: &State) -> bool {
        dismissed_by(removal, group, state).any(|device| !self.dismissed.contains(&device))
    }

    /// When the earliest came.
    pub(crate) fn since(&self) -> Option<Instant> {
        self.waiting.iter().map(|(_, since)| *since).min()
    }

    /// Keeps a removal that has been checked, unless too many of its targets are of no use.
    pub(super) fn add(
        &mut self,
        removal: Removal,
        group: &Group,
        state: &State,
        now: Instant,
    ) -> Result<(), Denial> {
        // A member that wants more removed names them all again, and that replaces its last request.
        let named: BTreeSet<DeviceId> = group.targets(&removal).collect();
        let last = self.waiting.iter().rposition(|(old, _)| old.asker == removal.asker);
        let vacancies = BTreeSet::from_iter(group.vacancies_in(&removal));
        let replaced = last.filter(|at| {
            let (old, _) = &self.waiting[*at];
            group.targets(old).all(|device| named.contains(&device))
                && group.vacancies_in(old).all(|account| vacancies.contains(&account))
        });
        let size = |it: &Removal| it.targets.len().max(it.accounts.len());
        let inherited = replaced.map_or(0, |at| size(&self.waiting[at].0));
        let new = named.iter().filter(|device| !self.is_going(**device, group)).count()
            + vacancies.iter().filter(|account| !self.is_striking(**account, group)).count();
        if size(&removal) > (2 * new + SPARE_TARGETS).max(inherited + new) {
            // An honest asker asks again in the next epoch, for those who are still members then.
            return Err(Reason::Queued.because("most of these devices are gone or going already"));
        }
        self.targets.extend(named);
        self.vacancies.extend(vacancies);
        self.dismissed.extend(dismissed_by(&removal, group, state));
        let since = replaced.map_or(now, |at| self.waiting.remove(at).1);
        self.waiting.push((removal, since));
        Ok(())
    }

    /// Drops those that a commit has carried out, or left without authority.
    pub(crate) fn prune(&mut self, group: &Group, state: &State) {
        self.search = Search::default();
        self.waiting.iter_mut().for_each(|(removal, _)| find_siblings(removal, group));
        (self.targets, self.vacancies) = Default::default();
        self.waiting.retain(|(removal, _)| {
            // Its asker may since have become the sibling of an earlier removal's target.
            let stands = !self.targets.contains(&removal.asker)
                && group.is_unfulfilled(removal)
                && check_removal(removal, group, state).is_ok();
            self.targets.extend(group.targets(removal).filter(|_| stands));
            self.vacancies.extend(group.vacancies_in(removal).filter(|_| stands));
            stands
        });
        self.dismissed
            .retain(|device| self.targets.contains(device) || group.is_departing(*device));
    }

    /// Whether they have waited too long for a committer, and must be logged.
    pub(crate) fn are_overdue(&self, now: Instant) -> bool {
        self.overdue_at().is_some_and(|at| self.is_unanswered(now) || now >= at)
    }

    /// When that is so at the latest.
    pub(crate) fn overdue_at(&self) -> Option<Instant> {
        Some(self.since()? + GRACE)
    }

    /// Looks for a committer, less and less often.
    pub(super) fn search(&mut self, now: Instant) -> Move {
        self.search.next(now)
    }

    /// Whether the nodes have had their time to name a committer.
    pub(super) fn is_unanswered(&self, now: Instant) -> bool {
        self.search.is_unanswered(now)
    }

    pub(super) fn is_asker(&self, device: DeviceId) -> bool {
        self.waiting.iter().any(|(removal, _)| removal.asker == device)
    }

    /// What the next commit should remove, logged departures included.
    pub(super) fn batch(&self, group: &Group, state: &State) -> Batch {
        let mut all = group.departure.warrants.clone();
        all.removals.extend(self.waiting.iter().map(|(removal, _)| removal.clone()));
        let mut batches = in_order(all, group, state).into_iter();
        let warrants = batches.next().unwrap_or_default();
        let asked = warrants.removals.iter().flat_map(|removal| group.targets(removal));
        let named =
            BTreeSet::from_iter(warrants.removals.iter().flat_map(|it| group.dismissals(it)));
        let revoked = warrants.revocations.iter().map(|revocation| revocation.device);
        let revoked = revoked.filter(|device| group.find_seat(*device).is_some());
        Batch {
            devices: BTreeSet::from_iter(asked.chain(revoked)).into_iter().collect(),
            named: named.into_iter().collect(),
            strike: group.all_vacancies_in(&warrants).into_iter().collect(),
            warrants,
            is_partial: batches.len() > 0,
        }
    }

    /// Gives them up, to be logged as a departure.
    pub(crate) fn take(&mut self) -> Warrants {
        (self.targets, self.vacancies) = Default::default();
        let removals = self.waiting.drain(..).map(|(removal, _)| removal).collect();
        Warrants { removals, revocations: Vec::new() }
    }
}

/// Whether a commit would leave part of the logged departure without a good warrant, by removing
/// its asker, or by making its target an admin in succession.
pub(super) fn voids_departure(change: &Change, group: &Group, state: &State) -> bool {
    let removes = |device: DeviceId| change.removed.binary_search(&device).is_ok();
    let is_spared = |asker, owner: Option<AccountId>| {
        let next = change.policy.as_ref().zip(state.person(asker).zip(owner));
        next.is_some_and(|(policy, (asker, owner))| !policy.may_remove(asker, owner))
    };
    let left = || {
        group.departure.warrants.removals.iter().flat_map(|removal| {
            let seated =
                group.targets(removal).filter(|it| !removes(*it)).map(|it| state.person(it));
            let vacant = group
                .vacancies_in(removal)
                .filter(|it| change.roll.struck.binary_search(it).is_err());
            seated.chain(vacant.map(Some)).map(|owner| (removal.asker, owner))
        })
    };
    // If the commit does all that a turn can, the next would be this one again, for ever.
    let is_short = || {
        let batches = in_order(group.departure.warrants.clone(), group, state);
        batches.len() == 1 || batches[0].removals.iter().any(|it| !group.targets(it).all(removes))
    };
    left().any(|(asker, _)| removes(asker))
        || (left().any(|(asker, owner)| is_spared(asker, owner)) && is_short())
}

/// [Divides](split) warrants so that the right person succeeds an admin, as if each had been
/// committed when it came.
///
/// An admin's leave comes after the other Removals, as her successor could no longer be removed.
///
/// A commit reads only the closures of present admins, and makes one successor, who must have a leaf
/// that stays. So while any closure names successors, a commit ends with the first admin to go, and
/// leaves out the successors' lost devices. What is left is divided again after that commit.
fn in_order(mut warrants: Warrants, group: &Group, state: &State) -> Vec<Warrants> {
    let is_admin = |person: Option<AccountId>| person.is_some_and(|it| group.policy.is_admin(it));
    let Warrants { removals, revocations } = &mut warrants;
    removals.sort_by_key(|it| {
        let asker = state.person(it.asker);
        let is_own = |device: &DeviceId| state.person(*device) == asker;
        let names_only_own =
            it.accounts.iter().all(|it| Some(*it) == asker) && it.targets.iter().all(is_own);
        it.is_leave() && names_only_own && is_admin(asker)
    });
    let heirs = BTreeSet::from_iter(revocations.iter().flat_map(Revocation::successors));
    if heirs.is_empty() {
        return split(warrants);
    }
    let owner = |it: &Revocation| it.closed_account().or_else(|| state.person(it.device));
    let ends_place = |it: &Revocation| it.closed_account().is_some() || it.is_own();
    let targets = removals.iter().flat_map(|it| group.targets(it)).map(|it| state.person(it));
    let vacancies = removals.iter().flat_map(|it| group.vacancies_in(it)).map(Some);
    let mut first = BTreeSet::from_iter(targets.chain(vacancies));
    let mut has_admin = first.iter().copied().any(is_admin);
    let mut leavers = revocations.iter().filter(|it| ends_place(it)).map(owner);
    while !has_admin && let Some(leaver) = leavers.next() {
        first.insert(leaver);
        has_admin = is_admin(leaver);
    }
    let later = BTreeSet::from_iter(leavers.chain(heirs.into_iter().map(Some)));
    let waits = |person| has_admin && later.contains(&person) && !first.contains(&person);
    let revocations = Vec::from_iter(revocations.extract_if(.., |it| waits(owner(it))));
    [split(warrants), split(Warrants { removals: Vec::new(), revocations })].concat()
}

/// Divides warrants into batches of at most [`WARRANT_BYTES`], to be committed in order.
///
/// A Removal counts only while its asker is a member. A device that is going can ask for no more,
/// so with Removals in their order and revocations last, no batch removes a later one's asker.
pub(crate) fn split(warrants: Warrants) -> Vec<Warrants> {
    fn with_room<'a>(
        batches: &'a mut Vec<(Warrants, usize)>,
        warrant: &impl Message,
    ) -> &'a mut Warrants {
        let bytes = PREFIX_BYTES + warrant.encoded_len();
        let is_full = |used: usize| used + bytes > WARRANT_BYTES;
        if batches.last().is_none_or(|(_, used)| is_full(*used)) {
            batches.push(Default::default());
        }
        let (batch, used) = batches.last_mut().expect("one was just pushed if there was none");
        *used += bytes;
        batch
    }
    let mut batches = Vec::new();
    for removal in warrants.removals {
        with_room(&mut batches, &removal).removals.push(removal);
    }
    for revocation in warrants.revocations {
        with_room(&mut batches, &revocation).revocations.push(revocation);
    }
    batches.into_iter().map(|(batch, _)| batch).collect()
}

/// Fills in the devices that a removal's accounts have had added since it was signed. Someone who was
/// struck from the roll and added again has none.
pub(crate) fn find_siblings(removal: &mut Removal, group: &Group) {
    let accounts = BTreeSet::from_iter(&removal.accounts);
    let places = accounts.into_iter().filter_map(|it| group.places.as_of(*it, removal.epoch));
    let is_later =
        |it: &&DeviceId| group.find_seat(**it).is_some_and(|it| it.epoch > removal.epoch);
    let later = places.flat_map(|place| &place.devices).filter(is_later).take(SIBLINGS);
    removal.siblings = later.map(|&device| Sibling { device, ..Sibling::default() }).collect();
}

/// The members that a removal removes along with their owners.
fn dismissed_by<'a>(
    removal: &'a Removal,
    group: &'a Group,
    state: &'a State,
) -> impl Iterator<Item = DeviceId> {
    let accounts = BTreeSet::from_iter(&removal.accounts);
    let targets = group.targets(removal).take_while(|_| !removal.accounts.is_empty());
    targets.filter(move |device| state.person(*device).is_some_and(|it| accounts.contains(&it)))
}

/// Refuses a removal that names devices which its asker cannot have seen as members. It passes over the
/// asker's own, whose ids end alike, as a device that declines a request may never have seen the tree.
pub(crate) fn check_targets(removal: &Removal, group: &Group) -> Result<(), Denial> {
    let mut others =
        removal.targets.iter().filter(|it| it.partition() != removal.asker.partition());
    if removal.epoch == group.epoch() && others.any(|it| group.find_seat(*it).is_none()) {
        return Err(Reason::Invalid.because("the removal names a device that is not a member"));
    }
    Ok(())
}

/// Whether members will accept this removal as a warrant in the current epoch, signature apart.
pub(crate) fn check_removal(removal: &Removal, group: &Group, state: &State) -> Result<(), Denial> {
    // Its asker was told that it was moot, when that seat ended.
    if removal.epoch < group.seat(removal.asker)?.epoch {
        return Err(Reason::WrongEpoch.because("the removal was asked for from an earlier seat"));
    }
    if removal.epoch > group.epoch() {
        group.check_epoch(removal.epoch)?;
    }
    let person = |id| {
        let behind = || Reason::Unavailable.because("the leader's directory is behind");
        state.person(id).ok_or_else(behind)
    };
    let asker = person(removal.asker)?;
    let policy = super::succession::policy_for_removals(group);
    let may_name = |it| if it == asker { removal.is_leave() } else { policy.may_remove(asker, it) };
    if !removal.accounts.iter().copied().all(may_name) {
        return Err(super::succession::forbid_removal(group));
    }
    // A member that joined late cannot tell which targets came after the request, and checks all.
    for target in removal.targets.iter().filter(|device| group.seat(**device).is_ok()) {
        if !policy.may_remove(asker, person(*target)?) {
            return Err(super::succession::forbid_removal(group));
        }
    }
    Ok(())
}
