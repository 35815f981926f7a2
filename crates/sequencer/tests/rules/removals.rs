//! Removing, leaving and being revoked.

use std::time::Duration;

use hawser_protocol::wire::{Need, Reason, Turn, Warrants, Who, notice::Kind, record::Body};
use hawser_sequencer::Origin;

use crate::dock::Dock;
use crate::phone::GROUP;

const MOMENT: Duration = Duration::from_millis(350);

#[test]
fn removals_ride_on_the_next_turn_whoever_holds_it() {
    let mut dock = Dock::new(5, Who::Admins);
    dock.ask(1, Need::Turn);
    dock.ask(2, Need::Turn);
    dock.ask_to_remove(0, 3);
    dock.ask_to_remove(0, 4);
    let turn = dock.only_turn();
    dock.take(turn);
    let turn = dock.only_turn();
    assert_eq!(turn.0, 2, "not an admin, but it carries an admin's warrants");
    dock.take(turn);
    assert_eq!(dock.members(), [0, 1, 2]);
}

#[test]
fn a_holder_cannot_drop_the_removals_of_its_turn() {
    let mut dock = Dock::open(3);
    dock.ask_to_remove(0, 2);
    dock.only_turn();
    let (commit, records) = (dock.build(0, vec![]), dock.node.records.len());
    assert_eq!(dock.refusal(0, commit), Some(Reason::Halted));
    assert_eq!(dock.node.records.len(), records);
}

/// A device resends a commit for each copy of its Turn, and reports one that is refused for good.
#[test]
fn a_commit_that_another_leader_could_take_is_not_refused_for_good() {
    let mut dock = Dock::open(3);
    dock.ask_to_remove(0, 2);
    let commit = dock.build(0, vec![]);
    assert_eq!(dock.refusal(0, commit.clone()).map(Reason::is_final), Some(false));
    dock.node.fail_over();
    assert_eq!(dock.refusal(0, commit), None);
}

#[test]
fn a_removal_needs_the_askers_signature_and_the_policys_leave() {
    let mut dock = Dock::new(3, Who::Admins);
    assert_eq!(dock.refusal(1, dock.removal(1, 2)), Some(Reason::Forbidden));
    assert_eq!(dock.refusal(1, dock.removal(0, 2)), Some(Reason::Invalid));
    let mut altered = dock.removal(0, 2);
    altered.removals[0].targets[0] = dock.id(1);
    assert_eq!(dock.refusal(0, altered), Some(Reason::Invalid));
}

#[test]
fn of_two_that_name_each_other_the_first_stays() {
    let mut dock = Dock::open(3);
    dock.ask_to_remove(2, 1);
    dock.ask_to_remove(1, 2);
    let turn = dock.only_turn();
    dock.take(turn);
    assert_eq!(dock.members(), [0, 2]);
}

#[test]
fn a_leave_is_committed_by_whoever_is_online() {
    let mut dock = Dock::new(3, Who::Admins);
    dock.node.online = vec![dock.id(1), dock.id(2)];
    dock.ask_to_remove(1, 1);
    let turn = dock.only_turn();
    dock.take(turn);
    assert_eq!(dock.members(), [0, 2]);
    let [seat] = dock.node.host.sequencer.seats(dock.id(1)).try_into().unwrap();
    assert_eq!(seat.last_record, Some(dock.node.records.len() as u64 - 1));
}

#[test]
fn a_leave_in_an_empty_room_halts_the_group_until_the_next_sender_commits_it() {
    let mut dock = Dock::open(3);
    dock.ask_to_remove(1, 1);
    dock.node.wait(MOMENT);
    dock.node.fail_over();
    let commit = dock.build(0, vec![]);
    assert_eq!(dock.refusal(0, commit), Some(Reason::Halted));

    let post = dock.phones[2].post(1);
    let [Kind::Turn(turn), Kind::Refusal(refusal)] = &dock.send(2, post)[..] else { panic!() };
    assert_eq!(refusal.reason(), Reason::Halted);
    dock.take((2, turn.clone()));
    assert_eq!((dock.post(2, 1), dock.members()), (None, vec![0, 2]));
}

#[test]
fn an_old_warrant_does_not_end_a_new_seat() {
    let mut dock = Dock::new(3, Who::Admins);
    let old = dock.removal(2, 2);
    let removal = dock.phones[0].remove(dock.id(2));
    dock.commit(0, vec![removal]);
    let add = dock.add(2);
    dock.commit(0, vec![add]);

    dock.node.online = vec![dock.id(0)];
    dock.node.request(dock.id(2), old.clone());
    dock.node.wait(MOMENT);
    assert_eq!(dock.turns(), []);
    let warrants = Warrants { removals: old.removals, revocations: vec![] };
    let turn = Turn { remove: vec![dock.id(2)], warrants, ..Turn::default() };
    let commit = dock.phones[1].commit(vec![], &turn, dock.node.host.now.wall_ms);
    assert_eq!(dock.refusal(1, commit), Some(Reason::Forbidden));
}

#[test]
fn a_request_from_a_seat_that_has_ended_removes_nobody() {
    let mut dock = Dock::new(3, Who::Anyone);
    let old = dock.removal(2, 1);
    let removal = dock.phones[0].remove(dock.id(2));
    dock.commit(0, vec![removal]);
    let add = dock.add(2);
    dock.commit(0, vec![add]);

    dock.node.online = vec![dock.id(0)];
    dock.node.request(dock.id(2), old);
    dock.node.wait(MOMENT);
    assert_eq!(dock.turns(), []);
}

#[test]
fn removals_are_spaced_so_that_senders_get_a_word_in() {
    let mut dock = Dock::open(4);
    dock.ask_to_remove(0, 3);
    let turn = dock.only_turn();
    dock.take(turn);
    dock.ask_to_remove(0, 2);
    assert_eq!(dock.turns(), []);
    dock.node.wait(MOMENT);
    assert_eq!(dock.only_turn().0, 0);
}

#[test]
fn a_removal_that_was_held_up_is_not_spaced_as_well_but_the_next_is() {
    let mut dock = Dock::open(5);
    dock.ask_to_remove(0, 4);
    for target in [3, 2] {
        let turn = dock.only_turn();
        dock.ask_to_remove(0, target);
        dock.node.wait(Duration::from_millis(160));
        dock.take(turn);
    }
    assert_eq!(dock.turns(), []);
    dock.node.wait(MOMENT);
    assert_eq!(dock.only_turn().1.remove, [dock.id(2)]);
}

#[test]
fn a_revoked_device_halts_its_groups_until_it_is_removed() {
    let mut dock = Dock::new(3, Who::Admins);
    let by_another_person = dock.phones[1].identity.revoke(dock.id(2));
    assert_eq!(dock.refusal(1, by_another_person), Some(Reason::BadCredential));
    assert_eq!(dock.refusal(1, dock.revocation(2)), None);
    assert_eq!(dock.refusal(2, dock.hello(2)), Some(Reason::Revoked));

    dock.node.online = vec![dock.id(1)];
    dock.node.wait(MOMENT);
    let turn = dock.only_turn();
    assert_eq!(dock.post(0, 1), Some(Reason::Halted));
    dock.take(turn);
    assert_eq!((dock.post(0, 1), dock.members()), (None, vec![0, 1]));
}

#[test]
fn a_revocation_is_confirmed_only_once_the_halt_is_committed() {
    let mut dock = Dock::open(3);
    dock.node.host.stalled = true;
    dock.node.request(dock.id(1), dock.revocation(2));
    let mut steps = Vec::new();
    while dock.node.commit_one() {
        let halted = dock.node.records.iter().any(|it| matches!(it.body, Some(Body::Departure(_))));
        let notices = dock.node.notices(dock.id(1));
        steps.push((halted, notices.iter().any(|it| matches!(it, Kind::Revoked(_)))));
    }
    // The revocation, its acknowledgement and the halt.
    assert_eq!(steps, [(false, false), (false, false), (true, true)]);
}

#[test]
fn a_member_with_a_dead_link_beside_its_live_one_is_invited_on_both() {
    let mut dock = Dock::open(2);
    dock.ask_to_remove(1, 1);
    let device = dock.id(0);
    let present = [1, 2].map(|session| Origin { node: 0, session, device, near: true });
    dock.node.host.sequencer.handle_present(dock.node.host.now, GROUP, &present);
    dock.node.wait(Duration::from_millis(1));
    let is_turn = |kind: &&Kind| matches!(kind, Kind::Turn(_));
    assert_eq!(dock.node.notices(device).iter().filter(is_turn).count(), 2);
}

#[test]
fn dead_links_that_are_always_named_first_do_not_keep_a_living_member_from_its_turn() {
    let mut dock = Dock::open(5);
    dock.ask_to_remove(4, 4);
    let present =
        [0, 1, 2, 3].map(|at| Origin { node: 0, session: 1, device: dock.id(at), near: true });
    for _ in 0..40 {
        dock.node.host.sequencer.handle_present(dock.node.host.now, GROUP, &present);
        dock.node.wait(Duration::from_millis(250));
    }
    assert!(dock.turns().iter().any(|(holder, _)| *holder == 3));
}

/// A commit need not remove a device that was revoked after its turn began.
#[test]
fn a_revoked_admins_proposal_evicts_nobody_in_a_turn_that_began_earlier() {
    let mut dock = Dock::new(4, Who::Admins);
    dock.node.online = vec![dock.id(1)];
    dock.ask_to_remove(3, 3);
    let (accomplice, turn) = dock.only_turn();
    assert_eq!(dock.refusal(2, dock.revocation(0)), None);

    let stolen = &dock.phones[0];
    let eviction = stolen.mls().propose(stolen.remove(dock.id(2)), &[]);
    let turn = Turn { proposals: vec![eviction.into()], ..turn };
    let commit = dock.phones[accomplice].commit(vec![], &turn, dock.node.host.now.wall_ms);
    assert_eq!(commit.proposals.len(), 1);
    let refusal = dock.refusal(accomplice, commit);
    dock.follow();
    assert_eq!(dock.members(), [0, 1, 2, 3]);
    assert!(refusal.is_some());
}

/// Phone 0, an admin, is leaving or being removed, and phone 1 holds a turn.
fn accomplice_of_a_going_admin(turn_came_first: bool) -> (Dock, Turn) {
    let mut dock = Dock::new(4, Who::Admins);
    let other = dock.add_siblings(0..1, 1).start;
    dock.join(other);
    dock.ask(1, Need::Turn);
    let mut turn = dock.only_turn();
    dock.ask_to_remove(other, 0);
    if !turn_came_first {
        dock.ask(3, Need::Turn);
        dock.take(turn);
        turn = dock.only_turn();
        assert_eq!((turn.0, &turn.1.remove[..]), (3, &[dock.id(0)][..]));
    }
    (dock, turn.1)
}

#[test]
fn an_admin_who_is_being_removed_takes_nobody_with_her_by_a_warrant() {
    for (turn_came_first, accomplice) in [(true, 1), (false, 3)] {
        let (mut dock, mut turn) = accomplice_of_a_going_admin(turn_came_first);
        turn.remove.push(dock.id(2));
        turn.warrants.removals.push(dock.phones[0].removal(dock.id(2)));
        let commit = dock.phones[accomplice].commit(vec![], &turn, dock.node.host.now.wall_ms);
        assert_eq!(dock.refusal(accomplice, commit), Some(Reason::Halted));
        dock.follow();
        assert!(dock.members().contains(&2));
    }
}

#[test]
fn an_admin_who_is_being_removed_takes_nobody_with_her_by_a_proposal() {
    let (mut dock, mut turn) = accomplice_of_a_going_admin(true);
    let admin = &dock.phones[0];
    turn.proposals.push(admin.mls().propose(admin.remove(dock.id(2)), &[]).into());
    let commit = dock.phones[1].commit(vec![], &turn, dock.node.host.now.wall_ms);
    assert_eq!(commit.proposals.len(), 1);
    assert_eq!(dock.refusal(1, commit), Some(Reason::Halted));
    dock.follow();
    assert!(dock.members().contains(&2));
}
