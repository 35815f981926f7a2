//! What a group stores of one account's place. `proto/README.md` gives the encoding.

use hawser_mls::Member;

use crate::limits::HANDLE_BYTES;
use crate::wire::{AccountId, Certificate, DeviceId, Grant};

/// The fields are those of a [`Place`](super::Place).
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Entry {
    pub(super) since: u64,
    pub(super) next_serial: u64,
    pub(super) adder: Option<(DeviceId, AccountId)>,
    pub(super) handle: String,
}

impl Entry {
    pub(super) fn implied_by(leaf: &Member) -> Self {
        let Grant { handle, serial, .. } = Certificate::of(leaf).grant;
        Self { since: leaf.since().0, next_serial: serial.saturating_add(1), adder: None, handle }
    }

    /// What two of one account say together.
    pub(super) fn merge(self, other: Self) -> Self {
        let next_serial = self.next_serial.max(other.next_serial);
        Self { since: self.since.min(other.since), next_serial, ..other }
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let (device, account) = self.adder.unwrap_or_default();
        let numbers = [self.since, self.next_serial].map(u64::to_be_bytes);
        let adder = [device.to_bytes(), account.to_bytes()];
        [numbers.as_flattened(), adder.as_flattened(), self.handle.as_bytes()].concat()
    }

    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        let (since, rest) = bytes.split_first_chunk()?;
        let (next_serial, rest) = rest.split_first_chunk()?;
        let (device, rest) = rest.split_first_chunk()?;
        let (account, handle) = rest.split_first_chunk()?;
        let adder = (DeviceId::from_bytes(*device), AccountId::from_bytes(*account));
        let is_plain = |it: &&str| it.len() <= HANDLE_BYTES && !it.chars().any(char::is_control);
        Some(Self {
            since: u64::from_be_bytes(*since),
            next_serial: u64::from_be_bytes(*next_serial),
            adder: (adder != Default::default()).then_some(adder),
            handle: str::from_utf8(handle).ok().filter(is_plain)?.into(),
        })
    }
}
