//! Flow control of what the consensus half gives the node, and how far behind the node is with it.
//!
//! Entries that do not fit wait in the log. Datagrams have nowhere to wait, and are dropped, as they
//! would be by a link that broke.

use std::collections::VecDeque;
use std::time::Duration;

use hawser_cluster::{Event, ShardId};

use super::exchange::{Progress, weight};

/// Half a second of the peak's log. One turn's entries may overdraw it.
const LOG_BYTES: u64 = 32 << 20;
const DATAGRAM_BYTES: u64 = 128 << 20;
/// A datagram keeps its whole frame in memory, and its sender has given it up by now.
const DATAGRAM_TIMEOUT: Duration = Duration::from_secs(5);
/// Beyond this many, later reports are timed together.
const TIMED_REPORTS: usize = 4096;
/// A node that has had nothing urgent for this long is woken by a bulletin, to show that it runs.
const PROBE_EVERY: Duration = Duration::from_millis(100);

pub(super) struct Window {
    /// The node's last word.
    pub(super) progress: Progress,
    /// Totals of what it has been given, to compare with that.
    log_bytes: u64,
    datagram_bytes: u64,
    delivered_bytes: Vec<u64>,
    /// The urgent reports that it has not finished, each with its time on the waking clock.
    unfinished: VecDeque<(u64, Duration)>,
    /// When it last finished one, on that clock.
    finished_at: Duration,
}

impl Window {
    pub(super) fn new(shards: usize) -> Self {
        let (progress, delivered_bytes) = (Progress::new(shards), vec![0; shards]);
        let (log_bytes, datagram_bytes, unfinished, finished_at) = Default::default();
        Self { progress, log_bytes, datagram_bytes, delivered_bytes, unfinished, finished_at }
    }

    pub(super) fn hear(&mut self, progress: Progress, awake: Duration) {
        while self.unfinished.pop_front_if(|(serial, _)| *serial <= progress.serial).is_some() {
            self.finished_at = awake;
        }
        self.progress = progress;
    }

    pub(super) fn note_urgent(&mut self, serial: u64, awake: Duration) {
        match self.unfinished.get_mut(TIMED_REPORTS) {
            Some((last, _)) => *last = serial,
            None => self.unfinished.push_back((serial, awake)),
        }
    }

    /// Whether nothing would show it if the node had hung.
    pub(super) fn needs_probe(&self, awake: Duration) -> bool {
        self.unfinished.is_empty() && awake >= self.finished_at + PROBE_EVERY
    }

    /// The age of the oldest report that the node has not finished.
    pub(super) fn lag(&self, awake: Duration) -> Duration {
        self.unfinished.front().map_or(Duration::ZERO, |(_, since)| awake - *since)
    }

    /// For how much of that it has finished no report.
    pub(super) fn pause(&self, awake: Duration) -> Duration {
        self.lag(awake).min(awake - self.finished_at)
    }

    /// How many more bytes of a shard's entries fit.
    pub(super) fn credit(&self, ShardId(shard): ShardId) -> usize {
        let (limit, delivered) = (&self.progress.delivery_limits, &self.delivered_bytes);
        let allowed = limit[usize::from(shard)].saturating_sub(delivered[usize::from(shard)]);
        allowed.min(LOG_BYTES.saturating_sub(self.log_bytes - self.progress.log_bytes)) as usize
    }

    /// Counts an event, unless it is to be dropped.
    pub(super) fn admit(&mut self, event: &Event, awake: Duration) -> bool {
        match event {
            Event::Applied { shard, data, .. } => {
                self.delivered_bytes[usize::from(shard.0)] += data.len() as u64;
                self.log_bytes += weight(data);
            }
            Event::Restore { snapshot, .. } => self.log_bytes += weight(snapshot),
            Event::Received { bytes, .. } | Event::Bulletin { bytes, .. } => {
                let waiting = self.datagram_bytes - self.progress.datagram_bytes;
                if waiting >= DATAGRAM_BYTES || self.lag(awake) > DATAGRAM_TIMEOUT {
                    return false;
                }
                self.datagram_bytes += weight(bytes);
            }
            _ => {}
        }
        true
    }
}
