//! Taking trees and large commits [in chunks](hawser_protocol::chunks), at the pace of the link.

mod reassembly;
mod window;

use hawser_protocol::chunks::{divisible_bytes, join, needs_credit};
use hawser_protocol::wire::{Chunk, ChunkCredit, notice::Kind};

use self::reassembly::{Reassembly, Step};
use self::window::ChunkWindow;
use super::Device;
use crate::base::event::{Event, Transfer};
use crate::connection::LinkId;

#[derive(Default)]
pub(super) struct ChunkReceiver {
    window: ChunkWindow,
    reassembly: Reassembly,
}

impl ChunkReceiver {
    /// Starts on a new connection, and returns the credit for its Hello.
    pub(super) fn restart(&mut self, most_bytes: u64, round_trip_ms: u64) -> u32 {
        self.reassembly.interrupt();
        self.window = ChunkWindow::new(most_bytes, round_trip_ms);
        self.window.first_bytes
    }

    pub(super) fn transfers(&self) -> impl Iterator<Item = Transfer> {
        self.reassembly.transfers()
    }

    pub(super) fn is_downloading(&self) -> bool {
        self.reassembly.is_downloading()
    }

    pub(super) fn note_ping(&mut self, round_trip_ms: u64) {
        self.window.note_ping(round_trip_ms);
    }

    /// Counts a notice that has come whole, as the relay did.
    pub(super) fn charge(&mut self, notice: &Kind, now_ms: u64) {
        let bytes = divisible_bytes(notice);
        if needs_credit(bytes, self.window.first_bytes) {
            self.window.charge(bytes, true, now_ms);
        }
    }
}

impl Device {
    pub(super) fn handle_chunk(&mut self, link: LinkId, chunk: Chunk) {
        let Some(step) = self.chunks.reassembly.take(&chunk) else {
            return self.abandon_unreadable(link);
        };
        let (id, now_ms) = (chunk.group, self.cx.now_ms);
        self.chunks.window.charge(chunk.bytes.len(), !self.chunks.is_downloading(), now_ms);
        self.connection.heard_progress(now_ms);
        self.tell(id, |group, _| {
            group.postpone_repeats(now_ms);
            group.charge_chunk(&chunk);
        });
        match step {
            Step::Nothing => {}
            Step::Progress(transfer) => self.cx.output.event(Event::Transfer(transfer)),
            Step::Resume(resume) => self.connection.send([resume.into()], now_ms),
            Step::Finished(bytes) => match join(bytes, chunk.rest) {
                Ok(notice) => self.dispatch(notice),
                Err(denial) => self.set_aside_unusable(id, denial),
            },
        }
    }

    /// Unlike other credit, this does not wait for the disk, as chunks are not saved.
    pub(super) fn advance_chunks(&mut self) {
        self.chunks.reassembly.retain(|id| self.work.unsettled().contains(&id));
        let credit = self.chunks.window.take_credit();
        self.connection.send(credit.map(|bytes| ChunkCredit { bytes }.into()), self.cx.now_ms);
    }
}
