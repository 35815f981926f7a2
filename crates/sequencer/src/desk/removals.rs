//! Removals that have been asked for, and wait for the next commit.

use std::time::{Duration, Instant};

use foldhash::HashSet;
use hawser_protocol::wire::{Reason, Removal, Warrants};
use hawser_protocol::{Denial, DeviceId};

use super::moves::Move;
use super::search::Search;
use crate::state::{Group, State};

/// A removal that no member has committed in this time is logged, which halts the group.
const GRACE: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(crate) struct Removals {
    /// Each with when it came, the earliest first.
    waiting: Vec<(Removal, Instant)>,
    search: Search,
}

impl Removals {
    /// Whether every device that this removal would remove is going already.
    pub(crate) fn covers(&self, removal: &Removal, group: &Group) -> bool {
        let going: HashSet<DeviceId> = self.targets(group).into_iter().collect();
        group.targets(removal).all(|device| going.contains(&device))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// When the earliest came.
    pub(crate) fn since(&self) -> Option<Instant> {
        self.waiting.first().map(|(_, since)| *since)
    }

    pub(crate) fn add(&mut self, removal: Removal, now: Instant) {
        self.waiting.push((removal, now));
    }

    /// Drops those that a commit has carried out, or left without authority.
    pub(crate) fn prune(&mut self, group: &Group, state: &State) {
        self.search = Search::default();
        self.waiting.retain(|(removal, _)| {
            group.targets(removal).next().is_some() && check_removal(removal, group, state).is_ok()
        });
    }

    /// Whether they have waited too long for a committer, and must be logged.
    pub(crate) fn are_overdue(&self, now: Instant) -> bool {
        let unanswered = self.search.is_unanswered(now);
        self.since().is_some_and(|since| unanswered || now >= since + GRACE)
    }

    /// Looks for a committer, less and less often.
    pub(crate) fn search(&mut self, now: Instant) -> Move {
        self.search.next(now)
    }

    pub(crate) fn is_asker(&self, device: DeviceId) -> bool {
        self.waiting.iter().any(|(removal, _)| removal.asker == device)
    }

    /// Every device that the next commit should remove, logged departures included, in order.
    pub(crate) fn targets(&self, group: &Group) -> Vec<DeviceId> {
        let asked = self.waiting.iter().flat_map(|(removal, _)| group.targets(removal));
        let mut targets: Vec<DeviceId> = asked.chain(group.departure.devices.clone()).collect();
        targets.sort_unstable();
        targets.dedup();
        targets
    }

    /// The authority for all of [`Self::targets`].
    pub(crate) fn warrants(&self, group: &Group) -> Warrants {
        let mut warrants = group.departure.warrants.clone();
        warrants.removals.extend(self.waiting.iter().map(|(removal, _)| removal.clone()));
        warrants
    }

    /// Gives them up, to be logged as a departure.
    pub(crate) fn take(&mut self) -> Warrants {
        let removals = self.waiting.drain(..).map(|(removal, _)| removal).collect();
        Warrants { removals, revocations: Vec::new() }
    }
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
        state.device(id).map(|device| device.parsed().grant.person).ok_or_else(behind)
    };
    let asker = person(removal.asker)?;
    for target in group.targets(removal) {
        if !group.policy.may_remove(&asker, &person(target)?) {
            return Err(Reason::Forbidden.because("only admins may remove other people"));
        }
    }
    Ok(())
}
