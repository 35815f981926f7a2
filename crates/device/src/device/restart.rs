//! Restarting frozen groups, and taking up another's restart.

use std::collections::BTreeSet;

use hawser_protocol::GroupId;
use hawser_protocol::restart::Fact;
use hawser_protocol::wire::frozen::{Awaiting, State};
use hawser_protocol::wire::{Entry, Frozen, LastKnown, Lineage, RestartPermit};

use super::Device;
use crate::base::consent::Consent;
use crate::base::error::CommandError;
use crate::base::event::GroupEvent;
use crate::base::handle_set::HandleSet;
use crate::base::label::Label;
use crate::base::restart::RestartPlan;
use crate::group::{Group, GroupView, Named, Origin};

impl Device {
    /// Continues a group that the relays lost with their disks, as a new one with its name, members and
    /// rules. The old one keeps its history, and what is queued there fails. An admin may, or either
    /// person in a direct conversation. The relays let another member do it only if no admin is left. Follow it with [`GroupView::restart`](crate::GroupView::restart).
    ///
    /// It waits for every other device that could have removed anybody, unless the user
    /// [confirms](Self::confirm) its [plan](crate::GroupView::restart_plan). Whoever the backup or any
    /// member no longer has is left out. Of two admins who ask, one makes the group.
    pub fn restart_group(&mut self, id: GroupId, now_ms: u64) -> Result<(), CommandError> {
        self.check_valid()?;
        let group = self.group(id).ok_or(CommandError::UnknownGroup)?;
        if group.restart().is_some_and(|it| it.successor().is_some()) {
            return Ok(());
        }
        self.command(id, now_ms, Group::want_restart)?;
        // A second restore of one backup has lost the links by which absent members find the new group.
        let earlier = self.groups_of(self.conversation(id));
        for old in earlier.into_iter().filter(|it| *it != id && !it.is_direct()) {
            self.report_continued(old, false);
        }
        self.hurry();
        Ok(())
    }

    /// Reports a group that has been continued. Its own roll would bring back whoever has gone since.
    fn report_continued(&mut self, id: GroupId, has_roll: bool) -> Option<()> {
        let epochs =
            self.group(id).filter(GroupView::has_ended)?.last_epoch().map_or(0, |it| it + 1);
        let roll = self.group(self.last_successor(id))?.latest_roll()?;
        self.tell(id, |group, _| group.restart().ask_by(roll, epochs, has_roll));
        Some(())
    }

    /// The user has been told of those whom a restart [could not add](crate::GroupView::unadded).
    pub fn dismiss_unadded(&mut self, id: GroupId, now_ms: u64) -> Result<(), CommandError> {
        self.command(id, now_ms, |group, cx| {
            group.continuation().dismiss_unadded(cx);
            Ok(())
        })
    }

    /// The last group of a conversation that has gone on from this one, or else this one.
    fn last_successor(&self, id: GroupId) -> GroupId {
        self.cx.conversations.predecessors.successors(id).last().unwrap_or(id)
    }

    pub(super) fn handle_frozen(&mut self, frozen: Frozen) {
        let Frozen { group: id, state, later, is_by_heir } = frozen;
        let named = |successor| {
            let first = Named { id: successor, predecessor: id, is_by_heir };
            later.iter().fold(first, |last, id| Named { id: *id, predecessor: last.id, ..last })
        };
        let is_continued = |it: GroupView| !id.is_direct() && it.has_ended();
        match state {
            Some(State::AskAgain(_)) if !self.groups.contains_key(&id) => {
                let known = LastKnown { group: id, roll: Some(Box::default()), ..<_>::default() };
                self.cx.output.request(known.into());
            }
            // Whoever has named this device as a witness must not learn the roll of a live group.
            Some(State::AskAgain(_))
                if self.groups.get(&id).is_some_and(|it| it.is_found_live()) => {}
            // A second restore has lost its restart.
            Some(State::AskAgain(has_roll)) if self.group(id).is_some_and(is_continued) => {
                self.report_continued(id, has_roll);
            }
            Some(State::AskAgain(has_roll)) => {
                self.tell(id, |group, _| group.report_last_known(has_roll));
            }
            Some(State::Awaiting(it)) => {
                let permitted = it.permitted;
                self.handle_awaiting(id, it);
                permitted
                    .into_iter()
                    .for_each(|successor| self.take_relays_word(id, named(successor)));
            }
            Some(State::Permit(permit)) if id.is_direct() => self
                .continue_direct(id, permit.successor.generation())
                .unwrap_or_else(|| self.handle_awaiting(id, Awaiting::default())),
            Some(State::Permit(permit)) => self
                .make_successor(id, &permit)
                .unwrap_or_else(|| self.handle_awaiting(id, Awaiting::default())),
            Some(State::Successor(successor)) => {
                self.take_relays_word(id, named(successor));
                self.tell(id, Group::handle_successor);
            }
            None => {}
        }
    }

    fn handle_awaiting(&mut self, id: GroupId, Awaiting { handles, devices, plan, .. }: Awaiting) {
        self.tell(id, |group, cx| {
            let legacy = group.legacy().filter(|_| group.wants_restart());
            let heir = plan.and_then(|plan| legacy?.inherit(&plan, None, cx));
            // The relays do not know a device that enrolled after the backup.
            let view = group.view(id, cx.device);
            let name = |(handle, device): (String, _)| match view.member(device) {
                Some(peer) => (peer.person, device),
                None if handle.is_empty() => ("somebody".into(), device),
                None => (handle, device),
            };
            let devices = handles.into_iter().zip(devices).map(name).collect();
            let plan = heir.map(|it| RestartPlan::new(id, it.people));
            group.restart().handle_awaiting(devices, plan, cx);
        });
    }

    /// Takes up a later generation that the device is in. Failing that, it begins one if the user has asked.
    fn continue_direct(&mut self, old: GroupId, first_generation: u32) -> Option<()> {
        let latest = *self.groups.range(old.generations()).next()?.0;
        self.take_up_direct(latest);
        self.groups.get(&old).filter(|it| it.wants_restart())?;
        let peer = self.group(old)?.direct_peer()?.clone();
        let generation = first_generation.max(old.generation() + 1);
        match self.open_direct(peer, Some(generation), self.cx.now_ms) {
            // Starting it has usually had the old one give way already.
            Ok(successor) if self.groups[&old].is_frozen() => {
                self.tell(old, |group, cx| group.give_way(successor, Vec::new(), cx));
            }
            Ok(_) => {}
            Err(error) => self.tell(old, |group, cx| group.restart().refuse(error.to_string(), cx)),
        }
        Some(())
    }

    fn make_successor(&mut self, old: GroupId, permit: &RestartPermit) -> Option<()> {
        let (id, now_ms) = (permit.successor, self.cx.now_ms);
        let group = self.groups.get_mut(&old).filter(|it| it.wants_restart())?;
        let confirmed = group.restart().confirmed.clone();
        let heir = group.legacy()?.inherit(permit, confirmed.as_ref(), &self.cx.scope(old))?;
        let view = self.group(old)?;
        let name = view.unverified_name().unwrap_or(view.name()).to_owned();
        let topic = view.topic().to_owned();
        self.create_labelled(id, Label { name: &name, topic: &topic }, &heir.policy, now_ms)
            .ok()?;
        self.tell(id, |group, cx| group.inherit(&heir, cx));
        self.pass_on_standing(old, id);
        self.seat_siblings(old, id);
        self.tell(old, |group, cx| {
            group.hand_on_removals(|_| false, cx);
            group.give_way(id, heir.left_out, cx);
        });
        Some(())
    }

    /// The device has been given this group's tree, and it may continue another.
    pub(super) fn take_up_restart(&mut self, entry: &Entry) -> Option<()> {
        let (id, entered) = (entry.group, entry.epoch);
        if id.is_direct() {
            return self.take_up_direct(id);
        }
        self.group(id)?.seated_in(self.id()).filter(|it| *it == entered)?;
        let bound = self.pass_on_restrictions(id, entered, entry.lineage.as_deref());
        entry.lineage.as_deref().and_then(|it| self.note_lineage(id, it));
        if let Some(old) = self.predecessor_by_word(id) {
            return self.pass_on_permissions(old, id, false);
        }
        // Otherwise the relays have yet to refuse its cursor, which will make it ask.
        let old = bound.filter(|it| self.groups[it].is_frozen() || self.groups[it].is_over())?;
        self.tell(old, |group, _| {
            group.restart().has_claimant = true;
            group.report_last_known(false);
        });
        Some(())
    }

    /// Takes the relay's word that a group continues others. That passes on only the user's own settings. It
    /// is needed where the tree proves nothing, as its founder has gone or the device has missed a whole group.
    fn note_lineage(&mut self, id: GroupId, lineage: &Lineage) -> Option<()> {
        let (first, new) = (*lineage.predecessors.first()?, self.groups.get(&id)?);
        id.continues(first, lineage.founder)?;
        let is_held = |it: &&GroupId| {
            !it.is_direct()
                && self.groups.get(it).is_some_and(|it| !it.is_blank() && !it.is_hidden())
        };
        let held = lineage.predecessors.iter().find(is_held).map(|it| self.last_successor(*it));
        let old = held.filter(|it| *it != id && !new.has_gone_since(u64::MAX));
        let old_if = |test: fn(&Group) -> bool| {
            old.filter(|it| self.groups.get(it).is_some_and(|it| test(it)))
        };
        // A frozen one gives way as usual, if the founder is there and the relays will name this.
        let has_founder = new.legacy()?.founder().is_some();
        let will_give_way = |it: &GroupId| has_founder && lineage.predecessors.contains(it);
        let (ended, frozen) =
            (old_if(Group::is_over), old_if(Group::is_frozen).filter(|it| !will_give_way(it)));
        let read = self.group(first).and_then(|it| it.last_epoch());
        let settings_of = frozen.or(self.group(id)?.origin().and_then(|it| it.settings_of));
        let origin = Origin { has_unread_past: read < Some(lineage.epoch), settings_of };
        self.tell(id, |group, cx| group.continuation().set_origin(origin, cx));
        if let Some(old) = ended {
            self.tell(old, |group, cx| group.link(id, Vec::new(), cx));
        } else if let Some(old) = frozen {
            self.cx.conversations.predecessors.link(old, id);
            self.cx.scope(old).event(GroupEvent::RestartChanged(Some(id)));
        }
        Some(())
    }

    /// If this group continues another, whatever the user has ended or seen end there holds here. Returns
    /// that group if the id and the tree prove it, unless the device has left this one for its sake.
    fn pass_on_restrictions(
        &mut self,
        id: GroupId,
        entered: u64,
        lineage: Option<&Lineage>,
    ) -> Option<GroupId> {
        let successor = self.groups.get(&id)?.legacy()?;
        let is_lost = |it: &Group| !it.is_found_live() && !it.is_blank();
        let founder = successor.founder();
        let proved = founder.as_ref().and_then(|founder| {
            let mut others = self.groups.iter().filter(|(_, it)| is_lost(it));
            others.find_map(|(old, _)| Some((*old, id.continues(*old, founder.account)?)))
        });
        // The founder has gone, or the device has missed a whole group.
        let by_word = || {
            let Lineage { predecessors, founder, .. } = lineage?;
            id.continues(*predecessors.first()?, *founder)?;
            let mut links = predecessors.iter().zip([&id].into_iter().chain(predecessors));
            let is_held = |old: &GroupId| {
                !old.is_direct() && self.groups.get(old).is_some_and(|it| is_lost(it))
            };
            links.find(|(old, _)| is_held(old)).map(|(old, next)| (*old, next.continued_epoch()))
        };
        let (old, epoch) = proved.or_else(by_word)?;
        let group = &self.groups[&old];
        // The restart's own additions are in the first commit. A later one is meant to undo a leave.
        // So was one in a group that the device has missed, if the restart before it knew of the leave.
        let was_added_again = proved.is_none() && group.may_have_left_by(epoch);
        if entered == 1 && group.has_gone_since(epoch) && !was_added_again {
            // Declining a request would take the user's other devices out too.
            if !group.is_hidden() {
                let adder = founder.or_else(|| self.group(id)?.members().pop())?;
                self.tell(id, |group, cx| group.set_consent(Consent::Implied(adder.into()), cx));
            }
            self.withdraw_from(id);
            return None;
        }
        if let Some(legacy) = group.legacy() {
            let (devices, people) = legacy.leavers();
            let founder = founder.filter(|_| proved.is_some());
            let suspects = legacy.suspects_in((&successor, epoch), founder.as_ref(), &self.cx);
            let is_sure = proved.is_some() && epoch <= legacy.epoch();
            self.tell(id, |group, cx| {
                group.cast_out(devices, people, cx);
                group.suspect(suspects, is_sure, cx);
            });
        }
        proved.map(|_| old)
    }

    fn take_relays_word(&mut self, old: GroupId, named: Named) {
        if self.group(old).is_some_and(|it| it.restart().is_some_and(|it| it.successor().is_some()))
        {
            return;
        }
        self.tell(old, |group, _| group.restart().named = Some(named));
        self.pass_on_permissions(old, named.id, false);
    }

    fn predecessor_by_word(&self, id: GroupId) -> Option<GroupId> {
        self.groups.iter().find(|(_, it)| it.word_on(id).is_some()).map(|(old, _)| *old)
    }

    /// The user has confirmed this group, and so its founder.
    pub(super) fn take_up_confirmed(&mut self, id: GroupId) -> Option<()> {
        self.pass_on_permissions(self.predecessor_by_word(id)?, id, true)
    }

    /// Gives a new group an old one's place, if the relays name it. Their word alone moves no name, so
    /// its founder must have been a member there, or else be confirmed.
    fn pass_on_permissions(&mut self, old: GroupId, id: GroupId, is_confirmed: bool) -> Option<()> {
        let group = self.groups.get(&old)?;
        let (named, founder) = (group.word_on(id)?, self.groups.get(&id)?.legacy()?.founder()?);
        id.continues(named.predecessor, founder.account)?;
        if group.is_over() && !group.is_hidden() {
            // The user has been added again. Her settings go on, and she is asked as for any group.
            self.tell(old, |group, cx| group.link(id, Vec::new(), cx));
            return Some(());
        }
        let legacy = group.legacy().filter(|_| group.is_frozen())?;
        if !is_confirmed && !legacy.has_place(founder.account) {
            return None;
        }
        // She may have asked for more since the device entered it.
        let (devices, people) = legacy.leavers();
        let is_by_admin = !named.is_by_heir && !legacy.doubts_founder();
        let new = self.group(id)?;
        let seated = BTreeSet::from_iter(devices.iter().copied().filter(|it| new.is_staying(*it)));
        let handles = if people.is_empty() { HandleSet::default() } else { new.handles() };
        let stays = |fact: Fact| match fact {
            Fact::Seat(device) => seated.contains(&device),
            Fact::Person(person) => handles.contains(person),
            _ => false,
        };
        self.tell(old, |group, cx| group.hand_on_removals(stays, cx));
        self.tell(id, |group, cx| {
            group.cast_out(devices, people, cx);
            if is_by_admin {
                group.clear_founder(cx);
            }
        });
        self.pass_on_standing(old, id);
        if named.predecessor == old {
            self.seat_siblings(old, id);
        }
        self.replace(old, id);
        Some(())
    }

    /// Adds those of the user's other devices that the restarter had not seen seated. The relays offer no
    /// seat to one from before the restore, as they cannot tell it from one that had gone.
    fn seat_siblings(&mut self, old: GroupId, id: GroupId) -> Option<()> {
        let (legacy, new) = (self.groups[&old].legacy()?, self.group(id)?);
        new.seated_in(self.id()).filter(|it| *it <= 1)?;
        let owed = self.heirs().filter(|it| {
            it.enrolled_ms < self.cx.revoked.lost_until_ms()
                && it.sponsor.is_none()
                && !new.is_staying(it.id)
                && legacy.owes_seat(it, id.continued_epoch(), &self.cx)
        });
        for other in Vec::from_iter(owed.map(|it| it.id)) {
            self.tell(id, |group, cx| _ = group.add_sibling(other, cx));
        }
        Some(())
    }

    fn pass_on_standing(&mut self, old: GroupId, id: GroupId) {
        if let Some(elders) = self.groups[&old].legacy().map(|it| it.elders()) {
            self.tell(id, |group, cx| group.continuation().set_elders(elders, cx));
        }
    }

    /// The ids of a direct conversation's groups show which continues which.
    pub(super) fn take_up_direct(&mut self, id: GroupId) -> Option<()> {
        self.groups.get(&id)?.legacy()?.founder()?;
        let mut earlier = self.groups.range(id.generations()).filter(|(old, _)| id < **old);
        let old = *earlier.find(|(_, it)| it.is_frozen())?.0;
        self.replace(old, id);
        Some(())
    }

    /// The new group takes the old one's name, and the user's consent.
    fn replace(&mut self, old: GroupId, id: GroupId) {
        let consent = self.groups[&old].consent.clone();
        self.inbox.provisional.remove(&id);
        self.tell(id, |group, cx| {
            if group.consent.is_open() && matches!(consent, Consent::Given | Consent::Implied(_)) {
                group.set_consent(consent, cx);
            }
        });
        self.tell(old, |group, cx| group.give_way(id, Vec::new(), cx));
    }
}
