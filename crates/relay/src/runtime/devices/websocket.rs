//! The server's side of WebSocket framing (RFC 6455), holding no buffer between messages.

use std::io::Cursor;

use hawser_protocol::Denial;
use hawser_protocol::wire::Reason;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

use crate::gateway::Fragment;

/// The longest header of a fragment that the relay sends, and of any frame.
const OUR_HEADER_BYTES: usize = 4;
const HEADER_BYTES: usize = 14;
const CONTROL_BYTES: u64 = 125;

/// A frame that closes the WebSocket normally.
pub(super) const CLOSE: [u8; 4] = [0x88, 2, 0x03, 0xe8];
/// A ping with no payload.
pub(super) const PING: [u8; 2] = [0x89, 0];

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Received {
    Message(Vec<u8>),
    Ping(Vec<u8>),
    Pong,
    Close,
}

/// How the relay's frames go into WebSocket messages.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Framing {
    /// Each frame is one message.
    Whole,
    /// Each fragment is a message, with one more byte that is 1 if it ends its frame. A browser
    /// shows nothing of a message until it is whole, and would take a long one for silence.
    Pieces,
}

/// Puts a device's messages together, from bytes however they are cut.
#[derive(Debug, Default)]
pub(crate) struct Reader {
    header: [u8; HEADER_BYTES],
    header_len: usize,
    payload: Option<Payload>,
    /// The message so far, if one has begun.
    message: Option<Vec<u8>>,
    control: Vec<u8>,
}

#[derive(Debug)]
struct Payload {
    opcode: OpCode,
    is_final: bool,
    /// Turned so that it starts at the next byte.
    mask: [u8; 4],
    left: usize,
}

impl Reader {
    /// Memory held for a message that is not whole yet.
    pub(crate) fn held_bytes(&self) -> usize {
        self.message.as_ref().map_or(0, Vec::len)
    }

    /// Consumes `input` up to the end of the next message, which may have `limit` bytes.
    pub(crate) fn read(
        &mut self,
        input: &mut &[u8],
        limit: usize,
    ) -> Result<Option<Received>, Denial> {
        loop {
            if self.payload.is_none() {
                self.payload = self.read_header(input, limit)?;
            }
            let Some(payload) = &mut self.payload else { return Ok(None) };
            let buffer = match payload.opcode {
                OpCode::Data(_) => self.message.get_or_insert_default(),
                OpCode::Control(_) => &mut self.control,
            };
            let (taken, rest) = input.split_at(payload.left.min(input.len()));
            buffer.extend(taken.iter().enumerate().map(|(at, byte)| byte ^ payload.mask[at % 4]));
            payload.mask.rotate_left(taken.len() % 4);
            (payload.left, *input) = (payload.left - taken.len(), rest);

            let Some(payload) = self.payload.take_if(|it| it.left == 0) else { return Ok(None) };
            let control = std::mem::take(&mut self.control);
            match payload.opcode {
                OpCode::Data(_) if payload.is_final => {
                    return Ok(self.message.take().map(Received::Message));
                }
                OpCode::Control(Control::Ping) => return Ok(Some(Received::Ping(control))),
                OpCode::Control(Control::Pong) => return Ok(Some(Received::Pong)),
                OpCode::Control(Control::Close) => return Ok(Some(Received::Close)),
                OpCode::Data(_) | OpCode::Control(_) => {}
            }
        }
    }

    fn read_header(&mut self, input: &mut &[u8], limit: usize) -> Result<Option<Payload>, Denial> {
        let malformed = |detail| Reason::Malformed.because(format!("WebSocket: {detail}"));
        let (had, more) = (self.header_len, input.len().min(HEADER_BYTES - self.header_len));
        self.header[had..had + more].copy_from_slice(&input[..more]);
        let mut cursor = Cursor::new(&self.header[..had + more]);
        let parsed = FrameHeader::parse(&mut cursor).map_err(|_| malformed("a reserved opcode"))?;
        let Some((header, len)) = parsed else {
            (self.header_len, *input) = (had + more, &input[more..]);
            return Ok(None);
        };
        (self.header_len, *input) = (0, &input[cursor.position() as usize - had..]);

        let FrameHeader { is_final, rsv1, rsv2, rsv3, opcode, mask } = header;
        let mask = mask.filter(|_| !(rsv1 || rsv2 || rsv3));
        let mask = mask.ok_or_else(|| malformed("a frame must be masked, and use no extension"))?;
        match (opcode, self.message.is_some()) {
            (OpCode::Control(_), _) if is_final && len <= CONTROL_BYTES => {}
            (OpCode::Control(_), _) => return Err(malformed("a control frame is too long")),
            (OpCode::Data(Data::Binary), false) | (OpCode::Data(Data::Continue), true) => {
                if len > limit.saturating_sub(self.held_bytes()) as u64 {
                    return Err(Reason::TooLarge.because(format!("a frame may have {limit} bytes")));
                }
            }
            (OpCode::Data(_), _) => return Err(malformed("only whole binary messages are taken")),
        }
        Ok(Some(Payload { opcode, is_final, mask, left: len as usize }))
    }
}

/// Frames whatever `fill` appends to `buffer`, which is under 64 KiB, without moving it.
pub(super) fn fragment(
    buffer: &mut Vec<u8>,
    framing: Framing,
    fill: impl FnOnce(&mut Vec<u8>) -> Option<Fragment>,
) -> Option<&[u8]> {
    buffer.clear();
    buffer.resize(OUR_HEADER_BYTES, 0);
    let Fragment { mut first, mut last } = fill(buffer)?;
    if framing == Framing::Pieces {
        buffer.push(last.into());
        (first, last) = (true, true);
    }
    let opcode = OpCode::Data(if first { Data::Binary } else { Data::Continue });
    let header = FrameHeader { is_final: last, opcode, ..FrameHeader::default() };
    let len = (buffer.len() - OUR_HEADER_BYTES) as u64;
    let start = OUR_HEADER_BYTES - header.len(len);
    header.format(len, &mut &mut buffer[start..]).expect("there is room for the header");
    Some(&buffer[start..])
}

/// The answer to a ping.
pub(super) fn pong(payload: &[u8]) -> Vec<u8> {
    [&[0x8a, payload.len() as u8], payload].concat()
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use tungstenite::protocol::frame::Frame;

    use super::*;

    fn masked(frames: impl IntoIterator<Item = Frame>) -> Vec<u8> {
        let mut bytes = Vec::new();
        for mut frame in frames {
            frame.header_mut().mask = Some([9, 77, 130, 201]);
            frame.format(&mut bytes).unwrap();
        }
        bytes
    }

    fn data(kind: Data, payload: &[u8], last: bool) -> Frame {
        Frame::message(payload.to_vec(), OpCode::Data(kind), last)
    }

    fn read_all(bytes: &[u8], cut: usize, limit: usize) -> Result<Vec<Received>, Reason> {
        let (mut reader, mut all) = (Reader::default(), Vec::new());
        for mut chunk in bytes.chunks(cut) {
            while let Some(one) = reader.read(&mut chunk, limit).map_err(|denial| denial.reason)? {
                all.push(one);
            }
            assert!(chunk.is_empty() && reader.held_bytes() <= limit);
        }
        Ok(all)
    }

    #[test]
    fn messages_come_out_the_same_however_the_bytes_are_cut() {
        let long: Vec<u8> = (0..70_000).map(|at| (at % 251) as u8).collect();
        let bytes = masked([
            data(Data::Binary, &long[..301], false),
            Frame::ping(&b"abc"[..]),
            data(Data::Continue, &long[301..], true),
            Frame::pong(&b"unasked"[..]),
            data(Data::Binary, b"", true),
            Frame::close(None),
        ]);
        let expected = [
            Received::Ping(b"abc".into()),
            Received::Message(long),
            Received::Pong,
            Received::Message(Vec::new()),
            Received::Close,
        ];
        for cut in (1..20).chain([4096, bytes.len()]) {
            assert_eq!(read_all(&bytes, cut, 70_000).unwrap(), expected);
            assert_eq!(read_all(&bytes, cut, 69_999), Err(Reason::TooLarge));
        }
    }

    #[test]
    fn frames_that_break_the_rules_are_refused() {
        for bytes in [
            vec![0x82, 0],
            masked([data(Data::Text, b"hi", true)]),
            masked([data(Data::Continue, b"hi", true)]),
            masked([data(Data::Binary, b"hi", false), data(Data::Binary, b"hi", true)]),
            masked([Frame::ping(vec![0; 126])]),
        ] {
            assert_eq!(read_all(&bytes, 3, 1000), Err(Reason::Malformed));
        }
    }

    #[test]
    fn damaged_frames_cause_no_panic_and_hold_no_more_than_the_limit() {
        let sound =
            masked([data(Data::Binary, &[1; 200], false), data(Data::Continue, b"x", true)]);
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let mut bytes = sound.repeat(2);
            for at in [rng.random_range(0..10), rng.random_range(205..225)] {
                bytes[at] = rng.random();
            }
            drop(read_all(&bytes, rng.random_range(1..40), 300));
        }
    }
}
