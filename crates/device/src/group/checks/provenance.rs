//! Whether a group that the device has joined could be a dead credential's doing.
//!
//! Each member checks those whom it [adds](crate::trust::attested), but a thief with a captured relay can make
//! a group of his own. So a newcomer writes nothing until the nodes have attested its adder, and that
//! one has said in the Welcome that it has made this same check. Any member that says so in a later
//! commit will do as well, and is called a *voucher*. Failing both, the nodes must attest every member.

use std::collections::BTreeSet;

use hawser_mls::{Extensions, GroupInfo};
use hawser_protocol::DeviceId;
use hawser_protocol::wire::{CheckNote, Message};
use serde::{Deserialize, Serialize};

use super::batches::Batches;
use crate::context::Scope;
use crate::directory::VALIDATIONS;
use crate::store::{LoadError, Part, decode, encode};
use crate::trust::roster::{Roster, Verdict, peer};

/// In a Welcome, it says that the committer has no such doubt. It is empty.
pub(super) const CHECKED_EXTENSION: u16 = 0xF0B1;
/// How many vouchers are kept, in case some have ended.
const VOUCHERS: usize = 4;

/// What says the same in the authenticated data of a commit whose Welcome would have these extensions.
pub(in crate::group) fn check_note(welcome: &Extensions) -> Vec<u8> {
    CheckNote { is_checked: welcome.get(CHECKED_EXTENSION).is_some() }.encode_to_vec()
}

/// Whom the nodes attested, to end a check.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Passed {
    Adder,
    Voucher,
    Everyone,
}

/// A check that is not over.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Provenance {
    /// The device whose being valid would end it, with its handle.
    adder: Option<(DeviceId, String)>,
    /// Who signed the Entry. While that one is seated and not attested, no voucher counts.
    #[serde(skip)]
    signer: Option<DeviceId>,
    /// The first vouchers and the latest, with their handles. They are saved apart, with the signer.
    #[serde(skip)]
    vouchers: Vec<(DeviceId, String)>,
    /// The members that have been attested, those that have been refused, and the rest as of an epoch.
    /// The first are saved apart, in pages, as a large group's check can outlast many short runs.
    #[serde(skip)]
    valid: BTreeSet<DeviceId>,
    #[serde(skip)]
    invalid: BTreeSet<DeviceId>,
    #[serde(skip)]
    epoch: Option<u64>,
    #[serde(skip)]
    pub(super) batches: Batches,
}

impl Provenance {
    /// For a device that has just been added. The GroupInfo is its Welcome's, if that has opened.
    pub(super) fn new(
        info: Option<&GroupInfo>,
        signer: Option<DeviceId>,
        roster: &Roster,
    ) -> Box<Self> {
        let info = info.filter(|it| it.extensions.get(CHECKED_EXTENSION).is_some());
        let adder = info.and_then(|it| roster.public().member(it.signer)).map(peer);
        Box::new(Self { adder: adder.map(|it| (it.device, it.person)), signer, ..Self::default() })
    }

    /// A commit is signed over the tree that it changes, so its author speaks of this very group.
    pub(super) fn note_commit(&mut self, verdict: &Verdict, cx: &mut Scope) {
        let note = CheckNote::decode(verdict.commit.authenticated_data()).unwrap_or_default();
        if let Some(author) = verdict.next.peer(verdict.change.committer)
            && note.is_checked
            && self.vouchers.iter().all(|(device, _)| *device != author.device)
        {
            self.vouchers.truncate(VOUCHERS - 1);
            self.vouchers.push((author.device, author.person));
            cx.touch(Part::Vouchers);
        }
    }

    pub(super) fn save_vouchers(&self) -> Vec<u8> {
        encode(&(self.signer, &self.vouchers))
    }

    pub(super) fn load_vouchers(&mut self, bytes: &[u8]) -> Result<(), LoadError> {
        decode(bytes).map(|saved| (self.signer, self.vouchers) = saved)
    }

    pub(super) fn save_page(&self, page: u8) -> Option<Vec<u8>> {
        let valid = Vec::from_iter(self.valid.iter().filter(|it| page_of(**it) == page));
        (!valid.is_empty()).then(|| encode(&valid))
    }

    pub(super) fn load_page(&mut self, bytes: &[u8]) -> Result<(), LoadError> {
        decode(bytes).map(|valid: Vec<DeviceId>| self.valid.extend(valid))
    }

    /// Deletes what it has saved.
    pub(super) fn end(&self, cx: &mut Scope) {
        cx.touch(Part::Provenance);
        cx.touch(Part::Vouchers);
        self.valid.iter().for_each(|it| cx.touch(Part::Attested(page_of(*it))));
    }

    pub(super) fn awaits_adder(&self) -> bool {
        self.adder.is_some()
    }

    pub(super) fn has_invalid_member(&self) -> bool {
        !self.invalid.is_empty()
    }

    /// Asks for the verdicts that are lacking, and says if the check has passed. Only a device
    /// that has something to write looks up every member.
    pub(super) fn advance(
        &mut self,
        roster: &Roster,
        is_writing: bool,
        cx: &mut Scope,
    ) -> Option<Passed> {
        match self.adder.as_ref().map(|(device, handle)| cx.device.verdict(*device, handle)) {
            Some(Some(false)) => {
                self.adder = None;
                cx.touch(Part::Provenance);
            }
            Some(verdict) => return verdict.map(|_| Passed::Adder),
            None => {}
        }
        self.invalid.retain(|it| roster.contains(*it));
        if self.invalid.is_empty() && self.is_vouched_for(roster, cx)? {
            return Some(Passed::Voucher);
        }
        (is_writing && self.check_all(roster, cx)).then_some(Passed::Everyone)
    }

    /// Whether any voucher is valid, or `None` while the nodes are being asked.
    fn is_vouched_for(&mut self, roster: &Roster, cx: &mut Scope) -> Option<bool> {
        let signer =
            self.signer.filter(|_| !self.vouchers.is_empty()).and_then(|it| roster.peer(it));
        if let Some(signer) = signer
            && !cx.device.verdict(signer.device, &signer.person)?
        {
            self.invalid.insert(signer.device);
            return Some(false);
        }
        while let Some((device, handle)) = self.vouchers.first() {
            if cx.device.verdict(*device, handle)? {
                return Some(true);
            }
            self.vouchers.remove(0);
            cx.touch(Part::Vouchers);
        }
        Some(false)
    }

    fn check_all(&mut self, roster: &Roster, cx: &mut Scope) -> bool {
        if self.epoch.replace(roster.epoch()) != Some(roster.epoch()) {
            let members = roster.public().members().map(|it| DeviceId::from(it.id()));
            let others = members.filter(|it| *it != cx.device.id && !self.valid.contains(it));
            self.batches.note_epoch(others, roster);
        }
        self.batches.advance(roster, cx);
        let mut awaited = 0;
        self.batches.due.retain(|&device| {
            let member = (awaited < VALIDATIONS).then(|| roster.peer(device)).flatten();
            match member.and_then(|it| cx.device.verdict(device, &it.person)) {
                Some(true) => {
                    self.valid.insert(device);
                    self.invalid.remove(&device);
                    cx.touch(Part::Attested(page_of(device)));
                }
                Some(false) => _ = self.invalid.insert(device),
                None => awaited += 1,
            }
            !self.valid.contains(&device)
        });
        self.batches.is_empty()
    }
}

fn page_of(device: DeviceId) -> u8 {
    device.to_bytes()[0]
}
