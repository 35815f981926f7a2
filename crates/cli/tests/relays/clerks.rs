//! A clerk invites and revokes while the authority's key is away.

use std::thread;

use serde_json::Value;

use crate::fleet::{Fleet, eventually};
use crate::member::{Member, text};

/// Appoints a clerk, and returns the option that names its key.
pub(crate) fn appoint(fleet: &Fleet, name: &str, options: &[&str]) -> String {
    fleet.admin(&[&["appoint-clerk", name], options].concat());
    format!("--clerk={}/clerks/{name}.key", fleet.dir.path().display())
}

#[test]
fn a_clerk_replaces_a_lost_phone_within_its_scope_and_term() {
    let fleet = Fleet::start(1, "");
    let hr = Member::enrol(&fleet, "hr", 0);
    let key = appoint(&fleet, "docks", &["--prefix=dock-"]);
    let expired = appoint(&fleet, "old", &["--prefix=", "--valid-for=0s"]);
    fleet.admin_refuses(&["appoint-clerk", "docks", "--prefix=a"], "choose another name");
    fleet.admin_refuses(&["revoke-clerk", "dock"], "no clerk is");
    std::fs::remove_file(fleet.dir.path().join("authority/authority.key")).unwrap();
    let clerk = |args: &[&str]| hr.ok(&[&["clerk", &key], args].concat()).remove(0);

    hr.fails(&["clerk", &key, "invite", "ana"], 3, "outside this clerk's scope");
    hr.fails(&["clerk", &expired, "invite", "ana"], 3, "has expired");
    let own = clerk(&["person", "hr"]);
    hr.fails(&["clerk", &key, "revoke", "hr", text(&own["devices"][0]["device"])], 3, "scope");

    let [lost, new] = ["lost", "new"].map(|it| Member::at(&fleet, it));
    let enrolled = lost.ok(&["enrol", text(&clerk(&["invite", "dock-ian"])["code"])]).remove(0);
    hr.fails(&["clerk", &key, "invite", "dock-ian"], 2, "is taken");
    hr.fails(&["clerk", &key, "invite", "dock-1an"], 3, "or one like it");
    hr.ok(&["create", "Quay", "dock-ian"]);
    clerk(&["revoke", "dock-ian", text(&enrolled["device"])]);
    lost.fails(&["status"], 3, "revoked");
    hr.ok(&["send", "Quay", "between"]);

    let spare = clerk(&["invite", "dock-ian", "--another-device"]);
    clerk(&["cancel", "dock-ian", text(&spare["invitation"])]);
    new.fails(&["enrol", text(&spare["code"])], 3, "cancelled");
    new.ok(&["enrol", text(&clerk(&["invite", "dock-ian", "--another-device"])["code"])]);
    let online = hr.spawn(&["notify"]);
    eventually("her seat", || new.ok(&["groups"]).pop().filter(|it| it["status"] == "member"));
    drop(online);
    hr.ok(&["send", "Quay", "after"]);
    new.expect("Quay", &["hr: after"]);
}

#[test]
fn an_enrolment_that_races_a_clerks_revocation_is_refused_or_listed() {
    let mut fleet = Fleet::start(3, "");
    let hr = Member::enrol(&fleet, "hr", 0);
    let key = appoint(&fleet, "all", &["--prefix="]);
    let invited = Vec::from_iter((0..8).map(|number| {
        let name = format!("p{number}");
        (Member::at(&fleet, &name), hr.ok(&["clerk", &key, "invite", &name]).remove(0))
    }));
    let enrol = |(member, invitation): &(Member, Value)| {
        let output = member.command(&["enrol", text(&invitation["code"])]).output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | 3)), "{output:?}");
        output.status.success()
    };
    assert!(enrol(&invited[0]));
    let (listed, raced) = thread::scope(|scope| {
        let racing = Vec::from_iter(invited[1..7].iter().map(|it| scope.spawn(move || enrol(it))));
        let listed = fleet.admin(&["revoke-clerk", "all"]);
        (listed, Vec::from_iter(racing.into_iter().map(|it| it.join().unwrap())))
    });
    assert!(!enrol(&invited[7]));
    for (number, is_enrolled) in [true].into_iter().chain(raced).chain([false]).enumerate() {
        assert_eq!(listed.contains(&format!("of \"p{number}\"")), is_enrolled, "{listed}");
        assert_eq!(listed.contains(&format!("for p{number}.")), !is_enrolled, "{listed}");
    }

    assert!(listed.rfind("Device ") < listed.find("Cancelled "), "{listed}");

    fleet.end(0, "KILL");
    for person in ["q0", "q1", "q2", "q3"] {
        hr.fails(&["clerk", &key, "invite", person], 3, "has been revoked");
    }
    let first = hr.ok(&["clerk", &key, "person", "p0"]).remove(0);
    hr.fails(
        &["clerk", &key, "revoke", "p0", text(&first["devices"][0]["device"])],
        3,
        "has been revoked",
    );
    invited[0].0.ok(&["create", "Quay", "hr"]);
}
