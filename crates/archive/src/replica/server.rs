//! Serving ranges of this node's files, at the [`Pace`](crate::pace::Pace) that its log allows.
//!
//! Requests wait here and not on the link, where the log would be behind their answers. One that would
//! wait for long is refused as busy, so that its reader can go elsewhere. A [pressing](PRESSING) one
//! keeps its place, but is served on credit, at the cost of those that come after it.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;

use crate::{
    context::Context,
    job::Work,
    model::ids::NodeId,
    model::message::{BUSY, Message, PRESSING, Piece},
    pace::Direction,
    transfer::wire_bytes,
};

/// It is well above the queueing that readers aim at, so only a holder that stands out refuses.
const LONGEST_WAIT: Duration = Duration::from_millis(800);

/// The most requests that wait here, and the most that the disk is given for other nodes.
const MAX_QUEUED: usize = 16_384;
const MAX_AT_DISK: usize = 1024;

#[derive(Default)]
pub(crate) struct Server {
    queue: VecDeque<Waiting>,
    queued_bytes: usize,
    at_disk: usize,
}

#[derive(Clone, Copy)]
struct Waiting {
    came: Duration,
    from: NodeId,
    piece: Piece,
    is_pressing: bool,
}

impl Server {
    pub(crate) fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    pub(crate) fn request(
        &mut self,
        from: NodeId,
        piece: Piece,
        payload: &[u8],
        context: &mut Context,
    ) {
        let is_pressing = payload == PRESSING;
        // An empty piece is a probe, whose answer must follow those to all earlier requests.
        let is_long = piece.length > 0
            && !is_pressing
            && context.pace.time_of(self.queued_bytes) > LONGEST_WAIT;
        if from == context.me && self.at_disk < MAX_QUEUED {
            self.read(from, piece, context);
        } else if from == context.me || is_long || self.queue.len() >= MAX_QUEUED {
            refuse(from, piece, context);
        } else {
            self.queued_bytes += wire_bytes(piece.length);
            self.queue.push_back(Waiting { came: context.now, from, piece, is_pressing });
            self.advance(context);
        }
    }

    pub(crate) fn served(&mut self, to: NodeId, datagram: Option<Bytes>, context: &mut Context) {
        self.at_disk -= 1;
        if let Some(datagram) = datagram {
            context.outbox.send_datagram(to, datagram);
        }
        self.advance(context);
    }

    /// Serves what the pace allows by now, and refuses what has waited too long.
    pub(crate) fn advance(&mut self, context: &mut Context) {
        while let Some(&Waiting { came, from, piece, is_pressing }) = self.queue.front() {
            let (now, bytes) = (context.now, wire_bytes(piece.length));
            let is_paid = piece.length == 0
                || context.pace.allows(Direction::Serving, now)
                || is_pressing && context.pace.lends(Direction::Serving, now);
            if is_paid && self.at_disk < MAX_AT_DISK {
                context.pace.spend(Direction::Serving, bytes, now);
                self.read(from, piece, context);
            } else if now >= came + LONGEST_WAIT {
                refuse(from, piece, context);
            } else {
                return;
            }
            self.queue.pop_front();
            self.queued_bytes -= bytes;
        }
    }

    fn read(&mut self, to: NodeId, piece: Piece, context: &mut Context) {
        self.at_disk += 1;
        context.outbox.run(Work::Serve { to, piece });
    }
}

fn refuse(to: NodeId, piece: Piece, context: &mut Context) {
    context.stats.requests_refused += 1;
    context.outbox.send_datagram(to, Message::Unreadable(piece).encode(BUSY));
}
