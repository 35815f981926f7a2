//! No member can make a Turn, a commit or a record too large for the others.

use std::time::Duration;

use hawser_mls::{CommitRequest, Extensions, Proposal, Welcome};
use hawser_protocol::DeviceId;
use hawser_protocol::limits::{GROUP_INFO_BYTES, SPARE_TARGETS, WARRANT_BYTES};
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::{Ask, Commit, Message, Need, Reason, Who, record::Body};

use crate::dock::Dock;
use crate::phone::{GROUP, Phone, upload};
use crate::stalling::offer_slowly;

/// The padded removals of 63 devices of each of so many people do not fit in one Turn.
pub(crate) const OVERFLOWING_PEOPLE: usize = 14 * (WARRANT_BYTES >> 20);

/// A request that names these phones, and this many devices that do not exist.
pub(crate) fn padded(
    dock: &Dock,
    asker: usize,
    epoch: u64,
    phones: &[usize],
    invented: u64,
) -> Ask {
    let invented = (0..invented).map(|n| DeviceId { high: u64::MAX, low: u64::MAX - n });
    let targets = phones.iter().map(|phone| dock.id(*phone)).chain(invented).collect();
    let removals = vec![dock.phones[asker].identity.removal(GROUP, epoch, targets)];
    Ask { group: GROUP, removals, ..Ask::default() }
}

#[test]
fn a_padded_removal_is_refused_and_reaches_no_turn_or_record() {
    let mut dock = Dock::new(3, Who::Admins);
    dock.commit(0, vec![]);
    dock.node.online = vec![dock.id(0)];
    let records = dock.node.records.len();
    assert_eq!(dock.refusal(2, padded(&dock, 2, 2, &[2], 1)), Some(Reason::Invalid));
    // One from an earlier epoch may name a few who have left since, and no more.
    assert_eq!(dock.refusal(2, padded(&dock, 2, 1, &[2], 26_000)), Some(Reason::Queued));
    assert_eq!(dock.refusal(2, padded(&dock, 2, 2, &[2; 26_000], 0)), Some(Reason::Queued));
    dock.node.wait(Duration::from_secs(5));
    assert_eq!((dock.turns(), dock.node.records.len()), (vec![], records));
}

#[test]
fn a_removal_stands_although_some_of_its_targets_have_left_meanwhile() {
    let mut dock = Dock::new(4, Who::Admins);
    let late = padded(&dock, 0, 1, &[1, 2, 3], 0);
    let removals = [1, 2].map(|phone| dock.phones[0].remove(dock.id(phone)));
    dock.commit(0, removals.into());
    assert_eq!(dock.refusal(0, late), None);
    dock.node.wait(Duration::from_millis(300));
    assert_eq!(dock.only_turn().1.remove, [dock.id(3)]);
}

#[test]
fn a_request_that_grows_replaces_the_one_before() {
    let mut dock = Dock::new(3, Who::Admins);
    let mut targets = Vec::from_iter(dock.add_siblings(1..3, 50));
    dock.ask(1, Need::Turn);
    let turn = dock.only_turn();
    assert_eq!(dock.refusal(0, padded(&dock, 0, 2, &targets, 0)), None);
    targets.push(2);
    assert_eq!(dock.refusal(0, padded(&dock, 0, 2, &targets, 0)), None);
    dock.take(turn);
    let (_, turn) = dock.only_turn();
    assert_eq!((turn.remove.len(), turn.warrants.removals.len()), (101, 1));
}

#[test]
fn more_warrants_than_fit_in_one_turn_are_logged_and_committed_in_batches() {
    let people = 2 + OVERFLOWING_PEOPLE;
    let mut dock = Dock::new(people, Who::Admins);
    let siblings = dock.add_siblings(2..people, 63);
    dock.commit(0, vec![]);
    // Each is removed by a member that then leaves, so the batches must come in the right order.
    let asks = siblings.enumerate().map(|(n, sibling)| (2 + n / 63, sibling));
    for (asker, target) in asks.chain((2..people).map(|asker| (asker, asker))) {
        let ask = padded(&dock, asker, 2, &[target], SPARE_TARGETS as u64);
        dock.node.request(dock.id(asker), ask);
    }
    dock.node.wait(Duration::from_secs(5));
    dock.node.fail_over();
    dock.turns();
    let departures = dock.node.records.iter().filter_map(|record| match &record.body {
        Some(Body::Departure(warrants)) => Some(warrants.encoded_len()),
        _ => None,
    });
    let departures: Vec<usize> = departures.collect();
    assert!(departures.iter().sum::<usize>() > WARRANT_BYTES);
    assert!(departures.iter().all(|bytes| *bytes <= WARRANT_BYTES));

    // This member may remove nobody, so each commit rests on its own warrants.
    dock.node.online = vec![dock.id(1)];
    for is_last in [false, true] {
        dock.node.wait(Duration::from_millis(300));
        let (holder, turn) = dock.only_turn();
        assert!(turn.warrants.encoded_len() <= WARRANT_BYTES && turn.removals_only != is_last);
        dock.take((holder, turn));
    }
    assert_eq!((dock.post(0, 1), dock.members()), (None, vec![0, 1]));
}

/// Otherwise the two could fall in different batches, and the first would void the second.
#[test]
fn a_device_that_turns_out_to_be_going_as_a_sibling_removes_nobody() {
    let mut dock = Dock::open(4);
    let sibling = dock.sponsor(1);
    dock.ask(1, Need::Turn);
    let (_, turn) = dock.only_turn();
    let add = dock.add(sibling);
    let commit = dock.phones[1].commit(vec![add], &turn, dock.node.host.now.wall_ms);
    let slow = offer_slowly(&mut dock, 1, commit);
    let removals = vec![dock.dismissal(1, 1)];
    dock.node.request(dock.id(0), Ask { group: GROUP, removals, ..Ask::default() });
    dock.node.host.stalled = true;
    dock.node.host.sequencer.handle_done(dock.node.host.now, slow.run());
    assert_eq!(dock.refusal(sibling, padded(&dock, sibling, 2, &[2], 0)), None);
    dock.node.resume();
    let mut expected = [dock.id(1), dock.id(sibling)];
    expected.sort_unstable();
    assert_eq!(dock.only_turn().1.remove, expected);
}

fn build(dock: &mut Dock, request: CommitRequest) -> Commit {
    let now = unix_time(dock.node.host.now.wall_ms);
    let Phone { group, identity, trust, rng, .. } = &mut dock.phones[0];
    let group = group.as_ref().unwrap();
    let built = group.commit(request, now, trust, rng).unwrap();
    upload(&built, group.epoch().0, vec![]).signed(identity.key())
}

#[test]
fn a_commit_may_be_only_as_large_as_what_it_does() {
    let mut dock = Dock::open(2);
    let removal = vec![dock.phones[0].remove(dock.id(1))];
    let newcomer = dock.enrol();
    let (add, padding) = (dock.add(newcomer), vec![0; GROUP_INFO_BYTES]);
    let adding = || CommitRequest { proposals: vec![add.clone()], ..CommitRequest::default() };
    // Its author's own GroupInfo fits, but leaves too little room for anybody's Welcome.
    // Protobuf lets a field be repeated, so this is a valid encoding of the open policy.
    let policy = [16, 0].repeat((GROUP_INFO_BYTES - 400) / 2);
    let extensions =
        hawser_mls::Extensions::default().with(hawser_protocol::POLICY_EXTENSION, policy);
    let proposals = vec![Proposal::GroupContextExtensions(extensions)];
    let requests = [
        CommitRequest { authenticated_data: &padding, ..CommitRequest::default() },
        CommitRequest { proposals: removal, authenticated_data: &padding, ..<_>::default() },
        CommitRequest { proposals, ..CommitRequest::default() },
        CommitRequest {
            welcome_extensions: Extensions::default().with(0xF0A2, &*padding),
            ..adding()
        },
    ];
    let mut commits = requests.map(|request| build(&mut dock, request)).to_vec();
    let good = build(&mut dock, adding());
    let mut welcome = Welcome::from_bytes(&good.welcome).unwrap();
    welcome.secrets[0].encrypted_group_secrets.ciphertext = padding.clone();
    commits.push(Commit { welcome: welcome.to_bytes().into(), ..good.clone() });
    for commit in commits {
        assert_eq!(dock.refusal(0, commit), Some(Reason::TooLarge));
    }
    assert_eq!(dock.refusal(0, good), None);
}
