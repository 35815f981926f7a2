//! What a majority of the nodes has said of device lists.
//!
//! A captured relay with a dead credential can sign a list in which that credential is alive. So the
//! answer to a Lookup by handle is held back until a majority has signed it, together with a nonce
//! of this device's. And the device adds no other to a group unless such a list has just shown it as valid.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hawser_protocol::limits::DAY_MS;
use hawser_protocol::wire::{Attestation, Federation, Found, Grant, Lookup, NodeCount};
use hawser_protocol::{DeviceId, Trust};

use crate::base::event::LookupId;
use crate::base::rng::DeviceRng;

/// How long a nonce is good for, and then a verdict that a device is valid. A relay can hold true
/// answers back, so twice this bounds how old they are when they are acted on.
const FRESH_MS: u64 = 5 * 60 * 1000;
/// A device that is not valid may be later, if a restore of the relays has lost its enrolment.
const REFUSED_MS: u64 = 5000;

/// The count that a device goes by. One that came with its invitation is dated a day before the grant,
/// whose maker's clock may have been ahead.
pub(crate) fn node_count(federation: &Federation, grant: &Grant) -> NodeCount {
    let mut count = federation.node_count.clone().unwrap_or_default();
    if count.issued_ms == 0 {
        count.issued_ms = grant.issued_ms().saturating_sub(DAY_MS);
    }
    count
}

/// The Lookups that are unanswered. None of this is saved.
#[derive(Debug, Default)]
pub(crate) struct OpenLookups {
    open: BTreeMap<LookupId, Open>,
    /// The keys that are known to be nodes'.
    endorsed: BTreeSet<Bytes>,
}

#[derive(Debug)]
struct Open {
    lookup: Lookup,
    asked_ms: u64,
    /// The id of the Claim that made it, until that is answered and shows whose handle it is of.
    claim: Option<u64>,
    found: Option<Found>,
    /// By key, each with whether it covers `found`, if that has been checked.
    attestations: BTreeMap<Bytes, (Attestation, Option<bool>)>,
}

impl OpenLookups {
    /// The Lookup as it is to be sent. A repeat keeps its nonce, so that slow answers still count.
    /// A range is sent in place of its devices, but the signatures must cover the ids that are kept here.
    pub(crate) fn ask(&mut self, mut lookup: Lookup, rng: &mut DeviceRng, now_ms: u64) -> Lookup {
        self.open.retain(|_, it| it.is_fresh(now_ms));
        let range = lookup.range.take();
        let open = self.open.entry(lookup.id).or_insert_with(|| {
            let nonce = if lookup.needs_majority() { rng.number().max(1) } else { 0 };
            let lookup = Lookup { nonce, ..lookup };
            Open::new(lookup, None, now_ms)
        });
        match range {
            Some(_) => Lookup { devices: Vec::new(), range, ..open.lookup.clone() },
            None => open.lookup.clone(),
        }
    }

    /// The nonce for a Claim, which is also its Lookup's id. A repeat keeps it.
    pub(crate) fn ask_with_claim(
        &mut self,
        claim: u64,
        rng: &mut DeviceRng,
        now_ms: u64,
    ) -> LookupId {
        self.open.retain(|_, it| it.is_fresh(now_ms));
        self.made_by(claim).unwrap_or_else(|| {
            let id = rng.number().max(1);
            self.open.insert(
                id,
                Open::new(Lookup { id, nonce: id, ..Lookup::default() }, Some(claim), now_ms),
            );
            id
        })
    }

    pub(crate) fn made_by(&self, claim: u64) -> Option<LookupId> {
        self.open.iter().find(|(_, it)| it.claim == Some(claim)).map(|(id, _)| *id)
    }

    /// Makes a Claim's Lookup one of this handle, or else ends it.
    pub(crate) fn set_handle(&mut self, id: LookupId, handle: Option<&str>) {
        if let Some((open, handle)) = self.open.remove(&id).zip(handle) {
            let lookup = Lookup { handle: handle.into(), ..open.lookup };
            self.open.insert(id, Open { lookup, claim: None, ..open });
        }
    }

    /// It replaces an earlier answer, as the list may have changed between two nodes' signatures.
    pub(crate) fn handle_found(&mut self, found: Found) {
        if let Some(open) = self.open.get_mut(&found.id) {
            open.attestations.values_mut().for_each(|(_, covers)| *covers = None);
            open.found = Some(found);
        }
    }

    pub(crate) fn handle_attestation(&mut self, attestation: &Attestation, trust: &Trust) {
        let Some(open) = self.open.get_mut(&attestation.id) else { return };
        // Copies, so that keeping them does not keep the whole frame.
        let [key, signature] =
            [&attestation.key, &attestation.signature].map(|it| Bytes::copy_from_slice(it));
        if self.endorsed.contains(&key) || trust.has_endorsed(&key, &attestation.endorsement) {
            self.endorsed.insert(key.clone());
            let kept = Attestation { key: key.clone(), signature, ..Attestation::default() };
            open.attestations.insert(key, (kept, None));
        }
    }

    /// Whether so many nodes have answered a Lookup that is still open, and so not all as they should.
    pub(crate) fn is_disputed(&self, id: LookupId, quorum: usize) -> bool {
        self.open.get(&id).is_some_and(|it| it.found.is_some() && it.attestations.len() >= quorum)
    }

    /// Takes a Lookup's answer, once it needs no further signature.
    pub(crate) fn take(&mut self, id: LookupId, quorum: usize, now_ms: u64) -> Option<Found> {
        let open = self.open.get_mut(&id).filter(|it| it.is_fresh(now_ms) && it.claim.is_none())?;
        let needed = if open.lookup.nonce != 0 { quorum } else { 0 };
        let found = open.found.as_ref()?;
        let checks = open.attestations.values_mut();
        let checks = checks
            .map(|(it, covers)| *covers.get_or_insert_with(|| it.covers(&open.lookup, found)));
        if checks.filter(|covers| *covers).take(needed).count() < needed {
            return None;
        }
        self.open.remove(&id)?.found
    }
}

impl Open {
    fn new(lookup: Lookup, claim: Option<u64>, asked_ms: u64) -> Self {
        Self { lookup, asked_ms, claim, found: None, attestations: BTreeMap::new() }
    }

    fn is_fresh(&self, now_ms: u64) -> bool {
        now_ms.abs_diff(self.asked_ms) < FRESH_MS
    }
}

/// Whether devices are valid, by lists that were attested lately. None of this is saved.
#[derive(Debug, Default)]
pub(crate) struct Verdicts {
    /// By device and handle, each with its time.
    given: BTreeMap<(DeviceId, String), (bool, u64)>,
    pub(crate) never_due: BTreeMap<DeviceId, NeverDue>,
    /// The handles to look up, each with the devices that wait for a verdict.
    pub(crate) wanted: BTreeMap<String, BTreeSet<DeviceId>>,
    /// Whether any has come that a group may be waiting for.
    pub(crate) has_news: bool,
    pruned_ms: u64,
}

/// A valid device whose serial may earn it no seat.
#[derive(Debug)]
pub(crate) struct NeverDue {
    pub(crate) enrolled_ms: u64,
    /// It shares another's invitation. Otherwise another [outranks](hawser_protocol::Account::outranking) it.
    pub(crate) is_linked: bool,
}

impl Verdicts {
    /// Whether a device may be added to a group. If that is not known, its account will be looked up.
    /// So it will if the device has been found valid, and a revocation of it has been heard of since.
    pub(crate) fn ask(
        &mut self,
        device: DeviceId,
        handle: &str,
        is_accused: bool,
        now_ms: u64,
    ) -> Option<bool> {
        let key = (device, handle.to_owned());
        let verdict =
            self.given.get(&key).filter(|it| is_fresh(**it, now_ms) && !(it.0 && is_accused));
        if verdict.is_none() {
            self.wanted.entry(key.1).or_default().insert(key.0);
        }
        verdict.map(|(is_valid, _)| *is_valid)
    }

    /// Whether a device has lately been found valid, under any handle.
    pub(crate) fn has_cleared(&self, device: DeviceId, now_ms: u64) -> bool {
        let mut own = self.given.range((device, String::new())..).take_while(|it| it.0.0 == device);
        own.any(|(_, verdict)| verdict.0 && is_fresh(*verdict, now_ms))
    }

    /// Takes back any verdict that a device is valid.
    pub(crate) fn withdraw(&mut self, device: DeviceId, handle: &str) {
        self.given.entry((device, handle.into())).and_modify(|(is_valid, _)| *is_valid = false);
    }

    pub(crate) fn give(&mut self, device: DeviceId, handle: &str, is_valid: bool, now_ms: u64) {
        if now_ms.abs_diff(self.pruned_ms) >= FRESH_MS {
            self.given.retain(|_, it| is_fresh(*it, now_ms));
            let first =
                |device| self.given.range((device, String::new())..).next().map(|it| it.0.0);
            self.never_due.retain(|device, _| first(*device) == Some(*device));
            self.pruned_ms = now_ms;
        }
        self.given.insert((device, handle.into()), (is_valid, now_ms));
    }
}

fn is_fresh((is_valid, given_ms): (bool, u64), now_ms: u64) -> bool {
    now_ms.abs_diff(given_ms) < if is_valid { FRESH_MS } else { REFUSED_MS }
}
