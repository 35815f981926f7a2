//! Removals that have been asked for, and wait for the next commit.
//!
//! Their warrants go into Turns, commits and departure records, so their size is bounded three ways.
//! One Removal is in proportion to the members that it adds to those who are going. Hence all of
//! them together are in proportion to the group. And one Turn or record carries at most
//! [`WARRANT_BYTES`], with the rest left to the next.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hawser_protocol::limits::{SPARE_TARGETS, WARRANT_BYTES};
use hawser_protocol::rules::Change;
use hawser_protocol::wire::{Message, Reason, Removal, Sibling, Warrants};
use hawser_protocol::{Denial, DeviceId};

use super::moves::Move;
use super::search::Search;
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
    /// The members that they remove.
    targets: BTreeSet<DeviceId>,
    /// The members whose owners' removal has been asked for, even if they were going already.
    dismissed: BTreeSet<DeviceId>,
    search: Search,
}

/// The removals of one turn.
pub(super) struct Batch {
    /// In order.
    pub(super) devices: Vec<DeviceId>,
    pub(super) warrants: Warrants,
    /// Whether there are more than fit.
    pub(super) is_partial: bool,
}

impl Removals {
    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Whether a device's removal is waiting, or has been logged as a departure.
    pub(crate) fn is_going(&self, device: DeviceId, group: &Group) -> bool {
        self.targets.contains(&device) || group.is_departing(device)
    }

    /// Whether a device is going because its owner is being removed.
    pub(super) fn is_owner_going(&self, device: DeviceId, group: &Group) -> bool {
        let waiting = self.waiting.iter().map(|(removal, _)| removal);
        let mut all = waiting.chain(&group.departure.warrants.removals);
        self.dismissed.contains(&device)
            || all.any(|it| it.whole_accounts && group.targets(it).any(|target| target == device))
    }

    /// Notes whose owners a removal that has been checked is meant for. That outlasts the removal
    /// itself, which is dropped if its targets are also going for another reason.
    pub(crate) fn note_owners(&mut self, removal: &Removal, group: &Group) {
        self.dismissed.extend(group.targets(removal).filter(|_| removal.whole_accounts));
    }

    /// Whether every device that this removal would remove is going already.
    pub(crate) fn covers(&self, removal: &Removal, group: &Group) -> bool {
        group.targets(removal).all(|device| self.is_going(device, group))
    }

    /// Whether it is the first to name the owner of a device that is only waiting to go. A turn that
    /// began earlier can still add that person's next device, which must then go too.
    pub(crate) fn names_new_owner(&self, removal: &Removal, group: &Group) -> bool {
        let is_new = |device| !group.is_departing(device) && !self.dismissed.contains(&device);
        removal.whole_accounts && group.targets(removal).any(is_new)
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
        now: Instant,
    ) -> Result<(), Denial> {
        // A member that wants more removed names them all again, and that replaces its last request.
        let named: BTreeSet<DeviceId> = group.targets(&removal).collect();
        let last = self.waiting.iter().rposition(|(old, _)| old.asker == removal.asker);
        let replaced = last
            .filter(|at| group.targets(&self.waiting[*at].0).all(|device| named.contains(&device)));
        let inherited = replaced.map_or(0, |at| self.waiting[at].0.targets.len());
        let new = named.iter().filter(|device| !self.is_going(**device, group)).count();
        if removal.targets.len() > (2 * new + SPARE_TARGETS).max(inherited + new) {
            // An honest asker asks again in the next epoch, for those who are still members then.
            return Err(Reason::Queued.because("most of these devices are gone or going already"));
        }
        self.targets.extend(named);
        self.note_owners(&removal, group);
        let since = replaced.map_or(now, |at| self.waiting.remove(at).1);
        self.waiting.push((removal, since));
        Ok(())
    }

    /// Drops those that a commit has carried out, or left without authority.
    pub(crate) fn prune(&mut self, group: &Group, state: &State) {
        self.search = Search::default();
        self.waiting.iter_mut().for_each(|(removal, _)| find_siblings(removal, group, state));
        self.targets.clear();
        self.waiting.retain(|(removal, _)| {
            // Its asker may since have become the sibling of an earlier removal's target.
            let stands = !self.targets.contains(&removal.asker)
                && group.targets(removal).next().is_some()
                && check_removal(removal, group, state).is_ok();
            self.targets.extend(group.targets(removal).filter(|_| stands));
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
    pub(super) fn batch(&self, group: &Group) -> Batch {
        let mut all = group.departure.warrants.clone();
        all.removals.extend(self.waiting.iter().map(|(removal, _)| removal.clone()));
        let mut batches = split(all).into_iter();
        let warrants = batches.next().unwrap_or_default();
        let asked = warrants.removals.iter().flat_map(|removal| group.targets(removal));
        let revoked = warrants.revocations.iter().map(|revocation| revocation.device);
        let devices: BTreeSet<DeviceId> = asked.chain(revoked).collect();
        Batch { devices: devices.into_iter().collect(), warrants, is_partial: batches.len() > 0 }
    }

    /// Gives them up, to be logged as a departure.
    pub(crate) fn take(&mut self) -> Warrants {
        self.targets.clear();
        let removals = self.waiting.drain(..).map(|(removal, _)| removal).collect();
        Warrants { removals, revocations: Vec::new() }
    }
}

/// Whether a commit would leave part of the logged departure without a good warrant, by removing
/// its asker, or by making its target an admin in succession.
pub(super) fn voids_departure(change: &Change, group: &Group, state: &State) -> bool {
    let removes = |device: DeviceId| change.removed.binary_search(&device).is_ok();
    let is_spared = |asker, target| {
        let people = state.person(asker).zip(state.person(target));
        let next = change.policy.as_ref().zip(people);
        next.is_some_and(|(policy, (asker, owner))| !policy.may_remove(asker, owner))
    };
    let left = || {
        let removals = group.departure.warrants.removals.iter();
        let asked = removals.flat_map(|it| group.targets(it).map(|target| (it.asker, target)));
        asked.filter(|(_, target)| !removes(*target))
    };
    // If the warrants need several turns, the next would be this one again, for ever.
    left().any(|(asker, _)| removes(asker))
        || (left().any(|(asker, target)| is_spared(asker, target))
            && split(group.departure.warrants.clone()).len() == 1)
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

/// Fills in the devices that the owners of a removal's targets have had added since it was signed,
/// even if those targets have gone. An owner who left altogether and was added again has none.
pub(crate) fn find_siblings(removal: &mut Removal, group: &Group, state: &State) {
    removal.siblings = Vec::new();
    let mut newcomers = group.siblings_added_after(removal.epoch).peekable();
    if !removal.whole_accounts || newcomers.peek().is_none() {
        return;
    }
    let owners = removal.targets.iter().filter_map(|it| Some((state.person(*it)?, *it)));
    let asker = state.person(removal.asker);
    let owners: BTreeMap<_, _> = owners.filter(|(owner, _)| Some(*owner) != asker).collect();
    let sibling = |device| {
        let target = *owners.get(&state.person(device)?)?;
        let target_key = state.certificate(state.device(target)?).device_key;
        Some(Sibling { device, target, target_key })
    };
    removal.siblings = newcomers.filter_map(sibling).take(SIBLINGS).collect();
}

/// Refuses a removal whose siblings this node cannot tell, as it has yet to apply an enrolment.
/// Only a new leader can be in that position, since a leader adds no device that it does not know.
pub(crate) fn check_siblings(
    removal: &Removal,
    group: &Group,
    state: &State,
) -> Result<(), Denial> {
    let mut newcomers = group.siblings_added_after(removal.epoch).peekable();
    if !removal.whole_accounts || newcomers.peek().is_none() {
        return Ok(());
    }
    // An id ends as its account's does, so devices of other partitions do not matter.
    let is_unknown = |device| state.person(device).is_none();
    let mut lacks_target = BTreeMap::<_, bool>::new();
    for target in &removal.targets {
        *lacks_target.entry(target.partition()).or_default() |= is_unknown(*target);
    }
    let is_in_doubt = |device: DeviceId| {
        lacks_target.get(&device.partition()).is_some_and(|lacks| *lacks || is_unknown(device))
    };
    match newcomers.any(is_in_doubt) {
        true => Err(Reason::Unavailable.because("the leader's directory is behind")),
        false => Ok(()),
    }
}

/// Refuses a removal that names devices which its asker cannot have seen as members.
pub(crate) fn check_targets(removal: &Removal, group: &Group) -> Result<(), Denial> {
    let has_strangers = || removal.targets.iter().any(|device| group.seat(*device).is_err());
    if removal.epoch == group.epoch() && has_strangers() {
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
    // A member that joined late cannot tell which targets came after the request, and checks all.
    let named = removal.targets.iter().chain(removal.siblings.iter().map(|it| &it.device));
    for target in named.filter(|device| group.seat(**device).is_ok()) {
        if !group.policy.may_remove(asker, person(*target)?) {
            return Err(Reason::Forbidden.because(group.policy.removal_rule()));
        }
    }
    Ok(())
}
