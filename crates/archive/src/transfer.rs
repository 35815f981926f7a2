//! Getting a range of one fragment from one node, over datagrams that may be lost.
//!
//! The receiver pulls, a few pieces at a time, so a large range never floods a link that the log
//! shares. Every transfer ends: with all its pieces, or when the node lacks them or stays silent.
//!
//! A node answers roughly in the order asked. So a transfer counts no time while pieces of earlier ones
//! are arriving from its node: it is queued behind them, and asking again would lengthen the queue.
//!
//! Background transfers also share one delay-based congestion window, whatever their nodes. So they
//! take what a link has to spare, and keep no long queue in front of reads or of each other.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::{Range, RangeInclusive},
    time::Duration,
};

use bytes::Bytes;

use crate::{
    model::fragment::Fragment,
    model::ids::NodeId,
    model::message::{Message, Piece},
    output::Outbox,
};

pub(crate) const PIECE_BYTES: u32 = 128 << 10;

/// Pieces asked for and not yet received.
const WINDOW: usize = 4;

/// The same for all background transfers together.
const BACKGROUND_WINDOW: RangeInclusive<usize> = 1..=1024;

/// How many times as long bulk waits.
const BULK_WAIT: u32 = 8;

/// Whether it takes several pieces, and so may be long on a thin link.
pub(crate) fn is_large(fragment: &Fragment) -> bool {
    fragment.width() > PIECE_BYTES as usize
}

/// What to get.
pub(crate) struct Request {
    pub node: NodeId,
    pub fragment: Fragment,
    pub range: Range<u32>,
    /// How many timeouts in a row end the transfer. Each is twice as long as the one before.
    pub time_limit: u32,
    /// Bulk may fill a link, where asking again would only lengthen the queue. So it waits longer,
    /// and counts no time while other bulk is arriving from the same node.
    pub bulk: bool,
    /// Whether nobody is waiting for it. Such transfers take turns, the earliest first.
    pub background: bool,
}

/// Why a transfer failed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Miss {
    /// The node said that those bytes are missing or damaged.
    Absent,
    /// It was silent, or could not look.
    Unknown,
}

struct Transfer {
    request: Request,
    /// One for each piece asked for so far.
    pieces: Vec<Option<Bytes>>,
    /// When each was first asked for.
    asked: Vec<Duration>,
    timeouts: u32,
    /// Set at the first tick after any progress, because only a tick knows the time.
    deadline: Option<Duration>,
}

pub(crate) struct Transfers {
    timeout: Duration,
    /// As of the last tick.
    now: Duration,
    /// It grows by one for each piece that comes within the timeout, and loses a quarter for any other.
    background_window: usize,
    /// How long the last full background piece from another node took. Such transfers wait a few times that.
    background_delay: Duration,
    next_id: u64,
    active: BTreeMap<u64, Transfer>,
    /// The earliest transfer, active or not, for which each node has sent a piece since the last tick.
    arriving: BTreeMap<NodeId, u64>,
    ended: VecDeque<(u64, Result<Vec<Bytes>, Miss>)>,
}

impl Transfer {
    fn piece_count(&self) -> usize {
        self.request.range.len().div_ceil(PIECE_BYTES as usize)
    }

    fn piece(&self, id: u64, index: usize) -> Piece {
        let Request { fragment, ref range, .. } = self.request;
        let offset = range.start + index as u32 * PIECE_BYTES;
        Piece { transfer: id, fragment, offset, length: PIECE_BYTES.min(range.end - offset) }
    }

    /// Which of the awaited pieces this is.
    fn awaited(&self, piece: &Piece) -> Option<usize> {
        let index = (piece.offset.checked_sub(self.request.range.start)? / PIECE_BYTES) as usize;
        let awaited = self.pieces.get(index)?.is_none();
        (awaited && self.piece(piece.transfer, index) == *piece).then_some(index)
    }

    /// When the earliest of the awaited pieces was asked for.
    fn waits_since(&self) -> Option<Duration> {
        Some(self.asked[self.pieces.iter().position(Option::is_none)?])
    }

    fn in_flight(&self) -> usize {
        self.pieces.iter().filter(|it| it.is_none()).count()
    }

    /// Says whether there was a piece to ask for, and room.
    fn ask_next(&mut self, id: u64, now: Duration, outbox: &mut Outbox) -> bool {
        let may_ask = self.pieces.len() < self.piece_count() && self.in_flight() < WINDOW;
        if may_ask {
            outbox.send(self.request.node, &Message::Get(self.piece(id, self.pieces.len())));
            self.pieces.push(None);
            self.asked.push(now);
        }
        may_ask
    }
}

impl Transfers {
    pub(crate) fn new(timeout: Duration, seed: u64) -> Self {
        let next_id = u64::from(seed as u32);
        Self {
            timeout,
            now: Duration::ZERO,
            background_window: WINDOW,
            background_delay: Duration::ZERO,
            next_id,
            active: BTreeMap::new(),
            arriving: BTreeMap::new(),
            ended: VecDeque::new(),
        }
    }

    /// Begins a transfer of a range that is not empty, and returns its id.
    pub(crate) fn start(&mut self, request: Request, outbox: &mut Outbox) -> u64 {
        self.next_id += 1;
        let (pieces, asked) = Default::default();
        let mut transfer = Transfer { request, pieces, asked, timeouts: 0, deadline: None };
        let background = transfer.request.background;
        while !background && transfer.ask_next(self.next_id, self.now, outbox) {}
        self.active.insert(self.next_id, transfer);
        if background {
            self.fill_background_window(outbox);
        }
        self.next_id
    }

    /// Says whether it is then full. A transfer that has timed out takes no room, or a silent node
    /// would hold up the others.
    fn fill_background_window(&mut self, outbox: &mut Outbox) -> bool {
        let counts = |it: &Transfer| it.request.background && it.timeouts == 0;
        let mut used: usize =
            self.active.values().filter(|it| counts(it)).map(Transfer::in_flight).sum();
        for (&id, transfer) in self.active.iter_mut().filter(|(_, it)| counts(it)) {
            while used < self.background_window && transfer.ask_next(id, self.now, outbox) {
                used += 1;
            }
        }
        used >= self.background_window
    }

    /// Whether fetching these segments, each given by a fragment, keeps the background window full.
    pub(crate) fn is_filled_by(&self, segments: impl Iterator<Item = Fragment>) -> bool {
        let at_once = |it: Fragment| {
            usize::from(it.needed) * it.width().div_ceil(PIECE_BYTES as usize).min(WINDOW)
        };
        // Twice over, as some pieces come from this node's own disk, and transfers end unevenly.
        segments.filter(is_large).map(at_once).sum::<usize>() > 2 * self.background_window
    }

    pub(crate) fn cancel(&mut self, id: u64) {
        self.active.remove(&id);
    }

    pub(crate) fn got(&mut self, from: NodeId, piece: &Piece, payload: Bytes, outbox: &mut Outbox) {
        let id = piece.transfer;
        self.arriving
            .entry(from)
            .and_modify(|earliest| *earliest = id.min(*earliest))
            .or_insert(id);
        let Some(transfer) = self.active.get_mut(&id) else { return };
        let whole = payload.len() == piece.length as usize;
        let Some(index) = transfer.awaited(piece).filter(|_| whole) else { return };
        transfer.pieces[index] = Some(payload);
        (transfer.timeouts, transfer.deadline) = (0, None);
        let Request { node, bulk, background, .. } = transfer.request;
        let asked = transfer.asked[index];
        let is_prompt = self.now <= asked + self.timeout;
        if !background {
            transfer.ask_next(id, self.now, outbox);
        }
        if transfer.pieces.len() == transfer.piece_count() && transfer.in_flight() == 0 {
            self.ended.push_back((id, Ok(transfer.pieces.drain(..).flatten().collect())));
            self.cancel(id);
        }
        if background {
            let (least, most) = BACKGROUND_WINDOW.into_inner();
            if !is_prompt {
                self.background_window = least.max(self.background_window * 3 / 4);
            }
            // This node's own disk says nothing of its link.
            let is_remote = node != outbox.me;
            if is_remote && piece.length == PIECE_BYTES {
                // What was asked for no sooner may be behind this piece on this node's own link.
                let behind = self.active.values_mut().filter(|it| it.waits_since() >= Some(asked));
                behind.filter(|it| it.request.background).for_each(|it| it.deadline = None);
                self.background_delay = (self.now - asked).min(2 * BULK_WAIT * self.timeout);
            }
            let may_grow = is_prompt && is_remote && self.background_window < most;
            if self.fill_background_window(outbox) && may_grow {
                self.background_window += 1;
                self.fill_background_window(outbox);
            }
        }
        if bulk {
            let behind =
                self.active.values_mut().filter(|it| it.request.bulk && it.request.node == node);
            behind.for_each(|it| it.deadline = None);
        }
    }

    pub(crate) fn refused(&mut self, piece: &Piece, miss: Miss) {
        if self.active.get(&piece.transfer).is_some_and(|it| it.awaited(piece).is_some()) {
            self.cancel(piece.transfer);
            self.ended.push_back((piece.transfer, Err(miss)));
        }
    }

    pub(crate) fn tick(&mut self, now: Duration, outbox: &mut Outbox) {
        let arriving = std::mem::take(&mut self.arriving);
        self.now = now;
        self.active.retain(|&id, transfer| {
            if transfer.in_flight() == 0 {
                return true;
            }
            if arriving.get(&transfer.request.node).is_some_and(|earliest| *earliest < id) {
                transfer.deadline = None;
            }
            let mut timeout = self.timeout * if transfer.request.bulk { BULK_WAIT } else { 1 };
            if transfer.request.background {
                timeout = timeout.max(3 * self.background_delay);
            }
            if now < *transfer.deadline.get_or_insert(now + timeout) {
                return true;
            }
            transfer.timeouts += 1;
            if transfer.timeouts >= transfer.request.time_limit {
                self.ended.push_back((id, Err(Miss::Unknown)));
                return false;
            }
            transfer.deadline = Some(now + timeout * (1 << transfer.timeouts));
            for index in (0..transfer.pieces.len()).filter(|&i| transfer.pieces[i].is_none()) {
                outbox.send(transfer.request.node, &Message::Get(transfer.piece(id, index)));
            }
            true
        });
        self.fill_background_window(outbox);
    }

    /// A transfer that has ended, with its pieces in order if it succeeded.
    pub(crate) fn poll(&mut self) -> Option<(u64, Result<Vec<Bytes>, Miss>)> {
        self.ended.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        model::fragment::Content,
        model::ids::{SegmentId, ShardId},
    };

    #[test]
    fn a_transfer_that_is_queued_behind_others_waits_and_one_that_is_passed_over_fails() {
        let (node, timeout) = (NodeId(1), Duration::from_millis(500));
        let (mut transfers, mut outbox) = (Transfers::new(timeout, 0), Outbox::new(NodeId(0)));
        let segment = SegmentId { shard: ShardId(0), number: 0 };
        let fragment = Fragment::kept(segment, Content { length: 1, checksum: 0 });
        let request = || Request {
            node,
            fragment,
            range: 0..1,
            time_limit: 2,
            bulk: false,
            background: false,
        };
        let ids = Vec::from_iter((0..100).map(|_| transfers.start(request(), &mut outbox)));

        // One answer comes every 100 ms, for ten seconds, and the first is lost.
        for (&transfer, step) in ids.iter().zip(0..).skip(1) {
            let piece = Piece { transfer, fragment, offset: 0, length: 1 };
            transfers.got(node, &piece, Bytes::from_static(&[0]), &mut outbox);
            transfers.tick(timeout * step / 5, &mut outbox);
        }
        let ended = Vec::from_iter(std::iter::from_fn(|| transfers.poll()));
        let failed = ended.iter().filter(|(_, pieces)| pieces.is_err()).map(|(id, _)| *id);
        assert_eq!((ended.len(), Vec::from_iter(failed)), (100, vec![ids[0]]));
    }
}
