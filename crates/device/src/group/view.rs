//! What a device's owner may ask about a group.

use std::collections::BTreeSet;

use bytes::Bytes;
use hawser_protocol::wire::{Message, Policy};
use hawser_protocol::{AccountId, DeviceId, GroupId};

use super::Group;
use super::membership::continuation::Origin;
use super::membership::restart::LastRoll;
use super::send::content::Content;
use crate::base::consent::GroupRequest;
use crate::base::direct::DirectState;
use crate::base::event::{MessageId, Peer, Person, Trouble, UnverifiedRejoin};
use crate::base::handle_set::HandleSet;
use crate::base::intent::{Hold, IntentId};
use crate::base::restart::{self, RestartPlan, RestartState};
use crate::base::wait::Wait;
use crate::context::Context;
use crate::trust::roster::Roster;

/// Where a device stands in a group. It can queue messages and intents unless it is removed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Status {
    /// It has made the group, and the relay has not saved that yet.
    Creating,
    /// It has been added, and is fetching its keys.
    Joining,
    /// It holds the keys.
    Member,
    /// It has a seat but no keys that it may send with, and is getting new ones.
    Rejoining,
    /// It has come back to a group that nobody it knew has vouched for. It holds all that it is
    /// given to send until one does, or the user [confirms](crate::Device::confirm). It may leave,
    /// and remove others. A restarted group with a [warning](GroupView::restart_warning) is held likewise.
    Unconfirmed,
    /// It has left, or been removed.
    Removed,
}

impl Status {
    /// The word for it in what programs read.
    pub fn name(self) -> &'static str {
        match self {
            Self::Creating => "creating",
            Self::Joining => "joining",
            Self::Member => "member",
            Self::Rejoining => "rejoining",
            Self::Unconfirmed => "unconfirmed",
            Self::Removed => "removed",
        }
    }
}

/// A group as the device knows it now, which can be ahead of the events that it has released.
#[derive(Clone, Copy)]
pub struct GroupView<'a> {
    id: GroupId,
    group: &'a Group,
    device: &'a Context,
}

impl<'a> GroupView<'a> {
    pub(super) fn new(id: GroupId, group: &'a Group, device: &'a Context) -> Self {
        Self { id, group, device }
    }

    /// Its id.
    pub fn id(&self) -> GroupId {
        self.id
    }

    /// Its name, which the relay does not know. Empty until the device has joined, and while it
    /// has only an [unverified](Self::unverified_name) one. A direct conversation's is the other
    /// person's handle. Any group can be given that name too, so show which kind it is.
    pub fn name(&self) -> &'a str {
        self.direct_peer().map_or(self.group.name.label().name, |peer| &peer.person)
    }

    /// The other person, if it is a direct conversation that the device has opened or joined.
    pub fn direct_peer(&self) -> Option<&'a Person> {
        self.device.conversations.peers.get(&self.id)
    }

    /// The same, or else the person whose request it is, if the id shows that it is with her.
    pub fn addressee(&self) -> Option<Person> {
        let Some(Peer { account, person, .. }) =
            self.adder().filter(|_| self.direct_peer().is_none())
        else {
            return self.direct_peer().cloned();
        };
        let pair = GroupId::direct([self.device.identity.account(), *account], 0);
        let is_hers = self.id.is_direct() && pair.generations().contains(&self.id);
        is_hers.then(|| Person { account: *account, person: person.clone() })
    }

    /// How it stands, if it is a direct conversation.
    pub fn direct_state(&self) -> Option<DirectState> {
        self.id.is_direct().then(|| self.group.direct_state(self.device))
    }

    /// Whether its conversation can go on only in another group, as it is a direct one that has ended or
    /// has been restarted.
    pub fn has_ended(&self) -> bool {
        self.direct_state() == Some(DirectState::Ended)
            || self.restart().is_some_and(|it| it.successor().is_some())
    }

    /// Whether it is a direct conversation whose messages wait for another device, perhaps for days.
    pub fn awaits_other_device(&self) -> bool {
        self.group.awaits_other_device()
    }

    /// Whether it is one that another device has made, and has yet to add this one to.
    pub fn awaits_seat(&self) -> bool {
        self.group.awaits_direct_seat()
    }

    /// Whether this person has an admin's rights. Nobody has in a direct conversation.
    pub fn is_admin(&self, person: hawser_protocol::AccountId) -> bool {
        self.group.roster().is_some_and(|it| it.may_moderate(person))
    }

    /// Its name as far as the device has [looked ahead](crate::Device::look_ahead), verified or not.
    /// It is empty if the device has missed a rename, as the old name may be another group's by now.
    pub fn latest_name(&self) -> &'a str {
        if self.id.is_direct() {
            return self.name();
        }
        let epoch = self.group.roster().map(|it| it.epoch());
        let name = self.group.prefetch.name_after(epoch).unwrap_or(&self.group.name);
        name.unverified().filter(|_| !name.is_outdated()).unwrap_or(name.label().name)
    }

    /// Whether looking ahead may still change the [latest name](Self::latest_name).
    pub fn is_looking_ahead(&self) -> bool {
        self.group.is_looking_ahead()
    }

    /// Whether the [latest name](Self::latest_name) is the one that it had when the device last connected.
    pub fn has_latest_name(&self) -> bool {
        self.group.has_latest_name()
    }

    /// Whether [looking ahead](crate::Device::look_ahead) has yet to show that its keys follow the log.
    #[doc(hidden)]
    pub fn has_unproved_keys(&self) -> bool {
        let has_stopped = self.group.prefetch.has_lookahead_failed();
        has_stopped || self.is_looking_ahead() || self.status() == Status::Rejoining
    }

    /// A name that the device cannot vouch for: the last that it knew, if it has missed a rename.
    /// In a group that release 0.1.0 named, it may also be the mere word of the member that added it.
    pub fn unverified_name(&self) -> Option<&'a str> {
        self.group.name.unverified().filter(|_| !self.id.is_direct())
    }

    /// Whether it has been given a name that the device has yet to learn, and so may have any.
    pub fn has_missed_rename(&self) -> bool {
        self.group.name.is_outdated() && self.latest_name().is_empty()
    }

    /// A number that changes as the daily check of its members goes on, while that lasts.
    pub fn check_progress(&self) -> Option<u64> {
        self.group.checks.progress()
    }

    /// A number that changes as the user's additions go on, while there are any.
    pub fn addition_progress(&self) -> Option<u64> {
        let additions = self.group.intents.additions();
        let left = additions.map(|it| ((it.people.len() as u64) << 40) + ((it.len() as u64) << 20));
        Some(left.reduce(u64::wrapping_add)?.wrapping_add(self.group.claims.held() as u64))
    }

    /// What it is for, which the relay does not know either. It may be empty.
    pub fn topic(&self) -> &'a str {
        self.group.name.label().topic
    }

    /// Where the device stands.
    pub fn status(&self) -> Status {
        self.group.status()
    }

    /// What the user is to judge, while the status is [`Status::Unconfirmed`].
    pub fn unverified_rejoin(&self) -> Option<UnverifiedRejoin> {
        let (doubt, suspects) = (&self.group.doubt, &self.group.seats.suspects);
        let of_restart = || self.group.has_suspects().then(|| suspects.question());
        doubt.question(self.group.roster()).or_else(of_restart)
    }

    /// If that question comes from the group's restart: who may not belong there, and why.
    pub fn restart_warning(&self) -> Option<String> {
        let is_asked = self.group.has_suspects() && !self.group.doubt.is_unconfirmed();
        is_asked.then(|| restart::describe(self.group.seats.suspects.members()))
    }

    /// Who added the device, if that was a stranger and the user has yet to answer.
    pub fn request(&self) -> Option<GroupRequest> {
        self.group.consent.request()
    }

    /// For a request: an epoch of the user's place there, and the first epoch whose messages a decline
    /// would erase.
    #[doc(hidden)]
    pub fn request_epochs(&self, me: AccountId) -> (u64, u64) {
        (self.group.place_since(me), self.group.seats.past().kept.unwrap_or(0))
    }

    /// Who added the device, stranger or not, until the user has accepted the group. It is one of her
    /// own devices if this has the group only because another had.
    pub fn adder(&self) -> Option<&'a Peer> {
        self.group.consent.adder()
    }

    /// Whether the user has made the group, accepted it or written in it. One that a contact has only
    /// added her to is no request, and is not accepted either.
    pub fn is_accepted(&self) -> bool {
        self.group.consent.is_given()
    }

    /// Whether this device has it only because another of the user's had a seat there, wanted or not.
    pub fn is_inherited(&self, me: DeviceId) -> bool {
        self.group.consent.is_inherited(me)
    }

    /// Which of these names the group has, if `founder` gave it that when it made it. A device that
    /// has been restored from before then can so get back a name that nobody else knows.
    pub fn recall_name<'n>(
        &self,
        names: impl IntoIterator<Item = &'n str>,
        founder: &hawser_protocol::Identity,
    ) -> Option<&'n str> {
        super::changes::name::recall(names, self.id(), self.group.roster()?, founder)
    }

    /// Why the device is making no progress here, if that has gone on for some time.
    pub fn trouble(&self) -> Option<&'a Trouble> {
        let is_stopped = self.is_rolled_back() && !self.group.is_over();
        self.group.breaker.trouble().or(is_stopped.then_some(&Trouble::RolledBack))
    }

    /// Whether the device is not reading the group for now, and nobody should wait for it to.
    pub fn is_set_aside(&self) -> bool {
        self.group.is_paused() && self.group.is_settled()
    }

    /// The number of the next record to read.
    pub fn cursor(&self) -> u64 {
        self.group.feed.cursor()
    }

    /// A number that changes whenever a record is read, or commits are saved ahead of the cursor.
    #[doc(hidden)]
    pub fn progress(&self) -> u64 {
        let saved = self.group.prefetch.saved().last_page();
        self.cursor().wrapping_add(saved.map_or(0, |page| page.last_epoch))
    }

    /// Whether the device has read all that the log held when it last connected.
    pub fn is_caught_up(&self) -> bool {
        self.group.is_caught_up()
    }

    /// Whether the relay has [lost records](crate::RelayMisbehaviour::RolledBack) that the device
    /// has read, so that the group has stopped.
    pub fn is_rolled_back(&self) -> bool {
        self.group.feed.is_refused()
    }

    /// Whether the relays have lost it, and the device has a seat that a restart could continue.
    pub fn is_frozen(&self) -> bool {
        self.group.is_frozen()
    }

    /// Whether it is frozen, and the user has an admin's right to [restart](crate::Device::restart_group) it.
    pub fn may_restart(&self) -> bool {
        self.group.may_restart(self.device.identity.account())
    }

    /// Whether the device is telling the relays what it last knew of a group that they have lost.
    pub fn is_reporting(&self) -> bool {
        self.group.seats.restart.as_ref().is_some_and(|it| it.is_asking())
    }

    /// Whether it is asking them if a group that it has entered continues this one, and so takes its name.
    pub fn is_finding_successor(&self) -> bool {
        self.group.seats.restart.as_ref().is_some_and(|it| it.has_claimant && it.is_asking())
    }

    /// What the restart that the user has asked for would do without the witnesses that it lacks.
    pub fn restart_plan(&self) -> Option<&'a RestartPlan> {
        self.group.seats.restart.as_ref()?.plan.as_ref()
    }

    /// Whether this device has made it in a frozen one's place, and is still adding that one's people.
    pub fn is_completing_restart(&self) -> bool {
        self.group.is_completing_restart()
    }

    /// The handles of those whom it then could not add, until that is [dismissed](crate::Device::dismiss_unadded).
    pub fn unadded(&self) -> Vec<String> {
        self.group
            .seats
            .continuation
            .unadded
            .as_ref()
            .and_then(|it| it.handles())
            .unwrap_or_default()
    }

    /// Whether another device has made it in a frozen one's place.
    pub fn was_restarted_elsewhere(&self) -> bool {
        self.origin().is_some()
    }

    /// Whether that one had changes which this device never read.
    pub fn has_unread_past(&self) -> bool {
        self.origin().is_some_and(|it| it.has_unread_past)
    }

    pub(crate) fn origin(&self) -> Option<&'a Origin> {
        self.group.seats.continuation.origin.as_deref()
    }

    /// The last roll that the device has read here, unless it has forgotten that.
    pub(crate) fn latest_roll(&self) -> Option<LastRoll> {
        let current = self.group.legacy().map(|it| LastRoll {
            epoch: it.roster.epoch(),
            roll: it.roll(self.device).encode_to_vec(),
        });
        current.or_else(|| self.group.seats.last_roll.as_deref().cloned())
    }

    /// The last epoch that the device has been in.
    pub(crate) fn last_epoch(&self) -> Option<u64> {
        self.epoch().or(self.group.seats.past().ended.map(|it| it.saturating_sub(1)))
    }

    /// The time of the last record that it has read.
    pub(crate) fn read_ms(&self) -> u64 {
        self.group.feed.read_ms()
    }

    /// How its restart stands, if the device knows of one.
    pub fn restart(&self) -> Option<RestartState> {
        self.group.seats.restart.as_ref()?.state()
    }

    /// Whether the seat that ended before this epoch went on in a restarted group.
    pub fn was_continued_at(&self, epoch: u64) -> bool {
        self.group.seats.past().ended == Some(epoch)
            && self.restart().is_some_and(|it| it.successor().is_some())
    }

    /// The current epoch, while the device follows the group.
    pub fn epoch(&self) -> Option<u64> {
        self.group.roster().map(Roster::epoch)
    }

    /// The hash by which members check that they hold the same keys for the current epoch.
    pub fn agreement(&self) -> Option<[u8; 32]> {
        self.keys().map(hawser_mls::Group::agreement_hash)
    }

    /// Who may do what.
    pub fn policy(&self) -> Option<&'a Policy> {
        self.group.roster().map(Roster::policy)
    }

    /// The handles of the admins who are on the roll, in order, in O(n).
    pub fn admins(&self) -> Vec<String> {
        let is_admin = |peer: &Peer| self.is_admin(peer.account);
        let admins = self
            .group
            .roster()
            .into_iter()
            .flat_map(Roster::everyone)
            .filter(is_admin)
            .map(|peer| peer.person);
        BTreeSet::from_iter(admins).into_iter().collect()
    }

    /// Whether the last admin is departing, so that the next commit may give anybody her rights.
    pub fn awaits_succession(&self) -> bool {
        self.group.roster().is_some_and(|it| self.group.removals.may_come_to_post(it))
    }

    /// How many devices are members, in O(1).
    pub fn member_count(&self) -> usize {
        self.group.roster().map_or(0, |roster| roster.public().member_count())
    }

    /// Every member, this device included, in the order of the tree.
    pub fn members(&self) -> Vec<Peer> {
        self.group.roster().into_iter().flat_map(Roster::peers).collect()
    }

    /// The people who are on the roll with no device: they have yet to enrol, or have lost their last.
    pub fn awaited(&self) -> Vec<Person> {
        self.group
            .roster()
            .into_iter()
            .flat_map(|it| it.roll().vacancies())
            .map(Person::from)
            .collect()
    }

    /// The handles of all who are on the roll, with or without a device, in O(n).
    pub fn handles(&self) -> HandleSet {
        self.roll().collect()
    }

    /// The same, with one for each device.
    pub fn roll(self) -> impl Iterator<Item = String> + use<'a> {
        self.group.roster().into_iter().flat_map(Roster::everyone).map(|it| it.person)
    }

    /// The epoch since which this person has been on the roll, with whichever devices. A founder's is 0.
    pub fn member_since(&self, account: AccountId) -> Option<u64> {
        Some(self.group.roster()?.roll().place(account)?.since)
    }

    /// One member, in O(log n).
    pub fn member(&self, device: DeviceId) -> Option<Peer> {
        self.group.roster()?.peer(device)
    }

    /// The epoch in which a device took its present seat, if it has one.
    pub fn seated_in(&self, device: DeviceId) -> Option<u64> {
        Some(self.group.roster()?.public().member_by_id(device.into())?.since().0)
    }

    /// Whether the log says that this device is to be removed, and no commit has done so yet.
    pub fn is_departing(&self, device: DeviceId) -> bool {
        self.group.removals.is_departing(device)
    }

    /// Whether this device is a member, and the log does not say that it is to be removed.
    pub fn is_staying(&self, device: DeviceId) -> bool {
        self.group.has_member(device) && !self.is_departing(device)
    }

    /// Whether the device whose view this is has asked to leave, or is departing. It then takes no
    /// message and no intent but a removal.
    pub fn is_leaving(&self, me: DeviceId) -> bool {
        self.group.is_leaving(me)
    }

    /// Whether the relay has [confirmed](Self::confirmed_removal) this device's leave.
    pub fn is_leave_confirmed(&self) -> bool {
        self.group.intents.is_leave_confirmed()
    }

    /// Whether an intent to add this person has yet to end.
    pub fn is_adding(&self, person: &str) -> bool {
        self.group.intents.is_adding(person)
    }

    /// All the people of whom that is so.
    pub fn being_added(&self) -> Vec<String> {
        self.group.intents.being_added().cloned().collect()
    }

    /// The same as [`Self::unsent`].
    pub fn pending(&self) -> impl Iterator<Item = (MessageId, &'a Bytes)> + use<'a> {
        self.unsent()
    }

    /// The messages that are not yet saved or failed, in order. The timeline has none of them.
    pub fn unsent(&self) -> impl Iterator<Item = (MessageId, &'a Bytes)> + use<'a> {
        self.group.outbox.messages().filter_map(|pending| match &pending.content {
            Content::Payload(payload) => Some((pending.id, payload)),
            _ => None,
        })
    }

    /// Whether an unsent message is still to go. One that was cancelled or refused stays among them
    /// until the log has a blank in its place.
    pub fn means_to_send(&self, id: MessageId) -> bool {
        self.group.means_to_send(id)
    }

    /// Whether an unsent message can still be [cancelled](crate::Device::cancel_message).
    pub fn can_cancel(&self, id: MessageId) -> bool {
        self.group.is_unposted(id) && self.means_to_send(id)
    }

    /// The change of members that an unsent message is waiting for, which is one kind of
    /// [wait](Self::wait).
    pub fn hold(&self, id: MessageId) -> Option<Hold> {
        self.group.hold(id, self.id, self.device)
    }

    /// Why an unsent message may not go yet. `None` if only the relay's answer is awaited. This is O(n)
    /// in the messages before it.
    pub fn wait(&self, id: MessageId) -> Option<Wait> {
        self.waits().find(|it| it.0 == id)?.1
    }

    /// The same for each of them, in order.
    pub fn waits(&self) -> impl Iterator<Item = (MessageId, Option<Wait>)> + use<'a> {
        self.group.waits(self.id, self.device)
    }

    /// The same for the first of them, in O(1).
    pub fn next_wait(&self) -> Option<Wait> {
        self.group.outbox.first().and_then(|_| self.waits().next()?.1)
    }

    /// How many of others' messages are delayed: a poisoned commit or Welcome has kept the device
    /// from reading them, or they wait behind one of their sender's that it has.
    pub fn delayed(&self) -> usize {
        self.group.recovery.delayed_count()
    }

    /// Whether devices are due a seat that this one is giving them, or will once it has caught up.
    pub fn is_seating(&self) -> bool {
        let seating = &self.group.seating;
        seating.is_under_way() && !seating.is_put_off() && self.status() == Status::Member
    }

    /// How many of the members' new devices this one could not seat before it last wrote, as in a full
    /// group. They will never get those messages.
    pub fn passed_by(&self) -> usize {
        self.group.seating.passed_by() as usize
    }

    /// Whether the relays have put off what is queued here, as the user has sent too much.
    pub fn is_over_quota(&self) -> bool {
        let Group { claims, feed, .. } = self.group;
        self.group.is_over_quota()
            || [&claims.repeat, &feed.repeat].iter().any(|it| it.is_barred_for_long())
    }

    /// Whether the device would take an [aside](crate::Device::send_aside) now.
    pub fn can_send_aside(&self) -> bool {
        self.group.can_send_aside(self.device)
    }

    /// Whether a new name or topic is queued.
    pub fn is_renaming(&self) -> bool {
        self.renames().next().is_some()
    }

    /// Whether anything waits to be posted, even what the device sends of its own accord.
    pub fn is_posting(&self) -> bool {
        let will_repeat = self.status() == Status::Member && self.group.name.is_repeat_soon();
        self.group.outbox.first().is_some() || will_repeat
    }

    /// Those of the [intents](Self::intents) that are for a new name or topic.
    pub fn renames(&self) -> impl Iterator<Item = IntentId> + use<'a> {
        self.group.intents.renames()
    }

    /// Whether the relay says that a person who was [looked for](crate::Device::look_for_members)
    /// is a member. `None` until it answers. It is not asked once the device has caught up.
    pub fn has_found(&self, person: &str) -> Option<bool> {
        self.group.intents.queries().has_found(person)
    }

    /// `Some` once the relay says that a removal or a leave is in force, in records that the device
    /// has yet to read. It holds `false` if the targets were out before it was asked for.
    pub fn confirmed_removal(&self, intent: IntentId) -> Option<bool> {
        self.group.intents.confirmed_removal(intent)
    }

    /// Whether the device has read a removal's request in the log, so that the group takes no
    /// message until a member has committed it.
    pub fn is_removal_logged(&self, intent: IntentId) -> bool {
        self.group.intents.is_logged(intent, &self.group.removals)
    }

    /// Whether messages are turned down with [`RemovalFailed`](crate::CommandError::RemovalFailed).
    pub fn has_failed_removal(&self) -> bool {
        self.group.intents.is_failure_untold()
    }

    /// The intents that have not ended, in order.
    pub fn intents(&self) -> impl Iterator<Item = IntentId> + use<'a> {
        self.group.intents.of_user()
    }

    /// The device's keys, for exporting secrets or for a test that plays an attacker. A copy must
    /// never be used to encrypt.
    pub fn keys(&self) -> Option<&'a hawser_mls::Group> {
        self.group.standing.member().map(|it| &it.keys)
    }
}
