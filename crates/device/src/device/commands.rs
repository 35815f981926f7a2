//! The device as its owner sees it: what it can be told to do, and asked.
//!
//! Every command works offline. One that returns an id is durable once the next batch is saved,
//! and ends in an event that bears the id.

use bytes::Bytes;
use hawser_protocol::limits::{NAME_BYTES, PAYLOAD_BYTES};
use hawser_protocol::rules::judge_group;
use hawser_protocol::wire::{
    Federation, Invitation, LabelDigests, LabelTexts, Link, Lookup, PlaceCursor, Policy, Reason,
    Relay, Who,
};
use hawser_protocol::{Account, AccountId, Denial, DeviceId, GroupId, Identity};

use super::Device;
use crate::account::Announcement;
use crate::base::error::CommandError;
use crate::base::event::{LookupId, MessageId, Peer};
use crate::base::intent::{Intent, IntentId};
use crate::base::label::Label;
use crate::context::Scope;
use crate::context::skew::LEAP_MS;
use crate::group::{Content, Group, GroupView, founding_texts};
use crate::trust::roster::Roster;

/// With its envelope, an aside must be short enough to need no right to post.
const ASIDE_BYTES: usize = 8 << 10;

impl Device {
    /// Makes a group of one, ordered from the device's region. It can be used at once, and is
    /// [entered](crate::GroupEvent::Entered) when the relay has saved it.
    ///
    /// If the policy leaves something to admins and names none, the creator is its admin. So with
    /// [`Policy::default`], any member may add and post, and only the creator may remove others.
    pub fn create_group(
        &mut self,
        name: &str,
        mut policy: Policy,
        now_ms: u64,
    ) -> Result<GroupId, CommandError> {
        check_length(name.len(), NAME_BYTES)?;
        if !name.is_empty() {
            Label::check_edit(name)?;
        }
        let cx = &mut self.cx;
        // Relays take a rule that spares admins, and has none, for a succession that is under way.
        let spares_nobody = policy.remove() == Who::AnyoneSparingAdmins && policy.admins.is_empty();
        if policy.lacks_admin() || spares_nobody {
            policy.admins.push(cx.identity.account());
        }
        let id = GroupId::random(u8::try_from(cx.config.region).unwrap_or_default(), cx.rng.rng());
        self.create_labelled(id, Label::parse(name), &policy, now_ms)
    }

    pub(super) fn create_labelled(
        &mut self,
        id: GroupId,
        label: Label,
        policy: &Policy,
        now_ms: u64,
    ) -> Result<GroupId, CommandError> {
        let texts = founding_texts(label, id, &self.cx.identity);
        let extensions = LabelDigests::default().with(&texts).to_extensions(policy);
        self.create_with(id, extensions, &texts, now_ms)
    }

    pub(super) fn create_with(
        &mut self,
        id: GroupId,
        extensions: hawser_mls::Extensions,
        texts: &LabelTexts,
        now_ms: u64,
    ) -> Result<GroupId, CommandError> {
        let cx = &mut self.cx;
        let me = cx.identity.mls();
        let keys =
            hawser_mls::Group::create(&id.to_bytes(), extensions, &me, &cx.trust, cx.rng.rng());
        self.take_group(texts, keys.map_err(Denial::from)?, true, now_ms)
    }

    /// Puts on the relay a group whose keys were made elsewhere, with whatever members it has.
    /// Each of the others must [adopt](Self::adopt) it.
    pub fn found(&mut self, keys: hawser_mls::Group, now_ms: u64) -> Result<GroupId, CommandError> {
        self.take_group(&LabelTexts::default(), keys, true, now_ms)
    }

    /// Takes a seat in a group that another member [founds](Self::found), in the same epoch.
    pub fn adopt(&mut self, keys: hawser_mls::Group, now_ms: u64) -> Result<GroupId, CommandError> {
        self.take_group(&LabelTexts::default(), keys, false, now_ms)
    }

    /// Queues a message. It ends in [`Saved`](crate::GroupEvent::Saved) or
    /// [`Failed`](crate::GroupEvent::Failed), and messages end in the order that they were sent.
    pub fn send(
        &mut self,
        group: GroupId,
        payload: Bytes,
        now_ms: u64,
    ) -> Result<MessageId, CommandError> {
        check_length(payload.len(), PAYLOAD_BYTES)?;
        let payload = self.disambiguate(group, payload);
        self.write_in(group, now_ms, |group, cx| group.send(Content::Payload(payload), cx))
    }

    /// Queues up to 8 KiB for the other members' apps, and returns whether it [could](GroupView::can_send_aside).
    ///
    /// It needs no right to post, wakes nobody and accepts no group. No event tells how it ends, and a
    /// member that is cut off by a poisoned commit never gets it. Earlier releases pass over it.
    pub fn send_aside(&mut self, group: GroupId, bytes: Bytes, now_ms: u64) -> bool {
        bytes.len() <= ASIDE_BYTES
            && self.check_valid().is_ok()
            && self.command(group, now_ms, |group, cx| Ok(group.send_aside(bytes, cx))) == Ok(true)
    }

    /// Gives a queued message another payload in the same place, and returns that as it is queued. Only
    /// one that [can be cancelled](crate::GroupView::can_cancel) can be revised.
    ///
    /// While `is_paused`, it waits, as does all that must follow it. That is not saved, so a driver
    /// says it again after loading the device.
    ///
    /// New words, and the end of a pause, count as written now. The message then waits for every removal
    /// that has been asked for, and fails if one does.
    pub fn revise_message(
        &mut self,
        group: GroupId,
        id: MessageId,
        payload: Bytes,
        is_paused: bool,
        now_ms: u64,
    ) -> Result<Option<Bytes>, CommandError> {
        check_length(payload.len(), PAYLOAD_BYTES)?;
        let payload = self.disambiguate(group, payload);
        self.command(group, now_ms, |group, cx| {
            Ok(group.revise(id, payload.clone(), is_paused, cx)?.then_some(payload))
        })
    }

    pub(super) fn disambiguate(&self, group: GroupId, payload: Bytes) -> Bytes {
        let handles = self.group(group).into_iter().flat_map(GroupView::roll);
        crate::base::mentions::disambiguate(payload, handles, PAYLOAD_BYTES)
    }

    /// Queues a new name for the group, a new topic, or both, as [`Label::edit`](crate::Label::edit)
    /// writes them. It is an intent, and ends in [`Ended`](crate::GroupEvent::Ended).
    /// Only an admin may, if the group has any.
    pub fn rename(
        &mut self,
        group: GroupId,
        name: &str,
        now_ms: u64,
    ) -> Result<IntentId, CommandError> {
        check_length(name.len(), NAME_BYTES)?;
        Label::check_edit(name)?;
        if group.is_direct() {
            return Err(Denial::fixed_in_direct().into());
        }
        self.write_in(group, now_ms, |group, cx| group.rename(name, cx))
    }

    /// Asks for a change. It ends in [`Ended`](crate::GroupEvent::Ended).
    /// A removal [accepts](Self::accept) a request as a message does, so that no pause holds it up.
    pub fn request_change(
        &mut self,
        group: GroupId,
        intent: Intent,
        now_ms: u64,
    ) -> Result<IntentId, CommandError> {
        self.check_direct_intent(group, &intent)?;
        match &intent {
            Intent::SetPolicy(policy) => drop(Policy::of(&policy.to_extensions())?),
            Intent::Remove(devices) if devices.contains(&self.cx.id) => {
                return Err(Reason::Invalid
                    .because("a device cannot remove itself, but it can leave")
                    .into());
            }
            Intent::Remove(_) | Intent::RemovePeople(_) => {
                return self.write_in(group, now_ms, |group, cx| group.request_change(intent, cx));
            }
            _ => {}
        }
        self.check_valid()?;
        if self.group(group).and_then(|it| it.request()).is_some_and(|it| it.paused) {
            return Err(CommandError::Unaccepted);
        }
        self.command(group, now_ms, |group, cx| group.request_change(intent, cx))
    }

    /// Asks the relay whether these people are members, if the device has a backlog in the group.
    /// The answers come to [`GroupView::has_found`].
    pub fn look_for_members(
        &mut self,
        group: GroupId,
        people: Vec<String>,
        now_ms: u64,
    ) -> Result<(), CommandError> {
        self.command(group, now_ms, |group, _| {
            group.look_for_members(people);
            Ok(())
        })
    }

    /// The user has been told that a [removal has failed](CommandError::RemovalFailed) in this group.
    pub fn dismiss_failed_removal(&mut self, group: GroupId) {
        if let Some(state) = self.groups.get_mut(&group) {
            state.dismiss_failed_removal(&mut self.cx.scope(group));
        }
    }

    /// Accepts an [unconfirmed](crate::Status::Unconfirmed) group as the one that the device knew,
    /// given its [`UnverifiedRejoin`](crate::UnverifiedRejoin)'s number. Only a person who has
    /// looked should decide so.
    pub fn confirm(
        &mut self,
        group: GroupId,
        unverified_rejoin: u32,
        now_ms: u64,
    ) -> Result<(), CommandError> {
        let was_warned = self.group(group).is_some_and(|it| it.restart_warning().is_some());
        self.command(group, now_ms, |group, cx| group.confirm(unverified_rejoin, cx))?;
        if was_warned && self.take_up_confirmed(group).is_some() {
            self.hurry();
        }
        Ok(())
    }

    /// Says that the user has begun to write in a group. The device then does at once what the message
    /// would wait for: the day's check of the members, and a new key if its store may be a copy.
    pub fn prepare_to_send(&mut self, group: GroupId, now_ms: u64) -> Result<(), CommandError> {
        self.command(group, now_ms, |group, cx| {
            group.expect_message(cx);
            Ok(())
        })
    }

    /// Tries a group that was [set aside](GroupView::is_set_aside) for trouble again at once.
    /// Of a [frozen](GroupView::is_frozen) one, it asks whether that has been restarted without this device.
    pub fn retry_group(&mut self, group: GroupId, now_ms: u64) -> Result<(), CommandError> {
        self.command(group, now_ms, |group, _| {
            group.retry();
            group.ask_after_restart();
            Ok(())
        })
    }

    /// Whether it has been told to [go online](Self::go_online), connected or not.
    pub fn is_online(&self) -> bool {
        self.presence.is_online()
    }

    /// Deletes the [delayed](GroupView::delayed) messages that a group has paged out, if it holds over
    /// 128 MiB. Call it when the user deletes the group's messages to free room.
    pub fn discard_flood(&mut self, group: GroupId, now_ms: u64) {
        self.set_time(now_ms);
        self.tell(group, Group::discard_flood);
        self.settle();
    }

    /// Searches the directory for a person, or for all whose names begin so. It ends in
    /// [`Found`](crate::Event::Found), and is not saved.
    pub fn lookup(&mut self, person: &str, prefix: bool, now_ms: u64) -> LookupId {
        self.set_time(now_ms);
        let id = self.directory.look_up(person, prefix, &mut self.cx);
        self.hurry();
        id
    }

    /// Asks one relay for the display names of [a few](hawser_protocol::limits::LOOKUP_NAMES) people, by
    /// their handles. It ends as a [lookup](Self::lookup) does. A name may be out of date.
    pub fn lookup_names(&mut self, names: Vec<String>, now_ms: u64) -> LookupId {
        self.set_time(now_ms);
        let id = self.directory.ask(Lookup { names, ..Lookup::default() }, &mut self.cx);
        self.hurry();
        id
    }

    /// Asks for a page of the groups that this person is an admin of, which this device need not be in.
    /// It ends as a [lookup](Self::lookup) does, and the answer is only the relay's word.
    pub fn lookup_administered(&mut self, from: PlaceCursor, now_ms: u64) -> LookupId {
        self.set_time(now_ms);
        let lookup = Lookup { administered: Some(from.into()), ..Lookup::default() };
        let id = self.directory.ask(lookup, &mut self.cx);
        self.hurry();
        id
    }

    /// The user is waiting for something that the device has not heard of, such as a seat. Until a
    /// relay next speaks, a silent one is noticed and left as briskly as if a message were waiting.
    /// An app should call this when it is opened.
    pub fn expect_news(&mut self, now_ms: u64) {
        self.set_time(now_ms);
        self.presence.expect_if(true);
        self.hurry();
    }

    /// Ends one of this person's devices for good, and has it removed from all its groups. It
    /// ends in [`Revoked`](crate::Event::Revoked). Meanwhile messages to those groups are held, and
    /// they fail if it is refused. It never is while the [device list](Self::device_list) has that
    /// device: it is asked for again, whatever a relay says. Even if it is refused, nothing more is
    /// encrypted to a device of this person's, which is revoked once the list shows it.
    ///
    /// Its own revocation waits for all else that is queued, and may meet an
    /// [obstacle](Self::own_revocation_obstacle).
    pub fn revoke(&mut self, device: DeviceId, now_ms: u64) {
        self.set_time(now_ms);
        self.account.revoke(device, &mut self.cx);
        self.hurry();
    }

    /// Sets the name that others see beside this person's handle. It ends in
    /// [`Named`](crate::Event::Named).
    pub fn set_display_name(&mut self, name: &str, now_ms: u64) {
        self.set_time(now_ms);
        self.account.set_display_name(name, &mut self.cx);
        self.hurry();
    }

    /// An invitation for another device of this person, to be used within this time. Once that
    /// is in the [device list](Self::device_list), this device may add it to any of its groups.
    pub fn sponsor(&mut self, valid_for_ms: u64, now_ms: u64) -> Invitation {
        self.set_time(now_ms);
        let (federation, seen) = ((*self.federation).clone(), self.account.list().head());
        let (issued_ms, restart_nonce) = (self.cx.log_ms(), self.restart_nonce());
        let enrol_by_ms = issued_ms.saturating_add(valid_for_ms);
        let link = Link { issued_ms, enrol_by_ms, seen, restart_nonce, ..Link::default() };
        self.cx.identity.sign_link(link, federation, self.cx.rng.rng())
    }

    /// What a new invitation [must bear](hawser_protocol::Terms::restart_nonce), as of the last connection.
    pub fn restart_nonce(&self) -> u64 {
        self.cx.link.restart_nonce
    }

    /// Its account's device list, as far as it has been told. That is empty until it first connects.
    pub fn device_list(&self) -> &Account {
        self.account.list()
    }

    /// The valid devices in that list which a revoked one seems to have enrolled. Lookups leave them out.
    pub fn impostors(&self) -> Vec<Peer> {
        let lists = &self.cx.revoked.lists;
        let valid = self.account.list().valid_devices().map(|it| it.certificate.clone().into());
        valid
            .filter(|it: &Peer| lists.is_unlisted(it) && lists.suspicion(it.device).is_some())
            .collect()
    }

    /// How many revocations, display names and block lists are waiting for the relays.
    pub fn account_operations(&self) -> usize {
        self.account.operations() + usize::from(self.blocks.has_edits())
    }

    /// What the user must be told about their account, and has not dismissed.
    pub fn announcements(&self) -> Vec<Announcement> {
        self.account.announcements(self.cx.id).collect()
    }

    /// The user has seen these.
    pub fn dismiss_announcements(&mut self, shown: &[Announcement]) {
        self.account.dismiss(shown, &mut self.cx);
    }

    /// Its certificate and keys.
    pub fn identity(&self) -> &Identity {
        &self.cx.identity
    }

    /// Its id.
    pub fn id(&self) -> DeviceId {
        self.cx.id
    }

    /// Whose it is.
    pub fn account(&self) -> AccountId {
        self.cx.identity.account()
    }

    /// That account's handle.
    pub fn person(&self) -> &str {
        self.cx.identity.handle()
    }

    /// The federation that it belongs to.
    pub fn federation(&self) -> &Federation {
        &self.federation
    }

    /// The relay that it is connected to, as an index into the federation's. On an [edge](Self::edge),
    /// it is the relay that led there.
    pub fn relay(&self) -> Option<usize> {
        self.connection.relay()
    }

    /// The edge that it is connected to, if it is on one.
    pub fn edge(&self) -> Option<&Relay> {
        self.connection.edge()
    }

    /// The relay or edge to show the user: the one that it is connected to, unless that is out of touch
    /// with the others or has long been silent, and so can save nothing.
    pub fn serving_relay(&self) -> Option<&Relay> {
        let relay =
            self.relay().filter(|_| !self.connection.is_stalled() && !self.cx.link.is_relay_silent);
        relay.map(|index| self.edge().unwrap_or(&self.federation.relays[index]))
    }

    /// Whether it is connected and up to date, waits for nothing, and has nothing unsaved.
    pub fn is_settled(&self) -> bool {
        self.is_account_settled()
            && self.work.unsettled().is_empty()
            && !self.awaits_offers()
            && !self.awaits_hold()
            && self.groups().all(|group| group.trouble().is_none())
    }

    /// How far the relays' clock is ahead of the device's. That is `None` until a relay has greeted
    /// it, and again after its time has leapt, as it cannot tell a suspension from a clock that was set.
    pub fn clock_skew_ms(&self, now_ms: u64) -> Option<i64> {
        let skew_ms = match now_ms.abs_diff(self.cx.now_ms) {
            ..=LEAP_MS => Some(self.cx.skew.ms()),
            _ => self.cx.log_ms().checked_signed_diff(now_ms),
        };
        skew_ms.filter(|_| self.cx.skew.is_known())
    }

    /// Whether no relay has yet shown that it knows the device.
    pub fn is_unheard(&self) -> bool {
        self.device_list().entries().is_empty() && self.groups.is_empty()
    }

    /// Whether the relays have turned down its invitation, so that nothing is lost by discarding it. Any
    /// other rejection, such as that of its version, may meet a device that they have let in.
    pub fn is_invitation_refused(&self) -> bool {
        use hawser_protocol::wire::Reason::{
            BadCredential, Expired, Forbidden, HandleTaken, Invalid, InvitationUsed, Revoked,
            TooLarge,
        };
        let verdicts = [
            BadCredential,
            Expired,
            Forbidden,
            HandleTaken,
            Invalid,
            InvitationUsed,
            Revoked,
            TooLarge,
        ];
        self.rejection().is_some_and(|it| verdicts.contains(&it.reason))
            && self.groups().next().is_none()
            && self.device_list().valid_devices().all(|it| it.id != self.id())
    }

    /// Whether it waits for nothing in this group.
    pub fn is_group_settled(&self, group: GroupId) -> bool {
        !self.work.unsettled().contains(&group)
    }

    /// Whether it is [settled](Self::is_settled), its groups apart.
    pub fn is_account_settled(&self) -> bool {
        self.cx.connected
            && !self.shelf.is_stocking()
            && self.account.is_settled()
            && self.push.is_settled()
            && self.blocks.is_settled()
            && !self.directory.is_waiting()
            && self.cx.output.is_saved()
    }

    /// Every group that it knows, including those that it is no longer in, but for declined requests,
    /// [own channels](Self::own_channels) and direct conversations that have only been [found](Self::find_direct).
    pub fn groups(&self) -> impl Iterator<Item = GroupView<'_>> {
        self.groups
            .iter()
            .filter(|(id, it)| !it.is_hidden() && !id.is_own_channel())
            .filter(|(id, _)| !self.cx.conversations.unstarted.contains(id))
            .map(|(id, group)| group.view(*id, &self.cx))
    }

    /// One group.
    pub fn group(&self, id: GroupId) -> Option<GroupView<'_>> {
        let id = self.moved_to(id);
        self.groups.get(&id).map(|group| group.view(id, &self.cx))
    }

    fn take_group(
        &mut self,
        texts: &LabelTexts,
        keys: hawser_mls::Group,
        creating: bool,
        now_ms: u64,
    ) -> Result<GroupId, CommandError> {
        self.set_time(now_ms);
        self.check_valid()?;
        let (id, policy) = judge_group(keys.public())?;
        if creating && policy.lacks_admin() {
            return Err(Reason::Invalid.because("this policy needs an admin").into());
        }
        if DeviceId::from(keys.own_member().id()) != self.cx.id {
            return Err(Reason::Invalid.because("these are another device's keys").into());
        }
        if self.groups.get(&id).is_some_and(|group| !group.is_blank()) {
            return Err(Reason::GroupExists.because("this device has that group already").into());
        }
        let roster = Roster::new(keys.public().clone())?;
        self.cx.config.shared.iter().for_each(|shared| shared.offer(id, &roster));
        let group = Group::found(texts, keys, roster, creating, &mut self.cx.scope(id));
        self.groups.insert(id, Box::new(group));
        self.work.stir(id);
        self.hurry();
        Ok(id)
    }

    pub(super) fn command<T>(
        &mut self,
        id: GroupId,
        now_ms: u64,
        run: impl FnOnce(&mut Group, &mut Scope) -> Result<T, CommandError>,
    ) -> Result<T, CommandError> {
        self.set_time(now_ms);
        let (group, mut cx) = self.stir(self.moved_to(id)).ok_or(CommandError::UnknownGroup)?;
        if group.is_damaged() {
            let why =
                format!("this group is set aside, as {}", crate::base::event::Trouble::Damaged);
            return Err(Reason::Invalid.because(why).into());
        }
        let result = run(group, &mut cx);
        self.hurry();
        result
    }

    /// A command by which the user writes in a group. That starts it, if it is a direct conversation
    /// that has only been found, and accepts it once the log has what she wrote.
    pub(super) fn write_in<T>(
        &mut self,
        id: GroupId,
        now_ms: u64,
        run: impl FnOnce(&mut Group, &mut Scope) -> Result<T, CommandError>,
    ) -> Result<T, CommandError> {
        self.check_valid()?;
        self.start_direct(self.moved_to(id), now_ms)?;
        self.command(id, now_ms, |group, cx| run(group, cx).inspect(|_| group.begin_answer(cx)))
    }

    pub(super) fn hurry(&mut self) {
        self.connection.hurry(self.cx.now_ms);
        self.settle();
    }
}

pub(super) fn check_length(length: usize, limit: usize) -> Result<(), CommandError> {
    if length <= limit { Ok(()) } else { Err(CommandError::TooLarge { limit }) }
}
