//! Greeting devices, and holding them to their limits.

use std::time::Duration;

use hawser_mls::SigningKey;
use hawser_protocol::wire::Reason::{self, *};
use hawser_protocol::wire::{
    Ask, Challenge, Credit, DeviceList, Enter, Entry, Fetch, Follow, Hello, Lookup, Notice, Ping,
    Pong, Ready, Referral, Removal, Resumed, Retry, Sleep, Stalled, Subject, notice::Kind,
};
use hawser_protocol::{About, Authority, Ending, GroupId};
use hawser_relay::gateway::{Lane, Limits};
use hawser_relay::link::{Advice, Caller, Command, Destination, SessionId, Update};

use crate::rig::{GROUP, PLENTY, Rig, hello};

fn greeted(rig: &mut Rig) -> Caller {
    let identity = rig.identity();
    let session = rig.dial(&identity, Vec::new(), PLENTY);
    assert_eq!(rig.refusals(session), []);
    Caller { session, device: identity.device() }
}

#[track_caller]
fn assert_dismissed(rig: &mut Rig, id: SessionId, subject: Subject, reason: Reason) {
    assert_eq!(rig.refusals(id), [(subject, reason)]);
    assert!(rig.ended.contains(&id));
}

#[track_caller]
fn assert_unharmed(rig: &mut Rig, id: SessionId) {
    rig.send(id, Ping {});
    rig.settle();
    assert_eq!(rig.take(id), [Pong {}.into()]);
}

#[test]
fn the_end_of_a_subscribers_session_is_passed_on_though_it_never_reported() {
    for push_subscribed in [false, true] {
        let mut rig = Rig::new(Limits::default(), 1);
        let ana = rig.identity();
        let caller = Caller { session: rig.dial(&ana, Vec::new(), PLENTY), device: ana.device() };
        rig.serve();
        let ready = Ready { push_subscribed, ..Ready::default() };
        rig.updates = [Update::Notify(caller, Box::new(ready.into()))].into();
        rig.settle();
        rig.gateway.close(caller.session);
        rig.serve();
        let is_sleep =
            |it: &Command| matches!(it, Command::Request(_, it) if *it == Sleep {}.into());
        assert_eq!(rig.passed_on.iter().any(is_sleep), push_subscribed);
    }
}

#[test]
fn a_hello_must_prove_a_certified_key_for_this_very_challenge() {
    let mut rig = Rig::new(Limits::default(), 1);
    let (ana, thief, (_, earlier)) = (rig.identity(), rig.identity(), rig.open());
    rig.authority = Authority::new(SigningKey::from_seed(&[8; 32]));
    let foreigner = rig.identity();
    let elsewhere = |it: &Challenge| Challenge { node: "two".into(), ..it.clone() };
    type Attempt<'a> = (&'a dyn Fn(&Challenge) -> Hello, Reason);
    let attempts: [Attempt; 6] = [
        (
            &|it| Hello { version: hawser_protocol::VERSION + 1, ..hello(&ana, it) },
            UnsupportedVersion,
        ),
        (&|it| Hello { certificate: "junk".into(), ..hello(&ana, it) }, BadCredential),
        (&|it| Hello { proof: thief.prove(it), ..hello(&ana, it) }, BadCredential),
        (&|_| hello(&ana, &earlier), BadCredential),
        (&|it| hello(&ana, &elsewhere(it)), BadCredential),
        (&|it| hello(&foreigner, it), BadCredential),
    ];
    for (attempt, reason) in attempts {
        let (id, challenge) = rig.open();
        rig.send(id, attempt(&challenge));
        assert_eq!(rig.gateway.poll_command(rig.now), None);
        assert_dismissed(&mut rig, id, Subject::Hello, reason);
    }
}

#[test]
fn nothing_is_passed_on_before_ready() {
    let mut rig = Rig::new(Limits::default(), 1);
    let ana = rig.identity();
    let ids = [rig.open().0, rig.dial(&ana, Vec::new(), PLENTY)];
    ids.iter().for_each(|id| rig.send(*id, Lookup::default()));
    for id in ids {
        assert_dismissed(&mut rig, id, Subject::Connection, Invalid);
    }
    assert_eq!(rig.passed_on, []);
}

/// Bug TK1.
#[test]
fn an_entry_of_the_device_list_that_overtakes_a_ready_follows_it_unless_it_is_in_it() {
    let list =
        |from, count| DeviceList { from, entries: vec!["e".into(); count], ..<_>::default() };
    for (in_ready, expected) in [(3, vec![list(3, 1)]), (4, vec![])] {
        let mut rig = Rig::new(Limits::default(), 1);
        let ana = rig.identity();
        let id = rig.dial(&ana, Vec::new(), PLENTY);
        let Some(Command::Request(caller, _)) = rig.gateway.poll_command(rig.now) else { panic!() };
        let ready = Ready { list: list(0, in_ready), ..Ready::default() };
        rig.gateway.handle_update(rig.now, Update::Push(ana.device(), Box::new(list(3, 1).into())));
        rig.gateway.handle_update(rig.now, Update::Notify(caller, Box::new(ready.into())));
        rig.settle();
        let told = rig.take(id);
        assert!(matches!(told[0].kind, Some(Kind::Ready(_))));
        let lists = told.into_iter().filter(|it| matches!(it.kind, Some(Kind::DeviceList(_))));
        assert!(lists.eq(expected.into_iter().map(Notice::from)));
    }
}

#[test]
fn a_hello_that_the_node_has_not_answered_is_repeated() {
    let mut rig = Rig::new(Limits::default(), 1);
    let ana = rig.identity();
    rig.dial(&ana, Vec::new(), PLENTY);
    let Some(first @ Command::Request(caller, _)) = &rig.gateway.poll_command(rig.now) else {
        panic!()
    };
    rig.gateway.handle_update(rig.now, Update::Notify(*caller, Box::new(Retry {}.into())));
    assert_eq!(rig.gateway.poll_command(rig.now).as_ref(), Some(first));
    let busy = About::subject(Subject::Hello).refuse(Overloaded.because("busy"));
    rig.gateway.handle_update(rig.now, Update::Notify(*caller, Box::new(busy)));
    rig.wait(Duration::from_secs(1));
    assert_eq!(rig.gateway.poll_command(rig.now).as_ref(), Some(first));
}

#[test]
fn a_malformed_frame_or_a_flood_ends_its_own_session_and_no_other() {
    let mut rig = Rig::new(Limits::default(), 1);
    let bystander = greeted(&mut rig).session;
    let pings = [0x0a, 2, 0x1a, 0].repeat(40_000);
    let malformed =
        [&b"\xff\xff"[..], b"\x0a\x09short", b"\x0a\x00", b"\x0a"].map(|it| (it, Malformed));
    for (frame, reason) in malformed.into_iter().chain([(&pings[..], Overloaded)]) {
        let id = greeted(&mut rig).session;
        rig.gateway.handle_frame(rig.now, id, frame);
        assert_dismissed(&mut rig, id, Subject::Connection, reason);
    }
    assert_unharmed(&mut rig, bystander);
}

#[test]
fn silent_connections_are_told_why_and_then_given_up() {
    let mut rig = Rig::new(Limits { handshake_s: 5, idle_s: 60, ..Limits::default() }, 1);
    let (stranger, idle, lively) =
        (rig.open().0, greeted(&mut rig).session, greeted(&mut rig).session);
    assert_eq!(rig.wait(Duration::from_secs(6)), []);
    assert_dismissed(&mut rig, stranger, Subject::Connection, Unavailable);
    assert_eq!(rig.wait(Duration::from_secs(50)), [stranger]);
    assert_unharmed(&mut rig, lively);
    assert_eq!(rig.wait(Duration::from_secs(50)), [idle]);
    assert_eq!(rig.gateway.stats().sessions, 1);
}

#[test]
fn a_gateways_own_wall_clock_expires_no_certificate() {
    let mut rig = Rig::new(Limits::default(), 1);
    let session = greeted(&mut rig).session;
    rig.now.wall_ms += 4000 * 86_400_000;
    assert_eq!(rig.wait(Duration::from_secs(5)), []);
    assert_unharmed(&mut rig, session);
}

#[test]
fn requests_beyond_the_rate_are_refused_with_a_time_that_is_long_enough() {
    let mut rig = Rig::new(Limits { requests_per_s: 10, burst_s: 2, ..Limits::default() }, 1);
    let id = greeted(&mut rig).session;
    (0..21).for_each(|id_| rig.send(id, Lookup { id: id_, ..Lookup::default() }));
    rig.settle();
    let notices = rig.take(id);
    let [Some(Kind::Refusal(refusal))] = notices.iter().map(|it| &it.kind).collect::<Vec<_>>()[..]
    else {
        panic!("{notices:?}")
    };
    assert_eq!((refusal.reason(), refusal.number, rig.passed_on.len()), (Overloaded, 20, 20));
    rig.wait(Duration::from_millis(refusal.retry_after_ms.into()));
    rig.send(id, Lookup::default());
    assert_eq!((rig.refusals(id), rig.passed_on.len()), (vec![], 21));
}

#[test]
fn a_congested_node_is_sent_only_removals() {
    let mut rig = Rig::new(Limits::default(), 1);
    let id = greeted(&mut rig).session;
    rig.gateway.set_congested(true);
    rig.send(id, Ask { removals: vec![Removal::default()], ..Ask::default() });
    rig.send(id, Lookup::default());
    assert_eq!((rig.refusals(id), rig.passed_on.len()), (vec![(Subject::Lookup, Overloaded)], 1));
}

#[test]
fn subscriptions_and_connections_are_limited() {
    let limits =
        Limits { subscriptions: 2, connections: 3, connections_per_device: 2, ..Limits::default() };
    let mut rig = Rig::new(limits, 1);
    let ana = rig.identity();
    let cursors = [1, 2, 1, 3].map(|byte| Follow {
        group: GroupId::from_bytes([byte; 16]),
        next: 0,
        ..Follow::default()
    });
    let first = rig.dial(&ana, cursors.into(), PLENTY);
    assert_eq!(rig.refusals(first), [(Subject::Follow, Unavailable)]);
    let others = [rig.follow(&ana, 0, PLENTY), rig.follow(&ana, 0, PLENTY)];
    assert_dismissed(&mut rig, first, Subject::Connection, Overloaded);
    let (fourth, challenge) = rig.open();
    greeted(&mut rig);
    rig.send(fourth, hello(&ana, &challenge));
    assert_dismissed(&mut rig, fourth, Subject::Hello, Overloaded);
    assert!(others.into_iter().all(|id| rig.refusals(id).is_empty()));
}

/// Bug ST1.
#[test]
fn the_limit_on_subscriptions_keeps_no_member_from_its_groups() {
    let mut rig = Rig::new(Limits { subscriptions: 2, ..Limits::default() }, 1);
    let ana = rig.identity();
    let groups = [1, 2, 3, 4, 5].map(|byte| GroupId::from_bytes([byte; 16]));
    groups.iter().for_each(|group| rig.publish(*group, 10, &[ana.device()], &[]));
    let [cursors @ .., last] = groups.map(|group| Follow { group, next: 1, ..Follow::default() });
    let id = rig.dial(&ana, cursors.into(), PLENTY);
    assert_eq!(rig.refusals(id), []);
    rig.send(id, last);
    assert_eq!(rig.refusals(id), []);
    groups.iter().for_each(|group| rig.publish(*group, 10, &[], &[]));
    rig.settle();
    let received = rig.take(id).into_iter().filter_map(|notice| match notice.kind {
        Some(Kind::Record(record)) => Some(record.group),
        _ => None,
    });
    assert_eq!(Vec::from_iter(received), groups);
}

/// A device abroad keeps trying its own region, and leaves its relay at the first Challenge.
#[test]
fn a_full_node_refuses_a_dial_instead_of_challenging_it() {
    let mut rig = Rig::new(Limits { connections: 1, ..Limits::default() }, 1);
    let first = greeted(&mut rig).session;
    let second = rig.gateway.open(rig.now);
    assert_dismissed(&mut rig, second, Subject::Connection, Overloaded);
    rig.gateway.close(first);
    greeted(&mut rig);
}

#[test]
fn silent_strangers_cannot_keep_a_device_out() {
    let mut rig = Rig::new(Limits { connections: 3, ..Limits::default() }, 1);
    (0..5).for_each(|_| _ = rig.open());
    let device = greeted(&mut rig).session;
    assert_eq!(rig.wait(Duration::from_secs(3)).len(), 3, "enough to make room");
    assert_unharmed(&mut rig, device);
}

#[test]
fn a_device_that_asks_without_reading_cannot_pile_up_answers() {
    let mut rig = Rig::new(Limits::default(), 1);
    let caller = greeted(&mut rig);
    let entry = Entry { group: GROUP, tree: vec![1; 4 << 20].into(), ..Entry::default() };
    rig.updates.extend(vec![Update::Notify(caller, Box::new(entry.into())); 3]);
    assert_eq!(rig.refusals(caller.session), [(Subject::Enter, Overloaded); 2]);
    rig.updates.extend(vec![Update::Notify(caller, Box::new(Retry {}.into())); 40_000]);
    assert_dismissed(&mut rig, caller.session, Subject::Connection, Overloaded);

    let pinger = greeted(&mut rig).session;
    (0..40_000).for_each(|_| rig.send(pinger, Ping {}));
    assert_dismissed(&mut rig, pinger, Subject::Connection, Overloaded);
}

#[test]
fn a_notice_for_an_old_session_or_another_device_is_dropped() {
    let mut rig = Rig::new(Limits::default(), 1);
    let old = greeted(&mut rig);
    rig.gateway.close(old.session);
    let new = greeted(&mut rig);
    assert_eq!(old.session.slot(), new.session.slot());
    for caller in [Caller { device: new.device, ..old }, Caller { device: old.device, ..new }] {
        rig.updates.push_back(Update::Notify(caller, Box::new(Retry {}.into())));
    }
    assert_unharmed(&mut rig, new.session);
}

#[test]
fn a_hello_that_its_devices_expiry_overtakes_is_refused_as_expired() {
    let mut rig = Rig::new(Limits::default(), 1);
    let identity = rig.identity();
    let session = rig.dial(&identity, Vec::new(), PLENTY);
    rig.updates.push_back(Update::Revoked(identity.device(), Ending::Expired));
    assert_eq!(Vec::from_iter(rig.refusals(session).into_iter().map(|it| it.1)), [Expired]);
    assert!(rig.ended.contains(&session));
}

#[test]
fn revocation_cuts_off_one_device_and_losing_the_cluster_cuts_off_all() {
    let mut rig = Rig::new(Limits::default(), 1);
    let (lost, other) = (greeted(&mut rig), greeted(&mut rig));
    rig.updates.push_back(Update::Revoked(lost.device, Ending::Revoked));
    assert_dismissed(&mut rig, lost.session, Subject::Connection, Revoked);
    assert_unharmed(&mut rig, other.session);
    rig.updates.push_back(Update::Serving(false));
    assert_dismissed(&mut rig, other.session, Subject::Connection, Unavailable);
    let late = rig.gateway.open(rig.now);
    rig.write(Lane::Greeting, 1);
    assert!(matches!(&rig.take(late)[..], [only] if matches!(only.kind, Some(Kind::Refusal(_)))));
}

#[test]
fn a_stalled_node_keeps_its_devices_and_gives_them_only_new_records() {
    let mut rig = Rig::new(Limits::default(), 1);
    let (ana, ben) = (rig.identity(), rig.identity());
    rig.publish(GROUP, 10, &[ana.device(), ben.device()], &[]);
    let (live, behind) = (rig.follow(&ana, 1, PLENTY), rig.follow(&ben, 0, 0));
    let (stranger, _) = rig.open();
    [live, behind].into_iter().for_each(|id| drop(rig.take(id)));

    let stalled = Stalled { dial_every_ms: 500 };
    rig.updates.push_back(Update::Stalled(Some(stalled)));
    assert_dismissed(&mut rig, stranger, Subject::Connection, Unavailable);
    assert_eq!([rig.take(live), rig.take(behind)], [[stalled.into()], [stalled.into()]]);
    let late = rig.gateway.open(rig.now);
    assert_dismissed(&mut rig, late, Subject::Connection, Unavailable);

    rig.send(live, Lookup::default());
    rig.send(live, Enter::default());
    rig.send(live, Follow { group: GROUP, next: 0, ..Follow::default() });
    rig.send(live, Fetch::default());
    rig.send(live, Ask::default());
    let withheld = [Subject::Lookup, Subject::Enter, Subject::Follow, Subject::Fetch]
        .map(|it| (it, Unavailable));
    assert_eq!((rig.refusals(live), rig.passed_on.len()), (withheld.into(), 1));
    rig.send(behind, Credit { bytes: PLENTY, ..Credit::default() });
    rig.chatter(1, 10);
    rig.settle();
    assert_eq!((rig.numbers(live), rig.numbers(behind)), (vec![1], vec![]));

    rig.updates.push_back(Update::Resumed);
    rig.settle();
    assert_eq!((rig.take(live), rig.numbers(behind)), (vec![Resumed {}.into()], vec![0, 1]));
    greeted(&mut rig);
}

#[test]
fn a_stale_shard_holds_up_its_own_devices_and_no_others() {
    let mut rig = Rig::new(Limits::default(), 1);
    let layout = hawser_sequencer::Layout { regions: 1, shards_per_region: u16::MAX };
    let (ana, ben) = (rig.device_of("ana"), rig.device_of("ben"));
    rig.publish(GROUP, 10, &[ana.device(), ben.device()], &[]);
    let (stale, fresh) = (rig.follow(&ana, 0, 0), rig.follow(&ben, 0, 0));
    rig.updates.push_back(Update::Stale(layout, [layout.device_shard(ana.device())].into()));
    rig.settle();

    let (greeting, challenge) = rig.open();
    rig.send(greeting, hello(&ana, &challenge));
    rig.send(stale, Lookup::default());
    assert_eq!(rig.refusals(stale), [(Subject::Lookup, Unavailable)]);
    [stale, fresh]
        .into_iter()
        .for_each(|id| rig.send(id, Credit { bytes: PLENTY, ..Credit::default() }));
    rig.settle();
    assert_eq!([rig.take(stale), rig.take(greeting)], [[], []]);
    assert_eq!(rig.numbers(fresh), [0]);

    rig.updates.push_back(Update::Stale(layout, [].into()));
    rig.settle();
    assert_eq!(rig.numbers(stale), [0]);
    assert!(matches!(rig.take(greeting)[0].kind, Some(Kind::Ready(_))));
}

/// The stall is one that all nodes share, so no other is a better place for these devices.
#[test]
fn a_stall_that_goes_unmentioned_keeps_the_queue_of_handshakes() {
    let mut rig = Rig::new(Limits::default(), 1);
    let queue = [(); 20].map(|()| rig.open().0);
    queue.into_iter().for_each(|id| rig.gateway.set_queued(rig.now, id, true));
    rig.updates.extend([Update::Stalled(None), Update::Resumed]);
    rig.settle();
    queue.into_iter().for_each(|id| rig.gateway.set_queued(rig.now, id, false));
    let refused = queue.into_iter().filter(|id| !rig.refusals(*id).is_empty()).count();
    assert!(refused == 0, "{refused} of 20 waiting devices were sent to dial again");
}

#[test]
fn a_stall_that_goes_unmentioned_costs_no_write_and_still_resumes_history() {
    let mut rig = Rig::new(Limits::default(), 1);
    let (ana, idle) = (rig.identity(), greeted(&mut rig).session);
    rig.publish(GROUP, 10, &[ana.device()], &[]);
    let behind = rig.follow(&ana, 0, 0);
    rig.updates.push_back(Update::Stalled(None));
    rig.settle();
    rig.send(behind, Credit { bytes: PLENTY, ..Credit::default() });
    rig.settle();
    assert!(rig.numbers(behind).is_empty());
    rig.updates.push_back(Update::Resumed);
    rig.settle();
    assert_eq!((rig.take(idle), rig.numbers(behind)), (vec![], vec![0]));
}

#[test]
fn a_stalled_node_neither_challenges_nor_accepts_those_that_wait_until_it_resumes() {
    let mut rig = Rig::new(Limits::default(), 1);
    let (ana, (greeting, challenge)) = (rig.identity(), rig.open());
    let queued = rig.gateway.open(rig.now);
    rig.gateway.handle_update(rig.now, Update::Stalled(None));
    rig.send(greeting, hello(&ana, &challenge));
    rig.settle();
    assert_eq!([rig.take(queued), rig.take(greeting)], [[], []]);
    rig.updates.push_back(Update::Resumed);
    rig.settle();
    assert!(matches!(rig.take(queued)[0].kind, Some(Kind::Challenge(_))));
    assert!(matches!(rig.take(greeting)[0].kind, Some(Kind::Ready(_))));
}

#[test]
fn a_pong_passes_the_held_writes_only_if_its_device_does_not_know_of_the_hold() {
    let mut rig = Rig::new(Limits::default(), 1);
    let id = greeted(&mut rig).session;
    rig.gateway.set_busy_ms(4096);
    let passes = [(); 2].map(|()| {
        rig.send(id, Ping {});
        let waiting = rig.gateway.waiting(Lane::Greeting);
        rig.settle();
        waiting
    });
    assert_eq!(passes, [1, 0]);
}

/// Advises the gateway of one other relay, and returns the notice that names it.
fn advise(rig: &mut Rig, is_slow: bool, to: Destination) -> Notice {
    let destinations = vec![Destination { relay: "two".into(), ..to }];
    rig.updates
        .push_back(Update::Advice(Advice { is_slow, destinations, ..Advice::default() }.into()));
    rig.settle();
    Referral { relay: "two".into(), gain_ms: 0, edge: None }.into()
}

/// Which of these sessions are referred in the next second.
fn referred<const N: usize>(rig: &mut Rig, to: Destination, ids: [SessionId; N]) -> [bool; N] {
    let referral = advise(rig, false, to);
    rig.wait(Duration::from_secs(1));
    rig.settle();
    ids.map(|id| rig.take(id).contains(&referral))
}

#[test]
fn referrals_go_round_the_greeted_devices() {
    let mut rig = Rig::new(Limits::default(), 1);
    let (stranger, _) = rig.open();
    let devices = [(); 3].map(|()| greeted(&mut rig).session);
    let two = Destination { referrals: 2.0, ..Destination::default() };
    let [first, second] = [(); 2].map(|()| referred(&mut rig, two.clone(), devices));
    assert_eq!((first.iter().filter(|it| **it).count(), first.map(|it| !it)), (2, second));
    rig.wait(Duration::from_secs(8));
    assert_eq!(referred(&mut rig, Destination { referrals: 9.0, ..two }, devices), [true; 3]);
    assert_eq!(rig.take(stranger), []);
}

#[test]
fn only_a_regions_own_devices_are_returned_to_it() {
    let mut rig = Rig::new(Limits::default(), 1);
    let devices = [None, Some(0), Some(1)].map(|home| {
        let (who, (id, challenge)) = (rig.identity(), rig.open());
        rig.send(id, Hello { home, ..hello(&who, &challenge) });
        id
    });
    let to = Destination { region: 1, returns: 9.0, ..Destination::default() };
    assert_eq!(referred(&mut rig, to, devices), [false, false, true]);
}

#[test]
fn a_full_node_names_another_and_a_slow_one_turns_away_most_newcomers_but_not_all() {
    let redirected = |rig: &mut Rig, is_slow| {
        let to = Destination { weight: 1.0, referrals: 100.0, ..Destination::default() };
        let referral = advise(rig, is_slow, to);
        let ids = [(); 100].map(|()| rig.gateway.open(rig.now));
        rig.settle();
        ids.into_iter().filter(|id| rig.take(*id)[0] == referral).count()
    };
    let mut rig = Rig::new(Limits::default(), 1);
    assert_eq!(redirected(&mut rig, false), 0);
    assert!((60..90).contains(&redirected(&mut rig, true)));
    let mut rig = Rig::new(Limits { connections: 1, ..Limits::default() }, 1);
    greeted(&mut rig);
    assert_eq!(redirected(&mut rig, false), 100);
}

/// Bug XL5.
#[test]
fn ready_gives_the_id_that_ends_the_hellos_offers() {
    let mut rig = Rig::new(Limits::default(), 1);
    rig.gateway.handle_update(rig.now, Update::Version(hawser_protocol::V7));
    let ana = rig.identity();
    let id = rig.dial(&ana, Vec::new(), PLENTY);
    rig.serve();
    rig.deliver(usize::MAX);
    let asked = std::iter::from_fn(|| rig.gateway.poll_command(rig.now)).find_map(|it| match it {
        Command::Offers(_, asked) => Some(asked.id),
        _ => None,
    });
    rig.settle();
    let Some(Kind::Ready(ready)) = rig.take(id).remove(0).kind else { panic!("it is not ready") };
    assert!(ready.offers_id > 0 && asked == Some(ready.offers_id));
}
