//! Backing up the directory of people, and restoring it.

use std::fs;

use hawser_relay::admin::{Base64, Operator, Order, OrderError};
use hawser_relay::federation::Directory;

use crate::clerks::appoint;
use crate::fleet::Fleet;
use crate::member::{Member, text};

fn lose_everything(fleet: &mut Fleet) {
    let nodes = 0..fleet.federation.nodes.len();
    for node in nodes.clone() {
        fleet.end(node, "KILL");
        fs::remove_dir_all(fleet.path(node, "data")).unwrap();
        fs::write(fleet.path(node, "may-found"), "").unwrap();
    }
    nodes.clone().for_each(|node| fleet.launch(node));
    nodes.for_each(|node| fleet.await_ready(node));
}

/// Enrols a device in a folder of this name, and returns it with its id.
fn enrol(fleet: &Fleet, folder: &str, code: &str) -> (Member, String) {
    let member = Member::at(fleet, folder);
    let device = text(&member.ok(&["enrol", code])[0]["device"]).into();
    (member, device)
}

#[test]
fn after_every_disk_is_lost_a_restore_lets_in_whoever_could_connect_before_and_nobody_else() {
    let mut fleet = Fleet::start(3, "");
    let code = |fleet: &Fleet, args: &[&str]| fleet.invite(args).to_code();
    let [used, open, cancelled, stolen] = ["ana", "cy", "di", "eve"].map(|it| code(&fleet, &[it]));
    let ((ana, _), ben) = (enrol(&fleet, "ana", &used), Member::enrol(&fleet, "ben", 1));
    let (eve, revoked) = enrol(&fleet, "eve", &stolen);
    let recovery =
        String::from_utf8(fleet.hawser(&["invite", "ben", "--recovery"]).stdout).unwrap();
    let [clerk, dismissed] = ["new", "old"].map(|name| appoint(&fleet, name, &["--prefix="]));
    ana.ok(&["create", "Old", "ben"]);
    for order in
        [["revoke", &revoked], ["cancel", &cancelled], ["revoke-clerk", "old"], ["retention", "90"]]
    {
        fleet.admin(&order);
    }
    assert!(fleet.admin(&["backup", "people"]).contains(": 5."));
    fleet.admin_refuses(&["backup", "people"], "exists already");
    let late = Member::enrol(&fleet, "late", 0);

    lose_everything(&mut fleet);
    for _ in 0..2 {
        assert!(fleet.admin(&["restore", "people"]).contains("has 5 of the 5"));
    }
    fleet.end(0, "KILL");
    ben.ok(&["status"]);
    let roster = fleet.dir.path().join("crew.csv");
    fs::write(&roster, "handle,groups\nben,Old;New\n").unwrap();
    ana.fails(&["leave", "Old", "--timeout=1s"], 4, "not confirmed");
    ana.fails(&["roster", "apply", roster.to_str().unwrap()], 10, "a problem in 1 row");
    ana.ok(&["send", "New", "we are back"]);
    ben.expect("New", &["ana: we are back"]);

    eve.fails(&["status"], 3, "revoked");
    late.fails(&["status"], 3, "know neither this device nor its invitation");
    Member::at(&fleet, "thief").fails(&["enrol", &used], 3, "used this invitation");
    Member::at(&fleet, "di").fails(&["enrol", &cancelled], 3, "cancelled");
    ana.fails(&["clerk", &dismissed, "invite", "flo"], 3, "has been revoked");
    ana.ok(&["clerk", &clerk, "invite", "flo"]);
    enrol(&fleet, "cy", &open);
    enrol(&fleet, "ben-2", recovery.trim());
    assert!(fleet.admin(&["retention"]).contains("90 days"));
}

#[test]
fn a_restore_revives_nothing_and_a_bad_file_changes_nothing() {
    let mut fleet = Fleet::start(1, "");
    let (ana, device) = enrol(&fleet, "ana", &fleet.invite(&["ana"]).to_code());
    fleet.admin(&["backup", "people"]);
    fleet.admin(&["revoke", &device]);
    fleet.admin(&["restore", "people"]);
    ana.fails(&["status"], 3, "revoked");

    let operator = Operator::load(&Directory::open(fleet.dir.path()).unwrap()).unwrap();
    let node = fleet.federation.nodes[0].clone();
    let page = operator.order(&node, &Order::Backup { shard: 0, after: None }).unwrap();
    lose_everything(&mut fleet);
    let unsigned = Order::Restore { page, signature: Base64(vec![0; 64]) };
    assert!(matches!(operator.order::<()>(&node, &unsigned), Err(OrderError::Refused(_))));
    let path = fleet.dir.path().join("people");
    let whole = fs::read(&path).unwrap();
    fs::write(path.with_file_name("short"), &whole[..whole.len() - 36]).unwrap();
    fleet.admin_refuses(&["restore", "short"], "cut short");
    fleet.admin_refuses(&["restore", "federation.toml"], "was not made by");
    Fleet::init(1, "").admin_refuses(&["restore", path.to_str().unwrap()], "another federation's");
    assert_eq!(fleet.admin(&["people"]), "");
}

#[test]
fn devices_that_reach_an_empty_cluster_before_the_restore_gain_nothing() {
    let mut fleet = Fleet::start(1, "");
    let codes = ["ana", "ana", "ben", "cy"].map(|it| fleet.invite(&[it]).to_code());
    let [(ana, _), (lost, revoked), _, _] =
        [0, 1, 2, 3].map(|it| enrol(&fleet, &format!("d{it}"), &codes[it]));
    fleet.admin(&["backup", "earlier"]);
    fleet.admin(&["revoke", &revoked]);
    fleet.admin(&["backup", "later"]);

    lose_everything(&mut fleet);
    [&lost, &ana].iter().for_each(|it| _ = it.ok(&["status"]));
    let (thief, _) = enrol(&fleet, "thief", &codes[2]);
    assert!(fleet.hawser(&["invite", "cy"]).status.success());
    for file in ["later", "earlier"] {
        let output = fleet.hawser(&["admin", "restore", file]);
        let said = String::from_utf8_lossy(&output.stdout);
        assert_eq!(output.status.code(), Some(10), "{output:?}");
        for part in
            ["has 1 of the 3", "ben is not restored: the cluster's", "cy is not restored: another"]
        {
            assert!(said.contains(part), "{said}");
        }
        [&lost, &thief].iter().for_each(|it| it.fails(&["status"], 3, "revoked"));
        ana.ok(&["status"]);
    }
}
