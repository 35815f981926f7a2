//! One replica, fed by hand with what a simulated network would hardly ever bring about.

use std::num::NonZeroU8;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use bytes::Bytes;
use raft::StateRole;
use raft::eraftpb::{Entry, Message, MessageType};

use super::Replica;
use super::leader::Phase;
use crate::config::{Config, Timing};
use crate::context::Context;
use crate::ids::{NodeId, ReplicaId, ShardId};
use crate::membership::Membership;
use crate::participation::Origin;
use crate::promise::{Answer, Prefix};
use crate::recovered::StoredShard;
use crate::storage::{DiskError, LogReader, ShardState, SnapshotMeta};
use crate::wire::Envelope;

static DATA: [u8; 1024] = [1; 1024];

/// An endless log, which notes the most entries that were read at once.
#[derive(Default)]
struct Reader(AtomicUsize);

impl LogReader for Reader {
    fn entries(&self, _: ShardId, range: Range<u64>, max: usize) -> Result<Vec<Entry>, DiskError> {
        let entries = Vec::from_iter(range.map(entry).take(max.div_ceil(DATA.len())));
        self.0.fetch_max(entries.len(), Relaxed);
        Ok(entries)
    }
}

fn entry(index: u64) -> Entry {
    Entry { index, term: 1, data: Bytes::from_static(&DATA), ..Entry::default() }
}

fn voter(node: u16) -> ReplicaId {
    ReplicaId::from_parts(NodeId(node), 2)
}

/// From voter 1 to voter 0.
fn message(msg_type: MessageType, term: u64) -> Message {
    Message { msg_type, term, from: voter(1).0, to: voter(0).0, ..Message::default() }
}

/// From voter 1 to voter 0, in term 2.
fn envelope() -> Envelope {
    Envelope { from: voter(1), to: voter(0), term: 2 }
}

/// Voter 0 of three, restarted with its vote, with entries up to `last_index` yet to apply.
fn restarted(last_index: u64) -> (Replica, Context, Arc<Reader>) {
    let config = Config {
        id: NodeId(0),
        nodes: Vec::new(),
        homes: vec![String::new()],
        nodes_per_leader: NonZeroU8::MIN,
        may_found: false,
        timing: Timing::default(),
    };
    let (mut context, reader) = (Context::new(config, 0, Instant::now()), Arc::<Reader>::default());
    let voters = (0..3).map(voter).collect();
    let membership = Arc::new(Membership { voters, lineage: 1, ..Membership::default() });
    let state = ShardState { term: 1, commit: last_index, whole: true };
    let snapshot = Some((SnapshotMeta { index: 1, term: 1, membership }, Bytes::new()));
    let stored = StoredShard::read(ShardId(0), state, snapshot, last_index, &*reader).unwrap();
    (Replica::recover(ShardId(0), stored, Some(voter(0)), None, &mut context), context, reader)
}

#[test]
fn a_handover_does_not_make_a_replaying_replica_read_its_whole_log_at_once() {
    let (mut shard, mut context, reader) = restarted(50_000);
    shard.step(message(MessageType::MsgTimeoutNow, 1), &mut context);
    assert!(reader.0.load(Relaxed) <= 4096, "{:?} entries were read at once", reader.0);

    while shard.has_backlog() {
        shard.resume();
        shard.advance(&mut context);
    }
    shard.step(message(MessageType::MsgTimeoutNow, 1), &mut context);
    assert_eq!(shard.node.raft().state, StateRole::Candidate);
}

#[test]
fn a_late_rejection_does_not_make_a_leader_probe_below_what_is_matched() {
    let (mut shard, mut context, _) = restarted(10);
    shard.node.raft().become_candidate();
    shard.node.raft().become_leader();
    let answer = Message { index: 10, ..message(MessageType::MsgAppendResponse, 2) };
    shard.step(answer.clone(), &mut context);
    for (index, reject_hint) in [(11, 10), (10, 4)] {
        shard.step(Message { reject: true, index, reject_hint, ..answer.clone() }, &mut context);
    }
    let progress = shard.node.raft().prs().get(voter(1).0).unwrap();
    assert_eq!((progress.matched, progress.next_idx), (10, 11));
}

#[test]
fn a_burst_of_entries_leaves_no_large_buffer() {
    let (mut shard, mut context, _) = restarted(1);
    let (append, entries) = (message(MessageType::MsgAppend, 1), (2..50_000).map(entry).collect());
    shard.step(Message { index: 1, log_term: 1, entries, ..append }, &mut context);
    shard.advance(&mut context);
    assert_eq!(shard.logged(), 49_999);
    assert!(shard.node.raft().raft_log.unstable.entries.capacity() <= 1024);
}

/// Otherwise its next cold start, however much later, would be taken for the upgrade from format 6.
#[test]
fn a_leader_that_kept_its_vote_through_an_upgrade_logs_its_membership_in_the_present_format() {
    let (mut shard, mut context, _) = restarted(1);
    shard.node.raft().become_candidate();
    shard.node.raft().become_leader();
    shard.observe_role(&mut context);
    shard.set_phase(Phase::Open { uncommitted_bytes: 0 }, &mut context);
    shard.change_voters(None, &mut context);
    shard.advance(&mut context);
    assert!(shard.log().membership_at(shard.end().index).last_cold_start.is_some());
}

/// Bug N44. It would otherwise give those indexes to other entries, in the same term.
#[test]
fn a_leader_halts_if_a_follower_has_more_of_its_entries_than_it_has() {
    let (mut shard, mut context, _) = restarted(10);
    shard.node.raft().become_candidate();
    shard.node.raft().become_leader();
    shard.observe_role(&mut context);
    for (index, failure) in [(11, None), (12, Some(DiskError::Resumed))] {
        shard.step(Message { index, ..message(MessageType::MsgAppendResponse, 2) }, &mut context);
        assert_eq!(context.failure, failure);
    }
}

/// Bug N44. Otherwise a leader that has been put back would wait for ever for those voters.
#[test]
fn a_leader_halts_if_a_voter_knows_of_a_proposal_that_it_has_not_made() {
    let resumed = || Some(DiskError::Resumed);
    for (is_own, index, logged, outcome) in [
        (true, 12, 11, (12, None)),
        (false, 12, 11, (11, resumed())),
        (true, 13, 11, (11, resumed())),
        (true, 12, 12, (11, resumed())),
    ] {
        let (mut shard, mut context, _) = restarted(10);
        shard.node.raft().become_candidate();
        shard.node.raft().become_leader();
        shard.observe_role(&mut context);
        let entry = |is_own| Entry { data: vec![u8::from(is_own)].into(), ..Entry::default() };
        shard.reserve(entry(true), true, &mut context);
        let prefix = Prefix { index, ..Prefix::default().then(&entry(is_own)) };
        shard.note_confirmation(
            envelope(),
            Answer { round: 1, prefix, logged, ..Answer::default() },
            &mut context,
        );
        assert_eq!((shard.end().index, context.failure), outcome);
    }
}

/// Bug N44. The candidate has been put back to before its election, and has a shorter log.
#[test]
fn a_candidate_gets_a_vote_only_once_in_a_term() {
    let (mut shard, mut context, _) = restarted(10);
    for (index, is_refused) in [(12, false), (10, true)] {
        let request = Message { index, log_term: 1, ..message(MessageType::MsgRequestVote, 2) };
        shard.step(request, &mut context);
        assert_eq!(shard.node.take_messages()[0].reject, is_refused);
    }
}

/// Voter 1 leads, and is captured.
#[test]
fn a_leader_that_names_an_old_index_hides_nothing_that_the_reader_has_logged() {
    let (mut shard, mut context, _) = restarted(1);
    let append = Message { index: 1, log_term: 1, commit: 1, ..message(MessageType::MsgAppend, 1) };
    shard.step(Message { entries: vec![entry(2)].into(), ..append }, &mut context);
    shard.advance(&mut context);
    shard.begin_read(7, crate::Urgency::Prompt, &mut context);
    let readable = crate::Event::Readable { shard: ShardId(0), id: 7 };
    for commit in [1, 2] {
        shard.step(Message { commit, ..message(MessageType::MsgHeartbeat, 1) }, &mut context);
        shard.take_read_index(NodeId(1), 7, 1);
        shard.take_write();
        shard.written(&mut context);
        shard.advance(&mut context);
        assert_eq!(context.events.contains(&readable), commit == 2);
    }
}

/// Bug KA22. Raft would panic.
#[test]
fn a_follower_halts_if_its_leader_commits_entries_that_it_has_forgotten() {
    for origin in [Origin::Disk, Origin::Empty, Origin::Process(voter(0))] {
        let (mut shard, mut context, _) = restarted(10);
        shard.origin = origin;
        for (commit, failure) in [(10, None), (11, Some(DiskError::Resumed))] {
            shard.step(Message { commit, ..message(MessageType::MsgHeartbeat, 1) }, &mut context);
            assert_eq!(context.failure, failure);
        }
    }
}
