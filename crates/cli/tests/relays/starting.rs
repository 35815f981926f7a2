//! `hawser start`, from an installation outside the checkout.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};

use serde_json::Value;
use tempfile::TempDir;

use crate::fleet::HAWSER;
use crate::member::text;

struct Installation {
    dir: TempDir,
    port: u16,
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
        Self { dir, port }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(self.path("bin/hawser"));
        command.args(args).env_clear().env("HOME", self.dir.path()).current_dir(&self.dir);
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
