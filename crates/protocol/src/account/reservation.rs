//! What a group must be told of an account, for the right ones of its invitations to be seated there.

use super::{Account, InvitationState, ListedDevice, decode};
use crate::wire::list_entry::Event;
use crate::wire::{DeviceId, Grant, Reservation};

impl Account {
    /// Whether a valid device should have the one seat that a group gives for its grant. A linked
    /// device shares its sponsor's grant, and comes after every earlier device that is valid under it.
    pub fn has_first_claim(&self, device: &ListedDevice) -> bool {
        let mut earlier = self.valid_devices().take_while(|it| it.id != device.id);
        !earlier.any(|it| it.certificate.grant.key == device.certificate.grant.key)
    }

    /// What to commit in adding this person to a group, besides any valid devices. With it, no device
    /// of an invitation that is used is ever due a seat there, nor of one that is cancelled or
    /// expired, unless an earlier one is open.
    ///
    /// `None` if the valid devices say as much, or if no Reservation can do that and seat the person.
    pub fn reservation(&self, time_ms: u64) -> Option<Reservation> {
        let (open, _) = self.open_and_dead(time_ms);
        let Some(spent) = self.last_spent(time_ms) else {
            let grant = open.into_iter().min_by_key(|grant| grant.serial)?;
            return Some(Reservation { grant, is_spent: false });
        };
        let is_useful = match self.valid_devices().map(|it| it.certificate.grant.serial).max() {
            Some(latest) => latest < spent.serial,
            // All invitations of release 0.1.0 have one serial.
            None => open.is_empty() || open.iter().any(|it| it.serial > spent.serial),
        };
        (is_useful && !self.is_closed).then(|| Reservation { grant: spent, is_spent: true })
    }

    /// The latest grant that a Reservation may call spent.
    pub fn last_spent(&self, time_ms: u64) -> Option<Grant> {
        let (open, dead) = self.open_and_dead(time_ms);
        let first_open = open.iter().map(|grant| grant.serial).min();
        let dead = dead.iter().filter(|it| first_open.is_none_or(|open| it.serial < open));
        let used = self.devices.iter().map(|device| &device.certificate.grant);
        used.chain(dead).max_by_key(|grant| grant.serial).cloned()
    }

    /// The registered grants that can still be used, and the rest.
    fn open_and_dead(&self, time_ms: u64) -> (Vec<Grant>, Vec<Grant>) {
        let invited = |entry| match decode(entry).ok()?.event? {
            Event::Invited(grant) => Some(grant),
            _ => None,
        };
        let open = self.invitations(time_ms).filter(|(_, state)| *state == InvitationState::Open);
        let open = Vec::from_iter(open.map(|(invitation, _)| &invitation.key));
        self.entries.iter().filter_map(invited).partition(|it| open.contains(&&it.key))
    }

    /// The account's one valid device, if an invitation has just enrolled it, with what it takes for
    /// that device to be seated once it has published key packages.
    pub fn reservation_for_newcomer(&self) -> Option<(DeviceId, Reservation)> {
        let device = self.valid_devices().next().filter(|it| it.sponsor.is_none())?;
        let (_, earlier) =
            self.entries.split_last().filter(|_| device.position + 1 == self.length())?;
        let reservation = match earlier {
            [] => Reservation { grant: device.certificate.grant.clone(), is_spent: false },
            _ => Self::replay(self.id, earlier).ok()?.reservation(device.enrolled_ms)?,
        };
        Some((device.id, reservation))
    }
}
