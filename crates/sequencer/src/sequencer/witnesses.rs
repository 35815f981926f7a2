//! Who may restart a frozen group, and whose word its restart lacks.
//!
//! These join what members have reported with what the directory says of their devices.

use std::collections::BTreeSet;

use hawser_protocol::restart::Fact;
use hawser_protocol::{AccountId, DeviceId};

use crate::state::State;
use crate::state::frozen::FrozenGroup;

/// How many of the devices that a restart waits for are named to its asker, and prompted.
const SHOWN: usize = 16;
/// The most admins whose device lists are read for one request.
const LISTS: usize = 256;
/// How many [items](crate::state::frozen::items) one entry of a list counts as.
const ENTRY_ITEMS: usize = 16;

/// A frozen group, with the directory.
#[derive(Clone, Copy)]
pub(super) struct Witnesses<'a> {
    pub(super) group: &'a FrozenGroup,
    pub(super) state: &'a State,
}

impl Witnesses<'_> {
    /// The first few that have not answered. Those that still can come first, and the rest only if
    /// `has_ended`: they have been revoked, or had enrolled after the backup.
    pub(super) fn missing(self, epoch: u64, has_ended: bool) -> Vec<DeviceId> {
        let (mut valid, mut ended) = (Vec::new(), Vec::new());
        for device in self.group.awaited(epoch) {
            match self.state.active(device) {
                Ok(_) => valid.push(device),
                Err(_) if has_ended && ended.len() < SHOWN => ended.push(device),
                Err(_) => {}
            }
            if valid.len() == SHOWN {
                break;
            }
        }
        valid.into_iter().chain(ended).take(SHOWN).collect()
    }

    /// The valid devices from before the restore that admins have, and that are no witnesses. Any
    /// member may have seated one, unknown to every witness.
    pub(super) fn unlisted(self, epoch: u64) -> Vec<DeviceId> {
        let of = |account: AccountId| {
            let list = self.state.account(account);
            let earlier =
                list.valid_devices().filter(|it| self.state.predates_restore(account, it));
            Vec::from_iter(earlier.map(|it| it.id).filter(|it| self.group.may_await(*it)))
        };
        self.admins(epoch).into_iter().flat_map(of).collect()
    }

    /// What [`Self::unlisted`] and [`Self::is_heir`] cost, beyond a pass over the group.
    pub(super) fn list_items(self) -> usize {
        let entries = |it: AccountId| self.state.directory(it).entries(it).len();
        ENTRY_ITEMS * self.admins(0).into_iter().map(entries).sum::<usize>()
    }

    /// Whether no admin is left who could restart the group, so that this person may. If an admin has
    /// been off-boarded, it is for those whom the operator named.
    pub(super) fn is_heir(self, person: AccountId) -> bool {
        // An ordinary member's word must not do away with an admin, or a liar could take the group.
        let trusts_going = self.group.has_only_admins_word();
        let is_gone = |it: DeviceId| {
            self.state.active(it).is_err()
                || (trusts_going && self.group.going.contains(&Fact::Seat(it).code()))
        };
        if !self.group.admins(0).all(is_gone) {
            return false;
        }
        let closures = self.admins(0).into_iter().filter_map(|it| self.state.account(it).closure());
        let named = closures.flat_map(|it| Vec::from_iter(it.successors())).take(SHOWN);
        let is_member = |it: &AccountId| {
            self.state.account(*it).valid_devices().any(|device| self.group.hears(device.id))
        };
        let named = Vec::from_iter(named.filter(is_member));
        named.is_empty() || named.contains(&person)
    }

    /// In a group with no admins every member is a witness, so each roll counts and no list is needed.
    fn admins(self, epoch: u64) -> BTreeSet<AccountId> {
        let mut accounts = BTreeSet::new();
        if !self.group.has_no_admins() {
            for account in self.group.admins(epoch).filter_map(|it| self.state.person(it)) {
                if accounts.insert(account) && accounts.len() == LISTS {
                    break;
                }
            }
        }
        accounts
    }
}
