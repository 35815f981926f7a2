//! Bugs SD4 and HD2: an upgrade needs room for the history that it holds.

use std::fs;

use super::fixture;
use crate::fleet::{Fleet, eventually};
use crate::member::Member;

/// Gives the first relay a reserve that is larger than any disk, and these further settings.
fn leave_no_room(fleet: &Fleet, settings: &str) {
    let config = fs::read_to_string(fleet.path(0, "relay.toml")).unwrap();
    let disk = format!("reserve_mib = {}\n{settings}", u32::MAX);
    fs::write(fleet.path(0, "relay.toml"), config.replace("reserve_mib = 6", &disk)).unwrap();
}

fn check(fleet: &Fleet) -> Result<(), String> {
    let config = format!("--config={}", fleet.path(0, "relay.toml").display());
    let output = Member::at(fleet, "operator").plain(&["relay", "--check", &config]).output();
    let output = output.unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

#[test]
fn a_disk_without_room_for_the_held_history_is_left_as_it_is_unless_the_operator_accepts_that() {
    for name in ["0.1.0/federation", "414cbc76/federation"] {
        let mut fleet = fixture(name, 10);
        let formats = fleet.path(0, "data/formats");
        let before = fs::read(&formats).ok();
        leave_no_room(&fleet, "");
        assert!(check(&fleet).unwrap_err().contains("disk.upgrade_without_room"));
        fleet.launch(0);
        assert!(!eventually("the refusal", || fleet.exit(0)).success());
        assert_eq!(fs::read(&formats).ok(), before);

        let mut fleet = fixture(name, 10);
        leave_no_room(&fleet, "upgrade_without_room = true");
        assert_eq!(check(&fleet), Ok(()));
        fleet.launch(0);
        eventually("the relay", || fleet.get(0, "/healthz"));
        fleet.end(0, "KILL");
        // Once it is upgraded, a full disk does not keep a relay from starting.
        let config = fs::read_to_string(fleet.path(0, "relay.toml")).unwrap();
        let config = config.replace("upgrade_without_room = true", "");
        fs::write(fleet.path(0, "relay.toml"), config).unwrap();
        assert_eq!(check(&fleet), Ok(()));
    }
}
