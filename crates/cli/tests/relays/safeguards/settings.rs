//! Mistakes in a node's settings and surroundings, and what it logs of orders.

use std::fs;

use super::check;
use crate::fleet::{Fleet, eventually};

/// Bug B3. Release 0.1.0 held only the TCP port, and kept no record of its formats.
#[test]
fn a_check_finds_a_udp_port_that_another_program_holds() {
    let mut fleet = Fleet::init(1, "");
    let other = std::net::UdpSocket::bind(fleet.address(0)).unwrap();
    assert_eq!(check(&fleet, "UDP"), (Some(1), true));
    fleet.launch(0);
    assert_eq!(eventually("its exit", || fleet.exit(0)).code(), Some(1));
    assert!(fleet.log(0).contains("UDP"));
    drop(other);
    fleet = fleet.launched();
    assert_eq!(check(&fleet, "UDP"), (Some(0), false));
    fs::remove_file(fleet.path(0, "data/formats")).unwrap();
    assert_eq!(check(&fleet, "UDP"), (Some(1), true));
}

/// Bug U12.
#[test]
fn a_link_to_a_volume_that_is_not_mounted_fails_the_check_and_the_start_by_name() {
    for link in ["data", "data/archive", "data/log"] {
        let mut fleet = Fleet::init(1, "");
        let (link, volume) = (fleet.path(0, link), fleet.dir.path().join("volume"));
        fs::create_dir_all(link.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink(&volume, &link).unwrap();
        let cause = format!("{}, which does not exist", volume.display());
        assert_eq!(check(&fleet, &cause), (Some(1), true));
        fleet.launch(0);
        assert_eq!(eventually("its exit", || fleet.exit(0)).code(), Some(1));
        assert!(fleet.log(0).contains(&cause));
        fs::create_dir(&volume).unwrap();
        assert_eq!(check(&fleet, &cause), (Some(0), false));
    }
}

/// Bug U8.
#[test]
fn a_check_names_a_push_host_that_could_match_nothing() {
    for host in ["push.example:8443", "https://push.example", "*.example.org", ".example.org", ""] {
        let fleet = Fleet::init(1, &format!("[push]\nallow_hosts = [{host:?}]"));
        assert_eq!(check(&fleet, &format!("{host:?}")), (Some(1), true));
    }
    let fleet = Fleet::init(1, "[push]\nallow_hosts = ['Push.example', '127.0.0.1', '[::1]']");
    assert_eq!(check(&fleet, "allow_hosts"), (Some(0), false));
}

/// Bug S7.
#[test]
fn every_invitation_is_logged() {
    let fleet = Fleet::start(1, "");
    for flags in [&[][..], &["--another-device"], &["--recovery"]] {
        let before = fleet.log(0).len();
        assert!(fleet.hawser(&[&["invite", "ana"], flags].concat()).status.success());
        let recovery = format!("recovery={}", flags == ["--recovery"]);
        let is_entry =
            |line: &str| line.contains("to register an invitation") && line.contains(&recovery);
        eventually("the entry", || fleet.log(0)[before..].lines().any(is_entry).then_some(()));
    }
}
