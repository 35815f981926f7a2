//! Whether a request to remove a device is about the seat that it has now.
//!
//! A relay could keep an old Removal, and show it after its target has been added again.

use std::collections::BTreeMap;

use hawser_protocol::DeviceId;
use hawser_protocol::rules::judge_warrants;
use hawser_protocol::wire::Warrants;

use super::senders::Senders;
use crate::context::Scope;
use crate::trust::roster::{Roster, Verdict};

/// When each member took its seat, as the tree and the device's own record show that.
pub(in crate::group) struct Seniority<'a> {
    roster: &'a Roster,
    senders: &'a Senders,
}

impl<'a> Seniority<'a> {
    pub(in crate::group) fn new(roster: &'a Roster, senders: &'a Senders) -> Self {
        Self { roster, senders }
    }

    /// The members that these warrants name.
    pub(in crate::group) fn going(&self, warrants: &Warrants) -> Vec<DeviceId> {
        let asked = warrants.removals.iter().flat_map(|removal| {
            let meant = |device: &&DeviceId| !self.is_seated_after(**device, removal.epoch);
            let siblings = removal.siblings.iter();
            removal.targets.iter().filter(meant).chain(siblings.map(|it| &it.device))
        });
        let revoked = warrants.revocations.iter().map(|revocation| &revocation.device);
        asked.chain(revoked).copied().filter(|device| self.roster.contains(*device)).collect()
    }

    /// Whether a device has been added since this epoch. The tree shows that to a late joiner too.
    fn is_seated_after(&self, device: DeviceId, epoch: u64) -> bool {
        let member = self.roster.member(device);
        member.is_some_and(|it| it.since().0 > epoch) || self.senders.has_outlived(device, epoch)
    }

    /// Whether a commit removes a device by a request that was about an earlier seat of it.
    pub(in crate::group) fn rests_on_old_removal(&self, verdict: &Verdict) -> bool {
        if self.has_outlived_sibling(&verdict.siblings) {
            return true;
        }
        let is_sibling =
            |it: &DeviceId| verdict.siblings.binary_search_by_key(it, |it| it.0).is_ok();
        let gone = verdict.change.removed.iter().copied().filter(|it| !is_sibling(it));
        let mut latest: BTreeMap<DeviceId, Option<u64>> =
            gone.filter(|it| self.is_seated_after(*it, 0)).map(|it| (it, None)).collect();
        if latest.is_empty() {
            return false;
        }
        let warrants = Warrants::carried_by(&verdict.commit);
        warrants.revocations.iter().for_each(|it| _ = latest.remove(&it.device));
        for removal in &warrants.removals {
            // A committer that may remove anyone needs no warrant, so the verdict lists no Sibling.
            let siblings = removal.siblings.iter().map(|it| it.device);
            let place = |it| self.roster.roll().place(self.roster.peer(it)?.account);
            let stayed = |it: &DeviceId| place(*it).is_some_and(|it| it.since <= removal.epoch);
            siblings.filter(stayed).for_each(|it| _ = latest.remove(&it));
            for target in &removal.targets {
                latest.entry(*target).and_modify(|epoch| *epoch = Some(removal.epoch).max(*epoch));
            }
        }
        latest
            .into_iter()
            .any(|(device, epoch)| epoch.is_some_and(|epoch| self.is_seated_after(device, epoch)))
    }

    /// Whether any of these devices' accounts has been added again since its Removal's epoch. The rules
    /// check that themselves, unless release 0.1.0 signed the Removal.
    fn has_outlived_sibling(&self, siblings: &[(DeviceId, u64)]) -> bool {
        siblings.iter().any(|(device, epoch)| self.senders.account_has_outlived(*device, *epoch))
    }

    /// Whether members really asked for these devices to be removed from their present seats.
    pub(in crate::group) fn is_warranted(
        &self,
        going: &[DeviceId],
        warrants: &Warrants,
        time_ms: u64,
        cx: &Scope,
    ) -> bool {
        if going.is_empty() {
            return true;
        }
        judge_warrants(&cx.device.trust, self.roster.public(), warrants, going, time_ms).is_ok_and(
            |grounds| {
                !self.has_outlived_sibling(&grounds.siblings)
                    && !grounds
                        .warranted
                        .iter()
                        .any(|(device, epoch)| self.is_seated_after(*device, *epoch))
            },
        )
    }
}
