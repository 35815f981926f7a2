//! The serials of an account's invitations, and its recovery codes.
//!
//! A group seats a device unasked if its grant's serial exceeds every one that the group has seen of
//! that account. A recovery code is an invitation that is kept for the day when the phone is lost.

use super::{Account, InvitationState, ListedDevice};
use crate::limits::RECOVERY_SERIAL_GAP;
use crate::wire::Grant;

#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub(super) struct Serials {
    /// The highest of any grant in the list.
    highest: u64,
    /// That of the latest recovery code that was used, and the position of that enrolment.
    recovered: u64,
    recovered_at: u64,
}

impl Serials {
    pub(super) fn note(&mut self, grant: &Grant) {
        self.highest = self.highest.max(grant.serial);
    }

    pub(super) fn note_recovery(&mut self, grant: &Grant, position: u64) {
        (self.recovered, self.recovered_at) = (grant.serial, position);
    }

    /// Using a recovery code voids every earlier invitation, and making one voids the last.
    pub(super) fn is_superseded(&self, serial: u64, is_recovery: bool) -> bool {
        serial < if is_recovery { self.highest } else { self.recovered }
    }

    pub(super) fn is_recovered_at(&self, position: u64) -> bool {
        self.recovered_at == position
    }

    pub(super) fn has_replaced(&self, device: &ListedDevice) -> bool {
        device.position < self.recovered_at
    }
}

impl Account {
    /// The serial for an invitation that is made at this time. It exceeds all others but an open
    /// recovery code's, so seating its device spends every dead invitation too.
    pub fn next_serial(&self, time_ms: u64) -> u64 {
        let others = self.invitations(time_ms);
        let others =
            others.filter(|(it, state)| !it.is_recovery || *state != InvitationState::Open);
        let used = self.devices.iter().map(|it| it.certificate.grant.serial);
        others.map(|(it, _)| it.serial).chain(used).max().unwrap_or(0).saturating_add(1)
    }

    /// The serial for a new recovery code.
    pub fn next_recovery_serial(&self) -> u64 {
        self.serials.highest.saturating_add(RECOVERY_SERIAL_GAP)
    }

    /// Whether another invitation has been listed since this unlisted one was numbered. A group
    /// seats one device for each serial. Serial 0 asks for no seat.
    pub fn is_outdated(&self, grant: &Grant) -> bool {
        let is_taken = match grant.recovery {
            true => grant.serial < self.next_recovery_serial(),
            false => grant.serial < self.next_serial(0),
        };
        is_taken
            && grant.serial > 0
            && self.invitation(&grant.key).is_none()
            && !self.has_used(&grant.key)
    }

    /// Whether a device's invitation is earlier than one that another device has used. No group
    /// that has seen the later one seats it unasked.
    pub fn is_passed_over(&self, device: &ListedDevice) -> bool {
        self.outranking(device).any(|it| it.position < device.position)
    }

    /// The devices with later invitations than one that was not linked. Seating any of them spends that
    /// one's, which passes it over too if it has no key packages by then.
    pub fn outranking(&self, device: &ListedDevice) -> impl Iterator<Item = &ListedDevice> {
        let (serial, is_linked) = (device.certificate.grant.serial, device.sponsor.is_some());
        self.devices.iter().filter(move |it| !is_linked && it.certificate.grant.serial > serial)
    }

    /// The valid devices that enrolled before a recovery code was used. [`Self::admit`] leaves
    /// none, but a list from an earlier release may have some. It takes nothing that they sign, relays
    /// turn them away, and any later device revokes them.
    pub fn replaced_devices(&self) -> impl Iterator<Item = &ListedDevice> {
        let earlier = self.devices.iter().take_while(|it| self.serials.has_replaced(it));
        earlier.filter(|it| it.ended.is_none())
    }
}
