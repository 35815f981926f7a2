//! Holds a flood of each input to its row of costs in audit/security-claims.md.
//!
//! Eve has the largest account that the limits allow. All her devices but two send the costliest form
//! of one kind to a real gateway, in front of a real sequencer. The clock stands still, nobody reads,
//! and no job runs until all has been sent. Then a bystander posts, and one of those two revokes the other.

use std::collections::VecDeque;

use bytes::Bytes;
use hawser_mls::{ContentType, Epoch, PrivateMessage, SigningKey};
use hawser_protocol::limits::{
    ASK_REMOVALS, BLOCKS, COMMIT_BYTES, DEVICE_PROPOSALS, FREE_LIST_ENTRIES, GAP_NOTE_BYTES,
    GROUP_MEMBERS, HANDLE_BYTES, KEY_PACKAGE_BYTES, MESSAGE_BYTES, PART_BYTES, PERSON_DEVICES,
    PERSON_GROUPS, PROPOSAL_BYTES, RANGE_BYTES, ROLL_ENTRIES, SLICE_BYTES, STOCK_PACKAGES,
    TREE_BYTES,
};
use hawser_protocol::push::{GROUPS, URL_BYTES};
use hawser_protocol::restart::Fact;
use hawser_protocol::wire::{
    Ask, Block, BlockList, ChunkCredit, Claim, Commit, Create, Credit, DatedPost, DeviceFrame,
    Enter, Federation, Fetch, Follow, GapNote, Hold, LastKnown, Lookup, Message, MessageBody, Need,
    OfferSeats, Offers, Ping, PlaceCursor, Post, PostGapNote, Propose, PushCursor, PushReport,
    PushSubscription, ReadGapAnswer, ReadRange, Record, Request, Resume, Sleep, Stock, Unfollow,
    Upload, last_known, record::Body, request::Kind,
};
use hawser_protocol::{DeviceId, GroupId, Identity, tagged_data};
use hawser_relay::Charge;
use hawser_relay::gateway::Limits;
use hawser_relay::link::{Access, Caller, Command, Position, SessionId, Update};
use hawser_sequencer::sim::{Entries, Host, steps};
use hawser_sequencer::{Layout, OfferScan, Origin, Output, RangeRead, Snapshot};
use rand::RngExt;

use crate::hoards::unread_bytes;
use crate::rig::{GROUP, PLENTY, Rig};

const CLAIMS: &str = include_str!("../../../../audit/security-claims.md");
const MIB: usize = 1 << 20;
/// So many small requests from each device are more than a person may have waiting.
const MANY: usize = 128;
/// The device that Eve's first revokes. It is in no group, so no departures are counted against a flood.
const SPARE: usize = PERSON_DEVICES - 1;

/// A row's last four columns.
#[derive(Debug, Default)]
struct Cost {
    /// The most that the node's thread did for one input.
    steps: usize,
    /// Jobs and reads of history that were outstanding at once.
    operations: usize,
    /// The most that was ahead of others' messages in the log.
    logged: usize,
    /// Requests that waited for the node, and answers that were left unread.
    held: usize,
}

/// A kind's row, how many each device sends, and the costliest form of the `nth` from the device in
/// this `place`. **A new kind needs an arm here, and a row in the table.**
fn costliest(
    kind: &Kind,
    eve: &[Identity],
    place: usize,
    nth: usize,
) -> (&'static str, usize, Request) {
    let (me, group) = (&eve[place], group((place * MANY + nth) % PERSON_GROUPS));
    // A person may have one request of any size waiting, and each device one of a mebibyte.
    let large = |most: usize| Bytes::from(vec![0; if place == 1 { most } else { MIB } - 1024]);
    let (digest, id) = (Bytes::from(vec![nth as u8; 32]), nth as u64);
    match kind {
        Kind::Hello(_) => ("Hello", 0, Ping {}.into()),
        Kind::Ping(_) => ("Ping", 19_000, Ping {}.into()),
        Kind::Credit(_) => ("Credit", MANY, Credit { bytes: u64::MAX, ..Credit::default() }.into()),
        Kind::ChunkCredit(_) => ("ChunkCredit", MANY, ChunkCredit { bytes: u32::MAX }.into()),
        Kind::Resume(_) => ("Resume", MANY, Resume { group, digest, ..Resume::default() }.into()),
        Kind::Unfollow(_) => ("Unfollow", MANY, Unfollow { group }.into()),
        Kind::Follow(_) => ("Follow", MANY, Follow { group, ..Follow::default() }.into()),
        Kind::Offers(_) => {
            let cursors = cursors().split_off(PERSON_GROUPS / 2);
            let accepted = cursors.len() as u32;
            ("Offers", 1, Offers { accepted, cursors, id, ..Offers::default() }.into())
        }
        Kind::Post(_) => ("Post", 4, post(group, me.device(), MESSAGE_BYTES - 128).into()),
        Kind::PackedPost(_) => {
            ("PackedPost", 4, Request::from(post(group, me.device(), MESSAGE_BYTES - 128)).packed())
        }
        Kind::DatedPost(_) => {
            let post = post(group, me.device(), MESSAGE_BYTES - 128);
            ("DatedPost", 4, DatedPost { post, until_ms: u64::MAX }.into())
        }
        Kind::PostGapNote(_) => {
            let (asker, content) = (me.device(), vec![0; GAP_NOTE_BYTES].into());
            let note = Some(GapNote { asker, supplier: asker, round: id + 1, content });
            ("PostGapNote", 8, PostGapNote { group, note }.into())
        }
        Kind::ReadGapAnswer(_) => ("ReadGapAnswer", MANY, ReadGapAnswer { group, next: 0 }.into()),
        Kind::OfferSeats(_) => {
            ("OfferSeats", MANY, OfferSeats { group, last_sequence: id + 1, slow: false }.into())
        }
        Kind::Ask(_) => {
            let others =
                eve[..SPARE].iter().filter(|it| it.device() != me.device()).take(ASK_REMOVALS);
            let removals = others.map(|it| me.removal(group, 0, vec![it.device()])).collect();
            ("Ask", 4, Ask { group, need: Need::Turn.into(), removals, ..Ask::default() }.into())
        }
        Kind::Propose(_) => {
            let count = DEVICE_PROPOSALS - if place == 1 { 0 } else { 24 };
            let proposals = vec![Bytes::from(vec![0; PROPOSAL_BYTES]); count];
            ("Propose", 2, Propose { group, epoch: 0, proposals }.into())
        }
        Kind::Commit(_) => {
            ("Commit", 1, Commit { group, commit: large(COMMIT_BYTES), ..<_>::default() }.into())
        }
        Kind::Create(_) => {
            let group = GroupId { high: 2, ..group };
            ("Create", 1, Create { group, tree: large(TREE_BYTES), ..<_>::default() }.into())
        }
        Kind::Enter(_) => ("Enter", MANY, Enter { group, epoch: 0, rejoin: true }.into()),
        Kind::Stock(_) => {
            let last_resort = Bytes::from(vec![0; KEY_PACKAGE_BYTES]);
            let one_time = vec![last_resort.clone(); STOCK_PACKAGES];
            ("Stock", 2, Stock { batch: id + 1, one_time, last_resort }.into())
        }
        Kind::Claim(_) => {
            ("Claim", MANY, Claim { id: 0, device: me.device(), ..<_>::default() }.into())
        }
        Kind::Lookup(_) => {
            // Eve's first device has made all her groups.
            let places = PlaceCursor { device: eve[0].device(), ..<_>::default() };
            let administered = (nth >= 16).then(|| places.into());
            (
                "Lookup",
                18,
                Lookup {
                    id,
                    handle: "eve".into(),
                    prefix: nth % 2 == 1,
                    administered,
                    nonce: 1,
                    ..Lookup::default()
                }
                .into(),
            )
        }
        Kind::Amend(_) => ("Amend", 8, eve[0].revoke(eve[2 + nth % 2].device()).into()),
        Kind::GiveBack(_) => {
            let device = eve[2 + nth % 2].device();
            let (amendment, revoker) = (Some(eve[0].revoke(device)), eve[0].encoded().clone());
            let evidence = hawser_protocol::wire::Revocation {
                device,
                amendment,
                revoker,
                countersignature: None,
            };
            ("GiveBack", 8, Request { kind: Some(Kind::GiveBack(evidence.into())) })
        }
        Kind::Register(_) => ("Register", 8, eve[0].certificate().grant.clone().into()),
        Kind::Upload(_) => {
            let (size, slice) = (PART_BYTES as u32, vec![0; SLICE_BYTES].into());
            ("Upload", 32, Upload { group, digest, size, offset: 0, slice }.into())
        }
        Kind::ReadRange(_) => {
            let (last, max_bytes) = (u64::MAX, u32::MAX);
            ("ReadRange", MANY, ReadRange { group, last, max_bytes, ..<_>::default() }.into())
        }
        Kind::PushReport(_) => {
            let url = format!("https://{nth:0>width$}", width = URL_BYTES - "https://".len());
            let (p256dh, auth) = (vec![4; 65].into(), vec![0; 16].into());
            let subscription =
                PushSubscription { endpoint: url.clone(), p256dh, auth, app_url: url };
            let cursor = |it: Follow| PushCursor { group: it.group, next: u64::MAX, level: 0 };
            let cursors = cursors().into_iter().take(GROUPS).map(cursor).collect();
            let subscription = Some(subscription.into());
            (
                "PushReport",
                2,
                PushReport { id, subscription, awake: true, cursors, ..<_>::default() }.into(),
            )
        }
        Kind::BlockList(_) => {
            let first = (place * MANY + nth + 1) * BLOCKS;
            let entry = |at| Block {
                signature: <_>::default(),
                account: me.account(),
                handle: "h".repeat(HANDLE_BYTES),
                group: Some(group),
                id: (first + at) as u64,
            };
            // Lifts are the costlier once there are entries, as the notice then has both.
            let (facts, mut list) = ((0..BLOCKS).map(entry).collect(), BlockList::default());
            *(if (place + nth).is_multiple_of(2) { &mut list.entries } else { &mut list.lifted }) =
                facts;
            ("BlockList", 2, list.into())
        }
        Kind::LastKnown(_) => {
            // Each device makes up a group with itself as the admin, and keeps asking for its permit.
            let group = GroupId { high: 2, low: place as u64 };
            let own = [Fact::Seat(me.device()), Fact::NoAdmins].map(Fact::code);
            let more = if nth == 0 { large(16 * ROLL_ENTRIES).len() as u64 / 8 } else { 0 };
            let facts = own.into_iter().chain(100..100 + more).collect();
            let admins = me.device().to_bytes().to_vec().into();
            let roll = Some(Box::new(last_known::Roll { facts, admins, ..<_>::default() }));
            let successor = Some(GroupId { high: 3, ..group });
            ("LastKnown", MANY, LastKnown { group, roll, successor, ..<_>::default() }.into())
        }
        Kind::Hold(_) => ("Hold", MANY, Hold { is_wanted: true }.into()),
        Kind::Sleep(_) => ("Sleep", MANY, Sleep {}.into()),
        Kind::Fetch(_) => ("Fetch", MANY, Fetch { group, digest, ..Fetch::default() }.into()),
    }
}

fn group(place: usize) -> GroupId {
    GroupId { high: 1, low: place as u64 }
}

fn cursors() -> Vec<Follow> {
    (0..PERSON_GROUPS).map(|at| Follow { group: group(at), ..Follow::default() }).collect()
}

/// A device's first message to a group. A relay reads only its header.
fn post(group: GroupId, sender: DeviceId, bytes: usize) -> Post {
    let message = PrivateMessage {
        group_id: &group.to_bytes(),
        epoch: Epoch(0),
        content_type: ContentType::Application,
        authenticated_data: &tagged_data(1, 0, sender),
        encrypted_sender_data: &[0; 28],
        ciphertext: &vec![0; bytes],
    };
    Post { group, ciphertext: message.to_bytes().into(), ..Default::default() }
}

fn origin(Caller { session, device }: Caller) -> Origin {
    Origin { node: 0, session: session.0, device, near: true }
}

/// Eve's valid devices, a bystander, and the state in which they are so.
fn population() -> (Vec<Identity>, Identity, Bytes) {
    let mut rig = Rig::new(Limits::default(), 1);
    let mut host = Host::new(&rig.authority, rig.now.wall_ms, 1);
    let mut request = |device: DeviceId, request: Request| {
        let origin = origin(Caller { session: SessionId(0), device });
        host.sequencer.handle_request(host.now, origin, request);
        while host.poll().is_some() {}
    };
    let (mut eve, ana) = (vec![rig.device_of("eve")], rig.device_of("ana"));
    [&eve[0], &ana].iter().for_each(|it| request(it.device(), it.hello(&<_>::default()).into()));
    for _ in 0..FREE_LIST_ENTRIES {
        if eve.len() == PERSON_DEVICES {
            let oldest = eve.remove(1).device();
            request(eve[0].device(), eve[0].revoke(oldest).into());
        }
        let federation = Federation { authority_key: rig.authority.public_key(), ..<_>::default() };
        let link = eve[0].sponsor(federation, u64::MAX, <_>::default(), &mut rig.rng);
        let new = Identity::enrol(&link, SigningKey::from_seed(&rig.rng.random())).unwrap();
        request(new.device(), new.hello(&<_>::default()).into());
        eve.push(new);
    }
    // Only a cluster that has been restored takes a LastKnown.
    let steps = host.steps_to_restore();
    let mut host = Host::new(&rig.authority, rig.now.wall_ms, 1);
    for step in steps {
        host.sequencer.restore_step(host.now, (&step, &step.encode_to_vec().into()), true).unwrap();
        while host.poll().is_some() {}
    }
    let devices = Vec::from_iter(eve.iter().map(Identity::device));
    assert!(devices.iter().all(|device| host.sequencer.owner(*device).is_ok()));

    let layout = Layout { regions: 1, shards_per_region: 1 };
    let log = Entries { layout, time_ms: rig.now.wall_ms };
    let groups = (0..PERSON_GROUPS).map(|at| log.create(group(at), devices[..SPARE].to_vec()));
    let stocks = devices.iter().map(|it| log.stock(*it, STOCK_PACKAGES, Bytes::new()));
    host.sequencer.resign(0);
    for (shard, entry) in groups.chain(stocks).chain([log.create(GROUP, vec![ana.device()])]) {
        host.sequencer.apply(host.now, shard, &entry).unwrap();
        while host.sequencer.poll().is_some() {}
    }
    (eve, ana, host.sequencer.snapshot(0).encode())
}

/// A gateway, and a sequencer whose jobs, reads and log wait until it is drained.
struct Relay {
    rig: Rig,
    host: Host,
    operations: VecDeque<Output>,
    cost: Cost,
}

impl Relay {
    fn new(snapshot: &[u8]) -> Self {
        let rig = Rig::new(Limits::default(), 1);
        let mut host = Host::new(&rig.authority, rig.now.wall_ms, 1);
        while host.poll().is_some() {}
        host.sequencer.restore(host.now, 0, Snapshot::decode(snapshot).unwrap());
        host.sequencer.lead(host.now, 0);
        let (operations, cost) = Default::default();
        let mut relay = Self { rig, host, operations, cost };
        relay.drain();
        Self { cost: Cost::default(), ..relay }
    }

    /// Gives the node's thread one input, and counts what comes of it.
    fn input<T>(&mut self, input: impl FnOnce(&mut Host) -> T) -> T {
        let before = steps();
        let result = input(&mut self.host);
        self.cost.steps = self.cost.steps.max(steps() - before);
        while let Some(output) = self.host.sequencer.poll() {
            match output {
                Output::Notify { to, notice } => {
                    let caller = Caller { session: SessionId(to.session), device: to.device };
                    self.update(Update::Notify(caller, notice));
                }
                Output::Propose { entry, .. } => self.host.uncommitted.push_back(entry),
                Output::Job(_) | Output::Read { .. } => self.operations.push_back(output),
                _ => {}
            }
        }
        self.cost.operations = self.cost.operations.max(self.operations.len());
        result
    }

    fn update(&mut self, update: Update) {
        self.rig.gateway.handle_update(self.rig.now, update);
    }

    /// Takes the gateway's commands as a node does. Files are left out, as they need an archive.
    /// Every ranged read gets a full page, with none of the node's limits on them.
    fn serve(&mut self) {
        let Rig { gateway, now, .. } = &mut self.rig;
        let commands = Vec::from_iter(std::iter::from_fn(|| gateway.poll_charged(*now)));
        let waiting = commands.iter().flat_map(|it| &it.1).map(Charge::weight).sum();
        self.cost.held = self.cost.held.max(waiting);
        let message = MessageBody { ciphertext: vec![0; RANGE_BYTES].into(), ..<_>::default() };
        let record = Record { body: Some(Body::Message(message)), ..Record::default() };
        let page = Bytes::from(record.encode_to_vec());
        for (command, _) in commands {
            match command {
                Command::Request(_, Request { kind: Some(Kind::Upload(_) | Kind::Fetch(_)) }) => {}
                Command::Request(caller, Request { kind: Some(Kind::ReadRange(request)) }) => {
                    let read =
                        self.input(|it| RangeRead::check(&it.sequencer, caller.device, request));
                    let range = read.unwrap().answer([(0, page.clone())], true, None).unwrap();
                    self.update(Update::Notify(caller, Box::new(range.into())));
                }
                Command::Request(caller, request) => {
                    self.input(|it| it.sequencer.handle_request(it.now, origin(caller), request));
                }
                Command::Locate { caller, cursors } => {
                    let seats =
                        |it: &mut Host, group| it.sequencer.seat_as_of(caller.device, group, 0);
                    self.input(|it| cursors.iter().for_each(|at| _ = seats(it, at.group)));
                    for cursor in cursors {
                        let position = Position {
                            cursor,
                            head: 1,
                            epoch: 0,
                            sequence: None,
                            access: Access::Open,
                        };
                        self.update(Update::Position(caller.session, position));
                    }
                }
                Command::Offers(caller, asked) => {
                    let mut scan = OfferScan::new(caller.device, &asked);
                    let mut slices = std::iter::repeat_with(|| {
                        self.input(|it| it.sequencer.continue_offers(&mut scan))
                    });
                    for seat in slices.find_map(|seats| seats).unwrap() {
                        self.update(Update::Notify(caller, Box::new(seat.into())));
                    }
                }
                _ => {}
            }
        }
    }

    /// Runs the jobs, fails the reads and commits the log, until nothing is left to do.
    fn drain(&mut self) {
        loop {
            let (operations, host) = (std::mem::take(&mut self.operations), &self.host);
            let is_due = host.sequencer.deadline() <= host.now.instant;
            if operations.is_empty() && host.uncommitted.is_empty() && !is_due {
                return;
            }
            for operation in operations {
                self.input(|it| match operation {
                    Output::Job(job) => it.sequencer.handle_done(it.now, job.run()),
                    Output::Read { ticket, .. } => it.sequencer.handle_read(it.now, ticket, vec![]),
                    _ => unreachable!("only those are kept"),
                });
            }
            self.input(|it| it.sequencer.handle_timeout(it.now));
            let logged = self.host.uncommitted.iter().map(Bytes::len).sum();
            self.cost.logged = self.cost.logged.max(logged);
            (0..self.host.uncommitted.len()).for_each(|_| _ = self.input(Host::commit_one));
        }
    }

    fn greeted(&mut self, who: &Identity) -> SessionId {
        let session = self.rig.dial(who, Vec::new(), PLENTY);
        assert_eq!(self.rig.refusals(session), []);
        session
    }
}

/// The name of a kind's row, and what a flood of it costs. The node takes each wave before the next.
fn flood(
    (kind, waves): (&Kind, usize),
    eve: &[Identity],
    ana: &Identity,
    snapshot: &[u8],
) -> (&'static str, Cost) {
    let mut relay = Relay::new(snapshot);
    let (bystander, owner) = (relay.greeted(ana), relay.greeted(&eve[0]));
    let mut sessions = Vec::from_iter(eve[1..SPARE].iter().map(|it| relay.greeted(it)));
    let (name, count, _) = costliest(kind, eve, 0, 0);
    let name = if waves > 1 { "Claim, in waves" } else { name };
    for wave in 0..waves {
        if wave > 0 {
            relay.serve();
        }
        for (place, session) in (1..).zip(sessions.clone()) {
            if let Kind::Hello(_) = kind {
                sessions.extend((0..2).map(|_| relay.rig.dial(&eve[place], cursors(), PLENTY)));
            }
            let requests = (0..count).map(|nth| costliest(kind, eve, place, nth).2).collect();
            let frame = DeviceFrame { requests }.encode_to_vec();
            relay.rig.gateway.handle_frame(relay.rig.now, session, &frame);
        }
    }
    // Both come while the flood waits for the node, and are judged while its jobs are unfinished.
    relay.rig.send(bystander, post(GROUP, ana.device(), 100));
    let spare = eve[SPARE].device();
    relay.rig.send(owner, eve[0].revoke(spare));
    (0..2).for_each(|_| relay.serve());
    relay.drain();
    assert!(relay.host.sequencer.owner(spare).is_err(), "{name} kept out a revocation");
    assert_eq!(relay.host.sequencer.head(GROUP), Some(2), "{name} kept out a bystander");
    assert!(waves == 1 || relay.cost.operations >= GROUP_MEMBERS, "too few: {:?}", relay.cost);
    relay.cost.held += unread_bytes(&mut relay.rig, sessions);
    (name, relay.cost)
}

#[test]
fn no_flood_of_one_kind_from_the_largest_account_costs_more_than_its_row_says() {
    let table = CLAIMS.split("\n## ").find(|it| it.starts_with("What each input")).unwrap();
    let (eve, ana, snapshot) = population();
    // An empty field of each number gives every kind that the schema has.
    let kinds = (1..1000).filter_map(|number| {
        let mut field = Vec::new();
        prost::encoding::bytes::encode(number, &Vec::new(), &mut field);
        Request::decode(&field[..]).ok()?.kind
    });
    let mut over = Vec::new();
    // No person may have a whole allowance of Claims waiting, so those also come in waves.
    for (kind, waves) in kinds.map(|kind| (kind, 1)).chain([(Kind::Claim(<_>::default()), 12)]) {
        let (name, cost) = flood((&kind, waves), &eve, &ana, &snapshot);
        println!("{name}: {cost:?}");
        let row = table.lines().find(|line| line.starts_with(&format!("| {name} |")));
        let cells = row.unwrap_or_else(|| panic!("the table has no row for {name}")).split('|');
        let bounds = cells.rev().skip(1).map(|cell| cell.trim().replace(',', "").parse().unwrap());
        let [held, logged, operations, steps]: [usize; 4] =
            Vec::from_iter(bounds.take(4)).try_into().unwrap();
        let is_within = cost.steps <= steps
            && cost.operations <= operations
            && cost.logged <= logged * MIB
            && cost.held <= held * MIB;
        over.extend((!is_within).then_some((name, cost)));
    }
    assert!(over.is_empty(), "these cost more than their rows say: {over:?}");
}
