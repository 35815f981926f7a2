//! The rejoins of people whom an operator has suspended, or who are over their quota.
//!
//! A device that must rejoin reads nothing until it has, and never gets what is sent meanwhile. But a
//! rejoin is a commit, which is stored and could be poisoned. So such a person gets a few, and none
//! while a recent commit of theirs stands reported as unreadable.
//!
//! An admin who is suspended only on others' word gets as many commits that set the policy, or liars
//! could keep her from governing the group. She could have every member removed anyway.

use std::time::{Duration, Instant};

use hawser_protocol::DeviceId;

use super::CommitScheduler;
use crate::origin::Now;
use crate::owner::{Candidate, Owner};
use crate::state::State;

/// One this often in each group, after a burst of three.
const REPRIEVE: Duration = Duration::from_secs(60 * 60);
const BURST: Duration = REPRIEVE.saturating_mul(2);
const MOST_DEBT: Duration = REPRIEVE.saturating_mul(24);

impl CommitScheduler {
    pub(crate) fn has_reprieve(&self, owner: Owner, now: Instant) -> bool {
        self.reprieves.wait(owner, BURST, now).is_none() && !self.recovery.has_victims(owner)
    }

    /// Whether an admin who is suspended on reports may have a turn to set the policy.
    pub(crate) fn may_only_govern(&self, member: Candidate, state: &State, now: Now) -> bool {
        self.may_only_propose(member, state, now)
            && state.person(member.device()).is_some_and(|it| self.tip.policy.is_admin(it))
            && self.reprieves.wait(member.owner, BURST, now.instant).is_none()
    }

    /// Such a commit has been made. It earns no invitation to reseat the others.
    pub(super) fn use_reprieve(&mut self, owner: Owner, device: DeviceId, now: Instant) {
        self.reprieves.charge(owner, REPRIEVE, MOST_DEBT, now);
        self.recovery.forget_report(device);
    }

    /// Whether a device holds a turn that allows only removals, or only such a rejoin.
    pub(crate) fn is_exempt_from_quota(&self, device: DeviceId) -> bool {
        self.turns.turn_terms(device).is_some_and(|it| it.restricted || it.is_reprieve)
    }
}
