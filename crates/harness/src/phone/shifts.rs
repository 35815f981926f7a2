//! A drain for relays that cannot hold every device at once.
//!
//! The devices that the plan has offline take turns: each connects, catches up, hangs up and goes
//! to the back of the queue. Turns go round until the run ends, because a group's last record may
//! come after a member's first visit. Whatever is still missing then, the checker counts as owed.

use std::collections::VecDeque;
use std::time::Duration;

/// How often [`Shifts::change`] should be called.
pub(super) const LOOK: Duration = Duration::from_millis(400);

/// Phones are named by their places at one switchboard.
pub(super) struct Shifts {
    size: usize,
    waiting: VecDeque<usize>,
    /// With whether each was settled at the last look: news of a new seat can trail the greeting.
    present: Vec<(usize, bool)>,
}

impl Shifts {
    pub(super) fn new(size: usize) -> Self {
        Self { size, waiting: VecDeque::new(), present: Vec::new() }
    }

    /// Returns whether it is the first.
    pub(super) fn enlist(&mut self, place: usize) -> bool {
        self.waiting.push_back(place);
        self.waiting.len() + self.present.len() == 1
    }

    /// Says who hangs up now, and who connects.
    pub(super) fn change(&mut self, settled: impl Fn(usize) -> bool) -> [Vec<usize>; 2] {
        let done = |(place, before): &mut (usize, bool)| {
            std::mem::replace(before, settled(*place)) && *before
        };
        let leaving: Vec<_> = self.present.extract_if(.., done).map(|(place, _)| place).collect();
        let room = (self.size - self.present.len()).min(self.waiting.len());
        let coming: Vec<_> = self.waiting.drain(..room).collect();
        self.present.extend(coming.iter().map(|&place| (place, false)));
        self.waiting.extend(&leaving);
        [leaving, coming]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_phone_keeps_its_turn_until_twice_seen_settled_and_then_comes_round_again() {
        let mut shifts = Shifts::new(2);
        assert_eq!([0, 1, 2].map(|place| shifts.enlist(place)), [true, false, false]);
        assert_eq!(shifts.change(|_| false), [vec![], vec![0, 1]]);
        assert!(shifts.change(|_| true).iter().all(Vec::is_empty));
        assert_eq!(shifts.change(|place| place == 1), [vec![1], vec![2]]);
        assert!(shifts.change(|_| true).iter().all(Vec::is_empty));
        assert_eq!(shifts.change(|place| place == 0), [vec![0], vec![1]]);
    }
}
