//! Finding and starting direct conversations.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;

use hawser_protocol::handle::selects;
use hawser_protocol::wire::{LabelTexts, Policy, Reason};
use hawser_protocol::{AccountId, Denial, GroupId};

use super::Device;
use crate::base::direct::DirectState;
use crate::base::error::CommandError;
use crate::base::intent::Intent;
use crate::base::peer::Person;
use crate::group::{Group, GroupView};
use crate::store::Key;

impl Device {
    /// [Finds](Self::find_direct) the user's direct conversation with this person, and starts it or
    /// accepts it at once. The other person then sees it, though nothing has been written.
    pub fn open_direct(
        &mut self,
        peer: Person,
        generation: Option<u32>,
        now_ms: u64,
    ) -> Result<GroupId, CommandError> {
        let id = self.find_direct(peer, generation, now_ms)?;
        self.accept(id, now_ms).map(|()| id)
    }

    /// The user's one direct conversation with this person. It is a group that can be written in at once,
    /// and that nobody else can be added to. Leaving, declining or blocking ends it, on all devices of both.
    ///
    /// Nobody learns of this call. If there is no conversation, it is the first message that starts one,
    /// and until then the [groups](Self::groups) leave it out. If it is a request, it stays one.
    ///
    /// Give the [generation](crate::Listing::direct_generation) from a lookup, if there is a connection.
    /// Otherwise the device guesses. What is queued then [moves](Self::moved_to) if that generation has
    /// never begun, and fails if it has ended.
    pub fn find_direct(
        &mut self,
        peer: Person,
        generation: Option<u32>,
        now_ms: u64,
    ) -> Result<GroupId, CommandError> {
        self.set_time(now_ms);
        self.check_valid()?;
        let pair = [self.account(), peer.account];
        if peer.account == self.account() {
            return Err(Reason::Invalid
                .because("a direct conversation needs another person")
                .into());
        }
        self.check_unblocked(&peer)?;
        self.forget_unstarted(GroupId::direct(pair, 0));
        let id = self.choose_generation(pair, generation)?;
        if self.is_vacant(id) {
            self.groups.insert(id, Box::default());
            self.cx.conversations.unstarted.insert(id);
        }
        self.set_direct_peer(id, Some(peer));
        Ok(id)
    }

    /// The user is writing in a group, or accepting it. If it is a direct conversation, this queues
    /// whatever that still lacks.
    pub(super) fn start_direct(&mut self, id: GroupId, now_ms: u64) -> Result<(), CommandError> {
        let Some(peer) = self.cx.conversations.peers.get(&id).cloned() else { return Ok(()) };
        if self.cx.conversations.unstarted.contains(&id) {
            self.check_valid()?;
            self.check_unblocked(&peer)?;
            self.set_time(now_ms);
            self.found_direct(id, &peer)?;
        }
        // The device that made it may have been lost before it added her.
        let Some(group) = self.groups.get(&id) else { return Ok(()) };
        let view = group.view(id, &self.cx);
        let is_idle = view.intents().next().is_none() && !has_ended(&view);
        if is_idle && group.has_place(self.account()) && !group.has_place(peer.account) {
            let both = Intent::AddPeople(vec![peer.person, self.person().into()]);
            self.command(id, now_ms, |group, cx| group.request_change(both, cx))?;
        }
        self.take_up_direct(id);
        Ok(())
    }

    /// Whether the device has nothing in this group, not even an offer.
    pub(super) fn is_vacant(&self, id: GroupId) -> bool {
        self.groups.get(&id).is_none_or(|it| it.is_blank() && !it.has_seats())
    }

    pub(super) fn found_direct(&mut self, id: GroupId, peer: &Person) -> Result<(), CommandError> {
        self.cx.conversations.unstarted.remove(&id);
        let extensions = Policy::direct(&[self.account(), peer.account]).to_extensions();
        self.create_with(id, extensions, &LabelTexts::default(), self.cx.now_ms).map(drop)
    }

    fn check_unblocked(&self, peer: &Person) -> Result<(), Denial> {
        if self.blocks.list().blocks(peer.account) {
            let why = format!("you have blocked {}; unblock them first", peer.person);
            return Err(Reason::Invalid.because(why));
        }
        Ok(())
    }

    /// Forgets whichever generation of this conversation has been found, and not started.
    pub(super) fn forget_unstarted(&mut self, id: GroupId) {
        for id in Vec::from_iter(self.cx.conversations.unstarted.range(id.generations()).copied()) {
            self.cx.conversations.unstarted.remove(&id);
            self.groups.remove(&id);
            self.work.note(id, true, false);
            self.set_direct_peer(id, None);
        }
    }

    /// Must follow the loading of the groups.
    pub(super) fn load_unstarted(&mut self) {
        for id in self.cx.conversations.peers.keys() {
            if let Entry::Vacant(place) = self.groups.entry(*id) {
                place.insert(Box::default());
                self.cx.conversations.unstarted.insert(*id);
            }
        }
    }

    /// The direct conversation with the person whom this name selects: the open one, or else the last.
    pub fn direct_with(&self, handle: &str) -> Option<GroupView<'_>> {
        let is_theirs =
            |it: &GroupView| it.addressee().is_some_and(|it| selects(handle, &it.person));
        let all = Vec::from_iter(self.groups().filter(is_theirs));
        // If a restore has lost her account, she may have been invited again under that handle.
        let account = all.iter().min_by_key(|it| self.staleness(it))?.addressee()?.account;
        let is_hers = |it: &GroupView| it.addressee().is_some_and(|it| it.account == account);
        all.into_iter().filter(is_hers).min_by_key(has_ended)
    }

    /// Sorts first a group that the relays still have, and then the one that was read last.
    fn staleness(&self, group: &GroupView) -> (bool, Reverse<u64>) {
        let is_blank = self.groups[&group.id()].is_blank();
        (group.is_frozen(), Reverse(if is_blank { u64::MAX } else { group.read_ms() }))
    }

    /// The person whom this name selects, if the device knows her without a lookup. It takes O(members).
    pub fn known_person(&self, handle: &str) -> Option<Person> {
        let member = || {
            let mut groups = Vec::from_iter(self.groups());
            groups.sort_by_key(|it| self.staleness(it));
            let mut members = groups.into_iter().flat_map(|group| group.members());
            let peer = members.find(|it| selects(handle, &it.person))?;
            Some(Person { account: peer.account, person: peer.person })
        };
        self.direct_with(handle).and_then(|it| it.direct_peer().cloned()).or_else(member)
    }

    /// The generation that is open here and not known to be over, or else the first unused one.
    fn choose_generation(
        &self,
        pair: [AccountId; 2],
        current: Option<u32>,
    ) -> Result<GroupId, Denial> {
        let known = Vec::from_iter(self.groups.range(GroupId::direct(pair, 0).generations()));
        let mut open = known.iter().filter(|(id, it)| !has_ended(&it.view(**id, &self.cx)));
        let is_meant = |id: GroupId, group: &Group| match current {
            // The relay that gave it may be behind, or have lost the later one.
            Some(current) if id.generation() > current => !group.is_unanswered(),
            Some(current) => id.generation() == current,
            None => true,
        };
        // What is queued in one that may move must stay ahead.
        let moving = open.clone().find(|(_, it)| it.may_move());
        if let Some((id, _)) = moving.or_else(|| open.find(|(id, it)| is_meant(**id, it))) {
            return Ok(**id);
        }
        let first = current.or(known.first().map(|(id, _)| id.generation())).unwrap_or(0);
        let mut ids = (first..=u32::MAX).take(known.len() + 1).map(|it| GroupId::direct(pair, it));
        ids.find(|id| !self.groups.contains_key(id))
            .ok_or_else(|| Reason::TooLarge.because("that conversation cannot be started again"))
    }

    /// Turns down what no direct conversation allows.
    pub(super) fn check_direct_intent(&self, id: GroupId, intent: &Intent) -> Result<(), Denial> {
        let Some(group) = self.group(id).filter(|_| id.is_direct()) else { return Ok(()) };
        let is_third = |it: &String| !selects(it, self.person()) && !selects(it, group.name());
        match intent {
            _ if self.cx.conversations.unstarted.contains(&id) => {
                Err(Reason::Invalid.because("nothing has been written in that conversation yet"))
            }
            Intent::SetPolicy(_) | Intent::EditPolicy(_) => Err(Denial::fixed_in_direct()),
            Intent::RemovePeople(_) => Err(Denial::no_removal_in_direct()),
            Intent::AddPeople(people) if people.iter().any(is_third) => {
                Err(Denial::third_in_direct())
            }
            _ => Ok(()),
        }
    }

    /// Must come before a group advances. It saves who the other person is, so that the conversation keeps
    /// her name once she has left. A declined request keeps nothing.
    pub(super) fn prepare_direct(&mut self, id: GroupId) {
        let Some(group) = id.is_direct().then(|| self.groups.get(&id)).flatten() else { return };
        self.cx.conversations.siblings = Vec::from_iter(self.other_devices());
        if group.is_hidden() {
            self.set_direct_peer(id, None);
        } else if !self.cx.conversations.peers.contains_key(&id) {
            self.set_direct_peer(id, group.direct_peer(&self.cx));
        }
    }

    pub(super) fn set_direct_peer(&mut self, id: GroupId, peer: Option<Person>) {
        peer.iter().for_each(|it| self.continue_with_handle(id, it));
        if self.cx.conversations.peers.remove(&id) != peer {
            self.cx.output.touch(Key::DirectPeer(id));
        }
        self.cx.conversations.peers.extend(peer.map(|it| (id, it)));
    }
}

fn has_ended(group: &GroupView) -> bool {
    group.direct_state() == Some(DirectState::Ended)
}
