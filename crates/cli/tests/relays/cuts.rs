//! A command's exit code is true wherever its connection is cut.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Output;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::{fs, thread};

use serde_json::Value;

use crate::clerks::appoint;
use crate::fleet::{Fleet, eventually};
use crate::member::{Member, text};

/// A relay behind a proxy, which passes on all that devices say. Once a device has written so many
/// times on a connection, it hears no more there.
struct Scene {
    fleet: Fleet,
    deaf_after: Arc<AtomicUsize>,
}

impl Scene {
    fn new() -> Self {
        let mut fleet = Fleet::init(1, "");
        let config = fs::read_to_string(fleet.path(0, "relay.toml")).unwrap();
        fs::write(fleet.path(0, "relay.toml"), config.replace(":7400", ":7410")).unwrap();
        fleet.launch(0);
        fleet.await_ready(0);
        let (proxy, relay) = (TcpListener::bind(fleet.address(0)).unwrap(), fleet.address(1));
        let deaf_after = Arc::new(AtomicUsize::new(usize::MAX));
        let limit = deaf_after.clone();
        thread::spawn(move || {
            for device in proxy.incoming().flatten() {
                let Ok(relay) = TcpStream::connect(&relay) else { continue };
                let (writes, limit) = (Arc::new(AtomicUsize::new(0)), limit.load(SeqCst));
                let counted = writes.clone();
                pour(&device, &relay, move || counted.fetch_add(1, SeqCst) < usize::MAX);
                pour(&relay, &device, move || writes.load(SeqCst) < limit);
            }
        });
        Self { fleet, deaf_after }
    }

    /// Has `attempt` run a command with each cut in turn, until it succeeds. It returns the command's
    /// output, and whether its work has been done.
    fn sweep(
        &self,
        mut attempt: impl FnMut(&str, &dyn Fn(&Member, &[&str]) -> Output) -> (Output, bool),
    ) {
        for writes in 1.. {
            let run = |member: &Member, args: &[&str]| {
                self.deaf_after.store(writes, SeqCst);
                let output = member.command(args).arg("--timeout=1s").output().unwrap();
                self.deaf_after.store(usize::MAX, SeqCst);
                output
            };
            match attempt(&format!("p{writes}"), &run) {
                (output, true) if output.status.success() => return,
                (output, false) if output.status.code() == Some(5) => {}
                (output, _) => assert_eq!(output.status.code(), Some(8), "{writes}: {output:?}"),
            }
            assert!(writes < 100, "it never succeeds");
        }
    }
}

fn pour(from: &TcpStream, to: &TcpStream, passes: impl Fn() -> bool + Send + 'static) {
    let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
    drop(to.set_nodelay(true));
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            if passes() && to.write_all(&buffer[..length]).is_err() {
                break;
            }
        }
        drop(to.shutdown(Shutdown::Write));
    });
}

fn clerk(hr: &Member, key: &str, args: &[&str]) -> Value {
    hr.ok(&[&["clerk", key], args].concat()).remove(0)
}

#[test]
fn a_cut_invitation_is_not_denied_and_can_be_repeated() {
    let scene = Scene::new();
    let fleet = &scene.fleet;
    let (hr, key) = (Member::enrol(fleet, "hr", 0), appoint(fleet, "all", &["--prefix="]));
    scene.sweep(|name, run| {
        let output = run(&hr, &["clerk", &key, "invite", name]);
        let exists =
            hr.command(&["clerk", &key, "person", name]).output().unwrap().status.success();
        if !output.status.success() {
            let repeat = || hr.command(&["clerk", &key, "invite", name]).output().unwrap();
            // The first may only now reach the log.
            eventually("a code", || repeat().status.success().then_some(()));
        }
        hr.fails(&["clerk", &key, "invite", name], 2, "is taken");
        (output, exists)
    });
}

#[test]
fn a_cut_recovery_code_is_not_denied() {
    let scene = Scene::new();
    let fleet = &scene.fleet;
    let (hr, key) = (Member::enrol(fleet, "hr", 0), appoint(fleet, "all", &["--prefix="]));
    scene.sweep(|name, run| {
        Member::enrol(fleet, name, 0);
        let kept = clerk(&hr, &key, &["invite", name, "--recovery"]);
        let output = run(&hr, &["clerk", &key, "invite", name, "--recovery"]);
        let open = clerk(&hr, &key, &["person", name]);
        (output, open["invitations"][0]["invitation"] != kept["invitation"])
    });
}

#[test]
fn a_cut_revocation_is_not_denied() {
    let scene = Scene::new();
    let fleet = &scene.fleet;
    let (hr, key) = (Member::enrol(fleet, "hr", 0), appoint(fleet, "all", &["--prefix="]));
    scene.sweep(|name, run| {
        let status = Member::enrol(fleet, name, 0).ok(&["status"]);
        let output = run(&hr, &["clerk", &key, "revoke", name, text(&status[0]["device"])]);
        (output, clerk(&hr, &key, &["person", name])["devices"][0].is_null())
    });
}

#[test]
fn a_cut_enrolment_is_not_denied_and_can_be_repeated() {
    let scene = Scene::new();
    let fleet = &scene.fleet;
    scene.sweep(|name, run| {
        let (member, code) = (Member::at(fleet, name), fleet.invite(&[name]).to_code());
        let output = run(&member, &["enrol", &code]);
        let is_enrolled = fleet.admin(&["person", name]).contains("devices: 1");
        member.ok(&["enrol", &code]);
        (output, is_enrolled)
    });
}
