//! More load never means fewer useful writes.

use std::ops::Range;

use hawser_sim::{Bottleneck, Crowd, CrowdReport, Report, Trial};

fn run(bottleneck: Bottleneck, load: f64, seconds: u64, flooder: bool) -> Report {
    let report = Trial { bottleneck, load, seconds, flooder, seed: 1 }.run();
    assert!(report.lost == 0 && report.refusals.is_empty(), "{report}");
    assert!(report.out_of_touch.is_zero(), "{report}");
    assert!(report.light_wait.max(report.removal_wait).as_secs() < 2, "{report}");
    report
}

/// Checks one seed after another, a few at once. `make soak` goes on to `OVERLOAD_SEEDS`.
fn check_seeds(seeds: Range<u64>, load: f64, flooder: bool, check: impl Fn(Report)) {
    let end = std::env::var("OVERLOAD_SEEDS").map_or(seeds.end, |it| it.parse().unwrap());
    let seeds = seeds.start..end;
    let trial = |seed| Trial { bottleneck: Bottleneck::Links, load, seconds: 5, flooder, seed };
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    for trials in Vec::from_iter(seeds.map(trial)).chunks(threads) {
        std::thread::scope(|scope| {
            let runs = Vec::from_iter(trials.iter().map(|it| scope.spawn(|| it.run())));
            runs.into_iter().for_each(|run| check(run.join().unwrap()));
        });
    }
}

#[test]
fn at_three_times_what_the_links_carry_they_carry_little_but_new_messages() {
    let report = run(Bottleneck::Links, 3.0, 5, false);
    assert!(report.requests_per_message < 1.5, "{report}");
    assert_no_dip(report);
}

fn assert_no_dip(report: Report) {
    assert!(report.least_goodput() > 0.85, "goodput dipped: {report}");
}

#[test]
fn at_ten_times_what_the_links_carry_goodput_never_dips() {
    let report = run(Bottleneck::Links, 10.0, 5, false);
    assert!(report.mean_goodput() > 0.9, "{report}");
    assert_no_dip(report);
}

#[test]
fn at_three_and_ten_times_what_the_links_carry_goodput_never_dips_whatever_the_seed() {
    [3.0, 10.0].into_iter().for_each(|load| check_seeds(2..6, load, false, assert_no_dip));
}

/// Bug N330.
#[test]
#[should_panic(expected = "the surge began slowly")]
fn a_surge_is_carried_at_nearly_the_full_rate_from_its_start() {
    for seed in 1..10 {
        let (bottleneck, flooder) = (Bottleneck::Links, false);
        let report = Trial { bottleneck, load: 3.0, seconds: 2, flooder, seed }.run();
        assert!(report.first_goodput > 0.85, "the surge began slowly: {}", report.first_goodput);
    }
}

/// Bug N330. The trial's capacity counts four copies of each entry, and a full leader sends three.
#[test]
#[should_panic(expected = "the links idled")]
fn goodput_never_dips_by_what_a_full_leader_could_send() {
    let least = run(Bottleneck::Links, 3.0, 5, false).least_goodput() * 3.0 / 4.0;
    assert!(least > 0.85, "the links idled: {least}");
}

#[test]
fn at_three_times_what_the_threads_apply_the_backlog_clears_at_their_rate() {
    let report = run(Bottleneck::Thread, 3.0, 5, false);
    assert!(report.cleared.as_secs() < 16 && report.requests_per_message < 1.5, "{report}");
}

#[test]
fn a_flood_waits_behind_everybody_elses_messages() {
    let report = run(Bottleneck::Links, 0.45, 5, true);
    assert!(report.wait.as_secs() < 2, "{report}");
}

#[test]
fn a_flood_waits_behind_a_heavier_load_whatever_the_seed() {
    check_seeds(1..17, 0.6, true, |report| {
        assert!(report.wait.as_secs() < 2, "the flood delayed others: {report}");
    });
}

#[test]
fn commits_that_are_late_whatever_the_load_do_not_shut_the_window() {
    for bottleneck in [Bottleneck::Disks, Bottleneck::Pauses, Bottleneck::Lag] {
        let report = run(bottleneck, 0.7, 5, false);
        assert!(report.wait.as_secs() < 2, "{bottleneck:?}: {report}");
        assert!(report.cleared.as_secs() < 7, "slow to clear, {bottleneck:?}: {report}");
    }
}

fn crowd(readers: usize, minority_lost: bool, thin_node: bool) -> CrowdReport {
    let report = Crowd { readers, minority_lost, thin_node, seed: 1 }.run();
    assert_eq!(report.unread, 0, "{report}");
    assert!(report.mean_wait.as_secs() < 1 && report.longest_wait.as_secs() < 5, "{report}");
    report
}

/// Bug XP1.
#[test]
fn a_larger_crowd_of_readers_is_served_as_fast() {
    let reports = std::thread::scope(|scope| {
        let runs = [60, 120, 240].map(|readers| scope.spawn(move || crowd(readers, false, false)));
        runs.map(|run| run.join().unwrap())
    });
    let best = reports.iter().map(|it| it.goodput).fold(0.0, f64::max);
    for report in &reports[1..] {
        assert!(report.goodput > 0.85 * best && report.cost < 1.3, "{report}, against {best:.0}");
    }
}

#[test]
fn a_crowd_that_reads_its_own_regions_groups_costs_the_relays_links_nothing() {
    let crowd = Crowd { readers: 60, minority_lost: false, thin_node: false, seed: 1 };
    let report = crowd.run_with(true);
    assert!(report.unread == 0 && report.cost < 0.1, "{report}");
}

/// Bug XP2.
#[test]
fn a_lost_minority_makes_a_crowds_reads_little_dearer() {
    let report = crowd(100, true, false);
    assert!(report.cost < 2.0, "{report}");
}

/// Bug XP3.
#[test]
fn a_crowd_does_not_starve_the_log_on_a_thin_link_that_every_quorum_needs() {
    let report = crowd(100, true, true);
    assert!(report.cost < 2.5, "{report}");
}
