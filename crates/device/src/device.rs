//! The device as its driver sees it.

mod account;
mod awaited;
mod backlogs;
mod blocking;
mod chunks;
mod commands;
mod conversations;
mod cursors;
mod declines;
mod direct;
mod downloads;
mod endings;
mod files;
mod frame_queue;
mod generations;
mod lookups;
mod notices;
mod packing;
mod presence;
mod push;
mod requests;
mod restart;
mod saved;
mod wake;
mod window;
mod worklist;

use std::collections::BTreeMap;
use std::sync::Arc;

use hawser_mls::SigningKey;
use hawser_protocol::wire::{Awaited, Federation, Invitation, Retention, request};
use hawser_protocol::{BadCredential, GroupId, Identity, Trust};

use self::chunks::ChunkReceiver;
use self::presence::Presence;
use self::wake::Wake;
use self::window::ReceiveWindow;
use self::worklist::Worklist;
use crate::account::OwnAccount;
use crate::account::push::PushReporter;
use crate::base::event::{Event, Trouble};
use crate::base::rng::DeviceRng;
use crate::connection::isolation::Isolation;
use crate::connection::{Action, Connection, LinkId, Wait};
use crate::consent::blocks::Blocks;
use crate::consent::inbox::Inbox;
use crate::context::config::Config;
use crate::context::{Context, Scope};
use crate::device::downloads::Downloads;
use crate::directory::Directory;
use crate::directory::shelf::Shelf;
use crate::files::uploads::Uploads;
use crate::group::Group;
use crate::store::Key;
use crate::store::output::DurableOutput;
use crate::trust::retention::KnownRetention;
use crate::trust::revocations::Revocations;
pub use frame_queue::{Arrival, FrameQueue, VerifyJob};

/// A relay that answers pings, but has ignored this many repeats of one request, is left.
const SILENCES: u8 = 4;

/// One device: an identity, its groups, and its connection to the relays.
///
/// # Driving it
///
/// After any call that takes `&mut self`, or after a run of them:
///
/// 1. If [`poll_batch`](Self::poll_batch) yields a batch, save it in one transaction and call
///    [`handle_saved`](Self::handle_saved). Other calls may be made meanwhile, and their changes
///    go into the next batch. If saving fails, drop the device and [load](Self::load) it again.
///    Then answer [`poll_read`](Self::poll_read), and begin again.
/// 2. Carry out every [`poll_action`](Self::poll_action), and take every
///    [`poll_event`](Self::poll_event). Neither yields what depends on unsaved changes.
/// 3. Arrange to call [`handle_timeout`](Self::handle_timeout) at
///    [`poll_timeout`](Self::poll_timeout).
///
/// `now_ms` is milliseconds since 1970, and should not jump: read the wall clock once, and add a
/// monotonic one. It need not be right, as every rule goes by the log's time.
///
/// Seeds are all the randomness that the device has. Each must be secret and new, on loading too,
/// and a device that runs for long must be [given more](Self::reseed). Given the same seeds and
/// inputs, a device gives the same outputs.
pub struct Device {
    cx: Context,
    federation: Arc<Federation>,
    connection: Connection,
    groups: BTreeMap<GroupId, Box<Group>>,
    awaited: Awaited,
    shelf: Shelf,
    account: OwnAccount,
    blocks: Blocks,
    declines: declines::Declines,
    directory: Directory,
    downloads: Downloads,
    inbox: Inbox,
    offers_part: Option<cursors::OffersPart>,
    isolation: Isolation,
    push: PushReporter,
    work: Worklist,
    wake: Wake,
    presence: Presence,
    window: ReceiveWindow,
    chunks: ChunkReceiver,
}

impl Device {
    /// A new device, which the first relay that it reaches will enrol. It starts offline.
    pub fn enrol(
        invitation: &Invitation,
        config: Config,
        seed: [u8; 32],
    ) -> Result<Self, BadCredential> {
        let mut rng = DeviceRng::new(seed);
        let identity = Identity::enrol(invitation, SigningKey::generate(rng.rng()))?;
        Ok(Self::born(identity, Arc::new(invitation.federation.clone()), config, rng))
    }

    /// Like [`Self::enrol`], for an identity that was made elsewhere and has never been used.
    pub fn new(
        identity: Identity,
        federation: Arc<Federation>,
        config: Config,
        seed: [u8; 32],
    ) -> Self {
        Self::born(identity, federation, config, DeviceRng::new(seed))
    }

    fn born(
        identity: Identity,
        federation: Arc<Federation>,
        config: Config,
        rng: DeviceRng,
    ) -> Self {
        let mut device = Self::assemble(identity, federation, config, rng);
        device.cx.output.touch(Key::Format);
        device.cx.output.touch(Key::Identity);
        device.presence = Presence::new(device.cx.output.is_saved());
        device
    }

    fn assemble(
        identity: Identity,
        mut federation: Arc<Federation>,
        config: Config,
        rng: DeviceRng,
    ) -> Self {
        if federation.node_count.is_none() {
            Arc::make_mut(&mut federation).fix_node_count();
        }
        Self {
            awaited: Awaited::default(),
            account: OwnAccount::new(identity.account()),
            connection: Connection::new(
                Arc::clone(&federation),
                config.region,
                config.idle_ping_ms,
            ),
            cx: Context {
                id: identity.device(),
                node_count: crate::trust::attested::node_count(
                    &federation,
                    &identity.certificate().grant,
                ),
                identity,
                trust: Trust::from(&*federation),
                output: DurableOutput::new(config.persistent, config.saves_only_pages()),
                config,
                rng,
                revoked: Revocations::default(),
                lookups: Default::default(),
                verdicts: Default::default(),
                inquiries: Vec::new(),
                retention: KnownRetention::default(),
                now_ms: 0,
                connected: false,
                link: Default::default(),
                skew: Default::default(),
                uploads: Uploads::default(),
                rations: BTreeMap::new(),
                conversations: Default::default(),
                checked: None,
            },
            federation,
            groups: BTreeMap::new(),
            shelf: Shelf::default(),
            blocks: Blocks::default(),
            declines: <_>::default(),
            directory: Directory::default(),
            downloads: Downloads::default(),
            inbox: Inbox::default(),
            offers_part: None,
            isolation: Isolation::default(),
            push: PushReporter::default(),
            work: Worklist::default(),
            wake: Wake::default(),
            presence: Presence::default(),
            window: ReceiveWindow::default(),
            chunks: ChunkReceiver::default(),
        }
    }

    /// How long the relays keep records, as the latest of them has said.
    pub fn retention(&self) -> &Retention {
        &self.cx.retention.presented
    }

    /// Mixes in a new seed. Whoever has read the device's memory can foresee its keys until then,
    /// and no rotation shuts him out. It costs one hash, so call it at every turn.
    pub fn reseed(&mut self, seed: [u8; 32]) {
        self.cx.rng.reseed(&seed);
    }

    /// Sets [`Config::tags_nothing`], for its next sessions.
    #[cfg(feature = "dealer")]
    pub fn tag_nothing(&mut self) {
        self.cx.config.tags_nothing = true;
    }

    /// Changes [`Config::poison`].
    #[cfg(feature = "dealer")]
    pub fn set_poison(&mut self, poison: Option<(GroupId, hawser_mls::dealer::Poison)>) {
        self.cx.config.poison = poison;
    }

    /// For load generators, whose devices have no store and run for minutes: has the device behave in
    /// one group as if it had just been [loaded](Self::load), or a day had passed, or both.
    #[cfg(feature = "dealer")]
    pub fn feign_absence(&mut self, group: GroupId, is_loaded: bool, is_new_day: bool) {
        self.groups
            .get_mut(&group)
            .into_iter()
            .for_each(|it| it.feign_absence(is_loaded, is_new_day));
    }

    /// Connects, and stays connected by whatever means until told otherwise.
    pub fn go_online(&mut self, now_ms: u64) {
        self.set_time(now_ms);
        if self.presence.go_online() {
            self.connection.start();
        }
        self.settle();
    }

    /// Closes every link. Commands still work, and wait for the next connection.
    pub fn go_offline(&mut self) {
        self.report_going_offline();
        self.presence.go_offline();
        self.connection.stop();
        self.settle();
    }

    /// The next thing to do on the network.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.connection.poll_action()
    }

    /// The next thing that has happened.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.cx.output.poll_event()
    }

    /// When to call [`Self::handle_timeout`], in O(1). Only that call moves this later, so a
    /// timer rarely needs resetting, and sometimes fires with nothing to do.
    pub fn poll_timeout(&self) -> Option<u64> {
        self.wake.due_ms()
    }

    /// Does whatever is due. Calling it early is harmless.
    pub fn handle_timeout(&mut self, now_ms: u64) {
        self.set_time(now_ms);
        self.wake.fire(self.connection.is_probing());
        self.repeat_requests();
        if self.inbox.review_ms.take_if(|due_ms| *due_ms <= self.cx.now_ms).is_some() {
            self.work.stir_all(self.inbox.requests());
        }
        self.settle();
    }

    /// Part of a frame, or of a dial's handshake, has moved on this link. Saying so is optional, and
    /// keeps a long transfer or a busy relay from looking like silence.
    pub fn handle_activity(&mut self, link: LinkId, now_ms: u64) {
        self.set_time(now_ms);
        if self.connection.is_current(link) {
            self.wake.note_partial_frame();
            self.connection.heard(self.cx.now_ms);
            self.settle();
        } else {
            self.connection.dial_answered(link, &mut self.cx.rng, self.cx.now_ms);
        }
    }

    /// A dial has failed, or a connection has ended.
    pub fn handle_closed(&mut self, link: LinkId, now_ms: u64) {
        self.set_time(now_ms);
        self.connection.closed(link, &mut self.cx.rng, self.cx.now_ms);
        self.settle();
    }

    /// The relay began a frame that is larger than the transport allows, which ended the link.
    /// A driver that reports only [`Self::handle_closed`] would be sent that frame for ever.
    pub fn handle_oversized(&mut self, link: LinkId, now_ms: u64) {
        self.set_time(now_ms);
        self.abandon_unreadable(link);
        self.settle();
    }

    /// Gives up a link for a frame that names no group, and looks for the group that caused it.
    fn abandon_unreadable(&mut self, link: LinkId) {
        if self.connection.is_current(link) {
            let waiting = self.groups.iter().filter(|(_, it)| !it.is_settled() && !it.is_paused());
            let mut suspects: Vec<GroupId> = waiting.map(|(id, _)| *id).collect();
            // A group that has done this before is the likeliest, and is failing its retry.
            if let Some(known) = suspects.iter().find(|id| self.groups[*id].broke_connection()) {
                suspects = vec![*known];
            }
            if let [culprit] = suspects[..] {
                self.tell(culprit, |group, cx| group.set_aside(Trouble::Undeliverable, cx));
            } else {
                suspects.iter().for_each(|id| self.tell(*id, |group, _| group.set_suspected(true)));
                self.isolation.suspect(suspects);
            }
        }
        self.connection.abandon(link, 0, &mut self.cx.rng, self.cx.now_ms);
    }

    /// A connected device judges by the relays' time, and only a greeting tells that. So a leap of its
    /// own clock ends the connection.
    fn set_time(&mut self, now_ms: u64) {
        let has_leapt = self.cx.skew.note_time(self.cx.now_ms, now_ms);
        self.cx.now_ms = self.cx.now_ms.max(now_ms);
        if has_leapt && self.cx.connected {
            self.connection.redial(&mut self.cx.rng, now_ms);
            self.notice_disconnection();
        }
    }

    /// Forgets the requests that have waited too long, so that they are sent again.
    fn repeat_requests(&mut self) {
        let now_ms = self.cx.now_ms;
        if !self.cx.connected || self.wake.holds_repeats() {
            return;
        }
        if self.shelf.repeat.expire(now_ms) {
            self.shelf.rewind();
        }
        if self.account.repeat.expire(now_ms) {
            self.account.rewind();
        }
        if self.blocks.repeat.expire(now_ms) {
            self.blocks.rewind();
        }
        if self.inbox.hold.repeat.expire(now_ms) {
            self.inbox.hold.rewind();
        }
        if self.directory.repeat.expire(now_ms) {
            self.directory.rewind();
        }
        if self.push.repeat.expire(now_ms) {
            self.push.rewind();
        }
        let mut ignored = self.repeat_files() >= SILENCES;
        for group in self.groups.values_mut() {
            if group.expire(now_ms) >= SILENCES && !self.connection.is_stalled() {
                group.note_unanswered();
                ignored |= group.consent.request().is_none();
            }
        }
        if ignored {
            self.connection.try_elsewhere(&mut self.cx.rng, now_ms);
        }
        self.work.stir_all(self.groups.keys().copied());
    }

    /// Works on a group, which is advanced when the current call ends.
    fn stir(&mut self, id: GroupId) -> Option<(&mut Group, Scope<'_>)> {
        let group = self.groups.get_mut(&id)?;
        self.work.stir(id);
        Some((group, self.cx.scope(id)))
    }

    fn tell(&mut self, id: GroupId, handle: impl FnOnce(&mut Group, &mut Scope)) {
        if let Some((group, mut cx)) = self.stir(id) {
            handle(group, &mut cx);
        }
    }

    /// Ends every call: sends what has become necessary, and works out when to wake.
    fn settle(&mut self) {
        if let Some((link, challenge)) = self.connection.take_standby(self.cx.now_ms) {
            self.handle_challenge(link, &challenge);
        }
        self.connection.drop_outstayed_edge(&mut self.cx.rng, self.cx.now_ms);
        self.notice_disconnection();
        self.notice_silence();
        for (device, denial) in self.account.take_refused() {
            for (id, group) in &mut self.groups {
                group.revocation_refused(device, &denial, &mut self.cx.scope(*id));
            }
        }
        if self.cx.revoked.asked != *self.account.revoking() {
            self.cx.revoked.asked = self.account.revoking().clone();
            self.work.stir_all(self.groups.keys().copied());
        }
        if self.work.note_revocations(self.cx.revoked.latest()) {
            self.work.stir_all(self.groups.keys().copied());
        }
        if std::mem::take(&mut self.cx.verdicts.has_news) {
            self.work.stir_unsettled();
        }
        while self.work.begin_pass() {
            while let Some(id) = self.work.next_stirred() {
                self.advance_group(id);
            }
            self.reconsider_provisional();
            self.sweep_requests();
            self.work.stir_all(self.inbox.review(&mut self.groups, &mut self.cx));
        }
        if self.cx.connected {
            self.advance_backlogs();
            while let Some(id) =
                self.isolation.release(|id| self.work.unsettled().contains(&id), self.cx.now_ms)
            {
                self.groups.entry(id).and_modify(|group| group.set_suspected(false));
                self.advance_group(id);
            }
            // One turn each: a group may queue again without having taken any of the window.
            for _ in 0..self.cx.link.flights.waiting() {
                let exists = |id: &GroupId| self.groups.contains_key(id);
                let Some(id) = self.cx.link.flights.next_turn(exists) else { break };
                self.advance_group(id);
                self.cx.link.flights.end_turn();
            }
            self.repeat_by(self.isolation.deadline());
            self.cx.retention.confirm(self.cx.now_ms, &mut self.cx.output);
            self.wake_by(self.inbox.review_ms);
            self.advance_hold();
            self.advance_declines();
            self.ask_for_offers();
            self.check_for_welcomes();
            // Key packages get it seated, and a device that it replaces could still remove it.
            if self.account.list().replaced_devices().next().is_none() {
                self.shelf.advance(self.account.list(), &mut self.cx);
            }
            self.advance_account();
            self.blocks.advance(&mut self.cx);
            self.repeat_by(self.blocks.repeat.deadline());
            self.advance_lookups();
            self.advance_files();
            self.advance_chunks();
            self.advance_push();
            self.repeat_by(self.shelf.repeat.deadline());
            self.repeat_by(self.account.repeat.deadline());
            self.wake_by(self.account.renewal_ms(&self.cx));
            self.repeat_by(self.directory.repeat.deadline());
            self.give_credit();
        }
        if self.cx.link.relays_full && !self.is_waiting_for_room() {
            self.set_relays_full(false);
        }
        let requests = self.cx.output.take_requests().into_iter().inspect(|it| {
            if let Some(request::Kind::Credit(credit)) = &it.kind {
                self.window.note_sent(credit.bytes, self.cx.now_ms);
            }
        });
        self.connection.send(requests, self.cx.now_ms);
        self.connection.set_waiting(self.wait(), self.cx.now_ms);
        self.connection.tend(&mut self.cx.rng, self.cx.now_ms);
        self.wake_by(self.connection.deadline());
        self.wake_by(self.connection.silent_ms().filter(|_| !self.cx.link.is_relay_silent));
        let reach = &mut self.cx.link.reach;
        (reach.link, reach.links_made) = self.connection.link_numbers();
        reach.challenged_ms = self.connection.challenged_ms;
    }

    fn advance_group(&mut self, id: GroupId) {
        self.apply_answers(id);
        self.prepare_direct(id);
        self.leave_if_ended_elsewhere(id);
        let Some(group) = self.groups.get_mut(&id) else { return };
        group.advance(&mut self.cx.scope(id));
        if group.review_direct(&mut self.cx.scope(id)) {
            return self.withdraw_from(id);
        }
        self.cx.uploads.retain(id, |message| group.means_to_send(message), &mut self.cx.output);
        self.work.note(id, group.is_settled(), group.has_operations() && !group.is_paused());
        self.inbox.note(id, &group.consent);
        self.work.await_commits_if(group.is_feed_suspended());
        // A stranger's group is no reason to disturb the others.
        if group.take_need_for_other_relay() && group.consent.request().is_none() {
            self.connection.try_elsewhere(&mut self.cx.rng, self.cx.now_ms);
        }
        let deadline = group.deadline(self.cx.now_ms);
        self.repeat_by(deadline);
        self.conclude_answer(id);
        self.supersede_frozen(id);
    }

    fn is_waiting_for_room(&self) -> bool {
        let mut unsettled = self.work.unsettled().iter().filter_map(|id| self.groups.get(id));
        self.shelf.repeat.is_waiting_for_room()
            || self.cx.uploads.repeat.is_waiting_for_room()
            || unsettled.any(|group| group.is_waiting_for_room())
    }

    fn set_relays_full(&mut self, full: bool) {
        if std::mem::replace(&mut self.cx.link.relays_full, full) != full {
            self.cx.output.event(Event::RelaysFull(full));
        }
    }

    fn wait(&self) -> Wait {
        let is_asking = self.directory.is_waiting() || self.account.has_operations();
        // A leave that the log has waits only for another member, who may be away for days.
        let is_awaited =
            |id: &GroupId| self.group(*id).is_some_and(|it| !it.is_departing(self.id()));
        let has_operations = self.work.operations().iter().any(is_awaited);
        if self.presence.is_expectant() || has_operations || is_asking {
            Wait::Operation
        } else if self.cx.connected
            && !(self.work.unsettled().is_empty()
                && self.downloads.is_empty()
                && !self.chunks.is_downloading())
        {
            Wait::Download
        } else {
            Wait::Nothing
        }
    }

    fn notice_disconnection(&mut self) {
        if self.cx.connected && self.connection.relay().is_none() {
            self.cx.connected = false;
            self.cx.output.drop_requests();
            self.cx.output.event(Event::Disconnected);
        }
    }

    fn notice_silence(&mut self) {
        let is_silent = self.connection.silent_ms().is_some_and(|it| it <= self.cx.now_ms);
        if std::mem::replace(&mut self.cx.link.is_relay_silent, is_silent) != is_silent
            && self.cx.connected
        {
            self.cx.output.event(Event::Stalled(self.serving_relay().is_none()));
            self.work.stir_unsettled();
        }
    }

    fn repeat_by(&mut self, deadline: Option<u64>) {
        self.wake_by(deadline.filter(|_| self.cx.connected && !self.wake.holds_repeats()));
    }

    fn wake_by(&mut self, deadline: Option<u64>) {
        self.wake.by(deadline);
    }
}
