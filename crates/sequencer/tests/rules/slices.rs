//! Work on a whole shard is done in slices, or by a worker, and still comes out right.

use std::time::Duration;

use hawser_protocol::limits::{FOUND_ACCOUNTS, PERSON_DEVICES, PERSON_GROUPS};
use hawser_protocol::wire::{
    Ask, Certificate, Close, Commit, CommitBody, Enter, Grant, Lookup, Need, Offers, Reason,
    Record, amendment::Action, notice, record::Body,
};
use hawser_protocol::{AccountId, DeviceId, GroupId};
use hawser_sequencer::sim::{Entries, Entry, steps};
use hawser_sequencer::{AccountQuery, Layout, OfferScan, Origin, Output, Sequencer, Snapshot};

use crate::dock::Dock;
use crate::phone::GROUP;

const DAY_MS: u64 = 86_400_000;
const GROUPS: u64 = 1500;
const MEMBERS: u64 = 10;

fn log(dock: &Dock) -> Entries {
    let layout = Layout { regions: 1, shards_per_region: 1 };
    Entries { layout, time_ms: dock.node.host.now.wall_ms }
}

fn member(group: u64, place: u64) -> DeviceId {
    DeviceId { high: (group * MEMBERS + place).wrapping_mul(0x9e37_79b9_7f4a_7c15), low: 0 }
}

/// Applies an entry as a follower does, and returns the time before which history may now go.
fn follow(dock: &mut Dock, (shard, entry): Entry) -> Option<u64> {
    let host = &mut dock.node.host;
    host.sequencer.resign(shard);
    host.sequencer.apply(host.now, shard, &entry).unwrap();
    let expiries = std::iter::from_fn(|| host.sequencer.poll()).filter_map(|output| match output {
        Output::Expire { before_ms, .. } => Some(before_ms),
        _ => None,
    });
    expiries.last()
}

/// Adds many groups, whose ids come before that of the dock's own.
fn crowded_dock() -> Dock {
    let mut dock = Dock::open(3);
    assert!(GroupId { high: 0, low: GROUPS } < GROUP);
    for low in 0..GROUPS {
        let founders = (0..MEMBERS).map(|place| member(low, place)).collect();
        let entry = log(&dock).create(GroupId { high: 0, low }, founders);
        follow(&mut dock, entry);
    }
    dock
}

/// Each of those groups removes the member at the place that has this epoch's number.
fn remove_one_from_each(dock: &mut Dock, epoch: u64) {
    for low in 0..GROUPS {
        let (committer, removed) = (member(low, 0), vec![member(low, epoch)]);
        let commit = CommitBody { committer, epoch, removed, ..CommitBody::default() };
        let entry = log(dock).commit(GroupId { high: 0, low }, epoch, commit, true);
        follow(dock, entry);
    }
}

fn readers(dock: &Dock, place: u64) -> u64 {
    let may_read = |low: &u64| !dock.node.host.sequencer.seats(member(*low, place)).is_empty();
    (0..GROUPS).filter(may_read).count() as u64
}

fn snapshot(dock: &Dock) -> bytes::Bytes {
    dock.node.host.sequencer.snapshot(0).encode()
}

#[test]
fn a_search_visits_one_handle_in_each_shard_and_one_for_each_result() {
    let dock = Dock::open(1);
    let (layout, now) = (Layout { regions: 3, shards_per_region: 14 }, dock.node.host.now);
    let mut sequencer = Sequencer::new(now, layout, (&dock.authority).into());
    let handles = Vec::from_iter((0..10_000).map(|number| format!("docker {number}")));
    for handle in &handles {
        let account = AccountId::from_seed(handle, &[]);
        let key = bytes::Bytes::copy_from_slice(&[account.to_bytes(); 2].concat());
        let grant = Grant { account, handle: handle.clone(), key: key.clone(), ..<_>::default() };
        let grant = Grant { enrol_by_ms: u64::MAX, valid_until_ms: u64::MAX, ..grant };
        let certificate = Certificate { grant, device_key: key, ..<_>::default() };
        let (shard, entry) = Entries { layout, time_ms: now.wall_ms }.enrol(&certificate);
        sequencer.apply(now, shard, &entry).unwrap();
    }
    while sequencer.poll().is_some() {}

    let (origin, before) =
        (Origin { node: 0, session: 0, device: dock.id(0), near: true }, steps());
    sequencer.handle_request(now, origin, Lookup { prefix: true, ..Lookup::default() }.into());
    assert_eq!(steps() - before, 42 + FOUND_ACCOUNTS + 1);
    let Some(Output::Notify { notice, .. }) = sequencer.poll() else { panic!("no answer") };
    let Some(notice::Kind::Found(found)) = notice.kind else { panic!("{notice:?}") };
    let mut first = handles;
    first.sort();
    let first = first[..FOUND_ACCOUNTS].iter().map(|handle| AccountId::from_seed(handle, &[]));
    assert!(found.more && found.lists.iter().map(|list| list.account).eq(first));
}

#[test]
fn an_operators_report_of_the_largest_account_is_bounded_and_says_what_it_leaves_out() {
    let mut dock = Dock::open(3);
    let siblings = Vec::from_iter((1..PERSON_DEVICES).map(|_| dock.sponsor(1)));
    let devices = Vec::from_iter([1].into_iter().chain(siblings).map(|phone| dock.id(phone)));
    for low in 0..PERSON_GROUPS as u64 {
        let entry = log(&dock).create(GroupId { high: 0, low }, devices.clone());
        follow(&mut dock, entry);
    }
    let mut ask = |query| {
        let (host, before) = (&mut dock.node.host, steps());
        let page = host.sequencer.inspect_accounts(host.now, &query);
        assert!(steps() - before < 20_000, "{query:?} took {} steps", steps() - before);
        page
    };
    let one = ask(AccountQuery::Device(devices[5])).remove(0);
    let own = one.devices.iter().find(|it| it.device == devices[5]).unwrap();
    assert_eq!((own.groups.len(), own.more_groups), (PERSON_GROUPS, false));
    let all = ask(AccountQuery::Id(one.account)).remove(0);
    assert!(all.devices.iter().all(|it| it.groups.len() == 256 && it.more_groups));

    let mut everyone = ask(AccountQuery::After(None));
    assert_eq!(everyone.last(), Some(&all), "it fills its page");
    everyone.extend(ask(AccountQuery::After(Some(all.handle))));
    assert_eq!(everyone.len(), 3);

    // Off-boarding is confirmed a slice at a time, and not before the last group has halted.
    let close = dock.authority.amend(one.account, Action::Close(Close {}));
    dock.node.host.sequencer.lead(dock.node.host.now, 0);
    dock.node.request(DeviceId::default(), close);
    let is_confirmed = |dock: &mut Dock| {
        let (host, before) = (&mut dock.node.host, steps());
        let page = host.sequencer.inspect_accounts(host.now, &AccountQuery::Id(one.account));
        assert!(page[0].is_closed && steps() - before < 60_000, "{} steps", steps() - before);
        page[0].devices.iter().all(|device| device.is_shut_out)
    };
    assert!((0..20).all(|_| !is_confirmed(&mut dock)));
    dock.node.wait(Duration::from_secs(1));
    assert!((0..9).any(|_| is_confirmed(&mut dock)) && is_confirmed(&mut dock));
}

#[test]
fn a_sweep_takes_several_entries_and_continues_alike_from_a_snapshot_between_any_two() {
    let [mut steady, mut restarting] = [(); 2].map(|()| {
        let mut dock = crowded_dock();
        remove_one_from_each(&mut dock, 1);
        dock.node.host.now.wall_ms += 2 * DAY_MS;
        remove_one_from_each(&mut dock, 2);
        dock.node.host.now.wall_ms += 29 * DAY_MS;
        dock
    });
    let (sweep, mut expiries) = (log(&steady).sweep(0), Vec::new());
    while expiries.last().is_none_or(Option::is_none) {
        let (saved, host) = (snapshot(&restarting), &mut restarting.node.host);
        host.sequencer.restore(host.now, 0, Snapshot::decode(&saved).unwrap());
        expiries.push(follow(&mut steady, sweep.clone()));
        assert_eq!(expiries.last(), Some(&follow(&mut restarting, sweep.clone())));
        assert!(snapshot(&steady) == snapshot(&restarting));
    }
    // The dock's own group is visited last, and its only checkpoint is from the first day.
    assert_eq!(expiries[10..], [None, Some(log(&steady).time_ms - 31 * DAY_MS)]);
    assert_eq!([0, 1, 2].map(|place| readers(&steady, place)), [GROUPS, 0, GROUPS]);
}

#[test]
fn a_new_leader_finishes_the_sweep_that_the_last_one_began() {
    let mut dock = crowded_dock();
    remove_one_from_each(&mut dock, 1);
    dock.node.host.now.wall_ms += 31 * DAY_MS;
    let sweep = log(&dock).sweep(0);
    assert_eq!(follow(&mut dock, sweep), None);
    dock.node.fail_over();
    dock.node.wait(Duration::from_secs(1));
    let probe = log(&dock).sweep(0);
    // Had the old sweep been left where it was, eleven more slices would end it.
    assert_eq!([(); 11].map(|()| follow(&mut dock, probe.clone())), [None; 11]);
    assert_eq!(readers(&dock, 1), 0);
}

#[test]
fn a_snapshot_is_unchanged_by_what_is_applied_after_it_was_taken() {
    let mut dock = crowded_dock();
    let (capture, then) = (dock.node.host.sequencer.snapshot(0), snapshot(&dock));
    remove_one_from_each(&mut dock, 1);
    assert!(capture.encode() == then && snapshot(&dock) != then);
}

#[test]
fn a_new_leader_of_many_groups_halts_that_of_a_revoked_device_after_its_first_slice() {
    let mut dock = crowded_dock();
    dock.node.fail_over();
    dock.node.host.stalled = true;
    let revocation = dock.revocation(2);
    dock.node.request(dock.id(0), revocation);
    // The revocation is committed, but the leader dies before the departure is.
    assert!(dock.node.commit_one());
    dock.node.fail_over();
    let is_halted = |dock: &Dock| {
        matches!(dock.node.records.last(), Some(Record { body: Some(Body::Departure(_)), .. }))
    };
    assert!(!is_halted(&dock));
    dock.node.wait(Duration::from_millis(1));
    assert!(is_halted(&dock));
}

#[test]
fn churn_leaves_nothing_behind_once_it_is_past_retention() {
    let mut dock = Dock::open(3);
    let sweep_all = |dock: &mut Dock| {
        while follow(dock, log(dock).sweep(0)).is_none() {}
        snapshot(dock).len()
    };
    let (device, claimer, group) = (dock.id(1), dock.id(2), GroupId::default());
    let entry = log(&dock).create(group, vec![claimer]);
    follow(&mut dock, entry);
    let before = sweep_all(&mut dock);
    for epoch in 1..=3000 {
        dock.node.host.now.wall_ms += 1;
        let (added, removed) = (vec![member(0, epoch)], vec![member(0, epoch - 1)]);
        let commit = CommitBody { committer: claimer, epoch, added, removed, ..<_>::default() };
        let log = log(&dock);
        let stock = log.stock(device, 2, bytes::Bytes::new());
        let claim = log.claim(device, claimer, Default::default(), epoch);
        for entry in [stock, claim, log.commit(group, epoch, commit, true)] {
            follow(&mut dock, entry);
        }
    }
    assert!(sweep_all(&mut dock) > before + 200_000);
    dock.node.host.now.wall_ms += 31 * DAY_MS;
    assert!(sweep_all(&mut dock) < before + 200);
}

#[test]
fn offers_are_chosen_in_slices_that_miss_nothing_behind_a_strangers_groups() {
    let mut dock = Dock::open(3);
    let (victim, stranger, friend) = (dock.id(0), dock.id(1), dock.id(2));
    let found = |dock: &mut Dock, low, creator| {
        let entry = log(dock).create(GroupId { high: 0, low }, vec![creator, victim]);
        follow(dock, entry);
    };
    (0..GROUPS).for_each(|low| found(&mut dock, low, stranger));
    // So many that one slice ends among them.
    (GROUPS..GROUPS + 300).for_each(|low| found(&mut dock, low, victim));
    found(&mut dock, 2 * GROUPS, friend);

    let (mut scan, mut slices) = (OfferScan::new(victim, &Offers::default()), 1);
    let seats = loop {
        if let Some(seats) = dock.node.host.sequencer.continue_offers(&mut scan) {
            break seats;
        }
        found(&mut dock, 2 * GROUPS + slices, stranger);
        let (saved, host) = (snapshot(&dock), &mut dock.node.host);
        host.sequencer.restore(host.now, 0, Snapshot::decode(&saved).unwrap());
        slices += 1;
    };
    assert_eq!(slices, 8);
    let by = |adder| seats.iter().filter(|it| it.adder == adder && it.group != GROUP).count();
    assert_eq!([stranger, victim, friend].map(by), [16, 300, 1]);
    assert!(seats.iter().all(|seat| seat.more));
}

/// Takes the sequencer's outputs and answers none. Returns how many were reads of history.
fn reads(dock: &mut Dock) -> usize {
    let outputs = std::iter::from_fn(|| dock.node.host.sequencer.poll());
    outputs.filter(|output| matches!(output, Output::Read { .. })).count()
}

#[test]
fn asks_across_many_groups_start_only_one_persons_share_of_loads() {
    let mut dock = Dock::open(3);
    let sibling = dock.sponsor(1);
    let members = [1, 2, sibling].map(|phone| dock.id(phone));
    for low in 0..GROUPS {
        let entry = log(&dock).create(GroupId { high: 0, low }, members.to_vec());
        follow(&mut dock, entry);
    }
    dock.node.fail_over();
    let mut ask = |device, low| {
        let (origin, host) =
            (Origin { node: 0, session: 0, device, near: true }, &mut dock.node.host);
        let ask = Ask { group: GroupId { high: 0, low }, ..Ask::default() };
        host.sequencer.handle_request(host.now, origin, ask.into());
        reads(&mut dock)
    };
    let started: usize = (2..GROUPS).map(|low| ask(members[0], low)).sum();
    assert!(started <= 64, "{started} loads were started");
    assert_eq!([ask(members[1], 0), ask(members[2], 1)], [1, 1], "another device had to wait");
}

#[test]
fn a_seat_is_found_in_few_steps_however_often_its_device_has_been_removed_and_added() {
    let mut dock = Dock::open(2);
    let (admin, device, group) = (dock.id(0), dock.id(1), GroupId::default());
    let entry = log(&dock).create(group, vec![admin]);
    follow(&mut dock, entry);
    for epoch in 1..=10_000 {
        let mut commit = CommitBody { committer: admin, epoch, ..<_>::default() };
        *(if epoch % 2 == 1 { &mut commit.added } else { &mut commit.removed }) = vec![device];
        let entry = log(&dock).commit(group, epoch, commit, true);
        follow(&mut dock, entry);
    }
    let (host, origin) = (&mut dock.node.host, Origin { node: 0, session: 0, device, near: true });
    for record in [1, 2, 31, 32, 33, 5000, 9999, 10_000] {
        let (before, began) = (steps(), (record - 1) | 1);
        assert_eq!(host.sequencer.seat_as_of(device, group, record).unwrap().record, began);
        assert_eq!(host.sequencer.previous_seat(device, group, began), began.checked_sub(2));
        let enter = Enter { group, epoch: began, rejoin: false };
        host.sequencer.handle_request(host.now, origin, enter.into());
        assert!(steps() - before <= 100, "{} steps", steps() - before);
    }
}

/// A new leader that holds no tree, and whose reads of history are not answered. Phone 0 has sent it an
/// empty Ask for each of this many other groups, and then asks for the removal of phone 2.
fn removal_behind_loads(groups: u64) -> Dock {
    let mut dock = Dock::open(3);
    for low in 0..groups {
        let entry = log(&dock).create(GroupId { high: 0, low }, vec![dock.id(0)]);
        follow(&mut dock, entry);
    }
    dock.node.fail_over();
    dock.node.host.stuck_reads = Some(Vec::new());
    for low in 0..groups {
        dock.send(0, Ask { group: GroupId { high: 0, low }, ..Ask::default() });
    }
    dock.ask_to_remove(0, 2);
    dock
}

#[test]
fn a_removal_takes_effect_although_its_asker_has_used_up_the_quota_of_loads() {
    let mut dock = removal_behind_loads(100);
    assert_eq!(dock.post(1, 1), Some(Reason::Halted), "the removal was put off");
    dock.node.resume_reads();
    let turn = dock.only_turn();
    dock.take(turn);
    assert_eq!(dock.members(), [0, 1]);
}

#[test]
fn a_removal_takes_effect_although_its_groups_tree_is_slow_to_load() {
    let mut dock = removal_behind_loads(0);
    dock.node.wait(Duration::from_millis(1500));
    assert_eq!(dock.post(1, 1), Some(Reason::Halted), "the removal was put off");
    dock.node.resume_reads();
    let turn = dock.only_turn();
    dock.take(turn);
    assert_eq!(dock.members(), [0, 1]);
}

/// Phone 1's commit is on its way into the log. Its owner has the leader drop the group's tree and use
/// up the quota of loads, and then sends an Ask that is put off, so that all waiting removals are
/// logged.
fn log_removals_behind(dock: &mut Dock, commit: Commit) {
    dock.node.host.stalled = true;
    assert_eq!(dock.refusal(1, commit), None);
    for epoch in 1..=3 {
        dock.node.wait(Duration::from_millis(1));
        dock.send(1, Enter { group: GROUP, epoch, rejoin: true });
    }
    dock.node.host.stuck_reads = Some(Vec::new());
    (0..64).for_each(|_| _ = dock.send(1, Enter { group: GROUP, epoch: 1, rejoin: false }));
    let idle = Ask { group: GROUP, removals: vec![<_>::default()], ..Ask::default() };
    assert_eq!(dock.refusal(1, idle), Some(Reason::Overloaded));
    dock.node.resume_reads();
    dock.node.resume();
    dock.follow();
}

/// Phone 1 has a turn, in a group that has had a few epochs. Its owner has two more devices there.
fn with_turn_and_siblings() -> (Dock, usize, usize) {
    let mut dock = Dock::open(3);
    let siblings = dock.add_siblings(1..2, 2);
    siblings.clone().for_each(|phone| dock.join(phone));
    (0..3).for_each(|_| dock.commit(2, vec![]));
    dock.node.wait(Duration::from_secs(20));
    dock.ask(1, Need::Turn);
    dock.only_turn();
    (dock, siblings.start, siblings.start + 1)
}

#[test]
fn a_removal_whose_asker_the_last_commit_removes_does_not_halt_the_group() {
    let (mut dock, asker, target) = with_turn_and_siblings();
    dock.ask_to_remove(asker, target);
    let commit = dock.build(1, vec![dock.phones[1].remove(dock.id(asker))]);
    log_removals_behind(&mut dock, commit);
    assert_eq!(dock.members(), [0, 1, 2, target]);
    assert_eq!(dock.post(0, 1), None, "no member would accept that warrant");
}

#[test]
fn a_person_is_removed_with_the_device_that_the_last_commit_adds() {
    let (mut dock, ..) = with_turn_and_siblings();
    let newer = dock.sponsor(2);
    let epoch = dock.phones[0].mls().epoch().0;
    let removals = vec![dock.dismissal(2, epoch)];
    dock.send(0, Ask { group: GROUP, removals, ..Ask::default() });
    let add = dock.add(newer);
    let commit = dock.build(1, vec![add]);
    log_removals_behind(&mut dock, commit);
    let departures = dock.node.records.iter().filter_map(|record| match &record.body {
        Some(Body::Departure(warrants)) => Some(&warrants.removals),
        _ => None,
    });
    let siblings = departures.flatten().flat_map(|it| &it.siblings).map(|it| it.device);
    assert_eq!(Vec::from_iter(siblings), [dock.id(newer)], "the new device stays in the group");
}
