//! `hawser start`, from an installation outside the checkout.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};

use serde_json::Value;
use tempfile::TempDir;

use crate::fleet::{Fleet, HAWSER, eventually};
use crate::member::text;

struct Installation {
    dir: TempDir,
    port: u16,
    environment: Vec<(&'static str, PathBuf)>,
}

/// A running `hawser start`, and what it said. Dropping it is `kill -9`.
struct Started(Child, Value);

impl Drop for Started {
    fn drop(&mut self) {
        drop((self.0.kill(), self.0.wait()));
    }
}

impl Installation {
    /// The ports are below those that the kernel gives out, and no other test has them on 127.0.0.1.
    fn new(port: u16) -> Self {
        let dir = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        fs::create_dir(dir.path().join("bin")).unwrap();
        fs::hard_link(HAWSER, dir.path().join("bin/hawser")).unwrap();
        Self { dir, port, environment: Vec::new() }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(self.path("bin/hawser"));
        command.args(args).env_clear().env("HOME", self.dir.path()).current_dir(&self.dir);
        command.envs(self.environment.iter().cloned());
        command
    }

    fn run(&self, args: &[&str]) -> Output {
        self.command(args).output().unwrap()
    }

    fn ok(&self, args: &[&str]) -> String {
        let output = self.run(args);
        assert!(output.status.success(), "{args:?}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    fn start(&self) -> Started {
        let mut command = self.command(&["start", "quay", "--json", "--port"]);
        let mut child = command.arg(self.port.to_string()).stdout(Stdio::piped()).spawn().unwrap();
        let mut line = String::new();
        BufReader::new(child.stdout.take().unwrap()).read_line(&mut line).unwrap();
        Started(child, serde_json::from_str(&line).unwrap())
    }

    fn get(&self, port: u16, path: &str) -> String {
        let (mut socket, mut page) =
            (TcpStream::connect(("127.0.0.1", port)).unwrap(), String::new());
        write!(socket, "GET {path} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n").unwrap();
        socket.read_to_string(&mut page).unwrap();
        page
    }
}

#[test]
fn one_command_starts_a_federation_with_the_app_that_is_installed_beside_it() {
    let hawser = Installation::new(7610);
    fs::create_dir_all(hawser.path("share/hawser/web")).unwrap();
    fs::write(hawser.path("share/hawser/web/index.html"), "the app").unwrap();
    let started = hawser.start();
    assert!(text(&started.1["link"]).starts_with("http://127.0.0.1:7610/#"));
    assert!(hawser.get(7610, "/").ends_with("the app"));
    hawser.ok(&["enrol", text(&started.1["code"])]);

    let version = env!("CARGO_PKG_VERSION");
    assert!(hawser.ok(&["admin", "status", "--federation", "quay"]).contains(version));
    let sample = format!("hawser_build_info{{version=\"{version}\"}} 1\n");
    assert!(hawser.get(7612, "/metrics").contains(&sample));
}

#[test]
fn it_starts_again_with_its_messages_and_invites_only_somebody_who_has_not_enrolled() {
    let hawser = Installation::new(7620);
    drop(hawser.start());
    let started = hawser.start();
    assert_eq!(started.1["link"], Value::Null, "there is no app");
    hawser.ok(&["enrol", text(&started.1["code"])]);
    hawser.ok(&["create", "Notes"]);
    hawser.ok(&["send", "Notes", "Berth 4"]);
    drop(started);

    let started = hawser.start();
    assert_eq!(started.1["code"], Value::Null);
    hawser.ok(&["send", "Notes", "Berth 5"]);
    let read = hawser.ok(&["read", "Notes"]);
    assert!(read.contains("Berth 4") && read.contains("Berth 5"), "{read}");
}

/// Bug XO4.
#[test]
fn it_invites_nobody_while_a_restore_is_awaited() {
    let hawser = Installation::new(7650);
    let started = hawser.start();
    hawser.ok(&["enrol", text(&started.1["code"])]);
    hawser.ok(&["admin", "backup", "people", "--federation", "quay"]);
    drop(started);
    let data = hawser.path("quay/nodes/relay/data");
    fs::remove_dir_all(&data).and_then(|()| fs::create_dir(&data)).unwrap();
    ["may-found", "await-restore"].iter().for_each(|it| fs::write(data.join(it), "").unwrap());

    let mut command = hawser.command(&["start", "quay", "--json"]);
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut started = Started(child, Value::Null);
    let mut told = BufReader::new(started.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    let mut greeting = BufReader::new(started.0.stdout.take().unwrap()).lines();
    // It has decided what to do once it has said either.
    let (sender, said) = std::sync::mpsc::channel();
    let also = sender.clone();
    std::thread::spawn(move || told.try_for_each(|it| sender.send(it)));
    std::thread::spawn(move || also.send(greeting.next().unwrap().unwrap()));
    let first = said.recv().unwrap();
    assert!(first.contains("waiting for a restore"), "{first}");
    hawser.ok(&["admin", "restore", "people", "--federation", "quay"]);
    let greeting = said.iter().find_map(|it| serde_json::from_str::<Value>(&it).ok()).unwrap();
    assert_eq!(greeting["code"], Value::Null);
    hawser.ok(&["status"]);
}

/// Bug CS1.
#[test]
fn after_a_night_or_a_month_it_dates_messages_truly_and_links_devices() {
    let (clock, mut hawser) = (Fleet::init(1, "").with_wrong_clock(), Installation::new(7640));
    hawser.environment.clone_from(&clock.environment);
    let mut started = hawser.start();
    hawser.ok(&["enrol", text(&started.1["code"])]);
    hawser.ok(&["create", "Notes"]);
    for (days, home) in [(0.5, "tablet"), (31.0, "laptop")] {
        drop(started);
        clock.skip_to(days);
        let morning_ms = jiff::Timestamp::now().as_millisecond() + (days * 86_400e3) as i64;
        started = hawser.start();
        hawser.ok(&["send", "Notes", "Good morning"]);
        let last = |args: &[&str]| {
            serde_json::from_str::<Value>(hawser.ok(args).lines().last().unwrap()).unwrap()
        };
        let read = last(&["read", "Notes", "--json"]);
        assert!(read["time_ms"].as_i64() >= Some(morning_ms), "{read}");
        let link = last(&["devices", "link", "--no-wait", "--json"]);
        hawser.ok(&["--home", home, "enrol", text(&link["code"])]);
    }
}

/// Bugs XU8 and ZH4. The wall clock leaps while it runs, as when its virtual machine has slept.
#[test]
fn it_keeps_to_its_machines_clock_unless_that_leaps_by_days() {
    let (clock, mut hawser) = (Fleet::init(1, "").with_wrong_clock(), Installation::new(7660));
    hawser.environment.clone_from(&clock.environment);
    let started = hawser.start();
    hawser.ok(&["enrol", text(&started.1["code"])]);
    let shows = |name: &str, at_least_ms: i64| {
        let page = hawser.get(7662, "/status");
        let status: Value = serde_json::from_str(page.split_once("\r\n\r\n")?.1).ok()?;
        (status[name].as_i64()? >= at_least_ms).then_some(())
    };
    let began_ms = jiff::Timestamp::now().as_millisecond();
    for hours in [1, 2, 3, 12] {
        clock.skip_to(hours as f64 / 24.0);
        eventually("the time", || shows("time_ms", began_ms + hours * 3_600_000));
    }
    clock.skip_to(100.0);
    eventually("the doubt", || shows("unconfirmed_leap_ms", 99 * 86_400_000));
    // A longer stop is believed, but not one that would end the device's term.
    drop(started);
    clock.skip_to(800.0);
    let _started = hawser.start();
    eventually("the doubt", || shows("unconfirmed_leap_ms", 799 * 86_400_000));
    clock.skip_to(0.5);
    hawser.ok(&["create", "Notes"]);
}

/// Bug VR8.
#[test]
fn leaps_that_come_one_after_another_count_together() {
    let (clock, mut hawser) = (Fleet::init(1, "").with_wrong_clock(), Installation::new(7780));
    hawser.environment.clone_from(&clock.environment);
    let started = hawser.start();
    let days = |name: &str| {
        let page = hawser.get(7782, "/status");
        let status: Value = serde_json::from_str(page.split_once("\r\n\r\n")?.1).ok()?;
        Some((status[name].as_f64()? / 86_400e3).round())
    };
    let today = eventually("the time", || days("time_ms"));
    clock.skip_to(2.0);
    eventually("the first leap", || days("time_ms").filter(|it| *it >= today + 2.0));
    clock.skip_to(4.0);
    eventually("the doubt", || days("unconfirmed_leap_ms").filter(|it| *it == 2.0));
    hawser.ok(&["enrol", text(&started.1["code"])]);
    assert_eq!(days("unconfirmed_leap_ms"), Some(2.0));
}

#[test]
fn a_start_that_cannot_work_says_why_and_makes_nothing() {
    let hawser = Installation::new(7630);
    let _taken = TcpListener::bind("127.0.0.1:7631").unwrap();
    for (args, why) in [
        (&["quay", "--port=7630"][..], "cannot listen on port 7631"),
        (&["quay", "--web-app=bin"], "no index.html"),
        (&["quay", "--person= "], "--person"),
        (&["bin"], "has other files"),
    ] {
        let output = hawser.run(&[&["start"], args].concat());
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(why), "{args:?}: {output:?}");
        assert!(!Path::exists(&hawser.path("quay")) && !hawser.path("bin/nodes").exists());
    }
}
