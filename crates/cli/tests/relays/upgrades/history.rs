//! Backups, parcels and the amendments of missing messages outlast an upgrade.
//!
//! `fixtures/write-history` wrote them, and shows what each person did.

use serde_json::json;

use super::fixture;
use crate::earlier::{link, reads, reads_in, restore};
use crate::fleet::eventually;
use crate::member::Member;

const FIXTURE: &str = "598afa08/history";
const QUAY: [&str; 3] = ["fresh", "-", "kept"];

#[test]
fn a_backup_is_held_against_the_amendments_that_were_read_before_the_upgrade() {
    let fleet = fixture(FIXTURE, 10);
    let (tablet, file) = (Member::at(&fleet, "tablet"), fleet.dir.path().join("backup"));
    let _fleet = fleet.launched();
    assert_eq!(restore(&tablet, &file).0, json!({ "added": 4, "left_out": 0 }));
    assert_eq!(reads(&tablet), QUAY);
    assert_eq!(reads_in(&tablet, "@bram"), ["private"]);
}

#[test]
fn parcels_that_were_on_their_way_arrive() {
    let fleet = fixture(FIXTURE, 10).launched();
    let laptop = Member::at(&fleet, "laptop");
    eventually("the history", || (reads(&laptop) == QUAY).then_some(()));
    eventually("the rest", || (reads_in(&laptop, "Notes") == ["locker 1234"]).then_some(()));
}

/// Bug KA13.
#[test]
fn a_store_with_no_room_says_what_to_do_and_that_works() {
    let fleet = fixture(FIXTURE, 10).launched();
    let (ada, file) = (Member::at(&fleet, "ada"), fleet.dir.path().join("backup"));
    let (printed, told) = restore(&ada, &file);
    assert!(printed.is_null() && told.contains("Link a new device from this one"), "{told}");
    let new = link(&fleet, &ada, "new");
    assert_eq!(restore(&new, &file).0["left_out"], 0);
    eventually("the history", || (reads(&new) == QUAY).then_some(()));
}
