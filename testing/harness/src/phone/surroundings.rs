//! What all the phones of one process have around them.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use hawser_client::{Event, GroupEvent};
use hawser_workload::{DeviceId, GroupId, Plan, Region};

use super::link::Directory;
use super::poison::Poison;
use super::pool::Pool;
use super::siege::Siege;
use crate::cast::Names;
use crate::lag::Lag;
use crate::script::Transport;

pub(crate) struct Surroundings {
    pub(crate) plan: Arc<Plan>,
    pub(crate) names: Names,
    pub(crate) directory: Directory,
    pub(crate) transport: Transport,
    pub(crate) clock: Clock,
    pub(crate) counters: Counters,
    /// Whether links have their length yet. Set-up does without.
    pub(crate) distant: AtomicBool,
    /// How many phones that the plan has offline each switchboard connects at once, if not all.
    pub(crate) shift: Option<usize>,
    /// From time 0 to the end of traffic.
    pub(crate) measured: OnceLock<Range<Instant>>,
    pub(crate) lag: Lag,
    /// What each `[[link]]` has carried to its phones.
    pub(crate) down_bytes: Vec<AtomicU64>,
    /// The messages decrypted while measuring: by phones on relays, and by those on edges.
    pub(crate) decrypted_by_tier: [AtomicU64; 2],
    pub(crate) news: News,
    /// Whether its phones only enrol, for another part's.
    pub(crate) stand_in: bool,
    pub(crate) brisk: Pool,
    pub(crate) slow: Pool,
    pub(crate) deep: Pool,
    /// Takes all that the independent phones send, from inside TLS, for the search of P8.
    pub(crate) capture: Mutex<File>,
    pub(crate) poison: Option<Poison>,
    pub(crate) siege: Option<Siege>,
    /// Told whenever a phone sends a commit.
    pub(crate) on_commit: Box<dyn Fn(GroupId) + Send + Sync>,
}

impl Surroundings {
    pub(super) fn count_decryption(&self, is_on_edge: bool) {
        if self.measured.get().is_some_and(|span| span.contains(&Instant::now())) {
            self.decrypted_by_tier[usize::from(is_on_edge)].fetch_add(1, Relaxed);
        }
    }

    pub(crate) fn down_bytes_by_link(&self) -> BTreeMap<String, u64> {
        let links = self.plan.workload().links.iter().zip(&self.down_bytes);
        links.map(|(link, bytes)| (link.name.clone(), bytes.load(Relaxed))).collect()
    }

    /// The plan's numbers for these devices, less those of an attacker.
    pub(super) fn honest(
        &self,
        ids: impl IntoIterator<Item = hawser_protocol::DeviceId>,
    ) -> impl Iterator<Item = DeviceId> {
        let is_honest = |id: &_| self.siege.as_ref().is_none_or(|siege| !siege.is_hostile(*id));
        ids.into_iter().filter(is_honest).map(|id| self.names.device(id))
    }

    pub(super) fn round_trip(
        &self,
        link: Option<usize>,
        device: Region,
        relay: Region,
    ) -> Duration {
        let distant = self.distant.load(Relaxed);
        if distant {
            self.plan.workload().access_rtt(link) + self.plan.workload().cluster.rtt(device, relay)
        } else {
            Duration::ZERO
        }
    }
}

/// The phones' wall clock, which may start in the past along with the relays'.
pub(crate) struct Clock {
    start: Instant,
    start_ms: u64,
    behind_ms: AtomicU64,
}

impl Clock {
    pub(crate) fn new(behind: Duration) -> Self {
        let start_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Self { start: Instant::now(), start_ms, behind_ms: (behind.as_millis() as u64).into() }
    }

    pub(crate) fn catch_up(&self) {
        self.behind_ms.store(0, Relaxed);
    }

    pub(crate) fn now_ms(&self) -> u64 {
        self.shown_at_start() + self.start.elapsed().as_millis() as u64
    }

    pub(super) fn instant(&self, ms: u64) -> Instant {
        self.start + Duration::from_millis(ms.saturating_sub(self.shown_at_start()))
    }

    fn shown_at_start(&self) -> u64 {
        self.start_ms - self.behind_ms.load(Relaxed)
    }
}

/// When a phone that stays online last saw anything. The logs were still growing then, so any
/// phone that hung up earlier may lack something.
pub(crate) struct News {
    start: Instant,
    latest_ms: AtomicU64,
}

impl News {
    /// Other phones may get the same news this much later.
    const SPREAD: Duration = Duration::from_secs(2);

    pub(crate) fn new() -> Self {
        Self { start: Instant::now(), latest_ms: 0.into() }
    }

    pub(super) fn note(&self) {
        let now_ms = self.start.elapsed().as_millis() as u64;
        if self.latest_ms.load(Relaxed) < now_ms {
            self.latest_ms.store(now_ms, Relaxed);
        }
    }

    /// From when a phone that has caught up has had all that there is.
    pub(crate) fn settled(&self) -> Instant {
        self.start + Duration::from_millis(self.latest_ms.load(Relaxed)) + Self::SPREAD
    }
}

/// How set-up knows that its steps are done. Nothing is judged by these.
pub(crate) struct Counters {
    /// Foundings, enrolments and operations that have ended.
    pub(crate) finished: AtomicU64,
    /// By group, the latest epoch that a request has been seen to begin.
    pub(crate) epochs: Vec<AtomicU64>,
    /// How many phones a relay has ever accepted, and the last trouble that any phone reported.
    pub(super) connections: AtomicU64,
    pub(super) trouble: Mutex<Option<String>>,
}

impl Counters {
    pub(crate) fn new(plan: &Plan) -> Self {
        Self {
            finished: 0.into(),
            connections: 0.into(),
            trouble: Mutex::default(),
            epochs: plan.groups().iter().map(|_| 0.into()).collect(),
        }
    }

    pub(super) fn note(&self, event: &Event) {
        match event {
            Event::Connected { .. } => {
                _ = self.connections.fetch_add(1, std::sync::atomic::Ordering::Relaxed)
            }
            Event::Stalled(true)
            | Event::RelaysFull(true)
            | Event::Group(_, GroupEvent::Troubled { .. }) => {
                *self.trouble.lock().expect("a panic ends the process") =
                    Some(format!("{event:?}"));
            }
            _ => {}
        }
    }

    /// The likeliest reason why steps have stopped finishing.
    pub(crate) fn diagnosis(&self) -> String {
        let trouble = self.trouble.lock().expect("a panic ends the process").clone();
        match (self.connections.load(std::sync::atomic::Ordering::Relaxed), trouble) {
            (0, _) => {
                "no relay has accepted any phone; check their addresses, and that they are ready"
                    .into()
            }
            (_, Some(trouble)) => format!("the last trouble that a phone reported was {trouble}"),
            (_, None) => "phones have connected and report no trouble, but get no answers".into(),
        }
    }

    pub(super) fn finish_one(&self) {
        self.finished.fetch_add(1, std::sync::atomic::Ordering::Release);
    }
}
