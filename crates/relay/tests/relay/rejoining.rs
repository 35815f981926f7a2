//! A device that has missed a little is soon live again, on a link that is full.

use hawser_protocol::GroupId;
use hawser_protocol::wire::{Follow, notice::Kind};
use hawser_relay::gateway::{Lane, Limits};
use hawser_relay::link::SessionId;

use crate::rig::{GROUP, PLENTY, Rig};

const MISSED: GroupId = GroupId::from_bytes([2; 16]);
const RECORDS: u64 = 5000;

/// Sessions that are live in [`GROUP`], and have missed so many records of another group.
fn returning(missed: &[u64]) -> (Rig, Vec<SessionId>) {
    let mut rig = Rig::new(Limits::default(), 1);
    let members = Vec::from_iter(missed.iter().map(|_| rig.identity()));
    let devices = Vec::from_iter(members.iter().map(|it| it.device()));
    [GROUP, MISSED].into_iter().for_each(|group| rig.publish(group, 0, &devices, &[]));
    (1..RECORDS).for_each(|_| rig.publish(MISSED, 200, &[], &[]));
    rig.settle();
    let follow = |(group, next)| Follow { group, next, ..Follow::default() };
    let sessions = Vec::from_iter(members.iter().zip(missed).map(|(member, missed)| {
        rig.dial(member, [(GROUP, 1), (MISSED, RECORDS - missed)].map(follow).into(), PLENTY)
    }));
    for _ in 0..2 {
        rig.serve();
        rig.deliver(usize::MAX);
    }
    rig.write(Lane::Greeting, usize::MAX);
    (rig, sessions)
}

/// Gives the backlogs one write, and returns whether the session then has the last record.
fn write_history(rig: &mut Rig, id: SessionId) -> bool {
    rig.write(Lane::Backlog, 1);
    rig.serve();
    for place in std::mem::take(&mut rig.reads) {
        rig.updates.push_back(rig.page(place));
    }
    rig.deliver(usize::MAX);
    let is_last = |it: &Kind| matches!(it, Kind::Record(it) if (it.group, it.number) == (MISSED, RECORDS - 1));
    rig.take(id).iter().flat_map(|it| &it.kind).any(is_last)
}

/// Under a write limit, a session in a busy group nearly always has a live record waiting.
#[test]
fn live_records_that_wait_do_not_cost_a_session_its_turns_at_history() {
    let (mut rig, sessions) = returning(&[1000]);
    let has_caught_up = (0..100).any(|_| {
        rig.write(Lane::Live, usize::MAX);
        rig.chatter(1, 200);
        rig.deliver(usize::MAX);
        write_history(&mut rig, sessions[0])
    });
    assert!(has_caught_up);
}

#[test]
fn a_device_that_has_only_moved_does_not_queue_behind_those_that_were_away() {
    let (mut rig, sessions) = returning(&[[RECORDS; 100].as_slice(), &[20]].concat());
    (0..10).for_each(|_| _ = write_history(&mut rig, sessions[0]));
    assert!(rig.numbers(sessions[100]).contains(&(RECORDS - 1)));
}
