//! Weighted fair sharing of one gateway's limit, with a token bucket for each class of traffic.
//!
//! Tokens go to the buckets that are not full, in proportion to their weights. So any class may use
//! whatever the others leave, and none starves.

use std::time::{Duration, Instant};

use hawser_net::quic::PACKET_BYTES;

/// What a class may save up, and so its largest burst; and how far it may be overdrawn.
const SAVED: Duration = Duration::from_millis(8);
const OWED: Duration = Duration::from_millis(50);
/// A gateway that was kept from running may still spend this many tokens of what it earned meanwhile.
const MISSED: f64 = 128.0;
/// A limit binds once it has left nothing unused for this long.
const BINDING: Duration = Duration::from_secs(1);
/// This many bytes load a link about as much as a packet and its acknowledgement do.
const BYTES: usize = 8 << 10;
/// A connection takes about 16 packets, from its SYN until it is told where its groups stand.
const HANDSHAKE_COST: u64 = 8;

/// What a gateway uses its link for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Class {
    /// New records and small answers.
    Live,
    /// Large commits, trees and files.
    Bulk,
    /// Records for devices that are catching up.
    History,
    /// New connections. One is paid for in full when it is admitted, and is not held afterwards.
    Handshake,
}

impl Class {
    /// Every class, in the order of their discriminants.
    pub const ALL: [Self; 4] = [Self::Live, Self::Bulk, Self::History, Self::Handshake];

    /// Its name in metrics.
    pub fn name(self) -> &'static str {
        ["live", "bulk", "history", "handshake"][self as usize]
    }

    /// Live traffic needs less than its priority suggests, as its writes grow while they wait.
    /// A handshake cannot be batched, and its device can neither send nor receive meanwhile.
    fn weight(self) -> f64 {
        [0.3, 0.1, 0.2, 0.4][self as usize]
    }
}

/// The bytes of history that a thread may send until it next asks the node's backpressure.
#[derive(Debug)]
pub(crate) struct HistoryCredit {
    granted: usize,
    spent: usize,
}

impl Default for HistoryCredit {
    fn default() -> Self {
        Self { granted: usize::MAX, spent: 0 }
    }
}

impl HistoryCredit {
    /// Reports what has been spent, and is `granted` more.
    pub(crate) fn renew(&mut self, granted: impl FnOnce(usize) -> usize) {
        self.granted = granted(std::mem::take(&mut self.spent));
    }

    pub(crate) fn is_left(&self) -> bool {
        self.spent < self.granted
    }

    pub(crate) fn spend(&mut self, bytes: usize) {
        self.spent += bytes;
    }
}

/// One gateway's token buckets. A token pays for one small write.
#[derive(Debug, Default)]
pub struct Budget {
    /// When it was last refilled, if there is a limit.
    limited: Option<Instant>,
    tokens: [f64; Class::ALL.len()],
    /// When every bucket was last full, or there was no limit.
    rested: Option<Instant>,
    spent: u64,
}

impl Budget {
    /// Adds the tokens that have been earned by now, at `limit` a second.
    pub fn refill(&mut self, now: Instant, limit: Option<f64>) {
        let then = std::mem::replace(&mut self.limited, limit.map(|_| now));
        let (Some(then), Some(limit)) = (then, limit) else {
            self.rested = Some(now);
            return self.tokens.fill(0.0);
        };
        let worth = |time: Duration| limit * time.as_secs_f64();
        // However low the limit, the dearest write must be paid for in full.
        let least = -worth(OWED).max(2.0 * HANDSHAKE_COST as f64);
        self.tokens.iter_mut().for_each(|tokens| *tokens = tokens.max(least));
        let mut income = worth(now - then);
        let full = worth(SAVED).max(income.min(MISSED));
        // What overflows one bucket is shared out again.
        for _ in Class::ALL {
            let has_room = Class::ALL.map(|class| self.tokens[class as usize] < full);
            let takers = || Class::ALL.into_iter().filter(|class| has_room[*class as usize]);
            let each = std::mem::take(&mut income) / takers().map(Class::weight).sum::<f64>();
            for class in takers() {
                let offered = self.tokens[class as usize] + each * class.weight();
                self.tokens[class as usize] = offered.min(full);
                income += offered - offered.min(full);
            }
        }
        if self.tokens.iter().all(|tokens| *tokens >= full) {
            self.rested = Some(now);
        }
    }

    /// Whether all that the limit allows is being used. A node that hears no peer keeps its last limit,
    /// however idle it has since become.
    pub fn is_binding(&self) -> bool {
        self.limited.zip(self.rested).is_some_and(|(now, rested)| now >= rested + BINDING)
    }

    /// Whether there is a limit at present.
    pub fn is_limited(&self) -> bool {
        self.limited.is_some()
    }

    /// Whether this class may go on.
    pub fn allows(&self, class: Class) -> bool {
        self.limited.is_none() || self.tokens[class as usize] > 0.0
    }

    /// Pays for a write of this size.
    pub fn spend_on_write(&mut self, class: Class, bytes: usize) {
        self.spend(class, 1 + (bytes / BYTES) as u64);
    }

    /// Pays for a write over QUIC, where nothing joins its packets into larger ones on the way.
    ///
    /// Live records pay as they do over TCP. They are held only to fill packets, and a limit on
    /// full ones would make their wait grow for as long as they kept coming.
    pub fn spend_on_packets(&mut self, class: Class, bytes: usize) {
        match class {
            Class::Live => self.spend_on_write(class, bytes),
            _ => self.spend(class, bytes.div_ceil(PACKET_BYTES) as u64),
        }
    }

    /// Pays for a new connection.
    pub fn spend_on_handshake(&mut self) {
        self.spend(Class::Handshake, HANDSHAKE_COST);
    }

    /// All that has ever been spent.
    pub fn spent(&self) -> u64 {
        self.spent
    }

    fn spend(&mut self, class: Class, cost: u64) {
        self.tokens[class as usize] -= cost as f64;
        self.spent += cost;
    }
}

#[cfg(test)]
mod tests {
    use super::Class::*;
    use super::*;

    /// What each of these classes gets when it always wants more, in hundredths of the limit.
    fn shares<const N: usize>(limit: f64, classes: [Class; N]) -> [u64; N] {
        let (mut budget, start, mut got) = (Budget::default(), Instant::now(), [0; N]);
        for ms in 0..=50_000 {
            budget.refill(start + Duration::from_millis(ms), Some(limit));
            for (class, got) in classes.into_iter().zip(&mut got) {
                let before = budget.spent();
                while budget.allows(class) {
                    match class {
                        Handshake => budget.spend_on_handshake(),
                        _ => budget.spend_on_write(class, 100),
                    }
                }
                *got += budget.spent() - before;
            }
        }
        got.map(|it: u64| (it as f64 * 2.0 / limit).round() as u64)
    }

    /// A quarter of a relay at the peak, held to the floor while others catch up. Each device gets
    /// five records of 250 bytes a second. Returns the writes a second and the wait, after a minute.
    fn at_the_floor(round_ms: usize) -> (u64, Duration) {
        let (mut budget, start) = (Budget::default(), Instant::now());
        let mut written = std::collections::VecDeque::from(vec![start; 3750]);
        let (mut writes, mut wait) = (0, Duration::ZERO);
        for ms in (0..=60_000).step_by(round_ms) {
            let now = start + Duration::from_millis(ms);
            budget.refill(now, Some(2500.0));
            while budget.allows(Live) {
                wait = now - written.pop_front().unwrap();
                budget.spend_on_packets(Live, 250 + (1250.0 * wait.as_secs_f64()) as usize);
                written.push_back(now);
                writes += u64::from(ms > 50_000);
            }
            while budget.allows(History) {
                budget.spend_on_packets(History, 16 << 10);
            }
        }
        (writes / 10, wait)
    }

    /// Bug SL3.
    #[test]
    fn at_the_floor_the_wait_of_live_records_does_not_grow_without_end() {
        let (writes, wait) = at_the_floor(1);
        assert!(wait < Duration::from_secs(3), "{wait:?}, with {writes} writes a second");
    }

    /// Bug SL3.
    #[test]
    fn a_gateway_that_runs_only_now_and_then_makes_as_many_writes() {
        let [(often, _), (seldom, _)] = [1, 50].map(at_the_floor);
        assert!(seldom > often * 9 / 10, "{seldom}, against {often}");
    }

    /// Bug XP42.
    #[test]
    fn a_limit_binds_only_while_all_of_it_is_used() {
        let (mut budget, mut now) = (Budget::default(), Instant::now());
        let binds = [false, true, false].map(|is_busy| {
            for _ in 0..2000 {
                now += Duration::from_millis(1);
                budget.refill(now, Some(2500.0));
                while is_busy && budget.allows(Live) {
                    budget.spend_on_write(Live, 100);
                }
            }
            budget.is_binding()
        });
        assert_eq!(binds, [false, true, false]);
    }

    #[test]
    fn classes_share_by_weight_and_nothing_starves_or_is_wasted() {
        for limit in [100.0, 20_000.0] {
            assert_eq!(shares(limit, Class::ALL), [30, 10, 20, 40]);
            assert_eq!(shares(limit, [Live, History]), [60, 40]);
            assert_eq!(shares(limit, [History, Handshake]), [33, 67]);
            assert_eq!(shares(limit, [Handshake]), [100]);
        }
    }
}
