//! Who is a contact, by the rule that devices go by: a person, on whichever device.

use std::cmp::Reverse;

use hawser_protocol::limits::PERSON_DEVICES;
use hawser_protocol::{AccountId, DeviceId, GroupId};

use super::State;

impl State {
    /// The clerk who invited this device.
    pub(crate) fn inviter(&self, device: DeviceId) -> Option<AccountId> {
        self.certificate(self.device(device)?).grant.inviter
    }

    /// Whether a device's owner has a place in any of these groups. It adds its work to `lookups`.
    pub(crate) fn is_owner_in_any(
        &self,
        device: DeviceId,
        groups: &[GroupId],
        lookups: &mut usize,
    ) -> bool {
        let Some(owner) = self.person(device).filter(|_| !groups.is_empty()) else { return false };
        let count = groups.len();
        let groups = || groups.iter().filter_map(|id| self.group(*id));
        *lookups += count;
        if groups().any(|it| it.find_seat(device).is_some() || it.places.get(owner).is_some()) {
            return true;
        }
        // A device that has ended holds its owner's place until a member has committed that.
        let account = self.account(owner);
        let mut others = Vec::from_iter(account.devices().iter().filter(|it| it.id != device));
        others.sort_by_key(|it| it.ended.map(|(_, position)| Reverse(position)));
        *lookups += others.len();
        others.iter().take(2 * PERSON_DEVICES).any(|other| {
            *lookups += count;
            groups().any(|it| it.find_seat(other.id).is_some())
        })
    }
}
