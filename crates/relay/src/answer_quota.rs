//! Each person's share of a link for answers that are far larger than their requests.
//!
//! A few bytes can ask for a whole list, and its answer travels in front of the logs, or of an edge's
//! records. One that is over the share is not sent, and its device asks again.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hawser_protocol::wire::{Message, Notice, Subject, notice::Kind};
use hawser_protocol::{About, digest_number};

/// So much of an answer is free.
const FREE_BYTES: usize = 2 << 10;
const BURST: Duration = Duration::from_secs(1);

/// A token bucket for each payer, as the time until which their share is spent.
#[derive(Debug)]
pub(crate) struct AnswerQuota<Payer, const MEGABYTES_PER_S: u64>(BTreeMap<Payer, Instant>);

impl<Payer, const MEGABYTES_PER_S: u64> Default for AnswerQuota<Payer, MEGABYTES_PER_S> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Payer: Ord, const MEGABYTES_PER_S: u64> AnswerQuota<Payer, MEGABYTES_PER_S> {
    /// Whether to send an answer of this size. If so, it is charged.
    pub(crate) fn admit(
        &mut self,
        payer: impl FnOnce() -> Payer,
        bytes: usize,
        now: Instant,
    ) -> bool {
        let Some(bytes) = bytes.checked_sub(FREE_BYTES) else { return true };
        let until = self.0.entry(payer()).or_insert(now);
        let has_share = *until <= now + BURST;
        if has_share {
            *until = now.max(*until) + Duration::from_micros(bytes as u64 / MEGABYTES_PER_S);
        }
        has_share
    }

    pub(crate) fn forget_rested(&mut self, now: Instant) {
        self.0.retain(|_, until| *until > now);
    }
}

/// The size of a notice that is a list, which its device would ask for again. Otherwise zero.
pub(crate) fn list_bytes(notice: &Notice) -> usize {
    match notice.kind {
        Some(Kind::BlockList(_) | Kind::DeviceList(_) | Kind::SeatList(_) | Kind::GapAnswer(_))
        | Some(Kind::Awaited(_) | Kind::Frozen(_)) => notice.encoded_len(),
        _ => 0,
    }
}

/// The request that a notice answers, if it may be large and a refusal may take its place.
pub(crate) fn refusable(notice: &Notice) -> Option<About> {
    let (subject, group, number) = match notice.kind.as_ref()? {
        Kind::Entry(it) => (Subject::Enter, it.group, it.epoch),
        Kind::Range(it) => (Subject::ReadRange, it.group, it.first),
        Kind::Found(it) => (Subject::Lookup, <_>::default(), it.id),
        Kind::Frozen(it) => (Subject::LastKnown, it.group, 0),
        Kind::Slice(it) => (Subject::Fetch, it.group, digest_number(&it.digest)),
        _ => return None,
    };
    Some(About { subject, group, number })
}

#[cfg(test)]
mod tests {
    use hawser_protocol::wire::DeviceList;

    use super::*;

    /// Bug Z7.
    #[test]
    fn one_person_gets_a_megabyte_of_lists_a_second_and_takes_nobody_elses() {
        let (mut answers, start) = (AnswerQuota::<u64, 1>::default(), Instant::now());
        let mut sent = |person, bytes, now| {
            let notice =
                DeviceList { entries: vec![vec![0; bytes].into()], ..<_>::default() }.into();
            (0..900).filter(|_| answers.admit(|| person, list_bytes(&notice), now)).count()
        };
        assert_eq!(
            [sent(1, 55_000, start), sent(1, 500, start), sent(2, 55_000, start)],
            [19, 900, 19]
        );
        assert_eq!(sent(1, 55_000, start + Duration::from_secs(1)), 19);
    }
}
