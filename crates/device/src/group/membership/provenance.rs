//! Whether a group that the device has joined could be a dead credential's doing.
//!
//! Each member checks those whom it [adds](crate::trust::attested), but a thief with a captured relay can make
//! a group of his own. So a newcomer writes nothing until the nodes have attested its adder, and that
//! one has said in the Welcome that it has made this same check. Failing that, they must attest every member.

use std::collections::BTreeSet;

use hawser_mls::{Extensions, GroupInfo};
use hawser_protocol::DeviceId;
use hawser_protocol::wire::Found;
use serde::{Deserialize, Serialize};

use crate::context::Scope;
use crate::directory::VALIDATIONS;
use crate::group::{Group, Membership};
use crate::store::{LoadError, Part, decode, encode};
use crate::trust::roster::{Roster, peer};

/// In a Welcome, it says that the committer has no such doubt. It is empty.
const CHECKED_EXTENSION: u16 = 0xF0B1;

/// A check that is not over.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(in crate::group) struct Provenance {
    /// The device whose being valid would end it, with its handle.
    adder: Option<(DeviceId, String)>,
    /// The members that have been attested, those that have been refused, and the rest as of an epoch.
    /// The first are saved apart, in pages, as a large group's check can outlast many short runs.
    #[serde(skip)]
    valid: BTreeSet<DeviceId>,
    #[serde(skip)]
    invalid: BTreeSet<DeviceId>,
    #[serde(skip)]
    unchecked: Option<(u64, Vec<DeviceId>)>,
}

impl Provenance {
    /// For a device that has just been added. The GroupInfo is its Welcome's, if that has opened.
    pub(in crate::group) fn new(info: Option<&GroupInfo>, roster: &Roster) -> Box<Self> {
        let info = info.filter(|it| it.extensions.get(CHECKED_EXTENSION).is_some());
        let adder = info.and_then(|it| roster.public().member(it.signer)).map(peer);
        Box::new(Self { adder: adder.map(|it| (it.device, it.person)), ..Self::default() })
    }

    pub(in crate::group) fn save_page(&self, page: u8) -> Option<Vec<u8>> {
        let valid = Vec::from_iter(self.valid.iter().filter(|it| page_of(**it) == page));
        (!valid.is_empty()).then(|| encode(&valid))
    }

    pub(in crate::group) fn load_page(&mut self, bytes: &[u8]) -> Result<(), LoadError> {
        decode(bytes).map(|valid: Vec<DeviceId>| self.valid.extend(valid))
    }

    /// Deletes what it has saved.
    pub(in crate::group) fn end(&self, cx: &mut Scope) {
        cx.touch(Part::Provenance);
        self.valid.iter().for_each(|it| cx.touch(Part::Attested(page_of(*it))));
    }

    pub(in crate::group) fn awaits_adder(&self) -> bool {
        self.adder.is_some()
    }

    pub(in crate::group) fn has_invalid_member(&self) -> bool {
        !self.invalid.is_empty()
    }

    /// Asks for the verdicts that are lacking, and returns whether the check has passed. Only a device
    /// that has something to write looks up every member.
    fn advance(&mut self, roster: &Roster, is_writing: bool, cx: &mut Scope) -> bool {
        match self.adder.as_ref().map(|(device, handle)| cx.device.verdict(*device, handle)) {
            Some(Some(false)) => {
                self.adder = None;
                cx.touch(Part::Provenance);
            }
            Some(verdict) => return verdict.is_some(),
            None => {}
        }
        if !is_writing {
            return false;
        }
        self.unchecked.take_if(|(epoch, _)| *epoch != roster.epoch());
        let (_, unchecked) = self.unchecked.get_or_insert_with(|| {
            self.invalid.retain(|it| roster.contains(*it));
            let members = roster.public().members().map(|it| DeviceId::from(it.id()));
            let others = members.filter(|it| *it != cx.device.id && !self.valid.contains(it));
            (roster.epoch(), others.collect())
        });
        let mut awaited = 0;
        unchecked.retain(|&device| {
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
        unchecked.is_empty()
    }
}

fn page_of(device: DeviceId) -> u8 {
    device.to_bytes()[0]
}

impl Group {
    /// Whether nothing may be encrypted until the nodes have spoken.
    pub(in crate::group) fn awaits_attestation(&self) -> bool {
        self.provenance.is_some() || self.recheck.is_under_way()
    }

    /// Whether it still wants the answer to one of its [inquiries](Scope::inquire).
    pub(crate) fn is_inquiring(&self, id: u64) -> bool {
        self.recheck.lookup() == Some(id)
    }

    pub(crate) fn handle_attested(&mut self, found: &Found, cx: &mut Scope) {
        self.recheck.handle_attested(found, cx);
    }

    /// Brings up to date what is known against the members, before anything is encrypted for them.
    pub(in crate::group) fn check_members(&mut self, cx: &mut Scope) {
        let Membership::Member(member) = &mut self.membership else { return };
        member.revoked.refresh(&member.roster, cx);
        let is_writing = self.outbox.first().is_some()
            || self.escrow.due(cx.device.now_ms).is_some()
            || self.name.deadline().is_some()
            || self.intents.renames().next().is_some();
        member.unlisted.refresh(&member.roster, is_writing, self.feed.cursor, cx);
        self.recheck.advance(&member.roster, is_writing, self.read_ms, cx);
        if let Some(passed) =
            self.provenance.take_if(|it| it.advance(&member.roster, is_writing, cx))
        {
            passed.end(cx);
        }
    }

    /// Whether a member is known to be revoked, or is not known to be its account's.
    pub(in crate::group) fn has_suspect(&self) -> bool {
        let Membership::Member(member) = &self.membership else { return false };
        !(member.revoked.is_empty() && member.unlisted.is_empty())
            || self.provenance.as_ref().is_some_and(|it| it.has_invalid_member())
    }

    /// The extensions that tell newcomers whether this device's check has passed.
    pub(in crate::group) fn mark_checked(&self) -> Extensions {
        match self.provenance {
            None => Extensions::default().with(CHECKED_EXTENSION, Vec::new()),
            Some(_) => Extensions::default(),
        }
    }
}
