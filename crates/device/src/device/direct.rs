//! Finding and starting direct conversations.

use hawser_protocol::handle::selects;
use hawser_protocol::wire::{LabelTexts, Policy, Reason, Refusal};
use hawser_protocol::{AccountId, Denial, GroupId};

use super::Device;
use crate::base::direct::DirectState;
use crate::base::error::CommandError;
use crate::base::intent::Intent;
use crate::base::peer::Person;
use crate::group::GroupView;
use crate::store::Key;

impl Device {
    /// The user's one direct conversation with this person, which is started if there is none. It is a
    /// group that can be used at once, and that nobody else can be added to. If it was a request, this
    /// accepts it. Leaving, declining or blocking ends it, on all devices of both people.
    ///
    /// Give the [generation](crate::Listing::direct_generation) from a lookup, if there is a connection.
    /// Otherwise the device may pick one that has ended unknown to it, and what is queued there fails.
    pub fn open_direct(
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
        if self.blocks.list().blocks(peer.account) {
            let why = format!("you have blocked {}; unblock them first", peer.person);
            return Err(Reason::Invalid.because(why).into());
        }
        let id = self.choose_generation(pair, generation)?;
        if self.groups.get(&id).is_none_or(|it| it.is_blank() && !it.has_seats()) {
            let extensions = Policy::direct(&pair).to_extensions();
            self.create_with(id, extensions, &LabelTexts::default(), now_ms)?;
        }
        // The device that made it may have been lost before it added her.
        let group = &self.groups[&id];
        let is_idle = group.view(id, &self.cx).intents().next().is_none();
        if is_idle && group.has_place(self.account()) && !group.has_place(peer.account) {
            let both = Intent::AddPeople(vec![peer.person.clone(), self.person().into()]);
            self.command(id, now_ms, |group, cx| group.request_change(both, cx))?;
        }
        self.set_direct_peer(id, Some(peer));
        self.accept(id, now_ms)?;
        self.take_up_restart(id);
        Ok(id)
    }

    /// The direct conversation with the person whom this name selects: the open one, or else the last.
    pub fn direct_with(&self, handle: &str) -> Option<GroupView<'_>> {
        let is_theirs =
            |it: &GroupView| it.direct_peer().is_some_and(|it| selects(handle, &it.person));
        self.groups().filter(is_theirs).min_by_key(has_ended)
    }

    /// The person whom this name selects, if the device knows her without a lookup. It takes O(members).
    pub fn known_person(&self, handle: &str) -> Option<Person> {
        let member = || {
            let mut members = self.groups().flat_map(|group| group.members());
            let peer = members.find(|it| selects(handle, &it.person))?;
            Some(Person { account: peer.account, person: peer.person })
        };
        self.direct_with(handle).and_then(|it| it.direct_peer().cloned()).or_else(member)
    }

    /// The latest generation that is open here and not known to be over, or else the first unused one.
    fn choose_generation(
        &self,
        pair: [AccountId; 2],
        current: Option<u32>,
    ) -> Result<GroupId, Denial> {
        let least = GroupId::direct(pair, current.unwrap_or(0));
        let known = self.groups.range(*least.generations().start()..=least);
        let known = Vec::from_iter(known.map(|(id, group)| group.view(*id, &self.cx)));
        if let Some(open) = known.iter().find(|it| !has_ended(it)) {
            return Ok(open.id());
        }
        let first = current.or(known.first().map(|it| it.id().generation())).unwrap_or(0);
        let mut ids = (first..=u32::MAX).take(known.len() + 1).map(|it| GroupId::direct(pair, it));
        ids.find(|id| !self.groups.contains_key(id))
            .ok_or_else(|| Reason::TooLarge.because("that conversation cannot be started again"))
    }

    /// Turns down what no direct conversation allows.
    pub(super) fn check_direct_intent(&self, id: GroupId, intent: &Intent) -> Result<(), Denial> {
        let Some(group) = self.group(id).filter(|_| id.is_direct()) else { return Ok(()) };
        let is_third = |it: &String| !selects(it, self.person()) && !selects(it, group.name());
        match intent {
            Intent::SetPolicy(_) | Intent::EditPolicy(_) => Err(Denial::fixed_in_direct()),
            Intent::AddPeople(people) if people.iter().any(is_third) => {
                Err(Denial::third_in_direct())
            }
            _ => Ok(()),
        }
    }

    /// Whether a Create is put off until an earlier generation ends, which this device has since been
    /// added to and is not leaving.
    pub(super) fn awaits_end_in_vain(&self, refusal: &Refusal) -> bool {
        let mut others =
            self.groups.range(refusal.group.generations()).map(|(id, it)| it.view(*id, &self.cx));
        refusal.reason() == Reason::Halted && others.any(|it| it.is_caught_up() && !has_ended(&it))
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

    fn set_direct_peer(&mut self, id: GroupId, peer: Option<Person>) {
        if self.cx.conversations.peers.remove(&id) != peer {
            self.cx.output.touch(Key::DirectPeer(id));
        }
        self.cx.conversations.peers.extend(peer.map(|it| (id, it)));
    }

    /// The conversations with this person that go on, and are more than requests.
    pub(super) fn accepted_directs(&self, person: AccountId) -> Vec<GroupId> {
        let known = self.groups.range(GroupId::direct([self.account(), person], 0).generations());
        let accepted = known.filter(|(_, it)| !it.is_over() && it.consent.request().is_none());
        accepted.map(|(id, _)| *id).collect()
    }
}

fn has_ended(group: &GroupView) -> bool {
    group.direct_state() == Some(DirectState::Ended)
}
