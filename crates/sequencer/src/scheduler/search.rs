//! Looking for a member that is online, to commit what another has asked for.

use std::time::{Duration, Instant};

use super::moves::Move;
use crate::origin::Origin;

/// How long the nodes have to name a member that is online.
const ANSWER: Duration = Duration::from_millis(300);
/// The longest time between presence queries, for a group whose members all stay away.
const LONGEST_GAP: Duration = Duration::from_secs(60);
/// How many invited sessions are remembered.
const INVITED: usize = 64;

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

/// The members that a search has found, and that have not had a turn since.
///
/// A node goes on naming a session whose link has gone silent. If that is named first, it wastes its
/// owner's turn before the device's live session is heard of. So a device's sessions take turns.
#[derive(Default)]
pub(super) struct Found {
    /// One session of each.
    present: Vec<Origin>,
    /// The latest is last.
    invited: Vec<Origin>,
}

impl Found {
    pub(super) fn note(&mut self, named: &[Origin]) {
        let rank = |session: &Origin| self.invited.iter().position(|it| it == session);
        for new in named {
            let old = self.present.extract_if(.., |it| it.device == new.device).next();
            self.present.push(old.filter(|old| rank(old) < rank(new)).unwrap_or(*new));
        }
    }

    /// The next to invite. One that is not able is forgotten, unless another of its device's
    /// sessions has been invited since it was.
    pub(super) fn take(&mut self, is_able: impl Fn(&Origin) -> bool) -> Option<Origin> {
        self.present.retain(|session| {
            let last = self.invited.iter().rfind(|it| it.device == session.device);
            is_able(session) || last.is_some_and(|it| it != session)
        });
        let holder = self.present.remove(self.present.iter().rposition(is_able)?);
        self.invited.retain(|it| *it != holder);
        self.invited.push(holder);
        self.invited.drain(..self.invited.len().saturating_sub(INVITED));
        Some(holder)
    }
}
