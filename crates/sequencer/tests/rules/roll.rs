//! What a committer who keeps to no rules can do to a group's roll.

use std::time::Duration;

use hawser_mls::{CommitRequest, NO_PROPOSALS, Proposal};
use hawser_protocol::limits::ROLL_ENTRIES;
use hawser_protocol::roll::Roll;
use hawser_protocol::rules::{judge_commit, unix_time};
use hawser_protocol::wire::{
    Ask, Close, Grant, Message, Need, Policy, Reason, Reservation, Revocation, RollNote, Turn,
    Warrants, Who, amendment::Action,
};
use hawser_protocol::{AccountId, Terms};

use crate::dock::Dock;
use crate::phone::{GROUP, Phone, upload};

/// Four people, of whom only the first may add or remove.
fn closed() -> Dock {
    let mut dock = Dock::open(4);
    let (add, admins) = (Who::Admins.into(), vec![dock.phones[0].identity.account()]);
    let policy = Policy { add, admins, ..Policy::default() };
    dock.commit(0, vec![Proposal::GroupContextExtensions(policy.to_extensions())]);
    dock
}

/// Enrols a device of a phone's owner, by an invitation with this serial.
fn invited(dock: &mut Dock, owner: usize, serial: u64) -> usize {
    let (federation, now_ms) = (dock.invite().federation, dock.node.host.now.wall_ms);
    let Phone { identity, rng, .. } = &mut dock.phones[owner];
    let terms = Terms { serial, ..Terms::new(identity.account(), identity.handle(), now_ms) };
    let invitation = dock.authority.invite(federation, terms, rng).unwrap();
    let phone = dock.unbox(&invitation);
    assert_eq!(dock.refusal(phone, dock.hello(phone)), None);
    phone
}

fn note(dock: &Dock, reservations: Vec<Reservation>) -> RollNote {
    Roll::of(dock.phones[3].mls().public()).note(reservations)
}

/// Phone 3 gets a turn, and commits its removals and these proposals with data of its own choice.
fn attempt(
    dock: &mut Dock,
    mut proposals: Vec<Proposal>,
    data: impl FnOnce(Turn, RollNote) -> Vec<u8>,
) -> Option<Reason> {
    dock.node.wait(Duration::from_secs(60));
    dock.ask(3, Need::Turn);
    dock.node.wait(Duration::from_millis(100));
    let (_, turn) = dock.turns().into_iter().rfind(|(phone, _)| *phone == 3).expect("a turn");
    proposals.extend(turn.remove.iter().map(|device| dock.phones[3].remove(*device)));
    let (data, now) = (data(turn, note(dock, Vec::new())), unix_time(dock.node.host.now.wall_ms));
    let request = CommitRequest { proposals, authenticated_data: &data, ..<_>::default() };
    let Phone { group: Some(group), identity, trust, rng, commits, .. } = &mut dock.phones[3]
    else {
        panic!("a member")
    };
    let built = group.commit(request, now, trust, rng).unwrap();
    let commit = upload(&built, group.epoch().0, Vec::new()).signed(identity.key());
    commits.push(built.pending);
    let refusal = dock.refusal(3, commit);
    dock.follow();
    refusal
}

fn data(warrants: &Warrants, note: &RollNote) -> Vec<u8> {
    [warrants.encode_to_vec(), note.encode_to_vec()].concat()
}

fn honest(turn: Turn, note: RollNote) -> Vec<u8> {
    data(&turn.warrants, &note)
}

fn try_adding(dock: &mut Dock, phones: &[usize]) -> Option<Reason> {
    let proposals = phones.iter().map(|phone| dock.add(*phone)).collect();
    attempt(dock, proposals, honest)
}

#[test]
fn any_member_may_seat_one_device_of_each_new_invitation_and_only_for_a_while() {
    let mut dock = closed();
    let [unnumbered, first, second, third] =
        [0, 1, 2, 3].map(|serial| invited(&mut dock, 1, serial));
    let linked = dock.sponsor(second);
    for phones in [&[unnumbered][..], &[second, linked]] {
        assert_eq!(try_adding(&mut dock, phones), Some(Reason::Forbidden));
    }
    assert_eq!(try_adding(&mut dock, &[second]), None);
    for phone in [first, linked] {
        assert_eq!(try_adding(&mut dock, &[phone]), Some(Reason::Forbidden));
    }
    dock.node.skip_days(40.0);
    assert_eq!(try_adding(&mut dock, &[third]), Some(Reason::Forbidden));
}

#[test]
fn a_turn_that_began_before_a_persons_removal_seats_no_device_of_hers() {
    let mut dock = closed();
    let new = invited(&mut dock, 1, 1);
    dock.ask(3, Need::Turn);
    let ((_, turn), add) = (dock.only_turn(), dock.add(new));
    dock.send(
        0,
        Ask { group: GROUP, removals: vec![dock.dismissal(1, turn.epoch)], ..Ask::default() },
    );
    let commit = dock.phones[3].commit(vec![add], &turn, dock.node.host.now.wall_ms);
    assert_eq!(dock.refusal(3, commit), Some(Reason::Halted));
}

#[test]
fn a_committer_cannot_strike_the_owner_of_a_revoked_phone() {
    let mut dock = closed();
    dock.node.request(dock.id(0), dock.revocation(1));
    let (owner, own) = (dock.phones[1].identity.account(), dock.phones[3].identity.clone());
    let as_released = |turn: Turn, _| turn.warrants.encode_to_vec();
    assert_eq!(attempt(&mut dock, vec![], as_released), Some(Reason::Invalid));

    let mut closure = dock.authority.amend(own.account(), Action::Close(Close {}));
    closure.account = owner;
    let forged = |mut turn: Turn, note| {
        turn.warrants.revocations.push(Revocation { amendment: Some(closure), ..<_>::default() });
        honest(turn, note)
    };
    assert_eq!(attempt(&mut dock, vec![], forged), Some(Reason::BadCredential));

    let overreaching = |mut turn: Turn, note| {
        turn.warrants.removals.push(own.removal_of_people(GROUP, turn.epoch, vec![], vec![owner]));
        honest(turn, note)
    };
    assert_eq!(attempt(&mut dock, vec![], overreaching), None);
    assert!(Roll::of(dock.phones[0].mls().public()).contains(owner));
}

#[test]
fn a_committer_cannot_keep_a_removed_person_by_showing_only_her_revocation() {
    let mut dock = closed();
    let tablet = dock.sponsor(1);
    dock.send(tablet, dock.phones[tablet].identity.revoke(dock.id(1)));
    let removals = vec![dock.dismissal(1, dock.phones[0].mls().epoch().0)];
    dock.send(0, Ask { group: GROUP, removals, ..Ask::default() });
    let partial = |turn: Turn, note| data(&Warrants { removals: vec![], ..turn.warrants }, &note);
    assert_eq!(attempt(&mut dock, vec![], partial), Some(Reason::Halted));
    assert_eq!(attempt(&mut dock, vec![], honest), None);
    assert!(!Roll::of(dock.phones[0].mls().public()).contains(dock.phones[1].identity.account()));
}

#[test]
fn a_note_needs_the_right_to_add_for_a_reservation_and_must_be_of_the_same_roll() {
    let mut dock = closed();
    let reserving = note(
        &dock,
        vec![Reservation {
            grant: dock.phones[1].identity.certificate().grant.clone(),
            is_spent: false,
        }],
    );
    assert_eq!(
        attempt(&mut dock, vec![], |_, _| reserving.encode_to_vec()),
        Some(Reason::Forbidden)
    );
    let astray = |_, note| RollNote { roll_hash: vec![1; 32].into(), ..note }.encode_to_vec();
    assert_eq!(attempt(&mut dock, vec![], astray), Some(Reason::Invalid));

    // Nor does that right let anyone make a member's spent invitations count again.
    let policy = Policy { admins: vec![dock.phones[0].identity.account()], ..Policy::default() };
    dock.commit(0, vec![Proposal::GroupContextExtensions(policy.to_extensions())]);
    assert_eq!(attempt(&mut dock, vec![], |_, _| reserving.encode_to_vec()), Some(Reason::Invalid));
}

#[test]
fn an_admins_removal_of_a_person_and_of_her_own_other_device_can_be_committed_after_she_loses_both()
{
    let mut dock = closed();
    let [tablet, next] = [(); 2].map(|()| dock.sponsor(0));
    let add = dock.add(tablet);
    dock.commit(0, vec![add]);
    let (admin, epoch) = (&dock.phones[0].identity, dock.phones[0].mls().epoch().0);
    let (devices, people) =
        (vec![dock.id(1), dock.id(tablet)], vec![dock.phones[1].identity.account()]);
    let removals = vec![admin.removal_of_people(GROUP, epoch, devices, people)];
    dock.send(0, Ask { group: GROUP, removals, ..Ask::default() });
    for lost in [tablet, 0] {
        dock.send(next, dock.phones[next].identity.revoke(dock.id(lost)));
    }
    assert_eq!(attempt(&mut dock, vec![], honest), None);
    let roll = Roll::of(dock.phones[3].mls().public());
    assert_eq!([0, 1].map(|it| roll.contains(dock.phones[it].identity.account())), [true, false]);
}

#[test]
fn reservations_are_counted_and_verified_before_the_rest_of_their_commit_is_read() {
    let mut dock = closed();
    for (count, reason) in [(ROLL_ENTRIES + 1, Reason::TooLarge), (1000, Reason::BadCredential)] {
        let unsigned = (1..=count as u128).map(|number| {
            let account = AccountId::from_bytes((!number).to_be_bytes());
            Reservation { grant: Grant { account, ..Grant::default() }, is_spent: false }
        });
        let (data, now_ms) =
            (note(&dock, unsigned.collect()).encode_to_vec(), dock.node.host.now.wall_ms);
        let request = CommitRequest { authenticated_data: &data, ..<_>::default() };
        let Phone { group: Some(group), trust, rng, .. } = &mut dock.phones[0] else {
            panic!("a member")
        };
        let commit = group.commit(request, unix_time(now_ms), trust, rng).unwrap().commit;
        // The engine, which builds the roll, would call this malformed.
        let cut = &commit[..commit.len() - 1];
        let verdict = judge_commit(trust, group.public(), cut, NO_PROPOSALS, now_ms);
        assert_eq!(verdict.unwrap_err().reason, reason);
    }
}

/// Bugs Z13 and K3.
#[test]
fn a_reservation_neither_spends_an_open_invitation_nor_renames_an_account() {
    let mut dock = Dock::open(4);
    let (federation, now_ms) = (dock.invite().federation, dock.node.host.now.wall_ms);
    let account = AccountId::from_seed("nia", &[]);
    let [listed, decoy] = ["nia", "decoy"].map(|handle| {
        let terms = Terms { serial: 1, ..Terms::new(account, handle, now_ms) };
        dock.authority.invite(federation.clone(), terms, &mut dock.phones[0].rng).unwrap().grant
    });
    dock.send(0, listed.clone());
    let verdicts =
        [(decoy, false), (listed.clone(), true), (listed, false)].map(|(grant, is_spent)| {
            let note = note(&dock, vec![Reservation { grant, is_spent }]);
            attempt(&mut dock, vec![], |_, _| note.encode_to_vec())
        });
    assert_eq!(verdicts, [Some(Reason::BadCredential), Some(Reason::Unavailable), None]);
}

/// Bug K5.
#[test]
fn a_place_that_only_an_operators_revocation_has_saved_from_a_leave_seats_nobody() {
    let mut dock = closed();
    dock.ask_to_remove(1, 1);
    dock.node.wait(Duration::from_secs(5));
    dock.node.request(dock.id(0), dock.revocation(1));
    let partial = |turn: Turn, note| data(&Warrants { removals: vec![], ..turn.warrants }, &note);
    assert!((0..5).any(|_| attempt(&mut dock, vec![], partial).is_none()));
    let new = invited(&mut dock, 1, 1);
    assert_eq!(try_adding(&mut dock, &[new]), Some(Reason::Forbidden));
    let addition = dock.add(new);
    dock.node.wait(Duration::from_secs(60));
    dock.commit(0, vec![addition]);
}
