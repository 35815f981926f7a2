//! What one stranger, device or person can make a gateway hold, or ask of its node.
//!
//! The clock stands still and nothing is served until a test says so, which is the worst case.

use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::limits::{FRAME_BYTES, PERSON_DEVICES, REQUEST_FIELDS};
use hawser_protocol::wire::Reason::{Overloaded, TooLarge, Unavailable};
use hawser_protocol::wire::{
    Ask, Commit, Credit, DeviceFrame, Entry, Follow, Found, Hello, Lookup, Message, Offers, Ping,
    Pong, Post, Propose, Ready, Removal, Request, Stock, Subject, notice::Kind, request,
};
use hawser_protocol::{GroupId, Identity};
use hawser_relay::Charge;
use hawser_relay::gateway::{Lane, Limits};
use hawser_relay::link::{Caller, Command, Content, Page, SessionId, Update};

use crate::rig::{GROUP, PLENTY, Rig, hello};

/// Requests that a device or a stranger may send at once, by the default limits.
const BURST: usize = 19_000;
const MIB: usize = 1 << 20;

fn frame(request: impl Into<Request>, count: usize) -> Vec<u8> {
    DeviceFrame { requests: vec![request.into()] }.encode_to_vec().repeat(count)
}

/// A field with this number and these bytes.
fn field(number: u32, bytes: Vec<u8>) -> Vec<u8> {
    let mut out = Vec::new();
    prost::encoding::bytes::encode(number, &bytes, &mut out);
    out
}

fn greeted(rig: &mut Rig, who: &Identity) -> Caller {
    let session = rig.dial(who, Vec::new(), PLENTY);
    assert_eq!(rig.refusals(session), []);
    Caller { session, device: who.device() }
}

fn household(rig: &mut Rig, person: &str) -> Vec<Identity> {
    (0..PERSON_DEVICES).map(|_| rig.device_of(person)).collect()
}

/// The gateway's commands, which wait for as long as they are kept.
fn commands(rig: &mut Rig) -> Vec<(Command, Option<Charge>)> {
    std::iter::from_fn(|| rig.gateway.poll_charged(rig.now)).collect()
}

/// The bytes that wait for these sessions, which are then dropped.
pub(crate) fn unread_bytes(rig: &mut Rig, sessions: impl IntoIterator<Item = SessionId>) -> usize {
    let (mut total, mut out) = (0, Vec::new());
    for id in sessions {
        while rig.gateway.poll_fragment(id, &mut out).is_some() {
            total += out.drain(..).len();
        }
    }
    total
}

fn cursors(count: u64, groups: u64) -> Vec<Follow> {
    let cursor = |at| Follow { group: GroupId { high: 1, low: 1 + at % groups }, ..<_>::default() };
    (0..count).map(cursor).collect()
}

#[test]
fn strangers_cannot_fill_a_relays_memory_with_pongs() {
    let (mut rig, pings) = (Rig::new(Limits::default(), 1), frame(Ping {}, BURST));
    let strangers = Vec::from_iter((0..400).map(|_| rig.open().0));
    strangers.iter().for_each(|id| rig.gateway.handle_frame(rig.now, *id, &pings));
    rig.settle();
    let most = strangers.iter().map(|id| rig.take(*id).len()).max();
    assert_eq!(most, Some(1), "so many Pongs waited for one stranger");
}

#[test]
fn a_persons_connections_share_one_budget_for_what_they_leave_unread() {
    let mut rig = Rig::new(Limits::default(), 1);
    let ana = rig.identity();
    let (ana, devices) = (greeted(&mut rig, &ana), household(&mut rig, "eve"));
    let eve = Vec::from_iter(devices.iter().flat_map(|it| [it; 8]).map(|it| greeted(&mut rig, it)));
    let pings = frame(Ping {}, BURST);
    rig.gateway.handle_frame(rig.now, ana.session, &pings);
    eve.iter().for_each(|it| rig.gateway.handle_frame(rig.now, it.session, &pings));
    // A Pong is four bytes, and about twenty times that in a queue.
    let pongs = unread_bytes(&mut rig, eve.iter().map(|it| it.session)) / 4;
    assert!(pongs * 80 < 64 * MIB, "{pongs} Pongs waited");
    rig.settle();
    assert!(rig.take(ana.session) == vec![Pong {}.into(); BURST]);
}

#[test]
fn a_persons_connections_cannot_each_pin_a_tree() {
    let mut rig = Rig::new(Limits::default(), 1);
    let ana = rig.identity();
    let (ana, devices) = (greeted(&mut rig, &ana), household(&mut rig, "eve"));
    let eve = Vec::from_iter(devices.iter().map(|it| greeted(&mut rig, it)));
    let entry = Entry { group: GROUP, tree: vec![1; 4 * MIB].into(), ..Entry::default() };
    for caller in eve.iter().chain([&ana]) {
        rig.gateway.handle_update(rig.now, Update::Notify(*caller, Box::new(entry.clone().into())));
    }
    let refusals = eve.iter().flat_map(|it| rig.refusals(it.session));
    assert_eq!(Vec::from_iter(refusals), [(Subject::Enter, Overloaded); PERSON_DEVICES - 12]);
    assert_eq!(rig.refusals(ana.session), []);
}

#[test]
fn many_people_together_leave_no_more_unread_than_a_gateways_budget() {
    let mut rig = Rig::new(Limits::default(), 1);
    let people = Vec::from_iter((0..100).map(|it| rig.device_of(&format!("docker {it}"))));
    let callers = Vec::from_iter(people.iter().map(|it| greeted(&mut rig, it)));
    for (place, caller) in callers.iter().enumerate() {
        let entries = vec![vec![0; if place == 0 { MIB } else { 4 * MIB }].into()];
        let list = hawser_protocol::wire::DeviceList { entries, ..<_>::default() };
        let found = Found { lists: vec![list], ..Found::default() };
        rig.gateway.handle_update(rig.now, Update::Notify(*caller, Box::new(found.into())));
    }
    assert!(rig.gateway.is_open(callers[0].session), "it holds least");
    assert!(unread_bytes(&mut rig, callers.iter().map(|it| it.session)) <= 256 * MIB);
}

#[test]
fn a_frame_of_many_requests_of_empty_items_does_not_swell() {
    let mut rig = Rig::new(Limits::default(), 1);
    for count in [1000, REQUEST_FIELDS - 2] {
        let (empty, bytes) =
            (|number| field(number, Vec::new()).repeat(count), vec![<_>::default(); count]);
        let removal = |removal| Ask { removals: vec![removal], ..Ask::default() }.into();
        let cursors = vec![Follow::default(); count];
        let lists: [(Vec<u8>, Request); 10] = [
            (
                field(40, empty(2)),
                hawser_protocol::wire::BlockList {
                    entries: vec![<_>::default(); count],
                    ..<_>::default()
                }
                .into(),
            ),
            (
                field(8, empty(3)),
                Ask { removals: vec![<_>::default(); count], ..<_>::default() }.into(),
            ),
            (
                field(8, empty(5)),
                Ask { additions: vec![<_>::default(); count], ..<_>::default() }.into(),
            ),
            (
                field(8, field(3, empty(6))),
                removal(Removal { siblings: vec![<_>::default(); count], ..<_>::default() }),
            ),
            (field(9, empty(3)), Propose { proposals: bytes.clone(), ..<_>::default() }.into()),
            (field(10, empty(4)), Commit { proposals: bytes.clone(), ..<_>::default() }.into()),
            (field(11, empty(2)), Stock { one_time: bytes, ..<_>::default() }.into()),
            (field(24, empty(1)), Offers { cursors: cursors.clone(), ..<_>::default() }.into()),
            (field(2, empty(4)), Hello { cursors: cursors.clone(), ..<_>::default() }.into()),
            (field(2, empty(8)), Hello { unfollowed: cursors, ..<_>::default() }.into()),
        ];
        for (request, meant) in lists {
            assert!(Request::decode(&request[..]).unwrap() == meant);
            let (who, request) = (rig.device_of("eve"), field(1, request));
            let eve = greeted(&mut rig, &who).session;
            rig.gateway.handle_frame(rig.now, eve, &request.repeat(FRAME_BYTES / request.len()));
            assert_eq!(commands(&mut rig).len(), 0, "so many were decoded and passed on");
            assert_eq!(rig.refusals(eve), [(Subject::Connection, TooLarge)]);
        }
    }
}

#[test]
fn a_persons_devices_share_the_memory_in_which_requests_wait() {
    // Each is just small enough to be decoded. An Ask with removals ignores congestion.
    let (rig, ask) =
        (&mut Rig::new(Limits::default(), 1), field(1, field(8, [0x1a, 0].repeat(29))));
    let ana = rig.identity();
    let (ana, devices) = (greeted(rig, &ana), household(rig, "eve"));
    let eve = Vec::from_iter(devices.iter().map(|it| greeted(rig, it)));
    eve[1..]
        .iter()
        .for_each(|it| rig.gateway.handle_frame(rig.now, it.session, &ask.repeat(BURST)));
    let waiting = commands(rig);
    let bytes = waiting.len() * (size_of::<Command>() + 29 * size_of::<Removal>());
    assert!(!waiting.is_empty() && bytes < 12 * MIB, "{bytes} bytes wait");

    // Nobody else is refused, even by a node that is short of memory, and nor is the owner's revocation.
    rig.gateway.set_short_of_memory(true);
    rig.send(ana.session, Commit { commit: vec![0; 4 * MIB].into(), ..Commit::default() });
    rig.send(eve[0].session, devices[0].revoke(eve[1].device));
    assert_eq!(commands(rig).len(), 2);

    let large = Commit { commit: vec![0; 2 * MIB].into(), ..Commit::default() };
    rig.send(eve[0].session, large.clone());
    assert_eq!(rig.refusals(eve[0].session), [(Subject::Commit, Overloaded)]);
    drop(waiting);
    rig.send(eve[0].session, large);
    assert_eq!(commands(rig).len(), 1);
}

#[test]
fn one_devices_hellos_do_not_swell() {
    for (count, groups) in [(REQUEST_FIELDS as u64 - 16, 0), (11_000, 1), (11_000, 11_000)] {
        let mut rig = Rig::new(Limits::default(), 1);
        let eve = rig.identity();
        for _ in 0..200 {
            let (id, challenge) = rig.open();
            let cursors = match groups {
                0 => [0x22, 0].repeat(count as usize),
                _ => Hello { cursors: cursors(count, groups), ..<_>::default() }.encode_to_vec(),
            };
            let hello = [hello(&eve, &challenge).encode_to_vec(), cursors].concat();
            rig.gateway.handle_frame(rig.now, id, &field(1, field(2, hello)));
        }
        accept_hellos(&mut rig);
        let (mut located, mut offered) = (0, 0);
        for (command, _) in commands(&mut rig) {
            match command {
                Command::Locate { cursors, .. } => located += cursors.len() as u64,
                Command::Offers(_, asked) => offered += asked.cursors.len() as u64,
                other => panic!("{other:?}"),
            }
        }
        // The allowance of 40 MiB covers four such Hellos.
        assert!(located <= 4 * groups.min(4096) && offered <= 4 * 11_000, "{located}, {offered}");
    }
}

fn accept_hellos(rig: &mut Rig) {
    for (command, _) in commands(rig) {
        let Command::Request(caller, Request { kind: Some(request::Kind::Hello(_)) }) = command
        else {
            panic!("{command:?}")
        };
        rig.gateway
            .handle_update(rig.now, Update::Notify(caller, Box::new(Ready::default().into())));
    }
}

/// A revoked phone can certify any number of keys, and only the node knows that they are worthless.
#[test]
fn hellos_that_the_node_has_not_answered_share_a_budget_and_keep_out_no_other() {
    let mut rig = Rig::new(Limits::default(), 1);
    let dial = |rig: &mut Rig, count| {
        let who = rig.identity();
        rig.dial(&who, cursors(count, count), PLENTY)
    };
    let owner = dial(&mut rig, 500);
    (0..400).for_each(|_| _ = dial(&mut rig, 11_000));
    let held = 400 - rig.gateway.stats().dismissals as usize;
    assert!(held * 11_000 * size_of::<Follow>() <= 64 * MIB, "{held} Hellos are held");
    accept_hellos(&mut rig);
    assert!(rig.gateway.is_open(owner));
}

#[test]
fn a_search_is_charged_as_a_large_request() {
    let mut rig = Rig::new(Limits::default(), 1);
    let (ana, eve) = (rig.identity(), rig.device_of("eve"));
    let [ana, eve] = [ana, eve].map(|who| greeted(&mut rig, &who).session);
    let searches = frame(Lookup { prefix: true, ..Lookup::default() }, BURST);
    rig.gateway.handle_frame(rig.now, eve, &searches);
    rig.send(ana, Post::default());
    rig.settle();
    assert_eq!((rig.passed_on.len(), rig.refusals(ana)), (160 + 1, vec![]));
    assert!(rig.take(eve).iter().all(|it| matches!(it.kind, Some(Kind::Refusal(_)))));
}

/// Each of the thief's Hellos is smaller than the owner's, and the node never accepts one.
#[test]
fn a_revoked_phones_small_hellos_do_not_keep_out_its_owners_larger_one() {
    let mut rig = Rig::new(Limits::default(), 1);
    for _ in 0..64 * MIB / (2000 * size_of::<Follow>()) + 1 {
        let who = rig.identity();
        rig.dial(&who, cursors(2000, 2000), PLENTY);
    }
    for (command, _) in commands(&mut rig) {
        let Command::Request(caller, hello) = command else { panic!("{command:?}") };
        let not_now = hello.about().refuse(Unavailable.because("too many for this list"));
        rig.gateway.handle_update(rig.now, Update::Notify(caller, Box::new(not_now)));
    }
    let owner = rig.identity();
    let owner = rig.dial(&owner, cursors(3000, 3000), PLENTY);
    accept_hellos(&mut rig);
    assert!(rig.gateway.is_open(owner), "the owner was turned away");
}

/// The thief has every other device, and each of their connections holds less than the owner's.
#[test]
fn a_thiefs_many_connections_do_not_end_the_one_that_would_revoke_them() {
    let mut rig = Rig::new(Limits::default(), 1);
    let devices = household(&mut rig, "ana");
    let thief = devices[1..].iter().flat_map(|it| [it; 8]);
    let thief = Vec::from_iter(thief.map(|it| greeted(&mut rig, it)));
    let pings = frame(Ping {}, 2000);
    thief.iter().for_each(|it| rig.gateway.handle_frame(rig.now, it.session, &pings));
    assert!(rig.gateway.stats().dismissals > 0, "the budget is spent");
    let owner = rig.dial(&devices[0], cursors(3000, 3000), PLENTY);
    assert_eq!(rig.refusals(owner), []);
}

#[test]
fn one_person_who_leaves_the_node_short_of_memory_has_nobody_elses_flight_refused() {
    let mut rig = Rig::new(Limits::default(), 1);
    let ana = rig.identity();
    let (ana, devices) = (greeted(&mut rig, &ana), household(&mut rig, "eve"));
    let eve = Vec::from_iter(devices.iter().map(|it| greeted(&mut rig, it)));
    let large = Commit { commit: vec![0; MIB - 100].into(), ..Commit::default() };
    eve.iter().for_each(|it| rig.send(it.session, large.clone()));
    let waiting = commands(&mut rig);
    let weight: usize = waiting.iter().flat_map(|it| &it.1).map(Charge::weight).sum();
    rig.gateway.set_short_of_memory(weight > 48 * MIB);

    // A device sends this many messages to a group before it waits for a record.
    let post = Post { group: GROUP, ciphertext: vec![0; 1000].into(), ..Default::default() };
    rig.gateway.handle_frame(rig.now, ana.session, &frame(post, 256));
    assert_eq!(rig.refusals(ana.session).len(), 0, "so many messages were refused");
}

/// A leader does not answer a repeat, so these cost the cluster nothing and never come back.
#[test]
fn one_persons_unanswered_messages_have_nobody_elses_refused() {
    let mut rig = Rig::new(Limits::default(), 1);
    let ana = rig.identity();
    let (ana, devices) = (greeted(&mut rig, &ana), household(&mut rig, "eve"));
    let eve = Vec::from_iter(devices.iter().map(|it| greeted(&mut rig, it)));
    let post = |rig: &mut Rig, from: Caller, count| {
        for Follow { group, .. } in cursors(count, count) {
            rig.send(from.session, Post { group, ..Post::default() });
        }
        rig.refusals(from.session).len()
    };
    eve.iter().for_each(|it| _ = post(&mut rig, *it, 8));
    rig.wait(std::time::Duration::from_secs(1));
    assert_eq!(post(&mut rig, eve[0], 20), 0, "unanswered messages use up something here");
    assert_eq!(post(&mut rig, ana, 256), 0, "so many messages were refused");
}

#[test]
fn two_peoples_unanswered_messages_have_nobody_elses_refused() {
    let mut rig = Rig::new(Limits::default(), 1);
    let ana = rig.identity();
    let ana = greeted(&mut rig, &ana);
    let post = |rig: &mut Rig, from: Caller, count| {
        for Follow { group, .. } in cursors(count, count) {
            rig.send(from.session, Post { group, ..Post::default() });
        }
        rig.refusals(from.session).len()
    };
    for device in ["eve", "mal"].map(|it| household(&mut rig, it)).iter().flatten() {
        let caller = greeted(&mut rig, device);
        post(&mut rig, caller, 8);
    }
    rig.wait(std::time::Duration::from_secs(1));
    assert_eq!(post(&mut rig, ana, 256), 0, "so many messages were refused");
}

/// None of them has more in flight than an honest device may. Their messages are repeats, which are
/// never answered, or else the leader refuses each after a while.
#[test]
fn many_peoples_futile_messages_have_nobody_elses_refused() {
    for is_refused in [false, true] {
        let mut rig = Rig::new(Limits::default(), 1);
        let people = Vec::from_iter((0..13).map(|it| rig.device_of(&format!("docker {it}"))));
        let callers = Vec::from_iter(people.iter().map(|it| greeted(&mut rig, it)));
        let post = |rig: &mut Rig, from: Caller, high, count| {
            (0..count).for_each(|low| {
                rig.send(from.session, Post { group: GroupId { high, low }, ..Post::default() })
            });
            rig.refusals(from.session).len()
        };
        for round in 0..12 {
            for command in std::mem::take(&mut rig.passed_on).into_iter().filter(|_| is_refused) {
                let Command::Request(caller, post) = command else { panic!("{command:?}") };
                let refusal = post.about().refuse(Unavailable.because("never"));
                rig.gateway.handle_update(rig.now, Update::Notify(caller, Box::new(refusal)));
            }
            callers[1..].iter().for_each(|it| _ = post(&mut rig, *it, round, 30));
            rig.wait(std::time::Duration::from_millis(500));
        }
        assert_eq!(post(&mut rig, callers[0], 0, 256), 0, "so many messages were refused");
    }
}

/// With a large tree to read, the owner's device holds more than any one of the thief's.
#[test]
fn a_thiefs_many_devices_do_not_end_a_connection_that_is_fetching_a_tree() {
    let mut rig = Rig::new(Limits::default(), 1);
    let devices = household(&mut rig, "ana");
    let owner = greeted(&mut rig, &devices[0]);
    let thief = devices[1..].iter().flat_map(|it| [it; 8]);
    let thief = Vec::from_iter(thief.map(|it| greeted(&mut rig, it)));
    let entry = Entry { group: GROUP, tree: vec![1; 4 * MIB].into(), ..Entry::default() };
    rig.gateway.handle_update(rig.now, Update::Notify(owner, Box::new(entry.into())));
    assert!(rig.gateway.is_open(owner.session));
    let pings = frame(Ping {}, 2000);
    thief.iter().for_each(|it| rig.gateway.handle_frame(rig.now, it.session, &pings));
    assert!(rig.gateway.is_open(owner.session), "the owner's connection was ended");
}

/// The owner follows as many groups as it may, and has yet to read where each of them stands.
#[test]
fn a_thiefs_many_devices_do_not_end_a_connection_that_follows_the_most_groups() {
    let mut rig = Rig::new(Limits::default(), 1);
    let devices = household(&mut rig, "ana");
    let thief = Vec::from_iter(devices[1..].iter().map(|it| greeted(&mut rig, it)));
    let owner = rig.dial(&devices[0], cursors(4096, 4096), PLENTY);
    for _ in 0..2 {
        rig.serve();
        rig.deliver(usize::MAX);
    }
    // They grow evenly, so that none holds more than it must.
    let pings = frame(Ping {}, 100);
    while rig.gateway.stats().dismissals == 0 {
        thief.iter().for_each(|it| rig.gateway.handle_frame(rig.now, it.session, &pings));
    }
    assert!(rig.gateway.is_open(owner), "the owner's connection was ended");
}

/// A session for each of so many people, which follows a group and reads nothing.
fn deaf_readers(rig: &mut Rig, groups: &[GroupId]) -> Vec<SessionId> {
    let dial = |(place, group): (usize, &GroupId)| {
        let who = rig.device_of(&format!("docker {place}"));
        let log = rig.logs.entry(*group).or_default();
        log.seats.insert(who.device(), (0, None));
        let id = rig.dial(&who, vec![Follow { group: *group, ..Follow::default() }], PLENTY);
        assert_eq!(rig.refusals(id), []);
        id
    };
    groups.iter().enumerate().map(dial).collect()
}

#[test]
fn many_people_together_pin_no_more_records_than_a_gateways_budget() {
    for (people, records, bytes) in [(100, 1, 4 * MIB), (400, 100, 10 << 10)] {
        let mut rig = Rig::new(Limits::default(), 1);
        let groups = Vec::from_iter(cursors(people, people).iter().map(|it| it.group));
        let sessions = deaf_readers(&mut rig, &groups);
        for _ in 0..records {
            groups.iter().for_each(|group| rig.publish(*group, bytes, &[], &[]));
            rig.deliver(usize::MAX);
            rig.logs.values_mut().for_each(|log| log.records.fill(<_>::default()));
            rig.wait(std::time::Duration::from_millis(125));
        }
        let pinned = unread_bytes(&mut rig, sessions);
        assert!((MIB..=256 * MIB).contains(&pinned), "{pinned} bytes of records were pinned");
    }
}

/// The memory of a page of history, which counts itself for as long as it is kept alive.
struct Buffer {
    bytes: Vec<u8>,
    _alive: Arc<()>,
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// A node sends a page's records in one buffer. Each session takes the last record of 200 pages that
/// another has just had read, and reads none of them.
#[test]
fn unread_records_of_history_keep_no_whole_page_alive() {
    let (mut rig, alive) = (Rig::new(Limits::default(), 1), Arc::new(()));
    let who = rig.identity();
    let groups = Vec::from_iter(cursors(200, 200).iter().map(|it| it.group));
    for group in &groups {
        rig.publish(*group, 127 << 10, &[who.device()], &[]);
        rig.publish(*group, 1, &[], &[]);
    }
    rig.settle();
    let from = |next| groups.iter().map(move |&group| Follow { group, next, ..<_>::default() });
    for _ in 0..4 {
        let reader = rig.dial(&who, from(0).collect(), PLENTY);
        for _ in 0..1000 {
            rig.serve();
            for (group, from) in std::mem::take(&mut rig.reads) {
                let records = &rig.logs[&group].records[from as usize..];
                let buffer = Buffer { bytes: records.concat(), _alive: alive.clone() };
                let mut buffer = Bytes::from_owner(buffer);
                let records = records.iter().map(|it| buffer.split_to(it.len())).collect();
                let page = Page { group, from, content: Content::Records(records) };
                rig.updates.push_back(Update::Page(0, page));
            }
            rig.deliver(usize::MAX);
            Lane::ALL.into_iter().for_each(|lane| drop(rig.write(lane, usize::MAX)));
        }
        assert_eq!(rig.numbers(reader).len(), 400);
        rig.gateway.close(reader);

        let deaf = rig.dial(&who, from(1).collect(), 1);
        rig.settle();
        rig.send(deaf, Credit { bytes: 1 << 20, ..Credit::default() });
        assert_eq!(rig.gateway.poll_session(Lane::Backlog), Some(deaf));
        rig.wait(std::time::Duration::from_secs(21));
        assert!(rig.gateway.is_open(deaf));
    }
    assert_eq!(rig.gateway.stats().cached_bytes, 0);
    assert_eq!(Arc::strong_count(&alive) - 1, 0, "pages of 128 KiB that no budget counts");
}

#[test]
fn a_crowd_that_shares_one_large_record_keeps_its_connections() {
    let mut rig = Rig::new(Limits::default(), 1);
    let sessions = deaf_readers(&mut rig, &[GROUP; 100]);
    rig.chatter(1, 6 * MIB);
    rig.deliver(usize::MAX);
    rig.wait(std::time::Duration::from_secs(1));
    assert!(sessions.iter().all(|id| rig.gateway.is_open(*id)));
}

/// The owner connects last, and has one record or one tree on its way at each tick.
#[test]
fn a_thiefs_unread_records_do_not_end_the_connection_that_would_revoke_them() {
    for is_tree in [false, true] {
        let mut rig = Rig::new(Limits::default(), 1);
        let devices = household(&mut rig, "ana");
        let groups = Vec::from_iter(cursors(64, 64).iter().map(|it| it.group));
        let dial = |(who, group): (&Identity, &GroupId)| {
            rig.logs.entry(*group).or_default().seats.insert(who.device(), (0, None));
            let id = rig.dial(who, vec![Follow { group: *group, ..Follow::default() }], PLENTY);
            assert_eq!(rig.refusals(id), []);
            Caller { session: id, device: who.device() }
        };
        let owner = Vec::from_iter(devices.iter().zip(&groups).map(dial))[63];
        groups[..63].iter().for_each(|group| rig.publish(*group, 5 * MIB, &[], &[]));
        if is_tree {
            let entry = Entry { group: GROUP, tree: vec![1; 8 * MIB].into(), ..Entry::default() };
            rig.gateway.handle_update(rig.now, Update::Notify(owner, Box::new(entry.into())));
        } else {
            rig.publish(groups[63], 20 << 10, &[], &[]);
        }
        rig.deliver(usize::MAX);
        rig.wait(std::time::Duration::from_millis(125));
        assert!(rig.gateway.stats().dismissals > 0, "the budget is spent");
        assert!(rig.gateway.is_open(owner.session), "the owner's connection was ended");
    }
}
