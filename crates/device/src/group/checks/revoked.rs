//! Members that this device knows to be revoked, and telling the others if the relay does not.
//!
//! An honest relay logs a departure in each of a revoked device's groups at once. If none has come
//! after a while, one member that knows sends the evidence as an encrypted message. From then on no
//! member encrypts anything until the device has been removed, so hiding it gains the relay nothing.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::DeviceId;
use hawser_protocol::wire::{Certificate, Revocation};

use crate::context::Scope;
use crate::group::send::content::Content;
use crate::group::send::outbox::Outbox;
use crate::trust::roster::Roster;

/// The relay is given this long, which covers a change of leader. Each member then waits a random
/// share of so much for each other member, so that few of them speak before they hear the first.
const GRACE_MS: u64 = 10_000;
const JITTER_PER_MEMBER_MS: u64 = 10;

/// None of this is saved: after a restart the evidence may be sent once more.
#[derive(Debug, Default)]
pub(in crate::group) struct RevokedMembers {
    /// Each with when to tell the group, unless that has been done.
    members: BTreeMap<DeviceId, Option<u64>>,
    /// The epoch and the latest revocation for which `members` was worked out.
    as_of: Option<(u64, u64)>,
}

impl RevokedMembers {
    pub(in crate::group) fn devices(&self) -> impl Iterator<Item = DeviceId> {
        self.members.keys().copied()
    }

    /// Those of them that the group has been told of.
    pub(in crate::group) fn announced(&self) -> impl Iterator<Item = DeviceId> {
        self.members.iter().filter(|(_, due_ms)| due_ms.is_none()).map(|(device, _)| *device)
    }

    pub(in crate::group) fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// When [`Self::spread`] next has something to do.
    pub(in crate::group) fn deadline(&self) -> Option<u64> {
        self.members.values().flatten().copied().min()
    }

    /// Brings the set up to date with the roster, and with all that the device has learnt.
    pub(in crate::group) fn refresh(&mut self, roster: &Roster, cx: &mut Scope) {
        let device = &mut *cx.device;
        let as_of = Some((roster.epoch(), device.revoked.latest()));
        if std::mem::replace(&mut self.as_of, as_of) == as_of {
            return;
        }
        self.members
            .retain(|member, _| roster.contains(*member) && !device.revoked.is_acquitted(member));
        // Either can be thousands.
        let candidates: Vec<DeviceId> = match device.revoked.devices() {
            known if known.len() <= roster.public().member_count() => known.collect(),
            _ => {
                let members = roster.public().members().map(|it| it.id().into());
                members.filter(|it| device.revoked.contains(it)).collect()
            }
        };
        for id in candidates.into_iter().filter(|it| *it != device.id) {
            let Some(peer) = roster.peer(id) else { continue };
            // A relay can confirm the revocation of any id that the user gives.
            if peer.account == device.identity.account() || device.revoked.evidence(id).is_some() {
                let most_ms = JITTER_PER_MEMBER_MS * roster.public().member_count() as u64;
                let due_ms = device.now_ms + GRACE_MS + device.rng.number() % most_ms;
                self.members.entry(id).or_insert(Some(due_ms));
            }
        }
    }

    /// Learns of a member's revocation from the log. Everyone else has read it there too.
    pub(in crate::group) fn hear(
        &mut self,
        revocation: &Revocation,
        roster: &Roster,
        cx: &mut Scope,
    ) {
        let (id, device) = (revocation.device, &mut *cx.device);
        let Some(member) = roster.member(id).filter(|_| revocation.amendment.is_some()) else {
            return;
        };
        let is_sound =
            || device.trust.verify_revocation(revocation, &Certificate::of(member), 0).is_ok();
        if id != device.id && (device.revoked.evidence(id) == Some(revocation) || is_sound()) {
            device.revoked.learn(id, Some(revocation.clone()), device.log_ms(), &mut device.output);
            self.members.insert(id, None);
        }
    }

    /// Tells the group, and the relay again, of each revocation that is overdue.
    pub(in crate::group) fn spread(
        &mut self,
        departing: &BTreeSet<DeviceId>,
        may_post: bool,
        outbox: &mut Outbox,
        cx: &mut Scope,
    ) {
        let now_ms = cx.device.now_ms;
        for (id, due_ms) in
            self.members.iter_mut().filter(|(_, it)| it.is_some_and(|ms| ms <= now_ms))
        {
            *due_ms = None;
            let Some(revocation) = cx.device.revoked.evidence(*id).cloned() else { continue };
            // A relay that was restored from a backup has really forgotten it.
            revocation.amendment.iter().for_each(|it| cx.device.output.request(it.clone().into()));
            let is_needed = may_post && !departing.contains(id);
            if is_needed && !outbox.push_ahead(Content::Revocation(revocation.into()), cx) {
                *due_ms = Some(now_ms + GRACE_MS);
            }
        }
    }
}
