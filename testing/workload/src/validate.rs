//! The range of each key, and the rules between keys.

use std::fmt::Display;
use std::ops::RangeInclusive;

use crate::action::ChangeKind;
use crate::error::Error;
use crate::workload::{EventKind, FaultKind, Workload};

type Bounds = RangeInclusive<f64>;

/// Three days, which is well within what a plaintext's stamp can hold.
const LONGEST_S: f64 = 259_200.0;
/// Clocks step 24 times a day, and nodes need about half a second to agree on each step.
const DAY_S_MIN: f64 = 12.0;
const SECONDS: Bounds = 0.0..=LONGEST_S;
const MILLISECONDS: Bounds = 0.0..=LONGEST_S * 1e3;
const SHARE: Bounds = 0.0..=1.0;
const SIGMA: Bounds = 0.0..=10.0;
const RATE: Bounds = 0.0..=1e8;
const MOST: u32 = 1_000_000_000;

/// The start of the keys of one table, such as `event.0.`.
struct Keys(String);

impl Keys {
    fn ensure(&self, holds: bool, key: &str, expected: &str) -> Result<(), Error> {
        if holds { Ok(()) } else { Err(Error::invalid(format!("{}{key}", self.0), expected)) }
    }

    fn within<T: PartialOrd + Display>(
        &self,
        key: &str,
        value: T,
        range: RangeInclusive<T>,
    ) -> Result<(), Error> {
        let expected = format!("from {} to {}, not {value}", range.start(), range.end());
        self.ensure(range.contains(&value), key, &expected)
    }
}

/// Checks the range of each of these fields, which have their keys' names.
macro_rules! within {
    ($keys:ident, $table:ident: $($field:ident in $range:expr),+) => {
        $($keys.within(stringify!($field), $table.$field, $range)?;)+
    };
}

impl Workload {
    pub(crate) fn validate(&self) -> Result<(), Error> {
        let keys = Keys(String::new());
        within!(keys, self: warmup_s in SECONDS, duration_s in SECONDS, drain_s in SECONDS);
        self.validate_tables()?;
        (0..self.groups.len()).try_for_each(|at| self.validate_group(at))?;
        (0..self.links.len()).try_for_each(|at| self.validate_link(at))?;
        (0..self.events.len()).try_for_each(|at| self.validate_event(at))?;
        (0..self.faults.len()).try_for_each(|at| self.validate_fault(at))?;
        let unhurried = self.duration_s >= DAY_S_MIN * f64::from(self.days);
        keys.ensure(unhurried, "days", "at most one for every 12 s of duration_s")?;
        let has_past = self.groups.iter().any(|group| group.past_days > 0.0);
        keys.ensure(self.days == 0 || !has_past, "days", "0 if any group has past_days")
    }

    fn validate_tables(&self) -> Result<(), Error> {
        let (keys, it) = (Keys("cluster.".into()), &self.cluster);
        it.nodes.iter().try_for_each(|nodes| keys.within("nodes", *nodes, 0..=1000))?;
        keys.ensure(it.nodes != [0; 3], "nodes", "at least one node in all")?;
        it.rtt_ms.iter().try_for_each(|ms| keys.within("rtt_ms", *ms, MILLISECONDS))?;
        within!(keys, it: client_rtt_ms in MILLISECONDS);

        let (keys, it) = (Keys("population.".into()), &self.population);
        within!(keys, it: devices in 2..=MOST, groups in 0..=MOST, size_max in 3..=MOST);
        within!(keys, it: size_median in 1.0..=1e9, size_sigma in SIGMA, device_sigma in SIGMA);
        within!(keys, it: locality in SHARE, online in SHARE, push in SHARE);
        it.region_share.iter().try_for_each(|share| keys.within("region_share", *share, SHARE))?;
        // Thirds cannot be written exactly.
        let adds_up = (it.region_share.iter().sum::<f64>() - 1.0).abs() < 0.025;
        keys.ensure(adds_up, "region_share", "three shares that add up to 1")?;

        let (keys, it) = (Keys("traffic.".into()), &self.traffic);
        within!(keys, it: rate in RATE, size_exponent in -10.0..=10.0, turn_mean in 1.0..=1e6);
        within!(keys, it: group_sigma in SIGMA, sender_sigma in SIGMA, bytes_sigma in SIGMA);
        within!(keys, it: turn_gap_ms in MILLISECONDS, bytes_median in 1.0..=1e9);

        let (keys, it) = (Keys("churn.".into()), &self.churn);
        within!(keys, it: join in RATE, leave in RATE, remove in RATE, rotate in RATE);
        keys.within("online_s", it.online_s, 0.0..=1e9)
    }

    fn validate_group(&self, at: usize) -> Result<(), Error> {
        let (keys, it) = (Keys(format!("group.{at}.")), &self.groups[at]);
        within!(keys, it: size in 2..=self.population.devices, locality in SHARE, rate in RATE);
        within!(keys, it: past_epochs in 0..=MOST, past_messages in 0..=MOST, past_days in 0.0..=3650.0);
        keys.within("home", it.home.0, 0..=2)
    }

    fn validate_link(&self, at: usize) -> Result<(), Error> {
        let (keys, it) = (Keys(format!("link.{at}.")), &self.links[at]);
        keys.ensure(
            self.links[..at].iter().all(|link| link.name != it.name),
            "name",
            "a new name",
        )?;
        within!(keys, it: share in SHARE, down_kbit_s in 1.0..=1e9, up_kbit_s in 1.0..=1e9);
        within!(keys, it: rtt_ms in 0.0..=60_000.0, outage_s in 0.0..=1e9);
        within!(keys, it: outage_every_s in 0.1..=f64::INFINITY);
        let shares: f64 = self.links[..=at].iter().map(|link| link.share).sum();
        keys.ensure(shares <= 1.0 + 1e-9, "share", "at most 1 for all links together")
    }

    fn validate_event(&self, at: usize) -> Result<(), Error> {
        let (keys, it) = (Keys(format!("event.{at}.")), &self.events[at]);
        within!(keys, it: at_s in 0.0 - self.warmup_s..=LONGEST_S, over_s in SECONDS, every_s in SECONDS);
        within!(keys, it: count in 0..=MOST, batch in 1..=MOST, times in 0..=1_000_000, for_s in 0.0..=1e9);
        keys.within("region", it.region.map_or(0, |region| region.0), 0..=2)?;
        let holds = matches!(it.kind, EventKind::Drop | EventKind::Stall);
        let returns = it.kind == EventKind::Return;
        let batches = matches!(it.kind, EventKind::Change(ChangeKind::Join | ChangeKind::Remove));
        let past = it.group.filter(|_| returns).map_or(0, |named| self.groups[named].past_epochs);
        let region_fits = it.region.is_none() || holds || returns;
        let batch_fits = it.batch == 1 || (batches && it.group.is_some());
        keys.ensure(region_fits, "region", "absent, except in return, drop and stall")?;
        keys.ensure(batch_fits, "batch", "1, except in a join or remove with a group")?;
        keys.ensure(it.epochs <= past, "epochs", "at most the past_epochs of a return's group")?;
        keys.ensure(it.for_s == 0.0 || holds, "for_s", "0, except in drop and stall")
    }

    fn validate_fault(&self, at: usize) -> Result<(), Error> {
        let (keys, it) = (Keys(format!("fault.{at}.")), &self.faults[at]);
        within!(keys, it: at_s in 0.0 - self.warmup_s..=LONGEST_S, every_s in SECONDS);
        within!(keys, it: age_s in 0.0..=1e9, times in 0..=1_000_000);
        keys.within("for_s", it.for_s.unwrap_or(0.0), 0.0..=1e9)?;
        keys.ensure(
            it.age_s == 0.0 || it.kind == FaultKind::Restore,
            "age_s",
            "0, except in restore",
        )?;
        keys.ensure(
            !it.one_way || it.kind == FaultKind::Partition,
            "one_way",
            "false, except in partition",
        )
    }
}
