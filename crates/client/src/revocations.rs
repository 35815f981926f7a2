//! The revoked devices that this one knows of, from whatever source.
//!
//! The device encrypts nothing in a group while one of them is a member, adds none of them, and
//! believes no device list that shows one as valid. So it does not rely on the relay to act on them.

use std::collections::BTreeMap;

use hawser_protocol::wire::Revocation;
use hawser_protocol::{Account, DeviceId};
use serde::{Deserialize, Serialize};

use crate::lists::{Fork, SeenLists};
use crate::output::DurableOutput;
use crate::store::{Key, LoadError, decode, encode};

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
    known: BTreeMap<DeviceId, Known>,
    /// The number of the latest. It changes whenever the set grows.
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

    /// Notes the revocations in a device list that has been checked, from this position on. An expiry
    /// is only the relay's word, so it is left to the relay. Nor is what a dead credential did believed.
    pub(crate) fn learn_from(
        &mut self,
        list: &Account,
        from: u64,
        output: &mut DurableOutput,
    ) -> Fork {
        let fork = self.lists.take(list, output);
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
