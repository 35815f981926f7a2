//! A node around one sequencer, with its log and history in memory.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::wire::{Message, Notice, Record, Request, notice::Kind};
use hawser_protocol::{DeviceId, Trust};
use hawser_sequencer::{Layout, Now, Origin, Output, Sequencer, Stream};

const LAYOUT: Layout = Layout { regions: 1, shards_per_region: 1 };
/// Few, so that reads have to be continued.
const PAGE: usize = 3;

pub(crate) struct Node {
    pub(crate) sequencer: Sequencer,
    pub(crate) now: Now,
    /// While this is set, entries are proposed but not committed.
    pub(crate) stalled: bool,
    pub(crate) uncommitted: VecDeque<Bytes>,
    pub(crate) records: Vec<Record>,
    /// Each item with its time.
    pub(crate) history: HashMap<Stream, BTreeMap<u64, (u64, Bytes)>>,
    /// Those who answer a canvass.
    pub(crate) online: Vec<DeviceId>,
    notices: HashMap<DeviceId, Vec<Notice>>,
    trust: Trust,
}

impl Node {
    pub(crate) fn new(trust: Trust) -> Self {
        let now = Now { instant: Instant::now(), wall_ms: 1_800_000_000_000 };
        let mut sequencer = Sequencer::new(now, LAYOUT, trust.clone());
        sequencer.lead(now, 0);
        let (uncommitted, records, history, online, notices) = Default::default();
        Self {
            sequencer,
            now,
            stalled: false,
            uncommitted,
            records,
            history,
            online,
            notices,
            trust,
        }
    }

    pub(crate) fn request(&mut self, device: DeviceId, request: impl Into<Request>) {
        self.sequencer.handle_request(self.now, origin(device), request.into());
        self.settle();
    }

    /// Takes what a device has been told.
    pub(crate) fn notices(&mut self, device: DeviceId) -> Vec<Kind> {
        let notices = self.notices.remove(&device).unwrap_or_default();
        notices.into_iter().filter_map(|notice| notice.kind).collect()
    }

    /// Lets time pass, stopping at every deadline.
    pub(crate) fn wait(&mut self, time: Duration) {
        let end = self.now.instant + time;
        while self.now.instant < end {
            let next = self.sequencer.deadline().clamp(self.now.instant, end);
            self.now.wall_ms += (next - self.now.instant).as_millis() as u64;
            self.now.instant = next;
            self.sequencer.handle_timeout(self.now);
            self.settle();
        }
    }

    pub(crate) fn skip_days(&mut self, days: f64) {
        self.now.wall_ms += (days * 86_400_000.0) as u64;
        self.wait(Duration::from_secs(5));
    }

    /// Another node takes over, with only a snapshot and the history. What was uncommitted is lost.
    pub(crate) fn fail_over(&mut self) {
        let snapshot = self.sequencer.snapshot(0).encode();
        self.sequencer = Sequencer::new(self.now, LAYOUT, self.trust.clone());
        self.sequencer.restore(self.now, 0, &snapshot).unwrap();
        self.sequencer.lead(self.now, 0);
        self.uncommitted.clear();
        self.resume();
    }

    pub(crate) fn resume(&mut self) {
        self.stalled = false;
        self.settle();
    }

    /// While stalled, commits the oldest entry alone. Returns whether there was one.
    pub(crate) fn commit_one(&mut self) -> bool {
        let Some(entry) = self.uncommitted.pop_front() else { return false };
        self.sequencer.apply(self.now, 0, &entry).unwrap();
        self.settle();
        true
    }

    fn settle(&mut self) {
        loop {
            while let Some(output) = self.sequencer.poll() {
                self.act(output);
            }
            let Some(entry) = self.uncommitted.pop_front_if(|_| !self.stalled) else { return };
            self.sequencer.apply(self.now, 0, &entry).unwrap();
        }
    }

    fn act(&mut self, output: Output) {
        match output {
            Output::Propose { entry, .. } => self.uncommitted.push_back(entry),
            Output::Append { stream, number, time_ms, bytes, .. } => {
                let items = self.history.entry(stream).or_default();
                assert!(items.last_key_value().is_none_or(|(last, _)| *last < number));
                items.insert(number, (time_ms, bytes));
            }
            Output::Publish(published) => {
                self.records.push(Record::decode(published.record).unwrap())
            }
            Output::Notify { to, notice } => {
                self.notices.entry(to.device).or_default().push(*notice)
            }
            Output::Read { ticket, stream, from, .. } => {
                let items =
                    self.history.get(&stream).into_iter().flat_map(|items| items.range(from..));
                let page = items.take(PAGE).map(|(number, (_, bytes))| (*number, bytes.clone()));
                self.sequencer.handle_read(self.now, ticket, page.collect());
            }
            Output::Job(job) => self.sequencer.handle_done(self.now, job.run()),
            Output::Canvass(group) => {
                let present: Vec<Origin> = self.online.iter().copied().map(origin).collect();
                self.sequencer.handle_present(self.now, group, &present);
            }
            Output::Expire { before_ms, .. } => {
                for items in self.history.values_mut() {
                    items.retain(|_, (time_ms, _)| *time_ms >= before_ms);
                }
            }
            Output::Revoked(device) => self.online.retain(|online| *online != device),
        }
    }
}

fn origin(device: DeviceId) -> Origin {
    Origin { node: 0, session: device.low, device, near: true }
}
