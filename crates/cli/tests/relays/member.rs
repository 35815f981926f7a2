//! A person at the command line. Every call is a `hawser` process of its own.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;

use serde_json::Value;

use crate::fleet::{Fleet, HAWSER, TIMEOUT, eventually};

pub(crate) struct Member {
    pub(crate) home: PathBuf,
    key_file: PathBuf,
    environment: Vec<(&'static str, PathBuf)>,
}

impl Member {
    /// A directory with no device in it yet.
    pub(crate) fn at(fleet: &Fleet, name: &str) -> Self {
        let dir = fleet.dir.path();
        Self {
            home: dir.join("homes").join(name),
            key_file: dir.join("key"),
            environment: fleet.environment.clone(),
        }
    }

    pub(crate) fn enrol(fleet: &Fleet, person: &str, region: usize) -> Self {
        let member = Self::at(fleet, person);
        member.ok(&["enrol", &fleet.invite(&[person]).to_code(), &format!("--region=r{region}")]);
        member
    }

    pub(crate) fn command(&self, args: &[&str]) -> Command {
        self.plain(&[&["--json"], args].concat())
    }

    /// A command that prints for a person.
    pub(crate) fn plain(&self, args: &[&str]) -> Command {
        let mut command = Command::new(HAWSER);
        command.args(args).env_clear().stdin(Stdio::null());
        command.env("HAWSER_HOME", &self.home).env("HAWSER_KEY_FILE", &self.key_file);
        command.envs(self.environment.clone());
        command.env("HAWSER_TIMEOUT", format!("{}s", TIMEOUT.as_secs()));
        command
    }

    /// What a command that must succeed prints.
    #[track_caller]
    pub(crate) fn ok(&self, args: &[&str]) -> Vec<Value> {
        let output = self.command(args).output().unwrap();
        assert!(output.status.success(), "{args:?}: {output:?}");
        let parse =
            |line: Result<String, _>| serde_json::from_str::<Value>(&line.unwrap()).unwrap();
        let printed = Vec::from_iter(output.stdout.lines().map(parse));
        if let (["create", name, ..], [made, ..]) = (args, &printed[..]) {
            std::fs::write(self.id_file(name), text(&made["group"])).unwrap();
        }
        printed
    }

    /// The id of the last group that anybody made with this name, as if its founder had passed it on.
    /// A name picks no request to write in.
    #[track_caller]
    pub(crate) fn id(&self, name: &str) -> String {
        std::fs::read_to_string(self.id_file(name)).unwrap()
    }

    fn id_file(&self, name: &str) -> PathBuf {
        let digest = hawser_mls::hash(&[name.as_bytes()]);
        self.key_file.with_file_name(format!("group-{}", hex::encode(&digest[..8])))
    }

    #[track_caller]
    pub(crate) fn fails(&self, args: &[&str], code: i32, saying: &str) {
        let output = self.command(args).output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{args:?}: {output:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains(saying), "{args:?}: {output:?}");
    }

    pub(crate) fn spawn(&self, args: &[&str]) -> Running {
        let mut command = self.command(args);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (stdout, (sender, lines)) = (child.stdout.take().unwrap(), mpsc::channel());
        let printed = BufReader::new(stdout).lines().map_while(Result::ok);
        std::thread::spawn(move || {
            printed
                .into_iter()
                .try_for_each(|line| sender.send(serde_json::from_str(&line).unwrap()).ok())
        });
        Running { child, lines }
    }

    /// The whole timeline of a group, which must show nothing amiss.
    #[track_caller]
    pub(crate) fn timeline(&self, group: &str) -> Vec<Value> {
        let entries = self.ok(&["read", group, "--all"]);
        let amiss = |entry: &&Value| {
            ["gap", "alarm", "undecryptable"].map(Value::from).contains(&entry["kind"])
        };
        assert_eq!(entries.iter().find(amiss), None);
        entries
    }

    /// Waits for as many messages as are expected, which must then be just those.
    #[track_caller]
    pub(crate) fn expect(&self, group: &str, expected: &[impl AsRef<str>]) {
        let expected: Vec<_> = expected.iter().map(AsRef::as_ref).collect();
        let heard = || Some(said(&self.timeline(group))).filter(|all| all.len() >= expected.len());
        assert_eq!(eventually("the messages", heard), expected);
    }

    /// Waits until `hawser show` has this value under this key.
    #[track_caller]
    pub(crate) fn sees(&self, group: &str, key: &str, value: impl Into<Value>) {
        let value = value.into();
        eventually(key, || (self.ok(&["show", group])[0][key] == value).then_some(()));
    }
}

/// The messages among entries, each as `person: text`.
pub(crate) fn said(entries: &[Value]) -> Vec<String> {
    let line =
        |entry: &Value| format!("{}: {}", text(&entry["sender"]["person"]), text(&entry["text"]));
    entries.iter().filter(|entry| entry["kind"] == "message").map(line).collect()
}

#[track_caller]
pub(crate) fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

/// A command that is still running. Dropping it is `kill -9`.
pub(crate) struct Running {
    pub(crate) child: Child,
    lines: mpsc::Receiver<Value>,
}

impl Running {
    #[track_caller]
    pub(crate) fn next(&self) -> Value {
        self.lines.recv_timeout(TIMEOUT).expect("another line")
    }

    #[track_caller]
    pub(crate) fn next_messages(&self, count: usize) -> Vec<String> {
        std::iter::repeat_with(|| self.next())
            .flat_map(|entry| said(&[entry]))
            .take(count)
            .collect()
    }

    /// Kills it, and returns the rest of what it had printed.
    pub(crate) fn kill(mut self) -> Vec<Value> {
        self.child.kill().unwrap();
        self.lines.iter().collect()
    }

    #[track_caller]
    pub(crate) fn succeeds(mut self) {
        drop(self.child.stdin.take());
        assert!(self.child.wait().unwrap().success());
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        drop((self.child.kill(), self.child.wait()));
    }
}
