//! What a backup or a link carries of conversations that have ended, and under a storage limit.

use serde_json::json;

use crate::backlogs::fill;
use crate::earlier::{back_up, link, reads, reads_in, restore};
use crate::fleet::{Fleet, eventually};
use crate::member::{Member, said, text};

fn recover(fleet: &Fleet, person: &str) -> Member {
    let (new, code) = (Member::at(fleet, "new"), fleet.hawser(&["invite", person, "--recovery"]));
    new.ok(&["enrol", String::from_utf8(code.stdout).unwrap().trim()]);
    new
}

/// Bugs XF1, KA2 and XF2.
#[test]
fn conversations_that_have_ended_can_be_read_on_the_next_phone_and_on_the_one_after() {
    let fleet = Fleet::start(1, "");
    let [ada, bram] = ["ada", "bram"].map(|it| Member::enrol(&fleet, it, 0));
    let [plan, export] = ["plan.txt", "export"].map(|it| fleet.dir.path().join(it));
    std::fs::write(&plan, "berths").unwrap();
    bram.ok(&["create", "Quay", "ada"]);
    bram.ok(&["attach", "Quay", plan.to_str().unwrap(), "Berth 4"]);
    bram.ok(&["send", "@ada", "threat"]);
    ada.ok(&["create", "Notes"]);
    ada.ok(&["send", "Notes", "locker 1234"]);
    ada.ok(&["accept", &bram.id("Quay")]);
    bram.ok(&["remove", "Quay", "ada"]);
    bram.ok(&["leave", "@ada"]);
    let file = back_up(&ada, 3);

    let new = recover(&fleet, "ada");
    assert_eq!(restore(&new, &file).0, json!({ "added": 3, "left_out": 0 }));
    let next = link(&fleet, &new, "next");
    for phone in [&new, &next] {
        let listed =
            eventually("all three", || Some(phone.ok(&["groups"])).filter(|it| it.len() == 3));
        assert_eq!(
            Vec::from_iter(listed.iter().map(|it| text(&it["name"]))),
            ["bram", "Notes", "Quay"]
        );
        let keys = |it: &serde_json::Value| Vec::from_iter(it.as_object().unwrap().keys().cloned());
        assert_eq!(keys(&listed[0]), keys(&bram.ok(&["groups"])[0]));
        assert_eq!(said(&phone.ok(&["read", "@bram"])), ["bram: threat"]);
        assert_eq!([reads(phone), reads_in(phone, "Notes")], [["Berth 4"], ["locker 1234"]]);
    }
    assert_eq!(new.ok(&["export", "Notes", export.to_str().unwrap()])[0]["messages"], 1);
    new.fails(&["send", "Quay", "hello"], 2, "only that conversation's earlier messages");
    let record = new.ok(&["search", "Quay"])[0]["record"].to_string();
    let saved = new.command(&["save", "Quay", &record]).output().unwrap();
    assert!(String::from_utf8_lossy(&saved.stderr).contains("cannot fetch its files"), "{saved:?}");

    bram.ok(&["add", "Quay", "ada"]);
    bram.ok(&["send", "Quay", "welcome back"]);
    assert_eq!(reads(&new), ["Berth 4", "welcome back"]);
    assert_eq!(new.ok(&["groups"]).len(), 3);
}

/// Bug KA1.
#[test]
fn a_restarted_groups_old_history_is_in_backups_and_links() {
    let mut fleet = Fleet::start(1, "");
    let [ana, _] = ["ana", "ben"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["create", "Dock", "ben"]);
    let old = ana.id("Dock");
    ana.ok(&["send", "Dock", "before"]);
    fleet.admin(&["backup", "people"]);
    crate::backups::lose_and_restore(&mut fleet, "people");
    ana.ok(&["restart", "Dock"]);
    ana.ok(&["send", "Dock", "after"]);
    let (file, linked) = (back_up(&ana, 2), link(&fleet, &ana, "linked"));
    eventually("both groups", || (linked.ok(&["groups"]).len() == 2).then_some(()));
    assert_eq!(reads_in(&linked, &old), ["before"]);
    let new = recover(&fleet, "ana");
    assert_eq!(restore(&new, &file).0, json!({ "added": 2, "left_out": 0 }));
    assert_eq!(reads_in(&new, &old), ["before"]);
}

/// Bug XU3.
#[test]
fn a_restore_counts_what_the_limit_keeps_out_and_takes_it_once_that_is_lifted() {
    let fleet = Fleet::start(1, "[limits]\nrequests_per_s = 999999\nrequest_kib_per_s = 999999");
    let [ada, bram] = ["ada", "bram"].map(|it| Member::enrol(&fleet, it, 0));
    ada.ok(&["create", "Quay", "bram"]);
    fill(&bram, "Quay", 600, 4000);
    let (file, new) = (back_up(&ada, 600), recover(&fleet, "ada"));
    new.ok(&["storage", "--limit=1MB"]);
    let ((counts, told), kept) = (restore(&new, &file), reads(&new).len());
    assert_eq!(counts, json!({ "added": kept, "left_out": 600 - kept }));
    assert!(kept < 300 && told.contains("of \"Quay\", as this device is at its storage limit"));
    new.ok(&["storage", "--limit=none"]);
    assert_eq!(restore(&new, &file).0, json!({ "added": 600 - kept, "left_out": 0 }));
    assert_eq!(reads(&new).len(), 600);
}
