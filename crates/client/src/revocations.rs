//! The revoked devices that this one knows of, from whatever source.
//!
//! The device encrypts nothing in a group while one of them is a member, adds none of them, and
//! believes no device list that shows one as valid. So it does not rely on the relay to act on them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hawser_protocol::limits::DAY_MS;
use hawser_protocol::wire::{Certificate, Found, Revocation};
use hawser_protocol::{Account, DeviceId, InvitationState, ListedDevice, Trust};
use serde::{Deserialize, Serialize};

use crate::attested::Span;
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
    /// The device that linked the revoker, and that link's key, if any list has shown them.
    link: Option<(DeviceId, Bytes)>,
}

#[derive(Debug, Default)]
pub(crate) struct Revocations {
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
        self.known
            .insert(device, Known { number: self.latest, evidence, was_asked_for, link: None });
        output.touch(Key::Revocation(device));
        if self.known.len() > KEPT
            && let Some((&oldest, _)) = self.known.iter().min_by_key(|(_, it)| it.number)
        {
            self.known.remove(&oldest);
            output.touch(Key::Revocation(oldest));
        }
    }

    /// The number that the latest revocation was given, or a higher one.
    pub(crate) fn numbered(&self) -> u64 {
        self.latest
    }

    /// An answer's list, checked, if there is evidence against that account which no list has shown.
    pub(crate) fn accused_list(&self, found: &Found, trust: &Trust) -> Option<Account> {
        let list = found.lists.first()?;
        let is_unlisted = |id| {
            let amendment = self.evidence(id).and_then(|it| it.amendment.as_ref());
            amendment.is_some_and(|it| it.account == list.account)
                && !self.lists.has_revoked(list.account, id)
        };
        self.devices().any(is_unlisted).then(|| Account::verify(list, trust).ok())?
    }

    /// Notes who linked the revokers in a list. It need not be attested, as the sponsor signs a link.
    pub(crate) fn note_links(&mut self, list: &Account, output: &mut DurableOutput) {
        for device in list.devices() {
            if let Some(known) = self.known.get_mut(&device.id).filter(|it| it.link.is_none())
                && let Some(revoker) = known.revoker().and_then(|it| list.device(it))
                && let Some(sponsor) = revoker.sponsor
            {
                known.link = Some((sponsor, Bytes::copy_from_slice(&revoker.invitation)));
                output.touch(Key::Revocation(device.id));
            }
        }
    }

    /// Forgets what only a dead credential has said: the revocation of a device that an attested list
    /// shows as valid, and no list has shown as revoked, if its signer is revoked or it is
    /// [unfounded](Known::is_unfounded).
    pub(crate) fn acquit(&mut self, list: &Account, span: Span, output: &mut DurableOutput) {
        for accused @ &ListedDevice { id: device, .. } in list.valid_devices() {
            let Some(known) = self.known.get(&device) else { continue };
            let is_revoked = |id| {
                self.lists.has_revoked(list.id(), id)
                    || list.revocation(id).is_some_and(|it| it.amendment.is_some())
            };
            let is_false = known.revoker().is_some_and(is_revoked)
                || known.is_unfounded(accused, list, span, &self.lists);
            if is_false && !is_revoked(device) && !known.was_asked_for {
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
        self.note_links(list, output);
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

impl Known {
    fn revoker(&self) -> Option<DeviceId> {
        self.evidence.as_ref()?.amendment.as_ref()?.signer()
    }

    /// Whether the nodes that attest this list never took the revocation, and nothing shows that its
    /// signer has a say in the account. Members do not learn which clerks are revoked.
    fn is_unfounded(
        &self,
        accused: &ListedDevice,
        list: &Account,
        span: Span,
        seen: &SeenLists,
    ) -> bool {
        let Some(Revocation { amendment: Some(amendment), revoker, .. }) = &self.evidence else {
            return false;
        };
        let revoker = amendment.signer().and_then(|_| Certificate::parse(revoker.clone()).ok());
        // A revocation has no date, but it follows both invitations, whose makers' clocks may be ahead.
        let grants = revoker.iter().chain([&accused.certificate]).map(|it| it.grant.issued_ms());
        let earliest_ms = grants.max().unwrap_or(0).saturating_sub(DAY_MS);
        let was_never_taken = self.number <= span.known && span.restored_ms <= earliest_ms;
        was_never_taken
            && revoker.map_or(amendment.clerk().is_some(), |it| !self.could_enrol(&it, list, seen))
    }

    /// Whether the list has the revoker, or would take its link or invitation if a relay passed that on.
    fn could_enrol(&self, revoker: &Certificate, list: &Account, seen: &SeenLists) -> bool {
        let grant = &revoker.grant;
        let is_linked = self.link.as_ref().is_some_and(|(sponsor, key)| {
            list.valid_devices().any(|it| it.id == *sponsor)
                && !seen.has_revoked(list.id(), *sponsor)
                && list.invited_by(key).is_none()
        });
        let is_invited = match list.invitations(0).find(|(it, _)| it.key == grant.key) {
            Some((_, state)) => state == InvitationState::Open,
            None => grant.clerk.is_none() && list.invited_by(&grant.key).is_none(),
        };
        list.device(revoker.device()).is_some() || is_linked || is_invited
    }
}
