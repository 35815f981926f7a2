//! Trees and large commits go at the device's pace, resume, and hold up only their own group.

use bytes::Bytes;
use hawser_protocol::chunks::join;
use hawser_protocol::wire::{
    Chunk, ChunkCredit, CommitBody, Entry, Follow, Hello, Message, Reason, Record, Resume, Subject,
    Unfollow, notice::Kind, record::Body,
};
use hawser_protocol::{GroupId, Identity};
use hawser_relay::gateway::Limits;
use hawser_relay::link::{Caller, Publication, SessionId, Update};

use crate::rig::{Rig, hello};

const CREDIT: u32 = 10_000;

fn group(number: u8) -> GroupId {
    GroupId::from_bytes([number; 16])
}

/// A member of groups 1 to 6, which follows them all.
fn member() -> (Rig, Identity, SessionId) {
    let mut rig = Rig::new(Limits::default(), 1);
    let who = rig.identity();
    (1..=6).for_each(|number| rig.publish(group(number), 0, &[who.device()], &[]));
    rig.settle();
    let cursors = (1..=6).map(|it| Follow { group: group(it), next: 1, ..Follow::default() });
    let (id, challenge) = rig.open();
    rig.send(
        id,
        Hello { cursors: cursors.collect(), chunk_credit: CREDIT, ..hello(&who, &challenge) },
    );
    take(&mut rig, id);
    (rig, who, id)
}

/// Publishes a commit, and returns its encoded record.
fn commit(rig: &mut Rig, group: GroupId, len: usize) -> Bytes {
    let records = &mut rig.logs.get_mut(&group).unwrap().records;
    let (number, commit) = (records.len() as u64, (0..len).map(|at| (at % 251) as u8).collect());
    let body = Some(Body::Commit(CommitBody { commit, ..CommitBody::default() }));
    let record = Bytes::from(Record { group, number, body, ..Record::default() }.encode_to_vec());
    records.push(record.clone());
    let publication = Publication { group, number, record: record.clone(), seating: None };
    rig.updates.push_back(Update::Publish(publication));
    record
}

/// The chunks that a session has been sent, and the group and number of each whole record.
fn take(rig: &mut Rig, id: SessionId) -> (Vec<Chunk>, Vec<(u8, u64)>) {
    rig.settle();
    let (mut chunks, mut records) = (Vec::new(), Vec::new());
    for notice in rig.take(id) {
        match notice.kind {
            Some(Kind::Chunk(chunk)) => chunks.push(chunk),
            Some(Kind::Record(record)) => records.push((record.group.low as u8, record.number)),
            _ => {}
        }
    }
    (chunks, records)
}

fn bytes_of(chunks: &[Chunk], group: GroupId) -> Bytes {
    chunks.iter().filter(|it| it.group == group).flat_map(|it| it.bytes.clone()).collect()
}

#[test]
fn a_large_commit_waits_for_credit_and_holds_up_only_its_own_group() {
    let (mut rig, _, id) = member();
    commit(&mut rig, group(1), 6000);
    let record = commit(&mut rig, group(1), 100_000);
    (1..=2).for_each(|number| rig.publish(group(number), 20_000, &[], &[]));
    let (first, records) = take(&mut rig, id);
    assert_eq!(records, [(1, 1), (2, 1)]);
    assert!((3900..4000).contains(&bytes_of(&first, group(1)).len()));

    rig.send(id, ChunkCredit { bytes: 1 << 20 });
    let (rest, records) = take(&mut rig, id);
    assert_eq!((bytes_of(&[first, rest].concat(), group(1)), records), (record, vec![(1, 3)]));
}

#[test]
fn a_commit_from_a_cached_page_begins_with_no_further_request() {
    let (mut rig, _, id) = member();
    let records = [0; 3].map(|_| commit(&mut rig, group(1), 30_000));
    take(&mut rig, id);
    for _ in 0..2 {
        rig.send(id, ChunkCredit { bytes: records[0].len() as u32 });
        assert_eq!(bytes_of(&take(&mut rig, id).0, group(1)).len(), records[0].len());
    }
}

#[test]
fn a_download_skips_only_bytes_that_the_device_really_has() {
    for is_right in [true, false] {
        let (mut rig, _, id) = member();
        let record = commit(&mut rig, group(1), 100_000);
        let Chunk { group, slot, size, .. } = take(&mut rig, id).0[0];
        let digest = hawser_mls::hash(&[&record[usize::from(!is_right)..60_000]]).to_vec().into();
        rig.send(id, Resume { group, slot, size, offset: 60_000, digest });
        rig.send(id, ChunkCredit { bytes: 1 << 20 });
        let from = if is_right { 60_000 } else { CREDIT as usize };
        assert_eq!(bytes_of(&take(&mut rig, id).0, group), record[from..]);
    }
}

#[test]
fn more_commits_than_slots_all_arrive_and_nothing_follows_the_end_of_a_seat() {
    let (mut rig, who, id) = member();
    let records = [1, 2, 3, 4, 5, 6].map(|number| commit(&mut rig, group(number), 30_000));
    rig.publish(group(2), 0, &[], &[who.device()]);
    rig.publish(group(2), 0, &[], &[]);
    let mut chunks = take(&mut rig, id).0;
    rig.send(id, Unfollow { group: group(1) });
    assert_eq!(take(&mut rig, id).0, [Chunk { group: group(1), ..Chunk::default() }]);

    rig.send(id, ChunkCredit { bytes: 1 << 20 });
    let (rest, whole) = take(&mut rig, id);
    chunks.extend(rest);
    for number in 2..=5 {
        assert_eq!(bytes_of(&chunks, group(number)), records[usize::from(number) - 1]);
    }
    assert_eq!(std::collections::BTreeSet::from_iter(whole), [(2, 2), (6, 1)].into());
}

#[test]
fn a_repeated_enter_brings_one_tree_and_a_fifth_tree_must_wait() {
    let (mut rig, who, id) = member();
    let caller = Caller { session: id, device: who.device() };
    let entry = |number| Entry {
        group: group(number),
        tree: vec![number; 50_000].into(),
        welcome: "welcome".into(),
        ..Entry::default()
    };
    commit(&mut rig, group(6), CREDIT as usize);
    take(&mut rig, id);
    for number in [1, 1, 2, 3, 4, 5] {
        rig.updates.push_back(Update::Notify(caller, Box::new(entry(number).into())));
    }
    assert_eq!(rig.refusals(id), [(Subject::Enter, Reason::Overloaded)]);

    rig.send(id, ChunkCredit { bytes: 1 << 20 });
    let chunks = take(&mut rig, id).0;
    let rest = chunks.iter().rfind(|it| it.group == group(1)).unwrap().rest.clone();
    assert_eq!(join(bytes_of(&chunks, group(1)), rest), Ok(Kind::Entry(entry(1))));
}
