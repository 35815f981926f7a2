//! A drain for relays that cannot hold every device at once.
//!
//! The devices that the plan has offline take turns: each connects, catches up, hangs up and goes
//! to the back of the queue. Turns go round until the run ends, because a group's last record may
//! come after a member's first visit. Whatever is still missing then, the checker counts as owed.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// How often [`Shifts::change`] should be called.
pub(super) const LOOK: Duration = Duration::from_millis(100);
/// A phone hangs up once it has been settled at this many looks in a row: news of a new seat can
/// trail the greeting.
const SETTLED_LOOKS: u32 = 3;
/// A phone that has found no relay after this many looks is dialling dead ones. It takes up no room
/// at the living, so it gives up its place,
const DIALLING_LOOKS: u32 = 5;
/// as long as all that are present would fill no more than this many shifts.
const MOST_SHIFTS: usize = 4;

/// How a visit is going.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Dialling,
    Connected,
    Settled,
}

struct Visit {
    place: usize,
    stage: Stage,
    /// At how many looks in a row it has been at that stage.
    looks: u32,
    /// When its last visit ended.
    left: Option<Instant>,
}

/// Phones are named by their places at one switchboard.
pub(super) struct Shifts {
    size: usize,
    waiting: VecDeque<Visit>,
    present: Vec<Visit>,
}

impl Visit {
    fn new(place: usize, left: Option<Instant>) -> Self {
        Self { place, stage: Stage::Dialling, looks: 0, left }
    }

    fn has_been(&self, stage: Stage, looks: u32) -> bool {
        self.stage == stage && self.looks >= looks
    }
}

impl Shifts {
    pub(super) fn new(size: usize) -> Self {
        Self { size, waiting: VecDeque::new(), present: Vec::new() }
    }

    /// It goes ahead of all that have had a turn. Returns whether it is the first.
    pub(super) fn enlist(&mut self, place: usize) -> bool {
        let fresh = self.waiting.partition_point(|visit| visit.left.is_none());
        self.waiting.insert(fresh, Visit::new(place, None));
        self.waiting.len() + self.present.len() == 1
    }

    /// Says who hangs up now, and who connects.
    pub(super) fn change(
        &mut self,
        now: Instant,
        stage_of: impl Fn(usize) -> Stage,
    ) -> [Vec<usize>; 2] {
        for visit in &mut self.present {
            let stage = stage_of(visit.place);
            (visit.stage, visit.looks) =
                (stage, if stage == visit.stage { visit.looks + 1 } else { 1 });
        }
        let done = self.present.extract_if(.., |it| it.has_been(Stage::Settled, SETTLED_LOOKS));
        let leaving: Vec<_> = done.map(|visit| visit.place).collect();
        let placed = self.present.iter().filter(|it| !it.has_been(Stage::Dialling, DIALLING_LOOKS));
        let room = (self.size.saturating_sub(placed.count()))
            .min(MOST_SHIFTS * self.size - self.present.len())
            .min(self.waiting.len());
        let coming = self.waiting.range(..room).map(|visit| visit.place).collect();
        self.present.extend(self.waiting.drain(..room));
        self.waiting.extend(leaving.iter().map(|&place| Visit::new(place, Some(now))));
        [leaving, coming]
    }

    /// How many phones have not ended a visit since `news`.
    pub(super) fn stale(&self, news: Instant) -> usize {
        self.waiting.iter().chain(&self.present).filter(|visit| visit.left < Some(news)).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_phone_keeps_its_turn_until_it_stays_settled_and_then_comes_round_again() {
        let (mut shifts, now) = (Shifts::new(2), Instant::now());
        let only = |one| move |place| if place == one { Stage::Settled } else { Stage::Connected };
        assert_eq!([0, 1, 2].map(|place| shifts.enlist(place)), [true, false, false]);
        assert_eq!(shifts.change(now, only(9)), [vec![], vec![0, 1]]);
        for settled in [0, 0, 1, 1] {
            assert!(shifts.change(now, only(settled)).iter().all(Vec::is_empty));
        }
        assert_eq!(shifts.change(now, only(1)), [vec![1], vec![2]]);
        assert_eq!((shifts.stale(now), shifts.stale(now + LOOK)), (2, 3));
        (0..2).for_each(|_| drop(shifts.change(now, only(0))));
        assert_eq!(shifts.change(now, only(0)), [vec![0], vec![1]]);
    }

    #[test]
    fn phones_that_find_no_relay_make_way_for_a_bounded_number_of_others() {
        let mut shifts = Shifts::new(2);
        (0..20).for_each(|place| _ = shifts.enlist(place));
        let coming = (0..100).map(|_| shifts.change(Instant::now(), |_| Stage::Dialling)[1].len());
        assert_eq!(coming.sum::<usize>(), 2 * MOST_SHIFTS);
    }
}
