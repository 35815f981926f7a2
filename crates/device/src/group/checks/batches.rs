//! Fetching the attested lists of many members, in batches and at a bounded pace.
//!
//! A batch only gives [verdicts](crate::trust::attested::Verdicts) ahead of the asking. Whoever it has
//! not cleared is looked up alone, and so are those who are too few to fill one.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::DeviceId;
use hawser_protocol::limits::LOOKUP_NAMES;
use hawser_protocol::wire::{Found, Lookup};

use crate::base::event::LookupId;
use crate::context::Scope;
use crate::directory::read_batch;
use crate::trust::roster::Roster;

/// The most that are unanswered at once. Their answers take about 1.5 MB.
const WINDOW: usize = 64;

/// None of this is saved.
#[derive(Debug, Default)]
pub(super) struct Batches {
    asked: BTreeMap<LookupId, (Vec<DeviceId>, Vec<String>)>,
    /// The members that have been put in a batch, each with whether that has been answered.
    members: BTreeMap<DeviceId, bool>,
}

impl Batches {
    pub(super) fn is_inquiring(&self, id: LookupId) -> bool {
        self.asked.contains_key(&id)
    }

    /// Gives up each batch that has a former member, whose list the nodes may never attest.
    pub(super) fn note_epoch(&mut self, roster: &Roster) {
        let is_outdated = |devices: &[DeviceId]| !devices.iter().all(|it| roster.contains(*it));
        for (_, (devices, _)) in self.asked.extract_if(.., |_, it| is_outdated(&it.0)) {
            devices.iter().for_each(|it| _ = self.members.remove(it));
        }
    }

    /// Asks about as many of these members as there is room for. Returns those who need wait for no batch.
    pub(super) fn advance(
        &mut self,
        unchecked: &[DeviceId],
        roster: &Roster,
        cx: &mut Scope,
    ) -> BTreeSet<DeviceId> {
        let is_new = |it: &DeviceId| !self.members.contains_key(it);
        let new = Vec::from_iter(unchecked.iter().copied().filter(is_new));
        let (batches, rest) = new.as_chunks::<LOOKUP_NAMES>();
        for devices in batches.iter().take(WINDOW - self.asked.len()) {
            let peers = devices.iter().filter_map(|it| roster.peer(*it));
            let names = Vec::from_iter(BTreeSet::from_iter(peers.map(|it| it.person)));
            // Any nonce asks for attestations. The true one is drawn as the Lookup is sent.
            let id = cx.inquire(Lookup { names: names.clone(), nonce: 1, ..Lookup::default() });
            self.asked.insert(id, (devices.to_vec(), names));
            self.members.extend(devices.iter().map(|it| (*it, false)));
        }
        let answered = unchecked.iter().filter(|it| self.members.get(it) == Some(&true));
        answered.chain(rest).copied().collect()
    }

    pub(super) fn handle_attested(&mut self, found: &Found, cx: &mut Scope) {
        if let Some((devices, names)) = self.asked.remove(&found.id) {
            read_batch(found, &names, cx.device);
            self.members.extend(devices.into_iter().map(|it| (it, true)));
        }
    }
}
