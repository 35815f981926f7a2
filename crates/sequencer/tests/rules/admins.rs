//! An admin's rights end with her membership, whatever the committer would like.

use std::time::Duration;

use hawser_mls::{CommitRequest, NO_PROPOSALS, Proposal};
use hawser_protocol::limits::SPARE_TARGETS;
use hawser_protocol::rules::{judge_commit, unix_time};
use hawser_protocol::wire::{
    Ask, LabelDigests, Message, Need, Policy, Reason, Turn, Warrants, Who,
};

use crate::dock::Dock;
use crate::padding::{OVERFLOWING_PEOPLE, padded};
use crate::phone::{GROUP, Phone, upload};

fn policy(dock: &Dock, admins: &[usize]) -> Policy {
    let admins = admins.iter().map(|phone| dock.phones[*phone].identity.account()).collect();
    Policy { remove: Who::Admins.into(), admins, ..Policy::open() }
}

fn setting(policy: &Policy) -> Proposal {
    Proposal::GroupContextExtensions(policy.to_extensions())
}

fn policy_of(dock: &Dock, phone: usize) -> Policy {
    Policy::of(dock.phones[phone].mls().public().extensions()).unwrap()
}

/// Four people, of whom anyone may add and only these may remove.
fn with_admins(admins: &[usize]) -> Dock {
    let mut dock = Dock::open(4);
    dock.commit(0, vec![setting(&policy(&dock, admins))]);
    dock
}

/// Has phone 3 commit its turn with these proposals besides.
fn answer(dock: &mut Dock, turn: &Turn, own: Vec<Proposal>) -> Option<Reason> {
    let commit = dock.phones[3].commit(own, turn, dock.node.host.now.wall_ms);
    let refusal = dock.refusal(3, commit);
    dock.follow();
    refusal
}

fn turn_for_phone_3(dock: &mut Dock) -> Turn {
    dock.ask(3, Need::Turn);
    dock.node.wait(Duration::from_secs(2));
    dock.turns().into_iter().rfind(|(phone, _)| *phone == 3).expect("a turn").1
}

#[test]
fn a_committer_can_neither_keep_a_departing_admin_listed_nor_choose_the_successor() {
    let heir = (1..4).min_by_key(|phone| with_admins(&[0]).phones[*phone].identity.account());
    for admins in [&[0][..], &[], &[1], &[2], &[3], &[1, 2, 3]] {
        let mut dock = with_admins(&[0]);
        dock.ask_to_remove(0, 0);
        let (turn, own) = (turn_for_phone_3(&mut dock), setting(&policy(&dock, admins)));
        let expected = (admins != heir.as_slice()).then_some(Reason::Forbidden);
        assert_eq!(answer(&mut dock, &turn, vec![own]), expected, "{admins:?}");
    }
}

#[test]
fn a_commit_that_removes_an_admin_and_sets_no_policy_is_refused() {
    let mut dock = with_admins(&[0, 1]);
    let proposals = vec![dock.phones[0].remove(dock.id(1))];
    let (request, now) =
        (CommitRequest { proposals, ..<_>::default() }, unix_time(dock.node.host.now.wall_ms));
    let Phone { group: Some(group), identity, trust, rng, .. } = &mut dock.phones[0] else {
        panic!("a member")
    };
    let built = group.commit(request, now, trust, rng).unwrap();
    let commit = upload(&built, group.epoch().0, Vec::new()).signed(identity.key());
    assert_eq!(dock.refusal(0, commit), Some(Reason::Forbidden));
}

#[test]
fn an_admin_whose_phone_is_swapped_in_one_commit_stays_one() {
    let mut dock = with_admins(&[0]);
    let new = dock.sponsor(0);
    dock.node.request(dock.id(new), dock.revocation(0));
    let (turn, add) = (turn_for_phone_3(&mut dock), dock.add(new));
    assert_eq!(answer(&mut dock, &turn, vec![add]), None);
    assert_eq!((dock.members(), policy_of(&dock, 3)), (vec![1, 2, 3], policy(&dock, &[0])));
}

#[test]
fn an_accomplice_cannot_keep_a_dismissed_admin_in_office_by_swapping_her_phone() {
    for revokes_first in [false, true] {
        let mut dock = with_admins(&[0, 1]);
        let (new, epoch) = (dock.sponsor(1), dock.phones[0].mls().epoch().0);
        if revokes_first {
            dock.node.request(dock.id(new), dock.revocation(1));
        }
        let removal = dock.dismissal(1, epoch);
        dock.send(0, Ask { group: GROUP, removals: vec![removal], ..Ask::default() });
        let (turn, add) = (turn_for_phone_3(&mut dock), dock.add(new));
        assert_eq!(answer(&mut dock, &turn, vec![add]), Some(Reason::Halted));
        let turn = turn_for_phone_3(&mut dock);
        assert_eq!(answer(&mut dock, &turn, vec![]), None);
        assert_eq!(policy_of(&dock, 3), policy(&dock, &[0]));
    }
}

#[test]
fn a_dismissed_admin_cannot_stay_by_leaving_while_an_accomplice_adds_her_next_phone() {
    for leaves_first in [false, true] {
        let mut dock = with_admins(&[0, 1]);
        let (new, epoch) = (dock.sponsor(1), dock.phones[0].mls().epoch().0);
        dock.ask(3, Need::Turn);
        let (_, early) = dock.only_turn();
        if leaves_first {
            dock.ask_to_remove(1, 1);
        }
        let removal = dock.dismissal(1, epoch);
        dock.send(0, Ask { group: GROUP, removals: vec![removal], ..Ask::default() });
        let add = dock.add(new);
        assert_eq!(answer(&mut dock, &early, vec![add]), None);
        let turn = turn_for_phone_3(&mut dock);
        assert!(turn.remove.contains(&dock.id(new)), "her next phone stays ({leaves_first})");
        assert_eq!(answer(&mut dock, &turn, vec![]), None);
        assert_eq!(policy_of(&dock, 3), policy(&dock, &[0]));
    }
}

#[test]
fn a_member_who_may_add_cannot_choose_the_last_admins_successor() {
    let mut dock = with_admins(&[0]);
    let account = |dock: &Dock, phone: usize| dock.phones[phone].identity.account();
    let lowest = (1..4).map(|phone| account(&dock, phone)).min().unwrap();
    // Anyone can read account ids in the directory.
    let friend = loop {
        let phone = dock.enrol();
        if account(&dock, phone) < lowest {
            break phone;
        }
    };
    let add = dock.add(friend);
    dock.commit(3, vec![add]);
    dock.node.request(dock.id(1), dock.revocation(0));
    let turn = turn_for_phone_3(&mut dock);
    assert_eq!(answer(&mut dock, &turn, vec![]), None);
    assert_ne!(policy_of(&dock, 3), policy(&dock, &[friend]), "a member has chosen the successor");
}

#[test]
fn an_admin_can_neither_promote_an_outsider_nor_leave_nobody_who_may_remove() {
    for admins in [&[0, 4][..], &[]] {
        let mut dock = with_admins(&[0]);
        dock.enrol();
        let commit = dock.build(0, vec![setting(&policy(&dock, admins))]);
        assert_eq!(dock.refusal(0, commit), Some(Reason::Forbidden), "{admins:?}");
    }
}

#[test]
fn only_an_admin_renames_and_a_successor_keeps_the_name() {
    let mut dock = Dock::new(3, Who::Admins);
    let public = dock.phones[1].mls().public().clone();
    let policy = Policy::of(public.extensions()).unwrap();
    let named = |byte: u8, policy: &Policy| {
        let digests = LabelDigests { name: vec![byte; 32].into(), ..LabelDigests::default() };
        Proposal::GroupContextExtensions(digests.to_extensions(policy))
    };
    let commit = dock.build(1, vec![named(1, &policy)]);
    assert_eq!(dock.refusal(1, commit), Some(Reason::Forbidden));
    dock.commit(0, vec![named(2, &policy)]);

    let due = policy
        .after_removing(&public, &[dock.id(0)], &[dock.phones[0].identity.account()])
        .unwrap();
    let warrants = Warrants { removals: dock.removal(0, 0).removals, ..Warrants::default() };
    let time_ms = dock.node.host.now.wall_ms;
    for (byte, is_valid) in [(1, false), (2, true)] {
        let admin = dock.id(0);
        let phone = &mut dock.phones[1];
        let (proposals, data) =
            (vec![phone.remove(admin), named(byte, &due)], warrants.encode_to_vec());
        let request = CommitRequest { proposals, authenticated_data: &data, ..<_>::default() };
        let keys = phone.group.as_ref().unwrap();
        let built = keys.commit(request, unix_time(time_ms), &phone.trust, &mut phone.rng).unwrap();
        let judged =
            judge_commit(&phone.trust, keys.public(), &built.commit, NO_PROPOSALS, time_ms);
        assert_eq!(judged.is_ok(), is_valid);
    }
}

/// Only an admin could then remove the successor, so no member could end the halt.
#[test]
fn a_member_whose_removal_is_logged_does_not_succeed_the_last_admin() {
    assert_eq!(succession_behind_a_logged_removal(0).1, Some(Reason::Halted));
}

/// Bug N310.
#[test]
fn a_halt_ends_although_the_last_admins_successor_is_among_more_removals_than_fit_one_commit() {
    assert_eq!(post_after_succession(0), None, "the control has failed");
    assert_eq!(post_after_succession(OVERFLOWING_PEOPLE), None, "the group is still halted");
}

/// Has a member take every turn that it is given for 30 seconds, and then post.
fn post_after_succession(people: usize) -> Option<Reason> {
    let (mut dock, _, committer) = succession_behind_a_logged_removal(people);
    dock.node.online = vec![dock.id(committer)];
    for _ in 0..100 {
        dock.follow();
        dock.node.wait(Duration::from_millis(300));
        if let Some((_, turn)) = dock.turns().into_iter().rfind(|it| it.0 == committer) {
            let commit = dock.phones[committer].commit(vec![], &turn, dock.node.host.now.wall_ms);
            dock.node.request(dock.id(committer), commit);
        }
    }
    dock.post(committer, 1)
}

/// Commits the last admin's leave after her successor's removal has been logged, along with those of
/// 63 devices of each of so many other people. Returns the relay's refusal, and the committer.
fn succession_behind_a_logged_removal(people: usize) -> (Dock, Option<Reason>, usize) {
    let mut dock = Dock::open(5 + people);
    let mut others = Vec::from_iter(1..5 + people);
    others.sort_by_key(|phone| dock.phones[*phone].identity.account());
    let [heir, committer, asker, _, ref owners @ ..] = others[..] else { unreachable!() };
    let siblings = Vec::from_iter(owners.iter().map(|&it| (it, dock.add_siblings(it..it + 1, 63))));
    let sparing = |dock: &Dock, admin| Policy {
        remove: Who::AnyoneSparingAdmins.into(),
        ..policy(dock, &[admin])
    };
    let earlier = dock.phones[0].mls().epoch().0;
    dock.commit(0, vec![setting(&sparing(&dock, 0))]);
    dock.node.wait(Duration::from_secs(10));
    dock.node.online = vec![dock.id(committer)];
    dock.ask_to_remove(0, 0);
    let (_, turn) = dock.only_turn();

    // The turn lapses, and all the removals are logged, before its commit comes.
    dock.ask_to_remove(asker, heir);
    for (owner, devices) in siblings {
        for device in devices {
            let ask = padded(&dock, owner, earlier, &[device], SPARE_TARGETS as u64);
            dock.node.request(dock.id(owner), ask);
        }
    }
    dock.node.online.clear();
    dock.node.wait(Duration::from_secs(3));
    assert_eq!(dock.post(asker, 1), Some(Reason::Halted));
    let own = vec![setting(&sparing(&dock, heir))];
    let commit = dock.phones[committer].commit(own, &turn, dock.node.host.now.wall_ms);
    let refusal = dock.refusal(committer, commit);
    (dock, refusal, committer)
}

/// Bug K19. Members still accept both commits, as old logs hold some like them.
#[test]
fn where_an_earlier_release_let_anyone_remove_the_last_admin_is_spared_and_succeeded() {
    let mut dock = Dock::open(4);
    let old =
        Policy { remove: Who::Anyone.into(), post: Who::Admins.into(), ..policy(&dock, &[0]) };
    dock.commit(0, vec![setting(&old)]);
    dock.node.wait(Duration::from_secs(10));
    let removals = vec![dock.phones[1].removal(dock.id(0))];
    let ask = Ask { group: GROUP, removals, ..Ask::default() };
    assert_eq!(dock.refusal(1, ask), Some(Reason::Forbidden));
    let commit = dock.build(1, vec![dock.phones[1].remove(dock.id(0))]);
    assert_eq!(dock.refusal(1, commit), Some(Reason::Forbidden));

    dock.node.online = vec![dock.id(3)];
    dock.ask_to_remove(0, 0);
    let (_, turn) = dock.only_turn();
    assert_eq!(answer(&mut dock, &turn, vec![setting(&Policy::open())]), Some(Reason::Invalid));
    dock.node.wait(Duration::from_secs(3));
    let (_, turn) = dock.turns().pop().unwrap();
    assert_eq!(answer(&mut dock, &turn, Vec::new()), None);
    let next = policy_of(&dock, 3);
    assert_eq!((next.admins.len(), next.post()), (1, Who::Admins));
}

/// Bug XK5. The relays' copy of that policy is also the mark of a deferred succession.
#[test]
fn anyone_is_removed_from_a_group_that_was_founded_to_spare_admins_and_has_none() {
    let policy = Policy { remove: Who::AnyoneSparingAdmins.into(), ..Policy::open() };
    let mut dock = Dock::under(4, &policy);
    dock.node.fail_over();
    let ask = dock.removal(0, 3);
    assert_eq!(dock.refusal(0, ask), Some(Reason::Unavailable));
    dock.ask_to_remove(0, 3);
    let turn = dock.only_turn();
    dock.take(turn);
    assert_eq!(dock.members(), [0, 1, 2]);

    dock.node.fail_over();
    dock.node.wait(Duration::from_secs(10));
    dock.commit(1, vec![dock.phones[1].remove(dock.id(2))]);
    assert_eq!(dock.members(), [0, 1]);
}

/// Bug KA18.
#[test]
#[should_panic(expected = "a member posts where only admins could")]
fn a_deferred_succession_does_not_open_a_group_to_posts() {
    let mut dock = Dock::open(4);
    let old =
        Policy { post: Who::Admins.into(), admins: policy(&dock, &[0]).admins, ..Policy::open() };
    dock.node.host.marks_deferrals = true;
    dock.commit(0, vec![setting(&old)]);
    dock.node.fail_over();
    dock.node.wait(Duration::from_secs(10));
    assert_eq!(dock.post(3, 1), Some(Reason::Forbidden));
    dock.node.online = vec![dock.id(3)];
    dock.ask_to_remove(0, 0);
    let (_, turn) = dock.only_turn();
    assert_eq!(answer(&mut dock, &turn, vec![setting(&Policy::open())]), None);
    dock.node.host.marks_deferrals = false;
    dock.node.fail_over();
    assert!(dock.post(3, 1).is_some(), "a member posts where only admins could");
}
