//! Looking for a member that is online, to commit what another has asked for.

use std::time::{Duration, Instant};

use super::moves::Move;

/// How long the nodes have to name a member that is online.
const ANSWER: Duration = Duration::from_millis(300);
/// The longest time between presence queries, for a group whose members all stay away.
const LONGEST_GAP: Duration = Duration::from_secs(60);

/// When it began, and when the nodes are next to be asked.
#[derive(Default)]
pub(super) struct Search(Option<(Instant, Instant)>);

impl Search {
    /// Asks the nodes, less and less often.
    pub(super) fn next(&mut self, now: Instant) -> Move {
        self.next_within(LONGEST_GAP, Duration::ZERO, now)
    }

    /// The same, but with no longer `gap` during the first `span` of the search.
    pub(super) fn next_within(&mut self, gap: Duration, span: Duration, now: Instant) -> Move {
        let (began, next) = self.0.get_or_insert((now, now));
        if now < *next {
            return Move::Wait(Some(*next));
        }
        let longest = if now - *began < span { gap } else { LONGEST_GAP };
        *next = now + ((now - *began) / 4).clamp(ANSWER, longest);
        Move::PresenceQuery { until: *next, is_repeat: now > *began }
    }

    pub(super) fn is_unanswered(&self, now: Instant) -> bool {
        self.0.is_some_and(|(began, _)| now >= began + ANSWER)
    }
}
