//! How often one person can get a device woken in groups that it has not listed.
//!
//! Anyone can add a device to groups. The allowance is rebuilt from the pushes that the log shows,
//! so a change of leader does not renew it.

use std::time::Duration;

use foldhash::HashMap;
use hawser_protocol::DeviceId;

use crate::owner::Owner;
use crate::state::{State, Subscriber, find_cursor};

/// One push an hour, and eight at once.
const EVERY_MS: u64 = 3_600_000;
const BURST_MS: u64 = 7 * EVERY_MS;

/// For each of one device's adders, when their allowance will all have come back.
pub(super) struct Adders(HashMap<Owner, u64>);

impl Adders {
    pub(super) fn from_log(device: DeviceId, subscriber: &Subscriber, state: &State) -> Self {
        crate::steps::count(subscriber.pushed.len());
        let pushes = subscriber.pushed.iter();
        let unlisted =
            pushes.filter(|(group, _)| find_cursor(&subscriber.cursors, **group).is_none());
        let mut pushes = Vec::from_iter(unlisted.filter_map(|(group, pushed)| {
            let adder = state.group(*group)?.find_seat(device)?.adder;
            Some((pushed.time_ms, Owner::of(state, adder)))
        }));
        pushes.sort_unstable_by_key(|(time_ms, _)| *time_ms);
        let mut adders = Self(HashMap::default());
        pushes.into_iter().for_each(|(time_ms, adder)| _ = adders.spend(adder, time_ms));
        adders
    }

    /// Takes one push from an adder's allowance, or else says how long until there is one.
    pub(super) fn spend(&mut self, adder: Owner, now_ms: u64) -> Result<(), Duration> {
        let rested_ms = self.0.entry(adder).or_default();
        match rested_ms.saturating_sub(now_ms + BURST_MS) {
            0 => *rested_ms = now_ms.max(*rested_ms) + EVERY_MS,
            wait_ms => return Err(Duration::from_millis(wait_ms)),
        }
        Ok(())
    }
}
