//! A run in accelerated time, day by day, and whether the relays' costs level off.
//!
//! History is retained for 30 days, so costs may grow until then. After that each day should free
//! what it adds. Key history is kept for two years more, so it may go on growing, but no faster.

use serde::Serialize;

use super::units::{bytes, grouped, wait};
use crate::observations::Footprint;

/// The number of days for which costs may grow.
const FILLING_DAYS: usize = 30;
/// With fewer days than this after those, growth cannot be told from noise.
const STEADY_DAYS_MIN: usize = 5;
/// A cost has levelled off if it grows at no more than this share of its earlier rate,
const RATE_SHARE_MAX: f64 = 0.25;
/// or by no more than this share of itself.
const NOISE_SHARE: f64 = 0.02;
/// How much higher the last days' typical latency may be than that of days 1 to 5, and of 6 to 10.
const LATENCY_RATIOS_MAX: [f64; 2] = [1.25, 1.2];

#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Day {
    /// Counts from 1.
    pub(super) day: usize,
    #[serde(flatten)]
    pub(super) footprint: Footprint,
    pub(super) deliveries: u64,
    pub(super) wait_p50_ms: f64,
    pub(super) wait_p99_ms: f64,
}

/// A name, how to measure it, and the share of its earlier rate at which it should grow after day 30.
type Cost = (&'static str, fn(&Footprint) -> u64, f64);

const LOGS: &str = "the logs on disk";

const COSTS: [Cost; 7] = [
    ("memory", |it| it.rss_bytes, 0.0),
    ("history on disk", |it| it.history_bytes, 0.0),
    (LOGS, |it| it.log_bytes, 0.0),
    ("the number of files", |it| it.files, 0.0),
    ("the number of open files", |it| it.open_files, 0.0),
    ("key history", |it| it.key_history_bytes, 1.0),
    ("the number of key history's files", |it| it.key_history_files, 1.0),
];

/// Whether the run is long enough for [`growing`] to mean anything.
pub(super) fn can_level_off(days: &[Day]) -> bool {
    days.len() >= FILLING_DAYS + STEADY_DAYS_MIN
}

/// Describes each cost that has not levelled off.
pub(super) fn growing(days: &[Day]) -> Vec<String> {
    if !can_level_off(days) {
        return Vec::new();
    }
    let (filling, steady) = days.split_at(FILLING_DAYS);
    let mut growing = Vec::new();
    for (name, cost, due_share) in COSTS {
        let values =
            |days: &[Day]| Vec::from_iter(days.iter().map(|it| cost(&it.footprint) as f64));
        let [before, after] = [filling, steady].map(|days| slope(&values(days)));
        let noise = NOISE_SHARE * values(steady)[0] / (steady.len() - 1) as f64;
        // The logs grow and are trimmed in turn, so a rise within their earlier range means nothing.
        let [earlier_peak, peak] =
            [filling, steady].map(|days| values(days).into_iter().fold(0.0, f64::max));
        let most = noise.max((due_share + RATE_SHARE_MAX) * before);
        if (name != LOGS || peak > earlier_peak) && after > most {
            growing.push(format!(
                "{name} still grows by {after:.0} a day, after {before:.0} a day in the first {FILLING_DAYS}"
            ));
        }
    }
    // A day with a fault has a high percentile of its own, so medians are compared.
    let typical = |days: &[Day]| median(days.iter().map(|it| it.wait_p99_ms).collect());
    let last = typical(&days[days.len() - STEADY_DAYS_MIN..]);
    let mut baselines = days.chunks(STEADY_DAYS_MIN).map(typical).zip(LATENCY_RATIOS_MAX);
    if let Some((first, _)) = baselines.find(|(first, ratio)| last > ratio * first) {
        growing.push(format!("p99 latency has risen from {} to {}", wait(first), wait(last)));
    }
    growing
}

/// The Theil-Sen slope of values that are one day apart. A day on which nodes were down does not move it.
fn slope(values: &[f64]) -> f64 {
    let pairs = (0..values.len()).flat_map(|to| (0..to).map(move |from| (from, to)));
    median(pairs.map(|(from, to)| (values[to] - values[from]) / (to - from) as f64).collect())
}

fn median(mut values: Vec<f64>) -> f64 {
    let middle = values.len() / 2;
    *values.select_nth_unstable_by(middle, f64::total_cmp).1
}

type Column = (&'static str, fn(&Day) -> String);

const COLUMNS: [Column; 11] = [
    ("day", |it| it.day.to_string()),
    ("memory", |it| bytes(it.footprint.rss_bytes)),
    ("history", |it| bytes(it.footprint.history_bytes)),
    ("logs", |it| bytes(it.footprint.log_bytes)),
    ("files", |it| grouped(it.footprint.files)),
    ("key history", |it| bytes(it.footprint.key_history_bytes)),
    ("its files", |it| grouped(it.footprint.key_history_files)),
    ("open files", |it| grouped(it.footprint.open_files)),
    ("deliveries", |it| grouped(it.deliveries)),
    ("p50", |it| wait(it.wait_p50_ms)),
    ("p99", |it| wait(it.wait_p99_ms)),
];

pub(super) fn table(days: &[Day]) -> String {
    let line = |cells: [String; 11]| cells.map(|cell| format!("{cell:>12}")).concat() + "\n";
    let headings = COLUMNS.map(|(heading, _)| heading.to_owned());
    let rows = days.iter().map(|day| COLUMNS.map(|(_, cell)| cell(day)));
    [headings].into_iter().chain(rows).map(line).collect()
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use hawser_workload::{FaultKind, Plan, Workload};

    use super::*;

    /// Thirty-five days, in which every cost levels off until `change` is made to each day.
    fn verdict(change: impl Fn(&mut Day)) -> Vec<String> {
        let day = |day: usize| {
            let level = 1000 + 100 * day.min(30) as u64 + 20 * (day as u64 % 2);
            let footprint = Footprint {
                rss_bytes: level,
                history_bytes: level,
                key_history_bytes: 100 * day as u64,
                key_history_files: 100 * day as u64,
                log_bytes: 100 * (day as u64 % 10),
                files: level,
                open_files: 500,
            };
            let mut day =
                Day { day, footprint, deliveries: 1, wait_p50_ms: 9.0, wait_p99_ms: 99.0 };
            change(&mut day);
            day
        };
        growing(&Vec::from_iter((1..=35).map(day)))
    }

    #[test]
    fn a_cost_that_grows_past_thirty_days_is_named() {
        assert_eq!(verdict(|_| {}), [""; 0]);
        assert_eq!(verdict(|it| it.wait_p99_ms += f64::from(it.day == 33) * 900.0), [""; 0]);
        let named = |change: fn(&mut Day), name| {
            assert!(matches!(&verdict(change)[..], [only] if only.contains(name)), "{name}");
        };
        named(|it| it.footprint.rss_bytes += 50 * it.day as u64, "memory");
        let hidden_by_a_peak = |it: &mut Day| {
            it.footprint.rss_bytes += if it.day == 9 { 9000 } else { 50 * it.day as u64 }
        };
        named(hidden_by_a_peak, "memory");
        named(|it| it.footprint.history_bytes = 100 * it.day as u64, "history");
        named(|it| it.footprint.log_bytes += 200 * it.day as u64, "logs");
        named(|it| it.footprint.files = 100 * it.day as u64, "of files");
        named(|it| it.footprint.open_files += 5 * it.day as u64, "open files");
        named(|it| it.wait_p99_ms += it.day as f64, "latency");
        named(|it| it.wait_p99_ms += if it.day > 5 { 26.0 } else { 0.0 }, "latency");
        named(|it| it.wait_p99_ms += if it.day > 10 { 21.0 } else { 0.0 }, "latency");
    }

    #[test]
    fn key_history_may_go_on_growing_but_no_faster() {
        assert_eq!(verdict(|it| it.footprint.key_history_files *= 50), [""; 0]);
        let late = |it: &Day| 30 * it.day.saturating_sub(FILLING_DAYS) as u64;
        assert_eq!(verdict(|it| it.footprint.key_history_bytes += late(it)).len(), 1);
        assert_eq!(verdict(|it| it.footprint.key_history_files += late(it)).len(), 1);
    }

    /// N147: the first and the last five days of `month.toml` must have the same restarts.
    #[test]
    fn days_that_only_repeat_one_recovery_are_no_rise() {
        let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/month.toml");
        let plan = Plan::new(Workload::load(&file, &[]).unwrap());
        let kills = plan.faults().iter().filter(|it| it.kind == FaultKind::Kill);
        let kill_days = Vec::from_iter(kills.map(|it| it.at.as_secs() as usize / 20 + 1));
        let is_kill = |day: &usize| kill_days.contains(day);
        let recovering = |it: &mut Day| {
            let last_kill = (1..=it.day).rfind(is_kill);
            it.wait_p99_ms = last_kill.map_or(400.0, |kill| [1560.0, 688.0, 541.0][it.day - kill]);
        };
        assert_eq!(verdict(recovering), [""; 0]);
    }
}
