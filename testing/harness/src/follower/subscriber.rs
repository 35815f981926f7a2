//! A poster's second connection, which gives the follower's gateways subscriptions to look after.
//!
//! It grants no credit, so it is sent no record. Writing to devices is no part of this benchmark.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{DeviceFrame, Message, Ping, RelayFrame, Request, notice::Kind};

use super::poster::Poster;
use crate::phone::{Link, Thirst};

/// One group in this many is followed. At the peak, a relay makes one delivery for two records.
pub(super) const FOLLOWED_EVERY: usize = 2;
const PING_INTERVAL: Duration = Duration::from_secs(20);

pub(super) struct Subscriber {
    link: Link,
    pinged: Instant,
    /// The subscriptions that the relay has confirmed, or `None` once it has hung up. It sends a
    /// second Head for a group that was followed before its creation had reached that relay.
    subscriptions: Option<BTreeSet<GroupId>>,
}

impl Subscriber {
    pub(super) fn new(link: Link) -> Self {
        Self { link, pinged: Instant::now(), subscriptions: Some(BTreeSet::new()) }
    }

    /// Returns how many subscriptions it now has.
    pub(super) fn serve(&mut self, poster: &Poster) -> anyhow::Result<u64> {
        let Some(mut subscriptions) = self.subscriptions.take() else { return Ok(0) };
        let (mut frames, mut requests) = (Vec::<Bytes>::new(), Vec::<Request>::new());
        let is_open = self.link.pump(Thirst::Gulp, |frame| frames.push(frame)).is_ok();
        for frame in frames {
            for kind in RelayFrame::decode(frame)?.notices.into_iter().filter_map(|it| it.kind) {
                match kind {
                    Kind::Challenge(challenge) => requests.push(poster.hello(&challenge, 0)),
                    Kind::Ready(_) => requests.extend(poster.follows().step_by(FOLLOWED_EVERY)),
                    Kind::Head(head) => _ = subscriptions.insert(head.group),
                    _ => {}
                }
            }
        }
        if self.pinged.elapsed() > PING_INTERVAL {
            self.pinged = Instant::now();
            requests.push(Ping::default().into());
        }
        if !requests.is_empty() {
            self.link.send(DeviceFrame { requests }.encode_to_vec().into());
        }
        self.subscriptions = is_open.then_some(subscriptions);
        Ok(self.subscriptions.as_ref().map_or(0, |it| it.len() as u64))
    }
}
