//! Detecting that a shard's log has lost entries, as when every node is restored from a backup.
//!
//! The nodes cannot see that for themselves, but devices remember the time of the last record that
//! they read. Every leader begins with an entry of its own, so the log knows each *interval* between
//! one leader's last entry and the next leader's first. No entry of this log is dated inside one. A
//! record that is must come from a continuation of the log that has since been lost.
//!
//! A device could invent such a time, so each record also carries a MAC of it, under a key that only
//! relays have. A node that lags knows of fewer intervals, and so can only fail to notice.

use std::fmt;

use hawser_protocol::wire::Stamp;
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

/// The most intervals that are kept. The shortest go first, as a restore leaves a long one.
const INTERVALS_MAX: usize = 1024;

/// The key under which a shard authenticates its records' times. It protects no group's content.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct StampKey(pub [u8; 32]);

impl StampKey {
    /// A key for one shard, so that its records' tags prove nothing of another that this node began.
    pub(crate) fn of(&self, shard: u16) -> Self {
        let mac = Hmac::<Sha256>::new_from_slice(&self.0).expect("HMAC takes a key of any length");
        Self(mac.chain_update(shard.to_be_bytes()).finalize().into_bytes().into())
    }

    /// HMAC-SHA-256 of the time, truncated to 64 bits, since a forger can only guess online.
    pub(crate) fn tag(&self, time_ms: u64) -> u64 {
        let mac = Hmac::<Sha256>::new_from_slice(&self.0).expect("HMAC takes a key of any length");
        let digest = mac.chain_update(time_ms.to_be_bytes()).finalize().into_bytes();
        u64::from_be_bytes(*digest.first_chunk().expect("a digest is 32 bytes"))
    }
}

impl fmt::Debug for StampKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StampKey(..)")
    }
}

/// A period of which a shard has provably lost acknowledged entries. Times are the log's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollback {
    /// The time of the last entry that survived, which is about when the backup was made.
    pub from_ms: u64,
    /// When the shard resumed without the later ones.
    pub until_ms: u64,
}

/// What the record that a device last read says of a shard's log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StampVerdict {
    /// The record may be in the log, or may yet reach this node.
    Consistent,
    /// It is not in the log. Either the loss is known, or the device may be lying.
    Lost,
    /// It is not in the log, this shard did issue it, and no such loss has been logged yet.
    ProvesRollback,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Loss {
    NotProven,
    Proven,
    Acknowledged,
}

/// The open interval between two leaders' entries.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Interval {
    from_ms: u64,
    until_ms: u64,
    loss: Loss,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Continuity {
    /// The key that the shard's first leader brought.
    key: Option<StampKey>,
    /// In order of time.
    intervals: Vec<Interval>,
}

impl Continuity {
    pub(crate) fn key(&self) -> Option<StampKey> {
        self.key
    }

    /// A leader's first entry, dated `until_ms`, follows one dated `from_ms`.
    pub(crate) fn note_leader(&mut self, key: StampKey, from_ms: u64, until_ms: u64) {
        self.key.get_or_insert(key);
        self.intervals.push(Interval { from_ms, until_ms, loss: Loss::NotProven });
        if self.intervals.len() > INTERVALS_MAX {
            let worth = |it: &Interval| (it.loss != Loss::NotProven, it.until_ms - it.from_ms);
            let least = (0..INTERVALS_MAX).min_by_key(|index| worth(&self.intervals[*index]));
            self.intervals.remove(least.expect("the limit is above zero"));
        }
    }

    pub(crate) fn judge(&self, stamp: Stamp) -> StampVerdict {
        let is_authentic = || self.key.is_some_and(|key| key.tag(stamp.time_ms) == stamp.tag);
        match self.find(stamp.time_ms).map(|index| self.intervals[index].loss) {
            None => StampVerdict::Consistent,
            Some(Loss::NotProven) if is_authentic() => StampVerdict::ProvesRollback,
            Some(_) => StampVerdict::Lost,
        }
    }

    /// An authentic record with this time has been shown to a leader.
    pub(crate) fn note_lost(&mut self, time_ms: u64) {
        if let Some(interval) = self.find(time_ms).map(|index| &mut self.intervals[index])
            && interval.loss == Loss::NotProven
        {
            interval.loss = Loss::Proven;
        }
    }

    /// A backup is being restored, so whatever came before this log's first entry is known to be lost.
    pub(crate) fn note_restore(&mut self) {
        if let Some(first) = self.intervals.first_mut().filter(|it| it.from_ms == 0) {
            first.loss = Loss::Acknowledged;
        }
    }

    /// The operator knows of the losses that had ended by this time.
    pub(crate) fn acknowledge(&mut self, until_ms: u64) {
        let known = |it: &&mut Interval| it.loss == Loss::Proven && it.until_ms <= until_ms;
        self.intervals.iter_mut().filter(known).for_each(|it| it.loss = Loss::Acknowledged);
    }

    /// The period that spans all the losses that the operator has not acknowledged.
    pub(crate) fn rollback(&self) -> Option<Rollback> {
        let mut proven = self.intervals.iter().filter(|it| it.loss == Loss::Proven);
        let first = proven.next()?;
        let last = proven.next_back().unwrap_or(first);
        Some(Rollback { from_ms: first.from_ms, until_ms: last.until_ms })
    }

    /// When the shard resumed after the latest loss that has been proved, acknowledged or not.
    pub(crate) fn restored_ms(&self) -> Option<u64> {
        self.intervals.iter().rfind(|it| it.loss != Loss::NotProven).map(|it| it.until_ms)
    }

    fn find(&self, time_ms: u64) -> Option<usize> {
        let index = self.intervals.partition_point(|it| it.until_ms <= time_ms);
        (self.intervals.get(index)?.from_ms < time_ms).then_some(index)
    }
}

#[cfg(test)]
mod tests {
    use super::StampVerdict::*;
    use super::*;

    const KEY: StampKey = StampKey([7; 32]);

    fn stamp(time_ms: u64) -> Stamp {
        Stamp { time_ms, tag: KEY.tag(time_ms) }
    }

    /// A log with entries from 100 to 200, and from 900 on.
    fn resumed() -> Continuity {
        let mut log = Continuity::default();
        log.note_leader(KEY, 0, 100);
        log.note_leader(StampKey([8; 32]), 200, 900);
        log
    }

    #[test]
    fn only_an_authentic_time_between_two_leaders_proves_a_rollback() {
        let log = resumed();
        for time_ms in [0, 100, 200, 900, u64::MAX] {
            assert_eq!(log.judge(stamp(time_ms)), Consistent, "at {time_ms}");
        }
        assert_eq!([201, 899].map(|time_ms| log.judge(stamp(time_ms))), [ProvesRollback; 2]);
        assert_eq!(log.judge(Stamp { time_ms: 201, ..stamp(200) }), Lost);
    }

    #[test]
    fn an_acknowledged_rollback_is_not_reported_again_but_a_later_one_is() {
        let mut log = resumed();
        log.note_lost(500);
        assert_eq!(log.rollback(), Some(Rollback { from_ms: 200, until_ms: 900 }));
        log.note_leader(KEY, 1000, 2000);
        log.note_lost(1500);
        log.acknowledge(900);
        assert_eq!(log.rollback(), Some(Rollback { from_ms: 1000, until_ms: 2000 }));
        log.acknowledge(2000);
        log.note_lost(600);
        assert_eq!((log.rollback(), log.judge(stamp(600))), (None, Lost));
    }

    #[test]
    fn the_report_covers_every_rollback_that_acknowledging_it_would_end() {
        let mut log = resumed();
        log.note_leader(KEY, 1000, 2000);
        [500, 1500].into_iter().for_each(|time_ms| log.note_lost(time_ms));
        assert_eq!(log.rollback(), Some(Rollback { from_ms: 200, until_ms: 2000 }));
    }

    #[test]
    fn many_elections_do_not_displace_a_long_interval() {
        let mut log = resumed();
        (1..5000).for_each(|term| log.note_leader(KEY, 1000 * term, 1000 * term + 50));
        assert_eq!(log.intervals.len(), INTERVALS_MAX);
        assert_eq!(log.judge(stamp(500)), ProvesRollback);
    }
}
