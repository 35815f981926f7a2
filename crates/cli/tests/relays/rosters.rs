//! Inviting people and filling groups from a spreadsheet.

use hawser_protocol::wire::Invitation;
use hawser_protocol::{AccountId, Clerk, Terms};
use serde_json::json;

use crate::backups::lose_and_restore;
use crate::clerks::appoint;
use crate::fleet::{Fleet, eventually};
use crate::member::{Member, text};

fn write(fleet: &Fleet, name: &str, text: &str) -> String {
    let path = fleet.dir.path().join(name);
    std::fs::write(&path, text).unwrap();
    path.display().to_string()
}

fn invitations(roster: &str) -> Vec<Invitation> {
    let text = std::fs::read_to_string(roster.replace(".csv", ".invitations.csv"));
    text.unwrap_or_default().split([',', '\n']).filter_map(|it| it.parse().ok()).collect()
}

#[test]
fn a_roster_invites_names_and_seats_people_and_its_groups_are_no_requests() {
    let fleet = Fleet::start(1, "");
    let [hr, bram] = ["hr", "bram"].map(|it| Member::enrol(&fleet, it, 0));
    bram.ok(&["create", "Payroll", "hr"]);
    let key = appoint(&fleet, "all", &["--prefix="]);
    let gangs = Vec::from_iter((0..10).map(|it| format!("Gang {it}"))).join(", ");
    let table = format!(
        "\u{feff}Name;Handle;Groups\r\nSilva, Ana;ana;{gangs}\r\n;BRAM;gang 0\r\n;a@b;Gang 0\r\n;cleo;Payroll\r\n"
    );
    let file = write(&fleet, "crew.csv", &table);
    hr.fails(&["roster", "apply", &file, &key, "--dry-run"], 3, "a problem in 2 rows");
    assert!(invitations(&file).is_empty() && fleet.admin(&["invitations"]).is_empty());
    hr.fails(
        &["roster", "apply", &file, &key, "--invitations", &file],
        2,
        "not a file of invitations",
    );
    hr.fails(&["roster", "apply", &file, &key], 10, "a problem in 2 rows");
    assert_eq!(bram.ok(&["show", "Payroll"])[0]["awaited"], json!([]));
    assert_eq!(hr.ok(&["clerk", &key, "person", "ana"])[0]["display_name"], "Silva, Ana");

    let first = invitations(&file);
    write(&fleet, "crew.csv", &table.replace("a@b", "abe").replace("Payroll", ""));
    let report = hr.ok(&["roster", "apply", &file, &key]);
    assert_eq!(
        report[0]["plan"],
        json!({ "invitations": 1, "new_groups": 0, "additions": 1, "problems": 0 })
    );
    assert_eq!((&report[3]["row"], &report[3]["added"]), (&json!(4), &json!(["Gang 0"])));
    assert_eq!(invitations(&file)[1..], first);

    let (ana, _online) = (Member::at(&fleet, "ana"), hr.spawn(&["notify"]));
    ana.ok(&["enrol", &first[0].to_code()]);
    eventually("more groups than a stranger's", || {
        (ana.ok(&["groups"]).iter().filter(|it| it["status"] == "member").count() == 10)
            .then_some(())
    });
    assert!(ana.ok(&["requests"]).is_empty());
}

#[test]
fn a_killed_roster_loses_no_invitation_and_no_run_undoes_a_removal() {
    let fleet = Fleet::start(1, "");
    let [one, two] = ["one", "two"].map(|it| Member::enrol(&fleet, it, 0));
    let key = appoint(&fleet, "all", &["--prefix="]);
    one.ok(&["create", "Quay", "two"]);
    one.ok(&["policy", "Quay", "--promote", "two"]);
    two.ok(&["accept", "Quay"]);
    let [first, second] = [("one.csv", 0..60), ("two.csv", 40..80)].map(|(name, people)| {
        let rows = String::from_iter(people.map(|it| format!("p{it},Quay\n")));
        write(&fleet, name, &format!("handle,group\n{rows}"))
    });
    let awaited = || two.ok(&["show", "Quay"])[0]["awaited"].as_array().unwrap().clone();

    let running = one.spawn(&["roster", "apply", &first, &key]);
    eventually("the invitations", || invitations(&first).pop());
    drop(running);
    two.ok(&["roster", "apply", &second, &key]);
    two.ok(&["remove", "Quay", "p50"]);
    one.ok(&["send", "Quay", "this waits for whatever was queued"]);
    assert!(awaited().iter().all(|it| it["person"] != "p50"));

    let repeat = one.command(&["roster", "apply", &first, &key]).output().unwrap();
    assert!(String::from_utf8_lossy(&repeat.stderr).contains("a problem in 1 row"), "{repeat:?}");
    assert!(awaited().iter().all(|it| it["person"] != "p50"));
    one.ok(&["add", "Quay", "p50"]);
    one.ok(&["roster", "apply", &first, &key]);
    assert_eq!(awaited().len(), 80);
    let (open, saved) =
        (fleet.admin(&["invitations"]), [first, second].map(|it| invitations(&it)).concat());
    assert_eq!(open.lines().count(), 80);
    let is_open = |it: &Invitation| open.contains(&hex::encode(&it.grant.key[..8]));
    assert!(saved.len() == 80 && saved.iter().all(is_open));
}

#[test]
fn a_roster_fills_no_group_that_a_worker_has_made_until_the_clerk_accepts_it() {
    let fleet = Fleet::start(1, "");
    let [hr, eve, pia] = ["hr", "eve", "pia"].map(|it| Member::enrol(&fleet, it, 0));
    hr.ok(&["create", "Quay", "eve"]);
    eve.ok(&["create", "Payroll", "hr"]);
    eve.ok(&["policy", "Payroll", "--promote", "hr"]);
    let file = write(&fleet, "crew.csv", "handle,group\npia,Payroll\n");
    hr.fails(&["roster", "apply", &file], 3, "a problem in 1 row");
    assert!(pia.ok(&["groups"]).is_empty());
    hr.ok(&["accept", "Payroll"]);
    let run = hr.plain(&["roster", "apply", &file]).output().unwrap();
    assert!(run.status.success() && String::from_utf8_lossy(&run.stdout).contains("also has eve"));
}

#[test]
fn a_roster_takes_nobody_whose_handle_only_nearly_fits() {
    let fleet = Fleet::start(1, "");
    let [hr, other] = ["hr", "ipek"].map(|it| Member::enrol(&fleet, it, 0));
    let key = appoint(&fleet, "all", &["--prefix="]);
    let file = write(&fleet, "crew.csv", "handle,group\nİpek,Payroll\n");
    hr.fails(&["roster", "apply", &file, &key], 3, "a problem in 1 row");
    hr.ok(&["clerk", &key, "invite", "İpek"]);
    hr.ok(&["roster", "apply", &file, &key]);
    assert!(other.ok(&["groups"]).is_empty());
}

#[test]
fn a_roster_on_the_clerks_new_phone_undoes_no_removal_and_adds_new_workers() {
    let fleet = Fleet::start(1, "");
    let [lost, bram, _] = ["hr", "bram", "cy"].map(|it| Member::enrol(&fleet, it, 0));
    let file = write(&fleet, "crew.csv", "handle,group\nbram,Quay\ncy,Quay\n");
    lost.ok(&["roster", "apply", &file]);
    lost.ok(&["remove", "Quay", "cy"]);
    let (hr, _online) = (Member::at(&fleet, "new"), bram.spawn(&["notify"]));
    let code = fleet.hawser(&["invite", "hr", "--recovery"]).stdout;
    hr.ok(&["enrol", str::from_utf8(&code).unwrap()]);
    eventually("her seat", || hr.ok(&["groups"]).pop().filter(|it| it["status"] == "member"));
    Member::enrol(&fleet, "dan", 0);
    write(&fleet, "crew.csv", "handle,group\nbram,Quay\ncy,Quay\ndan,Quay\n");
    hr.fails(&["roster", "apply", &file], 10, "a problem in 1 row");
    let members = hr.ok(&["show", "Quay"])[0]["members"].to_string();
    assert!(members.contains("dan") && !members.contains("cy"), "{members}");
}

#[test]
fn a_roster_that_leaves_additions_queued_says_so_and_so_does_the_next() {
    let fleet = Fleet::start(1, "");
    let [hr, _] = ["hr", "bram"].map(|it| Member::enrol(&fleet, it, 0));
    hr.ok(&["create", "Quay"]);
    let quay = &hr.ok(&["show", "Quay"])[0];
    fleet.admin(&["suspend", text(&quay["group"]), text(&quay["members"][0]["device"])]);
    let file = write(&fleet, "crew.csv", "handle,group\nbram,Quay\n");
    let run = || hr.command(&["roster", "apply", &file, "--timeout=1s"]).output().unwrap();
    let first =
        eventually("a run that has a plan", || Some(run()).filter(|it| !it.stdout.is_empty()));
    assert_eq!(first.status.code(), Some(10), "{first:?}");
    for output in [first, run()] {
        assert!(String::from_utf8_lossy(&output.stderr).contains("adding bram to"), "{output:?}");
    }
}

#[test]
fn a_roster_makes_no_group_that_another_of_the_clerks_devices_has() {
    let fleet = Fleet::start(1, "");
    let [hr, dan] = ["hr", "dan"].map(|it| Member::enrol(&fleet, it, 0));
    let file = write(&fleet, "crew.csv", "handle,group\ndan,Quay\n");
    hr.ok(&["roster", "apply", &file]);
    // A device that was linked earlier would have been put in the new group.
    let laptop = Member::at(&fleet, "laptop");
    laptop.ok(&["enrol", text(&hr.ok(&["devices", "link", "--no-wait"])[0]["code"])]);
    laptop.fails(&["roster", "apply", &file], 3, "a problem in 1 row");

    let (new, code) = (Member::at(&fleet, "new"), fleet.hawser(&["invite", "hr", "--recovery"]));
    new.ok(&["enrol", str::from_utf8(&code.stdout).unwrap()]);
    new.fails(&["roster", "apply", &file], 3, "a problem in 1 row");
    assert_eq!(dan.ok(&["groups"]).len(), 1);
}

#[test]
fn a_namesake_of_the_clerks_group_does_not_stop_a_roster() {
    let fleet = Fleet::start(1, "");
    let [hr, eve, _] = ["hr", "eve", "dan"].map(|it| Member::enrol(&fleet, it, 0));
    let own = hr.ok(&["create", "Quay"]).remove(0);
    eve.ok(&["create", "quay", "hr"]);
    hr.ok(&["roster", "apply", &write(&fleet, "crew.csv", "handle,group\ndan,Quay\n")]);
    assert!(hr.ok(&["show", text(&own["group"])])[0]["members"].to_string().contains("dan"));
}

#[test]
fn a_row_is_done_only_if_its_person_is_in_or_can_get_in() {
    let fleet = Fleet::init(1, "").with_movable_clock().launched();
    let (hr, key) = (Member::enrol(&fleet, "hr", 0), appoint(&fleet, "all", &["--prefix="]));
    let file = write(&fleet, "crew.csv", "handle,group\ndan,Quay\neva,Quay\n");
    hr.ok(&["roster", "apply", &file, &key]);
    let (dan, codes) = (Member::at(&fleet, "dan"), invitations(&file));
    dan.ok(&["enrol", &codes[0].to_code()]);
    fleet.admin(&["cancel", &codes[1].to_code()]);
    fleet.hawser(&["invite", "eva", "--another-device"]);
    for day in [20.0, 40.0] {
        fleet.skip_to(day);
        dan.ok(&["status"]);
    }
    hr.fails(&["roster", "apply", &file], 10, "a problem in 1 row");
    assert_eq!(dan.ok(&["groups"]).len(), 1);
    assert_eq!(hr.ok(&["roster", "apply", &file, &key])[2]["invited"], true);
    fleet.admin(&["cancel", &invitations(&file)[1].to_code()]);
    hr.fails(&["roster", "apply", &file, &key], 3, "a problem in 1 row");
}

#[test]
fn a_rosters_links_outlast_a_run_without_the_app_and_any_run_can_add_them() {
    let fleet = Fleet::start(1, "");
    let (hr, key) = (Member::enrol(&fleet, "hr", 0), appoint(&fleet, "all", &["--prefix="]));
    let links = |table: &str, options: &[&str]| {
        let file = write(&fleet, "crew.csv", table);
        hr.ok(&[&["roster", "apply", &file, &key], options].concat());
        let saved = std::fs::read_to_string(file.replace(".csv", ".invitations.csv")).unwrap();
        saved.matches(",\"https://chat.example.org/a,b#hawser1.").count()
    };
    assert_eq!(links("handle\ndan\n", &[]), 0);
    assert_eq!(links("handle\ndan\n", &["--app=https://chat.example.org/a,b"]), 1);
    assert_eq!(links("handle\ndan\neva\n", &[]), 2);
}

/// Leaves a roster as if it had been interrupted once it had saved a code for `dan`.
fn unregistered(fleet: &Fleet) -> (String, Invitation) {
    let key = std::fs::read_to_string(fleet.dir.path().join("clerks/all.key")).unwrap();
    let (clerk, rng): (Clerk, _) = (key.parse().unwrap(), &mut rand::rng());
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let terms = Terms::new(AccountId::random("dan", rng), "dan", now_ms);
    let invitation = clerk.invite(fleet.federation.for_devices(), terms, None, rng).unwrap();
    write(fleet, "crew.invitations.csv", &invitation.to_code());
    (write(fleet, "crew.csv", "handle,group\ndan,Quay\n"), invitation)
}

#[test]
fn the_operator_can_cancel_a_code_that_a_roster_had_yet_to_register() {
    let fleet = Fleet::start(1, "");
    let (hr, key) = (Member::enrol(&fleet, "hr", 0), appoint(&fleet, "all", &["--prefix="]));
    let (file, invitation) = unregistered(&fleet);
    fleet.admin(&["cancel", &invitation.to_code()]);
    hr.fails(&["roster", "apply", &file, &key], 10, "a problem in 1 row");
    Member::at(&fleet, "finder").fails(&["enrol", &invitation.to_code()], 3, "cancelled");
}

#[test]
fn after_a_cold_start_an_interrupted_roster_finishes_even_by_a_slow_clock() {
    let tables = "[cluster]\nlist_lifetime_s = 86400";
    let mut fleet = Fleet::init(1, tables).with_movable_clock().launched();
    let (hr, key) = (Member::enrol(&fleet, "hr", 0), appoint(&fleet, "all", &["--prefix="]));
    let (file, _) = unregistered(&fleet);
    fleet.end(0, "KILL");
    fleet.skip_to(0.1);
    fleet.launch(0);
    fleet.await_resumed(0);
    for command in [&["roster", "apply", &file, &key][..], &["clerk", &key, "invite", "eva"]] {
        let slow = hr.command(command).env_remove("LD_PRELOAD").output().unwrap();
        assert!(slow.status.success(), "{slow:?}");
    }
    Member::at(&fleet, "dan").ok(&["enrol", &invitations(&file)[0].to_code()]);
}

/// Bug FB2.
#[test]
fn a_deputys_roster_undoes_no_removal_that_she_could_not_see() {
    let fleet = Fleet::init(1, "").with_movable_clock().launched();
    let [hr, away, late, _] = ["hr", "away", "late", "eve"].map(|it| Member::enrol(&fleet, it, 0));
    let promote = |deputy: &Member, handle| {
        hr.ok(&["policy", "Quay", "--promote", handle]);
        deputy.ok(&["accept", "Quay"]);
    };
    hr.ok(&["create", "Quay", "away", "eve"]);
    promote(&away, "away");
    hr.ok(&["remove", "Quay", "eve"]);
    hr.ok(&["add", "Quay", "late"]);
    promote(&late, "late");
    let file = write(&fleet, "crew.csv", "handle,group\neve,Quay\n");
    late.fails(&["roster", "apply", &file], 3, "a problem in 1 row");
    for day in [20.0, 40.0] {
        fleet.skip_to(day);
        hr.ok(&["rotate", "Quay"]);
    }
    let _online = hr.spawn(&["notify"]);
    eventually("her seat", || away.ok(&["groups"]).pop().filter(|it| it["status"] == "member"));
    away.fails(&["roster", "apply", &file], 3, "a problem in 1 row");
}

/// Bug FB4.
#[test]
fn a_roster_fills_no_group_that_a_worker_has_renamed_until_the_clerk_accepts_it() {
    let fleet = Fleet::start(1, "");
    let [hr, eve, pia] = ["hr", "eve", "pia"].map(|it| Member::enrol(&fleet, it, 0));
    eve.ok(&["create", "Football", "hr"]);
    hr.ok(&["send", &hr.id("Football"), "not this week"]);
    eve.ok(&["rename", "Football", "Payroll"]);
    eve.ok(&["policy", "Payroll", "--promote", "hr"]);
    let file = write(&fleet, "crew.csv", "handle,group\npia,Payroll\n");
    hr.fails(&["roster", "apply", &file], 3, "a problem in 1 row");
    assert!(pia.ok(&["groups"]).is_empty());
    hr.ok(&["accept", "Payroll"]);
    eve.ok(&["topic", "Payroll", "Wages"]);
    hr.ok(&["roster", "apply", &file]);
}

/// Bug JC3.
#[test]
fn a_roster_fills_no_group_that_was_renamed_while_the_clerk_was_out_of_it() {
    let fleet = Fleet::start(1, "");
    let [hr, eve, pia] = ["hr", "eve", "pia"].map(|it| Member::enrol(&fleet, it, 0));
    eve.ok(&["create", "Football", "hr"]);
    hr.ok(&["accept", "Football"]);
    eve.ok(&["remove", "Football", "hr"]);
    eve.ok(&["rename", "Football", "Payroll"]);
    eve.ok(&["add", "Payroll", "hr"]);
    eve.ok(&["policy", "Payroll", "--promote", "hr"]);
    let file = write(&fleet, "crew.csv", "handle,group\npia,Payroll\n");
    hr.fails(&["roster", "apply", &file], 3, "a problem in 1 row");
    assert!(pia.ok(&["groups"]).is_empty());
    hr.ok(&["rename", "Payroll", "Wages"]);
    Member::enrol(&fleet, "dan", 0);
    write(&fleet, "crew.csv", "handle,group\ndan,Wages\n");
    hr.ok(&["roster", "apply", &file]);
}

/// Bug RN1.
#[test]
fn a_clerk_that_is_restored_from_before_a_roster_gets_its_groups_names_back() {
    let fleet = Fleet::start(1, "");
    let (hr, key) = (Member::enrol(&fleet, "hr", 0), appoint(&fleet, "all", &["--prefix="]));
    let file = write(&fleet, "crew.csv", "handle,groups\nana,Crew\nben,Crew;Cranes\n");
    let backup = hr.home.with_extension("backup");
    let copied = std::process::Command::new("cp").arg("-a").args([&hr.home, &backup]).status();
    assert!(copied.unwrap().success());
    let names = || {
        let groups = hr.ok(&["groups"]).into_iter();
        std::collections::BTreeMap::from_iter(
            groups.map(|it| (it["group"].to_string(), it["name"].clone())),
        )
    };
    hr.ok(&["roster", "apply", &file, &key]);
    let made = names();
    std::fs::remove_dir_all(&hr.home).unwrap();
    std::fs::rename(&backup, &hr.home).unwrap();
    assert_eq!(Vec::from_iter(names().into_values()), ["", ""]);
    hr.ok(&["roster", "apply", &file, &key]);
    assert_eq!(names(), made);
}

#[test]
fn a_failed_formula_makes_no_group() {
    let fleet = Fleet::start(1, "");
    let (hr, key) = (Member::enrol(&fleet, "hr", 0), appoint(&fleet, "all", &["--prefix="]));
    let file =
        write(&fleet, "crew.csv", "handle,name,groups\nana,Ana,#N/A\nben,#REF!,Crew\ncy,Cy,#1\n");
    hr.fails(&["roster", "apply", &file, &key], 10, "a problem in 2 rows");
    assert_eq!(Vec::from_iter(hr.ok(&["groups"]).iter().map(|it| text(&it["name"]))), ["#1"]);
}

/// Bug XW1. In the last case no roster has seen the group, as if an earlier release's had made it.
#[test]
fn a_roster_makes_no_twin_of_a_group_that_has_been_renamed_or_that_its_clerk_is_out_of() {
    let fleet = Fleet::start(1, "");
    let [hr, ana, mal] = ["hr", "ana", "mal"].map(|it| Member::enrol(&fleet, it, 0));
    let file = |name| write(&fleet, "crew.csv", &format!("handle,group\nana,{name}\nmal,{name}\n"));
    let has_seat = || {
        mal.ok(&["status"]);
        mal.ok(&["groups"]).iter().any(|it| it["status"] == "member")
    };
    for (name, actor, change) in [
        ("Quay", &hr, &["leave", "Quay"][..]),
        ("Yard", &ana, &["remove", "Yard", "hr"]),
        ("Dock", &ana, &["rename", "Dock", "Dock in winter"]),
        ("Gate", &hr, &["leave", "Gate"]),
    ] {
        match name {
            "Gate" => hr.ok(&["create", name, "ana", "mal"]),
            _ => hr.ok(&["roster", "apply", &file(name)]),
        };
        hr.ok(&["policy", name, "--promote", "ana"]);
        let old = text(&hr.ok(&["show", name])[0]["group"]).to_owned();
        ana.ok(&["accept", &old]);
        hr.ok(&["send", &old, "welcome"]);
        ana.ok(&["remove", name, "mal"]);
        actor.ok(change);
        // A leave waits for a member to commit it.
        ana.ok(&["rotate", &old]);
        hr.fails(&["roster", "apply", &file(name)], 3, "a problem in 2 rows");
        assert!(!has_seat(), "{name}");
    }
    // Bug ZH6.
    let next = crate::earlier::link(&fleet, &hr, "next");
    crate::fleet::eventually("the history", || {
        next.ok(&["groups"]).into_iter().find(|it| it["name"] == "Yard")
    });
    next.fails(&["roster", "apply", &file("Yard")], 3, "a problem in 2 rows");
    hr.ok(&["create", "Dock"]);
    hr.ok(&["roster", "apply", &file("Dock")]);
    assert!(has_seat());
}

/// Bug UW7.
#[test]
fn a_roster_makes_no_twin_of_a_renamed_group_that_no_roster_had_used() {
    let fleet = Fleet::start(1, "");
    let [hr, _] = ["hr", "ana"].map(|it| Member::enrol(&fleet, it, 0));
    hr.ok(&["create", "Quay"]);
    hr.ok(&["rename", "Quay", "Quay 4"]);
    let file = write(&fleet, "crew.csv", "handle,group\nana,Quay\n");
    hr.fails(&["roster", "apply", &file], 3, "a problem in 1 row");
}

/// Bug SP7.
#[test]
fn nor_under_a_name_that_the_group_had_only_while_the_device_was_away() {
    let fleet = Fleet::start(1, "");
    let [hr, ana] = ["hr", "ana"].map(|it| Member::enrol(&fleet, it, 0));
    hr.ok(&["create", "Quay", "ana"]);
    hr.ok(&["policy", "Quay", "--promote", "ana"]);
    let group = hr.id("Quay");
    ["Yard", "Dock"].into_iter().for_each(|name| _ = ana.ok(&["rename", &group, name]));
    let file = write(&fleet, "crew.csv", "handle,group\nana,Yard\n");
    hr.fails(&["roster", "apply", &file], 3, "a problem in 1 row");
}

/// Bug ZH6.
#[test]
fn a_roster_makes_no_twin_on_a_clerks_other_or_next_or_restored_device() {
    let fleet = Fleet::start(1, "");
    let [hr, _] = ["hr", "ana"].map(|it| Member::enrol(&fleet, it, 0));
    let file = write(&fleet, "crew.csv", "handle,group\nana,Quay\n");
    let refuses =
        |device: &Member| device.fails(&["roster", "apply", &file], 3, "a problem in 1 row");
    let tablet = crate::earlier::link(&fleet, &hr, "tablet");
    hr.ok(&["roster", "apply", &file]);
    hr.ok(&["rename", "Quay", "Quay 4"]);
    refuses(&tablet);
    let next = crate::earlier::link(&fleet, &hr, "next");
    refuses(&next);

    let backup = crate::earlier::back_up(&hr, 0);
    for device in [&hr, &tablet, &next] {
        fleet.admin(&["revoke", text(&device.ok(&["status"])[0]["device"])]);
    }
    let new = Member::at(&fleet, "new");
    new.ok(&["enrol", &fleet.invite(&["hr"]).to_code()]);
    crate::earlier::restore(&new, &backup);
    // Until it is seated, it makes no group of any name.
    let ana = Member::at(&fleet, "ana");
    ana.ok(&["send", text(&ana.ok(&["requests"])[0]["group"]), "hello"]);
    new.ok(&["show", "Quay 4"]);
    refuses(&new);
}

/// Bugs XO1 and ZH2. Gil, Hal and Ida are invited after the backup, so the restore loses their accounts.
#[test]
fn after_a_restart_a_roster_brings_back_only_those_whom_the_restore_lost() {
    let mut fleet = Fleet::start(1, "");
    let [hr, _, fay] = ["hr", "eve", "fay"].map(|it| Member::enrol(&fleet, it, 0));
    let key = appoint(&fleet, "all", &["--prefix="]);
    fleet.admin(&["backup", "people"]);
    let file = write(
        &fleet,
        "crew.csv",
        "handle,group\neve,Quay\nfay,Quay\ngil,Quay\nhal,Quay\nida,Quay\n",
    );
    hr.ok(&["roster", "apply", &file, &key]);
    fay.ok(&["leave", "Quay"]);
    hr.ok(&["remove", "Quay", "eve", "hal"]);
    lose_and_restore(&mut fleet, "people");
    hr.fails(&["remove", "Quay", "ida", "--timeout=4s"], 4, "");
    drop(hr.command(&["restart", "Quay"]).output());
    hr.fails(&["roster", "apply", &file, &key], 10, "a problem in 4 rows");
    assert_eq!(crate::backups::people(&hr, "Quay"), "gil hr");
}

/// Bug ZH2. Hr has yet to fetch the group when it is lost, or else misses its last changes.
#[test]
fn a_clerk_who_did_not_see_a_restarted_groups_past_brings_nobody_back() {
    for has_fetched in [false, true] {
        let mut fleet = Fleet::start(1, "");
        let [ana, hr, _] = ["ana", "hr", "eve"].map(|it| Member::enrol(&fleet, it, 0));
        ana.ok(&["create", "Quay", "hr"]);
        if has_fetched {
            hr.ok(&["accept", &ana.id("Quay")]);
        }
        ana.ok(&["add", "Quay", "eve"]);
        ana.ok(&["remove", "Quay", "eve"]);
        fleet.admin(&["backup", "people"]);
        lose_and_restore(&mut fleet, "people");
        let new = text(&ana.ok(&["restart", "Quay"])[0]["group"]).to_owned();
        ana.ok(&["policy", "Quay", "--promote=hr"]);
        hr.ok(&["accept", &new]);
        let file = write(&fleet, "crew.csv", "handle,group\neve,Quay\n");
        hr.fails(&["roster", "apply", &file], 3, "a problem in 1 row");
        assert_eq!(crate::backups::people(&ana, "Quay"), "ana hr");
    }
}
