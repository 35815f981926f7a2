//! Bugs CS3 and CS4: cold starts after which the relays' clocks, or their logs' time, are behind.

use std::process::Command;

use crate::clerks::appoint;
use crate::fleet::{ATTENDED, Fleet, eventually};
use crate::founders::A_DAY;
use crate::member::{Member, text};
use crate::rollback::copy_and_launch;

const HOUR_MS: u64 = 3_600_000;

/// One relay whose clock stays true, and a way to make devices whose clocks follow `skip_to`.
fn relay_and_moving_devices<const N: usize>(names: [&str; N]) -> (Fleet, [Member; N]) {
    let mut fleet = Fleet::init(1, A_DAY).with_wrong_clock();
    fleet.environment.push(("HAWSER_FEDERATION", fleet.dir.path().into()));
    let members = names.map(|it| Member::at(&fleet, it));
    fleet.environment.clear();
    (fleet.launched(), members)
}

fn back_up(fleet: &Fleet) {
    fleet.signal(0, "STOP");
    let folders = ["data", "backup"].map(|name| fleet.path(0, name));
    assert!(Command::new("cp").arg("-a").args(folders).status().unwrap().success());
    fleet.signal(0, "CONT");
}

fn code(maker: &Member, args: &[&str]) -> String {
    text(&maker.ok(args)[0]["code"]).to_owned()
}

#[test]
fn codes_that_are_dated_after_a_restored_relays_clock_wait_and_new_ones_do_not() {
    let mut fleet = Fleet::init(1, A_DAY).with_wrong_clock();
    fleet.environment.push(("HAWSER_FEDERATION", fleet.dir.path().into()));
    let mut fleet = fleet.launched();
    let (ana, operator) = (Member::enrol(&fleet, "ana", 0), Member::at(&fleet, "operator"));
    let key = appoint(&fleet, "hr", &["--prefix="]);
    let codes = |suffix: &str| {
        let (first, second) = (format!("eve{suffix}"), format!("mal{suffix}"));
        [
            code(&operator, &["invite", &first]),
            code(&ana, &["clerk", &key, "invite", &second]),
            code(&ana, &["devices", "link", "--no-wait"]),
        ]
    };
    let phone = |fleet: &Fleet, name: &str, n: usize| Member::at(fleet, &format!("{name}{n}"));
    back_up(&fleet);
    fleet.skip_to(0.05);
    let used = codes("");
    for (n, code) in used.iter().enumerate() {
        fleet
            .admin(&["revoke", text(&phone(&fleet, "thief", n).ok(&["enrol", code])[0]["device"])]);
    }
    fleet.signal(0, "STOP");
    fleet.skip_to(0.0);
    copy_and_launch(&mut fleet, &[0], "backup", "data");
    fleet.await_ready(0);

    for (n, code) in used.iter().enumerate() {
        phone(&fleet, "again", n).fails(&["enrol", code], 3, "hawser admin resume");
    }
    for (n, code) in codes("2").iter().enumerate() {
        phone(&fleet, "new", n).ok(&["enrol", code]);
    }
}

#[test]
fn invitations_are_cancelled_only_once_the_relays_time_has_reached_the_operators() {
    let (mut fleet, [operator, thief]) = relay_and_moving_devices(["operator", "thief"]);
    back_up(&fleet);
    fleet.skip_to(0.05);
    let used = code(&operator, &["invite", "eve"]);
    fleet.admin(&["revoke", text(&thief.ok(&["enrol", &used])[0]["device"])]);
    copy_and_launch(&mut fleet, &[0], "backup", "data");
    fleet.await_ready(0);
    let resume = ["admin", "--timeout=3s", "resume", "--cancel-invitations"];
    operator.fails(&resume, 5, "clocks are behind");
    Member::at(&fleet, "again").fails(&["enrol", &used], 3, "hawser admin resume");
}

#[test]
fn an_image_whose_clock_went_back_takes_nothing_from_a_device_that_knows_better() {
    let (mut fleet, [ana, operator]) = relay_and_moving_devices(["ana", "operator"]);
    let date = |days: i64| {
        let time = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(24 * days);
        time.strftime("%Y-%m-%d").to_string()
    };
    let (began, lately) = (date(0), date(3));
    ana.ok(&["enrol", &fleet.invite(&["ana"]).to_code()]);
    ana.ok(&["create", "Quay"]);
    back_up(&fleet);
    copy_and_launch(&mut fleet, &[0], "backup", "data");
    fleet.await_ready(0);

    fleet.skip_to(0.9);
    ana.ok(&["send", "Quay", "within the day"]);
    fleet.skip_to(3.0);
    ana.fails(&["rotate", "Quay"], 4, "old copies");
    operator.fails(&["admin", "resume", "--keep-invitations"], 1, "--last-ran");
    operator.fails(
        &["admin", "resume", "--keep-invitations", "--last-ran", &lately],
        1,
        "old images",
    );
    ana.fails(&["send", "Quay", "kept meanwhile"], 4, "old copies");

    operator.ok(&["admin", "resume", "--keep-invitations", "--last-ran", &began]);
    ana.ok(&["send", "Quay", "answered"]);
    ana.expect("Quay", &["ana: within the day", "ana: kept meanwhile", "ana: answered"]);
}

#[test]
fn a_cluster_whose_operator_never_answers_serves_for_weeks() {
    for tables in [ATTENDED, A_DAY] {
        let mut fleet = Fleet::init(1, tables).with_movable_clock().launched();
        let ana = Member::enrol(&fleet, "ana", 0);
        ana.ok(&["create", "Quay"]);
        fleet.end(0, "KILL");
        fleet.launch(0);
        fleet.await_ready(0);
        let began_ms = fleet.status(0)["time_ms"].as_u64().unwrap();
        fleet.skip_to(21.0);
        let is_later = || fleet.status(0)["time_ms"].as_u64() > Some(began_ms + 500 * HOUR_MS);
        eventually("the weeks", || is_later().then_some(()));
        ana.ok(&["send", "Quay", "still here"]);
        let link = code(&ana, &["devices", "link", "--no-wait"]);
        Member::at(&fleet, "laptop").ok(&["enrol", &link]);
        assert_eq!(fleet.status(0)["invitations_held"], true);
    }
}

#[test]
fn after_a_long_power_cut_the_time_catches_up_once_a_device_bears_out_the_clocks() {
    let mut fleet = Fleet::init(3, A_DAY);
    let sceptic = Member::at(&fleet, "sceptic");
    fleet = fleet.with_wrong_clock().launched();
    let ana = Member::enrol(&fleet, "ana", 0);
    sceptic.ok(&["enrol", &fleet.invite(&["sceptic"]).to_code()]);
    let expired = fleet.invite(&["cy", "--expires-in=1h"]).to_code();
    (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
    fleet.skip_to(0.4);
    (0..3).for_each(|node| fleet.launch(node));
    (0..3).for_each(|node| fleet.await_ready(node));
    let leap_ms = |node| fleet.status(node)["unconfirmed_leap_ms"].as_u64().unwrap_or(0);
    (0..3).for_each(|node| eventually("the leap", || (leap_ms(node) > 9 * HOUR_MS).then_some(())));

    // By this one's clock, the relays have booted on local time.
    sceptic.ok(&["create", "Yard"]);
    assert!((0..3).all(|node| leap_ms(node) > 9 * HOUR_MS));

    let link = code(&ana, &["devices", "link", "--no-wait"]);
    (0..3).for_each(|node| eventually("the time", || (leap_ms(node) == 0).then_some(())));
    Member::at(&fleet, "laptop").ok(&["enrol", &link]);
    fleet.admin(&["resume", "--keep-invitations"]);
    Member::at(&fleet, "cy").fails(&["enrol", &expired], 3, "expired");
}

/// Open bug KA24. The disk has lost nothing, and only her date is wrong.
#[test]
#[should_panic(expected = "she is refused")]
fn after_a_power_cut_a_phone_whose_date_is_fast_is_served() {
    let (mut fleet, [ana]) = relay_and_moving_devices(["ana"]);
    ana.ok(&["enrol", &fleet.invite(&["ana"]).to_code()]);
    ana.ok(&["create", "Quay"]);
    back_up(&fleet);
    copy_and_launch(&mut fleet, &[0], "backup", "data");
    fleet.await_ready(0);
    ana.ok(&["send", "Quay", "by the right date"]);
    fleet.skip_to(3.0);
    let output = ana.command(&["send", "Quay", "by a wrong one"]).output().unwrap();
    assert!(output.status.success(), "she is refused: {output:?}");
}
