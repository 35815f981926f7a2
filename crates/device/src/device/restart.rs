//! Restarting frozen groups, and taking up another's restart.

use hawser_protocol::GroupId;
use hawser_protocol::wire::frozen::State;
use hawser_protocol::wire::{Frozen, LastKnown, RestartPermit};

use super::Device;
use crate::base::consent::Consent;
use crate::base::error::CommandError;
use crate::base::intent::Intent;
use crate::base::label::Label;
use crate::group::Group;

impl Device {
    /// Continues a group that the relays lost with their disks, as a new one with its name, members and
    /// rules. The old one keeps its history, and what is queued there fails. An admin may, or either
    /// person in a direct conversation. Follow it with [`GroupView::restart`](crate::GroupView::restart).
    ///
    /// It waits for every other device that could have removed anybody. Whoever the backup or any
    /// member no longer has is left out. Of two admins who ask, one makes the group.
    pub fn restart_group(&mut self, id: GroupId, now_ms: u64) -> Result<(), CommandError> {
        self.check_valid()?;
        let group = self.group(id).ok_or(CommandError::UnknownGroup)?;
        if group.restart().is_some_and(|it| it.successor().is_some()) {
            return Ok(());
        }
        self.command(id, now_ms, Group::want_restart)
    }

    pub(super) fn handle_frozen(&mut self, Frozen { group: id, state }: Frozen) {
        match state {
            Some(State::AskAgain(_)) if !self.groups.contains_key(&id) => {
                let known = LastKnown { group: id, roll: Some(Box::default()), ..<_>::default() };
                self.cx.output.request(known.into());
            }
            // Whoever has named this device as a witness must not learn the roll of a live group.
            Some(State::AskAgain(_))
                if self.groups.get(&id).is_some_and(|it| it.is_found_live()) => {}
            Some(State::AskAgain(has_roll)) => {
                self.tell(id, |group, _| group.report_last_known(has_roll));
            }
            Some(State::Awaiting(it)) => {
                self.tell(id, |group, cx| group.restart().handle_awaiting(it, cx))
            }
            Some(State::Permit(permit)) if id.is_direct() => {
                self.continue_direct(id, permit.successor.generation()).unwrap_or_else(|| {
                    self.tell(id, |it, cx| it.restart().handle_awaiting(<_>::default(), cx));
                })
            }
            Some(State::Permit(permit)) => self.make_successor(id, &permit).unwrap_or_else(|| {
                self.tell(id, |group, cx| group.restart().handle_awaiting(<_>::default(), cx));
            }),
            Some(State::Successor(successor)) => {
                self.take_up_restart(successor);
                self.tell(id, Group::handle_successor);
            }
            None => {}
        }
    }

    /// Takes up a later generation that the device is in. Failing that, it begins one if the user has asked.
    fn continue_direct(&mut self, old: GroupId, first_generation: u32) -> Option<()> {
        let latest = *self.groups.range(old.generations()).next()?.0;
        self.take_up_restart(latest);
        self.groups.get(&old).filter(|it| it.wants_restart(self.account()))?;
        let peer = self.group(old)?.direct_peer()?.clone();
        let generation = first_generation.max(old.generation() + 1);
        match self.open_direct(peer, Some(generation), self.cx.now_ms) {
            Ok(successor) => self.tell(old, |group, cx| group.give_way(successor, Vec::new(), cx)),
            Err(error) => self.tell(old, |group, cx| group.restart().refuse(error.to_string(), cx)),
        }
        Some(())
    }

    fn make_successor(&mut self, old: GroupId, permit: &RestartPermit) -> Option<()> {
        let (id, now_ms) = (permit.successor, self.cx.now_ms);
        let heir = self
            .groups
            .get(&old)
            .filter(|it| it.wants_restart(self.cx.identity.account()))?
            .legacy()?
            .inherit(permit, &self.cx.scope(old))?;
        let view = self.group(old)?;
        let name = view.unverified_name().unwrap_or(view.name()).to_owned();
        let topic = view.topic().to_owned();
        self.create_labelled(id, Label { name: &name, topic: &topic }, &heir.policy, now_ms)
            .ok()?;
        let additions = [
            (!heir.devices.is_empty()).then_some(Intent::Add(heir.devices)),
            (!heir.reserved.is_empty()).then_some(Intent::AddPeople(heir.reserved)),
        ];
        for intent in additions.into_iter().flatten() {
            self.tell(id, |group, cx| drop(group.request_change(intent, cx)));
        }
        self.tell(old, |group, cx| group.give_way(id, heir.left_out, cx));
        Some(())
    }

    /// If this group continues a frozen one, it takes that one's place and the user's consent. The
    /// removal of any member who should not be there comes before all that the user sends.
    pub(super) fn take_up_restart(&mut self, id: GroupId) -> Option<()> {
        let mut frozen = self.groups.iter().filter(|(_, it)| it.is_frozen()).peekable();
        let successor = frozen.peek().and(self.groups.get(&id))?.legacy()?;
        let founder = successor.founder()?;
        let (old, consent, outcasts) = frozen.find_map(|(old, group)| {
            let outcasts =
                group.legacy()?.outcasts_in((id, &successor), founder, &self.cx.scope(*old))?;
            Some((*old, group.consent.clone(), outcasts))
        })?;
        self.inbox.provisional.remove(&id);
        self.tell(id, |group, cx| {
            if group.consent.is_open() && matches!(consent, Consent::Given | Consent::Implied(_)) {
                group.set_consent(consent, cx);
            }
            if !outcasts.is_empty() {
                group.cast_out(outcasts, cx);
            }
        });
        self.tell(old, |group, cx| group.give_way(id, Vec::new(), cx));
        Some(())
    }
}
