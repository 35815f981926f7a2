//! A member's proposals are validated before they are queued, and cost nobody else a commit.

use std::time::Duration;

use hawser_mls::{KeyPackageSecrets, Lifetime, Proposal};
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::{Need, Propose, Reason, Turn, Who, notice::Kind};

use crate::blocks::block;
use crate::dock::Dock;
use crate::phone::{GROUP, Phone};

fn propose(dock: &Dock, phone: usize, proposals: Vec<Proposal>) -> Propose {
    let group = dock.phones[phone].mls();
    let proposals = proposals.into_iter().map(|it| group.propose(it, b"").into()).collect();
    Propose { group: GROUP, epoch: group.epoch().0, proposals }
}

/// Ends the present turn without a commit, and returns the next.
fn pass(dock: &mut Dock, phone: usize) -> (usize, Turn) {
    dock.ask(phone, Need::Nothing);
    dock.only_turn()
}

#[test]
fn a_proposal_that_would_spoil_a_commit_is_refused_and_handed_to_nobody() {
    let mut dock = Dock::new(4, Who::Admins);
    let (unenrolled, sibling, stranger) = (dock.unbox_sibling(3), dock.sponsor(3), dock.enrol());
    let lifetime = Lifetime::starting(unix_time(dock.node.host.now.wall_ms), 2);
    let Phone { identity, rng, .. } = &mut dock.phones[sibling];
    let expiring =
        KeyPackageSecrets::generate(&identity.mls(), lifetime, rng).key_package().clone();
    let cases = [
        (vec![dock.add(unenrolled)], Reason::Unavailable),
        (vec![dock.add(stranger)], Reason::Forbidden),
        (vec![Proposal::Add(expiring)], Reason::Expired),
        (vec![dock.add(sibling), dock.add(sibling)], Reason::Invalid),
        (vec![dock.phones[3].remove(dock.id(0))], Reason::Invalid),
    ];
    let mut cases = cases.map(|(it, reason)| (propose(&dock, 3, it), reason)).to_vec();
    cases.push((dock.phones[2].propose_update(), Reason::Invalid));
    cases.push((
        Propose { proposals: vec![vec![0; 99].into()], ..cases[0].0.clone() },
        Reason::Malformed,
    ));

    dock.ask(1, Need::Turn);
    dock.only_turn();
    for (propose, reason) in cases {
        assert_eq!(dock.refusal(3, propose), Some(reason));
    }
    dock.ask(2, Need::Turn);
    let (holder, turn) = pass(&mut dock, 1);
    assert_eq!((holder, turn.proposals.len()), (2, 0));
}

/// Phone 3 proposes to add a device of its own, which is handed to phone 2. Returns both.
fn handed_addition(dock: &mut Dock) -> (usize, Turn) {
    let sibling = dock.sponsor(3);
    dock.ask(1, Need::Turn);
    dock.only_turn();
    let (own, add) = (dock.phones[2].propose_update(), dock.add(sibling));
    assert_eq!(dock.refusal(2, own), None);
    assert_eq!(dock.refusal(3, propose(dock, 3, vec![add])), None);
    let (holder, turn) = pass(dock, 1);
    assert_eq!((holder, turn.proposals.len()), (2, 1));
    (sibling, turn)
}

#[test]
fn an_addition_that_goes_bad_costs_its_author_and_not_the_committer() {
    let mut dock = Dock::new(5, Who::Admins);
    let (sibling, turn) = handed_addition(&mut dock);
    assert_eq!(dock.refusal(3, dock.phones[3].identity.revoke(dock.id(sibling))), None);
    dock.ask(4, Need::Turn);
    let commit = dock.phones[2].commit(vec![], &turn, dock.node.host.now.wall_ms);
    assert_eq!(dock.refusal(2, commit), Some(Reason::Unavailable), "which is not final");

    assert!(dock.only_turn().1.proposals.is_empty());
    dock.ask(3, Need::Turn);
    dock.ask(2, Need::Turn);
    assert_eq!(pass(&mut dock, 4).0, 2, "the author asked first, but is in backoff");
}

#[test]
fn a_proposer_that_revokes_itself_during_the_turn_costs_the_committer_nothing() {
    let mut dock = Dock::new(5, Who::Admins);
    dock.ask(1, Need::Turn);
    dock.only_turn();
    for phone in [2, 3] {
        let update = dock.phones[phone].propose_update();
        assert_eq!(dock.refusal(phone, update), None);
    }
    dock.ask_to_remove(4, 4);
    let (holder, turn) = pass(&mut dock, 1);
    assert_eq!((holder, turn.proposals.len(), turn.remove.len()), (2, 1, 1));
    dock.node.request(dock.id(3), dock.phones[3].identity.revoke(dock.id(3)));
    let commit = dock.phones[2].commit(vec![], &turn, dock.node.host.now.wall_ms);
    let [Kind::Refusal(refusal), Kind::Turn(turn)] = &dock.send(2, commit)[..] else { panic!() };
    assert_eq!(refusal.reason(), Reason::Halted);
    dock.take((2, turn.clone()));
    assert_eq!(dock.members(), [0, 1, 2]);
}

#[test]
fn once_a_turn_has_failed_a_removal_is_committed_without_any_proposal() {
    let mut dock = Dock::new(6, Who::Admins);
    handed_addition(&mut dock);
    let update = dock.phones[4].propose_update();
    dock.node.request(dock.id(4), update);
    dock.ask_to_remove(0, 5);
    let (holder, first) = pass(&mut dock, 2);
    assert!(!first.remove.is_empty() && !first.proposals.is_empty());
    dock.node.wait(Duration::from_millis(u64::from(first.lease_ms) + 1));
    let (next, second) = dock.only_turn();
    assert!(holder != 0 && next == 0, "the removal's asker comes second");
    assert!(second.removals_only && second.proposals.is_empty());
    dock.take((next, second));
    assert_eq!(dock.members(), [0, 1, 2, 3, 4]);
}

#[test]
fn one_person_has_only_a_share_of_a_fold() {
    let mut dock = Dock::open(3);
    let siblings = dock.add_siblings(2..3, 4);
    siblings.clone().for_each(|phone| dock.join(phone));
    let strangers: Vec<usize> = (0..150).map(|_| dock.enrol()).collect();
    dock.ask(1, Need::Turn);
    dock.only_turn();
    let answers = siblings.map(|phone| {
        let adds = strangers.iter().map(|stranger| dock.add(*stranger)).collect();
        let notices = dock.send(phone, propose(&dock, phone, adds));
        notices
            .iter()
            .find_map(|it| if let Kind::Refusal(it) = it { Some(it.reason()) } else { None })
    });
    let answers = Vec::from_iter(answers);
    assert_eq!((answers[0], answers[3]), (None, Some(Reason::Queued)));
}

/// Lead KL5. The block comes after the proposal has been queued.
#[test]
fn a_blocked_persons_proposal_to_add_is_handed_to_nobody() {
    for (blocked, handed) in [(0, 1), (3, 0)] {
        let mut dock = Dock::open(4);
        let newcomer = dock.enrol();
        dock.ask(1, Need::Turn);
        dock.only_turn();
        let (own, add) = (dock.phones[2].propose_update(), dock.add(newcomer));
        assert_eq!(dock.refusal(2, own), None);
        assert_eq!(dock.refusal(3, propose(&dock, 3, vec![add])), None);
        block(&mut dock, newcomer, blocked);
        let (holder, turn) = pass(&mut dock, 1);
        assert_eq!((holder, turn.proposals.len()), (2, handed));
    }
}
