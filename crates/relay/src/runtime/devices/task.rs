//! When a gateway's rounds come.

use std::io::ErrorKind;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::Events;

use super::server::{Left, Server};
use crate::runtime::crew::{Hand, Next, Task};
use crate::runtime::error::RelayError;
use crate::runtime::shared::{Shared, now};

/// The least time between rounds, once [`HURRIED`] in a row have come about that fast. The few
/// that one pulse brings are not worth a rest.
const REST: Duration = Duration::from_micros(500);
const HURRIED: u32 = 8;
/// How soon to look again at work that the allowance did not cover.
const SAVING: Duration = Duration::from_millis(1);

pub(in crate::runtime) struct Serving {
    server: Server,
    shared: Arc<Shared>,
    events: Events,
    /// When the last round began, and how many in a row have come close on the one before.
    began: Instant,
    hurry: u32,
}

impl Serving {
    pub(in crate::runtime) fn new(server: Server, shared: Arc<Shared>) -> Self {
        Self {
            server,
            shared,
            events: Events::with_capacity(1024),
            began: Instant::now(),
            hurry: 0,
        }
    }
}

impl Task for Serving {
    fn input(&self) -> Option<BorrowedFd<'_>> {
        Some(self.server.poll.registry().as_fd())
    }

    fn round(&mut self, hand: &mut Hand) -> Result<Next, RelayError> {
        let Self { server, shared, events, began, hurry } = self;
        if shared.is_stopped() {
            return Ok(Next::Never);
        }
        match server.poll.poll(events, Some(Duration::ZERO)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
            _ => {}
        }
        let now = now();
        *hurry = if now.instant < *began + REST * 3 / 2 { HURRIED.min(*hurry + 1) } else { 0 };
        *began = now.instant;
        server.round(now, events, shared, hand);

        match server.left() {
            Left::Work => {}
            Left::Unaffordable => hand.rest(Instant::now() + SAVING),
            Left::Nothing => {
                if *hurry == HURRIED {
                    hand.rest(*began + REST);
                }
                if let Some(deadline) = server.may_sleep(shared) {
                    return Ok(Next::Later(Some(deadline)));
                }
            }
        }
        Ok(Next::Now)
    }
}
