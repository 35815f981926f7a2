//! What a member has seen of each seat, by which a relay that replays or drops things is caught.

use std::collections::HashMap;

use foldhash::fast::RandomState;
use hawser_protocol::DeviceId;
use serde::{Deserialize, Serialize};

use crate::base::event::{Peer, RelayMisbehaviour};
use crate::context::Scope;
use crate::store::{LoadError, Part, decode, encode};
use crate::trust::roster::Verdict;

#[derive(Debug, Default, Serialize, Deserialize)]
struct Sender {
    /// The last of its sequence numbers that was seen, if any was.
    last: Option<u64>,
    /// Whether messages of its may have been missed since, in a gap.
    missed: bool,
    /// The epoch that began its seat, or 0 if that was not seen.
    seated: u64,
    /// The epoch that began its account's place, or 0 likewise. Where release 0.1.0 swapped a person's
    /// devices, that is earlier than the roll says.
    account_seated: u64,
    /// Whether a message of its has proved authentic.
    heard: bool,
}

/// A device that sat in the group before this one is listed only once it has been heard.
#[derive(Debug, Default)]
pub(in crate::group) struct Senders(HashMap<DeviceId, Sender, RandomState>);

impl Senders {
    /// Whether this number has been heard, or passed.
    pub(in crate::group) fn replay(
        &self,
        sender: DeviceId,
        sequence: u64,
    ) -> Option<RelayMisbehaviour> {
        let last = self.0.get(&sender).and_then(|known| known.last).unwrap_or(0);
        (sequence <= last).then_some(RelayMisbehaviour::Replayed { sender, sequence })
    }

    /// Notes an authentic message that is no replay.
    pub(in crate::group) fn hear(
        &mut self,
        sender: DeviceId,
        sequence: u64,
        cx: &mut Scope,
    ) -> Option<RelayMisbehaviour> {
        let known = self.0.entry(sender).or_default();
        known.heard = true;
        let missing = known.last.replace(sequence).map_or(0, |last| sequence - last - 1);
        let was_counted = !std::mem::take(&mut known.missed);
        cx.touch(Part::Sender(sender));
        (was_counted && missing > 0)
            .then_some(RelayMisbehaviour::SkippedMessages { sender, missing })
    }

    /// Notes an authentic message that was read later than its place in the log.
    pub(in crate::group) fn hear_late(&mut self, sender: DeviceId, sequence: u64, cx: &mut Scope) {
        let known = self.0.entry(sender).or_default();
        // Later ones may have been passed over meanwhile, which could not be counted.
        known.missed |= known.last < Some(sequence);
        (known.last, known.heard) = (known.last.max(Some(sequence)), true);
        cx.touch(Part::Sender(sender));
    }

    /// Notes a message that could not be read, and so rests on the relay's word alone.
    pub(in crate::group) fn pass_over(&mut self, sender: DeviceId, sequence: u64, cx: &mut Scope) {
        let is_next = |known: &&mut Sender| {
            known.last.is_some_and(|last| last.checked_add(1) == Some(sequence))
        };
        if let Some(known) = self.0.get_mut(&sender).filter(is_next) {
            known.last = Some(sequence);
            cx.touch(Part::Sender(sender));
        }
    }

    /// The same for one that may be read later. The count stops at a skipped number.
    pub(in crate::group) fn await_keys(
        &mut self,
        sender: DeviceId,
        sequence: u64,
        cx: &mut Scope,
    ) -> Option<RelayMisbehaviour> {
        self.pass_over(sender, sequence, cx);
        let last = self.0.get(&sender).filter(|known| !known.missed)?.last?;
        let missing = sequence.checked_sub(last)?.checked_sub(1)?;
        self.miss(sender, cx);
        Some(RelayMisbehaviour::SkippedMessages { sender, missing })
    }

    /// Whether one of its numbers is known, so that a missing message would show.
    pub(in crate::group) fn is_counted(&self, device: DeviceId) -> bool {
        self.0.get(&device).is_some_and(|known| known.last.is_some())
    }

    /// Whether it is known that none of its messages has been missed since the last that was read.
    pub(in crate::group) fn is_in_step(&self, device: DeviceId) -> bool {
        self.0.get(&device).is_some_and(|known| !known.missed)
    }

    pub(in crate::group) fn has_spoken(&self, device: DeviceId) -> bool {
        self.0.get(&device).is_some_and(|known| known.heard)
    }

    /// Whether a Removal that was signed in this epoch is known to be for an earlier seat.
    pub(in crate::group) fn has_outlived(&self, device: DeviceId, epoch: u64) -> bool {
        self.seated(device) > epoch
    }

    /// The epoch that began a device's seat, or 0 if that was not seen.
    pub(in crate::group) fn seated(&self, device: DeviceId) -> u64 {
        self.0.get(&device).map_or(0, |known| known.seated)
    }

    /// Whether this device's account is known to have left the group since this epoch.
    pub(in crate::group) fn account_has_outlived(&self, device: DeviceId, epoch: u64) -> bool {
        self.0.get(&device).is_some_and(|known| known.account_seated > epoch)
    }

    /// A seat's numbers begin and end with it.
    pub(in crate::group) fn note(&mut self, verdict: &Verdict, cx: &mut Scope) {
        let (change, epoch) = (&verdict.change, verdict.next.epoch());
        for device in &change.removed {
            if self.0.remove(device).is_some() {
                cx.touch(Part::Sender(*device));
            }
        }
        for Peer { device, account, .. } in &change.newcomers {
            self.seat(*device, epoch, *verdict.places.get(account).unwrap_or(&epoch), cx);
        }
    }

    pub(in crate::group) fn seat(
        &mut self,
        device: DeviceId,
        seated: u64,
        account_seated: u64,
        cx: &mut Scope,
    ) {
        let sender = Sender { last: Some(0), seated, account_seated, ..Sender::default() };
        self.0.insert(device, sender);
        cx.touch(Part::Sender(device));
    }

    /// Notes a message for an epoch that the device has no keys for.
    pub(in crate::group) fn miss(&mut self, sender: DeviceId, cx: &mut Scope) {
        if self.0.get_mut(&sender).is_some_and(|it| !std::mem::replace(&mut it.missed, true)) {
            cx.touch(Part::Sender(sender));
        }
    }

    /// Records have been skipped, which may have been anyone's messages.
    pub(in crate::group) fn lose_count(&mut self, cx: &mut Scope) {
        for (device, known) in &mut self.0 {
            if !std::mem::replace(&mut known.missed, true) {
                cx.touch(Part::Sender(*device));
            }
        }
    }

    pub(in crate::group) fn clear(&mut self, cx: &mut Scope) {
        std::mem::take(&mut self.0).into_keys().for_each(|device| cx.touch(Part::Sender(device)));
    }

    pub(in crate::group) fn save(&self, device: DeviceId) -> Option<Vec<u8>> {
        self.0.get(&device).map(encode)
    }

    pub(in crate::group) fn load(
        &mut self,
        device: DeviceId,
        value: &[u8],
    ) -> Result<(), LoadError> {
        decode(value).map(|sender| _ = self.0.insert(device, sender))
    }
}
