//! Telling gateways where devices' cursors stand, and whether the log has lost what they have read.

use std::time::{Duration, Instant};

use hawser_protocol::wire::Follow;
use hawser_sequencer::{Span, StampVerdict};

use super::Node;
use crate::link::{Access, Caller, Position, Update, has_entered};

/// How many cursors may wait for a verdict, and for how long. Devices repeat any others.
const UNDECIDED_MAX: usize = 4096;
const UNDECIDED_TIME: Duration = Duration::from_secs(10);

/// The cursors whose stamps are [undecided](StampVerdict::Undecided), each with when it came.
#[derive(Default)]
pub(super) struct UndecidedCursors(Vec<(Caller, Follow, Instant)>);

impl Node {
    pub(super) fn locate(&mut self, caller: Caller, cursors: &[Follow]) {
        for cursor in cursors {
            let verdict = self.answer_cursor(caller, *cursor);
            if verdict == StampVerdict::Undecided {
                self.submit(caller, (*cursor).into());
                if self.undecided.0.len() < UNDECIDED_MAX {
                    self.undecided.0.push((caller, *cursor, self.now.instant));
                }
            }
        }
    }

    /// Answers the cursors on which the log has since decided.
    pub(super) fn review_undecided_cursors(&mut self) {
        let mut waiting = std::mem::take(&mut self.undecided.0);
        waiting.retain(|(caller, cursor, since)| {
            self.answer_cursor(*caller, *cursor) == StampVerdict::Undecided
                && self.now.instant < *since + UNDECIDED_TIME
        });
        self.undecided.0 = waiting;
    }

    /// Gives the gateway a cursor's position, unless its stamp is undecided.
    fn answer_cursor(&mut self, caller: Caller, cursor: Follow) -> StampVerdict {
        let verdict = self.sequencer.judge_cursor(&cursor);
        let access = match verdict {
            StampVerdict::Undecided => return verdict,
            StampVerdict::Lost | StampVerdict::ProvesRollback => Access::RolledBack,
            StampVerdict::Consistent => {
                let read = cursor.next.saturating_sub(1);
                let seat = self.sequencer.seat_as_of(caller.device, cursor.group, read);
                access(seat.as_slice(), cursor)
            }
        };
        let head = self.sequencer.head(cursor.group).unwrap_or(0);
        let epoch = self.sequencer.epoch(cursor.group).unwrap_or(0);
        let sequence = self.sequencer.next_sequence(caller.device, cursor.group);
        let position = Position { cursor, head, epoch, sequence, access };
        self.updates.push_back(Update::Position(caller.session, position));
        self.stats.lost_cursors += u64::from(access == Access::RolledBack);
        if verdict == StampVerdict::ProvesRollback {
            tracing::error!(group = %cursor.group, "a device has read a record that the log has lost");
            self.submit(caller, cursor.into());
        }
        verdict
    }
}

/// What a device with these seats, in order, may read from a cursor on.
fn access(seats: &[Span], cursor: Follow) -> Access {
    let entered = |seat: &Span| (seat.group, !has_entered(cursor.next, seat.record));
    let latest =
        seats[..seats.partition_point(|seat| entered(seat) <= (cursor.group, false))].last();
    match latest.filter(|seat| seat.group == cursor.group).map(|seat| seat.last_record) {
        Some(None) => Access::Open,
        Some(Some(last)) => Access::Until(last + 1),
        None => Access::None,
    }
}

#[cfg(test)]
mod tests {
    use hawser_protocol::GroupId;

    use super::*;

    #[test]
    fn a_cursor_reads_only_within_the_seat_that_holds_it() {
        let group = GroupId::from_bytes([1; 16]);
        let seat = |record, last_record| Span { group, record, epoch: 0, last_record };
        let seats = [seat(3, Some(6)), seat(10, None)];
        let at = |next| access(&seats, Follow { group, next, ..Follow::default() });
        assert_eq!([at(0), at(3)], [Access::None; 2]);
        assert_eq!([at(4), at(6), at(7), at(9), at(10)], [Access::Until(7); 5]);
        assert_eq!(at(11), Access::Open);
        assert_eq!(
            access(&[seat(0, None)], Follow { group, next: 0, ..Follow::default() }),
            Access::Open
        );
        assert_eq!(
            access(&seats, Follow { group: GroupId::default(), next: 11, ..Follow::default() }),
            Access::None
        );
    }
}
