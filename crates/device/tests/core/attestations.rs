//! Fewer than half of the nodes, with a dead credential, get nobody added to a group.

mod early_gaps;

use bytes::Bytes;
use hawser_device::{Device, Hold, Intent, Outcome};
use hawser_mls::SigningKey;
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::{
    DeviceList, Invitation, Lookup, NodeCount, Notice, Policy, Reason, SignedCount, notice, request,
};
use hawser_protocol::{Authority, Clerk, GroupId, Terms};
use hawser_sequencer::Decree;

use crate::recovery::numbered;
use crate::roll::{add, closed_group, inject, invite, is_in, lose, replace, switch_on};
use crate::world::{DAY_MS, World, account};

fn list_of(world: &World, phone: usize) -> DeviceList {
    let list = world.phones[phone].device.device_list();
    DeviceList { account: list.id(), from: 0, entries: list.entries().to_vec() }
}

/// From now on, the honest nodes attest only the list that this phone has of its account.
pub(crate) fn fix_truth(world: &mut World, phone: usize) {
    world.attesters.true_lists = vec![list_of(world, phone)];
}

/// The relay gives up, and serves that list.
pub(crate) fn show_truth(world: &mut World) {
    let lists = world.attesters.true_lists.clone();
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(notice::Kind::Found(found)) = &mut notice.kind
            && found.lists[0].account == lists[0].account
        {
            found.lists.clone_from(&lists);
        }
        vec![notice]
    });
    world.run(20_000);
}

/// The key package of a device that has enrolled with this invitation at a relay of its own, and its list there.
fn forge(invitation: &Invitation) -> (Bytes, DeviceList) {
    let mut world = World::new(1);
    let device = Device::enrol(invitation, world.config.clone(), [7; 32]).unwrap();
    let thief = world.add_phone(device, invitation.clone());
    world.go_online(thief);
    world.settle();
    let stocked = world.requests.iter().find_map(|(_, request)| match &request.kind {
        Some(request::Kind::Stock(stock)) => Some(stock.last_resort.clone()),
        _ => None,
    });
    (stocked.unwrap(), list_of(&world, thief))
}

/// Whether a phone commits the seating of any device that its relay has made of these invitations.
pub(crate) fn seats_thieves(
    world: &mut World,
    phone: usize,
    group: GroupId,
    invitations: &[Invitation],
) -> bool {
    let (mut packages, lists): (Vec<_>, Vec<_>) = invitations.iter().map(forge).unzip();
    world.tamper = Box::new(move |_, mut notice| {
        match &mut notice.kind {
            Some(notice::Kind::Turn(turn)) => turn.seat = std::mem::take(&mut packages),
            Some(notice::Kind::Found(found)) => {
                let account = found.lists[0].account;
                found.lists = lists.iter().filter(|it| it.account == account).cloned().collect();
            }
            _ => {}
        }
        vec![notice]
    });
    world.requests.clear();
    world.request_change(phone, group, Intent::Rotate);
    world.run(10_000);
    // This leader is honest, and would refuse the commit.
    let welcome = world.requests.iter().find_map(|(_, request)| match &request.kind {
        Some(request::Kind::Commit(commit)) => Some(&commit.welcome),
        _ => None,
    });
    !welcome.unwrap().is_empty()
}

/// Bug K1. Five of the nine nodes are the control.
#[test]
fn a_minority_of_the_nodes_seats_nobody_by_a_cancelled_invitation_or_recovery_code() {
    for (captured, is_recovery) in [(4, false), (4, true), (5, false), (5, true)] {
        let (mut world, group) = closed_group();
        let invitation = numbered(&mut world, "p1", 1024, is_recovery);
        inject(&mut world, None, invitation.grant.clone());
        let cancel = world.authority.amend(account("p1"), Action::Cancel(invitation.key().clone()));
        inject(&mut world, None, cancel);
        fix_truth(&mut world, 1);
        world.attesters.captured = captured;
        assert_eq!(seats_thieves(&mut world, 2, group, &[invitation]), captured == 5);
    }
}

/// Bug K2. No honest node takes an enrolment from a revoked clerk, so their list stays as it is.
#[test]
fn a_minority_of_the_nodes_seats_nobody_by_a_revoked_clerks_key() {
    for captured in [4, 5] {
        let (mut world, group) = closed_group();
        let clerk = Clerk::new(&world.authority, "p", world.now_ms + 99 * DAY_MS, &mut world.rng);
        let host = &mut world.relay.host;
        host.sequencer.revoke_clerk(host.now, &clerk.delegation().key);
        let terms = Terms { serial: 1, ..Terms::new(account("p1"), "p1", world.now_ms) };
        let invitation =
            clerk.invite(world.federation.clone(), terms, None, &mut world.rng).unwrap();
        let thief = world.unbox(invitation.clone());
        world.go_online(thief);
        world.run(5000);
        assert!(world.phones[thief].device.rejection().is_some());
        fix_truth(&mut world, 1);
        world.attesters.captured = captured;
        assert_eq!(seats_thieves(&mut world, 2, group, &[invitation]), captured == 5);
    }
}

/// Ana has revoked a phone, and the relay has gone back to before that. Returns that phone.
pub(crate) fn with_revived_phone() -> (World, GroupId, usize) {
    let (mut world, group) = World::with_group(2);
    let ana = world.enrol("ana");
    world.settle();
    let stolen = world.enrol_sibling(ana);
    world.run(10_000);
    let before = world.relay.host.sequencer.snapshot(0);
    lose(&mut world, stolen);
    fix_truth(&mut world, ana);
    world.go_offline(ana);
    let host = &mut world.relay.host;
    host.sequencer.restore(host.now, 0, before);
    world.relay.fail_over();
    world.go_online(stolen);
    world.run(5000);
    (world, group, stolen)
}

/// A new count, which so many of the attesters have signed.
fn count_by(world: &World, signers: usize, nodes: u32) -> SignedCount {
    let each = world.attesters.keys[..signers].iter().map(|it| it.count_nodes(nodes, world.now_ms));
    let countersignatures = each.flat_map(|it| it.countersignatures).collect();
    SignedCount { nodes, issued_ms: world.now_ms, signature: Bytes::new(), countersignatures }
}

#[test]
fn a_relay_gains_nothing_by_repeating_its_signature_or_making_up_keys_or_a_count() {
    let (mut world, group, stolen) = with_revived_phone();
    let impostor = Authority::new(SigningKey::from_seed(&[3; 32]));
    let made_up = (10..19).map(|it| impostor.endorse(SigningKey::from_seed(&[it; 32])));
    world.attesters.keys = made_up.chain(vec![world.attesters.keys[0].clone(); 9]).collect();
    world.attesters.captured = usize::MAX;
    // The second is from when the federation had one node, long before these phones were invited.
    let counts = [impostor.count_nodes(1, u64::MAX), world.authority.count_nodes(1, DAY_MS)];
    let counts = counts.map(SignedCount::from);
    for count in counts.into_iter().chain([count_by(&world, 18, 1)]) {
        world.tamper = Box::new(move |_, mut notice| {
            if let Some(notice::Kind::Found(found)) = &mut notice.kind {
                found.node_counts = vec![count.clone()];
            }
            vec![notice]
        });
        world.request_change(0, group, Intent::Add(vec![world.id(stolen)]));
        world.request_change(1, group, add("ana"));
        world.run(30_000);
        assert!(!is_in(&world, stolen, group));
    }
}

#[test]
fn attestations_that_a_relay_has_kept_from_before_a_revocation_run_out() {
    for (wait_ms, is_believed) in [(60_000, true), (300_000, false)] {
        let (mut world, group, stolen) = with_revived_phone();
        let truth = std::mem::take(&mut world.attesters.true_lists);
        let (kept, arrived) = std::sync::mpsc::channel();
        world.tamper = Box::new(move |_, notice| match notice.kind {
            Some(notice::Kind::Found(_)) => kept.send(notice).map(|()| Vec::new()).unwrap(),
            _ => vec![notice],
        });
        world.request_change(0, group, add("ana"));
        world.run(500);
        let answers: Vec<Notice> = world.attesters.accompany(arrived.try_recv().unwrap());
        world.attesters.true_lists = truth;
        world.tamper = Box::new(|_, notice| vec![notice]);
        world.run(wait_ms);
        answers.into_iter().for_each(|notice| world.tell(0, notice));
        world.run(5000);
        assert_eq!(is_in(&world, stolen, group), is_believed);
    }
}

#[test]
fn a_device_takes_fewer_signatures_only_once_the_authority_has_counted_fewer_nodes() {
    let (mut world, group) = closed_group();
    world.attesters.keys.truncate(2);
    let new = replace(&mut world, "p1", 1);
    assert!(!is_in(&world, new, group));
    let (count, host) = (world.authority.count_nodes(3, world.now_ms), &mut world.relay.host);
    host.sequencer.decree(host.now, Decree::CountNodes(count));
    world.run(1000);
    world.relay.fail_over();
    world.run(30_000);
    assert!(is_in(&world, new, group));

    world.crash(2);
    world.run(1000);
    world.go_offline(2);
    world.crash(2);
    let link = world.phones[2].device.sponsor(DAY_MS, world.now_ms);
    assert!(matches!(link.federation.node_count, Some(NodeCount { nodes: 3, .. })));
}

/// Bugs HC1 and HC4. Each step is a number of signers and their count, after a count of nine.
#[test]
fn a_device_that_was_away_takes_each_count_that_a_majority_of_the_one_before_has_signed() {
    for (steps, expected) in [
        (&[(5, 15)][..], 15),
        (&[(4, 15)], 9),
        (&[(4, 5)], 9),
        (&[(5, 5), (3, 3), (2, 1)], 1),
        (&[(5, 5), (2, 1)], 5),
        (&[(9, 3), (2, 9)], 9),
    ] {
        let (mut world, _) = World::with_group(2);
        world.go_offline(1);
        for (signers, nodes) in [&[(9, 9)], steps].concat() {
            let (count, host) = (count_by(&world, signers, nodes), &mut world.relay.host);
            host.sequencer.decree(host.now, Decree::CountersignCount(count));
            world.run(1000);
        }
        world.go_online(1);
        world.settle();
        world.crash(1);
        let count = world.phones[1].device.federation().node_count.as_ref();
        assert_eq!(count.unwrap().nodes, expected, "{steps:?}");
    }
}

/// Bug HC1. After the first revocation, the device wants its own list attested.
#[test]
fn no_revocation_waits_for_an_attestation() {
    let (mut world, _) = World::with_group(2);
    let lost = [world.enrol_sibling(1), world.enrol_sibling(1)];
    world.run(10_000);
    world.attesters.keys.clear();
    for phone in lost {
        let id = world.id(phone);
        world.phones[1].device.revoke(id, world.now_ms);
        world.run(1000);
        assert!(world.phones[1].device.device_list().device(id).unwrap().ended.is_some());
    }
}

#[test]
fn a_link_that_names_only_a_few_relays_still_counts_them_all() {
    let (mut world, _) = World::with_group(1);
    let (locked, _) = invite(&mut world, "ana", 1).lock();
    let federation = &locked.outline().federation;
    assert_eq!((federation.relays.len(), federation.node_count.as_ref().unwrap().nodes), (6, 9));
}

#[test]
fn a_removal_does_not_wait_for_the_nodes_to_attest_a_seating() {
    let (mut world, group) = closed_group();
    world.attesters.keys.clear();
    replace(&mut world, "p1", 1);
    let removal = world.request_change(0, group, Intent::Remove(vec![world.id(3)]));
    let rotation = world.request_change(2, group, Intent::Rotate);
    world.run(1000);
    assert!(matches!(world.phones[0].outcome(group, removal), Some(Outcome::Done { .. })));
    world.run(10_000);
    assert!(matches!(world.phones[2].outcome(group, rotation), Some(Outcome::Done { .. })));
}

/// A group that the thief has made with phone 0.
pub(crate) fn thiefs_group(world: &mut World, stolen: usize) -> GroupId {
    let group = world.phones[stolen].device.create_group("", Policy::open(), world.now_ms).unwrap();
    world.request_change(stolen, group, add("p0"));
    world.run(5000);
    assert!(is_in(world, 0, group));
    group
}

/// Bug A25. Phone 1's adder is valid, but has no more reason to trust the group than phone 1 has.
#[test]
fn a_captured_relay_with_a_revoked_phone_reads_nothing_in_a_group_of_its_own() {
    let (mut world, _, stolen) = with_revived_phone();
    let group = thiefs_group(&mut world, stolen);
    world.request_change(0, group, add("p1"));
    world.run(5000);
    for phone in [0, 1] {
        world.crash(phone);
        world.send(phone, group, "for Ana only");
    }
    world.run(30_000);
    show_truth(&mut world);
    assert_eq!(world.phones[stolen].heard(group), [""; 0], "the thief reads");
}

#[test]
fn nor_does_a_phone_that_the_thief_has_linked_and_left_there() {
    let (mut world, _, stolen) = with_revived_phone();
    let link = world.phones[stolen].device.sponsor(DAY_MS, world.now_ms);
    let impostor = switch_on(&mut world, link);
    let group = thiefs_group(&mut world, stolen);
    world.go_offline(0);
    // The thief's own phones ask for no signatures.
    world.attesters.captured = 9;
    world.grant(stolen, group, Intent::Add(vec![world.id(impostor)]));
    world.grant(impostor, group, Intent::Remove(vec![world.id(stolen)]));
    world.attesters.captured = 1;
    show_truth(&mut world);
    world.go_online(0);
    let message = world.send(0, group, "for Ana only");
    world.run(30_000);
    assert_eq!(world.view(0, group).hold(message), Some(Hold::Revocation));
    assert_eq!(world.phones[impostor].heard(group), [""; 0], "the thief reads");
}

#[test]
fn a_newcomer_whose_adder_has_been_revoked_since_writes_once_the_members_are_attested() {
    let (mut world, group) = World::with_group(3);
    let new = world.enrol("zoe");
    world.settle();
    world.go_offline(new);
    world.grant(0, group, add("zoe"));
    lose(&mut world, 0);
    world.go_online(new);
    world.settle();
    world.send(new, group, "hello");
    world.run(1000);
    assert_eq!(world.phones[1].heard(group), ["hello"]);
}

/// Bug A25. The phone was attested when it was added.
#[test]
fn a_captured_relay_cannot_hide_a_members_revocation_for_days() {
    let (mut world, group, stolen) = with_revived_phone();
    let truth = std::mem::take(&mut world.attesters.true_lists);
    world.grant(0, group, add("ana"));
    world.attesters.true_lists = truth;
    world.skip_days(2);
    world.send(0, group, "for Ana only");
    world.run(10_000);
    assert_eq!(world.phones[stolen].heard(group), [""; 0], "the thief reads");
}

/// Bug A25.
#[test]
#[should_panic(expected = "the thief reads")]
fn nor_even_for_a_minute() {
    let (mut world, group, stolen) = with_revived_phone();
    let truth = std::mem::take(&mut world.attesters.true_lists);
    world.grant(0, group, add("ana"));
    world.attesters.true_lists = truth;
    world.run(60_000);
    world.send(0, group, "for Ana only");
    world.run(10_000);
    assert_eq!(world.phones[stolen].heard(group), [""; 0], "the thief reads");
}

/// Bug TE1. Each run begins a little later by the phone's clock than the one before.
#[test]
fn nor_from_a_phone_that_always_boots_into_the_same_date() {
    let (mut world, group, stolen) = with_revived_phone();
    let truth = std::mem::take(&mut world.attesters.true_lists);
    world.grant(0, group, add("ana"));
    world.attesters.true_lists = truth;
    world.go_offline(0);
    world.skip_days(2);
    world.phones[0].behind_ms = 2 * DAY_MS;
    world.crash(0);
    world.go_online(0);
    world.send(0, group, "for Ana only");
    world.run(10_000);
    assert_eq!(world.phones[stolen].heard(group), [""; 0], "the thief reads");
}

/// Bug TE1.
#[test]
fn a_sender_whose_clock_is_slow_asks_about_the_members_once_in_each_run() {
    let (mut world, group) = World::with_group(3);
    world.go_offline(0);
    world.skip_days(2);
    world.phones[0].behind_ms = 2 * DAY_MS;
    world.requests.clear();
    for run in 1..=2 {
        world.crash(0);
        world.go_online(0);
        for text in ["one", "two"] {
            world.send(0, group, text);
            world.run(1000);
        }
        assert_eq!(
            [lookups(&world, 0).count(), world.phones[1].heard(group).len()],
            [run, 2 * run]
        );
        world.go_offline(0);
    }
}

pub(crate) fn lookups(world: &World, phone: usize) -> impl Iterator<Item = &Lookup> {
    world.requests.iter().filter_map(move |(from, request)| match &request.kind {
        Some(request::Kind::Lookup(lookup)) if *from == phone => Some(lookup),
        _ => None,
    })
}

/// Bug GD3.
#[test]
fn a_long_lookup_is_not_repeated_before_it_can_have_left_a_thin_uplink() {
    let (mut world, group) = World::with_group(200);
    (1..200).for_each(|phone| world.go_offline(phone));
    world.skip_days(2);
    world.tamper = Box::new(|_, notice| {
        Vec::from_iter(Some(notice).filter(|it| !matches!(it.kind, Some(notice::Kind::Found(_)))))
    });
    world.send(0, group, "good morning");
    let mut count_after = |span_ms| {
        world.run(span_ms);
        lookups(&world, 0).filter(|it| it.devices.len() == 199).count()
    };
    assert_eq!([count_after(2400), count_after(2000)], [1, 2]);
}

/// Bug A25. The relay passes on that the phone is revoked, but not the list that would prove it.
#[test]
fn nor_by_refusing_the_owners_list() {
    let (mut world, group, stolen) = with_revived_phone();
    let truth = std::mem::take(&mut world.attesters.true_lists);
    world.grant(0, group, add("ana"));
    world.attesters.true_lists = truth;
    world.skip_days(2);
    let thief = world.id(stolen);
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(notice::Kind::Found(found)) = &mut notice.kind {
            found.revoked = vec![thief];
        }
        vec![notice]
    });
    world.intercept = Box::new(|request| match &request.kind {
        Some(request::Kind::Lookup(it)) if it.handle == "ana" => {
            Some(vec![request.about().refuse(Reason::TooLarge.because("it is too long"))])
        }
        _ => None,
    });
    world.requests.clear();
    world.send(0, group, "for Ana only");
    world.run(10_000);
    assert!(lookups(&world, 0).any(|it| it.handle == "ana"));
    world.crash(0);
    world.run(60_000);
    assert_eq!(world.phones[stolen].heard(group), [""; 0], "the thief reads");
}

#[test]
fn only_a_sender_asks_about_the_members_and_only_once_a_day() {
    let (mut world, group) = World::with_group(3);
    world.skip_days(2);
    world.requests.clear();
    for text in ["one", "two"] {
        world.send(0, group, text);
        world.run(1000);
        world.crash(0);
    }
    assert_eq!(world.phones[1].heard(group), ["one", "two"]);
    let asked = |phone| Vec::from_iter(lookups(&world, phone).map(|it| it.devices.len()));
    assert_eq!([0, 1].map(asked), [vec![2], vec![]]);
}

/// Bug HC7. In each run the newcomer gets two answers.
#[test]
fn a_newcomers_check_of_all_members_goes_on_where_the_last_run_left_it() {
    let (mut world, group) = World::with_group(9);
    let new = world.enrol("zoe");
    world.settle();
    world.go_offline(new);
    world.grant(0, group, add("zoe"));
    // Nobody else is there to commit the removal, which would vouch for the group.
    (1..9).for_each(|phone| world.go_offline(phone));
    lose(&mut world, 0);
    world.go_online(new);
    world.settle();
    world.go_online(1);
    world.settle();
    world.send(new, group, "hello");
    for run in 1..=4 {
        let mut answered = 0;
        world.tamper = Box::new(move |phone, notice| {
            let is_answer = phone == new && matches!(notice.kind, Some(notice::Kind::Found(_)));
            answered += usize::from(is_answer);
            Vec::from_iter((!is_answer || answered <= 2).then_some(notice))
        });
        world.run(2000);
        assert_eq!(world.phones[1].heard(group).len(), run / 4, "run {run}");
        world.crash(new);
    }
}
