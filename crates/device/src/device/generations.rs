//! Keeping a direct conversation in a generation that both people can read.
//!
//! After any cold start the relays begin conversations under other generations, as devices may hold ones
//! that they have lost. A device with no connection cannot know which. It has encrypted nothing before
//! its Create is saved, so if that is refused for its generation, the queue moves to the right one.

use std::collections::BTreeSet;

use hawser_protocol::GroupId;
use hawser_protocol::wire::{Ask, Reason, Refusal};

use super::Device;
use crate::base::consent::Consent;
use crate::base::event::GroupEvent;
use crate::store::Key;

/// The most times that one queue moves, whatever a relay says.
const MOVES: usize = 16;

impl Device {
    /// The group that has taken this one's queue, or else this one. Commands and [`Self::group`] follow it.
    pub fn moved_to(&self, group: GroupId) -> GroupId {
        self.cx.conversations.moves.get(&group).copied().unwrap_or(group)
    }

    /// The groups whose queues this one has taken.
    pub fn moved_from(&self, group: GroupId) -> impl Iterator<Item = GroupId> {
        let moves = self.cx.conversations.moves.range(group.generations());
        moves.filter(move |(_, to)| **to == group).map(|(from, _)| *from)
    }

    /// Whether the relays have yet to answer the Create of this direct conversation, so that it may move.
    pub fn may_move(&self, group: GroupId) -> bool {
        self.groups.get(&group).is_some_and(|it| it.may_move())
    }

    /// Takes the refusal of a Create. Returns it if the group is to hear of it.
    pub(super) fn handle_create_refusal(&mut self, refusal: &Refusal) -> Option<Refusal> {
        let mut refusal = refusal.clone();
        // It would wait for the end of a generation that the device has since been added to.
        if let Some(open) = self.live_generation(refusal.group)
            && refusal.reason() == Reason::Halted
        {
            refusal.direct_generation = Some(open.generation());
            refusal.reason = Reason::Invalid.into();
            refusal.detail = "you two have another conversation already".into();
        }
        let moved = refusal.direct_generation.and_then(|it| self.move_start(refusal.group, it));
        moved.is_none().then_some(refusal)
    }

    /// Moves what is queued to this generation, or the first after it that the device has not finished with.
    fn move_start(&mut self, from: GroupId, generation: u32) -> Option<()> {
        self.groups.get(&from)?.is_starting_direct().then_some(())?;
        let peer = self.cx.conversations.peers.get(&from)?.clone();
        let is_spent = |id: &GroupId| {
            self.groups
                .get(id)
                .is_some_and(|it| it.is_frozen() || it.view(*id, &self.cx).has_ended())
        };
        let mut ids = (generation..=GroupId::LAST_GENERATION).map(|it| from.with_generation(it));
        let to = ids.find(|id| *id == from || !is_spent(id)).filter(|id| *id != from)?;
        let mut earlier = Vec::from_iter(self.moved_from(from));
        if earlier.len() >= MOVES || self.groups.get(&to).is_some_and(|it| it.has_had_queue()) {
            return None;
        }
        if self.is_vacant(to) {
            self.found_direct(to, &peer).ok()?;
        }
        self.set_direct_peer(to, Some(peer));
        let mut old = self.groups.remove(&from)?;
        let queue = old.give_up_start(to, &mut self.cx.scope(from));
        self.groups.insert(from, old);
        self.work.stir(from);
        self.cx.uploads.move_all(from, to, &mut self.cx.output);
        self.tell(to, |group, cx| group.take_queue(queue, cx));
        earlier.push(from);
        for id in earlier {
            self.cx.conversations.moves.insert(id, to);
            self.cx.output.touch(Key::Moved(id));
        }
        Some(())
    }

    /// A seat has been offered in this group.
    pub(super) fn forget_move(&mut self, id: GroupId) {
        if self.cx.conversations.moves.remove(&id).is_some() {
            self.cx.output.touch(Key::Moved(id));
            self.cx.scope(id).event(GroupEvent::Moved(id));
        }
    }

    /// The generation of this conversation that the device has caught up on, and that goes on.
    fn live_generation(&self, id: GroupId) -> Option<GroupId> {
        let mut views = self.groups.range(id.generations()).map(|(id, it)| it.view(*id, &self.cx));
        views.find(|it| it.is_caught_up() && !it.has_ended()).map(|it| it.id())
    }

    /// Must follow a group's advance. A direct conversation that goes on takes the place of a frozen
    /// one, with the user's consent, though its generation may be the lower.
    pub(super) fn supersede_frozen(&mut self, id: GroupId) -> Option<()> {
        let mut generations = id.is_direct().then(|| self.groups.range(id.generations()))?;
        let (old, consent) =
            generations.find(|(_, it)| it.is_frozen()).map(|(id, it)| (*id, it.consent.clone()))?;
        let new = self.live_generation(id)?;
        if matches!(consent, Consent::Given) && self.groups[&new].consent.is_open() {
            self.tell(new, |group, cx| group.set_consent(consent, cx));
        }
        self.tell(old, |group, cx| group.give_way(new, Vec::new(), cx));
        Some(())
    }

    /// If this is a direct conversation that the device holds frozen, it asks for the end of whatever the
    /// relays have under that id. Otherwise the other person would go on writing what she can never read.
    ///
    /// The device keeps its own as it is, so a relay that lies can end a conversation, but lose nothing.
    pub(super) fn end_if_frozen(&mut self, id: GroupId) {
        let Some(group) = self.groups.get(&id).filter(|_| id.is_direct()) else { return };
        if group.has_lost_log() {
            // The two first seats begin in epochs 0 and 1, in this log and in any other.
            let own = group.view(id, &self.cx).seated_in(self.id());
            let epochs = BTreeSet::from_iter([0, 1].into_iter().chain(own));
            let devices = Vec::from_iter(self.other_devices().chain([self.id()]));
            let sign = |epoch| {
                self.cx.identity.removal_of_people(id, epoch, devices.clone(), vec![self.account()])
            };
            let removals = epochs.into_iter().map(sign).collect();
            self.cx.output.request(Ask { group: id, removals, ..Ask::default() }.into());
        }
    }
}
