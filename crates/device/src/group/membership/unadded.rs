//! Those whom this device meant to carry into the group that it has restarted, and who are not in it.
//!
//! A restart adds devices, and not people, so that it seats none that had gone. Somebody whose devices
//! have all ended keeps her place all the same. She is added by name, if the nodes attest that the name
//! is still that account's, and that no device of it is from before the restore. That is in the first
//! commit too, as members check no other against what they know.

use std::collections::BTreeSet;

use hawser_protocol::Account;
use hawser_protocol::wire::Found;
use serde::{Deserialize, Serialize};

use crate::base::peer::Person;
use crate::context::Scope;
use crate::store::Part;
use crate::trust::roster::Roster;

#[derive(Serialize, Deserialize)]
pub(in crate::group) struct Unadded {
    people: Vec<Person>,
    /// The handles of those of them who are tried by name.
    by_name: BTreeSet<String>,
    /// Whether the restart's additions have yet to end.
    pub(in crate::group) is_pending: bool,
}

impl Unadded {
    pub(in crate::group) fn new(people: Vec<Person>, by_name: BTreeSet<String>) -> Self {
        Self { people, by_name, is_pending: true }
    }

    /// Their handles, once nothing more will be tried.
    pub(in crate::group) fn handles(&self) -> Option<Vec<String>> {
        (!self.is_pending).then(|| self.people.iter().map(|it| it.person.clone()).collect())
    }

    pub(in crate::group) fn is_empty(&self) -> bool {
        self.people.is_empty()
    }

    /// Must see every commit, so that nobody is named who has come and gone.
    pub(in crate::group) fn note_epoch(&mut self, roster: &Roster, cx: &mut Scope) {
        self.people.retain(|it| !roster.roll().contains(it.account));
        cx.touch(Part::Unadded);
    }

    /// A device of this person's cannot be added. Returns whether she is now to be tried by name.
    pub(in crate::group) fn try_by_name(&mut self, person: &str, cx: &mut Scope) -> bool {
        let is_new =
            !self.by_name.contains(person) && self.people.iter().any(|it| it.person == person);
        if is_new {
            self.by_name.insert(person.into());
            cx.touch(Part::Unadded);
        }
        is_new
    }

    /// Whether the restart must not add this person by this answer to a Lookup.
    pub(in crate::group) fn bars(&self, person: &str, found: &Found, cx: &Scope) -> bool {
        let is_fit = || {
            let list = Account::verify(found.lists.first()?, &cx.device.trust).ok()?;
            self.people.iter().find(|it| it.account == list.id())?;
            // Somebody who had yet to enrol has had no device that could have gone.
            if !self.by_name.contains(person) {
                return Some(true);
            }
            let restored_ms = Some(cx.device.revoked.lost_until_ms()).filter(|it| *it > 0)?;
            Some(list.valid_devices().all(|it| it.enrolled_ms >= restored_ms))
        };
        self.is_pending
            && self.people.iter().any(|it| it.person == person)
            && is_fit() != Some(true)
    }
}
