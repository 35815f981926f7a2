//! Looking people up.

use std::collections::BTreeMap;

use hawser_protocol::Account;
use hawser_protocol::limits::FOUND_ACCOUNTS;
use hawser_protocol::wire::{Found, Lookup, Refusal};

use crate::context::Context;
use crate::event::{Event, Listing, LookupId, Peer};
use crate::repeat::Repeat;

#[derive(Debug, Default)]
pub(crate) struct Directory {
    /// Each with whether it has been sent on this connection.
    lookups: BTreeMap<LookupId, (Lookup, bool)>,
    pub(crate) repeat: Repeat,
}

impl Directory {
    pub(crate) fn is_waiting(&self) -> bool {
        !self.lookups.is_empty()
    }

    pub(crate) fn look_up(&mut self, handle: &str, prefix: bool, cx: &mut Context) -> LookupId {
        let id = cx.chance.number();
        self.lookups.insert(id, (Lookup { id, handle: handle.into(), prefix }, false));
        id
    }

    pub(crate) fn rewind(&mut self) {
        self.lookups.values_mut().for_each(|(_, sent)| *sent = false);
    }

    pub(crate) fn advance(&mut self, cx: &mut Context) {
        for (lookup, sent) in self.lookups.values_mut().filter(|(_, sent)| !sent) {
            *sent = true;
            cx.outlet.request(lookup.clone().into());
        }
        if self.is_waiting() {
            cx.arm(&mut self.repeat);
        }
    }

    pub(crate) fn handle_found(&mut self, found: &Found, cx: &mut Context) {
        if let Some((lookup, _)) = self.lookups.remove(&found.id) {
            let result = Ok(listing(found, &lookup.handle, lookup.prefix, cx));
            self.answered(Event::Found { id: found.id, result }, cx);
        }
    }

    pub(crate) fn handle_refusal(&mut self, refusal: &Refusal, cx: &mut Context) {
        let (id, denial) = (refusal.number, refusal.reason().because(&refusal.detail));
        if !denial.reason.is_final() {
            cx.put_off(refusal, &mut self.repeat);
        } else if self.lookups.remove(&id).is_some() {
            self.answered(Event::Found { id, result: Err(denial) }, cx);
        }
    }

    fn answered(&mut self, event: Event, cx: &mut Context) {
        self.repeat.progress();
        cx.outlet.event(event);
    }
}

/// The valid devices of the accounts in an answer that were asked for, and whose lists are sound.
///
/// A list is not sound if it lacks a revocation that this device knows of: its revoked device could
/// have signed anything from there on.
pub(crate) fn listing(found: &Found, handle: &str, prefix: bool, cx: &mut Context) -> Listing {
    let lists = found.lists.iter().take(if prefix { FOUND_ACCOUNTS } else { 1 });
    let mut accounts =
        Vec::from_iter(lists.filter_map(|list| Account::verify(list, &cx.trust).ok()));
    accounts.retain(|it| it.handle() == handle || (prefix && it.handle().starts_with(handle)));
    accounts.retain(|it| !it.valid_devices().any(|device| cx.revoked.contains(&device.id)));
    // A search shows many accounts that the user has nothing to do with.
    if !prefix {
        accounts.iter().for_each(|list| cx.revoked.learn_from(list, 0, &mut cx.outlet));
    }
    accounts.sort_by(|one, two| one.handle().cmp(two.handle()));
    let devices = accounts.iter().flat_map(Account::valid_devices);
    let named = accounts.iter().filter(|account| !account.display_name().is_empty());
    Listing {
        devices: devices.map(|device| Peer::from(device.certificate.clone())).collect(),
        display_names: named.map(|it| (it.id(), it.display_name().into())).collect(),
        more: found.more,
    }
}
