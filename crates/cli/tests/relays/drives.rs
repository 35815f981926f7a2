//! The files that commands write for their users, on any drive and however they end.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::fleet::{Fleet, HAWSER, eventually};
use crate::member::Member;

fn admin(fleet: &Fleet, args: &[&str]) -> Command {
    let mut command = Command::new(HAWSER);
    command.arg("admin").args(args).env("HAWSER_FEDERATION", fleet.dir.path());
    command
}

fn names(folder: &Path) -> Vec<String> {
    let entries = fs::read_dir(folder).unwrap();
    let mut names =
        Vec::from_iter(entries.map(|it| it.unwrap().file_name().into_string().unwrap()));
    names.sort();
    names
}

/// Bugs XU4 and XU5.
#[test]
fn a_saved_file_outlasts_a_power_cut_on_a_drive_with_links_or_without() {
    let fleet = Fleet::start(1, "");
    let ada = Member::enrol(&fleet, "ada", 0);
    let (source, shim) = (
        concat!(env!("CARGO_MANIFEST_DIR"), "/tests/relays/drive.c"),
        fleet.dir.path().join("drive.so"),
    );
    let flags = ["-shared", "-fPIC", source, "-o"];
    assert!(Command::new("cc").args(flags).arg(&shim).status().unwrap().success());
    ada.ok(&["create", "Quay"]);
    let record = ada.ok(&["attach", "Quay", source])[0]["record"].to_string();

    for (kind, variables) in [("ext4", &[][..]), ("exfat", &[("NO_LINKS", "yes")])] {
        let drive = fleet.dir.path().join(kind);
        fs::create_dir(&drive).unwrap();
        let mut enrol =
            Member::at(&fleet, kind).command(&["enrol", &fleet.invite(&[kind]).to_code()]);
        enrol.env("HAWSER_KEY_FILE", drive.join("new.key"));
        let commands = [
            (format!("{kind}.key"), admin(&fleet, &["appoint-clerk", kind, "--prefix", kind])),
            ("a.backup".into(), ada.command(&["backup", "a.backup"])),
            ("chat.txt".into(), ada.command(&["export", "Quay", "chat.txt"])),
            ("new.key".into(), enrol),
            ("nightly".into(), admin(&fleet, &["backup", "nightly"])),
            ("saved.c".into(), ada.command(&["save", "Quay", &record, "saved.c"])),
        ];
        let expected = Vec::from_iter(commands[1..].iter().map(|(name, _)| name.clone()));
        for (name, mut command) in commands {
            command.env("LD_PRELOAD", &shim).env("HAWSER_BACKUP_PASSPHRASE", "tide tables for may");
            let output = command.envs(variables.to_vec()).current_dir(&drive).output().unwrap();
            let log = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.success(), "{name} on {kind}: {log}");
            assert!(log.contains(&format!("durable {name}\n")), "{name} on {kind}: {log}");
        }
        assert_eq!(names(&drive), expected);
        assert_eq!(fs::read(drive.join("saved.c")).unwrap(), fs::read(source).unwrap());
    }
}

/// Bug XU11.
#[test]
fn a_backup_that_is_killed_leaves_nothing() {
    let fleet = Fleet::start(1, "");
    let folder = fleet.dir.path().canonicalize().unwrap().join("nightly");
    fs::create_dir(&folder).unwrap();
    fleet.signal(0, "STOP");
    let mut backup = admin(&fleet, &["backup"]).arg(folder.join("monday")).spawn().unwrap();
    eventually("its draft", || {
        let open = fs::read_dir(format!("/proc/{}/fd", backup.id())).unwrap();
        open.flatten().flat_map(|it| fs::read_link(it.path())).find(|it| it.starts_with(&folder))
    });
    backup.kill().and_then(|()| backup.wait()).unwrap();
    assert_eq!(names(&folder), [""; 0]);
}
