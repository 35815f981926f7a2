//! Bug SE3: every relay's clock leaps ahead, wrongly or because the days have passed.

use std::time::SystemTime;

use crate::fleet::{FORGETFUL, Fleet, eventually};
use crate::member::{Member, text};
use crate::retention::restart;

const DAY_MS: u64 = 86_400_000;

/// Three relays that wait for the operator after a cold start.
fn fleet() -> Fleet {
    let tables = FORGETFUL.replace("[cluster]", "[cluster]\nlist_lifetime_s = 86400");
    let mut fleet = Fleet::init(3, &tables);
    fleet.environment.push(("HAWSER_FEDERATION", fleet.dir.path().into()));
    fleet
}

/// Ada has sent a message that Bram has yet to read.
fn with_unread_message(fleet: &Fleet, [ada, bram]: [&Member; 2]) {
    ada.ok(&["enrol", &fleet.invite(&["ada"]).to_code()]);
    bram.ok(&["enrol", &fleet.invite(&["bram"]).to_code()]);
    bram.ok(&["accept", text(&ada.ok(&["create", "Quay", "bram"])[0]["group"])]);
    ada.ok(&["send", "Quay", "shift at six"]);
}

fn await_clocks(fleet: &Fleet, days: u64) {
    fleet.skip_to(days as f64);
    for node in 0..3 {
        eventually("the clocks", || {
            let status = fleet.status(node);
            let leap_ms = status["unconfirmed_leap_ms"].as_u64().unwrap_or(0);
            (days_ahead(status["time_ms"].as_u64()? + leap_ms) == days).then_some(())
        });
    }
}

fn days_ahead(time_ms: u64) -> u64 {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    (time_ms + DAY_MS / 2).saturating_sub(now_ms) / DAY_MS
}

fn cluster_days(fleet: &Fleet) -> Vec<u64> {
    Vec::from_iter((0..3).map(|node| days_ahead(fleet.status(node)["time_ms"].as_u64().unwrap())))
}

fn warnings(fleet: &Fleet) -> String {
    String::from_utf8(fleet.hawser(&["admin", "status"]).stderr).unwrap()
}

fn today() -> String {
    jiff::Timestamp::now().strftime("%Y-%m-%d").to_string()
}

fn await_cold_start(fleet: &mut Fleet) {
    (0..3).for_each(|node| fleet.launch(node));
    for node in 0..3 {
        eventually("the relay", || fleet.get(node, "/healthz"));
        eventually("it to wait", || (fleet.status(node)["list_expired"] == true).then_some(()));
    }
}

#[test]
fn clocks_that_are_wrong_for_a_while_expire_nothing_though_the_relays_restart() {
    let (fleet, began) = (fleet(), today());
    let [ada, bram, chidi, tablet] =
        ["ada", "bram", "chidi", "tablet"].map(|it| Member::at(&fleet, it));
    let mut fleet = fleet.with_wrong_clock().launched();
    with_unread_message(&fleet, [&ada, &bram]);
    let invitation = fleet.invite(&["chidi"]).to_code();

    await_clocks(&fleet, 40);
    ada.ok(&["send", "Quay", "meanwhile"]);
    assert_eq!(cluster_days(&fleet), [0; 3]);
    assert!(warnings(&fleet).contains("hawser admin confirm-time"));
    fleet.admin_refuses(&["confirm-time"], "but this machine's shows");

    (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
    await_cold_start(&mut fleet);
    fleet.admin(&["resume", "--keep-invitations", "--last-ran", &began]);
    (0..3).for_each(|node| fleet.await_ready(node));
    ada.ok(&["send", "Quay", "restarted"]);

    await_clocks(&fleet, 0);
    assert!(!warnings(&fleet).contains("clocks"));
    let dated_ms = fleet.status(0)["list_term_ms"]["start"].as_u64().unwrap();
    assert_eq!(days_ahead(dated_ms), 0);
    bram.expect("Quay", &["ada: shift at six", "ada: meanwhile", "ada: restarted"]);
    chidi.ok(&["enrol", &invitation]);
    tablet.ok(&["enrol", text(&ada.ok(&["devices", "link", "--no-wait"])[0]["code"])]);
}

#[test]
fn after_a_true_leap_all_goes_on_and_the_operators_word_sets_the_time() {
    let mut fleet = fleet().with_wrong_clock().launched();
    let [ada, bram, chidi, operator] =
        ["ada", "bram", "chidi", "operator"].map(|it| Member::at(&fleet, it));
    with_unread_message(&fleet, [&ada, &bram]);

    await_clocks(&fleet, 40);
    chidi.ok(&["enrol", text(&operator.ok(&["invite", "chidi"])[0]["code"])]);
    ada.ok(&["accept", text(&chidi.ok(&["create", "Yard", "ada"])[0]["group"])]);
    chidi.ok(&["send", "Yard", "dated early"]);
    assert_eq!(cluster_days(&fleet), [0; 3]);

    assert_eq!(operator.ok(&["admin", "confirm-time"])[0]["confirmed"], true);
    assert_eq!(cluster_days(&fleet), [40; 3]);
    chidi.ok(&["send", "Yard", "dated right"]);
    restart(&mut fleet);
    ada.expect("Yard", &["chidi: dated early", "chidi: dated right"]);
    assert_eq!(operator.ok(&["admin", "confirm-time"])[0]["confirmed"], false);
}

#[test]
fn a_cluster_that_was_off_for_days_takes_the_time_from_the_operator_who_resumes_it() {
    let (mut fleet, began) = (fleet().with_wrong_clock().launched(), today());
    let [ada, bram, operator] = ["ada", "bram", "operator"].map(|it| Member::at(&fleet, it));
    with_unread_message(&fleet, [&ada, &bram]);
    (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
    fleet.skip_to(5.0);
    await_cold_start(&mut fleet);
    operator.fails(
        &["admin", "resume", "--keep-invitations"],
        1,
        "takes the time from this machine",
    );
    operator.ok(&["admin", "resume", "--keep-invitations", "--last-ran", &began]);
    bram.expect("Quay", &["ada: shift at six"]);
    assert_eq!(cluster_days(&fleet), [5; 3]);
}

/// A day truly passes. What was logged just before a leap is kept anyway, and would hide a loss.
fn work_a_day(fleet: &Fleet, operator: &Member, ada: &Member) {
    for days in [0.25, 0.5, 1.0] {
        fleet.skip_to(days);
        eventually("the leap", || {
            (operator.ok(&["admin", "confirm-time"])[0]["confirmed"] == true).then_some(())
        });
        ada.ok(&["create", &format!("Day {days}")]);
    }
}

/// Bug XK1.
#[test]
fn small_leaps_count_together() {
    let fleet = fleet().with_wrong_clock().launched();
    let began_ms = fleet.status(0)["time_ms"].as_u64().unwrap();
    for step in 1..=16_u32 {
        fleet.skip_to(f64::from(step) / 16.0);
        eventually("the clocks", || {
            let status = fleet.status(0);
            let shown_ms = status["time_ms"].as_u64()? + status["unconfirmed_leap_ms"].as_u64()?;
            (shown_ms + 120_000 >= began_ms + u64::from(step) * DAY_MS / 16).then_some(())
        });
    }
    assert_eq!(cluster_days(&fleet), [0; 3]);
    assert!(warnings(&fleet).contains("hawser admin confirm-time"));
}

/// Bug XK2. The relays and the operator's machine have the same wrong time server.
#[test]
fn resuming_under_a_wrong_clock_expires_nothing() {
    let fleet = fleet();
    let [ada, bram] = ["ada", "bram"].map(|it| Member::at(&fleet, it));
    let (mut fleet, began) = (fleet.with_wrong_clock().launched(), today());
    let operator = Member::at(&fleet, "operator");
    with_unread_message(&fleet, [&ada, &bram]);
    work_a_day(&fleet, &operator, &ada);
    (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
    fleet.skip_to(40.0);
    await_cold_start(&mut fleet);
    operator.ok(&["admin", "resume", "--keep-invitations", "--last-ran", &began]);
    await_clocks(&fleet, 40);
    await_sweeps(&fleet, &operator);
    restart(&mut fleet);
    bram.expect("Quay", &["ada: shift at six"]);
}

/// Lets three hours truly pass after day 40, and waits until every shard has swept.
fn await_sweeps(fleet: &Fleet, operator: &Member) {
    let applied = || {
        let shards = fleet.status(0)["shards"].take();
        Vec::from_iter(shards.as_array().unwrap().iter().map(|it| it["applied"].as_u64()))
    };
    for days in [40.125, 40.25] {
        let before = applied();
        fleet.skip_to(days);
        eventually("the leap", || {
            (operator.ok(&["admin", "confirm-time"])[0]["confirmed"] == true).then_some(())
        });
        eventually("sweeps", || applied().iter().zip(&before).all(|(a, b)| a > b).then_some(()));
    }
}

#[test]
fn status_warns_if_the_cluster_has_followed_clocks_that_were_ahead() {
    let fleet = fleet().with_movable_clock().launched();
    await_clocks(&fleet, 10);
    fleet.invite(&["ana"]);
    fleet.skip_to(0.0);
    eventually("a warning", || {
        warnings(&fleet).contains("ahead of most nodes' clocks").then_some(())
    });
}

/// Bug TR3.
#[test]
fn an_invitation_works_although_the_clusters_time_is_ahead_by_more_than_its_life() {
    let fleet = fleet().with_movable_clock().launched();
    await_clocks(&fleet, 10);
    Member::enrol(&fleet, "ana", 0);
    fleet.skip_to(0.0);
    Member::enrol(&fleet, "ben", 0);
    // Bug SR3. A code lasts no longer than its device's first term.
    let output = fleet.hawser(&["invite", "cy", "--valid-for=5days"]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("a longer --valid-for"), "{output:?}");
    assert_eq!(output.status.code(), Some(2));
}

/// Bug XK3.
#[test]
fn a_device_that_was_used_while_the_time_lagged_does_not_expire() {
    use_a_device_while_the_time_lags(restart);
}

/// Bug SR4.
#[test]
fn nor_does_it_after_a_restore() {
    use_a_device_while_the_time_lags(|fleet| {
        fleet.operators_environment = fleet.environment.clone();
        fleet.admin(&["backup", "people"]);
        crate::backups::lose_and_restore(fleet, "people");
    });
}

/// Both have terms of five days, and only Bram uses his phone on the third.
fn use_a_device_while_the_time_lags(then: fn(&mut Fleet)) {
    let mut fleet = fleet().with_wrong_clock().launched();
    let [ada, bram, operator] = ["ada", "bram", "operator"].map(|it| Member::at(&fleet, it));
    for (member, name) in [(&ada, "ada"), (&bram, "bram")] {
        member.ok(&["enrol", &fleet.invite(&[name, "--valid-for=5days"]).to_code()]);
    }
    await_clocks(&fleet, 3);
    bram.ok(&["status"]);
    operator.ok(&["admin", "confirm-time"]);
    then(&mut fleet);
    await_clocks(&fleet, 6);
    operator.ok(&["admin", "confirm-time"]);
    let device = |name| operator.ok(&["admin", "person", name])[0]["devices"][0].take();
    eventually("the expiry", || (device("ada")["expired"] == true).then_some(()));
    let days = || days_ahead(device("bram")["valid_until_ms"].as_u64().unwrap());
    eventually("the renewal", || (days() == 8).then_some(()));
    bram.ok(&["create", "Quay"]);
}

/// Bug SR1. The term is short, so that two of them pass.
#[test]
fn a_device_that_stays_connected_while_the_time_lags_goes_on_renewing() {
    let fleet = fleet().with_wrong_clock().launched();
    let [bram, operator] = ["bram", "operator"].map(|it| Member::at(&fleet, it));
    await_clocks(&fleet, 3);
    bram.ok(&["enrol", &fleet.invite(&["bram", "--valid-for=30s"]).to_code()]);
    bram.ok(&["create", "Quay"]);
    let _connected = bram.spawn(&["read", "Quay", "--follow"]);
    let ms =
        |name| operator.ok(&["admin", "person", "bram"])[0]["devices"][0][name].as_u64().unwrap();
    eventually("two renewals", || {
        (ms("valid_until_ms") > ms("enrolled_ms") + 55_000).then_some(())
    });
}

/// Open bug XK3. A list takes no renewal that is dated after its term, so it gains one term at most.
#[test]
#[should_panic(expected = "he has expired")]
fn a_device_that_is_used_after_a_lag_of_two_terms_does_not_expire() {
    let fleet = fleet().with_wrong_clock().launched();
    let [bram, operator] = ["bram", "operator"].map(|it| Member::at(&fleet, it));
    bram.ok(&["enrol", &fleet.invite(&["bram", "--valid-for=5days"]).to_code()]);
    await_clocks(&fleet, 12);
    bram.ok(&["status"]);
    operator.ok(&["admin", "confirm-time"]);
    let has_expired = eventually("a verdict", || {
        let device = operator.ok(&["admin", "person", "bram"])[0]["devices"][0].take();
        let has_expired = device["expired"] == true;
        (has_expired || days_ahead(device["valid_until_ms"].as_u64()?) > 12).then_some(has_expired)
    });
    assert!(!has_expired, "he has expired");
}
