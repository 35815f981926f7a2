//! The revoked devices that this one knows of, from whatever source.
//!
//! The device encrypts nothing in a group while one of them is a member, adds none of them, and
//! believes no device list that shows one as valid. So it does not rely on the relay to act on them.
//! It also [gives back](crate::directory::lost_revocations) those that the relays may have lost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hawser_protocol::limits::DAY_MS;
use hawser_protocol::wire::Revocation;
use hawser_protocol::{Account, AccountId, DeviceId};
use serde::{Deserialize, Serialize};

use crate::store::output::DurableOutput;
use crate::store::{Key, LoadError, decode, encode};
use crate::trust::lists::{Fork, SeenLists};

/// Beyond this many, those that were learnt first are forgotten.
const KEPT: usize = 1024;
/// But a restore could still lose a recent one, so there is room for twice the largest group of those.
const RECENT_KEPT: usize = 16_384;
const RECENT_MS: u64 = 90 * DAY_MS;

#[derive(Debug, Serialize, Deserialize)]
struct Known {
    /// Counts them in the order in which they were learnt.
    number: u64,
    /// Absent if this device asked for it, and the relay has answered without proof.
    evidence: Option<Revocation>,
    /// Whether this device has asked for it. Evidence does not show that a list has taken it.
    was_asked_for: bool,
    /// When it was first learnt, by the log's time, or 0 until the first connection after an upgrade.
    learnt_ms: u64,
    /// The end of the latest loss since which the relays are known to have had it.
    outlasts_ms: u64,
    /// Whether they have lost entries that may have included it.
    was_at_risk: bool,
}

impl Known {
    fn is_recent(&self, log_ms: u64) -> bool {
        log_ms < self.learnt_ms.saturating_add(RECENT_MS)
    }

    fn account(&self) -> Option<AccountId> {
        Some(self.evidence.as_ref()?.amendment.as_ref()?.account)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Revocations {
    /// The devices whose revocation has been asked for, and not answered.
    pub(crate) asked: BTreeSet<DeviceId>,
    known: BTreeMap<DeviceId, Known>,
    by_number: BTreeMap<u64, DeviceId>,
    /// These are not saved, as no group holds its messages for them after a restart.
    acquitted: BTreeSet<DeviceId>,
    /// The number of the latest. It changes whenever the set does.
    latest: u64,
    pub(crate) lists: SeenLists,
    /// The end of the relays' latest loss of entries, or 0.
    lost_until_ms: u64,
    /// Whether this device has proved a later one, which they have yet to tell of.
    has_proved_loss: bool,
    /// Those to send again, until the directory takes them.
    pub(crate) to_send_back: BTreeSet<DeviceId>,
}

impl Revocations {
    pub(crate) fn contains(&self, device: &DeviceId) -> bool {
        self.known.contains_key(device)
    }

    pub(crate) fn devices(&self) -> impl ExactSizeIterator<Item = DeviceId> {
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
        log_ms: u64,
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
        let known = Known {
            number: self.latest,
            evidence,
            was_asked_for,
            learnt_ms: log_ms,
            outlasts_ms: self.lost_until_ms,
            was_at_risk: false,
        };
        self.insert(device, known);
        output.touch(Key::Revocation(device));
        while self.known.len() > KEPT
            && let Some((_, &oldest)) = self.by_number.first_key_value()
            && (self.known.len() > RECENT_KEPT || !self.known[&oldest].is_recent(log_ms))
        {
            self.forget(oldest, output);
        }
    }

    fn insert(&mut self, device: DeviceId, known: Known) {
        let number = known.number;
        self.known.insert(device, known).inspect(|old| _ = self.by_number.remove(&old.number));
        self.by_number.insert(number, device);
    }

    fn forget(&mut self, device: DeviceId, output: &mut DurableOutput) {
        self.known.remove(&device).inspect(|it| _ = self.by_number.remove(&it.number));
        output.touch(Key::Revocation(device));
    }

    /// Takes a Ready's time, and its span of lost entries.
    pub(crate) fn handle_ready(
        &mut self,
        log_ms: u64,
        lost: Range<u64>,
        output: &mut DurableOutput,
    ) {
        self.lost_until_ms = lost.end;
        for (device, known) in &mut self.known {
            let before = (known.learnt_ms, known.was_at_risk);
            if known.learnt_ms == 0 {
                known.learnt_ms = log_ms;
            }
            if known.outlasts_ms < lost.end && known.learnt_ms >= lost.start {
                known.was_at_risk = true;
                self.to_send_back.insert(*device);
            }
            if before != (known.learnt_ms, known.was_at_risk) {
                output.touch(Key::Revocation(*device));
            }
            known.account().filter(|_| known.was_at_risk).inspect(|it| self.lists.doubt(*it));
        }
    }

    /// The end of the latest loss that the relays have told of, or 0.
    pub(crate) fn lost_until_ms(&self) -> u64 {
        self.lost_until_ms
    }

    /// The relays lack a record of this time.
    pub(crate) fn note_lost_record(&mut self, time_ms: u64) {
        if self.lost_until_ms < time_ms && !std::mem::replace(&mut self.has_proved_loss, true) {
            self.known.values().filter_map(Known::account).for_each(|it| self.lists.doubt(it));
        }
    }

    /// The relays have it again, or never will.
    pub(crate) fn note_sent_back(&mut self, device: DeviceId, output: &mut DurableOutput) {
        if let Some(known) = self.known.get_mut(&device) {
            known.outlasts_ms = self.lost_until_ms;
            output.touch(Key::Revocation(device));
        }
    }

    /// Holds a list against all that is known, and remembers none of it.
    pub(crate) fn judge(&mut self, list: &Account) -> Fork {
        self.lists.judge(list, &self.late_links(list))
    }

    /// The devices that a revoked one has linked since this one learnt of that. Clocks differ a little,
    /// so this goes by time only where the list may have been without that revocation.
    fn late_links(&self, list: &Account) -> BTreeSet<DeviceId> {
        let is_late = |sponsor: DeviceId, enrolled_ms: u64| {
            let known = self.known.get(&sponsor).filter(|it| it.learnt_ms > 0)?;
            let amendment = known.evidence.as_ref()?.amendment.as_ref();
            let is_rewritten = known.was_at_risk
                || self.has_proved_loss
                || list.revocation(sponsor).is_none_or(|it| it.amendment.as_ref() != amendment);
            Some(is_rewritten && enrolled_ms > known.learnt_ms)
        };
        let late = list.devices().iter().filter(|device| {
            device.sponsor.and_then(|it| is_late(it, device.enrolled_ms)).unwrap_or(false)
        });
        late.map(|it| it.id).collect()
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
                self.forget(device, output);
                self.acquitted.insert(device);
                self.latest += 1;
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
        log_ms: u64,
        output: &mut DurableOutput,
    ) -> Fork {
        // A list that was cut before a revocation would make honest devices look like a thief's.
        let fork = match is_attested || !self.lists.has_new_revocation(list) {
            true => self.lists.take(list, &self.late_links(list), output),
            false => self.judge(list),
        };
        let ended = list.devices().iter().filter(|it| it.ended.is_some_and(|(_, at)| at >= from));
        for revocation in ended.filter_map(|device| list.revocation(device.id)) {
            if revocation.amendment.is_some() && !fork.victims.contains(&revocation.device) {
                self.learn(revocation.device, Some(revocation), log_ms, output);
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
        self.insert(device, known);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TODAY_MS: u64 = 20_000 * DAY_MS;

    fn learn(revocations: &mut Revocations, numbers: Range<usize>, log_ms: u64) {
        for number in numbers {
            let device = DeviceId { high: number as u64, low: 0 };
            let evidence = Revocation { device, ..Revocation::default() };
            revocations.learn(device, Some(evidence), log_ms, &mut DurableOutput::default());
        }
    }

    /// Bug TR2.
    #[test]
    fn all_of_a_large_off_boarding_is_given_back() {
        let mut revocations = Revocations::default();
        learn(&mut revocations, 0..8000, TODAY_MS);
        let (lost, output) = (TODAY_MS - DAY_MS..TODAY_MS + 1, &mut DurableOutput::default());
        revocations.handle_ready(TODAY_MS + 1, lost, output);
        assert_eq!(revocations.to_send_back.len(), 8000);
    }

    #[test]
    fn the_earliest_are_forgotten_once_they_are_old_or_very_many() {
        let mut revocations = Revocations::default();
        let kept = |it: &Revocations| (it.devices().next().unwrap().high, it.devices().len());
        learn(&mut revocations, 0..RECENT_KEPT + 5, TODAY_MS);
        assert_eq!(kept(&revocations), (5, RECENT_KEPT));
        learn(&mut revocations, RECENT_KEPT + 5..RECENT_KEPT + 6, TODAY_MS + RECENT_MS);
        assert_eq!(kept(&revocations), ((RECENT_KEPT + 6 - KEPT) as u64, KEPT));
    }
}
