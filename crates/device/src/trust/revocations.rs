//! The revoked devices that this one knows of, from whatever source.
//!
//! The device encrypts nothing in a group while one of them is a member, adds none of them, and
//! believes no device list that shows one as valid. So it does not rely on the relay to act on them.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::wire::Revocation;
use hawser_protocol::{Account, DeviceId};
use serde::{Deserialize, Serialize};

use crate::store::output::DurableOutput;
use crate::store::{Key, LoadError, decode, encode};
use crate::trust::lists::{Fork, SeenLists};

/// Beyond this many, the one that was learnt first is forgotten.
const KEPT: usize = 1024;

#[derive(Debug, Serialize, Deserialize)]
struct Known {
    /// Counts them in the order in which they were learnt.
    number: u64,
    /// Absent if this device asked for it, and the relay has answered without proof.
    evidence: Option<Revocation>,
    /// Whether this device has asked for it. Evidence does not show that a list has taken it.
    was_asked_for: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Revocations {
    /// The devices whose revocation has been asked for, and not answered.
    pub(crate) asked: BTreeSet<DeviceId>,
    known: BTreeMap<DeviceId, Known>,
    /// These are not saved, as no group holds its messages for them after a restart.
    acquitted: BTreeSet<DeviceId>,
    /// The number of the latest. It changes whenever the set does.
    latest: u64,
    pub(crate) lists: SeenLists,
}

impl Revocations {
    pub(crate) fn contains(&self, device: &DeviceId) -> bool {
        self.known.contains_key(device)
    }

    pub(crate) fn devices(&self) -> impl Iterator<Item = DeviceId> {
        self.known.keys().copied()
    }

    /// Whether this device has asked for the revocation, and has been answered.
    pub(crate) fn was_asked_for(&self, device: DeviceId) -> bool {
        self.known.get(&device).is_some_and(|it| it.was_asked_for)
    }

    /// What would convince another member.
    pub(crate) fn evidence(&self, device: DeviceId) -> Option<&Revocation> {
        self.known.get(&device)?.evidence.as_ref()
    }

    /// It changes whenever something is learnt, of a revocation or of a list.
    pub(crate) fn latest(&self) -> u64 {
        self.latest + self.lists.latest()
    }

    /// Notes a revocation. Its evidence must have been checked. Without any, it is one that this
    /// device has asked for.
    pub(crate) fn learn(
        &mut self,
        device: DeviceId,
        evidence: Option<Revocation>,
        output: &mut DurableOutput,
    ) {
        let was_asked_for = evidence.is_none() || self.was_asked_for(device);
        if let Some(known) = self.known.get_mut(&device)
            && (known.evidence.is_some() || evidence.is_none())
        {
            if std::mem::replace(&mut known.was_asked_for, was_asked_for) != was_asked_for {
                output.touch(Key::Revocation(device));
            }
            return;
        }
        self.latest += 1;
        self.known.insert(device, Known { number: self.latest, evidence, was_asked_for });
        output.touch(Key::Revocation(device));
        if self.known.len() > KEPT
            && let Some((&oldest, _)) = self.known.iter().min_by_key(|(_, it)| it.number)
        {
            self.known.remove(&oldest);
            output.touch(Key::Revocation(oldest));
        }
    }

    /// Forgets what only a thief has said: the revocation of a device that an attested list shows as
    /// valid, and no list has shown as revoked, by a device that one has.
    pub(crate) fn acquit(&mut self, list: &Account, output: &mut DurableOutput) {
        for device in list.valid_devices().map(|it| it.id) {
            let is_revoked = |id| {
                self.lists.has_revoked(list.id(), id)
                    || list.revocation(id).is_some_and(|it| it.amendment.is_some())
            };
            let revoker = self.evidence(device).and_then(|it| it.amendment.as_ref()?.signer());
            if revoker.is_some_and(is_revoked) && !is_revoked(device) && !self.was_asked_for(device)
            {
                self.known.remove(&device);
                self.acquitted.insert(device);
                self.latest += 1;
                output.touch(Key::Revocation(device));
            }
        }
    }

    /// Whether a device's revocation has been [forgotten](Self::acquit) so, and not only for its age.
    pub(crate) fn is_acquitted(&self, device: &DeviceId) -> bool {
        self.acquitted.contains(device) && !self.contains(device)
    }

    /// Notes the revocations in a device list that has been checked, from this position on. An expiry
    /// is only the relay's word, so it is left to the relay. Nor is what a dead credential did believed.
    pub(crate) fn learn_from(
        &mut self,
        list: &Account,
        from: u64,
        is_attested: bool,
        output: &mut DurableOutput,
    ) -> Fork {
        // A list that was cut before a revocation would make honest devices look like a thief's.
        let fork = match is_attested || !self.lists.has_new_revocation(list) {
            true => self.lists.take(list, output),
            false => self.lists.judge(list),
        };
        let ended = list.devices().iter().filter(|it| it.ended.is_some_and(|(_, at)| at >= from));
        for revocation in ended.filter_map(|device| list.revocation(device.id)) {
            if revocation.amendment.is_some() && !fork.victims.contains(&revocation.device) {
                self.learn(revocation.device, Some(revocation), output);
            }
        }
        fork
    }

    pub(crate) fn save(&self, device: DeviceId) -> Option<Vec<u8>> {
        self.known.get(&device).map(encode)
    }

    pub(crate) fn load(&mut self, device: DeviceId, bytes: &[u8]) -> Result<(), LoadError> {
        let known: Known = decode(bytes)?;
        self.latest = self.latest.max(known.number);
        self.known.insert(device, known);
        Ok(())
    }
}
