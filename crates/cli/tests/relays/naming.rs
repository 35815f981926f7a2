//! A group's name is resolved as it stands now, and to exactly one group.

use crate::fleet::Fleet;
use crate::member::{Member, said, text};

fn create(member: &Member, args: &[&str]) -> String {
    text(&member.ok(&[&["create"], args].concat())[0]["group"]).into()
}

#[test]
fn a_name_means_the_group_that_has_it_now() {
    let fleet = Fleet::start(1, "");
    let [ana, ben, eve] = ["ana", "ben", "eve"].map(|it| Member::enrol(&fleet, it, 0));
    let old = create(&ana, &["Stewards", "ben", "eve"]);
    ben.ok(&["accept", "Stewards"]);
    ana.ok(&["rename", &old, "Committee"]);
    let new = create(&ana, &["Stewards", "ben"]);
    assert_eq!(ben.ok(&["send", "Stewards", "we strike"])[0]["group"], new);

    create(&eve, &["Stewards", "ben"]);
    ben.fails(&["send", "Stewards", "on Monday"], 2, "fits several groups");
    assert!(said(&eve.timeline(&old)).is_empty());
}

#[test]
#[should_panic(expected = "a stranger has read it")]
fn a_request_is_not_picked_by_its_name_alone() {
    let fleet = Fleet::start(1, "");
    let [ben, mallory] = ["ben", "mallory"].map(|it| Member::enrol(&fleet, it, 0));
    let group = create(&mallory, &["Payroll", "ben"]);
    ben.command(&["send", "Payroll", "wages"]).output().unwrap();
    assert!(said(&mallory.timeline(&group)).is_empty(), "a stranger has read it");
}
