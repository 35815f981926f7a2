//! The two ends of an edge's link, between pretend gateways and a pretend node.

use std::iter::from_fn;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_mls::{ContentType, Epoch, PrivateMessage};
use hawser_protocol::wire::{
    Challenge, Follow, Hello, Message, MessageBody, Post, PushReport, Ready, Reason, Record,
    Request, Seat, Sleep, Stalled, notice::Kind, record::Body,
};
use hawser_protocol::{DeviceId, Ending, GroupId, VERSION, tagged_data};
use hawser_relay::Charge;
use hawser_relay::edge::{Action, EdgeId, Fault, Feeder, GATEWAY, Identity, Uplink};
use hawser_relay::gateway::Limits;
use hawser_relay::link::{
    Access, Caller, Command, Content, Page, Position, Publication, Seating, SessionId, Update,
};
use hawser_sequencer::{LoggedMessage, MessageRun};

use crate::rig::{GROUP, Rig};

pub(crate) const EDGE: &str = "quay.edge.invalid";

pub(crate) struct Pair {
    pub(crate) now: Instant,
    pub(crate) uplink: Uplink,
    pub(crate) feeder: Feeder,
    pub(crate) edge: EdgeId,
    /// It certifies the devices.
    pub(crate) rig: Rig,
    /// The edge's name, and the latest key that it has been given.
    pub(crate) link: (String, Bytes),
    /// What has reached the node and is not yet taken, and the same for the gateways.
    commands: Vec<(Command, Option<Charge>)>,
    updates: Vec<Update>,
}

/// A session as its gateway knows it, and as the node does.
#[derive(Clone, Copy)]
pub(crate) struct Session {
    pub(crate) near: Caller,
    pub(crate) far: Caller,
}

impl Pair {
    pub(crate) fn new() -> Self {
        Self::with(VERSION, [0; 32])
    }

    /// One whose edge has this version, and whose relay has this seed.
    pub(crate) fn with(version: u32, seed: [u8; 32]) -> Self {
        let (now, name) = (Instant::now(), String::from(EDGE));
        let mut feeder = Feeder::new(now, seed);
        feeder.handle_update(now, &Update::Serving(true));
        let (edge, link) = (feeder.open(now, &name, version), (name.clone(), Bytes::new()));
        let identity = Identity { name, region: 0, address: "quay:443".into(), gateways: 1 };
        let mut uplink = Uplink::new(now, identity, vec!["one".into(), "two".into()]);
        uplink.handle_timeout(now);
        assert_eq!(uplink.poll_action(), Some(Action::Dial("one".into())));
        let (rig, commands, updates) = (Rig::new(Limits::default(), 0), Vec::new(), Vec::new());
        let mut pair = Self { now, uplink, feeder, edge, rig, link, commands, updates };
        assert!(pair.exchange().contains(&Update::NewRelay));
        pair
    }

    /// Carries all frames, and returns what the gateways are given.
    pub(crate) fn exchange(&mut self) -> Vec<Update> {
        for frame in from_fn(|| self.uplink.poll_frame()) {
            self.feeder.handle_frame(self.now, self.edge, &frame);
        }
        self.commands.extend(from_fn(|| self.feeder.poll_command()));
        for frame in from_fn(|| self.feeder.poll_frame(self.edge)) {
            self.uplink.handle_frame(self.now, &frame);
        }
        let news = self.take_updates();
        self.updates.drain(..).chain(news).collect()
    }

    fn take_updates(&mut self) -> Vec<Update> {
        let updates = from_fn(|| self.uplink.poll_update()).filter(|update| match update {
            Update::LinkKey(key) => {
                self.link.1 = key.clone();
                false
            }
            update => !matches!(update, Update::Advice(_)),
        });
        updates.collect()
    }

    /// Returns what the node is given.
    pub(crate) fn command(&mut self, command: Command) -> Vec<Command> {
        self.uplink.handle_command(command, None);
        self.updates = self.exchange();
        if self.feeder.deadline() <= self.now {
            self.feeder.handle_timeout(self.now);
            self.updates = self.exchange();
        }
        self.commands.drain(..).map(|(command, _)| command).collect()
    }

    pub(crate) fn update(&mut self, update: Update) -> Vec<Update> {
        self.feeder.handle_update(self.now, &update);
        self.exchange()
    }

    /// What the edge would send the device on this session.
    pub(crate) fn challenge(&self, id: u64) -> Challenge {
        let nonce = [&id.to_be_bytes()[..], &[0; 24], &self.link.1].concat().into();
        Challenge { version: VERSION, node: self.link.0.clone(), nonce }
    }

    /// The Hello of a device that tags nothing, as the edge passes it on.
    fn plain_hello(&self, who: &hawser_protocol::Identity, id: u64) -> Hello {
        let challenge = self.challenge(id);
        passed_on(&challenge, who.hello(&challenge))
    }

    fn hello(&mut self, person: &str, id: u64) -> Session {
        let who = self.rig.device_of(person);
        let near = Caller { session: SessionId(id), device: who.certificate().device() };
        let hello = self.plain_hello(&who, id);
        match self.command(Command::Request(near, hello.into()))[..] {
            [Command::Request(far, _)] => Session { near, far },
            ref other => panic!("{other:?} is not a Hello"),
        }
    }

    pub(crate) fn greet(&mut self, person: &str, id: u64) -> Session {
        let (session, ready) = (self.hello(person, id), || Box::new(Ready::default().into()));
        let told = self.update(Update::Notify(session.far, ready()));
        assert_eq!(told, [Update::Notify(session.near, ready())]);
        session
    }

    fn locate(&mut self, session: Session, next: u64, access: Access) {
        let cursor = Follow { group: GROUP, next, ..Follow::default() };
        let position = Position { cursor, head: 5, epoch: 2, sequence: Some(3), access };
        let told = self.update(Update::Position(session.far.session, position));
        assert_eq!(told, [Update::Position(session.near.session, position)]);
    }

    /// Lets time pass, and returns how long it was until the edge dialled, if it did.
    fn wait(&mut self, most_ms: u64, is_connected: bool) -> Option<u64> {
        (1..=most_ms).find(|_| {
            self.now += Duration::from_millis(1);
            self.uplink.handle_timeout(self.now);
            if is_connected {
                self.updates = self.exchange();
            }
            self.uplink.poll_action().is_some()
        })
    }
}

pub(crate) fn passed_on(challenge: &Challenge, hello: Hello) -> Hello {
    Hello { proof: [&challenge.nonce[..], &hello.proof].concat().into(), ..hello }
}

fn record(bytes: impl Into<Bytes>) -> Update {
    Update::Publish(Publication { group: GROUP, number: 5, record: bytes.into(), seating: None })
}

fn read(gateway: u8) -> Command {
    Command::Read { gateway, group: GROUP, from: 1, bytes: 1000, ahead_bytes: 0, is_open: false }
}

fn page(gateway: u8, content: Content) -> Update {
    Update::Page(gateway, Page { group: GROUP, from: 1, content })
}

pub(crate) fn post(bytes: usize) -> Request {
    Post { group: GROUP, ciphertext: vec![0; bytes].into(), ..Post::default() }.into()
}

#[test]
fn an_edge_is_sent_a_group_only_while_a_session_that_was_granted_it_is_open() {
    let mut pair = Pair::new();
    let [ana, bo, cy] = [("ana", 1), ("bo", 2), ("cy", 3)].map(|(who, id)| pair.greet(who, id));
    pair.locate(ana, 2, Access::None);
    assert_eq!(pair.update(record("secret")), []);

    // Anyone can make up a cursor that is ahead.
    pair.locate(ana, 9, Access::None);
    assert_eq!(pair.update(record("secret")), [record("")]);
    assert_eq!(
        (pair.command(read(0)), pair.exchange()),
        (vec![], vec![page(0, Content::Unavailable)])
    );

    [bo, cy].into_iter().for_each(|member| pair.locate(member, 2, Access::Open));
    assert_eq!((pair.command(read(0)), pair.command(read(1))), (vec![read(GATEWAY)], vec![]));
    let records = || Content::Records(vec!["one".into(), "two".into()]);
    assert_eq!(pair.update(page(GATEWAY, records())), [page(0, records()), page(1, records())]);

    pair.command(Command::Closed(bo.near.session));
    assert_eq!(pair.update(record("secret")), [record("secret")]);
    let revoked = Update::Revoked(cy.far.device, Ending::Revoked);
    assert_eq!(pair.update(revoked.clone()), [revoked]);
    assert_eq!(pair.update(record("secret")), [record("")]);
    pair.command(Command::Closed(ana.near.session));
    assert_eq!(pair.update(record("secret")), []);
}

/// A message as a device writes it, whose text is of the mean length.
fn usual_message(number: u64) -> Bytes {
    let sender = DeviceId { high: 1 + number / 2, low: 9 };
    let message = PrivateMessage {
        group_id: &GROUP.to_bytes(),
        epoch: Epoch(2),
        content_type: ContentType::Application,
        authenticated_data: &tagged_data(number, 77, sender),
        encrypted_sender_data: &[5; 28],
        ciphertext: &[6; 224],
    };
    let ciphertext = message.to_bytes().into();
    let body = Some(Body::Message(MessageBody { sender, sequence: number, epoch: 2, ciphertext }));
    let time_ms = (1 << 40) + number;
    Record { group: GROUP, number, time_ms, time_tag: !time_ms, body }.encode_to_vec().into()
}

#[test]
fn messages_and_pages_reach_an_edge_exactly_and_are_packed_only_for_one_that_can_read_that() {
    let records = Vec::from_iter((1..50).map(usual_message).chain(["no message".into()]));
    let mut run = MessageRun { records: records.concat().into(), messages: Vec::new() };
    (1..).zip(&records).fold(0, |start, (number, record)| {
        let end = start + record.len() as u32;
        run.messages.push(LoggedMessage::undated(GROUP, number, start..end));
        end
    });
    let sent = |version| {
        let mut pair = Pair::with(version, [0; 32]);
        let session = pair.greet("ada", 1);
        pair.locate(session, 1, Access::Open);
        pair.command(read(0));
        let live = Update::Messages(Arc::new(vec![run.clone()]));
        let whole = || Content::Records(records.clone());
        [(live.clone(), live), (page(GATEWAY, whole()), page(0, whole()))].map(|(given, taken)| {
            pair.feeder.handle_update(pair.now, &given);
            let frame = pair.feeder.poll_frame(pair.edge).unwrap();
            pair.uplink.handle_frame(pair.now, &frame);
            let [update] = &pair.exchange()[..] else { panic!("there is one update") };
            match (update, &taken) {
                // The buffer of a run that came whole also has what was between its records.
                (Update::Messages(runs), _) => {
                    let all =
                        runs[0].messages.iter().map(|it| Publication::of_message(&runs[0], it));
                    assert!(
                        all.eq(run.messages.iter().map(|it| Publication::of_message(&run, it)))
                    );
                }
                _ => assert_eq!(*update, taken),
            }
            frame.len() / records.len()
        })
    };
    assert_eq!([sent(6), sent(VERSION)], [[394, 371], [293, 277]]);
}

#[test]
fn a_seat_reaches_a_device_that_follows_nothing_and_names_no_other_edges_devices() {
    let mut pair = Pair::new();
    let (ana, other) = (pair.greet("ana", 1).near.device, DeviceId::from_bytes([9; 16]));
    let commit = |record: &'static str, added: &[DeviceId]| {
        let offer = Seat { group: GROUP, record: 5, ..Seat::default() };
        let seating = Seating {
            returning: added.iter().map(|it| (*it, 2)).collect(),
            placed: added.iter().map(|it| (*it, offer.clone())).collect(),
            added: added.to_vec(),
            removed: Vec::new(),
            offer,
        };
        let (record, seating) = (record.into(), Some(Arc::new(seating)));
        Update::Publish(Publication { group: GROUP, number: 5, record, seating })
    };
    assert_eq!(pair.update(commit("commit", &[other])), []);
    assert_eq!(pair.update(commit("commit", &[other, ana])), [commit("", &[ana])]);
}

#[test]
fn an_edge_speaks_only_for_sessions_of_its_own_that_the_node_has_accepted() {
    let mut pair = Pair::new();
    let (ana, bo) = (pair.greet("ana", 1), pair.hello("bo", 2));
    assert_eq!(ana.far.session.gateway(), GATEWAY);
    let as_bo = Caller { device: bo.near.device, ..ana.near };
    for caller in [as_bo, ana.far, bo.near] {
        assert_eq!(pair.command(Command::Request(caller, post(9))), []);
    }
    assert_eq!(pair.exchange(), [Update::Dismiss(bo.near)]);

    let certificate = pair.rig.device_of("cy").encoded().clone();
    let borrowed = Hello { certificate, ..Hello::default() };
    assert_eq!(pair.command(Command::Request(bo.near, borrowed.into())), []);
    let passed = pair.command(Command::Request(ana.near, post(9)));
    assert_eq!(passed, [Command::Request(ana.far, post(9))]);
    assert_eq!(pair.feeder.poll_cut_off(), None);

    pair.feeder.handle_frame(pair.now, pair.edge, &[0, 255, 255, 255, 255]);
    assert_eq!(pair.feeder.poll_cut_off(), Some((pair.edge, Fault::Unreadable)));
}

#[test]
fn the_node_is_told_once_that_a_device_with_push_has_gone_even_if_its_edge_dies() {
    let mut pair = Pair::new();
    let [ana, bo] = [("ana", 1), ("bo", 2)].map(|(who, id)| pair.hello(who, id));
    pair.greet("cy", 3);
    for session in [ana, bo] {
        let ready = Ready { push_subscribed: true, ..Ready::default() };
        pair.update(Update::Notify(session.far, Box::new(ready.into())));
    }
    let sleep = |caller| Command::Request(caller, Sleep {}.into());
    assert_eq!(pair.command(sleep(ana.near)), [sleep(ana.far)]);
    pair.feeder.close(pair.edge);
    assert!(from_fn(|| pair.feeder.poll_command()).map(|it| it.0).eq([sleep(bo.far)]));
}

/// Bug XE1.
#[test]
fn a_device_that_subscribed_while_asleep_is_reported_gone_if_its_edge_dies() {
    let mut pair = Pair::new();
    let ana = pair.greet("ana", 1);
    pair.command(Command::Request(ana.near, PushReport::default().into()));
    pair.feeder.close(pair.edge);
    let sleep = Command::Request(ana.far, Sleep {}.into());
    assert!(from_fn(|| pair.feeder.poll_command()).map(|it| it.0).eq([sleep]));
}

#[test]
fn one_person_gets_only_a_share_of_the_nodes_queue_and_one_edge_only_so_much() {
    let mut pair = Pair::new();
    let people = Vec::from_iter((0..8).map(|id| pair.greet(&format!("person{id}"), id)));
    let flood = |pair: &mut Pair, session: &Session| {
        for _ in 0..100 {
            pair.uplink.handle_command(Command::Request(session.near, post(100 << 10)), None);
        }
        pair.exchange()
    };
    let refusals = flood(&mut pair, &people[0]);
    let is_refusal = |it: &Update| {
        matches!(it, Update::Notify(_, notice)
            if matches!(&notice.kind, Some(Kind::Refusal(it)) if it.reason() == Reason::Overloaded))
    };
    assert!(refusals.len() > 10 && refusals.iter().all(is_refusal));

    people[1..].iter().for_each(|session| drop(flood(&mut pair, session)));
    let waiting: usize = pair.commands.iter().flat_map(|(_, it)| it).map(Charge::weight).sum();
    assert!((30 << 20..33 << 20).contains(&waiting), "{waiting}");
    pair.commands.clear();
    pair.feeder.handle_timeout(pair.feeder.deadline());
    assert!(pair.feeder.poll_command().is_some(), "the rest was only waiting");

    (0..20).for_each(|round| drop(flood(&mut pair, &people[round % 8])));
    assert_eq!(pair.feeder.poll_cut_off(), Some((pair.edge, Fault::Flooding)));
}

#[test]
fn an_edge_gets_only_so_many_hellos_a_second_and_so_many_small_answers_unread() {
    let mut pair = Pair::new();
    let who = pair.rig.identity();
    let caller = Caller { session: SessionId(1), device: who.certificate().device() };
    let hello = pair.plain_hello(&who, 1);
    let greet =
        |pair: &mut Pair| pair.command(Command::Request(caller, hello.clone().into())).len();
    assert_eq!((0..6000).map(|_| greet(&mut pair)).sum::<usize>(), 5000);
    pair.feeder.handle_timeout(pair.feeder.deadline());
    assert_eq!(greet(&mut pair), 1);

    (0..300_000).for_each(|_| pair.uplink.handle_command(read(0), None));
    for frame in from_fn(|| pair.uplink.poll_frame()) {
        pair.feeder.handle_frame(pair.now, pair.edge, &frame);
    }
    assert_eq!(pair.feeder.poll_cut_off(), Some((pair.edge, Fault::Lagging)));
}

#[test]
fn a_live_record_passes_history_and_an_edge_that_reads_nothing_is_cut_off() {
    let mut pair = Pair::new();
    let ana = pair.greet("ana", 1);
    pair.locate(ana, 1, Access::Open);
    pair.command(read(0));
    let large = || Content::Records(vec![vec![7; 4 << 20].into()]);
    pair.feeder.handle_update(pair.now, &page(GATEWAY, large()));
    let begun = pair.feeder.poll_frame(pair.edge).unwrap();
    pair.uplink.handle_frame(pair.now, &begun);
    assert!(pair.update(record("live")) == [record("live"), page(0, large())]);

    (0..70).for_each(|_| pair.feeder.handle_update(pair.now, &record(vec![0; 1 << 20])));
    assert_eq!(pair.feeder.poll_cut_off(), Some((pair.edge, Fault::Lagging)));
}

#[test]
fn an_open_groups_page_passes_a_crowds_backlogs() {
    let mut pair = Pair::new();
    let ana = pair.greet("ana", 1);
    pair.locate(ana, 1, Access::Open);
    for from in 0..=100 {
        let (group, bytes, is_open) = (GROUP, 100_000, from == 100);
        let read = |gateway| Command::Read { gateway, group, from, bytes, ahead_bytes: 0, is_open };
        assert_eq!(pair.command(read(0)), [read(GATEWAY)]);
    }
    for from in 0..=100 {
        let content = Content::Records(vec![vec![7; 100_000].into()]);
        let page = Page { group: GROUP, from, content };
        pair.feeder.handle_update(pair.now, &Update::Page(GATEWAY, page));
    }
    let is_open = |it: &Update| matches!(it, Update::Page(_, page) if page.from == 100);
    assert!(matches!(pair.exchange().iter().position(is_open), Some(0..=1)));
}

/// An edge with a session that may read [`GROUP`].
fn reading() -> Pair {
    let mut pair = Pair::new();
    let ana = pair.greet("ana", 1);
    pair.locate(ana, 1, Access::Open);
    pair
}

fn withdraw(gateway: u8) -> Command {
    Command::Withdraw { gateway, group: GROUP, from: 1 }
}

impl Pair {
    /// Returns what the node is given when the feeder next checks its time limits.
    fn tick(&mut self) -> Vec<Command> {
        self.now += Duration::from_millis(500);
        self.feeder.handle_timeout(self.now);
        from_fn(|| self.feeder.poll_command()).map(|(command, _)| command).collect()
    }
}

/// Bug XP33.
#[test]
fn pages_wait_while_the_relays_log_is_delayed_and_live_records_do_not() {
    let (mut pair, backpressure) = (reading(), hawser_relay::round::Backpressure::default());
    let link = Duration::from_secs(1);
    let records = || Content::Records(vec![Bytes::from("old")]);
    pair.command(read(0));
    for _ in 0..10 {
        pair.now += Duration::from_millis(100);
        backpressure.set_log_delay(
            hawser_archive::LogDelay { link, ..<_>::default() },
            0,
            pair.now,
        );
    }
    backpressure.history_credit(100_000, pair.now);
    pair.feeder.set_pressure(pair.now, &backpressure);
    assert_eq!(pair.update(page(GATEWAY, records())), []);
    assert_eq!(pair.update(record("live")), [record("live")]);
    pair.feeder.set_pressure(pair.now + Duration::from_secs(1), &backpressure);
    assert!(pair.exchange().contains(&page(0, records())));
}

/// Bug XP1.
#[test]
fn a_page_that_is_late_or_waits_for_a_slow_link_is_sent_once() {
    let (mut pair, records) = (reading(), || Content::Records(vec!["one".into()]));
    assert_eq!(pair.command(read(0)), [read(GATEWAY)]);
    (0..20).for_each(|_| drop(pair.tick()));
    pair.feeder.handle_update(pair.now, &page(GATEWAY, records()));
    assert_eq!((pair.command(read(0)), pair.exchange()), (vec![], vec![page(0, records())]));
}

#[test]
fn a_read_is_withdrawn_once_no_gateway_of_any_edge_wants_it() {
    let mut pair = reading();
    [read(0), read(1), withdraw(0)].into_iter().for_each(|it| drop(pair.command(it)));
    assert_eq!(pair.tick(), []);

    let (first, mut uplink) = (pair.edge, Pair::new().uplink);
    std::mem::swap(&mut pair.uplink, &mut uplink);
    pair.link.0 = "other.edge.invalid".into();
    pair.edge = pair.feeder.open(pair.now, &pair.link.0, VERSION);
    pair.exchange();
    let bo = pair.greet("bo", 1);
    pair.locate(bo, 1, Access::Open);
    pair.command(read(0));
    pair.feeder.close(first);
    assert_eq!(pair.tick(), []);
    pair.command(withdraw(0));
    assert_eq!(pair.tick(), [withdraw(GATEWAY)]);
}

/// Bug XP4.
#[test]
fn a_peek_crosses_to_the_relay_and_its_miss_ends_no_other_read() {
    let peek = |gateway| Command::Peek { gateway, group: GROUP, from: 1, bytes: 1000 };
    let (mut pair, records) = (reading(), || Content::Records(vec!["one".into()]));
    assert_eq!([pair.command(read(0)), pair.command(peek(1))], [[read(GATEWAY)], [peek(GATEWAY)]]);
    assert_eq!(pair.update(page(GATEWAY, Content::NotInMemory)), [page(1, Content::NotInMemory)]);
    assert_eq!(pair.update(page(GATEWAY, records())), [page(0, records())]);
    assert_eq!(pair.command(peek(1)), [peek(GATEWAY)]);
    assert_eq!(pair.update(page(GATEWAY, records())), [page(1, records())]);
}

#[test]
fn an_edge_sits_out_a_pause_of_its_relays_or_its_own_and_leaves_a_silent_relay() {
    let mut pair = Pair::new();
    assert_eq!((pair.wait(800, false), pair.wait(5000, true)), (None, None));
    pair.now += Duration::from_secs(10);
    assert_eq!(pair.wait(1000, true), None);

    assert!((1000..1300).contains(&pair.wait(5000, false).unwrap()));
    assert_eq!(pair.take_updates(), [Update::Stalled(None)]);
    (0..4).for_each(|_| _ = pair.wait(500, false));
    assert!(matches!(pair.take_updates()[..], [Update::Stalled(Some(_))]));
}

#[test]
fn an_edge_stalls_with_its_relay_and_leaves_if_devices_are_kept_being_told_to() {
    let mut pair = Pair::new();
    let stalled = |dial_every_ms| Update::Stalled(Some(Stalled { dial_every_ms }));
    assert_eq!(pair.update(stalled(60_000)), [stalled(60_000)]);
    assert_eq!(
        (pair.wait(9000, true), pair.update(Update::Resumed)),
        (None, vec![Update::Resumed])
    );

    assert_eq!(pair.update(stalled(250)), [Update::Stalled(None)]);
    assert_eq!((pair.wait(600, true), pair.update(Update::Resumed)), (None, vec![Update::Resumed]));
    pair.update(stalled(250));
    assert!(pair.wait(1000, true).is_some());

    let mut pair = Pair::new();
    assert_eq!(pair.update(Update::Parting), [Update::Stalled(None)]);
    assert_eq!(pair.uplink.poll_action(), Some(Action::Dial("two".into())));
}

#[test]
fn for_a_new_relay_a_gateway_challenges_its_devices_again_and_ignores_what_they_had_sent() {
    let mut rig = Rig::new(Limits::default(), 0);
    let ana = rig.identity();
    let id = rig.follow(&ana, 0, 1 << 20);
    rig.take(id);
    rig.updates.push_back(Update::NewRelay);
    rig.settle();
    rig.send(id, Post { group: GroupId::default(), ..Post::default() });
    rig.settle();
    let Some(Kind::Challenge(challenge)) = rig.take(id).remove(0).kind else { panic!() };
    assert_eq!(rig.passed_on.last(), Some(&Command::Closed(id)));
    assert!(!rig.gateway.is_open(id) && !rig.gateway.is_refused(id));

    rig.send(id, crate::rig::hello(&ana, &challenge));
    rig.settle();
    assert!(rig.gateway.is_open(id));
}
