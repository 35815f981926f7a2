//! Frames from the relay, and who each notice is for.

use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::fields::{BadNotice, notices};
use hawser_protocol::wire::record::Body;
use hawser_protocol::wire::{
    Challenge, Hello, Ready, Reason, Refusal, Relay, Subject, notice::Kind,
};
use hawser_protocol::{Denial, GroupId, relays_digest};

use super::Device;
use super::cursors::Cursors;
use super::window::ReceiveWindow;
use crate::base::event::{Event, Trouble};
use crate::connection::LinkId;
use crate::connection::Wait;
use crate::context::Scope;
use crate::directory::shelf::Shelf;
use crate::group::Group;
use crate::store::Key;

/// The most extra time that a relay can ask for.
const BUSY_MS: u64 = 8192;
/// A link with a longer round trip than this is slow.
const SLOW_MS: u64 = 120;
/// The most that is kept of a relay's words for people, which are stored and shown.
const DETAIL_BYTES: usize = 500;

impl Device {
    /// Takes one binary message. Frames on a link that the device has closed are ignored.
    pub fn handle_frame(&mut self, link: LinkId, frame: Bytes, now_ms: u64) {
        self.set_time(now_ms);
        let mut bytes = frame.len();
        let frame = hawser_protocol::stand_in::decode(self.cx.config.versions, frame);
        for notice in notices(&frame) {
            match notice.and_then(|it| self.unpack(link, self.cx.link.ready_ms, it)) {
                Ok(notice) => notice.kind.into_iter().for_each(|it| {
                    bytes = bytes.saturating_sub(hawser_protocol::chunks::uncharged_bytes(&it));
                    self.handle_notice(link, it);
                }),
                Err(BadNotice { group: Some(id), denial }) if self.connection.is_current(link) => {
                    self.set_aside_unusable(id, denial);
                }
                Err(_) => {
                    self.abandon_unreadable(link);
                    break;
                }
            }
        }
        if self.connection.is_current(link) {
            // Credit takes a round trip to be of use, and whatever a busy relay adds to that.
            let lag_ms = self.connection.unloaded_round_trip_ms() + self.cx.link.busy_ms;
            self.window.charge(bytes, lag_ms, self.cx.now_ms);
            self.size_pages();
            self.connection.heard(self.cx.now_ms);
            self.presence.note_frame(self.cx.connected);
            if self.wake.note_whole_frame() {
                self.repeat_requests();
            }
        }
        self.settle();
    }

    fn handle_notice(&mut self, link: LinkId, mut kind: Kind) {
        if let Kind::Refusal(Refusal { detail, .. }) = &mut kind {
            detail.truncate(detail.floor_char_boundary(DETAIL_BYTES));
        }
        let current = self.connection.is_current(link);
        match kind {
            Kind::Challenge(challenge) => self.handle_challenge(link, &challenge),
            Kind::Refusal(refusal)
                if matches!(refusal.subject(), Subject::Connection | Subject::Hello) =>
            {
                self.handle_rebuff(link, &refusal);
            }
            Kind::Ready(ready) if current && !self.cx.connected => self.handle_ready(ready),
            Kind::Recovery(wanted) if current && !self.cx.connected => {
                self.connection.send(
                    self.account.handle_recovery(wanted, &self.cx).map(Into::into),
                    self.cx.now_ms,
                );
            }
            Kind::Referral(referral) => self.connection.referred(link, referral, self.cx.now_ms),
            Kind::Chunk(chunk) if current && self.cx.connected => self.handle_chunk(link, chunk),
            kind if current && self.cx.connected => {
                self.chunks.charge(&kind, self.cx.now_ms);
                if let Kind::Record(hawser_protocol::wire::Record { time_ms, body, .. }) = &kind {
                    let is_own = matches!(body, Some(Body::Message(it)) if it.sender == self.cx.id);
                    self.connection.heard_record(*time_ms, is_own, self.cx.now_ms);
                }
                let group = followed_group(&kind).and_then(|id| self.groups.get_mut(&id));
                group.filter(|it| !it.is_paused()).into_iter().for_each(|it| it.charge(&kind));
                self.dispatch(kind);
            }
            _ => {}
        }
    }

    pub(super) fn dispatch(&mut self, kind: Kind) {
        if followed_group(&kind).is_some_and(|id| self.is_paused(id)) {
            return;
        }
        match kind {
            Kind::Record(record) => {
                if matches!(record.body, Some(Body::Message(_))) {
                    self.connection.heard_message(self.cx.now_ms);
                    self.push.note_message();
                }
                self.tell_with_shelf(record.group, |group, shelf, cx| {
                    group.handle_record(&record, shelf, cx);
                });
            }
            Kind::Gap(gap) => {
                self.tell_with_shelf(gap.group, |it, shelf, cx| it.handle_gap(&gap, shelf, cx));
            }
            Kind::GapAnswer(it) => self.tell(it.group, |group, cx| group.handle_gap_answer(it, cx)),
            Kind::Range(range) => {
                self.tell_with_shelf(range.group, |it, shelf, cx| {
                    it.handle_range(range, shelf, cx)
                });
            }
            Kind::Head(head) => {
                self.work.await_commits_if(
                    head.suspended
                        || self.groups.get(&head.group).is_some_and(|it| it.is_looking_ahead()),
                );
                self.tell(head.group, |group, cx| group.handle_head(&head, cx));
            }
            Kind::SeatList(list) => self.tell(list.group, |it, cx| it.handle_seat_list(&list, cx)),
            Kind::Seat(seat) => {
                self.awaited.groups.retain(|it| it.group != seat.group);
                self.handle_seat(seat);
            }
            Kind::Offered(offered) => self.handle_offered(offered),
            Kind::Entry(entry) => {
                self.handle_entry(&entry);
                self.take_up_restart(&entry);
            }
            Kind::Collect(call) => {
                self.tell(call.group, |group, _| group.handle_collect(call.epoch))
            }
            Kind::TreeWanted(wanted) => {
                self.tell(wanted.group, |group, cx| group.handle_tree_wanted(wanted.epoch, cx));
            }
            Kind::Turn(turn) => self.tell(turn.group, |group, _| group.handle_turn(turn)),
            Kind::Seated(it) => self.tell(it.group, |group, _| group.handle_seated(&it)),
            Kind::Awaited(awaited) => self.handle_awaited(awaited),
            Kind::Frozen(frozen) => self.handle_frozen(frozen),
            Kind::Shelf(shelf) => self.shelf.handle_shelf(shelf, &mut self.cx),
            Kind::Claimed(claimed) => {
                self.account.shares.handle_claimed(claimed.id);
                self.adopt_lookup(&claimed);
                if let Some(id) = self.asker(claimed.id) {
                    self.tell(id, |group, cx| group.handle_claimed(&claimed, cx));
                }
            }
            Kind::Hold(hold) => self.inbox.hold.handle_answer(hold, &self.cx),
            Kind::BlockList(list) => self.handle_block_list(list),
            Kind::DeviceList(list) => {
                self.directory.lost_revocations.handle_list(list.account, &mut self.cx);
                self.account.handle_list(&list, &mut self.cx);
            }
            Kind::Found(found) => self.handle_found(found),
            Kind::Attestation(attestation) => self.handle_attestation(&attestation),
            Kind::Revoked(revoked) => {
                if revoked.device == self.id() && self.is_revoking(revoked.device) {
                    self.abandon_work(&Reason::Revoked.because("this device has been revoked"));
                }
                self.directory.submissions.handle_revoked(revoked.device);
                self.directory.lost_revocations.handle_revoked(revoked.device, &mut self.cx);
                self.account.handle_revoked(revoked.device, Ok(()), &mut self.cx);
            }
            Kind::Retention(retention) => self.cx.learn_retention(Some(retention)),
            Kind::Receipt(receipt) => self.handle_receipt(&receipt),
            Kind::Slice(slice) => self.handle_slice(&slice),
            Kind::PushSaved(saved) => self.push.handle_saved(saved, &mut self.cx),
            Kind::Queued(queued) => self.tell(queued.group, |it, cx| it.handle_queued(&queued, cx)),
            Kind::Retry(_) => self.retry(),
            Kind::Stalled(stall) => {
                self.connection.stalled(stall.dial_every_ms, &mut self.cx.rng, self.cx.now_ms);
                self.cx.output.event(Event::Stalled(true));
            }
            Kind::Resumed(_) => {
                if self.connection.is_stalled() {
                    self.groups.values_mut().for_each(|group| group.excuse_silence());
                }
                self.connection.resumed();
                self.cx.output.event(Event::Stalled(false));
                self.retry();
            }
            Kind::Busy(busy) => self.set_busy_ms(busy.delay_ms.into()),
            Kind::Refusal(refusal) => self.handle_refusal(&refusal),
            Kind::Relays(listed) => self.learn_relays(&listed.relays),
            Kind::Pong(_) => {
                self.connection.heard_pong(self.cx.now_ms);
                self.chunks.note_ping(self.connection.round_trip_ms());
                self.cx.link.has_slow_link = self.connection.round_trip_ms() > SLOW_MS;
            }
            Kind::Challenge(_) | Kind::Ready(_) | Kind::Recovery(_) | Kind::Referral(_) => {}
            Kind::PackedMessage(_) | Kind::Echo(_) | Kind::Chunk(_) => {}
        }
    }

    fn set_busy_ms(&mut self, busy_ms: u64) {
        self.cx.link.busy_ms = busy_ms.min(BUSY_MS);
        self.connection.set_busy_ms(self.cx.link.busy_ms);
    }

    pub(super) fn set_aside_unusable(&mut self, id: GroupId, denial: Denial) {
        if !self.is_paused(id) {
            self.tell(id, |it, cx| it.set_aside(Trouble::Unusable(denial.detail), cx));
        }
    }

    fn is_paused(&self, id: GroupId) -> bool {
        self.groups.get(&id).is_some_and(|group| group.is_paused())
    }

    fn retry(&mut self) {
        self.cx.uploads.rewind();
        self.shelf.rewind();
        self.account.rewind();
        self.blocks.rewind();
        self.inbox.hold.rewind();
        self.push.handle_retry(&mut self.cx);
        self.directory.rewind();
        self.groups.values_mut().for_each(|group| group.rewind());
        self.work.stir_unsettled();
    }

    /// For notices that may hold a Welcome.
    pub(super) fn tell_with_shelf(
        &mut self,
        id: GroupId,
        run: impl FnOnce(&mut Group, &mut Shelf, &mut Scope),
    ) {
        if let Some(group) = self.groups.get_mut(&id) {
            run(group, &mut self.shelf, &mut self.cx.scope(id));
            self.work.stir(id);
        }
    }

    pub(super) fn handle_challenge(&mut self, link: LinkId, challenge: &Challenge) {
        let again = self.connection.relay_on(link);
        if again.or(self.connection.dialling(link)).is_none() {
            return;
        }
        // A proof for another node's name would let this one pose as the device there.
        if !self.connection.may_answer(link, &challenge.node, self.cx.config.any_relay) {
            return self.connection.abandon(link, 0, &mut self.cx.rng, self.cx.now_ms);
        }
        if again.is_some() {
            self.connection.challenged_again(self.cx.now_ms);
        } else if self.connection.stand_by(link, challenge, self.cx.now_ms) {
            return;
        } else {
            self.connection.challenged(link, self.cx.now_ms);
        }
        self.notice_disconnection();
        self.set_busy_ms(0);
        self.cx.link.hello_ms = self.cx.now_ms;
        self.shelf.rewind();
        self.shelf.repeat.reset();
        self.directory.rewind();
        self.directory.repeat.reset();
        self.account.reconnect();
        self.blocks.rewind();
        self.blocks.repeat.reset();
        self.restart_files(again.is_some());
        let Cursors { followed, accepted, unfollowed } = self.greet_groups();
        self.work.set_awaits_commits(false);
        let has_removal = self.groups.values().any(|it| it.has_unconfirmed_removal());
        self.window = ReceiveWindow::new(self.cx.config.credit_bytes, has_removal);
        self.cx.link.has_slow_link = self.connection.round_trip_ms() > SLOW_MS;
        self.connection.versions = self.cx.config.versions.following(challenge.version);
        self.cx.link.version = self.connection.versions.in_force;
        let (proved, tags) = self.cx.identity.greet(challenge);
        #[cfg(feature = "dealer")]
        let (proved, tags) = match self.cx.config.tags_nothing {
            true => (self.cx.identity.hello(challenge), None),
            false => (proved, tags),
        };
        self.connection.tags = tags;
        let hello = Hello {
            version: self.connection.versions.in_force,
            slow: self.cx.link.has_slow_link,
            affinity: self.affinity(&followed),
            cursors: followed,
            accepted,
            unfollowed,
            relays: relays_digest(&self.federation.relays),
            home: Some(self.connection.home()),
            credit: self.window.size_bytes(),
            chunk_credit: self
                .chunks
                .restart(self.cx.config.credit_bytes, self.connection.round_trip_ms()),
            node_count: Some(self.cx.node_count.clone().into()),
            block_version: self.blocks.version(),
            clock_ms: self.cx.now_ms.saturating_add_signed(self.cx.link.vouched_skew_ms),
            ..proved
        };
        self.connection.send([self.account.greet(hello, &self.cx).into()], self.cx.now_ms);
    }

    fn handle_ready(&mut self, ready: Ready) {
        if self.presence.note_acceptance() {
            self.cx.output.touch(Key::Rejection);
        }
        self.connection.accepted(ready.time_ms, &mut self.cx.rng, self.cx.now_ms);
        self.cx.connected = true;
        (self.cx.link.ready_ms, self.cx.link.restart_nonce) = (ready.time_ms, ready.restart_nonce);
        self.cx.link.lag_ms = ready.lag_ms;
        self.connection.set_idle_limit(ready.idle_s);
        self.cx.skew.note_greeting(ready.time_ms, self.cx.now_ms);
        if ready.restart_nonce == 0 {
            self.cx.link.vouched_skew_ms = self.cx.skew.ms();
        }
        if let Some(relay) = self.connection.relay() {
            self.cx.output.event(Event::Connected { relay });
        }
        self.groups.iter_mut().for_each(|(id, it)| it.date_changes(&mut self.cx.scope(*id)));
        self.cx.learn_retention(ready.retention.map(|it| *it));
        self.learn_node_count(&ready.node_counts);
        self.shelf.handle_shelf(ready.shelf, &mut self.cx);
        self.handle_awaited(ready.awaited);
        self.inbox.hold.handle_ready(ready.held_ms);
        self.inbox.backlog.handle_ready(ready.offers_id);
        self.learn_fallback(ready.fallback_address);
        self.push.handle_ready(&ready.push_key);
        self.push.hosts.clone_from(&ready.push_hosts);
        let lost = ready.lost_from_ms..ready.lost_until_ms;
        self.cx.revoked.handle_ready(ready.time_ms, lost, &mut self.cx.output);
        self.account.handle_ready(&ready.list, &mut self.cx);
        self.blocks.is_on_edge = self.connection.edge().is_some();
        ready.block_list.into_iter().for_each(|list| self.handle_block_list(list));
        self.work.stir_all(self.groups.keys().copied());
    }

    fn learn_relays(&mut self, listed: &[Relay]) {
        let is_safe = self.cx.config.checks_names || self.connection.edge().is_none();
        if is_safe && relays_digest(listed) != relays_digest(&self.federation.relays) {
            let listed = self.connection.believed(listed);
            Arc::make_mut(&mut self.federation).learn_relays(&listed);
            self.use_relays();
            self.cx.output.touch(Key::Identity);
        }
    }

    fn learn_fallback(&mut self, address: String) {
        let is_news = !address.is_empty() && !self.federation.has_fallback(&address);
        if is_news && self.connection.edge().is_none() {
            Arc::make_mut(&mut self.federation).learn_fallback(address);
            self.use_relays();
            self.cx.output.touch(Key::Identity);
        }
    }

    /// Dials this `host:port` too, for a device whose relays have all gone. It may come from anyone,
    /// as only a relay that the federation has certified is accepted there.
    pub fn add_fallback_address(&mut self, address: String) {
        if self.federation.relays.iter().all(|it| it.address != address) {
            Arc::make_mut(&mut self.federation).relays.push(Relay::fallback(address));
            self.use_relays();
        }
    }

    fn use_relays(&mut self) {
        let federation = Arc::clone(&self.federation);
        self.connection.set_federation(federation, &mut self.cx.rng, self.cx.now_ms);
    }

    /// The relay is closing the link, and says why.
    fn handle_rebuff(&mut self, link: LinkId, refusal: &Refusal) {
        let reason = refusal.reason();
        let of_device = refusal.subject() == Subject::Hello
            || matches!(reason, Reason::Revoked | Reason::Expired);
        let is_final = reason.is_final() && of_device && self.connection.is_current(link);
        // That relay may be an old image, with the true cluster running on the others.
        let is_passed_by = is_final
            && reason == Reason::Held
            && self.account.list().device(self.cx.id).is_some()
            && self.presence.note_hold(self.federation.relays.len());
        if is_final && !is_passed_by {
            self.presence.go_offline();
            self.connection.stop();
            self.notice_disconnection();
            self.cx.output.touch(Key::Rejection);
            let denial = self.presence.note_rejection(reason.because(&refusal.detail)).clone();
            if self.ending().is_some() {
                self.abandon_work(&denial);
            }
            self.cx.output.event(Event::Rejected(denial));
        } else {
            let is_evicted = reason == Reason::Unavailable
                && refusal.retry_after_ms > 0
                && self.connection.is_current(link)
                && self.wait() == Wait::Nothing;
            // One node's being cut off is no reason to keep away from the others.
            let wait_ms = if reason == Reason::Overloaded { refusal.retry_after_ms } else { 0 };
            self.connection.rebuffed(link, wait_ms.into(), &mut self.cx.rng, self.cx.now_ms);
            if is_evicted {
                let wait_ms = refusal.retry_after_ms.into();
                self.connection.evicted(wait_ms, &mut self.cx.rng, self.cx.now_ms);
            }
        }
    }

    fn handle_refusal(&mut self, refusal: &Refusal) {
        if refusal.reason() == Reason::Full {
            self.set_relays_full(true);
        }
        let group = match refusal.subject() {
            Subject::Stock => return self.shelf.handle_refusal(refusal, &mut self.cx),
            Subject::Push => return self.push.handle_refusal(refusal, &mut self.cx),
            // It is posted again if it does not appear in the log.
            Subject::PostGapNote => return,
            Subject::ReadGapAnswer => {
                return self.tell(refusal.group, |group, cx| group.handle_refused_gap_read(cx));
            }
            Subject::LastKnown => {
                return self.tell(refusal.group, |it, cx| it.restart().handle_refusal(refusal, cx));
            }
            Subject::Upload => return self.handle_upload_refusal(refusal),
            Subject::Fetch => return self.downloads.handle_refusal(refusal, &mut self.cx),
            Subject::Hold => return self.inbox.hold.handle_refusal(refusal, &mut self.cx),
            Subject::BlockList => return self.blocks.handle_refusal(refusal, &mut self.cx),
            Subject::Amend if self.directory.submissions.handle_refusal(refusal) => return,
            Subject::Amend => {
                self.directory.lost_revocations.handle_refusal(refusal, &mut self.cx);
                return self.account.handle_refusal(refusal, &mut self.cx);
            }
            Subject::Lookup if self.account.is_asking(refusal.number) => {
                return self.account.handle_refusal(refusal, &mut self.cx);
            }
            Subject::Claim if self.account.shares.is_asking(refusal.number) => {
                return self.account.shares.handle_refusal(refusal, &mut self.cx);
            }
            Subject::Create if refusal.group.is_direct() => {
                let Some(it) = self.handle_create_refusal(refusal) else { return };
                return self.tell(it.group, |group, cx| group.handle_refusal(&it, cx));
            }
            Subject::Follow if refusal.reason() == Reason::RolledBack => {
                self.tell(refusal.group, |group, cx| group.handle_refusal(refusal, cx));
                return self.end_if_frozen(refusal.group);
            }
            Subject::Claim | Subject::Lookup => self.asker(refusal.number),
            _ => Some(refusal.group),
        };
        match group {
            Some(id) => self.tell(id, |group, cx| group.handle_refusal(refusal, cx)),
            None => self.directory.handle_refusal(refusal, &mut self.cx),
        }
    }

    /// The group that sent the Claim or Lookup with this id.
    pub(super) fn asker(&self, id: u64) -> Option<GroupId> {
        let asked =
            |group: &GroupId| self.groups.get(group).is_some_and(|group| group.is_asking(id));
        self.work.operations().iter().copied().find(asked)
    }
}

/// The group of a notice that is only for a device which is following or entering that group.
fn followed_group(notice: &Kind) -> Option<GroupId> {
    match notice {
        Kind::Record(it) => Some(it.group),
        Kind::Head(it) => Some(it.group),
        Kind::Gap(it) => Some(it.group),
        Kind::Range(it) => Some(it.group),
        Kind::Entry(it) => Some(it.group),
        Kind::Collect(it) => Some(it.group),
        Kind::TreeWanted(it) => Some(it.group),
        Kind::Turn(it) => Some(it.group),
        Kind::Refusal(it) if matches!(it.subject(), Subject::Follow | Subject::Enter) => {
            Some(it.group)
        }
        _ => None,
    }
}
