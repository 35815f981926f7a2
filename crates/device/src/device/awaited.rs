//! The groups that owe this device a seat, and in which no member has yet been online to give it.

use hawser_protocol::GroupId;
use hawser_protocol::limits::{AWAITED_GROUPS, HANDLE_BYTES};
use hawser_protocol::wire::Awaited;

use super::Device;
use crate::group::Status;

impl Device {
    /// The groups that its owner belongs to, and that wait for a member to connect and add this device.
    /// That is the word of the last relay that it reached, which does not know their names.
    pub fn awaited_groups(&self) -> &Awaited {
        &self.awaited
    }

    pub(super) fn handle_awaited(&mut self, mut awaited: Awaited) {
        awaited.groups.truncate(AWAITED_GROUPS);
        awaited.groups.retain(|it| !self.is_seated_in(it.group) && !it.group.is_own_channel());
        let is_handle = |it: &str| it.len() <= HANDLE_BYTES && !it.contains(char::is_control);
        let adders = awaited.groups.iter_mut().map(|it| &mut it.adder);
        adders.filter(|it| !is_handle(it)).for_each(String::clear);
        self.awaited = awaited;
    }

    fn is_seated_in(&self, id: GroupId) -> bool {
        self.group(id).is_some_and(|it| it.status() != Status::Removed)
    }
}
