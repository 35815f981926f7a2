//! What the directory's answers do to the intents that add people.

use std::collections::BTreeSet;

use hawser_protocol::wire::Reservation;
use hawser_protocol::{AccountId, Denial, DeviceId};

use super::{IntentKind, Intents};
use crate::base::absence::{add_failure, add_failure_of};
use crate::base::event::Peer;
use crate::context::Scope;
use crate::store::Part;
use crate::trust::roster::Roster;

impl Intents {
    /// The directory has said which devices a person has, and what it takes to reserve her place.
    pub(in crate::group) fn resolve(
        &mut self,
        person: &str,
        found: &Result<Vec<Peer>, Denial>,
        reservation: Option<&Reservation>,
        roster: &Roster,
        cx: &mut Scope,
    ) {
        for intent in self.pending.iter_mut().filter(|intent| intent.begun.is_some()) {
            let IntentKind::Add(entrants) = &mut intent.aim else { continue };
            if entrants.people.remove(person) {
                for Peer { device, person: handle, .. } in found.iter().flatten() {
                    let person = entrants.respell(person, handle);
                    if !roster.contains(*device) {
                        entrants.devices.insert(*device);
                        entrants.learn_owner(*device, person);
                    }
                }
                reservation.into_iter().for_each(|it| entrants.reserve(person, it));
                // Others may have added these while the answer was on its way.
                intent.done = intent.done.and(Some(roster.epoch()));
                if let Err(denial) = found {
                    add_failure(&mut intent.partial_failure, denial.clone());
                }
                cx.touch(Part::Intent(intent.id));
            }
        }
    }

    /// Has the first intent, if that is an addition, add these people too.
    pub(in crate::group) fn add_to_first(&mut self, people: Vec<String>, cx: &mut Scope) {
        if let Some(intent) = self.pending.first_mut()
            && let IntentKind::Add(entrants) = &mut intent.aim
        {
            entrants.people.extend(people);
            cx.touch(Part::Intent(intent.id));
        }
    }

    /// What that addition calls these devices.
    pub(in crate::group) fn owners_in_first(
        &self,
        devices: impl Iterator<Item = DeviceId>,
    ) -> Vec<String> {
        match self.pending.first().map(|it| &it.aim) {
            Some(IntentKind::Add(entrants)) => devices.map(|it| entrants.name_of(&it)).collect(),
            _ => Vec::new(),
        }
    }

    /// A key package has said whose a device is.
    pub(in crate::group) fn learn_owner(&mut self, device: DeviceId, person: &str, cx: &mut Scope) {
        for intent in &mut self.pending {
            if let IntentKind::Add(entrants) = &mut intent.aim
                && entrants.learn_owner(device, person)
            {
                cx.touch(Part::Intent(intent.id));
            }
        }
    }

    /// Reserves the place of a person whose device has no key packages yet.
    pub(in crate::group) fn reserve_instead(
        &mut self,
        device: DeviceId,
        (person, reservation): (String, Reservation),
        cx: &mut Scope,
    ) {
        for intent in self.pending.iter_mut().filter(|intent| intent.begun.is_some()) {
            if let IntentKind::Add(entrants) = &mut intent.aim
                && entrants.devices.contains(&device)
            {
                entrants.reserve(&person, &reservation);
                cx.touch(Part::Intent(intent.id));
            }
        }
    }

    /// The relay has refused to reserve these people's places. Returns whether that is news.
    pub(in crate::group) fn note_blockers(&mut self, blockers: &BTreeSet<AccountId>) -> bool {
        let mut is_news = false;
        for intent in &mut self.pending {
            if let IntentKind::Add(entrants) = &mut intent.aim {
                is_news |= entrants.note_blockers(blockers);
            }
        }
        is_news
    }

    /// Gives up adding one device. That is a failure if a reason is given.
    pub(in crate::group) fn give_up(
        &mut self,
        device: DeviceId,
        denial: Option<&Denial>,
        cx: &mut Scope,
    ) {
        for intent in self.pending.iter_mut().filter(|intent| intent.begun.is_some()) {
            if let IntentKind::Add(entrants) = &mut intent.aim
                && entrants.devices.remove(&device)
            {
                if let Some(denial) = denial {
                    add_failure_of(&entrants.name_of(&device), &mut intent.partial_failure, denial);
                }
                cx.touch(Part::Intent(intent.id));
            }
        }
    }

    pub(in crate::group) fn reconnect(&mut self) {
        self.note_follow();
        self.looks_again = true;
    }

    /// Has the people who are being added looked up again, once on each connection.
    pub(in crate::group) fn look_again_if_new(&mut self, roster: &Roster, cx: &mut Scope) {
        if std::mem::take(&mut self.looks_again) {
            self.look_again(roster, cx);
        }
    }
}
