//! What a gateway asks of a reader of history that is late. Bugs XP1 and XP4.

use std::collections::BTreeSet;
use std::iter::from_fn;
use std::time::Duration;

use hawser_protocol::GroupId;
use hawser_protocol::wire::{Credit, Follow};
use hawser_relay::gateway::{Lane, Limits};
use hawser_relay::link::{Command, Content, Page, SessionId, Update};

use crate::rig::{GROUP, PLENTY, Rig};

/// Lets the gateway and the node do all that they can, but for answering reads.
fn run(rig: &mut Rig) {
    for _ in 0..20 {
        rig.serve();
        rig.deliver(usize::MAX);
        Lane::ALL.into_iter().for_each(|lane| drop(rig.write(lane, usize::MAX)));
    }
}

/// A device connects that has missed so many records of a group of its own.
fn arrive(rig: &mut Rig, group: GroupId, missed: usize) -> SessionId {
    let who = rig.device_of(&format!("p{}", rig.logs.len()));
    rig.publish(group, 0, &[who.device()], &[]);
    (0..missed).for_each(|_| rig.publish(group, 0, &[], &[]));
    rig.deliver(usize::MAX);
    let id = rig.dial(&who, vec![Follow { group, next: 1, ..Follow::default() }], PLENTY);
    run(rig);
    id
}

/// More short backlogs than the gateway reads at once, of which the node has answered none.
fn crowded() -> (Rig, Vec<SessionId>) {
    let mut rig = Rig::new(Limits::default(), 1);
    let groups = (0..300).map(|it| GroupId::from_bytes(u128::to_be_bytes(it)));
    let sessions = Vec::from_iter(groups.map(|group| arrive(&mut rig, group, 320)));
    assert!(rig.reads.len() < sessions.len());
    (rig, sessions)
}

#[test]
fn a_record_that_is_in_memory_waits_for_no_crowd() {
    let (mut rig, _) = crowded();
    rig.logs.entry(GROUP).or_default().is_in_memory = true;
    let id = arrive(&mut rig, GROUP, 1);
    assert_eq!(rig.numbers(id), [1]);
}

#[test]
fn a_group_that_is_opened_is_read_at_once_though_its_read_was_queued_behind_a_crowd() {
    let (mut rig, _) = crowded();
    let id = arrive(&mut rig, GROUP, 1);
    assert!(!rig.reads.contains(&(GROUP, 1)));
    rig.send(id, Credit { open: vec![GROUP], ..Credit::default() });
    run(&mut rig);
    assert!(rig.reads.contains(&(GROUP, 1)));
}

#[test]
fn a_read_that_is_under_way_is_hastened_once_when_its_group_is_opened() {
    let mut rig = Rig::new(Limits::default(), 1);
    let id = arrive(&mut rig, GROUP, 1);
    (0..3).for_each(|_| rig.send(id, Credit { open: vec![GROUP], ..Credit::default() }));
    let commands = Vec::from_iter(from_fn(|| rig.gateway.poll_command(rig.now)));
    assert!(matches!(commands[..], [Command::Read { from: 1, is_open: true, .. }]), "{commands:?}");
}

#[test]
fn a_reader_that_is_late_is_asked_for_nothing_more() {
    let (mut rig, _) = crowded();
    let asked = BTreeSet::from_iter(rig.reads.clone());
    for _ in 0..40 {
        rig.wait(Duration::from_secs(1));
        run(&mut rig);
    }
    assert_eq!(BTreeSet::from_iter(rig.reads.clone()), asked);
}

#[test]
fn a_read_that_nobody_wants_is_withdrawn_and_leaves_its_room_to_another() {
    let (mut rig, sessions) = crowded();
    let asked = rig.reads.clone();
    rig.gateway.close(sessions[0]);
    run(&mut rig);
    assert!(!rig.reads.contains(&asked[0]) && rig.reads.len() == asked.len());
}

#[test]
fn a_read_that_keeps_failing_backs_off() {
    let (mut rig, mut failures) = (Rig::new(Limits::default(), 1), 0);
    let id = arrive(&mut rig, GROUP, 1);
    for _ in 0..8 * 30 {
        for (group, from) in std::mem::take(&mut rig.reads) {
            let page = Page { group, from, content: Content::Unavailable };
            rig.gateway.handle_update(rig.now, Update::Page(0, page));
            failures += 1;
        }
        rig.wait(Duration::from_millis(125));
        rig.serve();
    }
    assert!(failures < 15, "{failures} reads in 30 s");
    rig.wait(Duration::from_secs(4));
    rig.settle();
    assert_eq!(rig.numbers(id), [1]);
}
