//! The dashboard and the alerts, held to what a relay and an edge really export and to the manual.

use std::collections::BTreeSet;
use std::process::Command;

use crate::edge_process::Edge;
use crate::fleet::{Fleet, HAWSER, eventually};

const ALERTS: &str = include_str!("../../../../deploy/prometheus/alerts.yml");
const ALERT_TESTS: &str = include_str!("../../../../deploy/prometheus/alerts.test.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/grafana/hawser.json");
const MANUAL: &str = include_str!("../../../../docs/operations.md");

fn metrics(text: &str) -> BTreeSet<&str> {
    let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    words.filter(|word| word.starts_with("hawser_")).collect()
}

#[test]
fn every_metric_that_is_named_exists() {
    let fleet = Fleet::init_in(1, 1, "").launched();
    let _edge = Edge::start(&fleet, "quay", 9);
    let exported = fleet.metrics(0) + &fleet.metrics(9);
    let samples = exported.lines().filter(|line| !line.starts_with('#'));
    let exported: BTreeSet<_> = samples.flat_map(metrics).collect();
    for named in [ALERTS, ALERT_TESTS, DASHBOARD, MANUAL].map(metrics) {
        assert!(!named.is_empty());
        assert_eq!(Vec::from_iter(named.difference(&exported)), [&""; 0]);
    }
    serde_json::from_str::<serde_json::Value>(DASHBOARD).unwrap();
}

/// `make test-alerts` runs those tests, each of which lists all the alerts that must be firing.
#[test]
fn every_alert_fires_in_some_test_of_the_rules() {
    for alert in ALERTS.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        let expected = format!("labels: '{{alertname=\"{alert}\"");
        assert!(ALERT_TESTS.contains(&expected), "{alert} is not tested");
    }
}

#[test]
fn the_manual_quotes_the_sizes_that_the_command_works_out() {
    let output = Command::new(HAWSER).arg("size").output().unwrap();
    let sizes = String::from_utf8(output.stdout).unwrap();
    assert!(MANUAL.contains(&format!("$ hawser size\n{sizes}```")), "{sizes}");
}

#[test]
fn the_manual_says_what_to_do_for_every_alert() {
    let alerts = ALERTS.lines().filter_map(|line| line.trim().strip_prefix("- alert: "));
    let explained =
        MANUAL.lines().filter_map(|line| line.strip_prefix("| `Hawser")?.split('`').next());
    let explained: Vec<_> = explained.map(|name| format!("Hawser{name}")).collect();
    assert!(!explained.is_empty());
    assert_eq!(Vec::from_iter(alerts), explained);
}

/// Bug SD7.
#[test]
fn the_metrics_tell_a_change_that_waits_its_day_from_one_that_is_stuck() {
    let mut fleet = Fleet::start(1, "[cluster]\nlist_lifetime_s = 86400\nplanned_nodes = 3");
    (0..2).for_each(|_| fleet.spare());
    let figures =
        |fleet: &Fleet| ["changing_nodes", "change_waiting"].map(|it| fleet.metric(0, it));
    eventually("the change to wait", || {
        fleet.hawser(&["admin", "add", "n1", "n2", "--timeout=3s"]);
        (figures(&fleet) == [2, 1]).then_some(())
    });
    fleet.end(2, "KILL");
    eventually("it to be stuck", || (figures(&fleet) == [2, 0]).then_some(()));
}

/// Bug FE2.
#[test]
fn a_metric_shows_that_a_cold_start_waits_for_the_operator() {
    let mut fleet = Fleet::start(1, crate::fleet::UNCAPPED);
    fleet.end(0, "KILL");
    fleet.launch(0);
    eventually("it to answer", || fleet.get(0, "/metrics"));
    eventually("it to wait", || (fleet.metric(0, "awaiting_resume") == 1).then_some(()));
    fleet.await_resumed(0);
    assert_eq!(fleet.metric(0, "awaiting_resume"), 0);
}

/// `HawserHistoryAtRisk` takes the best view, so such a relay could otherwise hide it.
#[test]
fn a_relay_that_is_no_member_calls_no_history_settled() {
    let mut fleet = Fleet::start(1, "");
    fleet.spare();
    eventually("it to answer", || fleet.get(1, "/metrics"));
    let is_settled = |node| fleet.metric(node, "archive_unsettled_shards") == 0;
    let only = |node| (is_settled(node) && !is_settled(1 - node)).then_some(());
    eventually("only the member to call it settled", || only(0));
    fleet.admin(&["add", "--skip-wait", "n1"]);
    fleet.admin(&["remove", "n0"]);
    eventually("only the new member to", || only(1));
}
