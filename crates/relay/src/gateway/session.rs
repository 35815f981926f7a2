//! One device's connection: how far it has got, what it follows, and what it is owed.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::wire::{Busy, DeviceList, Follow, Hello, Notice, notice};
use hawser_protocol::{DeviceId, GroupId, MessageView, chunks};

use super::lanes::{Backlog, Lane, Lanes};
use super::limits::RequestLimiter;
use super::opened::Opened;
use super::outbox::Outbox;
use super::referrer::Candidate;
use super::seats::SeatLimit;
use super::session_memory::{Held, Holder, SessionMemory};
use super::usage::Usage;
use crate::link::{Caller, SessionId};
use crate::queue_quota::{Payer, Pool};

/// A session with more than this to send waits behind those with less.
const LIVE_BYTES: usize = 12 << 10;
/// Live records of up to the first size do not count towards that, up to the second in all. They
/// gather while a write is held, and their session must not lose its place for having waited.
const GATHERED_BYTES: (usize, usize) = (4 << 10, 128 << 10);
/// A session with this much unsent takes no more live records, and falls behind.
const BACKED_UP_BYTES: usize = 1 << 20;
/// History is queued only up to this much, so that it holds up little else.
const HISTORY_BYTES: usize = 48 << 10;
/// How many of a session's groups may be waiting for history at once.
const READS_AT_ONCE: usize = 4;
/// After it has lost a page, so many of its reads are short, and made one at a time.
pub(super) const SHORT_READS: u8 = 128;
/// The memory for a subscription, if it is the only one to its group.
const SUBSCRIPTION_BYTES: usize = 128;

#[derive(Debug)]
pub(super) enum Phase {
    /// Waiting for a Hello that signs this nonce.
    Challenged(Bytes),
    /// The Hello is sound. Waiting for the node to accept it.
    Greeting(Box<Hello>),
    Open,
    /// Refused, and given this long to read why.
    Closing(Duration),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    /// Waiting for the node to say where the cursor stands.
    Locating,
    /// The cursor is past what this node has applied.
    Ahead,
    /// The cursor is the group's head.
    Live,
    /// The cursor is before the head, and the group is in [`Session::behind`].
    Behind,
    /// The cursor is before the head, and its record is being read.
    Reading,
    /// The record before the cursor is going in chunks.
    Chunking,
    /// The record at the cursor must too, and no slot is free for it.
    AwaitingSlot,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Subscription {
    pub(super) group: GroupId,
    /// The next record to queue.
    pub(super) next: u64,
    /// The first record that the seat does not hold, once a removal has been published.
    pub(super) end: u64,
    pub(super) progress: Progress,
    /// The record at the cursor has been read already, as part of a page.
    pub(super) is_mid_page: bool,
    /// What the device calls the group, or 0 if it takes no packed messages.
    pub(super) alias: u16,
    /// The Follow's limit on [`Session::backlog_bytes`], until the cursor has reached the head.
    pub(super) backlog_limit: Option<NonZeroU32>,
}

#[derive(Debug)]
pub(super) struct Session {
    pub(super) id: SessionId,
    pub(super) phase: Phase,
    /// Who has proved to be here, and until when its certificate holds.
    pub(super) device: Option<DeviceId>,
    pub(super) holder: Holder,
    /// As what it is in the gateway's [`SessionMemory`], if it is.
    counted: Option<(Holder, Held)>,
    /// The device against whose connections it counts, now that it is closing.
    pub(super) lingers_for: Option<DeviceId>,
    /// When the phase began or, once open, when the device last said or took anything.
    pub(super) since: Instant,
    /// Requests that do not reach the node, the refused included. Past its limit, the session is ended.
    pub(super) noise: RequestLimiter,
    pub(super) seats: SeatLimit,
    pub(super) candidate: Candidate,
    pub(super) usage: Usage,
    pub(super) outbox: Outbox,
    /// Its connection takes a descriptor.
    pub(super) has_socket: bool,
    /// Its handshake has not been admitted yet.
    pub(super) is_queued: bool,
    /// It was open, and has been [challenged again](super::restart).
    pub(super) is_restarted: bool,
    /// The node has answered its Hello with "not now".
    pub(super) is_put_off: bool,
    /// The latest entry of its account's list that came before the answer to its Hello. That answer is
    /// the leader's if the device is enrolling, and so may be older.
    pub(super) early_entry: Option<Box<DeviceList>>,
    /// Its device uses push, so the leader must be told when it ends.
    pub(super) owes_sleep: bool,
    /// Its device has said that its link is slow.
    pub(super) is_slow: bool,
    /// Too many records wait in the gateway, so it takes live ones only as it does history.
    pub(super) is_rationed: bool,
    /// The transport is writing to it, or waiting until it can.
    pub(super) held: bool,
    /// In order of group.
    pub(super) subscriptions: Vec<Subscription>,
    /// The groups that want history, taking turns.
    pub(super) behind: VecDeque<GroupId>,
    /// Whether those lacked [little](Backlog::Short) when that was last counted.
    pub(super) lacks_little: bool,
    /// How many subscriptions are [`Progress::Reading`].
    pub(super) reading: usize,
    /// It has asked for a page in a [crowd](super::feed::Feed::is_crowded), and asks for no other
    /// until that comes. A sweep ends this, as it may never.
    pub(super) awaits_page: bool,
    /// What is left of [`SHORT_READS`].
    pub(super) short_reads: u8,
    /// How much history has been queued for subscriptions with a limit.
    pub(super) backlog_bytes: u64,
    credit: i64,
    /// What the last [`Busy`] said.
    busy_ms: u32,
    /// The outbox holds something other than history.
    fresh: bool,
    /// It has been given history since it was last empty.
    has_history: bool,
    /// The weight of the small live records that have come since the last write.
    gathered: usize,
    /// Its next write must not be held. That may have a Turn, whose lease is running, and whose group
    /// may be halted until it is used.
    is_urgent: bool,
    pub(super) opened: Opened,
    /// Whether the device has said that nobody is looking at it.
    is_unwatched: bool,
    /// Set while the outbox has only messages that [may wait](super::gathering).
    pub(super) gathers_until: Option<Instant>,
    /// Those of its link, once its Hello has chosen one.
    pub(super) versions: hawser_protocol::Versions,
    /// It has not been lent out since it was open, with every cursor located.
    new: bool,
}

impl Session {
    pub(super) fn new(id: SessionId, now: Instant, nonce: Bytes) -> Self {
        Self {
            id,
            phase: Phase::Challenged(nonce),
            versions: hawser_protocol::Versions::default(),
            device: None,
            holder: Holder::Stranger,
            counted: None,
            lingers_for: None,
            since: now,
            noise: RequestLimiter::new(now),
            seats: SeatLimit::default(),
            candidate: Candidate::new(now),
            usage: Usage::new(now),
            outbox: Outbox::default(),
            has_socket: true,
            is_queued: false,
            is_restarted: false,
            is_put_off: false,
            early_entry: None,
            owes_sleep: false,
            is_slow: false,
            is_rationed: false,
            held: false,
            subscriptions: Vec::new(),
            behind: VecDeque::new(),
            lacks_little: true,
            reading: 0,
            awaits_page: false,
            short_reads: 0,
            backlog_bytes: 0,
            credit: 0,
            busy_ms: 0,
            fresh: false,
            has_history: false,
            gathered: 0,
            is_urgent: false,
            opened: Opened::default(),
            is_unwatched: false,
            gathers_until: None,
            new: true,
        }
    }

    pub(super) fn caller(&self) -> Option<Caller> {
        self.device.map(|device| Caller { session: self.id, device })
    }

    pub(super) fn payer(&self, pool: Pool) -> Option<Payer> {
        let (Holder::Claimant(person) | Holder::Person(person)) = self.holder else { return None };
        Some(Payer { person, device: self.device?, pool })
    }

    /// Brings its entry in the holdings up to date. Returns whether it has a new one.
    pub(super) fn recount(&mut self, session_memory: &mut SessionMemory) -> bool {
        let hello_bytes = match &self.phase {
            Phase::Greeting(hello) => {
                (hello.cursors.capacity() + hello.unfollowed.capacity()) * size_of::<Follow>()
                    + hello.recovery.as_ref().map_or(0, |it| it.devices.len() + it.signatures.len())
            }
            _ => 0,
        };
        let unread = self.outbox.notice_bytes() + hello_bytes;
        let following = self.subscriptions.len() * SUBSCRIPTION_BYTES;
        let held = Held { unread, own: unread + following, entries: self.outbox.entry_bytes() };
        let counted = held.is_counted().then_some((self.holder, held));
        if counted == self.counted {
            return false;
        }
        self.uncount(session_memory);
        self.counted = counted;
        counted.inspect(|(holder, held)| session_memory.insert(*holder, self.id, *held)).is_some()
    }

    pub(super) fn uncount(&mut self, session_memory: &mut SessionMemory) {
        if let Some((holder, _)) = self.counted.take() {
            session_memory.remove(holder, self.id);
        }
    }

    pub(super) fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open)
    }

    /// Whether its device may not have read yet that it must greet again.
    pub(super) fn is_between_greetings(&self) -> bool {
        self.is_restarted && matches!(self.phase, Phase::Challenged(_))
    }

    pub(super) fn is_settled(&self) -> bool {
        self.is_open() && !self.new && self.behind.is_empty() && self.reading == 0
    }

    pub(super) fn touch(&mut self, now: Instant) {
        if self.is_open() {
            self.since = now;
        }
    }

    /// Where the group's subscription is, or would go.
    pub(super) fn find(&self, group: GroupId) -> Result<usize, usize> {
        find(&self.subscriptions, group)
    }

    pub(super) fn subscription(&mut self, group: GroupId) -> Option<&mut Subscription> {
        self.find(group).ok().map(|index| &mut self.subscriptions[index])
    }

    pub(super) fn grant(&mut self, bytes: u64) {
        self.credit = self.credit.saturating_add_unsigned(bytes);
    }

    pub(super) fn credit_bytes(&self) -> u64 {
        self.credit.max(0).unsigned_abs()
    }

    pub(super) fn takes_live(&self) -> bool {
        let most = if self.is_rationed { HISTORY_BYTES } else { BACKED_UP_BYTES };
        self.credit > 0 && self.outbox.weight() < most
    }

    pub(super) fn takes_history(&self) -> bool {
        self.credit > 0 && self.outbox.weight() < HISTORY_BYTES
    }

    /// Whether so much more history would be over a subscription's limit.
    pub(super) fn would_exceed(&self, limit: Option<NonZeroU32>, bytes: u64) -> bool {
        limit.is_some_and(|limit| self.backlog_bytes.saturating_add(bytes) > limit.get().into())
    }

    pub(super) fn wants_history(&self) -> bool {
        self.next_behind().is_some()
    }

    /// The group whose turn at history it is, if the session can take any.
    pub(super) fn next_behind(&self) -> Option<GroupId> {
        let first = *self.behind.front().filter(|_| self.takes_history())?;
        let most = if self.short_reads > 0 { 1 } else { READS_AT_ONCE };
        let has_room = self.reading < most && !self.awaits_page && !self.opened.is_awaited();
        self.next_open().or(has_room.then_some(first))
    }

    /// The next open group that wants history.
    fn next_open(&self) -> Option<GroupId> {
        self.opened.next(|group| is_behind(&self.subscriptions, group))
    }

    pub(super) fn sweep_opened(&mut self) {
        self.opened.sweep(|group| is_behind(&self.subscriptions, group));
    }

    pub(super) fn push_notice(&mut self, notice: impl Into<Notice>) {
        (self.fresh, self.gathers_until) = (true, None);
        let notice = notice.into();
        self.is_urgent |= matches!(notice.kind, Some(notice::Kind::Turn(_)));
        let uncharged = notice.kind.as_ref().map_or(0, chunks::uncharged_bytes);
        self.credit -= (self.outbox.push_notice(notice) - uncharged) as i64;
    }

    /// Queues an answer from the node, or begins to send it in chunks. Returns `false` if it needs a
    /// slot for that, and none is free.
    pub(super) fn push_answer(&mut self, group: GroupId, answer: notice::Kind) -> bool {
        let (chunker, bytes) = (&mut self.outbox.chunker, chunks::divisible_bytes(&answer));
        if !chunker.needs_credit(bytes) || chunker.try_spend(bytes) {
            self.push_notice(Notice { kind: Some(answer) });
        } else if let Ok((bytes, rest)) = chunks::split(answer)
            && !chunker.is_answering(&rest)
        {
            if !chunker.has_slot(true) {
                return false;
            }
            chunker.begin(group, bytes, Some(rest));
        }
        true
    }

    /// Takes the record at a subscription's cursor if it cannot go whole, and stops that subscription
    /// meanwhile. Returns whether it did.
    pub(super) fn divert(&mut self, group: GroupId, record: &Bytes) -> bool {
        let chunker = &mut self.outbox.chunker;
        if !chunker.needs_credit(record.len())
            || MessageView::parse(record).is_some()
            || chunker.try_spend(record.len())
        {
            return false;
        }
        let has_slot = chunker.has_slot(false);
        if has_slot {
            chunker.begin(group, record.clone(), None);
        }
        let subscription = self.subscription(group).expect("only what is followed is sent");
        subscription.next += u64::from(has_slot);
        subscription.progress = if has_slot { Progress::Chunking } else { Progress::AwaitingSlot };
        true
    }

    /// Lets the subscriptions that wait for a slot try again.
    pub(super) fn note_free_slot(&mut self) {
        for waiting in
            self.subscriptions.iter_mut().filter(|it| it.progress == Progress::AwaitingSlot)
        {
            waiting.progress = Progress::Behind;
            self.behind.push_back(waiting.group);
        }
    }

    /// Queues the next chunk, if there is room and credit. Returns the group of a followed record
    /// that it ends.
    pub(super) fn push_chunk(&mut self) -> Option<Option<GroupId>> {
        let chunk =
            (self.outbox.weight() < HISTORY_BYTES).then(|| self.outbox.chunker.poll_chunk())??;
        let is_last = chunk.offset as usize + chunk.bytes.len() == chunk.size as usize;
        let ended = (is_last && chunk.rest.is_none()).then_some(chunk.group);
        self.push_notice(chunk);
        self.usage.mark();
        Some(ended)
    }

    pub(super) fn set_unwatched(&mut self, is_unwatched: bool) {
        self.is_unwatched = is_unwatched;
        self.gathers_until.take_if(|_| !is_unwatched);
    }

    /// `gather` is called if the record may wait and is the first to, and says until when.
    pub(super) fn push_live(
        &mut self,
        record: &Bytes,
        alias: u16,
        gather: impl FnOnce() -> Instant,
    ) {
        let may_wait = self.is_unwatched
            && self.outbox.weight() + record.len() < LIVE_BYTES
            && MessageView::parse(record).is_some_and(|it| Some(it.sender) != self.device);
        self.gathers_until = match may_wait {
            true if self.outbox.is_empty() => Some(gather()),
            _ => self.gathers_until.filter(|_| may_wait),
        };
        self.fresh = true;
        self.usage.mark();
        let before = self.outbox.weight();
        self.credit -= self.outbox.push_record(record.clone(), alias) as i64;
        if record.len() <= GATHERED_BYTES.0 {
            self.gathered = GATHERED_BYTES.1.min(self.gathered + self.outbox.weight() - before);
        }
    }

    pub(super) fn push_history(&mut self, record: &Bytes, alias: u16) {
        self.fresh &= !self.outbox.is_empty();
        (self.has_history, self.gathers_until) = (true, None);
        self.usage.mark();
        self.credit -= self.outbox.push_record(record.clone(), alias) as i64;
    }

    pub(super) fn has_history(&self) -> bool {
        self.has_history
    }

    /// Adds a [`Busy`] to what is about to be written, if that is news. It does not change the lane.
    pub(super) fn advertise(&mut self, delay_ms: u32) {
        if self.is_open() && std::mem::replace(&mut self.busy_ms, delay_ms) != delay_ms {
            self.credit -= self.outbox.push_notice(Busy { delay_ms }.into()) as i64;
        }
    }

    /// Its device has pinged. If that knows nothing of so long a hold, it is about to dial other relays,
    /// which would cost far more than a write.
    pub(super) fn reassure(&mut self, delay_ms: u32) {
        self.is_urgent |= self.busy_ms < delay_ms;
    }

    /// Its next write must not be held.
    pub(super) fn hasten(&mut self) {
        self.is_urgent = true;
    }

    pub(super) fn lend(&mut self) {
        let locating = |it: &Subscription| it.progress == Progress::Locating;
        self.new = self.new && (!self.is_open() || self.subscriptions.iter().any(locating));
        (self.held, self.gathered, self.is_urgent) = (true, 0, false);
        self.gathers_until = None;
    }

    pub(super) fn release(&mut self) {
        self.held = false;
        self.has_history &= !self.outbox.is_empty();
    }

    /// Whether it may be served in this lane. One that is catching up keeps its turn at that while
    /// it waits in another, as a busy device on a full link nearly always does.
    pub(super) fn waits_in(&self, lane: Lane) -> bool {
        self.lane() == Some(lane) || lane == Lane::Backlog && self.is_catching_up()
    }

    fn is_catching_up(&self) -> bool {
        !self.held && (self.has_history || self.wants_history())
    }

    /// The lane in which the session should next be served, if it needs to be.
    pub(super) fn lane(&self) -> Option<Lane> {
        match (self.held, self.outbox.is_empty(), self.fresh) {
            (true, ..) => None,
            (_, true, _) if self.outbox.chunker.has_chunk() && !self.wants_history() => {
                Some(Lane::Bulk)
            }
            (_, true, _) => self.wants_history().then_some(Lane::Backlog),
            (_, _, false) => Some(Lane::Backlog),
            _ if self.gathers_until.is_some() && !self.has_more_to_queue() => None,
            _ if self.outbox.weight() > LIVE_BYTES + self.gathered => Some(Lane::Bulk),
            _ if self.new || self.is_urgent => Some(Lane::Greeting),
            _ => Some(Lane::Live),
        }
    }

    fn has_more_to_queue(&self) -> bool {
        self.wants_history() || self.outbox.chunker.has_chunk()
    }

    /// Whether its user waits for an [open group](super::opened).
    pub(super) fn is_awaited(&self) -> bool {
        self.opened.is_awaited() || self.next_open().is_some()
    }

    /// Must follow whatever could change [`Session::lane`].
    pub(super) fn schedule(&self, lanes: &mut Lanes) {
        let backlog = match (self.lacks_little, self.is_awaited()) {
            (true, _) => Backlog::Short,
            (_, true) => Backlog::Awaited,
            _ => Backlog::Long,
        };
        for lane in self.lane().into_iter().chain(self.is_catching_up().then_some(Lane::Backlog)) {
            lanes.push(lane, backlog, self.id.slot());
        }
    }
}

/// Where a group is among a session's subscriptions, or would go.
pub(super) fn find(subscriptions: &[Subscription], group: GroupId) -> Result<usize, usize> {
    subscriptions.binary_search_by_key(&group, |subscription| subscription.group)
}

fn is_behind(subscriptions: &[Subscription], group: GroupId) -> bool {
    find(subscriptions, group).is_ok_and(|at| subscriptions[at].progress == Progress::Behind)
}

/// The open sessions, by slot.
#[derive(Debug, Default)]
pub(super) struct Sessions {
    slots: Vec<Option<Session>>,
    free: Vec<usize>,
    serial: u32,
}

impl Sessions {
    pub(super) fn len(&self) -> usize {
        self.slots.len() - self.free.len()
    }

    pub(super) fn slots(&self) -> usize {
        self.slots.len()
    }

    pub(super) fn insert(&mut self, gateway: u8, now: Instant, nonce: Bytes) -> &mut Session {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.serial = self.serial.wrapping_add(1);
        let id = SessionId::new(gateway, slot, self.serial);
        self.slots[slot].insert(Session::new(id, now, nonce))
    }

    pub(super) fn remove(&mut self, id: SessionId) {
        if self.get(id).is_some() {
            self.slots[id.slot()] = None;
            self.free.push(id.slot());
        }
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Session> {
        self.slots.iter_mut().flatten()
    }

    pub(super) fn at(&mut self, slot: usize) -> Option<&mut Session> {
        self.slots.get_mut(slot)?.as_mut()
    }

    pub(super) fn get(&mut self, id: SessionId) -> Option<&mut Session> {
        self.at(id.slot()).filter(|session| session.id == id)
    }
}
