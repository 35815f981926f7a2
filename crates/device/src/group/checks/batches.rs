//! Fetching the attested lists of many members, in batches and at a bounded pace.
//!
//! A batch only gives [verdicts](crate::trust::attested::Verdicts) ahead of the asking. Whoever it has
//! not cleared is looked up alone, and so are those who are too few to fill one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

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
    /// The members whose batch has been answered.
    answered: BTreeSet<DeviceId>,
    /// The unchecked members that are in no batch yet.
    queue: VecDeque<DeviceId>,
    /// The unchecked members that need wait for no batch.
    pub(super) due: Vec<DeviceId>,
}

impl Batches {
    pub(super) fn is_inquiring(&self, id: LookupId) -> bool {
        self.asked.contains_key(&id)
    }

    /// Whether no member is left to check.
    pub(super) fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.asked.is_empty() && self.due.is_empty()
    }

    /// Takes the members that are unchecked in a new epoch. It gives up each batch that has a former
    /// member, whose list the nodes may never attest.
    pub(super) fn note_epoch(
        &mut self,
        unchecked: impl Iterator<Item = DeviceId>,
        roster: &Roster,
    ) {
        self.asked.retain(|_, (devices, _)| devices.iter().all(|it| roster.contains(*it)));
        let asked = BTreeSet::from_iter(self.asked.values().flat_map(|(devices, _)| devices));
        let (due, queue): (Vec<_>, _) =
            unchecked.filter(|it| !asked.contains(it)).partition(|it| self.answered.contains(it));
        (self.due, self.queue) = (due, queue.into());
    }

    /// Asks about as many members as there is room for.
    pub(super) fn advance(&mut self, roster: &Roster, cx: &mut Scope) {
        while self.queue.len() >= LOOKUP_NAMES && self.asked.len() < WINDOW {
            let devices = Vec::from_iter(self.queue.drain(..LOOKUP_NAMES));
            let peers = devices.iter().filter_map(|it| roster.peer(*it));
            let names = Vec::from_iter(BTreeSet::from_iter(peers.map(|it| it.person)));
            // Any nonce asks for attestations. The true one is drawn as the Lookup is sent.
            let id = cx.inquire(Lookup { names: names.clone(), nonce: 1, ..Lookup::default() });
            self.asked.insert(id, (devices, names));
        }
        if self.queue.len() < LOOKUP_NAMES {
            self.due.extend(self.queue.drain(..));
        }
    }

    pub(super) fn handle_attested(&mut self, found: &Found, cx: &mut Scope) {
        if let Some((devices, names)) = self.asked.remove(&found.id) {
            read_batch(found, &names, cx.device);
            self.answered.extend(&devices);
            self.due.extend(devices);
        }
    }
}
