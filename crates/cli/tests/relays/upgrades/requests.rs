//! Requests, declines and seats that were half done at an upgrade.
//!
//! `fixtures/write-requests` wrote them, and shows what each person did.

use std::collections::BTreeSet;

use super::{fixture, read};
use crate::fleet::{Fleet, eventually};
use crate::member::{Member, text};

fn half_done() -> Fleet {
    fixture("f1688e7b/requests", 10).launched()
}

fn id(fleet: &Fleet, name: &str) -> String {
    read(fleet, &format!("groups/{name}")).trim().into()
}

#[test]
fn answers_to_requests_stand_and_queued_ones_are_made() {
    let fleet = half_done();
    let [ada, oscar, piet] = ["ada", "oscar", "piet"].map(|it| Member::at(&fleet, it));
    eventually("the queued decline", || {
        ada.ok(&["status"]);
        let members = piet.ok(&["show", &id(&fleet, "Unwanted")])[0]["members"].to_string();
        (!members.contains("ada")).then_some(())
    });
    let listed =
        |list| BTreeSet::from_iter(ada.ok(&[list]).iter().map(|it| text(&it["name"]).to_owned()));
    assert_eq!(listed("requests"), ["Open".to_owned()].into());
    assert!(listed("groups").contains("Accepted") && !listed("groups").contains("Declined"));
    ada.expect(&id(&fleet, "Open"), &["piet: in Open"]);
    oscar.expect(&id(&fleet, "Accepted"), &["oscar: in Accepted", "ada: queued"]);
}

/// Bug EE4.
#[test]
fn a_blocked_persons_seat_that_had_yet_to_be_left_is_a_request_and_the_block_holds() {
    let fleet = half_done();
    let [bram, mallory] = ["bram", "mallory"].map(|it| Member::at(&fleet, it));
    let yard = id(&fleet, "Yard");
    bram.expect(&yard, &["mallory: in Yard", "cleo: for bram"]);
    assert_eq!(bram.ok(&["requests"])[0]["group"], *yard);
    bram.ok(&["decline", &yard]);
    mallory.fails(&["add", &yard, "bram"], 3, "has blocked you");
}
