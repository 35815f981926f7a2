//! A group's latest alerts: enough to give each member the latest that another sent and it can read.
//!
//! A message that races a commit is logged after messages of later epochs, and the members that
//! joined in those cannot read it. So the answer depends on the member's first epoch.

use hawser_protocol::AccountId;
use serde::{Deserialize, Serialize};

/// An alerting message's place in the log. The default stands for none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AlertRecord {
    pub(crate) record: u64,
    pub(crate) time_ms: u64,
}

/// In order of epoch, with one entry for each run of epochs that have the same answers. Each further
/// entry needs a message that was logged late, so their number is bounded by the epoch window.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct GroupAlerts(Vec<Since>);

/// The latest of the alerts that were sent in `epoch` or later.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Since {
    epoch: u64,
    latest: AlertRecord,
    /// As in an [`Alert`](crate::entry::Alert).
    sender: u64,
    /// The latest by anybody but `sender`.
    by_another: AlertRecord,
}

impl GroupAlerts {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    /// Brings what [`Self::note`] usually changes into the processor's cache.
    #[inline]
    pub(crate) fn prefetch(&self) {
        let (first, last) = (self.0.first(), self.0.last());
        std::hint::black_box((first.map(|it| it.epoch), last.map(|it| it.by_another)));
    }

    pub(super) fn latest(&self, reader: AccountId, joined: u64) -> AlertRecord {
        let since = self.0.iter().find(|it| it.epoch >= joined).copied().unwrap_or_default();
        if since.sender == reader.low { since.by_another } else { since.latest }
    }

    pub(super) fn note(&mut self, alert: AlertRecord, sender: u64, epoch: u64) {
        let at = self.0.partition_point(|it| it.epoch < epoch);
        let next = self.0.get(at).copied();
        if next.is_none_or(|it| it.epoch > epoch) {
            self.0.reserve_exact(1);
            self.0.insert(at, Since { epoch, ..next.unwrap_or_default() });
        }
        for since in &mut self.0[..=at] {
            if since.sender != sender {
                (since.sender, since.by_another) = (sender, since.latest);
            }
            since.latest = alert;
        }
        self.0.dedup_by(|later, kept| {
            let is_same = (later.latest, later.by_another) == (kept.latest, kept.by_another);
            if is_same {
                kept.epoch = later.epoch;
            }
            is_same
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_short_history_gives_the_answers_of_a_search() {
        let accounts = [1, 2, 3].map(|it| AccountId::from_bytes([it; 16]));
        // Each of five alerts has one of three senders and one of three epochs.
        for code in 0..9_usize.pow(5) {
            let (mut alerts, mut all) = (GroupAlerts::default(), Vec::new());
            for step in 0..5 {
                let digit = code / 9_usize.pow(step) % 9;
                let (sender, epoch) = (accounts[digit % 3], digit as u64 / 3 * 2);
                let alert = AlertRecord { record: u64::from(step) + 1, time_ms: 0 };
                alerts.note(alert, sender.low, epoch);
                all.push((alert, sender, epoch));
            }
            for joined in 0..6 {
                let found = all.iter().rfind(|it| it.1 != accounts[0] && it.2 >= joined);
                let expected = found.map(|it| it.0).unwrap_or_default();
                assert_eq!(alerts.latest(accounts[0], joined), expected);
            }
        }
    }

    #[test]
    fn alerts_in_order_of_epoch_need_two_entries_at_most() {
        let mut alerts = GroupAlerts::default();
        for record in 1..200 {
            alerts.note(AlertRecord { record, time_ms: 0 }, record / 50, record);
            assert!(alerts.0.len() <= 2);
        }
    }
}
