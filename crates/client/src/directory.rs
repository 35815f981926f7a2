//! The requests that belong to no group: looking people up, and revoking devices.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::limits::FOUND_DEVICES;
use hawser_protocol::wire::{Found, Lookup, Refusal, Subject};
use hawser_protocol::{Denial, DeviceId, Trust};

use crate::context::Context;
use crate::event::{Event, Listing, LookupId, Peer};
use crate::repeat::Repeat;
use crate::store::Key;

#[derive(Debug, Default)]
pub(crate) struct Directory {
    /// Each with whether it has been sent on this connection.
    lookups: BTreeMap<LookupId, (Lookup, bool)>,
    /// A refusal does not say which device it is about, so these are sent one at a time.
    pub(crate) revocations: BTreeSet<DeviceId>,
    revoking: Option<DeviceId>,
    pub(crate) repeat: Repeat,
}

impl Directory {
    pub(crate) fn is_waiting(&self) -> bool {
        !self.lookups.is_empty() || !self.revocations.is_empty()
    }

    pub(crate) fn look_up(&mut self, person: &str, prefix: bool, cx: &mut Context) -> LookupId {
        let id = cx.chance.number();
        self.lookups.insert(id, (Lookup { id, person: person.into(), prefix }, false));
        id
    }

    pub(crate) fn revoke(&mut self, device: DeviceId, cx: &mut Context) {
        self.revocations.insert(device);
        cx.outlet.touch(Key::Revocations);
    }

    pub(crate) fn rewind(&mut self) {
        self.lookups.values_mut().for_each(|(_, sent)| *sent = false);
        self.revoking = None;
    }

    pub(crate) fn advance(&mut self, cx: &mut Context) {
        for (lookup, sent) in self.lookups.values_mut().filter(|(_, sent)| !sent) {
            *sent = true;
            cx.outlet.request(lookup.clone().into());
        }
        if let (None, Some(device)) = (self.revoking, self.revocations.first()) {
            self.revoking = Some(*device);
            cx.outlet.request(cx.identity.revoke(*device).into());
        }
        if self.is_waiting() {
            cx.arm(&mut self.repeat);
        }
    }

    pub(crate) fn handle_found(&mut self, found: &Found, cx: &mut Context) {
        if let Some((lookup, _)) = self.lookups.remove(&found.id) {
            let devices = peers(found, &lookup.person, lookup.prefix, &cx.trust);
            let result = Ok(Listing { devices, more: found.more });
            self.answered(Event::Found { id: found.id, result }, cx);
        }
    }

    pub(crate) fn handle_revoked(
        &mut self,
        device: DeviceId,
        result: Result<(), Denial>,
        cx: &mut Context,
    ) {
        if self.revocations.remove(&device) {
            self.revoking.take_if(|revoking| *revoking == device);
            cx.outlet.touch(Key::Revocations);
            cx.revoked.extend(result.is_ok().then_some(device));
            self.answered(Event::Revoked { device, result }, cx);
        }
    }

    pub(crate) fn handle_refusal(&mut self, refusal: &Refusal, cx: &mut Context) {
        let (id, denial) = (refusal.number, refusal.reason().because(&refusal.detail));
        if !denial.reason.is_final() {
            cx.put_off(refusal, &mut self.repeat);
        } else if let (Subject::Revoke, Some(device)) = (refusal.subject(), self.revoking) {
            self.handle_revoked(device, Err(denial), cx);
        } else if self.lookups.remove(&id).is_some() {
            self.answered(Event::Found { id, result: Err(denial) }, cx);
        }
    }

    fn answered(&mut self, event: Event, cx: &mut Context) {
        self.repeat.progress();
        cx.outlet.event(event);
    }
}

/// The devices in an answer whose certificates are sound, and name someone who was asked for.
pub(crate) fn peers(found: &Found, person: &str, prefix: bool, trust: &Trust) -> Vec<Peer> {
    let sound = found.certificates.iter().take(FOUND_DEVICES);
    let sound = sound.filter_map(|encoded| trust.verify(encoded.clone()).ok());
    sound
        .map(|certificate| Peer { device: certificate.device(), person: certificate.grant.person })
        .filter(|peer| peer.person == person || (prefix && peer.person.starts_with(person)))
        .collect()
}
