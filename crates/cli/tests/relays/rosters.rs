//! Inviting people and filling groups from a spreadsheet.

use hawser_protocol::wire::Invitation;
use serde_json::json;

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
