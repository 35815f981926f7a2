//! The data directory, and the three threads that work on it.
//!
//! ```text
//! version-N        the cluster's version, once an upgrade has been finished
//! log/identity     whose log this is
//! log/entries/     raft-engine's files
//! log/mark         how far they had got
//! log/rewritten    likewise, for those to which it copies old records
//! log/snapshots/
//! damaged/         what was set aside, for the operator to examine and delete: the last damaged
//!                  log, and each that has diverged, in diverged-N/
//! ```

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, io};

use super::engine::{Engine, EngineWriter, failed};
use super::generation::Generation;
use super::restart_marker::RestartMarkerFile;
use super::snapshots::SnapshotFiles;
use super::space::RetryingFiles;
use super::version_marker::VersionMarker;
use super::{identity, parallel};
use crate::cluster::{Cluster, StartError};
use crate::config::Config;
use crate::ids::ShardId;
use crate::promise::Promise;
use crate::recovered::{Recovered, StoredShard};
use crate::restart_marker::RestartMarker;
use crate::storage::{DiskError, Done, Job, Read, Write};

const MARK_INTERVAL: Duration = Duration::from_millis(200);
/// The engine rewrites live entries that survive ten purges, so these must not come too often.
const PURGE_INTERVAL: Duration = Duration::from_secs(15);
/// How often a snapshot for which there was no room is tried again.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Store {
    writer: EngineWriter,
    snapshots: SnapshotFiles,
    restart_marker: Option<Arc<RestartMarkerFile>>,
}

/// Starts a node from its data directory, setting the log aside if it is damaged.
pub(super) fn recover(
    dir: &Path,
    run_dir: Option<&Path>,
    generation: &Generation,
    config: &Config,
    seed: u64,
) -> Result<(Store, Cluster), DiskError> {
    let (log, damaged) = (dir.join("log"), dir.join("damaged"));
    let open_restart_marker = |run_dir: &Path| {
        let without = |error: &io::Error| {
            let run_dir = run_dir.display();
            tracing::warn!(%error, %run_dir, "this node will lose its votes at every restart");
        };
        RestartMarkerFile::open(run_dir, generation.at_start(), config.uid(), config.homes.len())
            .inspect_err(without)
            .ok()
    };
    let (restart_marker, mut found) = run_dir.and_then(open_restart_marker).unzip();
    let restart_marker = restart_marker.map(Arc::new);
    let set = |to: &RestartMarker| {
        restart_marker.iter().try_for_each(|file| file.set(to)).map_err(failed)
    };
    let mut attempt = || {
        // If a sync fails here, the next process would not be told so.
        let forget = |_: &DiskError| drop(set(&RestartMarker::default()));
        let found = found.take().unwrap_or_default();
        let (mut store, mut recovered) = open(&log, config).inspect_err(forget)?;
        [log.as_path(), dir]
            .into_iter()
            .try_for_each(hawser_disk::sync_folder)
            .map_err(failed)
            .inspect_err(forget)?;
        let renewed = found.on_opening(store.writer.stamps);
        set(&renewed)?;
        if !renewed.votes.ids.is_empty() {
            tracing::info!("the log is as the last process left it, so this node keeps its votes");
        }
        (store.restart_marker, recovered.votes) = (restart_marker.clone(), renewed.votes);
        recovered.promises =
            restart_marker.as_ref().and_then(|it| it.promises()).unwrap_or_default();
        // A node that has had a log knows that there has been a cluster.
        let config = Config { may_found: config.may_found && !damaged.exists(), ..config.clone() };
        match Cluster::new(config, recovered, seed, Instant::now()) {
            Ok(cluster) => Ok((store, cluster)),
            Err(StartError::Disk(error)) => Err(error),
            Err(StartError::Config(error)) => Err(DiskError::Unsuitable(error.to_string())),
        }
    };
    match attempt() {
        Err(error @ DiskError::Damaged(_)) => {
            tracing::error!(%error, moved_to = %damaged.display(), "rejoining with an empty log");
            // An earlier one is never replaced, as it may have all that this node had ever confirmed.
            let later = (2..).map(|number| damaged.join(format!("log-{number}")));
            let mut places = [damaged.clone(), damaged.join("log")].into_iter().chain(later);
            let place = places.find(|it| !it.exists()).expect("the numbers do not run out");
            fs::rename(&log, place).map_err(failed)?;
            attempt()
        }
        outcome => outcome,
    }
}

/// The places to which [`set_aside`] has moved things.
pub(super) fn diverged_places(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir.join("damaged")).into_iter().flatten().flatten();
    let places = entries.filter(|it| it.file_name().to_string_lossy().starts_with("diverged-"));
    places.map(|it| it.path()).collect()
}

/// This deletes nothing, as a log that has diverged is sound, and may be the one that was wanted.
pub(super) fn set_aside(dir: &Path, derived: &Path) -> io::Result<PathBuf> {
    let mut places = (1..).map(|number| dir.join(format!("damaged/diverged-{number}")));
    let place = places.find(|it| !it.exists()).expect("the numbers do not run out");
    fs::create_dir_all(&place)?;
    // After a crash between these, the log is found to have diverged again.
    for from in [derived, &dir.join("log")] {
        fs::rename(from, place.join(from.file_name().unwrap_or_default()))?;
        [&place, from.parent().unwrap_or(dir)]
            .into_iter()
            .try_for_each(hawser_disk::sync_folder)?;
    }
    Ok(place)
}

/// Whether a node could start from its data directory, as far as can be told without locking it.
pub(super) fn check(dir: &Path, config: &Config) -> Result<(), DiskError> {
    match identity::check(&dir.join("log"), config) {
        Ok(_) | Err(DiskError::Damaged(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

/// Whether a process holds the engine's lock on the log.
pub(super) fn is_in_use(dir: &Path) -> bool {
    std::fs::File::open(dir.join("log/entries/LOCK"))
        .is_ok_and(|lock| lock.try_lock_shared().is_err())
}

/// Whether a damaged log has been set aside, and is still there.
pub(super) fn has_damaged_log(dir: &Path) -> bool {
    dir.join("damaged").exists()
}

fn open(dir: &Path, config: &Config) -> Result<(Store, Recovered), DiskError> {
    identity::claim(dir, config)?;
    let (writer, snapshots) = (Engine::open(dir)?, SnapshotFiles::open(dir)?);
    let engine = writer.engine().clone();
    let shards = Vec::from_iter((0..config.homes.len() as u16).map(ShardId));
    let shards = parallel::map(&shards, |&shard| {
        let snapshot = match engine.snapshot(shard)? {
            Some(meta) => Some((meta.clone(), snapshots.load(shard, meta.index)?)),
            None => None,
        };
        let (state, last_index) =
            (engine.state(shard)?.unwrap_or_default(), engine.last_index(shard));
        Ok((shard, StoredShard::read(shard, state, snapshot, last_index, &*engine)?))
    });
    let shards = shards.into_iter().collect::<Result<BTreeMap<_, _>, DiskError>>()?;
    let recovered = Recovered { shards, votes: Default::default(), promises: Vec::new() };
    Ok((Store { writer, snapshots, restart_marker: None }, recovered))
}

pub(super) struct Disk {
    /// Dropping these ends the threads.
    queues: Option<(Sender<Write>, Sender<Read>, Sender<Job>)>,
    done: Receiver<Done>,
    files: RetryingFiles,
    restart_marker: Option<Arc<RestartMarkerFile>>,
    threads: Vec<JoinHandle<()>>,
}

impl Disk {
    /// `wake` is called whenever there is something to [`poll`](Self::poll).
    pub(super) fn start(
        store: Store,
        marker: VersionMarker,
        wake: impl Fn() + Clone + Send + 'static,
    ) -> io::Result<Self> {
        let Store { writer, snapshots, restart_marker } = store;
        let (engine, files) = (writer.engine().clone(), writer.files().clone());
        files.set_retrying(true);
        let ((writes, write_queue), (jobs, job_queue)) = (mpsc::channel(), mpsc::channel());
        let (sender, done) = mpsc::channel();
        let answer = move |done| {
            // The receiver outlives the threads.
            let _ = sender.send(done);
            wake();
        };
        let (also_answer, also_restart_marker) = (answer.clone(), restart_marker.clone());
        let (reads, read_queue) = mpsc::channel::<Read>();
        let (reader, answer_read) = (engine.clone(), answer.clone());
        let read = move || read_queue.iter().for_each(|read| answer_read(read.perform(&*reader)));
        let log_files = files.clone();
        let log = move || {
            if let Err(error) =
                write_log(writer, marker, also_restart_marker.as_deref(), &write_queue, &answer)
            {
                // Nothing was promised on a write that a stop gave up, and the disk is sound.
                if !log_files.has_given_up() {
                    also_restart_marker.inspect(|file| file.destroy());
                }
                answer(Done::Failed(error));
            }
        };
        let tend = move || {
            if let Err(error) = tend(&snapshots, &engine, &job_queue, &also_answer) {
                also_answer(Done::Failed(error));
            }
        };
        let threads = vec![
            thread::Builder::new().name("cluster-log".into()).spawn(log)?,
            thread::Builder::new().name("cluster-reads".into()).spawn(read)?,
            thread::Builder::new().name("cluster-files".into()).spawn(tend)?,
        ];
        Ok(Self { queues: Some((writes, reads, jobs)), done, files, restart_marker, threads })
    }

    /// A thread that has ended has already reported why.
    pub(super) fn submit(&self, job: Job) {
        let Some((writes, reads, jobs)) = &self.queues else { return };
        match job {
            Job::Write(write) => drop(writes.send(write)),
            Job::Read(read) => drop(reads.send(read)),
            job => drop(jobs.send(job)),
        }
    }

    /// Gives up waiting for the threads to end, as one may be in a sync that never does. The next
    /// process will start under new ids.
    pub(super) fn abandon(&mut self) {
        self.restart_marker.take().inspect(|file| file.destroy());
        self.threads.clear();
    }

    /// Only a process that may keep these ids needs their promises.
    pub(super) fn save_promises(&self, promises: &[Promise]) -> Result<(), DiskError> {
        self.restart_marker.iter().try_for_each(|file| file.set_promises(promises)).map_err(failed)
    }

    pub(super) fn restart_marker(&self) -> Option<&Path> {
        self.restart_marker.as_ref().map(|file| file.path.as_path())
    }

    pub(super) fn poll(&self) -> Option<Done> {
        // This comes first, so that it seldom follows the answer to the write that found no room.
        self.files.take_found_full().then_some(Done::Full).or_else(|| self.done.try_recv().ok())
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.queues = None;
        self.files.set_retrying(false);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

fn write_log(
    mut writer: EngineWriter,
    mut version_marker: VersionMarker,
    restart_marker: Option<&RestartMarkerFile>,
    queue: &Receiver<Write>,
    answer: &impl Fn(Done),
) -> Result<(), DiskError> {
    let mut marked = Instant::now();
    loop {
        let mut write = match queue.recv_timeout(MARK_INTERVAL) {
            Ok(write) => write,
            // The last writes before a pause must not stay unmarked for as long as it lasts.
            Err(_) => {
                writer.mark()?;
                let Ok(write) = queue.recv() else { return Ok(()) };
                write
            }
        };
        let votes = std::mem::take(&mut write.votes);
        version_marker.raise(write.version);
        writer.write(write)?;
        if let Some(file) = restart_marker {
            file.set(&RestartMarker { stamp: writer.stamps.last, votes }).map_err(failed)?;
        }
        answer(Done::Written);
        if marked.elapsed() > MARK_INTERVAL {
            marked = Instant::now();
            writer.mark()?;
        }
    }
}

fn tend(
    snapshots: &SnapshotFiles,
    engine: &Arc<Engine>,
    queue: &Receiver<Job>,
    answer: &impl Fn(Done),
) -> Result<(), DiskError> {
    let (mut purged, mut unsaved) = (Instant::now(), VecDeque::new());
    loop {
        let longest = if unsaved.is_empty() { PURGE_INTERVAL } else { SAVE_INTERVAL };
        match queue.recv_timeout(PURGE_INTERVAL.saturating_sub(purged.elapsed()).min(longest)) {
            Ok(Job::SaveSnapshot { shard, index, data }) => unsaved.push_back((shard, index, data)),
            Ok(Job::LoadSnapshot { shard, index }) => {
                let data = match snapshots.load(shard, index) {
                    Err(error @ DiskError::Damaged(_)) => {
                        tracing::error!(%error, "making another snapshot");
                        None
                    }
                    data => Some(data?),
                };
                answer(Done::SnapshotLoaded { shard, index, data });
            }
            Ok(Job::DropSnapshots { shard, below }) => snapshots.drop_below(shard, below)?,
            Ok(Job::Write(_) | Job::Read(_)) => unreachable!("those have queues of their own"),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
        // A snapshot that waits for room holds up only later ones, and not the jobs that free some.
        while let Some(&(shard, index, ref data)) = unsaved.front()
            && snapshots.save(shard, index, data)?
        {
            unsaved.pop_front();
            answer(Done::SnapshotSaved { shard, index });
        }
        if !unsaved.is_empty() {
            answer(Done::SnapshotWaits);
        }
        if purged.elapsed() >= PURGE_INTERVAL {
            engine.purge()?;
            purged = Instant::now();
        }
    }
}
