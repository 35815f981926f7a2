//! Having the nodes attest that most of a large group's members are valid, without fetching their lists.
//!
//! A list would show that a device is valid under the handle that its leaf claims. A majority signs
//! just that, for a page of members at once. The survey only clears members: it leaves every other
//! to be looked up, and so any against whose account this device may know more than the nodes do.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::DeviceId;
use hawser_protocol::wire::{Found, Lookup};

use super::pages::next_pages;
use crate::base::event::{LookupId, Peer};
use crate::context::{Context, Scope};
use crate::trust::roster::Roster;

/// None of this is saved.
#[derive(Debug, Default)]
pub(super) struct Survey {
    /// The last member of the last page so far.
    reached: Option<DeviceId>,
    asked: BTreeMap<LookupId, Vec<Peer>>,
    is_over: bool,
}

impl Survey {
    /// Asks about the next pages that have a member who is not yet `valid`. Returns whether it is over.
    pub(super) fn advance(
        &mut self,
        roster: &Roster,
        valid: &BTreeSet<DeviceId>,
        cx: &mut Scope,
    ) -> bool {
        while self.asked.is_empty() && !self.is_over {
            let pages = next_pages(roster, self.reached, cx);
            self.is_over = pages.is_empty();
            for page in pages {
                self.reached = page.devices.last().copied();
                if page.devices.iter().any(|it| !valid.contains(it)) {
                    let peers = page.devices.iter().filter_map(|it| roster.peer(*it)).collect();
                    let page = Lookup { validity_in: cx.group, ..page };
                    self.asked.insert(cx.inquire(page), peers);
                }
            }
        }
        self.is_over
    }

    pub(super) fn is_inquiring(&self, id: LookupId) -> bool {
        self.asked.contains_key(&id)
    }

    /// Returns the members that an answer clears.
    pub(super) fn handle_attested(&mut self, found: &Found, device: &Context) -> Vec<DeviceId> {
        let Some(mut peers) = self.asked.remove(&found.id) else { return Vec::new() };
        peers.retain(|it| !found.revoked.contains(&it.device));
        if Found::digest_handles(peers.iter().map(|it| &it.person)) != found.handles_digest {
            return Vec::new();
        }
        // An id ends as its account's does.
        let mut accused = device.revoked.lists.partitions();
        accused.extend(device.revoked.devices().map(|it| it.partition()));
        let is_doubted =
            |it: &Peer| accused.contains(&it.device.partition()) || device.revoked.lists.lacks(it);
        peers.into_iter().filter(|it| !is_doubted(it)).map(|it| it.device).collect()
    }
}
