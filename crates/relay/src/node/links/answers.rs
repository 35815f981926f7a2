//! Each person's share of a link for answers that are far larger than their requests.
//!
//! A few bytes can ask for a whole list, and its answer travels in front of the logs. One that is
//! over the share is dropped, and its device asks again.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hawser_cluster::NodeId;
use hawser_protocol::AccountId;
use hawser_protocol::wire::{Message, Notice, notice::Kind};

/// So much of an answer is free. Each further byte takes a microsecond of its person's share.
const FREE_BYTES: usize = 2 << 10;
const BURST: Duration = Duration::from_secs(1);

/// For each link and person, until when their share is spent.
#[derive(Default)]
pub(in crate::node) struct Answers(BTreeMap<(NodeId, Option<AccountId>), Instant>);

impl Answers {
    /// Whether to send this answer to a device on another node.
    pub(in crate::node) fn admit(
        &mut self,
        to: NodeId,
        person: impl FnOnce() -> Option<AccountId>,
        notice: &Notice,
        now: Instant,
    ) -> bool {
        let is_list = matches!(
            notice.kind,
            Some(Kind::BlockList(_) | Kind::DeviceList(_) | Kind::SeatList(_) | Kind::GapAnswer(_))
                | Some(Kind::Awaited(_) | Kind::Frozen(_))
        );
        let Some(bytes) = is_list.then(|| notice.encoded_len().checked_sub(FREE_BYTES)).flatten()
        else {
            return true;
        };
        let until = self.0.entry((to, person())).or_insert(now);
        let has_share = *until <= now + BURST;
        if has_share {
            *until = now.max(*until) + Duration::from_micros(bytes as u64);
        }
        has_share
    }

    pub(super) fn forget_rested(&mut self, now: Instant) {
        self.0.retain(|_, until| *until > now);
    }
}

#[cfg(test)]
mod tests {
    use hawser_protocol::wire::DeviceList;

    use super::*;

    /// Bug Z7.
    #[test]
    fn one_person_gets_a_megabyte_of_lists_a_second_and_takes_nobody_elses() {
        let (mut answers, start) = (Answers::default(), Instant::now());
        let mut sent = |low, bytes, now| {
            let notice =
                DeviceList { entries: vec![vec![0; bytes].into()], ..<_>::default() }.into();
            let person = || Some(AccountId { high: 0, low });
            (0..900).filter(|_| answers.admit(NodeId(1), person, &notice, now)).count()
        };
        assert_eq!(
            [sent(1, 55_000, start), sent(1, 500, start), sent(2, 55_000, start)],
            [19, 900, 19]
        );
        assert_eq!(sent(1, 55_000, start + Duration::from_secs(1)), 19);
    }
}
