//! A phone's TCP socket, read a little or a lot at a time.
//!
//! A large commit lands on thousands of sockets at once. An event loop first only sips from each,
//! so that it soon reaches those with a small message, and then gulps the rest when it has time.

use std::cell::RefCell;
use std::io::{self, ErrorKind, IoSlice, Read, Write};

use bytes::{Buf, Bytes};
use mio::net::TcpStream;

const SIP_BYTES: usize = 8 << 10;
const GULP_BYTES: usize = 128 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Thirst {
    Sip,
    /// TLS asks for 4 KB at a time, so this reads ahead.
    Gulp,
}

pub(crate) struct Socket {
    tcp: TcpStream,
    /// How much more may be read, while it sips.
    allowance: Option<usize>,
    ahead: Bytes,
    /// Whether anything has been read.
    pub(super) has_read: bool,
}

impl Socket {
    pub(super) fn new(tcp: TcpStream) -> Self {
        Self { tcp, allowance: Some(usize::MAX), ahead: Bytes::new(), has_read: false }
    }

    pub(super) fn begin(&mut self, thirst: Thirst) {
        self.allowance = (thirst == Thirst::Sip).then_some(SIP_BYTES);
    }

    /// Whether reading stopped only because the sip was over.
    pub(super) fn has_more(&self) -> bool {
        self.allowance == Some(0)
    }
}

impl Read for Socket {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        thread_local!(static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; GULP_BYTES]));
        match &mut self.allowance {
            _ if !self.ahead.is_empty() => {}
            Some(0) => return Err(ErrorKind::WouldBlock.into()),
            Some(left) => {
                let len = self.tcp.read(out)?;
                (*left, self.has_read) = (left.saturating_sub(len), true);
                return Ok(len);
            }
            None => SCRATCH.with_borrow_mut(|scratch| {
                self.tcp.read(scratch).map(|n| self.ahead = Bytes::copy_from_slice(&scratch[..n]))
            })?,
        }
        let taken = out.len().min(self.ahead.len());
        self.ahead.copy_to_slice(&mut out[..taken]);
        if self.ahead.is_empty() {
            self.ahead = Bytes::new();
        }
        Ok(taken)
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.tcp.write(bytes)
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.tcp.write_vectored(slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.tcp.flush()
    }
}
