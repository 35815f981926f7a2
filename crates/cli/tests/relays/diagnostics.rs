//! What a relay tells its operator: that it is true, and that telling it costs no service.

use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::process::Command;

use hawser_relay::admin::{Operator, Order};
use hawser_relay::federation::Directory;
use rcgen::{CertificateParams, KeyPair, date_time_ymd};

use crate::fleet::{Fleet, eventually};
use crate::member::Member;

const WEB: &str = "[web]\ncertificate = \"public.crt\"\nkey = \"public.key\"\n";

/// Starts a relay whose standard error is a full pipe, which lasts as long as the result.
fn launch_unread(fleet: &mut Fleet, node: usize) -> fs::File {
    let path = fleet.path(node, "pipe");
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let flags = rustix::fs::OFlags::NONBLOCK.bits() as i32;
    let mut pipe =
        fs::File::options().read(true).write(true).custom_flags(flags).open(&path).unwrap();
    while pipe.write(b"\n").is_ok() {}
    fleet.launch_after(node, &format!("exec 2>{path:?}"));
    pipe
}

#[test]
fn relays_whose_logs_nobody_reads_start_serve_fail_over_and_stop() {
    let mut fleet = Fleet::init(3, "");
    let _pipes = [0, 1, 2].map(|node| launch_unread(&mut fleet, node));
    (0..3).for_each(|node| fleet.await_ready(node));
    let ada = Member::enrol(&fleet, "ada", 0);
    ada.ok(&["create", "Quay"]);
    fleet.end(0, "KILL");
    ada.ok(&["send", "Quay", "hello"]);
    assert!(fleet.end(1, "TERM").success());
}

#[test]
fn a_relay_that_fails_exits_though_nobody_reads_why() {
    let mut fleet = Fleet::init(1, "");
    fs::remove_file(fleet.path(0, "node.key")).unwrap();
    let _pipe = launch_unread(&mut fleet, 0);
    assert_eq!(fleet.end(0, "0").code(), Some(1));
}

/// Gives n0 a certificate for browsers that is valid between these days, counted from now.
fn certify(fleet: &Fleet, host: &str, days: [i64; 2]) {
    let now_s = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let since = |day: i64| std::time::Duration::from_secs(now_s.strict_add_signed(day * 86_400));
    let mut params = CertificateParams::new([host.into()]).unwrap();
    [params.not_before, params.not_after] = days.map(|day| date_time_ymd(1970, 1, 1) + since(day));
    let key = KeyPair::generate().unwrap();
    fs::write(fleet.path(0, "public.crt"), params.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(fleet.path(0, "public.key"), key.serialize_pem()).unwrap();
}

/// Whether `relay --check` passes, and what it complains of.
fn check(fleet: &Fleet) -> (bool, String) {
    let output = fleet.hawser(&["relay", "--check", "--config=nodes/n0/relay.toml"]);
    (output.status.success(), String::from_utf8(output.stderr).unwrap())
}

#[test]
fn the_check_status_and_metrics_tell_of_a_certificate_that_browsers_refuse() {
    let mut fleet = Fleet::init(1, WEB);
    for path in [fleet.dir.path().join("federation.toml"), fleet.path(0, "federation.toml")] {
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, text.replace(&fleet.address(0), "localhost:7400")).unwrap();
    }
    certify(&fleet, "localhost", [-1, 60]);
    fleet = fleet.launched();
    assert_eq!(check(&fleet), (true, String::new()));
    assert_eq!(fleet.metric(0, "web_certificate_unusable"), 0);
    assert!(fleet.metric(0, "web_certificate_expiry_timestamp_seconds") > 0);

    for (host, days, unusable, warning) in [
        ("localhost", [-90, -1], 1, "(`web.certificate`) has expired"),
        ("localhost", [-85, 5], 0, "(`web.certificate`) expires in"),
        ("localhost", [1, 90], 1, "is not valid yet"),
        ("other.example", [-1, 60], 1, "is not for localhost"),
    ] {
        certify(&fleet, host, days);
        let (starts, said) = check(&fleet);
        assert!(starts && said.contains(warning), "{said}");
        fleet.signal(0, "HUP");
        eventually(warning, || {
            let said = String::from_utf8(fleet.hawser(&["admin", "status"]).stderr).unwrap();
            said.contains(warning).then_some(())
        });
        assert_eq!(fleet.metric(0, "web_certificate_unusable"), unusable, "{warning}");
    }
}

/// Bug S10.
#[test]
fn the_certificate_for_browsers_is_judged_by_the_address_that_devices_are_told() {
    let fleet = Fleet::init(1, WEB);
    certify(&fleet, "quay.example", [-1, 60]);
    let fleet = fleet.launched();
    assert_eq!(fleet.metric(0, "web_certificate_unusable"), 1);
    let directory = Directory::open(fleet.dir.path()).unwrap();
    let (operator, node) = (Operator::load(&directory).unwrap(), &directory.federation.nodes[0]);
    let mut moved = node.clone();
    moved.address = "quay.example:7400".into();
    let order = Order::Move(moved);
    eventually("the move", || operator.order::<bool>(node, &order).unwrap().then_some(()));
    assert_eq!(fleet.metric(0, "web_certificate_unusable"), 0);
}

#[test]
fn the_check_names_the_file_and_the_mistake() {
    let fleet = Fleet::init(1, &format!("{WEB}root = \"site\"\n"));
    fs::create_dir_all(fleet.path(0, "site/dist")).unwrap();
    certify(&fleet, "localhost", [-1, 60]);
    let (starts, said) = check(&fleet);
    assert!(starts && said.contains("no index.html") && said.contains("never shown"), "{said}");

    for (from, to, complaint) in [
        ("public.key", "public.crt", "public.crt: not a certificate in PEM"),
        ("public.crt", "public.key", "public.key: not an unencrypted private key in PEM"),
        ("node.key", "public.key", "public.key: not the key of the first certificate in"),
        ("public.crt", "node.crt", "node.key: not the key of the first certificate in"),
    ] {
        certify(&fleet, "localhost", [-1, 60]);
        fs::copy(fleet.path(0, from), fleet.path(0, to)).unwrap();
        let (starts, said) = check(&fleet);
        assert!(!starts && said.contains(complaint), "{said}");
    }
    for (days, complaint) in [
        ([-9, -1], "node.crt: it has expired"),
        ([1, 9], "node.crt: it is not valid yet"),
        ([-1, 9], "node.crt: not this federation's"),
    ] {
        certify(&fleet, "n0", days);
        fs::rename(fleet.path(0, "public.crt"), fleet.path(0, "node.crt")).unwrap();
        fs::rename(fleet.path(0, "public.key"), fleet.path(0, "node.key")).unwrap();
        let (starts, said) = check(&fleet);
        assert!(!starts && said.contains(complaint), "{said}");
    }
}

/// systemd sets these folders' modes at every start, to 0755 unless it is told otherwise.
#[test]
fn the_unit_keeps_its_folders_private() {
    let unit = include_str!("../../../../deploy/hawser.service");
    let folders = Vec::from_iter(unit.lines().filter_map(|it| it.strip_suffix("Directory=hawser")));
    assert_eq!(folders, ["State", "Runtime"]);
    for folder in folders {
        assert!(unit.contains(&format!("\n{folder}DirectoryMode=0700\n")), "{folder}");
    }
}

#[test]
fn the_unit_keeps_the_relays_memory_off_the_disk_and_outlasts_an_early_reload() {
    let unit = Vec::from_iter(include_str!("../../../../deploy/hawser.service").lines());
    for setting in ["MemorySwapMax=0", "LimitCORE=0", "RestartForceExitStatus=SIGHUP"] {
        assert!(unit.contains(&setting), "{setting}");
    }
}

#[test]
fn the_program_and_its_relays_give_the_changelogs_latest_version() {
    let changelog = include_str!("../../../../CHANGELOG.md");
    let latest =
        changelog.lines().find_map(|it| it.strip_prefix("## ")?.split(' ').next()).unwrap();
    let fleet = Fleet::start(1, "");
    assert_eq!(fleet.hawser(&["--version"]).stdout, format!("hawser {latest}\n").as_bytes());
    assert_eq!(fleet.status(0)["version"], latest);
}
