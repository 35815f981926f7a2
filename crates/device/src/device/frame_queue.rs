//! Holding a backlog's frames back while other threads verify their signatures.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use hawser_mls::SignatureBatch;
use hawser_protocol::GroupId;
use hawser_protocol::wire::notice::Kind;

use super::Device;
use crate::base::rng::DeviceRng;
use crate::connection::LinkId;
use crate::group::ReadAhead;
use crate::trust::checked::CheckedAhead;

/// Reading ahead begins once this much is waiting, so live traffic waits for no other thread.
const START_BYTES: usize = 8 << 10;
/// How far it runs ahead of the device.
const AHEAD_BYTES: usize = 2 << 20;
/// A job takes frames up to about this. A signature costs less the more there are from its sender.
const JOB_FRAME_BYTES: usize = 256 << 10;
/// Fewer signatures than fill this are left to the device.
const LEAST_JOB_BYTES: usize = 4 << 10;
const MOST_JOB_BYTES: usize = 4 << 20;

/// What a link reports.
#[derive(Debug)]
pub enum Arrival {
    /// See [`Device::handle_frame`].
    Frame(Bytes),
    /// See [`Device::handle_activity`].
    Activity,
    /// See [`Device::handle_oversized`].
    Oversized,
    /// See [`Device::handle_closed`].
    Closed,
}

/// A queue between a driver's links and its device, with which a backlog is read on several cores.
///
/// [Push](Self::push) all that arrives. Run each [job](Self::poll_job) anywhere, and give back
/// [its result](Self::handle_verified). [Deliver](Self::deliver) for as long as that succeeds. The
/// device does exactly what it would without the queue, which holds copies of its keys until it is empty.
#[derive(Default)]
pub struct FrameQueue {
    /// Those that have been read ahead come first, and are numbered on from `delivered`.
    read: VecDeque<Pending>,
    read_bytes: usize,
    unread: VecDeque<(LinkId, Arrival)>,
    unread_bytes: usize,
    delivered: u32,
    /// What the latest job to be delivered has found.
    checked: Option<Box<CheckedAhead>>,
    groups: BTreeMap<GroupId, Box<ReadAhead>>,
    /// Whether a frame could not be followed, so that the device must catch up before more is read.
    is_stuck: bool,
}

struct Pending {
    link: LinkId,
    arrival: Arrival,
    /// Only the first of the arrivals that were read together has these.
    checked: Option<Box<CheckedAhead>>,
    has_job: bool,
}

/// The signatures of some frames. It holds the plaintexts of their messages.
pub struct VerifyJob {
    /// What to give to [`FrameQueue::handle_verified`].
    pub id: u32,
    /// What to give to [`Self::run`].
    pub input: Vec<u8>,
}

impl VerifyJob {
    /// Does a job. The seed must be secret and new.
    pub fn run(input: Vec<u8>, seed: [u8; 32]) -> Vec<u8> {
        let verdicts = SignatureBatch::from_bytes(input).verify(&mut DeviceRng::new(seed));
        verdicts.into_iter().map(u8::from).collect()
    }
}

impl FrameQueue {
    /// Queues what a link has reported.
    pub fn push(&mut self, link: LinkId, arrival: Arrival) {
        if let Arrival::Frame(frame) = &arrival {
            self.unread_bytes += frame.len();
        }
        self.unread.push_back((link, arrival));
    }

    /// Whether the device has been given everything.
    pub fn is_empty(&self) -> bool {
        self.read.is_empty() && self.unread.is_empty()
    }

    /// Whether there is something to do before any job has ended.
    pub fn is_ready(&self) -> bool {
        self.read.front().map_or(!self.unread.is_empty(), |it| !it.has_job)
    }

    /// Reads ahead until it has a job. Nothing from its frames on is delivered until the job has ended.
    pub fn poll_job(&mut self, device: &Device) -> Option<VerifyJob> {
        while !self.is_stuck && !self.unread.is_empty() && self.read_bytes < AHEAD_BYTES {
            let (first, end_bytes) = (self.read.len(), self.read_bytes + JOB_FRAME_BYTES);
            let (mut batch, mut checked) = Default::default();
            while !self.is_stuck
                && self.read_bytes < end_bytes
                && let Some((link, arrival)) = self.unread.pop_front()
            {
                if let Arrival::Frame(frame) = &arrival {
                    self.read_bytes += frame.len();
                    self.is_stuck = !self.read_ahead(link, frame, device, &mut batch, &mut checked);
                    self.unread_bytes -= frame.len();
                }
                self.read.push_back(Pending { link, arrival, checked: None, has_job: false });
            }
            let has_job = batch.size_bytes() >= LEAST_JOB_BYTES;
            (self.read[first].checked, self.read[first].has_job) =
                (Some(Box::new(checked)), has_job);
            if has_job {
                let id = self.delivered.wrapping_add(first as u32);
                return Some(VerifyJob { id, input: batch.into_bytes() });
            }
        }
        None
    }

    /// Takes what [`VerifyJob::run`] returned. For a job that could not be run, give it nothing.
    pub fn handle_verified(&mut self, id: u32, output: &[u8]) {
        if let Some(Pending { checked: Some(checked), has_job, .. }) =
            self.read.get_mut(id.wrapping_sub(self.delivered) as usize)
        {
            checked.note_signatures(output.iter().map(|it| *it == 1));
            *has_job = false;
        }
    }

    /// Gives the device the next arrival, unless that is waiting for its job. Returns whether it did.
    pub fn deliver(&mut self, device: &mut Device, now_ms: u64) -> bool {
        let Some(Pending { link, arrival, checked, .. }) = self.read.pop_front_if(|it| !it.has_job)
        else {
            return false;
        };
        self.delivered = self.delivered.wrapping_add(1);
        device.cx.checked = checked.or(self.checked.take());
        match arrival {
            Arrival::Frame(frame) => {
                self.read_bytes -= frame.len();
                device.handle_frame(link, frame, now_ms);
            }
            Arrival::Activity => device.handle_activity(link, now_ms),
            Arrival::Oversized => device.handle_oversized(link, now_ms),
            Arrival::Closed => device.handle_closed(link, now_ms),
        }
        self.checked = device.cx.checked.take();
        if self.read.is_empty() {
            (self.checked, self.groups, self.is_stuck) = Default::default();
        }
        true
    }

    /// Returns whether it has followed all of the frame.
    fn read_ahead(
        &mut self,
        link: LinkId,
        frame: &Bytes,
        device: &Device,
        batch: &mut SignatureBatch,
        checked: &mut CheckedAhead,
    ) -> bool {
        if frame.len() > AHEAD_BYTES || (self.unread_bytes < START_BYTES && self.groups.is_empty())
        {
            return false;
        }
        device.decode_frame(link, frame).map_while(Result::ok).all(|notice| {
            let Some(Kind::Record(record)) = notice.kind else { return true };
            let (id, number) = (record.group, record.number);
            let Some(group) = device.groups.get(&id) else { return true };
            let ahead = self.groups.remove(&id).or_else(|| ReadAhead::at(group, number));
            let Some(ahead) = ahead.filter(|_| batch.size_bytes() < MOST_JOB_BYTES) else {
                return false;
            };
            self.groups.entry(id).or_insert(ahead).read(
                record,
                group,
                &device.cx.trust,
                batch,
                checked,
            )
        })
    }
}
