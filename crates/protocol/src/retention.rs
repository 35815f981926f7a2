//! How long records are kept.
//!
//! The federation's authority signs each change, because a device relies on the period to catch a
//! relay that claims too early that records have expired. The default value, which nobody signs,
//! stands for [`DEFAULT_RETENTION_MS`].

use std::ops::RangeInclusive;

use bytes::Bytes;

use crate::limits::DEFAULT_RETENTION_MS;
use crate::wire::Retention;

const HOUR_MS: u64 = 60 * 60 * 1000;
const DAY_MS: u64 = 24 * HOUR_MS;
/// Allowed for a change to reach every shard, which takes a second or two unless one has stopped.
const SPREAD_MS: u64 = HOUR_MS;

/// What a shorter period means for the records that were acknowledged under the longer one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Shortening {
    /// They are kept for as long as was promised, so the change takes effect only then.
    KeepPromise,
    /// They are dropped at once, if they are older than the new period.
    AcceptLoss,
}

impl Retention {
    /// The periods that may be set. A silent group's tree is stored again twice in the shortest,
    /// and a last-resort key package lasts as long as the longest.
    pub const DAYS: RangeInclusive<u32> = 2..=365;

    /// The period that is set, whether or not it has taken effect.
    pub fn target_days(&self) -> u32 {
        if self.serial == 0 { (DEFAULT_RETENTION_MS / DAY_MS) as u32 } else { self.days }
    }

    /// The period in force at this time.
    pub fn days_at(&self, time_ms: u64) -> u32 {
        if time_ms < self.from_ms { self.earlier_days } else { self.target_days() }
    }

    /// At this time, the relays drop the records from before the time that this returns.
    pub fn cutoff_ms(&self, time_ms: u64) -> u64 {
        time_ms.saturating_sub(u64::from(self.days_at(time_ms)) * DAY_MS)
    }

    /// At this time, records from before the time that this returns may be gone. It is later than
    /// the [cutoff](Self::cutoff_ms) for a while after the period has been lengthened.
    pub fn horizon_ms(&self, time_ms: u64) -> u64 {
        self.cutoff_ms(time_ms).max(self.floor_ms)
    }

    /// At this time, every record that is younger than this is kept.
    pub fn kept_ms(&self, time_ms: u64) -> u64 {
        time_ms.saturating_sub(self.horizon_ms(time_ms))
    }

    /// When a record of this time is first half as old as the period in force, and so long before it
    /// can expire. `None` if it may have expired under a period that this no longer tells.
    pub fn half_kept_ms(&self, record_ms: u64) -> Option<u64> {
        let under = |days| record_ms.saturating_add(u64::from(days) * DAY_MS / 2);
        let early_ms = Some(under(self.earlier_days)).filter(|it| *it < self.from_ms);
        let time_ms = early_ms.unwrap_or(under(self.target_days()).max(self.from_ms));
        (record_ms > self.floor_ms).then_some(time_ms)
    }

    /// How often a device renews its [`Hold`](crate::wire::Hold).
    pub fn hold_step_ms(&self, time_ms: u64) -> u64 {
        u64::from(self.days_at(time_ms).min(self.target_days())) * DAY_MS / 30
    }

    /// At this time, the holds from before the time that this returns have lapsed.
    pub fn hold_cutoff_ms(&self, time_ms: u64) -> u64 {
        self.cutoff_ms(time_ms).saturating_sub(self.hold_step_ms(time_ms))
    }

    /// The time of the oldest record that a device may have left unfetched when it logged a hold.
    pub fn held_from_ms(&self, held_ms: u64) -> u64 {
        let half_ms = u64::from(self.days_at(held_ms)) * DAY_MS / 2;
        held_ms.saturating_sub(half_ms + self.hold_step_ms(held_ms))
    }

    /// The unsigned change that follows this one.
    pub(crate) fn successor(&self, days: u32, shortening: Shortening, now_ms: u64) -> Self {
        let (in_force, spread_ms) = (self.days_at(now_ms), now_ms + SPREAD_MS);
        let keeps_promise = shortening == Shortening::KeepPromise;
        // A repeat must not put off a change that is waiting to take effect, and has nothing to spread.
        if days == self.target_days() && (keeps_promise || days == in_force) {
            let (serial, floor_ms) = (self.serial + 1, self.horizon_ms(now_ms));
            return Self { serial, days, floor_ms, signature: Bytes::new(), ..*self };
        }
        let waits = days < in_force && keeps_promise;
        Self {
            serial: self.serial + 1,
            days,
            from_ms: if waits { spread_ms + u64::from(in_force) * DAY_MS } else { 0 },
            earlier_days: if waits { in_force } else { 0 },
            floor_ms: self.horizon_ms(spread_ms),
            signature: Bytes::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_mls::SigningKey;

    use super::Shortening::{AcceptLoss, KeepPromise};
    use super::*;
    use crate::Authority;

    const fn day(count: u64) -> u64 {
        (1000 + count) * DAY_MS
    }

    #[test]
    fn a_shorter_period_waits_until_every_earlier_record_has_had_the_longer() {
        let week = Retention::default().successor(7, KeepPromise, day(0));
        assert_eq!(week.cutoff_ms(day(30)), day(0));
        assert_eq!(week.cutoff_ms(day(31)), day(24));

        // A second change in the meantime does not bring that forward.
        let days = week.successor(2, KeepPromise, day(10));
        assert_eq!(days.cutoff_ms(day(30)), day(0));
        let fortnight = week.successor(14, KeepPromise, day(10));
        assert_eq!(fortnight.cutoff_ms(day(30)), day(0));
    }

    #[test]
    fn a_shorter_period_takes_effect_at_once_if_the_loss_is_accepted() {
        let week = Retention::default().successor(7, AcceptLoss, day(10));
        assert_eq!(week.cutoff_ms(day(10)), day(3));
    }

    #[test]
    fn a_longer_period_promises_nothing_of_what_has_been_dropped() {
        let week = Retention::default().successor(7, AcceptLoss, day(10));
        let quarter = week.successor(90, KeepPromise, day(11));
        assert_eq!(quarter.horizon_ms(day(12)), day(4) + SPREAD_MS);
        assert_eq!(quarter.horizon_ms(day(100)), day(10));
        // The allowance is for devices. It never makes a relay drop anything early.
        assert_eq!(quarter.cutoff_ms(day(90)), day(0));
    }

    #[test]
    fn a_repeat_takes_a_serial_and_changes_nothing_else() {
        let week = Retention::default().successor(7, KeepPromise, day(0));
        for (first, days) in [(Retention::default(), 30), (week, 7)] {
            let repeat = first.successor(days, KeepPromise, day(10));
            assert_eq!(repeat.serial, first.serial + 1);
            for time_ms in [10, 30, 31, 100].map(day) {
                assert_eq!(repeat.cutoff_ms(time_ms), first.cutoff_ms(time_ms));
                assert_eq!(repeat.horizon_ms(time_ms), first.horizon_ms(time_ms));
            }
        }
    }

    #[test]
    fn the_signature_covers_every_field() {
        let authority = Authority::new(SigningKey::from_seed(&[1; 32]));
        let signed = authority.retain(&Retention::default(), 7, KeepPromise, day(0));
        assert!(authority.trust().verify_retention(&signed).is_ok());
        let forgeries: [fn(&mut Retention); 5] = [
            |it| it.serial += 1,
            |it| it.days += 1,
            |it| it.from_ms += 1,
            |it| it.earlier_days += 1,
            |it| it.floor_ms += 1,
        ];
        for forge in forgeries {
            let mut forged = signed.clone();
            forge(&mut forged);
            assert!(authority.trust().verify_retention(&forged).is_err());
        }
    }
}
