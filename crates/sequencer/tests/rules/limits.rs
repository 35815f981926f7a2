//! What one person may take, store and found, and what is freed.

use std::time::Duration;

use bytes::Bytes;
use hawser_mls::{Group, Padding, SigningKey};
use hawser_protocol::limits::{
    CREDENTIAL_BYTES, HANDLE_BYTES, PERSON_DEVICES, PERSON_GROUPS, TREE_BYTES,
};
use hawser_protocol::wire::{
    Claim, Create, Lookup, PlaceCursor, Policy, Post, Reason, Stock, notice::Kind,
};
use hawser_protocol::{AccountId, GroupId, Identity, Terms, sequence_data};
use hawser_sequencer::Stream;
use hawser_sequencer::sim::steps;

use crate::dock::Dock;
use crate::phone::{GROUP, Phone};

fn new_group(dock: &mut Dock, phone: usize, number: usize) -> (GroupId, Group) {
    group_with_id(dock, phone, GroupId::from_bytes((number as u128).to_be_bytes()))
}

fn group_with_id(dock: &mut Dock, phone: usize, id: GroupId) -> (GroupId, Group) {
    let (Phone { identity, trust, rng, .. }, policy) = (&mut dock.phones[phone], Policy::open());
    (
        id,
        Group::create(&id.to_bytes(), policy.to_extensions(), &identity.mls(), trust, rng).unwrap(),
    )
}

fn creation((group, keys): &(GroupId, Group)) -> Create {
    let (group_info, tree) = (keys.group_info().to_bytes(), keys.public().export_tree());
    Create { group: *group, group_info: group_info.into(), tree: tree.into(), ..<_>::default() }
}

#[test]
fn a_person_gets_half_of_the_packages_that_are_left_whatever_their_devices() {
    let mut dock = Dock::open(3);
    let (twin, time_ms) = (dock.sponsor(1), dock.node.host.now.wall_ms);
    let mut id = 0;
    for batch in 1..=2 {
        let mut package = || dock.phones[0].key_package(time_ms).key_package().to_bytes().into();
        let (one_time, last_resort): (Vec<Bytes>, _) =
            ((0..16).map(|_| package()).collect(), package());
        dock.send(0, Stock { batch, one_time: one_time.clone(), last_resort: last_resort.clone() });
        for (phone, share) in [(1, 8), (twin, 0), (2, 4)] {
            let packages = (0..20).map(|_| {
                id += 1;
                match &dock.send(phone, Claim { id, device: dock.id(0), ..<_>::default() })[..] {
                    [Kind::Claimed(claimed)] => claimed.key_package.clone(),
                    other => panic!("{other:?}"),
                }
            });
            let (taken, rest): (Vec<_>, _) = packages.partition(|it| one_time.contains(it));
            assert!(taken.len() == share && rest.iter().all(|it| *it == last_resort));
            dock.node.fail_over();
        }
    }
}

/// Posts messages of this size until one is refused. Returns how many were taken, and the wait.
fn post_until_refused(dock: &mut Dock, phone: usize, bytes: usize) -> (u64, Duration) {
    for sequence in 1..2000 {
        let Phone { group, rng, .. } = &mut dock.phones[phone];
        let (text, data) = (vec![0; bytes], sequence_data(sequence));
        let sealed = group.as_mut().unwrap().encrypt(&text, &data, Padding::None, rng).unwrap();
        let post = Post { group: GROUP, ciphertext: sealed.into(), ..Default::default() };
        if let [Kind::Refusal(refusal)] = &dock.send(phone, post)[..] {
            assert_eq!(refusal.reason(), Reason::Overloaded);
            return (sequence - 1, Duration::from_millis(refusal.retry_after_ms.into()));
        }
    }
    panic!("nothing was refused");
}

#[test]
fn a_person_who_has_stored_a_days_quota_must_wait_and_nobody_else() {
    let mut dock = Dock::open(4);
    let twin = dock.sponsor(1);
    dock.node.host.sequencer.set_quota(1 << 20);
    let (taken, wait) = post_until_refused(&mut dock, 1, 100_000);
    assert_eq!(taken, 11);
    // Small messages count for a kibibyte, a run at a time.
    assert_eq!(post_until_refused(&mut dock, 2, 1).0, 1024 + 32);

    dock.node.host.sequencer.resign(0);
    dock.node.host.sequencer.lead(dock.node.host.now, 0);
    let group = new_group(&mut dock, twin, 1);
    assert_eq!(dock.refusal(twin, creation(&group)), Some(Reason::Overloaded));
    assert_eq!(dock.post(0, 1), None);

    dock.node.wait(wait - Duration::from_secs(1));
    assert_eq!(dock.post(1, 12), Some(Reason::Overloaded));
    assert_eq!(dock.refusal(1, dock.phones[1].identity.revoke(dock.id(twin))), None);
    dock.node.wait(Duration::from_secs(1));
    assert_eq!(dock.post(1, 12), None);
}

#[test]
fn over_the_quota_a_new_device_can_stock_once_so_that_it_can_be_seated() {
    let mut dock = Dock::open(2);
    dock.node.host.sequencer.set_quota(1 << 20);
    post_until_refused(&mut dock, 1, 100_000);
    let new = dock.sponsor(1);
    for (batch, refusal) in [(1, None), (2, Some(Reason::Overloaded))] {
        let package = dock.phones[new].key_package(dock.node.host.now.wall_ms).key_package();
        let stock = Stock { batch, last_resort: package.to_bytes().into(), ..Stock::default() };
        assert_eq!(dock.refusal(new, stock), refusal);
    }
}

#[test]
fn one_person_can_make_a_large_group_download_only_so_much_whatever_their_devices() {
    let mut dock = Dock::open(6);
    dock.add_siblings(2..6, 62);
    let twin = dock.add_siblings(1..2, 1).start;
    dock.join(twin);
    // With 255 members, each of these costs almost a second's allowance, of which 16 s are held.
    let (taken, wait) = post_until_refused(&mut dock, 1, 127 << 10);
    assert!(taken == 17 && wait < Duration::from_secs(1), "{taken}, {wait:?}");
    assert_eq!([dock.post(twin, 1), dock.post(2, 1)], [Some(Reason::Overloaded), None]);
    dock.node.wait(wait);
    assert_eq!(dock.post(twin, 1), None);
}

#[test]
fn a_node_that_starts_from_a_snapshot_renews_no_quota() {
    let mut dock = Dock::open(2);
    dock.node.host.sequencer.set_quota(1 << 20);
    let (taken, wait) = post_until_refused(&mut dock, 1, 100_000);
    dock.node.fail_over();
    dock.node.wait(wait - Duration::from_secs(1));
    assert_eq!([dock.post(1, taken + 1), dock.post(0, 1)], [Some(Reason::Overloaded), None]);
    dock.node.wait(Duration::from_secs(1));
    assert_eq!(dock.post(1, taken + 1), None);
}

#[test]
fn a_person_founds_only_so_many_groups_whatever_their_devices() {
    let mut dock = Dock::open(2);
    let twin = dock.sponsor(1);
    let mut found = |phone, number| {
        let group = new_group(&mut dock, phone, number);
        dock.refusal(phone, creation(&group))
    };
    // The group that somebody else made, which the person is in already, does not count.
    assert!((1..=PERSON_GROUPS).all(|number| found([1, twin][number % 2], number).is_none()));
    assert_eq!([found(1, 0), found(twin, 0)], [Some(Reason::TooLarge); 2]);
    assert_eq!(found(0, 0), None);

    // Bug XL4. Her devices can still make their own channels, but only a few.
    let mut found_channel = || {
        let id = GroupId::own_channel(0, &mut dock.phones[1].rng);
        let group = group_with_id(&mut dock, 1, id);
        dock.refusal(1, creation(&group))
    };
    assert!((0..PERSON_DEVICES).all(|_| found_channel().is_none()));
    assert_eq!(found_channel(), Some(Reason::TooLarge));
}

#[test]
fn the_groups_that_a_person_administers_are_listed_in_pages_and_only_to_her() {
    let mut dock = Dock::open(2);
    let (twin, account) = (dock.sponsor(1), dock.phones[1].identity.account());
    for number in 1..=300 {
        let (id, Phone { identity, trust, rng, .. }) =
            (GroupId::from_bytes(u128::to_be_bytes(number)), &mut dock.phones[1]);
        let rules = Policy { admins: vec![account], ..Policy::open() }.to_extensions();
        let group = Group::create(&id.to_bytes(), rules, &identity.mls(), trust, rng).unwrap();
        assert_eq!(dock.refusal(1, creation(&(id, group))), None);
    }
    let lookup = |from| Lookup { administered: Some(from), ..Lookup::default() };
    let start = Box::new(PlaceCursor { device: dock.id(1), ..<_>::default() });
    assert_eq!(dock.refusal(0, lookup(start.clone())), Some(Reason::Forbidden));
    let (mut next, mut groups) = (Some(start), Vec::new());
    while let Some(from) = next {
        let Some(Kind::Found(found)) = dock.send(twin, lookup(from)).pop() else { panic!() };
        groups.extend(found.administered);
        next = found.next_place;
    }
    assert!(groups.len() == 300 && !groups.contains(&GROUP), "{}", groups.len());
}

/// The largest account, in as many groups of its own making as it may have.
#[test]
fn a_frame_of_empty_creates_does_not_hang_a_leader() {
    let mut dock = Dock::open(2);
    (1..PERSON_DEVICES).for_each(|_| _ = dock.sponsor(1));
    let refusals_and_steps = |dock: &mut Dock| {
        let create = |low| Create { group: GroupId { high: 1, low }, ..Create::default() };
        let before = steps();
        let refusals = Vec::from_iter((0..19_000).filter_map(|low| dock.refusal(1, create(low))));
        (refusals, steps() - before)
    };
    let (refusals, at_first) = refusals_and_steps(&mut dock);
    assert!(refusals.len() == 19_000 && !refusals.contains(&Reason::TooLarge));
    for number in 1..=PERSON_GROUPS {
        let group = new_group(&mut dock, 1, number);
        assert_eq!(dock.refusal(1, creation(&group)), None);
    }
    dock.node.fail_over();
    let (refusals, at_the_limit) = refusals_and_steps(&mut dock);
    assert!(refusals == [Reason::TooLarge; 19_000]);
    assert_eq!([at_first, at_the_limit], [0, 0], "no Create visits a membership or a device list");
}

#[test]
fn a_group_stops_counting_against_its_maker_once_retention_has_passed_since_they_left() {
    // Phone 0 made the dock's own group, and leaves it. Phone 1 stays.
    let mut dock = Dock::open(2);
    let mut numbers = 1..;
    let mut found = |dock: &mut Dock| {
        let group = new_group(dock, 0, numbers.next().unwrap());
        dock.refusal(0, creation(&group))
    };
    assert!((1..PERSON_GROUPS).all(|_| found(&mut dock).is_none()));
    dock.node.online = vec![dock.id(1)];
    dock.ask_to_remove(0, 0);
    let turn = dock.only_turn();
    dock.take(turn);
    dock.node.skip_days(29.9);
    assert_eq!(found(&mut dock), Some(Reason::TooLarge));
    // One sweep forgets the membership, and the next at the latest gives the group back. Each
    // waits until the silent groups' trees have been stored afresh.
    for _ in 0..2 {
        dock.node.wait(Duration::from_secs(120));
        dock.node.skip_days(0.2);
    }
    assert_eq!([found(&mut dock), found(&mut dock)], [None, Some(Reason::TooLarge)]);
}

#[test]
fn no_credential_is_long_enough_for_a_tree_to_outgrow_a_frame() {
    let mut dock = Dock::open(1);
    let (group, federation) = (new_group(&mut dock, 0, 1), dock.invite().federation);
    let rng = &mut dock.phones[0].rng;
    let handle = "x".repeat(HANDLE_BYTES);
    let terms = Terms::new(AccountId::random(&handle, rng), &handle, u64::MAX);
    let terms = Terms { term_ms: u64::MAX, ..terms };
    let mut invitation = dock.authority.invite(federation.clone(), terms, rng).unwrap();
    for _ in 0..10 {
        let identity = Identity::enrol(&invitation, SigningKey::generate(rng)).unwrap();
        assert!(identity.mls().credential.len() <= CREDENTIAL_BYTES);
        invitation = identity.sponsor(federation.clone(), u64::MAX, <_>::default(), rng);
    }
    let create = Create { tree: vec![0; TREE_BYTES + 1].into(), ..creation(&group) };
    assert_eq!(dock.refusal(0, create), Some(Reason::TooLarge));
}

#[test]
fn a_group_that_everyone_has_left_is_freed_thirty_days_later_but_keeps_its_id() {
    let mut dock = Dock::open(1);
    let again = creation(&(GROUP, dock.phones[0].mls().clone()));
    dock.ask_to_remove(0, 0);
    dock.node.wait(Duration::from_secs(5));
    dock.node.skip_days(29.9);
    assert_eq!(dock.node.host.sequencer.seats(dock.id(0)).len(), 1);
    dock.node.skip_days(0.2);
    for _ in 0..2 {
        assert_eq!(dock.node.host.sequencer.seats(dock.id(0)), []);
        assert_eq!(dock.post(0, 1), Some(Reason::NotAMember));
        assert_eq!(dock.refusal(0, again.clone()), Some(Reason::GroupExists));
        dock.node.fail_over();
    }
    dock.node.skip_days(30.0);
    let key_history = [Stream::Epochs(GROUP), Stream::Trees(GROUP)];
    let mut history = dock.node.host.history.iter();
    assert!(history.all(|(stream, items)| items.is_empty() || key_history.contains(stream)));
    dock.node.skip_days(708.0);
    assert!(dock.node.host.history.values().all(|items| items.is_empty()));
}
