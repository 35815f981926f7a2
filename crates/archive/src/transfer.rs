//! Getting ranges of fragments from other nodes, over datagrams that may be lost.
//!
//! The receiver pulls, and lateness only ever makes it ask for less:
//!
//! - All transfers share one [`Window`], and the node's [`Pace`]. They wait for room here, by priority.
//! - A piece is asked for again only once its [holder](source) has answered a later request.
//! - A transfer fails only if its holder refuses, goes down, keeps passing it over, or answers nothing.

mod request;
mod source;
#[cfg(test)]
mod tests;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;

pub(crate) use self::{
    request::{Miss, Priority, Request},
    source::Standing,
};
use self::{
    source::{Asked, Source},
    window::Window,
};
use crate::{
    config::Config,
    model::fragment::Fragment,
    model::ids::NodeId,
    model::message::{Message, PRESSING, Piece},
    output::Outbox,
    pace::{Direction, Pace},
};

pub(crate) const PIECE_BYTES: u32 = 128 << 10;

/// Multiples of the peers' timeout: the wait after which a holder is late, and the silence that ends
/// its transfers, without and with bulk among them.
const LATE_AFTER: u32 = 2;
const SILENT_AFTER: [u32; 2] = [4, 24];

/// Pieces over this size count as bulk for so long after one has been slow to come. On a thin link each
/// would be given up just before it came, and be asked of the next holder.
const THIN: (u32, Duration) = (32 << 10, Duration::from_secs(60));

/// A holder is slow if an answer takes the peers' timeout, and this many times as long as the latest ones did.
const SLOW_FACTOR: u32 = 4;

/// A transfer fails once one of its pieces has been lost this often.
const LOSSES: usize = 3;

/// One that is partly done waits for a busy holder, until it has made no progress for this long.
const STALL: Duration = Duration::from_secs(10);

/// Time in which this node did not run is not its holders' silence, so no step counts for more.
const LONGEST_STEP: Duration = Duration::from_millis(250);

/// What an idle holder may add to its distance. A round trip that has never been less than the two
/// together has been in a queue all along.
const DISK_TIME: Duration = Duration::from_millis(50);

/// This node's own disk is slow if a read takes this long, with fewer than so many others ahead of it.
const SLOW_DISK: (Duration, usize) = (Duration::from_millis(150), 8);

/// The window is reopened after this long with nothing asked.
const IDLE: Duration = Duration::from_secs(5);

/// Whether it takes several pieces, and so may be long on a thin link.
pub(crate) fn is_large(fragment: &Fragment) -> bool {
    fragment.width() > PIECE_BYTES as usize
}

/// What a piece costs a link, with its request and both their headers.
pub(crate) fn wire_bytes(length: u32) -> usize {
    length as usize + 256
}

struct Transfer {
    request: Request,
    /// When it started, or last got a piece.
    progressed: Duration,
    /// The offsets of the pieces that are neither here nor on their way.
    unasked: VecDeque<u32>,
    pieces: BTreeMap<u32, Bytes>,
    /// The offset of each request that was lost.
    lost: Vec<u32>,
}

impl Transfer {
    fn piece(&self, id: u64, offset: u32) -> Piece {
        let Request { fragment, ref range, .. } = self.request;
        Piece { transfer: id, fragment, offset, length: PIECE_BYTES.min(range.end - offset) }
    }

    fn piece_count(&self) -> usize {
        self.request.range.len().div_ceil(PIECE_BYTES as usize)
    }

    fn unasked_bytes(&self) -> usize {
        self.unasked.iter().map(|offset| wire_bytes(self.piece(0, *offset).length)).sum()
    }
}

pub(crate) struct Transfers {
    me: NodeId,
    timeout: Duration,
    /// The host's time, and this one's own, which leaves out stalls.
    host_time: Duration,
    now: Duration,
    /// The numbers given to transfers and requests so far.
    numbers: Range<u64>,
    active: BTreeMap<u64, Transfer>,
    sources: BTreeMap<NodeId, Source>,
    /// Those that may have a transfer waiting.
    wanted: BTreeSet<NodeId>,
    window: Window,
    /// What other nodes have been asked for, and what they are still to be, by [`Priority`].
    in_flight_bytes: [usize; Priority::COUNT],
    unasked_bytes: [usize; Priority::COUNT],
    /// What each priority has had, as in start-time fair queueing (Goyal et al., 1996).
    virtual_time: [u64; Priority::COUNT],
    asked_at: Duration,
    /// The round trip to the farthest node, without queues.
    pub farthest: Duration,
    /// Whether a holder that was silent has answered, since this was last taken.
    pub has_recovery: bool,
    /// How long other nodes' answers have lately taken.
    delay: Duration,
    /// Until when large pieces count as bulk.
    thin_until: Duration,
    /// The earliest request that another node has answered since the last tick.
    earliest_answered: u64,
    ended: VecDeque<(u64, Result<Vec<Bytes>, Miss>)>,
}

impl Transfers {
    pub(crate) fn new(config: &Config, me: NodeId, seed: u64) -> Self {
        let first = u64::from(seed as u32) + 1;
        Self {
            me,
            timeout: config.peer_timeout,
            host_time: Duration::ZERO,
            now: Duration::ZERO,
            numbers: first..first,
            active: BTreeMap::new(),
            sources: BTreeMap::new(),
            wanted: BTreeSet::new(),
            window: Window::new(config.fetch_bytes),
            in_flight_bytes: [0; Priority::COUNT],
            unasked_bytes: [0; Priority::COUNT],
            virtual_time: [0; Priority::COUNT],
            asked_at: Duration::ZERO,
            farthest: Duration::ZERO,
            has_recovery: false,
            delay: Duration::ZERO,
            thin_until: Duration::ZERO,
            earliest_answered: u64::MAX,
            ended: VecDeque::new(),
        }
    }

    pub(crate) fn set_time(&mut self, host_time: Duration) {
        let last = std::mem::replace(&mut self.host_time, host_time);
        self.now += host_time.saturating_sub(last).min(LONGEST_STEP);
    }

    /// Says whether a node is believed to be up. One that answers is asked whatever the belief.
    pub(crate) fn set_live(&mut self, node: NodeId, is_live: bool) {
        let source = self.sources.entry(node).or_default();
        if node != self.me && std::mem::replace(&mut source.is_down, !is_live) == is_live {
            self.has_recovery |= is_live;
            match is_live {
                true => source.hear(None, self.now),
                false => self.give_up(node),
            }
        }
    }

    pub(crate) fn standing(&self, node: NodeId) -> Standing {
        self.sources.get(&node).map_or(Standing::Ready, |it| it.standing(self.now))
    }

    /// Whether a node has lately refused, or been far slower than the others.
    pub(crate) fn is_slow(&self, node: NodeId) -> bool {
        self.sources.get(&node).is_some_and(|it| it.is_slow(self.now))
    }

    /// The round trip to a node without queues, or zero if that is not known.
    pub(crate) fn round_trip(&self, node: NodeId) -> Duration {
        self.sources.get(&node).map_or(Duration::ZERO, Source::base)
    }

    /// Whether a further transfer would wait behind less than a window of others.
    pub(crate) fn has_room(&self, priority: Priority) -> bool {
        self.unasked_bytes[..=priority as usize].iter().sum::<usize>() < self.window.bytes()
    }

    /// Whether half of the window is unused.
    pub(crate) fn is_slack(&self) -> bool {
        2 * self.in_flight() < self.window.bytes()
    }

    /// Whether so many holders are late or busy that the trouble is this node's own, or everybody's.
    pub(crate) fn is_congested(&self) -> bool {
        let live = self.sources.values().filter(|it| !it.is_down);
        let is_slow =
            |it: &&Source| matches!(it.standing(self.now), Standing::Late | Standing::Busy);
        live.clone().filter(is_slow).count() > (live.count() / 4).max(1)
    }

    /// Whether fetching these segments, each given by a fragment, keeps the window full.
    pub(crate) fn is_filled_by(&self, segments: impl Iterator<Item = Fragment>) -> bool {
        // A long segment counts for only part of itself, so that the next has begun when it ends.
        let part = |it: Fragment| usize::from(it.needed) * it.width().min(4 * PIECE_BYTES as usize);
        segments.filter(is_large).map(part).sum::<usize>() > 2 * self.window.bytes()
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.active.is_empty() && self.in_flight() == 0 && !self.is_slow(self.me)
    }

    /// Queues a transfer of a range that is not empty, and returns its id.
    pub(crate) fn start(&mut self, request: Request) -> u64 {
        let id = self.next_number();
        self.sources.entry(request.node).or_default().fragment = Some(request.fragment);
        let offsets = request.range.clone().step_by(PIECE_BYTES as usize);
        let (unasked, pieces, lost) = Default::default();
        self.active.insert(id, Transfer { request, progressed: self.now, unasked, pieces, lost });
        offsets.rev().for_each(|offset| self.queue(id, offset));
        id
    }

    /// Whether any of a transfer is on its way, or has come.
    pub(crate) fn has_begun(&self, id: u64) -> bool {
        self.active.get(&id).is_none_or(|it| it.unasked.len() < it.piece_count())
    }

    /// Raises the priority of what a transfer has still to ask for.
    pub(crate) fn hasten(&mut self, id: u64, priority: Priority) {
        let Some(transfer) = self.active.get_mut(&id) else { return };
        let (node, bytes) = (transfer.request.node, transfer.unasked_bytes());
        let old = std::mem::replace(&mut transfer.request.priority, priority);
        if self.source(node).waiting[old as usize].remove(&id) {
            self.source(node).waiting[priority as usize].insert(id);
            if node != self.me {
                self.unasked_bytes[old as usize] -= bytes;
                self.unasked_bytes[priority as usize] += bytes;
            }
        }
    }

    /// Asks for no more of a transfer.
    pub(crate) fn cancel(&mut self, id: u64) {
        let Some(transfer) = self.active.remove(&id) else { return };
        let Request { node, priority, .. } = transfer.request;
        if self.source(node).waiting[priority as usize].remove(&id) && node != self.me {
            self.unasked_bytes[priority as usize] -= transfer.unasked_bytes();
        }
    }

    /// Asks for all that there is room for, and says whether that was anything.
    pub(crate) fn ask(&mut self, pace: &mut Pace, outbox: &mut Outbox) -> bool {
        let (before, now) = (self.numbers.end, self.host_time);
        if self.now >= self.asked_at + IDLE && self.in_flight() == 0 {
            self.window.reopen();
        }
        while let Some((node, priority, id)) = self.next_waiting(pace) {
            let (start, bytes) = (self.virtual_time[priority as usize], self.ask_piece(id, outbox));
            if node != self.me {
                self.virtual_time = self.virtual_time.map(|it| it.max(start));
                self.virtual_time[priority as usize] += priority.cost() * bytes as u64;
                self.asked_at = self.now;
                pace.spend(Direction::Asking, bytes, now);
            }
        }
        self.numbers.end > before
    }

    /// Takes the answer to a request or a probe.
    pub(crate) fn answered(&mut self, from: NodeId, piece: &Piece, answer: Result<Bytes, Miss>) {
        let (id, now, is_busy) = (piece.transfer, self.now, answer == Err(Miss::Busy));
        let Some(source) = self.sources.get_mut(&from) else { return };
        let transfer = self.active.get(&id).filter(|it| it.request.node == from);
        let is_ours = |it: &Transfer| {
            it.request.range.contains(&piece.offset) && it.piece(id, piece.offset) == *piece
        };
        let is_whole = answer.as_ref().map_or(true, |it| it.len() == piece.length as usize);
        if !self.numbers.contains(&id) || !is_whole || transfer.is_some_and(|it| !is_ours(it)) {
            return;
        }
        let asked = source.awaited.remove(&(id, piece.offset));
        // The answer to a repeated request may be that to the first.
        let timed = asked.filter(|it| !it.is_repeat);
        self.has_recovery |= source.is_silent && !is_busy;
        let was_slow =
            source.is_silent || timed.is_some_and(|it| now >= it.at + LATE_AFTER * self.timeout);
        if was_slow && answer.is_ok() && piece.length > THIN.0 && from != self.me {
            self.thin_until = now + THIN.1;
        }
        // A refusal for want of room passes the queue, and so says nothing of what is in it.
        match is_busy {
            true => source.set_busy(asked.is_some_and(|it| it.priority == Priority::Pressing), now),
            false => {
                source.hear(timed.map_or_else(|| source.time_of_probe(id), |it| Some(it.at)), now)
            }
        }
        let Some(asked) = asked else { return };
        self.in_flight_bytes[asked.priority as usize] -= asked.wire_bytes;
        if timed.is_some() && answer.is_ok() && from != self.me {
            let round_trip = now - asked.at;
            source.time(round_trip, now);
            let base = source.base().min(self.farthest + DISK_TIME);
            let times = [base, round_trip - base];
            self.window.answered(asked.wire_bytes, times, asked.was_window_limiting);
            self.delay = (3 * self.delay + round_trip) / 4;
            self.earliest_answered = self.earliest_answered.min(asked.order);
        }
        match answer {
            Ok(bytes) => self.got(id, piece.offset, bytes),
            Err(Miss::Busy) => self.divert(from, id, piece.offset),
            Err(miss) => self.end(id, Err(miss)),
        }
    }

    pub(crate) fn tick(&mut self, outbox: &mut Outbox) {
        let earliest_answered = std::mem::replace(&mut self.earliest_answered, u64::MAX);
        for node in Vec::from_iter(self.sources.keys().copied()) {
            match self.source(node).is_silent {
                true => self.review_silent(node, outbox),
                false => self.review(node, earliest_answered, outbox),
            }
        }
    }

    /// A transfer that has ended, with its pieces in order if it succeeded.
    pub(crate) fn poll(&mut self) -> Option<(u64, Result<Vec<Bytes>, Miss>)> {
        self.ended.pop_front()
    }

    fn next_number(&mut self) -> u64 {
        self.numbers.end += 1;
        self.numbers.end - 1
    }

    fn source(&mut self, node: NodeId) -> &mut Source {
        self.sources.get_mut(&node).expect("a holder that has been asked is never forgotten")
    }

    /// Makes a piece the next that its transfer asks for.
    fn queue(&mut self, id: u64, offset: u32) {
        let Some(transfer) = self.active.get_mut(&id) else { return };
        transfer.unasked.push_front(offset);
        let Request { node, priority, .. } = transfer.request;
        if node != self.me {
            self.unasked_bytes[priority as usize] += wire_bytes(transfer.piece(id, offset).length);
        }
        self.source(node).waiting[priority as usize].insert(id);
        self.wanted.insert(node);
    }

    /// The transfer whose turn it is, of those that there is room for.
    fn next_waiting(&mut self, pace: &Pace) -> Option<(NodeId, Priority, u64)> {
        let fits = Priority::ALL.map(|priority| self.fits(priority, pace));
        let mut first = None;
        self.wanted.retain(|&node| {
            let source = &self.sources[&node];
            for (priority, waiting) in Priority::ALL.into_iter().zip(&source.waiting) {
                let Some(&id) = waiting.first() else { continue };
                // This node's own disk takes nothing from its link.
                let may_ask = source.takes(priority, self.now)
                    && (node == self.me || fits[priority as usize]);
                let turn = (self.virtual_time[priority as usize], priority, id, node);
                if may_ask && first.is_none_or(|first| turn < first) {
                    first = Some(turn);
                }
            }
            source.waiting.iter().any(|it| !it.is_empty())
        });
        first.map(|(_, priority, id, node)| (node, priority, id))
    }

    fn in_flight(&self) -> usize {
        self.in_flight_bytes.iter().sum()
    }

    /// On a thin link one piece fills the window. A read may then exceed it by a little, or each of
    /// its round trips would wait for a background piece to end, and then behind the next.
    fn fits(&self, priority: Priority, pace: &Pace) -> bool {
        let has_room = self.in_flight() < self.window.bytes();
        let are_few = |priorities: &[Priority]| {
            let bytes: usize = priorities.iter().map(|it| self.in_flight_bytes[*it as usize]).sum();
            bytes < self.window.least_bytes(pace.share_of_log())
        };
        let is_paid = pace.allows(Direction::Asking, self.host_time);
        match priority {
            Priority::Perishable => true,
            Priority::Pressing => {
                pace.lends(Direction::Asking, self.host_time) && (has_room || are_few(&[priority]))
            }
            Priority::Urgent | Priority::Normal => {
                is_paid && (has_room || are_few(&[Priority::Urgent, Priority::Normal]))
            }
            Priority::Background => is_paid && has_room,
        }
    }

    /// Returns what the piece costs the link.
    fn ask_piece(&mut self, id: u64, outbox: &mut Outbox) -> usize {
        let (order, now) = (self.next_number(), self.now);
        let transfer = self.active.get_mut(&id).expect("it is waiting");
        let offset = transfer.unasked.pop_front().expect("it is waiting");
        let (piece, is_last) = (transfer.piece(id, offset), transfer.unasked.is_empty());
        let is_repeat = transfer.lost.contains(&offset);
        let Request { node, priority, is_bulk, .. } = transfer.request;
        let is_bulk = is_bulk || piece.length > THIN.0 && now < self.thin_until;
        let wire_bytes = if node == self.me { 0 } else { wire_bytes(piece.length) };
        self.unasked_bytes[priority as usize] -= wire_bytes;
        self.in_flight_bytes[priority as usize] += wire_bytes;
        let demand_bytes = self.in_flight() + self.unasked_bytes.iter().sum::<usize>();
        let asked = Asked {
            order,
            at: now,
            wire_bytes,
            priority,
            is_bulk,
            is_repeat,
            was_window_limiting: demand_bytes >= self.window.bytes()
                && 2 * self.in_flight() >= self.window.bytes(),
            passed_at: None,
            is_unqueued: self.sources[&node].awaited.len() < SLOW_DISK.1,
        };
        let source = self.source(node);
        if is_last {
            source.waiting[priority as usize].remove(&id);
        }
        if source.awaited.is_empty() {
            (source.heard_at, source.is_late) = (now, false);
        }
        source.awaited.insert((id, offset), asked);
        let payload = if priority == Priority::Pressing { PRESSING } else { &[] };
        outbox.send_datagram(node, Message::Get(piece).encode(payload));
        wire_bytes
    }

    fn got(&mut self, id: u64, offset: u32, bytes: Bytes) {
        let Some(transfer) = self.active.get_mut(&id) else { return };
        transfer.pieces.insert(offset, bytes);
        transfer.progressed = self.now;
        if transfer.pieces.len() == transfer.piece_count() {
            let pieces = std::mem::take(&mut transfer.pieces).into_values().collect();
            self.end(id, Ok(pieces));
        }
    }

    /// Lets all that have not begun go to another holder than this busy one.
    fn divert(&mut self, node: NodeId, id: u64, offset: u32) {
        self.queue(id, offset);
        let source = &self.sources[&node];
        let refused = Priority::ALL.into_iter().filter(|it| !source.takes(*it, self.now));
        let waiting = refused.flat_map(|it| &source.waiting[it as usize]).copied();
        let may_leave =
            |id: &u64| !self.has_begun(*id) || self.now >= self.active[id].progressed + STALL;
        for id in Vec::from_iter(waiting.filter(may_leave)) {
            self.end(id, Err(Miss::Busy));
        }
    }

    fn end(&mut self, id: u64, result: Result<Vec<Bytes>, Miss>) {
        if self.active.contains_key(&id) {
            self.cancel(id);
            self.ended.push_back((id, result));
        }
    }

    fn review(&mut self, node: NodeId, earliest_answered: u64, outbox: &mut Outbox) {
        let (now, timeout, delay) = (self.now, self.timeout, self.delay);
        for ((id, offset), asked) in self.source(node).take_lost(timeout / 2, now) {
            self.in_flight_bytes[asked.priority as usize] -= asked.wire_bytes;
            let Some(transfer) = self.active.get_mut(&id) else { continue };
            transfer.lost.push(offset);
            match transfer.lost.iter().filter(|it| **it == offset).count() >= LOSSES {
                true => self.end(id, Err(Miss::Unknown)),
                false => self.queue(id, offset),
            }
        }
        if node == self.me {
            self.review_disk();
        }
        let source = self.source(node);
        let Some(oldest) = source.oldest() else { return };
        source.is_late = now >= oldest.at + source.base() + LATE_AFTER * timeout;
        if now >= oldest.at + timeout.max(SLOW_FACTOR * delay) {
            source.set_slow(now);
        }
        // Its answers may be behind earlier ones on this node's own link.
        if earliest_answered < oldest.order {
            source.heard_at = now;
        }
        let is_bulk = source.awaited.values().any(|it| it.is_bulk);
        let patience = (SILENT_AFTER[usize::from(is_bulk)] * timeout).max(4 * delay);
        if now >= source.heard_at + patience {
            self.give_up(node);
        } else if now >= source.heard_at.max(source.probed_at()) + timeout {
            self.probe(node, outbox);
        }
    }

    /// Once this node's disk proves slow, the copies that wait for it are sought elsewhere.
    fn review_disk(&mut self) {
        let (me, now) = (self.me, self.now);
        let source = self.source(me);
        if !source.oldest().is_some_and(|it| it.is_unqueued && now >= it.at + SLOW_DISK.0) {
            return;
        }
        let was_slow = source.is_slow(now);
        source.set_slow(now);
        let is_copy = |it: &Request| it.node == me && it.fragment.is_kept();
        let copies = self.active.iter().filter(|(_, it)| !was_slow && is_copy(&it.request));
        for id in Vec::from_iter(copies.map(|(id, _)| *id)) {
            self.end(id, Err(Miss::Busy));
        }
    }

    /// What waits for a silent holder fails unless a probe is answered in time. A holder that is up
    /// is probed in any case, now and then, as nothing else would show that it has recovered.
    fn review_silent(&mut self, node: NodeId, outbox: &mut Outbox) {
        let (now, source) = (self.now, &self.sources[&node]);
        let patience = SILENT_AFTER[0] * self.timeout;
        let waiting = Vec::from_iter(source.waiting.iter().flatten().copied());
        let gap = if waiting.is_empty() { patience } else { self.timeout };
        if now >= source.probed_at() + gap && !(source.is_down && waiting.is_empty()) {
            self.probe(node, outbox);
        }
        for id in waiting {
            if now >= self.active[&id].progressed + patience {
                self.end(id, Err(Miss::Unknown));
            }
        }
    }

    fn probe(&mut self, node: NodeId, outbox: &mut Outbox) {
        let (transfer, now) = (self.next_number(), self.now);
        let source = self.source(node);
        source.probe(transfer, now);
        if let Some(fragment) = source.fragment {
            outbox.send(node, &Message::Get(Piece { transfer, fragment, offset: 0, length: 0 }));
        }
    }

    /// Ends all the transfers from a holder that is down or silent.
    fn give_up(&mut self, node: NodeId) {
        let source = self.source(node);
        source.is_silent = true;
        let awaited = std::mem::take(&mut source.awaited);
        let waiting = source.waiting.iter().flatten().copied();
        let ids = BTreeSet::from_iter(waiting.chain(awaited.keys().map(|(id, _)| *id)));
        awaited.values().for_each(|it| self.in_flight_bytes[it.priority as usize] -= it.wire_bytes);
        ids.into_iter().for_each(|id| self.end(id, Err(Miss::Unknown)));
    }
}
