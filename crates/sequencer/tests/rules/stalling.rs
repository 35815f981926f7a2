//! Members that waste their turns, on any number of devices, do not hold up a removal.

use std::ops::Range;
use std::time::Duration;

use hawser_protocol::wire::{Ask, Commit, Need, Reason, Stock, Who, notice::Kind};
use hawser_sequencer::sim::Operation;
use hawser_sequencer::{Job, Origin, Output};

use crate::commits::external_commit;
use crate::dock::Dock;
use crate::phone::GROUP;

const STEP: Duration = Duration::from_millis(10);

/// How long it takes until this phone is given a removal, while those ask for turn after turn.
fn wait_for_removal(dock: &mut Dock, honest: usize, stallers: &[Range<usize>]) -> Duration {
    for step in 0..3000 {
        let turns = dock.turns();
        if let Some(turn) = turns.into_iter().find(|it| it.0 == honest && !it.1.remove.is_empty()) {
            dock.take(turn);
            return step * STEP;
        }
        stallers.iter().cloned().flatten().for_each(|phone| dock.ask(phone, Need::Turn));
        dock.node.wait(STEP);
    }
    panic!("the removal starved");
}

#[test]
fn one_person_costs_a_removal_one_lease_whatever_their_devices() {
    let mut dock = Dock::new(3, Who::Admins);
    let siblings = dock.add_siblings(2..3, 63);
    siblings.clone().for_each(|phone| dock.ask(phone, Need::Turn));
    dock.ask_to_remove(0, 1);
    assert!(wait_for_removal(&mut dock, 0, &[siblings]) < Duration::from_millis(500));
    assert_eq!(dock.members(), [0, 2]);
}

#[test]
fn people_who_stall_together_cost_a_removal_two_leases_if_its_asker_is_online() {
    let mut dock = Dock::new(50, Who::Admins);
    (2..50).for_each(|phone| dock.ask(phone, Need::Turn));
    dock.ask_to_remove(0, 1);
    assert!(wait_for_removal(&mut dock, 0, &[2..26, 26..50]) < Duration::from_millis(900));
}

#[test]
fn ten_people_who_stall_together_do_not_keep_a_leave_from_a_member_that_never_asked() {
    let mut dock = Dock::new(12, Who::Admins);
    let siblings = dock.add_siblings(2..12, 5);
    dock.node.online = (2..12).chain(siblings.clone()).chain([0]).map(|it| dock.id(it)).collect();
    (2..12).for_each(|phone| dock.ask(phone, Need::Turn));
    dock.ask_to_remove(1, 1);
    assert!(wait_for_removal(&mut dock, 0, &[2..12, siblings]) < Duration::from_millis(2500));
}

#[test]
fn a_device_that_is_to_be_removed_loses_its_turn_at_once() {
    let mut dock = Dock::new(3, Who::Admins);
    dock.ask(2, Need::Turn);
    dock.only_turn();
    dock.ask_to_remove(0, 2);
    let turn = dock.only_turn();
    let commit = dock.build(2, vec![]);
    assert_eq!(dock.refusal(2, commit), Some(Reason::Queued));
    dock.take(turn);
}

#[test]
fn a_reseat_that_one_member_asks_for_and_never_makes_holds_a_removal_for_a_second() {
    let mut dock = Dock::new(600, Who::Admins);
    for phone in 0..600 {
        let package = dock.phones[phone].key_package(dock.node.host.now.wall_ms).key_package();
        let last_resort = package.to_bytes().into();
        dock.send(phone, Stock { batch: 1, last_resort, ..Stock::default() });
    }
    let report = Ask { group: GROUP, need: Need::Rejoin.into(), unreadable: 1, ..Ask::default() };
    dock.node.request(dock.id(2), report);
    let entry = dock.public_entry(2);
    let commit = external_commit(&mut dock, 2, &entry);
    dock.node.request(dock.id(2), commit);
    dock.phones.iter_mut().skip(1).for_each(|phone| phone.group = None);
    dock.follow();
    assert!(dock.only_turn().1.lease_ms > 1400);
    dock.ask_to_remove(0, 1);
    assert!(wait_for_removal(&mut dock, 0, &[]) < Duration::from_millis(1100));
}

/// Offers a commit, and returns the job that validates it, which the test runs when it likes.
pub(crate) fn offer_slowly(dock: &mut Dock, phone: usize, commit: Commit) -> Job {
    let origin = Origin { node: 0, session: 1, device: dock.id(phone), near: true };
    let host = &mut dock.node.host;
    host.sequencer.handle_request(host.now, origin, commit.into());
    let Some(Output::Job(job)) = host.sequencer.poll() else { panic!("it was not taken") };
    job
}

fn finish(dock: &mut Dock, job: Job) {
    dock.node.host.sequencer.handle_done(dock.node.host.now, job.run());
    dock.node.resume();
}

#[test]
fn a_commit_that_is_slow_to_validate_does_not_hold_up_a_removal() {
    for is_valid in [true, false] {
        let mut dock = Dock::new(4, Who::Admins);
        let mut commit = dock.build(2, vec![]);
        commit.signature.truncate(if is_valid { 64 } else { 0 });
        let slow = offer_slowly(&mut dock, 2, commit);
        dock.ask_to_remove(0, 1);
        dock.node.wait(Duration::from_millis(510));
        let (_, turn) = dock.only_turn();
        let removal = dock.phones[0].commit(vec![], &turn, dock.node.host.now.wall_ms);
        dock.node.host.stalled = true;
        dock.node.request(dock.id(0), removal);

        // Its verdict comes while the winner is being replicated, and must not reopen the epoch.
        dock.ask(3, Need::Turn);
        finish(&mut dock, slow);
        dock.follow();
        assert_eq!(dock.members(), [0, 2, 3]);
        let [Kind::Refusal(refusal)] = &dock.node.notices(dock.id(2))[..] else { panic!() };
        assert_eq!(refusal.reason(), Reason::WrongEpoch);
        let turn = dock.only_turn();
        dock.take(turn);
    }
}

#[test]
fn a_commit_that_is_slow_to_validate_still_wins_if_its_verdict_comes_first() {
    let mut dock = Dock::new(3, Who::Admins);
    let commit = dock.build(2, vec![]);
    let slow = offer_slowly(&mut dock, 2, commit);
    dock.ask_to_remove(0, 1);
    dock.node.wait(Duration::from_millis(510));
    let (_, turn) = dock.only_turn();
    let removal = dock.phones[0].commit(vec![], &turn, dock.node.host.now.wall_ms);
    let late = offer_slowly(&mut dock, 0, removal);
    [slow, late].into_iter().for_each(|job| finish(&mut dock, job));
    dock.follow();
    assert_eq!((dock.members(), dock.phones[0].mls().epoch().0), (vec![0, 1, 2], 2));
    dock.ask_to_remove(0, 1);
    assert!(wait_for_removal(&mut dock, 0, &[]) < Duration::from_millis(100));
}

#[test]
fn revocations_that_come_faster_than_turns_do_not_keep_a_commit_out() {
    let mut dock = Dock::new(3, Who::Admins);
    let mut siblings = dock.add_siblings(2..3, 4);
    dock.node.online = vec![dock.id(1)];
    let mut revoke = |dock: &mut Dock| {
        let revocation = dock.phones[2].identity.revoke(dock.id(siblings.next().unwrap()));
        assert_eq!(dock.refusal(2, revocation), None);
    };
    revoke(&mut dock);
    for _ in 0..3 {
        let turn = dock.only_turn();
        revoke(&mut dock);
        dock.take(turn);
        assert!(dock.node.host.sequencer.seats(dock.id(6))[0].last_record.is_none());
    }
    let turn = dock.only_turn();
    assert_eq!(dock.post(0, 1), Some(Reason::Halted), "until the last of them is out");
    dock.take(turn);
    assert_eq!(dock.post(0, 1), None);
}

#[test]
fn a_commit_that_leaves_a_departure_behind_may_change_nothing_else() {
    let mut dock = Dock::open(4);
    let newcomer = dock.enrol();
    dock.ask_to_remove(0, 3);
    let (_, turn) = dock.only_turn();
    dock.node.request(dock.id(1), dock.revocation(2));
    let add = dock.add(newcomer);
    let commit = dock.phones[0].commit(vec![add], &turn, dock.node.host.now.wall_ms);
    let [Kind::Refusal(refusal), Kind::Turn(turn)] = &dock.send(0, commit)[..] else { panic!() };
    assert_eq!((refusal.reason(), turn.removals_only), (Reason::Halted, true));
    dock.take((0, turn.clone()));
    assert_eq!(dock.members(), [0, 1]);
}

#[test]
fn a_member_whose_dead_links_are_named_first_is_invited_on_its_live_one() {
    let mut dock = Dock::new(3, Who::Admins);
    let stallers = dock.add_siblings(2..3, 36);
    let link = |phone, session| Origin { node: 0, session, device: dock.id(phone), near: true };
    let live = link(0, 9);
    let present = stallers.map(|phone| link(phone, 1)).chain((6..=9).map(|it| link(0, it)));
    let present = Vec::from_iter(present);
    dock.ask_to_remove(1, 1);
    let host = &mut dock.node.host;
    for _ in 0..200 {
        host.now.instant += STEP;
        host.sequencer.handle_timeout(host.now);
        while let Some(operation) = host.poll() {
            match operation {
                Operation::PresenceQuery(_) => {
                    host.sequencer.handle_present(host.now, GROUP, &present)
                }
                Operation::Notify(to, notice) if to == live => {
                    return assert!(matches!(notice.kind, Some(Kind::Turn(_))));
                }
                _ => {}
            }
        }
    }
    panic!("the only member that would commit had no turn in 2 s");
}

#[test]
fn a_member_that_missed_a_turn_does_not_wait_behind_every_device_of_another_person() {
    let mut dock = Dock::new(3, Who::Admins);
    let stallers = dock.add_siblings(2..3, 60);
    dock.node.online = stallers.chain([0]).map(|it| dock.id(it)).collect();
    dock.ask_to_remove(1, 1);
    let mut turns = 0;
    for _ in 0..300 {
        dock.node.wait(STEP);
        turns += dock.turns().iter().filter(|it| it.0 == 0).count();
    }
    assert!(turns >= 3, "{turns} turns in 3 s");
}

#[test]
fn a_member_that_wastes_turns_does_not_keep_others_changes_out_of_a_removals_commit() {
    let mut dock = Dock::new(3, Who::Admins);
    dock.ask(2, Need::Turn);
    dock.node.wait(50 * STEP);
    dock.turns();
    dock.ask_to_remove(1, 1);
    dock.ask(2, Need::Turn);
    assert!(dock.turns().iter().any(|(phone, turn)| *phone == 2 && !turn.remove.is_empty()));
    dock.ask(0, Need::Turn);
    let (phone, turn) = dock.turns().pop().unwrap();
    assert_eq!((phone, turn.remove.len(), turn.removals_only), (0, 1, false));
}

#[test]
fn a_device_that_waits_to_rejoin_is_not_asked_to_commit_a_removal() {
    let mut dock = Dock::new(4, Who::Admins);
    dock.node.online = [0, 3].map(|it| dock.id(it)).into();
    dock.ask(2, Need::Turn);
    dock.ask(3, Need::Rejoin);
    dock.ask_to_remove(1, 1);
    let mut removers = Vec::new();
    for _ in 0..200 {
        dock.node.wait(STEP);
        let turns = dock.turns().into_iter();
        removers.extend(turns.filter(|it| !it.1.remove.is_empty()).map(|it| it.0));
        dock.ask(3, Need::Rejoin);
    }
    assert!(removers.contains(&0) && !removers.contains(&3), "{removers:?}");
}

#[test]
fn people_who_stall_together_do_not_keep_a_member_from_rejoining() {
    let mut dock = Dock::open(20);
    // After one rejoin, other changes go before the next.
    dock.ask(1, Need::Rejoin);
    dock.only_turn();
    let entry = dock.public_entry(1);
    let commit = external_commit(&mut dock, 1, &entry);
    assert_eq!(dock.refusal(1, commit), None);

    (2..20).for_each(|phone| dock.ask(phone, Need::Turn));
    dock.ask(0, Need::Rejoin);
    let mut holders = Vec::new();
    while !holders.contains(&0) && holders.len() < 200 {
        dock.node.wait(10 * STEP);
        (2..20).for_each(|phone| dock.ask(phone, Need::Turn));
        holders.extend(dock.turns().into_iter().map(|(phone, _)| phone));
    }
    assert!(holders.len() <= 20, "those who asked earlier may go first, once: {holders:?}");
}
