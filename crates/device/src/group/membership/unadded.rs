//! Those whom this device meant to carry into the group that it has restarted, and who are not in it.
//!
//! A restart adds devices, and not people, so that it seats none that had gone. Somebody whose devices
//! have all ended since keeps her place all the same. She is added by name, if the nodes attest that
//! the name is still that account's, and that no device of it is from before the restore.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::wire::{Found, Lookup};
use hawser_protocol::{Account, AccountId};
use serde::{Deserialize, Serialize};

use crate::base::peer::Person;
use crate::context::Scope;
use crate::store::Part;
use crate::trust::roster::Roster;

/// The most Lookups that are unanswered at once.
const OPEN: usize = 64;

#[derive(Serialize, Deserialize)]
pub(in crate::group) struct Unadded {
    /// No epoch up to this one has had any of them.
    people: Vec<Person>,
    epoch: u64,
    stage: Stage,
    /// Those who have been looked up, those that are unanswered, and those who may be added.
    #[serde(skip)]
    asked: BTreeSet<AccountId>,
    #[serde(skip)]
    open: BTreeMap<u64, AccountId>,
    #[serde(skip)]
    fit: BTreeSet<AccountId>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Stage {
    ByDevice,
    ByName,
    Ended,
}

impl Unadded {
    pub(in crate::group) fn new(people: Vec<Person>) -> Self {
        let (epoch, asked, open, fit) = Default::default();
        Self { people, epoch, stage: Stage::ByDevice, asked, open, fit }
    }

    /// Their handles, once nothing more will be tried.
    pub(in crate::group) fn handles(&self) -> Option<Vec<String>> {
        let handles = self.people.iter().map(|it| it.person.clone());
        (self.stage == Stage::Ended).then(|| handles.collect())
    }

    pub(in crate::group) fn is_pending(&self) -> bool {
        self.stage != Stage::Ended
    }

    pub(in crate::group) fn is_empty(&self) -> bool {
        self.people.is_empty()
    }

    /// Must see every epoch, so that nobody is added again who has come and gone.
    pub(in crate::group) fn note_epoch(&mut self, roster: &Roster, cx: &mut Scope) {
        if roster.epoch() > self.epoch + 1 {
            self.stage = Stage::Ended;
        }
        self.epoch = roster.epoch();
        self.people.retain(|it| !roster.roll().contains(it.account));
        cx.touch(Part::Unadded);
    }

    /// Goes on, now that the group has no intent. Returns those who are to be added by name.
    pub(in crate::group) fn advance(&mut self, roster: &Roster, cx: &mut Scope) -> Vec<String> {
        if roster.epoch() != self.epoch {
            self.note_epoch(roster, cx);
        }
        if self.stage == Stage::ByDevice {
            let unasked = self.people.iter().filter(|it| self.asked.insert(it.account));
            for it in unasked.take(OPEN - self.open.len()) {
                let lookup = Lookup { handle: it.person.clone(), ..Lookup::default() };
                self.open.insert(cx.inquire(lookup), it.account);
            }
        }
        if !self.is_pending() || !self.open.is_empty() {
            return Vec::new();
        }
        let fit = self.people.iter().filter(|it| self.fit.remove(&it.account));
        let fit = Vec::from_iter(fit.map(|it| it.person.clone()));
        self.stage = if fit.is_empty() { Stage::Ended } else { Stage::ByName };
        cx.touch(Part::Unadded);
        fit
    }

    pub(in crate::group) fn is_inquiring(&self, id: u64) -> bool {
        self.open.contains_key(&id)
    }

    pub(in crate::group) fn handle_attested(&mut self, found: &Found, cx: &Scope) {
        let Some(account) = self.open.remove(&found.id) else { return };
        let list = found.lists.first().and_then(|it| Account::verify(it, &cx.device.trust).ok());
        let restored_ms = Some(cx.device.revoked.lost_until_ms()).filter(|it| *it > 0);
        let is_fit = |(list, restored_ms): (Account, u64)| {
            list.id() == account
                && !list.is_closed()
                && list.valid_devices().all(|it| it.enrolled_ms >= restored_ms)
        };
        if list.zip(restored_ms).is_some_and(is_fit) {
            self.fit.insert(account);
        }
    }
}
