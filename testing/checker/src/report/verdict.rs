//! The report in a screenful, with the outcome last.

use std::fmt::{self, Formatter};

use super::figures::Figures;
use super::units::{bytes, grouped, wait};
use crate::histogram::Spread;
use crate::measures::SIZE_CLASSES;

/// The slowest delivery, and each fault's slowest send, is shown if it took longer than this.
const NOTABLE_MS: f64 = 5000.0;
/// How many of the devices that are behind are shown. `report.json` has more.
const LAGGARDS: usize = 8;

pub(super) fn render(figures: &Figures, f: &mut Formatter<'_>) -> fmt::Result {
    let Figures { counts, observed, .. } = figures;
    writeln!(f, "{}: {}\n", observed.name, figures.setting())?;
    writeln!(f, "{:<22}{:>12}{:>10}{:>10}{:>10}", "", "n", "p50", "p99", "max")?;
    let mut row = |what: &str, of: &str, spread: Spread| {
        let [p50, p99, max] = [spread.p50, spread.p99, spread.max].map(wait);
        let (name, n) = (format!("{what} {of}"), grouped(spread.n));
        if spread.n == 0 {
            Ok(())
        } else {
            writeln!(f, "{name:<22}{n:>12}{p50:>10}{p99:>10}{max:>10}")
        }
    };
    row("delivery", "wait", figures.deliveries[0].wait)?;
    for class in &figures.deliveries[..=SIZE_CLASSES.len()] {
        row("excess,", &class.key, class.excess)?;
    }
    row("excess,", "unwatched", figures.unwatched)?;
    figures.changes.iter().try_for_each(|&(kind, spread)| row(kind, "wait", spread))?;
    figures.catch_up.iter().try_for_each(|&(who, spread)| row("catch-up,", who, spread))?;
    figures.morning.iter().try_for_each(|&(what, spread)| row("morning,", what, spread))?;
    figures.push.iter().try_for_each(|push| row("push", "wait", push.wait_ms))?;
    for link in &figures.links {
        let on = format!("on {},", link.name);
        link.excess.iter().try_for_each(|(group, waits)| row(&on, group, waits.spread()))?;
        row(&on, "entry wait", link.entry.spread())?;
    }
    row("held", "with no seat", figures.held)?;
    figures.offline.iter().try_for_each(|&(wait, spread)| row("offline in", wait, spread))?;

    let [planned, acknowledged, moot, live, catch_up] =
        [counts.planned, counts.acknowledged, counts.moot, counts.live, counts.catch_up]
            .map(grouped);
    writeln!(f, "\nsends       {planned} planned, {acknowledged} acknowledged, {moot} moot")?;
    writeln!(f, "deliveries  {live} live, {catch_up} in catch-up")?;
    if let Some(push) = &figures.push {
        let [sent, missed, stray] = [push.sent, push.missed, push.stray].map(grouped);
        writeln!(f, "pushes      {sent} sent, {stray} stray; {missed} devices missed one")?;
        push.examples.iter().take(2).try_for_each(|it| writeln!(f, "            {it}"))?;
    }
    if let Some(rate) = figures.deliveries_per_cpu_s() {
        let relay = observed.relay;
        let (rate, disk) = (grouped(rate), bytes(relay.disk_bytes));
        write!(f, "relay       {:.1} CPU-s, {rate} deliveries a CPU-s, ", relay.cpu_s)?;
        writeln!(f, "{:.0} MB at most, {disk} on disk", relay.peak_rss_mb)?;
    }
    let [by_relays, by_edges] = observed.decrypted_by_tier;
    if by_edges > 0 || observed.edges.is_some() {
        let share = 100 * by_edges / (by_edges + by_relays).max(1);
        let rate = grouped((by_edges as f64 / figures.run.duration_s) as u64);
        write!(f, "edges       {rate} deliveries a second, {share}% of all")?;
        if let Some(edges) = observed.edges {
            write!(f, "; {:.1} CPU-s, {:.0} MB at most", edges.cpu_s, edges.peak_rss_mb)?;
        }
        writeln!(f)?;
    }
    let replication = observed.relay_metrics.replication();
    if let (Some(log), Some(crossings), Some(busiest)) =
        (replication.log_bytes, replication.wide_area_crossings, replication.busiest_over_mean)
    {
        write!(f, "log         {}; {crossings:.1} times that crossed the wide area; ", bytes(log))?;
        writeln!(f, "the busiest node sent {busiest:.2} times the mean")?;
    }
    if let exits @ 1.. = observed.unplanned_exits() {
        writeln!(f, "            {exits} UNPLANNED EXITS")?;
    }
    let (late, lag) = (wait(figures.lateness_p99_ms), wait(observed.frame_lag_p99_ms));
    let cpu_s = observed.client_cpu_s;
    writeln!(f, "clients     {cpu_s:.1} CPU-s; at p99, {late} late to act and {lag} to read")?;
    for (fault, stall) in figures.faults() {
        write!(f, "fault       {}", fault.kind.name())?;
        if !fault.victims().is_empty() {
            write!(f, " of {}", fault.victims().join(" "))?;
        }
        writeln!(f, " at {}: sends stalled for {}", fault.at, wait(stall.wait_ms))?;
        if stall.wait_ms > NOTABLE_MS {
            writeln!(f, "            {stall}")?;
        }
    }
    if let Some((lasted_s, owed)) = figures.overtime {
        let [before, after] = [figures.owed, owed].map(grouped);
        writeln!(
            f,
            "overtime    {before} owed at the limit, and {after} after {lasted_s:.0} s more"
        )?;
    }
    for delivery in figures.slowest.first().filter(|it| it.wait_ms > NOTABLE_MS).iter() {
        writeln!(f, "slowest     {delivery}")?;
    }
    figures.laggards.iter().take(LAGGARDS).try_for_each(|it| writeln!(f, "behind      {it}"))?;
    if !figures.days.is_empty() {
        write!(f, "\n{}", super::days::table(&figures.days))?;
    }
    writeln!(f)?;
    figures.growing.iter().try_for_each(|cost| writeln!(f, "     {cost}"))?;
    for examples in figures.violations.chunk_by(|a, b| a.promise == b.promise) {
        for violation in examples.iter().take(2) {
            writeln!(f, "{:<4} {}", violation.promise, violation.detail)?;
        }
    }
    write!(f, "{}.", figures.headline())
}
