//! When each tactic is next played.
//!
//! A tactic that has sent much must rest in proportion, which bounds the cost of a run. It may still
//! send any amount at once, since some attacks work only as a burst.

use std::collections::BTreeMap;

use hawser_protocol::GroupId;

use crate::tactic::{Tactic, Trigger};

/// The least time between two plays of a tactic that events trigger.
const REST_MS: u64 = 5;

/// How much each of an attacker's tactics may send, on average.
#[derive(Debug, Clone, Copy)]
pub struct Rate {
    /// Requests a second.
    pub requests_per_s: u64,
    /// Their bytes a second.
    pub bytes_per_s: u64,
}

/// One play of a tactic.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Play {
    pub(crate) tactic: usize,
    /// The group and the device that triggered it, if any did.
    pub(crate) group: Option<GroupId>,
    pub(crate) device: Option<usize>,
}

pub(crate) struct Schedule {
    rate: Rate,
    triggers: Vec<Trigger>,
    rested_ms: Vec<u64>,
    due_ms: BTreeMap<Play, u64>,
}

impl Schedule {
    pub(crate) fn new(tactics: &[Tactic], rate: Rate, now_ms: u64) -> Self {
        let triggers = Vec::from_iter(tactics.iter().map(|tactic| tactic.trigger));
        let periodic = (0..tactics.len()).filter(|at| matches!(triggers[*at], Trigger::Every(_)));
        let first = periodic.map(|tactic| (Play { tactic, group: None, device: None }, now_ms));
        Self { rate, rested_ms: vec![0; tactics.len()], due_ms: first.collect(), triggers }
    }

    /// Something has happened in a group. `delay_ms` says which triggers it fires, and how late.
    pub(crate) fn notify(
        &mut self,
        group: GroupId,
        device: Option<usize>,
        now_ms: u64,
        delay_ms: impl Fn(Trigger) -> Option<u64>,
    ) {
        for (tactic, trigger) in self.triggers.iter().enumerate() {
            if let Some(delay_ms) = delay_ms(*trigger) {
                let play = Play { tactic, group: Some(group), device };
                self.due_ms.entry(play).or_insert(now_ms + delay_ms);
            }
        }
    }

    pub(crate) fn next_ms(&self) -> Option<u64> {
        self.earliest().map(|(at_ms, _)| at_ms)
    }

    /// The next play that is due. It must be [charged](Self::charge) for.
    pub(crate) fn pop_due(&mut self, now_ms: u64) -> Option<Play> {
        let (_, play) = self.earliest().filter(|(at_ms, _)| *at_ms <= now_ms)?;
        match self.triggers[play.tactic] {
            Trigger::Every(period_ms) => self.due_ms.insert(play, now_ms + period_ms),
            _ => self.due_ms.remove(&play),
        };
        Some(play)
    }

    pub(crate) fn charge(&mut self, tactic: usize, requests: usize, bytes: usize, now_ms: u64) {
        let by_count = requests as u64 * 1000 / self.rate.requests_per_s;
        let by_size = bytes as u64 * 1000 / self.rate.bytes_per_s;
        self.rested_ms[tactic] = now_ms + by_count.max(by_size).max(REST_MS);
    }

    fn earliest(&self) -> Option<(u64, Play)> {
        self.due_ms.iter().map(|(play, due)| (self.rested_ms[play.tactic].max(*due), *play)).min()
    }
}
