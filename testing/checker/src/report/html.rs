//! `report.html`: one file, with no scripts and nothing to fetch.

use hawser_workload::GroupId;

use super::chart::{Axis, Chart};
use super::figures::{Figures, Moment};
use super::units::{bytes, grouped, wait};
use crate::histogram::{FOREVER_MS, Spread};
use crate::measures::CommitCost;

const WIDE: f64 = 1040.0;
const HALF: f64 = 500.0;

pub(super) fn render(figures: &Figures) -> String {
    let name = escape(&figures.observed.name);
    let (setting, headline) = (figures.setting(), figures.headline());
    let held = figures.violations.is_empty() && !figures.has_failed_pushes();
    let outcome = if held { "held" } else { "broken" };
    let style = include_str!("report.css");
    let sections = [violations, tiles, over_time, waits, relays, commits, promises, faults, totals];
    let sections = sections.map(|section| section(figures)).join("\n");
    format!(
        r#"<!doctype html>
<html lang="en"><meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>{name}: {headline}</title>
<style>{style}</style>
<main><header><div><p class="brand">Hawser load report</p><h1>{name}</h1><p>{setting}</p></div>
<p class="outcome {outcome}">{headline}</p></header>
{sections}
</main></html>
"#
    )
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}

fn card(title: &str, note: &str, body: &str) -> String {
    format!("<section><h2>{title}</h2><p>{note}</p>{body}</section>")
}

fn pair(cards: &str) -> String {
    format!(r#"<div class="pair">{cards}</div>"#)
}

fn table(class: &str, head: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let head: String = head.iter().map(|cell| format!("<th>{cell}</th>")).collect();
    let row = |cells: Vec<String>| format!("<tr><td>{}</td></tr>", cells.join("</td><td>"));
    format!(
        r#"<table class="{class}"><tr>{head}</tr>{}</table>"#,
        rows.map(row).collect::<String>()
    )
}

fn key(class: &str, label: &str) -> String {
    format!(r#"<span class="key {class}">{label}</span>"#)
}

/// One figure of a spread, or a dash if it has no samples.
fn shown(spread: Spread, ms: f64) -> String {
    if spread.n == 0 { "–".into() } else { wait(ms) }
}

fn cells(spread: Spread) -> [String; 3] {
    [spread.p50, spread.p99, spread.max].map(|ms| shown(spread, ms))
}

fn violations(figures: &Figures) -> String {
    if figures.violations.is_empty() {
        return String::new();
    }
    let rows = (figures.violations.iter())
        .map(|v| vec![format!(r#"<b class="broken">{}</b>"#, v.promise), escape(&v.detail)]);
    let note = "A run that breaks a promise has no number: what follows is for diagnosis.";
    card("Violations", note, &table("prose", &[], rows))
}

fn tiles(figures: &Figures) -> String {
    let (all, removal) = (&figures.deliveries[0], figures.changes[2].1);
    let tiles = [
        (shown(all.excess, all.excess.p99), "p99 above the wide-area floor"),
        (shown(all.wait, all.wait.p99), "p99 from send to decrypted"),
        (shown(removal, removal.p99), "p99 to remove a member"),
        (
            figures.deliveries_per_cpu_s().map_or("–".into(), grouped),
            "deliveries a relay CPU-second",
        ),
    ];
    let tiles = tiles.map(|(figure, label)| format!("<div><b>{figure}</b>{label}</div>")).concat();
    format!(r#"<div class="tiles">{tiles}</div>"#)
}

/// A chart of the measured time, with the faults marked.
fn chart(figures: &Figures, width: f64, axis: &Axis) -> Chart {
    let mut chart = Chart::new(width, figures.run.duration_s, axis);
    for (fault, _) in figures.faults() {
        let label = if width == WIDE { fault.kind.name().replace('_', " ") } else { String::new() };
        let until_s = fault.until.map_or(f64::MAX, |until| until.as_secs());
        chart.band(fault.at.as_secs(), until_s, &label);
    }
    chart
}

fn over_time(figures: &Figures) -> String {
    let moments = || figures.moments.iter();
    let sampled = moments().filter(|moment| moment.wait.n > 0);
    let finite = sampled.flat_map(|m| [m.wait.p50, m.wait.max]).filter(|&ms| ms < FOREVER_MS);
    let most = finite.clone().fold(1.0, f64::max);
    let mut waits = chart(figures, WIDE, &Axis::Log(finite.fold(most, f64::min), most));
    let mut draw = |class, pick: fn(&Spread) -> f64| {
        waits.line(moments().map(|m| (m.at_s, (m.wait.n > 0).then(|| pick(&m.wait)))), class);
    };
    draw("faint", |spread| spread.max);
    draw("second", |spread| spread.p99);
    draw("first", |spread| spread.p50);
    for moment in moments().filter(|moment| moment.wait.max == FOREVER_MS) {
        waits.dot(moment.at_s, FOREVER_MS, "broken", "a wait that never ended");
    }

    let busiest = |moment: &Moment| moment.live_per_s.max(moment.catch_up_per_s);
    let mut rates = chart(figures, WIDE, &Axis::Linear(moments().map(busiest).fold(0.0, f64::max)));
    rates.line(moments().map(|moment| (moment.at_s, Some(moment.catch_up_per_s))), "second");
    rates.line(moments().map(|moment| (moment.at_s, Some(moment.live_per_s))), "first");

    let wait_keys =
        [key("first", "median"), key("second", "p99"), key("faint", "longest")].concat();
    let wait_note = format!("Milliseconds from send to decrypted, by when it was due.{wait_keys}");
    let rate_note =
        format!("Decryptions a second.{}{}", key("first", "live"), key("second", "catch-up"));
    card("Delivery wait", &wait_note, &waits.finish())
        + &card("Deliveries", &rate_note, &rates.finish())
}

fn waits(figures: &Figures) -> String {
    let head = ["Groups", "Samples", "Wait p50", "p99", "max", "Excess p50", "p99", "max"];
    let rows = figures.deliveries.iter().map(|row| {
        let name = match row.key.as_str() {
            "all" => "All",
            "upto_100" => "Up to 100 members",
            "upto_1000" => "101 to 1,000",
            "over_1000" => "Over 1,000",
            "unnamed" => "Unnamed",
            name => name,
        };
        [&[escape(name), grouped(row.wait.n)][..], &cells(row.wait), &cells(row.excess)].concat()
    });
    let spreads = |first, spreads: &[(&str, Spread)]| {
        let row = |&(name, spread): &(&str, Spread)| {
            [&[name.to_owned(), grouped(spread.n)][..], &cells(spread)].concat()
        };
        table("", &[first, "Samples", "p50", "p99", "max"], spreads.iter().map(row))
    };
    let note =
        "Excess is the wait less the floor that distance and one replication round trip set.";
    let uploads = figures.uploads_per_rotation();
    let changes = format!("From asking until committed. A rotation took {uploads:.2} uploads.");
    let catch_up = "From connecting until all that was owed is decrypted, or the opened group shows its newest message.";
    let offline = "Time for which all who could have acted were offline.";
    let morning = "From a return until its reply is saved, and until its backlog is read. Then everyone else's waits, outside failovers, and their excess before the first return.";
    let morning = Some(card("The morning", morning, &spreads("Wait", &figures.morning)))
        .filter(|_| figures.morning.iter().any(|(_, spread)| spread.n > 0));
    card("Waits by group", note, &table("", &head, rows))
        + &morning.unwrap_or_default()
        + &pair(
            &(card("Key changes", &changes, &spreads("Kind", &figures.changes))
                + &card("Catching up", catch_up, &spreads("Devices", &figures.catch_up))),
        )
        + &card("Left out of those waits", offline, &spreads("Wait", &figures.offline))
}

fn commits(figures: &Figures) -> String {
    let one = |(group, name, size): &(GroupId, String, usize), width| {
        let commits = figures.commits(*group);
        let levels = (*size as f64).log2().ceil();
        let costs = commits.clone().map(|commit| f64::from(commit.encryptions));
        let axis = Axis::Log(
            costs.clone().fold(levels / 2.0, f64::min),
            costs.fold(levels + 1.0, f64::max),
        );
        let mut chart = chart(figures, width, &axis);
        chart.rule(levels, "ideal");
        for &CommitCost { at, epoch, encryptions, bytes: size, repair, .. } in commits.clone() {
            let note = format!("epoch {epoch}: {encryptions} encryptions, {}", bytes(size.into()));
            chart.dot(
                at.as_secs(),
                encryptions.into(),
                if repair { "second" } else { "first" },
                &note,
            );
        }
        let sum = |repair: bool, label| {
            let these = commits.clone().filter(|commit| commit.repair == repair);
            let size = bytes(these.clone().map(|commit| u64::from(commit.bytes)).sum());
            key(
                if repair { "second" } else { "first" },
                &format!("{} {label}, {size}", these.count()),
            )
        };
        let ideal = key("faint", &format!("log₂ {}", grouped(*size as u64)));
        let keys = [sum(false, "asked for"), sum(true, "in repair"), ideal].concat();
        let note = format!(r#"<span class="keys">{keys}</span>"#);
        card(&format!("Encryptions per commit: {}", escape(name)), &note, &chart.finish())
    };
    let (odd, even) = figures.run.named.split_at(figures.run.named.len() % 2);
    let cards = |groups: &[_], width| groups.iter().map(|g| one(g, width)).collect::<String>();
    cards(odd, WIDE) + &pair(&cards(even, HALF))
}

fn promises(figures: &Figures) -> String {
    let rows = figures.promises.iter().map(|standing| {
        let outcome = match (standing.broken, &standing.evidence) {
            (0, Some(_)) => r#"<b class="held">held</b>"#.into(),
            (0, None) => r#"<span class="idle">not put to the test</span>"#.into(),
            (times, _) => format!(r#"<b class="broken">broken × {}</b>"#, grouped(times)),
        };
        let evidence = standing.evidence.clone().unwrap_or_default();
        vec![standing.promise.to_string(), standing.title.into(), outcome, evidence]
    });
    let note = "Checked against what the devices saw, from set-up to the end of the drain.";
    card("Promises", note, &table("prose", &["", "Promise", "Outcome", "Checked against"], rows))
}

fn relays(figures: &Figures) -> String {
    let metrics = &figures.observed.relay_metrics;
    if metrics.totals().next().is_none() {
        return String::new();
    }
    let stages = metrics
        .stages()
        .into_iter()
        .map(|(stage, it)| vec![stage.into(), grouped(it.n), wait(it.p50), wait(it.p99)]);
    let note = "From the relays' histograms. Each figure is the upper bound of a bucket.";
    let stages =
        card("Stages of a message", note, &table("", &["Stage", "Samples", "p50", "p99"], stages));
    let traffic =
        ["socket_writes", "sent_bytes", "handshakes", "abandoned", "pings", "refusals", "stalls"];
    let counters = metrics.totals().filter(|(key, _)| traffic.iter().any(|it| key.starts_with(it)));
    let counters = counters.map(|(key, count)| vec![escape(key), grouped(count)]);
    let note = "Over all relays. report.json has every counter.";
    pair(
        &(stages
            + &card("Traffic and refusals", note, &table("", &["Counter", "Total"], counters))),
    )
}

fn faults(figures: &Figures) -> String {
    if figures.observed.faults.is_empty() {
        return String::new();
    }
    let rows = figures.faults().map(|(fault, stall)| {
        let lasted =
            fault.until.map(|until| format!("{:.1} s", until.since(fault.at).as_secs_f64()));
        let (kind, nodes) =
            (fault.kind.name().replace('_', " "), escape(&fault.victims().join(", ")));
        let lasted = lasted.unwrap_or("for good".into());
        vec![fault.at.to_string(), kind, nodes, lasted, wait(stall.wait_ms)]
    });
    let note = "A stall is the longest wait for an acknowledgement, up to the next fault.";
    card("Faults", note, &table("prose", &["At", "Kind", "Nodes", "Lasted", "Stall"], rows))
}

fn totals(figures: &Figures) -> String {
    let Figures { counts, observed, .. } = figures;
    let list = |rows: &[(&str, String)]| {
        table("", &[], rows.iter().map(|(label, value)| vec![(*label).into(), value.clone()]))
    };
    let work = list(&[
        ("Sends planned", grouped(counts.planned)),
        ("Acknowledged", grouped(counts.acknowledged)),
        ("Moot", grouped(counts.moot)),
        ("Live deliveries", grouped(counts.live)),
        ("Deliveries in catch-up", grouped(counts.catch_up)),
        ("Owed after the drain", grouped(figures.owed)),
        ("Actions with no candidate", grouped(figures.run.skipped)),
    ]);
    let cost = list(&[
        ("Relay CPU", format!("{:.1} s", observed.relay.cpu_s)),
        ("Largest relay's memory", format!("{:.0} MB", observed.relay.peak_rss_mb)),
        ("Relay disks", bytes(observed.relay.disk_bytes)),
        ("Unplanned exits", observed.unplanned_exits().to_string()),
        ("Edge CPU", observed.edges.map_or("–".into(), |it| format!("{:.1} s", it.cpu_s))),
        (
            "Largest edge's memory",
            observed.edges.map_or("–".into(), |it| format!("{:.0} MB", it.peak_rss_mb)),
        ),
        ("Client CPU", format!("{:.1} s", observed.client_cpu_s)),
        ("Client lateness, p99", wait(figures.lateness_p99_ms)),
        ("Frames' wait for a CPU, p99", wait(observed.frame_lag_p99_ms)),
        ("Devices that share nothing", grouped(observed.independent_devices)),
    ]);
    let late = "If the clients are late, the waits say nothing of the relay.";
    pair(&(card("Work", "From time 0 to the end of traffic.", &work) + &card("Cost", late, &cost)))
}
