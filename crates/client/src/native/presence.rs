//! What the process that runs the device tells the others: that it is alive, and how it stands.
//!
//! It writes that to a file, sealed and never synced, but only while another process holds a shared
//! lock to say that it is looking. Nothing depends on it but warnings and time limits, so a failure
//! here only makes the holder seem silent.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use hawser_device::Transfer;
use hawser_device::internal::{decode, encode};
use hawser_protocol::GroupId;
use serde::{Deserialize, Serialize};

use super::store::Store;
use super::{Error, State};

const BEAT: Duration = Duration::from_millis(500);
/// After so long without a beat, the device counts as offline.
const SILENCE: Duration = Duration::from_secs(5);
const FILE: &str = "holder.state";

#[derive(Default, Serialize, Deserialize)]
struct Standing {
    relay: Option<String>,
    dial_failures: BTreeMap<String, String>,
    relays_full: bool,
    backlogs: BTreeMap<GroupId, (u64, u64)>,
    transfers: Vec<Transfer>,
}

pub(super) struct Presence {
    path: PathBuf,
    looking: File,
    /// The file as this process last saw it, unless it runs the device, and when that was last renewed.
    seen: Option<Vec<u8>>,
    beat: Instant,
}

impl Presence {
    pub(super) fn new(dir: &Path) -> Result<Self, Error> {
        let looking = File::options().create(true).append(true).open(dir.join("looking.lock"));
        let looking = looking.map_err(Error::file(dir))?;
        Ok(Self { path: dir.join(FILE), looking, seen: None, beat: Instant::now() })
    }

    /// For the process that runs the device.
    pub(super) fn show(&mut self, state: &State, store: &Store) {
        if self.seen.take().is_none() && self.beat.elapsed() < BEAT {
            return;
        }
        self.beat = Instant::now();
        let is_alone = self.looking.try_lock().is_ok();
        drop(self.looking.unlock());
        if !is_alone {
            let State { relay, dial_failures, relays_full, backlogs, transfers, .. } =
                state.clone();
            let standing = Standing { relay, dial_failures, relays_full, backlogs, transfers };
            drop(fs::write(
                &self.path,
                encode(&store.seal().seal(FILE.as_bytes(), &encode(&standing))),
            ));
        }
    }

    /// For any other. What the file held at first may be from a process that has ended.
    pub(super) fn look(&mut self, state: &mut State, store: &Store) {
        drop(self.looking.try_lock_shared());
        let bytes = fs::read(&self.path).unwrap_or_default();
        let earlier = self.seen.replace(bytes.clone());
        let open = || {
            let (seed, sealed) = decode(&bytes).ok()?;
            decode(&store.seal().open(FILE.as_bytes(), &seed, sealed).ok()?).ok()
        };
        let standing = if earlier.is_none() {
            self.beat = Instant::now();
            return;
        } else if let Some(standing) = earlier.filter(|it| *it != bytes).and_then(|_| open()) {
            self.beat = Instant::now();
            standing
        } else if self.silence() > SILENCE {
            let why = "another hawser has it and is not responding, perhaps as it is suspended";
            Standing {
                dial_failures: [("this device".into(), why.into())].into(),
                ..<_>::default()
            }
        } else {
            return;
        };
        Standing {
            relay: state.relay,
            dial_failures: state.dial_failures,
            relays_full: state.relays_full,
            backlogs: state.backlogs,
            transfers: state.transfers,
        } = standing;
    }

    /// How long the process that runs the device has given no sign of life.
    pub(super) fn silence(&self) -> Duration {
        self.beat.elapsed()
    }
}
