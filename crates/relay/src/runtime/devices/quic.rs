//! One device's QUIC connection. Its packets and timers are the [`Listener`]'s.

use std::io::{self, ErrorKind};
use std::time::Instant;

use hawser_net::quic::{Ack, Incoming, Key, Listener, Reassembler, Reorder, TooLarge, put_chunk};
use hawser_protocol::wire::Reason;
use hawser_sequencer::Now;

use crate::gateway::{Fragment, Gateway};
use crate::link::SessionId;

/// What decides how soon a write should be acknowledged.
#[derive(Clone, Copy)]
pub(super) enum Write {
    /// Live records at this time. A busy connection may delay its acknowledgement.
    Live(Instant),
    /// Live records, while the link is short of room. Any connection may.
    Limited,
    Other,
}

enum Stage {
    Waiting(Incoming),
    Open(Key),
    /// All has been said. Closing now could lose the end of it, so wait for the device to.
    Ending(Key),
    /// Its handshake was unsound, which a read will report.
    Failed,
}

pub(super) struct Quic {
    stage: Stage,
    /// `None` once the device's bytes are ignored.
    reassembler: Option<Reassembler>,
    reorder: Reorder,
    is_blocked: bool,
}

impl Quic {
    pub(super) fn new(incoming: Incoming) -> Self {
        let reassembler = Some(Reassembler::default());
        Self {
            stage: Stage::Waiting(incoming),
            reassembler,
            reorder: Reorder::default(),
            is_blocked: false,
        }
    }

    pub(super) fn is_waiting(&self) -> bool {
        matches!(self.stage, Stage::Waiting(_))
    }

    pub(super) fn postpone(&self, udp: &mut Listener) {
        if let Stage::Waiting(incoming) = &self.stage {
            udp.postpone(incoming);
        }
    }

    pub(super) fn admit(&mut self, udp: &mut Listener, id: SessionId) {
        self.stage = match std::mem::replace(&mut self.stage, Stage::Failed) {
            Stage::Waiting(it) => udp.accept(it, id.slot()).map_or(Stage::Failed, Stage::Open),
            stage => stage,
        };
    }

    pub(super) fn greeted(&self, udp: &mut Listener) {
        if let Stage::Open(key) = &self.stage {
            udp.widen(key);
        }
    }

    pub(super) fn held_bytes(&self) -> usize {
        self.reassembler.as_ref().map_or(0, Reassembler::held_bytes) + self.reorder.held_bytes()
    }

    pub(super) fn deafen(&mut self) {
        (self.reassembler, self.reorder) = (None, Reorder::default());
    }

    pub(super) fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    pub(super) fn is_writable(&self) -> bool {
        matches!(self.stage, Stage::Open(_)) && !self.is_blocked
    }

    pub(super) fn read(
        &mut self,
        now: Now,
        udp: &mut Listener,
        gateway: &mut Gateway,
        id: SessionId,
        most: usize,
    ) -> io::Result<bool> {
        let (Stage::Open(key) | Stage::Ending(key)) = &self.stage else {
            return Err(ErrorKind::InvalidData.into());
        };
        let is_deaf = self.reassembler.is_none();
        let mut take = |mut input: &[u8]| {
            while let Some(reassembler) = &mut self.reassembler {
                let limit = gateway.frame_limit(id);
                match reassembler.read(&mut input, limit) {
                    Ok(None) => break,
                    Ok(Some(frame)) => gateway.handle_frame(now, id, &frame),
                    Err(TooLarge) => {
                        let why = format!("a frame may have {limit} bytes");
                        gateway.refuse(now, id, Reason::TooLarge.because(why));
                        self.reassembler = None;
                    }
                }
            }
        };
        let len = udp.read(key, most, |offset, piece| {
            if !is_deaf {
                self.reorder.put(offset, piece, &mut take);
            }
        })?;
        Ok(len == most)
    }

    pub(super) fn fill(
        &mut self,
        udp: &mut Listener,
        write: Write,
        count: usize,
        buffer: &mut Vec<u8>,
        mut next: impl FnMut(&mut Vec<u8>) -> Option<Fragment>,
    ) -> usize {
        let Stage::Open(key) = &self.stage else { return 0 };
        let may_delay = match write {
            Write::Live(now) => udp.count_live_write(key, now),
            Write::Limited => true,
            Write::Other => false,
        };
        let ack = if may_delay { Ack::Delayed } else { Ack::Prompt };
        buffer.clear();
        for _ in 0..count {
            if !put_chunk(buffer, ack, |out| next(out).map(|it| it.last)) {
                break;
            }
        }
        udp.write(key, buffer, ack);
        buffer.len()
    }

    pub(super) fn flush(&mut self, udp: &mut Listener) {
        self.is_blocked = matches!(&self.stage, Stage::Open(key) if udp.is_blocked(key));
    }

    pub(super) fn end(&mut self, udp: &mut Listener) {
        self.deafen();
        self.stage = match std::mem::replace(&mut self.stage, Stage::Failed) {
            Stage::Open(key) => {
                udp.finish(&key);
                Stage::Ending(key)
            }
            stage => stage,
        };
    }

    pub(super) fn close(self, udp: &mut Listener) {
        match self.stage {
            Stage::Waiting(incoming) => udp.refuse(incoming),
            Stage::Open(key) | Stage::Ending(key) => udp.close(key),
            Stage::Failed => {}
        }
    }
}
