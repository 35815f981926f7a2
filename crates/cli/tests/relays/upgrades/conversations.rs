//! Settings, keys and read marks that went by group outlast an upgrade.
//!
//! `fixtures/write-conversations` wrote them, and shows what each person did.

use serde_json::{Value, json};

use super::fixture;
use crate::fleet::eventually;
use crate::member::{Member, said};

const FIXTURE: &str = "598afa08/conversations";

#[test]
fn a_direct_conversation_takes_its_latest_settings_and_keeps_its_keys() {
    let fleet = fixture(FIXTURE, 10).launched();
    let ada = Member::at(&fleet, "ada");
    for (person, lifetime_s, muted) in [("bram", json!(3600), true), ("cleo", Value::Null, false)] {
        let name = format!("@{person}");
        ada.ok(&["send", &name, "--once=order", "pay 100"]);
        let group = ada.ok(&["send", &name, "7291"]).remove(0)["group"].clone();
        let read = Member::at(&fleet, person).ok(&["read", "@ada", "--after=0"]);
        assert_eq!(said(&read), ["ada: pay 100", &format!("{person}: again"), "ada: 7291"]);
        assert_eq!(read.iter().find(|it| it["text"] == "7291").unwrap()["lifetime_s"], lifetime_s);
        assert_eq!(
            ada.ok(&["groups"]).iter().find(|it| it["group"] == group).unwrap()["muted"],
            muted
        );
    }
}

#[test]
fn a_read_mark_that_was_on_its_way_arrives_and_later_ones_follow_it() {
    let fleet = fixture(FIXTURE, 10).launched();
    let [ada, laptop] = ["ada", "laptop"].map(|it| Member::at(&fleet, it));
    let has_unread = |count: u64| {
        ada.ok(&["status"]);
        laptop.ok(&["groups"]).into_iter().find(|it| it["name"] == "Quay" && it["unread"] == count)
    };
    eventually("the earlier mark", || has_unread(1));
    assert_eq!(said(&ada.ok(&["read", "Quay", "--new"])), ["bram: read nowhere"]);
    eventually("the later mark", || has_unread(0));
}
