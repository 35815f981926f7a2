//! A rate limit on the Seats that a session is sent as additions happen.
//!
//! Anyone can add a device to groups, over and over. Each adder's account has a token bucket of its
//! own, so one person's flood delays nobody else's addition. Of the Seats that find it empty, the
//! latest is sent with the next token, and says `more`. The device gets the rest by asking for Offers.

use std::collections::BTreeMap;

use hawser_protocol::AccountId;
use hawser_protocol::limits::OFFERS_PER_STRANGER;
use hawser_protocol::wire::Seat;

#[derive(Debug, Default)]
pub(super) struct SeatLimit {
    /// The device's own account, which is not limited.
    own: Option<AccountId>,
    /// Full buckets are left out.
    buckets: BTreeMap<AccountId, Bucket>,
}

#[derive(Debug, Default)]
struct Bucket {
    spent: usize,
    held: Option<Box<Seat>>,
}

impl SeatLimit {
    pub(super) fn new(own: AccountId) -> Self {
        Self { own: Some(own), buckets: BTreeMap::new() }
    }

    /// Returns the Seat if it may be sent now.
    pub(super) fn admit(&mut self, seat: Seat) -> Option<Seat> {
        if self.own == Some(seat.account) {
            return Some(seat);
        }
        let bucket = self.buckets.entry(seat.account).or_default();
        if bucket.spent == OFFERS_PER_STRANGER {
            bucket.held = Some(Box::new(Seat { more: true, ..seat }));
            return None;
        }
        bucket.spent += 1;
        Some(seat)
    }

    /// Gives each bucket a token, which is due once a second. Returns the Seats that spend theirs.
    pub(super) fn refill(&mut self) -> Vec<Seat> {
        let mut due = Vec::new();
        self.buckets.retain(|_, bucket| {
            match bucket.held.take() {
                Some(seat) => due.push(*seat),
                None => bucket.spent -= 1,
            }
            bucket.spent > 0
        });
        due
    }
}
