//! Runs the program, and reads what it leaves.

use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use serde_json::Value;
use tempfile::TempDir;

/// Half of its phones use each transport, so that both meet every fault.
pub(crate) fn load() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_hawser-load"));
    command.env("HAWSER_TRANSPORT", "both");
    command
}

/// `path` starts from the top of the repository.
pub(crate) fn workload(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

pub(crate) struct Outcome {
    pub(crate) dir: TempDir,
    output: Output,
}

impl Outcome {
    /// Runs `command` with a new `--out`.
    pub(crate) fn of(command: &mut Command) -> Self {
        let dir = tempfile::tempdir().unwrap();
        command.arg("--out").arg(dir.path());
        Self::in_dir(dir, command)
    }

    /// Runs a command whose `--out` is already `dir`.
    pub(crate) fn in_dir(dir: TempDir, command: &mut Command) -> Self {
        Self { dir, output: command.output().unwrap() }
    }

    pub(crate) fn said(&self) -> String {
        String::from_utf8_lossy(&[&self.output.stderr[..], &self.output.stdout].concat()).into()
    }

    #[track_caller]
    pub(crate) fn exited_with(self, code: i32) -> Self {
        assert_eq!(self.output.status.code(), Some(code), "{}", self.said());
        self
    }

    pub(crate) fn report(&self) -> Value {
        serde_json::from_slice(&std::fs::read(self.dir.path().join("report.json")).unwrap())
            .unwrap()
    }

    /// The number at a JSON pointer into the report.
    pub(crate) fn figure(&self, pointer: &str) -> f64 {
        self.report().pointer(pointer).and_then(Value::as_f64).expect(pointer)
    }
}

impl Drop for Outcome {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("The run's record and the relays' logs are in {}", self.dir.path().display());
        }
    }
}
