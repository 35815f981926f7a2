//! One poisoned commit in the largest group, and how long its members take to get over it.

use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::wire::{DeviceFrame, Message, request::Kind};

pub(crate) struct Poison {
    group: hawser_protocol::GroupId,
    /// How long after time 0 it is due, in the one process that is to send it.
    after: Option<Duration>,
    spent: AtomicBool,
    /// For each gap that has ended: when it began, and when the phone had keys again.
    gaps: Mutex<Vec<(Instant, Instant)>>,
}

impl Poison {
    pub(crate) fn new(group: hawser_protocol::GroupId, after: Option<Duration>) -> Self {
        Self { group, after, spent: false.into(), gaps: Mutex::default() }
    }

    /// Spoils the membership tag, which ends the commit, of the first to be sent once it is due.
    pub(super) fn taint(&self, frame: &mut Bytes, zero: Instant) {
        if self.after.is_none_or(|after| self.spent.load(Relaxed) || Instant::now() < zero + after)
        {
            return;
        }
        let mut requests = DeviceFrame::decode(frame.clone()).unwrap_or_default().requests;
        for request in &mut requests {
            if let Some(Kind::Commit(commit)) = &mut request.kind
                && commit.group == self.group
                && !self.spent.swap(true, Relaxed)
            {
                let mut bytes = commit.commit.to_vec();
                bytes.last_mut().into_iter().for_each(|byte| *byte ^= 1);
                commit.commit = bytes.into();
            }
        }
        *frame = DeviceFrame { requests }.encode_to_vec().into();
    }

    pub(super) fn note_recovery(&self, gap_began: Instant) {
        self.gaps.lock().expect("a panic ends the process").push((gap_began, Instant::now()));
    }

    /// Says how long it took from the first gap until the phones that were online had keys again.
    pub(crate) fn report(&self, traffic_ended: Instant) {
        let gaps = self.gaps.lock().expect("a panic ends the process");
        let Some(first) = gaps.iter().map(|(began, _)| *began).min() else { return };
        let online = gaps.iter().filter(|(began, _)| *began < traffic_ended);
        let mut waits: Vec<Duration> = online.map(|(_, ended)| *ended - first).collect();
        waits.sort_unstable();
        if let (Some(median), Some(longest)) = (waits.get(waits.len() / 2), waits.last()) {
            let (online, later) = (waits.len(), gaps.len() - waits.len());
            eprintln!(
                "Poison: {online} phones had keys again in {longest:.1?} (half in {median:.1?}), \
                 and {later} more on returning"
            );
        }
    }
}
