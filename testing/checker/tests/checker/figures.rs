//! The report and the history say what the record holds, worked out here the slow and plain way.

use std::time::Duration;

use hawser_checker::{Event, Report, Struck, Summary, history};
use hawser_workload::{Arrival, Change, DeviceId, FaultKind, Part, Time};
use serde_json::Value;

use crate::model::{self, Line};
use crate::{HALL, Run, smoke};

const FAR: [&str; 4] = [
    "cluster.rtt_ms=[70,80,150]",
    "cluster.client_rtt_ms=40",
    "group.hall.size=120",
    "duration_s=12",
];

fn ms(from: Time, to: Time) -> f64 {
    (to.0 - from.0) as f64 / 1e6
}

#[track_caller]
fn is_spread_of(spread: &Value, mut samples: Vec<f64>, tolerance: f64) {
    samples.sort_by(f64::total_cmp);
    assert!(!samples.is_empty());
    assert_eq!(spread["n"], samples.len());
    for (key, percent) in [("p50", 50), ("p99", 99), ("max", 100)] {
        let exact = samples[(samples.len() * percent).div_ceil(100) - 1];
        let error = spread[key].as_f64().unwrap() - exact;
        assert!(
            (-0.002..=exact.max(17.0) * tolerance).contains(&error),
            "{spread}: {key} is {exact}"
        );
    }
}

#[test]
fn delivery_waits_and_counts_are_those_of_the_format() {
    let mut run = Run::sound(&FAR);
    let uneven =
        |at: Time, device: DeviceId| (at.0.unsigned_abs() + u64::from(device.0) * 7919) % 90_001;
    run.lines = model::play(&run.plan, &|at, device| Duration::from_micros(uneven(at, device)));
    let plan = &run.plan;
    let (mut all, mut hall, mut deliveries, mut sends) = (Vec::new(), Vec::new(), 0, 0);
    for &Line { t, device, group, ref event } in &run.lines {
        sends += u64::from(matches!(event, Event::Sent { stamp, .. } if stamp.at >= Time::ZERO));
        let Event::Decrypted { sender, stamp, .. } = *event else { continue };
        deliveries += u64::from((Time::ZERO..=plan.end()).contains(&t));
        let steady = |device| plan.steady(device, group, stamp.at);
        if stamp.at >= Time::ZERO && steady(sender) && steady(device) {
            all.push(ms(stamp.at, t));
            hall.extend(
                (group == HALL).then(|| ms(stamp.at + plan.floor(sender, group, device), t)),
            );
        }
    }
    for (report, tolerance) in [(run.whole().json(), 0.001), (run.in_parts().json(), 0.008)] {
        is_spread_of(&report["wait_ms"]["all"], all.clone(), tolerance);
        is_spread_of(&report["excess_ms"]["hall"], hall.clone(), tolerance);
        assert_eq!(report["excess_ms"]["upto_1000"], report["excess_ms"]["hall"]);
        assert_eq!(report["wait_ms"]["upto_100"], report["wait_ms"]["unnamed"]);
        assert_eq!(report["wait_ms"]["over_1000"]["n"], 0);
        let [live, catch_up] =
            ["live", "catch_up"].map(|key| report["deliveries"][key].as_u64().unwrap());
        assert!(live + catch_up == deliveries && live > catch_up && catch_up > 0);
        assert_eq!(
            report["sends"],
            serde_json::json!({"planned": sends, "acknowledged": sends, "moot": 0})
        );
        assert_eq!(report["uploads_per_rotation"], 1.0);
    }
}

#[test]
fn change_and_catch_up_waits_are_those_of_the_format() {
    let run = Run::sound(&FAR);
    let (plan, report) = (&run.plan, run.whole().json());
    for kind in ["join", "leave", "remove", "rotate"] {
        let waits = run.lines.iter().filter_map(|line| {
            let Event::Done { request, .. } = line.event else { return None };
            let (at, change) = (plan.request(request).at, &plan.request(request).change);
            let stays = plan.online(line.device, at, at + Duration::from_secs(5));
            (at >= Time::ZERO && stays && change.kind().name() == kind).then(|| ms(at, line.t))
        });
        is_spread_of(&report["change_wait_ms"][kind], waits.collect(), 0.001);
    }
    is_spread_of(&report["catch_up_wait_ms"]["returning"], vec![300.0; 5], 0.001);
    let connections =
        (0..200).flat_map(|device| plan.sessions(DeviceId(device))).filter(|session| {
            session.arrival != Arrival::Resume && (Time::ZERO..=plan.end()).contains(&session.from)
        });
    assert_eq!(report["catch_up_wait_ms"]["all"]["n"], connections.count());
    let commits = run.lines.iter().filter(|line| {
        let measured = (Time::ZERO..=plan.end()).contains(&line.t);
        line.group == HALL && measured && matches!(line.event, Event::Committed(_))
    });
    assert_eq!(report["commits"]["hall"].as_array().unwrap().len(), commits.count());
}

/// How many milliseconds from `from` to `to` satisfy `test`.
fn ms_when(from: Time, to: Time, test: impl Fn(Time) -> bool) -> f64 {
    let instants = (0..).map(|ms| from + Duration::from_millis(ms));
    instants.take_while(|t| *t < to).filter(|t| test(*t)).count() as f64
}

#[track_caller]
fn is_about(figure: &Value, expected_ms: f64) {
    assert!((figure.as_f64().unwrap() - expected_ms).abs() < 20.0, "{figure}, not {expected_ms}");
}

#[test]
fn deliveries_to_devices_that_nobody_watches_are_measured_apart() {
    let [all, some] = ["0.0", "0.5"].map(|share| {
        let report = Run::sound(&[&format!("population.unwatched={share}")]).in_parts().json();
        [&report["excess_ms"]["all"], &report["unwatched_excess_ms"]].map(|it| it["n"].as_u64())
    });
    assert!(all[1] == Some(0) && some[1] > Some(0));
    assert_eq!(all[0], some[0].zip(some[1]).map(|(watched, not)| watched + not));
}

#[test]
fn the_newest_message_is_shown_with_the_backlog() {
    let run = Run::sound(&FAR);
    let newest = |run: &Run| run.whole().json()["catch_up_wait_ms"]["newest"].clone();
    is_spread_of(&newest(&run), vec![300.0; 5], 0.001);
}

#[test]
fn a_catch_up_is_charged_for_all_its_time_online_and_for_none_offline() {
    let mut run = Run::sound(&["churn.online_s=2", "population.online=0.5", "duration_s=20"]);
    let plan = &run.plan;
    // A device that returns with a backlog is sent nothing until the drain is nearly over.
    let returned = |device| {
        let session = plan.sessions(device).iter().find(|it| it.arrival == Arrival::Return);
        Some((device, session?.from))
    };
    let (device, from) = (0..200).map(DeviceId).find_map(returned).unwrap();
    let late = plan.limit() - Duration::from_secs(1);
    for line in run.lines.iter_mut().filter(|line| line.device == device && line.t > from) {
        if matches!(line.event, Event::Decrypted { .. }) {
            line.t = late;
        }
    }
    run.lines.sort_by_key(|line| line.t);
    let online_ms = ms_when(from, late, |t| plan.online(device, t, t));
    assert!(online_ms + 1000.0 < ms(from, late));
    for report in [run.whole().json(), run.in_parts().json()] {
        is_about(&report["catch_up_wait_ms"]["returning"]["max"], online_ms);
    }
}

#[test]
fn a_leave_is_charged_only_from_when_another_member_could_have_committed_it() {
    let sparse = "population.online=0.2 population.groups=100 population.size_median=4 \
        churn.leave=2000 churn.online_s=0 duration_s=12";
    let mut run = Run::sound(&Vec::from_iter(sparse.split_whitespace()));
    let (plan, late) = (&run.plan, run.plan.limit() - Duration::from_secs(1));
    let leaves = run.lines.iter_mut().filter_map(|line| {
        let Event::Done { request, .. } = line.event else { return None };
        let leave = Some(plan.request(request)).filter(|it| it.change == Change::Leave)?;
        let is_alone = |t| {
            let mut others = plan.seats(leave.group).iter().filter(|it| it.device != leave.asker);
            !others.any(|it| (it.from..it.until).contains(&t) && plan.online(it.device, t, t))
        };
        let stays = leave.at >= Time::ZERO && plan.online(leave.asker, leave.at, late);
        (stays && is_alone(leave.at)).then(|| (ms_when(leave.at, late, is_alone), leave.at, line))
    });
    let (alone_ms, at, line) = leaves.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap();
    line.t = late;
    run.lines.sort_by_key(|line| line.t);
    assert!(alone_ms > 2000.0, "{alone_ms}");
    for report in [run.whole().json(), run.in_parts().json()] {
        is_about(&report["offline_ms"]["change"]["max"], alone_ms);
        is_about(&report["change_wait_ms"]["leave"]["max"], ms(at, late) - alone_ms);
    }
}

/// Nothing gets through from 1 s until `until_s`. At 9 s, `dropped` phones go offline for 30 s.
fn after_an_outage(until_s: f64, dropped: u32) -> Run {
    let event = format!("event=[{{at_s=9,kind='drop',count={dropped},for_s=30}}]");
    let steady = ["churn.online_s=0", "population.online=1.0", "churn.leave=0", "churn.join=0"];
    let mut run = Run::sound(&[&steady[..], &["duration_s=41", "drain_s=90", &event]].concat());
    let (plan, outage) = (&run.plan, Time::from_secs(1.0)..Time::from_secs(until_s));
    let held_up = |at, _| if at >= outage.start { outage.end.since(at) } else { Duration::ZERO };
    run.lines = model::play(plan, &held_up);
    let (at, until) = (outage.start, Some(outage.end));
    run.observations.faults.push(Struck {
        at,
        until,
        kind: FaultKind::Kill,
        edges: Vec::new(),
        nodes: vec![],
    });
    run
}

/// Bug I4.
#[test]
fn a_planned_absence_is_no_wait_for_what_no_relay_had_before_it() {
    // Everybody is away for 30 s of an outage of 39.
    let report = after_an_outage(40.0, 200).whole().json();
    for figure in [&report["wait_ms"]["all"], &report["change_wait_ms"]["rotate"]] {
        assert!((6000.0..10_000.0).contains(&figure["max"].as_f64().unwrap()), "{figure}");
    }
    is_about(&report["offline_ms"]["delivery"]["max"], 30_000.0);
    // Those who stay could not have made the change for an asker whom no relay had heard.
    let report = after_an_outage(40.0, 100).whole().json();
    is_about(&report["offline_ms"]["change"]["p50"], 30_000.0);
    assert!(report["wait_ms"]["all"]["max"].as_f64().unwrap() > 38_000.0);
    // Nor can a recipient read before it is back.
    let report = after_an_outage(11.0, 100).whole().json();
    assert!((9000.0..11_000.0).contains(&report["wait_ms"]["hall"]["max"].as_f64().unwrap()));
}

/// Bug XP6. With a part for each device, nobody else in a recipient's part has seen its message.
#[test]
fn a_part_does_not_count_its_only_recipients_absence_as_a_wait() {
    let run = after_an_outage(11.0, 100);
    let parts = run.summaries(run.plan.devices().len() as u32);
    let report = Report::new(&Summary::merge(parts).unwrap()).json();
    let longest = &report["wait_ms"]["hall"]["max"];
    assert!((9000.0..11_000.0).contains(&longest.as_f64().unwrap()), "{longest}");
}

/// Everybody reads something at this time in an outage, and is away from 9 s to 39 s.
#[test]
fn a_sender_that_reads_again_is_taken_to_have_been_heard_however_soon_it_leaves() {
    let longest_ms = |read_s| {
        let mut run = after_an_outage(40.0, 200);
        let mut last = std::collections::BTreeMap::new();
        for (index, line) in run.lines.iter().enumerate().filter(|(_, it)| it.t.as_secs() < 1.0) {
            if matches!(line.event, Event::Decrypted { stamp, .. } if stamp.at == Time::PAST) {
                last.insert((line.device, line.group), index);
            }
        }
        last.into_values().for_each(|index| run.lines[index].t = Time::from_secs(read_s));
        run.lines.sort_by_key(|line| line.t);
        run.whole().json()["wait_ms"]["all"]["max"].as_f64().unwrap()
    };
    assert!(longest_ms(8.5) > 35_000.0 && longest_ms(6.0) > 35_000.0);
}

#[test]
fn a_long_wait_for_a_change_fails_a_run() {
    let fails = |until_s| {
        let run = after_an_outage(until_s, 1);
        [run.whole(), run.in_parts()].map(|report| {
            report.violations().iter().any(|it| it.detail.contains("s with a majority up"))
        })
    };
    assert_eq!([fails(35.0), fails(50.0)], [[false; 2], [true; 2]]);
}

/// Bug SL1. Everybody is away for 30 s in the middle of the outage.
#[test]
fn an_absence_excuses_only_its_own_part_of_a_wait() {
    let fails = |until_s| {
        let report = after_an_outage(until_s, 200).whole();
        report.violations().iter().any(|it| it.detail.contains("s with a majority up"))
    };
    assert_eq!([fails(65.0), fails(75.0)], [false, true]);
}

/// Bug SL1.
#[test]
fn a_change_that_is_asked_for_before_its_seat_has_come_is_judged_from_then() {
    let mut run = after_an_outage(49.05, 1);
    for line in run.lines.iter_mut().filter(|it| matches!(it.event, Event::Entered(_))) {
        line.t = line.t.max(Time::from_secs(9.0));
    }
    run.lines.sort_by_key(|line| line.t);
    assert!(run.whole().violations().iter().any(|it| it.detail.contains("s with a majority up")));
}

/// Bug LD1.
#[test]
fn a_change_by_a_device_that_never_got_its_seat_is_no_wait_for_the_relays() {
    let mut run = after_an_outage(50.0, 1);
    run.lines.retain(|line| !matches!(line.event, Event::Entered(_)));
    let violations = run.whole().violations().to_vec();
    assert!(!violations.iter().any(|it| it.detail.contains("s with a majority up")));
}

/// Bug PD5.
#[test]
fn a_wait_counts_before_a_removal_and_after_the_next_seat_but_not_between() {
    let fails = |removed_s, back_s| {
        let mut run = after_an_outage(50.0, 1);
        let [removed, back] = [removed_s, back_s].map(Time::from_secs);
        for line in run.lines.clone().into_iter().filter(|line| line.t < removed) {
            let Event::Entered(entry) = &line.event else { continue };
            let event = Event::Removed { epoch: entry.epoch + 1 };
            run.lines.push(Line { t: removed, event, ..line });
            run.lines.push(Line { t: back, ..line });
        }
        run.lines.sort_by_key(|line| line.t);
        run.whole().violations().iter().any(|it| it.detail.contains("sends stalled"))
    };
    assert_eq!([fails(10.0, 40.0), fails(25.0, 40.0), fails(10.0, 25.0)], [false, true, true]);
}

#[derive(PartialEq)]
enum Ending {
    AtOnce,
    HalfwayToTheSecond,
    Never,
}

/// A device that the plan adds twice sends in its first seat, but is seated only by the second
/// request. Returns the report's longest hold and wait, and the time between that send and that request.
fn added_only_the_second_time(first_ends: Ending) -> [f64; 3] {
    let churn = "churn.join=9000 churn.remove=9000 churn.online_s=0 population.devices=70 \
        population.online=1.0 duration_s=30";
    let mut run = Run::sound(&churn.split_whitespace().collect::<Vec<_>>());
    let adding = |line: &Line| {
        let Event::Done { request, .. } = line.event else { return None };
        let Change::Join(joiners) = &run.plan.request(request).change else { return None };
        Some((request, line.group, joiners[0]))
    };
    let additions = Vec::from_iter(run.lines.iter().filter_map(adding));
    let at = |request| run.plan.request(request).at;
    let scenes = additions.iter().enumerate().filter_map(|(index, &(first, group, device))| {
        let is_same = |it: &&(_, _, _)| (it.1, it.2) == (group, device);
        let second = additions[index + 1..].iter().find(is_same)?.0;
        let sent = run.lines.iter().find_map(|line| match line.event {
            Event::Sent { stamp, .. } if (line.group, line.device) == (group, device) => {
                Some(stamp).filter(|it| (at(first).max(Time::ZERO)..at(second)).contains(&it.at))
            }
            _ => None,
        })?;
        let stays = run.plan.online(device, sent.at, at(second) + Duration::from_secs(1));
        stays.then_some((first, at(second), group, device, sent))
    });
    let (first, again, group, device, sent) =
        scenes.max_by_key(|(_, again, .., sent)| again.since(sent.at)).unwrap();
    let (asked, answered) = (at(first), again + Duration::from_millis(500));
    run.lines.retain_mut(|line| {
        let is_its_own = (line.group, line.device) == (group, device);
        match line.event {
            Event::Done { request, .. } if request == first => {
                line.event = Event::RequestMoot { request };
                if first_ends == Ending::HalfwayToTheSecond {
                    line.t = sent.at + again.since(sent.at) / 2;
                }
                return first_ends != Ending::Never;
            }
            Event::Acked { n, .. } if is_its_own && n == sent.n => line.t = answered,
            Event::Entered(_) | Event::Removed { .. } if is_its_own => {
                return !(asked..again).contains(&line.t);
            }
            _ => {}
        }
        true
    });
    run.lines.sort_by_key(|line| line.t);
    let fault = Struck {
        at: Time::ZERO,
        until: None,
        kind: FaultKind::Kill,
        edges: Vec::new(),
        nodes: vec![],
    };
    run.observations.faults.push(fault);
    let report = run.whole().json();
    let figure = |path| report.pointer(path).unwrap().as_f64().unwrap();
    [figure("/clients/held_ms/max"), figure("/faults/0/stall_ms"), ms(sent.at, again)]
}

#[test]
fn the_wait_of_a_device_with_no_seat_is_left_out_only_while_nobody_is_adding_it() {
    let [held, stall, between] = added_only_the_second_time(Ending::AtOnce);
    assert!(between > 2000.0 && (held - between).abs() < between / 100.0, "{held} of {between}");
    assert!((499.0..=501.0).contains(&stall), "{stall}");
    let [held, stall, between] = added_only_the_second_time(Ending::Never);
    assert!(held == 0.0 && stall > between, "{held} and {stall} of {between}");
}

#[test]
fn an_addition_that_is_slow_to_come_to_nothing_counts_in_its_joiners_wait() {
    let [held, stall, between] = added_only_the_second_time(Ending::HalfwayToTheSecond);
    let is_half = |ms: f64| (ms - between / 2.0).abs() < between / 100.0;
    assert!(is_half(held) && is_half(stall - 500.0), "{held} and {stall} of {between}");
}

#[test]
fn a_stall_is_laid_at_the_right_fault() {
    let mut run = Run::sound(&[]);
    let outage = Time::from_secs(1.0)..Time::from_secs(2.5);
    let held_up = |at, _| if outage.contains(&at) { outage.end.since(at) } else { Duration::ZERO };
    run.lines = model::play(&run.plan, &held_up);
    for at in [outage.start, Time::from_secs(4.0)] {
        run.observations.faults.push(Struck {
            at,
            until: Some(at),
            kind: FaultKind::Kill,
            edges: Vec::new(),
            nodes: vec![],
        });
    }
    for report in [run.whole().json(), run.in_parts().json()] {
        let stall = |fault: usize| report["faults"][fault]["stall_ms"].as_f64().unwrap();
        assert!((1400.0..=1500.0).contains(&stall(0)) && stall(1) < 400.0, "{}", report["faults"]);
        let sent_s = report["faults"][0]["longest_send"]["sent_s"].as_f64().unwrap();
        assert!((1.0..1.1).contains(&sent_s), "{}", report["faults"]);
    }
}

#[test]
fn a_long_stall_fails_a_run_only_if_a_majority_was_up() {
    use FaultKind::{Kill, SlowDisk};
    let mut run = Run::sound(&["drain_s=60"]);
    let outage = Time::from_secs(1.0)..Time::from_secs(26.0);
    let held_up = |at, _| if outage.contains(&at) { outage.end.since(at) } else { Duration::ZERO };
    run.lines = model::play(&run.plan, &held_up);
    let mut fails = |faults: &[(FaultKind, &str, f64)]| {
        run.observations.faults = Vec::from_iter(faults.iter().map(|&(kind, node, until_s)| {
            let (at, until) = (outage.start, Some(Time::from_secs(until_s)));
            Struck { at, until, kind, edges: Vec::new(), nodes: vec![node.into()] }
        }));
        [run.whole(), run.in_parts()].map(|report| {
            report.violations().iter().any(|it| it.detail.contains("while a majority was up"))
        })
    };
    assert_eq!(fails(&[(Kill, "a", 26.0)]), [true; 2]);
    assert_eq!(fails(&[(Kill, "a", 26.0), (SlowDisk, "b", 26.0)]), [true; 2]);
    assert_eq!(fails(&[(Kill, "a", 26.0), (Kill, "b", 3.0)]), [true; 2]);
    assert_eq!(fails(&[(Kill, "a", 26.0), (Kill, "b", 8.0)]), [false; 2]);
}

#[test]
fn a_wait_that_never_ends_is_written_as_such() {
    let mut run = Run::sound(&[]);
    let device = run.plan.groups()[HALL.index()].founders.iter().copied();
    let device =
        device.into_iter().find(|d| run.plan.devices()[d.index()].kept_back.is_some()).unwrap();
    run.lines.retain(|line| match line.event {
        Event::Decrypted { stamp, .. } => line.device != device && stamp.n != 7,
        _ => true,
    });
    let report = run.whole().json();
    assert_eq!(report["wait_ms"]["all"]["max"], 1e99);
    assert_eq!(report["catch_up_wait_ms"]["returning"]["max"], 1e99);
}

#[test]
fn the_files_have_every_key_that_scripts_depend_on() {
    let (run, dir) = (Run::sound(&[]), tempfile::tempdir().unwrap());
    run.whole().write(dir.path()).unwrap();
    let read = |name| std::fs::read_to_string(dir.path().join(name)).unwrap();
    let report: Value = serde_json::from_str(&read("report.json")).unwrap();
    let keys = "violations owed_at_end relay/cpu_s relay/peak_rss_mb relay/disk_bytes faults \
        relay/unplanned_exits clients/cpu_s clients/lateness_p99_ms clients/independent_share \
        commits/hall/0/at_s commits/hall/0/epoch commits/hall/0/encryptions commits/hall/0/bytes \
        commits/hall/0/repair";
    for key in keys.split_whitespace() {
        assert!(report.pointer(&format!("/{key}")).is_some(), "{key}");
    }
    let page = read("report.html");
    assert!(page.contains("Every promise held") && !page.contains("NaN") && !page.contains("http"));
}

#[test]
fn a_run_with_nothing_in_it_still_has_a_report() {
    let (run, dir) = (Run::sound(&["duration_s=0", "warmup_s=0"]), tempfile::tempdir().unwrap());
    let report = run.whole();
    report.write(dir.path()).unwrap();
    assert!(report.to_string().ends_with("Every promise held."));
}

#[test]
fn the_history_is_each_devices_events_in_its_own_order() {
    let (plan, dir) = (smoke(&[]), tempfile::tempdir().unwrap());
    let mut lines = model::play(&plan, &|_, _| Duration::ZERO);
    model::write(dir.path(), &plan, Part::WHOLE, 3, &lines, plan.limit());
    let mut printed = Vec::new();
    history(dir.path(), &mut printed).unwrap();
    let mut printed = serde_json::Deserializer::from_slice(&printed).into_iter::<Value>();

    lines.sort_by_key(|line| line.device);
    for Line { t, device, group, event } in lines {
        let mut expected = match event {
            Event::Sent { stamp, content } => {
                serde_json::json!({"event": "send", "n": stamp.n, "hash": content.to_string()})
            }
            Event::Acked { n, epoch } => {
                serde_json::json!({"event": "ack", "n": n, "epoch": epoch})
            }
            Event::Decrypted { sender, stamp, epoch, content } => serde_json::json!({
                "event": "decrypt", "sender": sender.0, "n": stamp.n, "epoch": epoch,
                "hash": content.to_string(),
            }),
            Event::Entered(entry) => serde_json::json!({
                "event": "epoch", "epoch": entry.epoch, "commit": entry.commit.to_string(),
                "secret": entry.secret.to_string(),
            }),
            Event::Removed { epoch } => serde_json::json!({"event": "removed", "epoch": epoch}),
            _ => continue,
        };
        let line = printed.next().unwrap().unwrap();
        assert!((line["t"].as_f64().unwrap() - t.as_secs()).abs() < 1e-5);
        (expected["t"], expected["device"]) = (line["t"].clone(), device.0.into());
        expected["group"] = group.0.into();
        if group == HALL {
            expected["name"] = "hall".into();
        }
        assert_eq!(line, expected);
    }
    assert!(printed.next().is_none());
}

#[test]
fn what_is_sent_before_the_first_return_is_no_part_of_the_morning() {
    let night = "night.devices=2 night.crews=1 night.missed=[3] night.at_s=4 night.over_s=1";
    let report = Run::sound(&Vec::from_iter(night.split(' '))).whole().json();
    let count = |spread: &serde_json::Value| spread["n"].as_u64().unwrap();
    let [before, during] = ["before", "excess"].map(|row| count(&report["morning_wait_ms"][row]));
    assert!(before > 0 && during > 0);
    assert!(before + during <= count(&report["excess_ms"]["all"]));
}
