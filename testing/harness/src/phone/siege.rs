//! A hostile member of the largest group, and its removal.
//!
//! Its devices are dealt leaves after the plan's founders, and are no part of the plan: phones leave
//! them out of all that they record. It attacks from time 0. Shortly before traffic ends, an honest
//! phone, the *remover*, asks for its removal. That phone also reports its commits to the checker.

use std::collections::HashSet;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use hawser_checker::Besieged;
use hawser_client::{Change, Device, GroupView, Intent, IntentId};
use hawser_protocol as protocol;
use hawser_workload::{DeviceId, GroupId, Plan};

use crate::assault::Assault;

/// How long before the end of traffic the removal is asked for, in a run that is long enough.
const REMOVAL_LEAD: Duration = Duration::from_secs(10);

pub(crate) struct Siege {
    pub(super) assault: Assault,
    pub(crate) group: GroupId,
    id: protocol::GroupId,
    pub(crate) remover: DeviceId,
    devices: HashSet<protocol::DeviceId>,
    /// Whether the attacker's devices are enrolled and stocked.
    pub(crate) ready: AtomicBool,
    /// When the removal was due, and when the remover saw the last hostile device go.
    asked: OnceLock<Instant>,
    removed: OnceLock<Instant>,
    sent_requests: AtomicU64,
    sent_bytes: AtomicU64,
    logged_commits: AtomicU64,
}

impl Siege {
    pub(crate) fn new(
        assault: Assault,
        plan: &Plan,
        (group, id): (GroupId, protocol::GroupId),
        devices: Vec<protocol::DeviceId>,
    ) -> anyhow::Result<Self> {
        let stays = |member: &&DeviceId| {
            plan.seated(**member, group, plan.start(), plan.limit())
                && plan.online(**member, plan.start(), plan.end())
        };
        let remover = plan.groups()[group.index()].founders.iter().find(stays);
        let remover =
            *remover.ok_or_else(|| anyhow::anyhow!("no member stays online throughout"))?;
        let (ready, asked, removed, sent_requests, sent_bytes, logged_commits) = Default::default();
        let devices = devices.into_iter().collect();
        Ok(Self {
            assault,
            group,
            id,
            remover,
            devices,
            ready,
            asked,
            removed,
            sent_requests,
            sent_bytes,
            logged_commits,
        })
    }

    pub(super) fn is_hostile(&self, device: protocol::DeviceId) -> bool {
        self.devices.contains(&device)
    }

    /// Whether the attacker made a commit, or gained, lost or changed a leaf by it.
    pub(super) fn has_part_in(&self, change: &Change) -> bool {
        let lists = [&change.added, &change.removed, &change.updated];
        lists.into_iter().flatten().any(|device| self.is_hostile(*device))
    }

    /// How many of the attacker's devices a group has.
    pub(super) fn count_in(&self, view: GroupView) -> usize {
        let devices = self.devices.iter().filter(|_| view.id() == self.id);
        devices.filter(|device| view.member(**device).is_some()).count()
    }

    pub(super) fn count_request(&self, bytes: usize) {
        self.sent_requests.fetch_add(1, Relaxed);
        self.sent_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub(super) fn count_commit(&self) {
        self.logged_commits.fetch_add(1, Relaxed);
    }

    /// Sets when the removal is due, and returns that.
    pub(crate) fn schedule_removal(&self, start: Instant, end: Instant) -> Instant {
        *self.asked.get_or_init(|| end - REMOVAL_LEAD.min((end - start) / 2))
    }

    /// Has the remover ask for the removal of the attacker's devices, if any is left.
    pub(super) fn pursue(&self, remover: &mut Device, now_ms: u64) -> Option<IntentId> {
        let view = remover.group(self.id)?;
        let left = self.devices.iter().copied().filter(|device| view.member(*device).is_some());
        let left = Vec::from_iter(left);
        if left.is_empty() {
            self.removed.get_or_init(Instant::now);
            return None;
        }
        remover.request_change(self.id, Intent::Remove(left), now_ms).ok()
    }

    /// What came of it, in the crowd that has the remover.
    pub(crate) fn report(&self) -> Option<Besieged> {
        let asked = self.asked.get()?;
        let removal = self.removed.get().map(|removed| removed.duration_since(*asked));
        Some(Besieged {
            requests: self.sent_requests.load(Relaxed),
            bytes: self.sent_bytes.load(Relaxed),
            commits: self.logged_commits.load(Relaxed),
            removal_ms: removal.map(|wait| wait.as_secs_f64() * 1e3),
        })
    }
}
