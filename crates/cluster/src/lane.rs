//! Gathering items into frames, and taking them out again.
//!
//! A frame is `flags, session, number, express items, a piece of a batch`. A *batch* is a run of
//! whole items; one too big for a frame is cut into pieces, and the first of those is preceded by
//! the batch's size. *Express* items (node heartbeats, heartbeats)
//! jump the queue and ride between the pieces, so a 16 MB entry cannot make its sender look dead.
//! They never cause a frame by themselves. On a thin link the pieces shrink, so that they still get by.
//!
//! The receiver drops frames that come late or twice, and batches that have lost a piece.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes, BytesMut};

use crate::codec::{Malformed, Reader, Writer, put_varint};
use crate::config::Timing;
use crate::wire::{Item, Route};

/// The largest datagram that can be sent.
pub const MAX_DATAGRAM_BYTES: usize = 64 << 20;
pub(crate) const PIECE_BYTES: usize = 256 << 10;
const MIN_PIECE_BYTES: usize = 4 << 10;
/// A batch begins with this much room, as growing from nothing would move it several times.
const USUAL_BATCH_BYTES: usize = 1 << 10;
const MAX_EXPRESS_BYTES: usize = 256 << 10;
/// No frame is larger: a piece, the express items, and room for the one that overshot.
pub(crate) const MAX_FRAME_BYTES: usize = 2 << 20;
/// No batch is larger: a piece, and the item that overshot.
const MAX_RESERVED_BYTES: usize = MAX_DATAGRAM_BYTES + MAX_FRAME_BYTES;
/// Datagrams are refused while this much is waiting.
const MAX_QUEUED_BYTES: usize = 32 << 20;

const FIRST_PIECE: u8 = 1;
const LAST_PIECE: u8 = 2;

/// One of the three connections between a pair of nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// The logs, and datagrams that are small and urgent.
    Log,
    /// Datagrams that are large and must not delay the logs.
    Bulk,
    /// Datagrams that pass between the application's own threads, by way of
    /// [`DirectLinks`](crate::DirectLinks). The [`Cluster`](crate::Cluster) never sees this lane.
    Direct,
}

impl Lane {
    /// Both of the lanes that the cluster uses.
    pub const ALL: [Self; 2] = [Self::Log, Self::Bulk];
}

/// The state of one connection, as the driver sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LinkState {
    /// Not connected. Whatever was queued is dropped.
    #[default]
    Down,
    /// Able to take a frame.
    Ready,
    /// Connected, but still sending an earlier frame.
    Busy,
}

/// Why a datagram was not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// There is no connection to that node just now.
    #[error("the node is unreachable")]
    Unreachable,
    /// Too much is already waiting for that node.
    #[error("too much is already queued for the node")]
    Full,
    /// It is over [`MAX_DATAGRAM_BYTES`].
    #[error("the datagram is too large")]
    TooLarge,
}

/// What is waiting to be sent on one connection.
#[derive(Clone, Copy, Debug, Default)]
pub struct SendQueue {
    /// The connection's state.
    pub state: LinkState,
    /// How much is waiting.
    pub queued_bytes: usize,
    /// How much has ever been queued, of which that is the last.
    pub offered_bytes: u64,
}

impl SendQueue {
    /// Whether it would take a datagram of this size.
    pub fn check(&self, bytes: usize) -> Result<(), SendError> {
        match self.state {
            _ if bytes > MAX_DATAGRAM_BYTES => Err(SendError::TooLarge),
            LinkState::Down => Err(SendError::Unreachable),
            _ if self.queued_bytes >= MAX_QUEUED_BYTES => Err(SendError::Full),
            _ => Ok(()),
        }
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    state: LinkState,
    express: Writer,
    batches: VecDeque<Writer>,
    queued_bytes: usize,
    /// All that has ever been queued.
    offered_bytes: u64,
    /// What a piece is held to, while the link is too thin for a whole one.
    piece_limit: Option<usize>,
    last_frame_bytes: usize,
    /// Whether part of the first batch has gone.
    cut: bool,
    /// Whether there is a reason to send, apart from the batches.
    wanted: bool,
    /// The same, for a reason that can wait until then for some other.
    wanted_by: Option<Instant>,
    /// Whether the last frame was full and left more behind, which need not wait for the tick.
    overflowed: bool,
    sent: Option<Instant>,
    /// Until when all that is queued can wait for a frame that goes for some other reason.
    timeout: Option<Instant>,
    /// When the latest datagrams were, or are, to leave.
    datagrams_due: Option<Instant>,
    /// Tells this run of frame numbers from earlier ones.
    session: u64,
    number: u64,
}

impl Outbox {
    pub(crate) fn new(session: u64) -> Self {
        Self { session, ..Self::default() }
    }

    pub(crate) fn state(&self) -> LinkState {
        self.state
    }

    pub(crate) fn send_queue(&self) -> SendQueue {
        let Self { state, queued_bytes, offered_bytes, .. } = *self;
        SendQueue { state, queued_bytes, offered_bytes }
    }

    pub(crate) fn set_state(&mut self, state: LinkState) {
        if state == LinkState::Down {
            let Self { number, offered_bytes, .. } = *self;
            *self = Self { number, offered_bytes, ..Self::new(self.session) };
        }
        self.state = state;
    }

    /// The link is no longer busy with the last frame. If that took half an election timeout, pieces
    /// shrink to what it carries in a heartbeat. Each full one then lets the next be twice as large.
    pub(crate) fn note_drained(&mut self, now: Instant, timing: &Timing) {
        let took = self.sent.map_or(Duration::ZERO, |sent| now.saturating_duration_since(sent));
        if self.piece_limit.is_some() || took > timing.election_timeout / 2 {
            let fits =
                (self.last_frame_bytes as f64 * timing.heartbeat.div_duration_f64(took)) as usize;
            self.piece_limit = Some(fits.clamp(MIN_PIECE_BYTES, self.piece_bytes()));
        }
    }

    fn piece_bytes(&self) -> usize {
        self.piece_limit.unwrap_or(PIECE_BYTES)
    }

    pub(crate) fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub(crate) fn session(&self) -> u64 {
        self.session
    }

    pub(crate) fn offered_bytes(&self) -> u64 {
        self.offered_bytes
    }

    /// Queues an item, unless the link is down or the queue is full.
    pub(crate) fn offer(&mut self, item: &Item) -> Result<(), SendError> {
        if self.state == LinkState::Down {
            return Err(SendError::Unreachable);
        }
        if self.queued_bytes >= MAX_QUEUED_BYTES {
            return Err(SendError::Full);
        }
        self.timeout = None;
        let sealed = usize::from(self.cut);
        if self.batches.len() == sealed || self.batches.back().is_some_and(is_full) {
            self.batches.push_back(Writer::with_capacity(USUAL_BATCH_BYTES));
        }
        let batch = self.batches.back_mut().expect("one was just made");
        let before = batch.len();
        item.encode(batch);
        self.queued_bytes += batch.len() - before;
        self.offered_bytes += (batch.len() - before) as u64;
        Ok(())
    }

    /// Queues an item whose loss its sender will make good.
    pub(crate) fn push(&mut self, item: &Item) {
        let _ = self.offer(item);
    }

    /// The same, for one that need not leave until `due`.
    pub(crate) fn push_by(&mut self, item: &Item, due: Instant) {
        let _ = self.offer_by(item, due);
    }

    /// Queues a datagram, which causes no frame within `gap` of the last one that datagrams did.
    pub(crate) fn offer_datagram(
        &mut self,
        bytes: Bytes,
        now: Instant,
        gap: Duration,
    ) -> Result<(), SendError> {
        let due = match self.datagrams_due {
            Some(due) if due > now || self.sent < Some(due) && self.queued_bytes > 0 => due,
            last => last.map_or(now, |last| now.max(last + gap)),
        };
        self.datagrams_due = Some(due);
        self.offer_by(&Item::Datagram(bytes), due)
    }

    fn offer_by(&mut self, item: &Item, due: Instant) -> Result<(), SendError> {
        let timeout = if self.queued_bytes == 0 { Some(due) } else { self.timeout.min(Some(due)) };
        self.offer(item)?;
        self.timeout = timeout;
        Ok(())
    }

    pub(crate) fn push_express(&mut self, item: &Item) {
        if self.state != LinkState::Down && self.express.len() < MAX_EXPRESS_BYTES {
            item.encode(&mut self.express);
        }
    }

    /// Asks for a frame, even though nothing may be queued yet.
    pub(crate) fn want(&mut self) {
        self.wanted = true;
    }

    /// The same, for one that need not leave until `due`.
    pub(crate) fn want_by(&mut self, due: Instant) {
        self.wanted_by = Some(self.wanted_by.map_or(due, |earlier| earlier.min(due)));
    }

    pub(crate) fn has_output(&self) -> bool {
        self.wanted || self.wanted_by.is_some() || self.queued_bytes > 0
    }

    /// When the next frame should go, if there is one and the link can take it.
    pub(crate) fn due(&self, now: Instant, tick: Duration) -> Option<Instant> {
        let ticked = self.sent.filter(|_| !self.overflowed).map_or(now, |sent| sent + tick);
        let queued = (self.queued_bytes > 0).then(|| self.timeout.unwrap_or(ticked));
        let due = [self.wanted.then_some(ticked), self.wanted_by, queued].into_iter().flatten();
        due.min().filter(|_| self.state == LinkState::Ready).map(|due| due.max(ticked))
    }

    /// Whether the frame now due begins a tick, and has room for entries to be gathered into it.
    pub(crate) fn take_want(&mut self) -> bool {
        !self.overflowed && std::mem::take(&mut self.wanted) | self.wanted_by.take().is_some()
    }

    pub(crate) fn frame(&mut self, now: Instant) -> Option<Bytes> {
        let waiting = self.batches.front().map_or(0, Writer::len);
        let (express, piece) = (self.express.len(), waiting.min(self.piece_bytes()));
        if express + piece == 0 {
            return None;
        }
        self.number += 1;
        let mut frame = BytesMut::with_capacity(32 + express + piece);
        let first = if self.cut { 0 } else { FIRST_PIECE };
        self.cut = piece < waiting;
        frame.put_u8(first | if self.cut { 0 } else { LAST_PIECE });
        frame.put_u64_le(self.session);
        put_varint(&mut frame, self.number);
        put_varint(&mut frame, express as u64);
        self.express.drain_into(&mut frame, express);
        if first == FIRST_PIECE && self.cut {
            put_varint(&mut frame, waiting as u64);
        }
        if let Some(batch) = self.batches.front_mut() {
            batch.drain_into(&mut frame, piece);
            if !self.cut {
                self.batches.pop_front();
            }
        }
        self.queued_bytes -= piece;
        self.overflowed = self.queued_bytes > 0;
        if piece == self.piece_bytes() {
            self.piece_limit = Some(2 * piece).filter(|limit| *limit < PIECE_BYTES);
        }
        (self.sent, self.last_frame_bytes) = (Some(now), frame.len());
        Some(frame.freeze())
    }
}

/// Reserves room for a whole batch at its first piece. Growing the buffer instead would copy most
/// of it again and again. A small piece reserves less in proportion.
fn buffer_for_batch(input: &mut Reader) -> Result<BytesMut, Malformed> {
    let bytes = usize::try_from(input.varint()?).unwrap_or(usize::MAX);
    if !(MIN_PIECE_BYTES..=PIECE_BYTES).contains(&input.0.len()) {
        return Err(Malformed("batch"));
    }
    Ok(BytesMut::with_capacity(bytes.min(MAX_RESERVED_BYTES / PIECE_BYTES * input.0.len())))
}

fn is_full(batch: &Writer) -> bool {
    batch.len() >= PIECE_BYTES
}

#[derive(Default)]
pub(crate) struct Inbox {
    /// The last frame number from each of the sender's recent runs.
    sessions: VecDeque<(u64, u64)>,
    /// An unfinished batch, and the session that it is from.
    partial: Option<(u64, BytesMut)>,
    /// The session and number of the last frame, if it had come before, and how many in a row had.
    repeats: Option<(u64, u64, u32)>,
    /// The session of the last frame that was taken.
    pub(crate) session: u64,
    /// Whether that has changed, or many frames were missed, since the caller last cleared this.
    pub(crate) was_interrupted: bool,
}

impl Inbox {
    const REMEMBERED_SESSIONS: usize = 8;
    /// No network repeats this many frames in order, and delivers nothing else meanwhile.
    const REPEATS: u32 = 16;
    const MANY_MISSED: u64 = 8;

    /// The session of a sender that is numbering its frames all over again, as a process does that
    /// has been put back with its memory. Nothing more is taken from it.
    pub(crate) fn rewound_session(&self) -> Option<u64> {
        self.repeats.filter(|(.., count)| *count >= Self::REPEATS).map(|(session, ..)| session)
    }

    /// Takes nothing more from the present session, which soon counts as rewound.
    pub(crate) fn shun(&mut self) {
        *self.last_number(self.session) = u64::MAX;
    }

    pub(crate) fn has_partial_batch(&self) -> bool {
        self.partial.is_some()
    }

    /// The items that a frame completes, the express ones first.
    pub(crate) fn open(&mut self, frame: Bytes, route: Route) -> Result<Vec<Item>, Malformed> {
        let mut input = Reader(frame);
        let flags = input.byte()?;
        let session = input.0.try_get_u64_le().map_err(|_| Malformed("frame"))?;
        let (number, express) = (input.varint()?, input.bytes()?);
        let repeats =
            self.repeats.take().filter(|it| (it.0, it.1) == (session, number.wrapping_sub(1)));
        let last = self.last_number(session);
        if number <= *last {
            let count = repeats.map_or(1, |(.., count)| count.saturating_add(1));
            if count >= Self::REPEATS {
                *last = u64::MAX;
            }
            self.repeats = Some((session, number, count));
            return Ok(Vec::new());
        }
        let missed = number - std::mem::replace(last, number) - 1;
        self.was_interrupted |=
            std::mem::replace(&mut self.session, session) != session || missed >= Self::MANY_MISSED;

        let partial = self.partial.take().filter(|(of, _)| *of == session && missed == 0);
        let mut batch = Bytes::new();
        if flags == FIRST_PIECE | LAST_PIECE {
            batch = input.0;
        } else if let Some(mut pieces) = match flags & FIRST_PIECE {
            0 => partial.map(|(_, pieces)| pieces),
            _ => Some(buffer_for_batch(&mut input)?),
        } {
            pieces.put_slice(&input.0);
            match flags & LAST_PIECE {
                0 => self.partial = Some((session, pieces)),
                _ => batch = pieces.freeze(),
            }
        }

        let mut items = Vec::new();
        for mut input in [Reader(express), Reader(batch)] {
            while !input.is_empty() {
                items.push(Item::decode(&mut input, route)?);
            }
        }
        Ok(items)
    }

    fn last_number(&mut self, session: u64) -> &mut u64 {
        let position = self.sessions.iter().position(|(known, _)| *known == session);
        if position.is_none() {
            self.sessions.truncate(Self::REMEMBERED_SESSIONS - 1);
            self.sessions.push_front((session, 0));
        }
        &mut self.sessions[position.unwrap_or(0)].1
    }
}
