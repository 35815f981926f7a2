//! One sequencer in memory, and what it has told each device.

use std::collections::HashMap;
use std::time::Duration;

use hawser_protocol::wire::{Message, Notice, Record, Request, RestoreStep, notice::Kind};
use hawser_protocol::{Authority, Denial, DeviceId};
use hawser_sequencer::Origin;
use hawser_sequencer::sim::{Host, Operation};

/// Few, so that reads have to be continued.
const PAGE: usize = 3;

pub(crate) struct Node {
    pub(crate) host: Host,
    pub(crate) records: Vec<Record>,
    /// Those who answer a presence query.
    pub(crate) online: Vec<DeviceId>,
    notices: HashMap<DeviceId, Vec<Notice>>,
    pushes: HashMap<DeviceId, usize>,
}

impl Node {
    pub(crate) fn new(authority: &Authority) -> Self {
        let (records, online, notices, pushes) = Default::default();
        Self {
            host: Host::new(authority, 1_800_000_000_000, PAGE),
            records,
            online,
            notices,
            pushes,
        }
    }

    pub(crate) fn request(&mut self, device: DeviceId, request: impl Into<Request>) {
        self.host.sequencer.handle_request(self.host.now, origin(device), request.into());
        self.settle();
    }

    /// Takes what a device has been told.
    pub(crate) fn notices(&mut self, device: DeviceId) -> Vec<Kind> {
        let notices = self.notices.remove(&device).unwrap_or_default();
        notices.into_iter().filter_map(|notice| notice.kind).collect()
    }

    /// How many notices a device has been sent unasked, since the last look.
    pub(crate) fn pushed(&mut self, device: DeviceId) -> usize {
        self.pushes.remove(&device).unwrap_or(0)
    }

    /// Gives a step of a restore, and says whether it has then been applied.
    pub(crate) fn restore_step(&mut self, step: &RestoreStep) -> Result<bool, Denial> {
        let encoded = step.encode_to_vec().into();
        self.host.sequencer.restore_step(self.host.now, (step, &encoded), true)?;
        self.settle();
        self.host.sequencer.restore_step(self.host.now, (step, &encoded), false)
    }

    /// Lets time pass, stopping at every deadline.
    pub(crate) fn wait(&mut self, time: Duration) {
        let end = self.host.now.instant + time;
        while self.host.now.instant < end {
            let next = self.host.sequencer.deadline().clamp(self.host.now.instant, end);
            self.host.now.wall_ms += (next - self.host.now.instant).as_millis() as u64;
            self.host.now.instant = next;
            self.host.sequencer.handle_timeout(self.host.now);
            self.settle();
        }
    }

    /// Gives the sequencer one timeout, with no time passing.
    pub(crate) fn tick(&mut self) {
        self.host.sequencer.handle_timeout(self.host.now);
        self.settle();
    }

    pub(crate) fn skip_days(&mut self, days: f64) {
        self.host.now.wall_ms += (days * 86_400_000.0) as u64;
        self.wait(Duration::from_secs(5));
    }

    pub(crate) fn fail_over(&mut self) {
        self.host.fail_over();
        self.settle();
    }

    pub(crate) fn resume(&mut self) {
        self.host.stalled = false;
        self.settle();
    }

    pub(crate) fn resume_reads(&mut self) {
        self.host.resume_reads();
        self.settle();
    }

    /// While stalled, commits the oldest entry alone. Returns whether there was one.
    pub(crate) fn commit_one(&mut self) -> bool {
        let committed = self.host.commit_one();
        self.settle();
        committed
    }

    fn settle(&mut self) {
        while let Some(operation) = self.host.poll() {
            match operation {
                Operation::Publish(it) => self.records.push(Record::decode(it.record).unwrap()),
                Operation::Notify(to, notice) => {
                    self.notices.entry(to.device).or_default().push(*notice)
                }
                Operation::PresenceQuery(group) => {
                    let present: Vec<Origin> = self.online.iter().copied().map(origin).collect();
                    self.host.sequencer.handle_present(self.host.now, group, &present);
                }
                Operation::Push(to, _) => *self.pushes.entry(to).or_default() += 1,
                Operation::Revoked(device) => self.online.retain(|online| *online != device),
            }
        }
    }
}

fn origin(device: DeviceId) -> Origin {
    Origin { node: 0, session: device.low, device, near: true }
}
