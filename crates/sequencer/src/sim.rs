//! A whole cluster as one sequencer, with its log and history in memory, for tests.

mod entries;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::Instant;

use bytes::Bytes;
use hawser_protocol::wire::{Lookup, Notice, RestoreStep, Who, restore_step::Stage};
use hawser_protocol::{Authority, DeviceId, GroupId, VERSION, Versions};

pub use self::entries::{Entries, Entry};
use crate::entry::{Action, LogEntry};
pub use crate::steps::steps;
use crate::{DirectoryKeys, Layout, Now, Origin, Output, Published, Sequencer, Snapshot, Stream};

const LAYOUT: Layout = Layout { regions: 1, shards_per_region: 1 };

/// Does all that a [`Sequencer`] asks of its node, but for what needs devices.
pub struct Host {
    /// It leads the only shard.
    pub sequencer: Sequencer,
    /// Only the test moves it.
    pub now: Now,
    /// While this is set, entries are proposed but not committed.
    pub stalled: bool,
    /// The oldest first.
    pub uncommitted: VecDeque<Bytes>,
    /// While this is set, reads of history wait in it.
    pub stuck_reads: Option<Vec<Output>>,
    /// Each item with its time.
    pub history: HashMap<Stream, BTreeMap<u64, (u64, Bytes)>>,
    /// What the operator has been told of.
    pub unreadable_trees: Vec<GroupId>,
    /// Unless this is set, commits and Welcomes expire with messages, as an earlier release's do.
    pub keeps_key_history: bool,
    /// The format that committed entries are marked with. Lower it to stand for an earlier release.
    pub version: u8,
    /// Logs 0.1.0's rule on removals as release `f1688e7b` did for a deferred succession. The next
    /// leader then takes such a commit.
    pub marks_deferrals: bool,
    /// The groups in which the nodes have been told that a device is due a seat.
    pub seats_due: BTreeSet<GroupId>,
    /// The Lookups that Claims have made, by id.
    pub claims_lookups: BTreeMap<u64, Lookup>,
    /// What the last cold start drew. The next leader takes a change as another.
    pub mark: u64,
    page_items: usize,
    keys: DirectoryKeys,
}

/// The [`Output`]s that are left to the test's own gateway.
#[expect(missing_docs, reason = "each is the output of the same name")]
pub enum Operation {
    Publish(Published),
    Notify(Origin, Box<Notice>),
    PresenceQuery(GroupId),
    Push(DeviceId, Box<Notice>),
    Revoked(DeviceId),
}

impl Host {
    /// A read of its history gives at most `page_items`.
    pub fn new(authority: &Authority, wall_ms: u64, page_items: usize) -> Self {
        let now = Now { instant: Instant::now(), wall_ms };
        let keys = DirectoryKeys::from(authority);
        let mut sequencer = upgraded(now, &keys);
        sequencer.lead(now, 0);
        let (stalled, uncommitted, stuck_reads, history, unreadable_trees) = Default::default();
        Self {
            sequencer,
            now,
            stalled,
            uncommitted,
            stuck_reads,
            history,
            unreadable_trees,
            keeps_key_history: true,
            version: crate::format::VERSION,
            marks_deferrals: false,
            seats_due: BTreeSet::new(),
            claims_lookups: BTreeMap::new(),
            mark: 0,
            page_items,
            keys,
        }
    }

    /// Another node takes over, with only a snapshot and the history. What was uncommitted is lost.
    pub fn fail_over(&mut self) {
        self.take_over(&self.sequencer.snapshot(0).encode());
    }

    /// Begins again with an empty log, as a cluster that has yet to finish its upgrade to this release.
    pub fn begin_before_upgrade(&mut self) {
        self.sequencer = Sequencer::new(self.now, LAYOUT, self.keys.clone());
        self.sequencer.lead(self.now, 0);
        self.uncommitted.clear();
    }

    /// A node that has applied the log only as far as this snapshot.
    pub fn follower(&self, snapshot: &[u8]) -> Sequencer {
        let mut sequencer = upgraded(self.now, &self.keys);
        sequencer.restore(self.now, 0, Snapshot::decode(snapshot).expect("it is a snapshot"));
        sequencer
    }

    /// Such a node takes over.
    pub fn take_over(&mut self, snapshot: &[u8]) {
        self.sequencer = self.follower(snapshot);
        self.sequencer.set_mark(0, self.mark);
        self.sequencer.lead(self.now, 0);
        self.uncommitted.clear();
        self.stalled = false;
    }

    /// The steps that restore a backup of its present state.
    pub fn steps_to_restore(&self) -> Vec<RestoreStep> {
        let step = |stage: Stage| RestoreStep { stage: stage.into(), ..RestoreStep::default() };
        let (mut steps, mut next) = (vec![step(Stage::Begin)], Some(<_>::default()));
        while let Some(from) = next {
            let page;
            (page, next) = self.sequencer.backup_page(0, from).expect("the cluster is open");
            let number = steps.len() as u64;
            steps.push(RestoreStep { number, page: Some(page), ..step(Stage::Page) });
        }
        steps.push(step(Stage::Finish));
        steps
    }

    /// Commits the oldest entry, even while stalled. Returns whether there was one.
    pub fn commit_one(&mut self) -> bool {
        let Some(entry) = self.uncommitted.pop_front() else { return false };
        let entry = if self.marks_deferrals { mark_deferral(&entry) } else { entry };
        let entry = [&[self.version], &entry[1..]].concat();
        self.sequencer.apply(self.now, 0, &entry).expect("a leader proposes only what applies");
        true
    }

    /// Answers the reads that are stuck, and all later ones.
    pub fn resume_reads(&mut self) {
        self.stuck_reads.take().into_iter().flatten().for_each(|read| _ = self.act(read));
    }

    /// Works until there is an operation, or nothing left to do.
    pub fn poll(&mut self) -> Option<Operation> {
        loop {
            match self.sequencer.poll().map(|output| self.act(output)) {
                Some(Some(operation)) => return Some(operation),
                None if self.stalled || !self.commit_one() => return None,
                _ => {}
            }
        }
    }

    fn act(&mut self, output: Output) -> Option<Operation> {
        match output {
            Output::Publish(published) => return Some(Operation::Publish(published)),
            Output::Notify { to, notice } => return Some(Operation::Notify(to, notice)),
            Output::PresenceQuery { group, .. } => return Some(Operation::PresenceQuery(group)),
            Output::Push { to, notice } => return Some(Operation::Push(to, notice)),
            Output::Revoked(device, _) => return Some(Operation::Revoked(device)),
            Output::SeatsDue(group, true) => _ = self.seats_due.insert(group),
            Output::SeatsDue(group, false) => _ = self.seats_due.remove(&group),
            Output::TreeUnreadable(group) => self.unreadable_trees.push(group),
            Output::Propose { entry, .. } => self.uncommitted.push_back(entry),
            Output::Append { stream, number, time_ms, bytes, .. } => {
                let items = self.history.entry(stream).or_default();
                assert!(items.last_key_value().is_none_or(|(last, _)| *last < number));
                items.insert(number, (time_ms, bytes));
            }
            Output::Read { .. } if self.stuck_reads.is_some() => {
                self.stuck_reads.as_mut()?.push(output);
            }
            Output::Read { ticket, stream: stream @ Stream::Trees(_), numbers, .. } => {
                let last = self.history.get(&stream).and_then(|it| it.range(numbers).next_back());
                let page = last.map(|(number, (_, bytes))| (*number, bytes.clone()));
                self.sequencer.handle_read(self.now, ticket, Vec::from_iter(page));
            }
            Output::Read { ticket, stream, numbers, .. } => {
                let items = self
                    .history
                    .get(&stream)
                    .into_iter()
                    .flat_map(|it| it.range(numbers.start()..));
                let page = items.map(|(number, (_, bytes))| (*number, bytes.clone()));
                self.sequencer.handle_read(self.now, ticket, page.take(self.page_items).collect());
            }
            Output::Lookup { origin, lookup, .. } => {
                self.claims_lookups.insert(lookup.id, (*lookup).clone());
                self.sequencer.handle_request(self.now, origin, (*lookup).into());
            }
            Output::Job(job) => self.sequencer.handle_done(self.now, job.run()),
            Output::Expire { before_ms, key_history_before_ms, .. } => {
                for (stream, items) in &mut self.history {
                    let is_kept = self.keeps_key_history && stream.is_key_history();
                    let before_ms = if is_kept { key_history_before_ms } else { before_ms };
                    items.retain(|_, (time_ms, _)| *time_ms >= before_ms);
                }
            }
        }
        None
    }
}

/// A sequencer of a cluster that writes this release's formats.
fn upgraded(now: Now, keys: &DirectoryKeys) -> Sequencer {
    let mut sequencer = Sequencer::new(now, LAYOUT, keys.clone());
    sequencer.set_versions(Versions::default().following(VERSION));
    sequencer
}

fn mark_deferral(entry: &[u8]) -> Bytes {
    let mut entry: LogEntry = crate::format::decode(entry).expect("a leader has just encoded it");
    if let Action::Record(_, Some(transition)) | Action::RollCommit(_, transition, _) =
        &mut entry.action
        && let Some(policy) = transition.policy.as_mut().filter(|it| it.remove() == Who::Anyone)
    {
        policy.set_remove(Who::AnyoneSparingAdmins);
    }
    crate::format::encode(&entry)
}
