//! Floods against real relays, held to bounds on time and memory.
//!
//! These depend on the machine, so they are benchmarks: run them with `--ignored`. For each but the
//! last, a test of the same name, without `measure_that_`, counts the work instead.

use std::fs;
use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use hawser_protocol::limits::{
    FRAME_BYTES, PERSON_DEVICES, PERSON_GROUPS, REQUEST_FIELDS, SLICE_BYTES,
};
use hawser_protocol::wire::{
    Ask, Claim, Commit, Create, DeviceFrame, Enter, Fetch, Follow, Grant, Lookup, Message, Need,
    Offers, Ping, Post, Propose, Reason, Removal, Request, Stock, Subject, Upload, notice::Kind,
};
use hawser_protocol::{AccountId, GroupId, Identity, Terms};
use hawser_relay::federation::load_authority;

use super::households::{found_groups, greeted, household};
use super::quay::now_ms;
use crate::fleet::{Fleet, TIMEOUT, eventually};
use crate::line::{Line, hello};
use crate::phone::{GROUP, Phone, identity};

/// Requests that a device or a stranger may send at once, by the default limits.
const BURST: usize = 19_000;

/// The header of a binary WebSocket frame of this length, with a mask that changes nothing.
fn header(len: usize) -> Vec<u8> {
    [&[0x82, 0xff][..], &(len as u64).to_be_bytes(), &[0; 4]].concat()
}

fn masked(body: Vec<u8>) -> Vec<u8> {
    [header(body.len()), body].concat()
}

/// A DeviceFrame with one request, whose kind has this key and these bytes.
fn request(key: u8, body: Vec<u8>) -> Vec<u8> {
    [key, 0x0a].into_iter().fold(body, |body, key| {
        let (mut head, mut len) = (vec![key], body.len());
        while len >= 0x80 {
            head.push(len as u8 | 0x80);
            len >>= 7;
        }
        [head, vec![len as u8], body].concat()
    })
}

fn write(line: &mut Line, bytes: &[u8]) {
    let stream = line.socket.get_mut();
    drop(stream.write_all(bytes).and_then(|()| stream.flush()));
}

/// By how many mebibytes the first relay grows, at most, while this runs.
fn growth_mib(fleet: &Fleet, work: impl FnOnce()) -> u64 {
    let (before, over) = (fleet.resident_kib(0), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let watch = scope.spawn(|| {
            let (began, mut most) = (Instant::now(), before);
            while !over.load(Relaxed) && began.elapsed() < TIMEOUT {
                most = most.max(fleet.resident_kib(0));
                std::thread::sleep(Duration::from_millis(2));
            }
            most
        });
        work();
        over.store(true, Relaxed);
        let grown = (watch.join().unwrap() - before) >> 10;
        println!("the relay grew by {grown} MiB");
        grown
    })
}

#[test]
#[ignore = "it measures time or memory"]
fn measure_that_a_frame_of_empty_creates_does_not_hang_a_leader() {
    let fleet = Fleet::start(3, "");
    let devices = household(&fleet, "eve", 16);
    // What the leader says of its own thread, soon after the frame has reached another node.
    let health_after_flood = |who| {
        let leader = fleet.leader(0, GROUP);
        let mut line = greeted(&fleet, (leader + 1) % 3, who);
        let create = |low| Create { group: GroupId { high: 0, low }, ..Create::default() }.into();
        line.send((1..BURST as u64).map(create).collect());
        std::thread::sleep(Duration::from_secs(1));
        fleet.get(leader, "/healthz").unwrap()
    };
    let healthy = (200, String::from("healthy\n"));
    assert_eq!(health_after_flood(&devices[1]), healthy);

    found_groups(&fleet, &devices, PERSON_GROUPS);
    assert_eq!(health_after_flood(&devices[2]), healthy);
}

#[test]
#[ignore = "it measures time or memory"]
fn measure_that_strangers_cannot_fill_a_relays_memory_with_pongs() {
    const STRANGERS: usize = 400;
    let fleet = Fleet::start(1, "");
    // After the WebSocket's Close nothing is written, so the Pongs stay where they are queued.
    let pings = DeviceFrame { requests: vec![Ping {}.into(); BURST] }.encode_to_vec();
    let bytes = [masked(pings), vec![0x88, 0x80, 0, 0, 0, 0]].concat();
    let mut lines = Vec::from_iter((0..STRANGERS).map(|_| Line::dial(&fleet, 0).unwrap()));
    let grown = growth_mib(&fleet, || {
        lines.iter_mut().for_each(|line| write(line, &bytes));
        lines.iter_mut().for_each(|line| while line.wait().is_some() {});
    });
    // Each of the two gateways may hold 32 MiB of strangers' frames.
    assert!(grown < 2 * 32 + 64, "{STRANGERS} strangers took {grown} MiB, with no Hello");
}

#[test]
#[ignore = "it measures time or memory"]
fn measure_that_a_frame_of_many_requests_of_empty_items_does_not_swell() {
    let fleet = Fleet::start(1, "");
    let mut eve = Phone::enrol(&fleet, 0, "eve");
    // Each request is within REQUEST_FIELDS and ASK_BYTES, and the frame is within the allowance.
    let removals = vec![Removal::default(); REQUEST_FIELDS - 2];
    let ask = request(0x42, [0x1a, 0].repeat(removals.len()));
    let meant = DeviceFrame { requests: vec![Ask { removals, ..Ask::default() }.into()] };
    assert_eq!(DeviceFrame::decode(&ask[..]).unwrap(), meant);
    let bytes = masked(ask.repeat(FRAME_BYTES / ask.len()));
    let grown = growth_mib(&fleet, || {
        write(&mut eve.line, &bytes);
        while !matches!(eve.line.wait(), None | Some(Kind::Refusal(_))) {}
    });
    // The frame itself, and the 48 MiB of requests that may wait for the node's thread.
    assert!(grown < 2 * 29 + 48 + 64, "one frame of 29 MiB took {grown} MiB");
}

#[test]
#[ignore = "it measures time or memory"]
fn measure_that_one_devices_hellos_do_not_swell() {
    const HELLOS: usize = 200;
    let fleet = Fleet::start(1, "");
    let eve = Phone::enrol(&fleet, 0, "eve");
    let prepare = |_| {
        let mut line = Line::dial(&fleet, 0).unwrap();
        let Some(Kind::Challenge(challenge)) = line.wait() else { panic!("no Challenge") };
        // Each cursor is empty, and so names the same group.
        let cursors = [0x22, 0].repeat(REQUEST_FIELDS - 16);
        let hello = [hello(&eve.identity, &challenge).encode_to_vec(), cursors].concat();
        let mut bytes = masked(request(0x12, hello));
        let last = bytes.split_off(bytes.len() - 1);
        write(&mut line, &bytes);
        (line, last)
    };
    let mut lines = Vec::from_iter((0..HELLOS).map(prepare));
    let grown = growth_mib(&fleet, || {
        lines.iter_mut().for_each(|(line, last)| write(line, last));
        lines.iter_mut().for_each(|(line, _)| drop(line.wait()));
        std::thread::sleep(Duration::from_secs(3));
    });
    assert!(grown < 2 * 32 + 48 + 64, "{HELLOS} Hellos of 64 KiB took {grown} MiB");
}

#[test]
#[ignore = "it measures time or memory"]
fn measure_that_one_devices_searches_keep_out_nobodys_message() {
    // Harborline has 42 shards, and a search visits 201 handles in each.
    let fleet = Fleet::init(3, "");
    let copies = (0..3).map(|node| fleet.path(node, "federation.toml"));
    for path in copies.chain([fleet.dir.path().join("federation.toml")]) {
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, text.replace("shards_per_region = 1", "shards_per_region = 14")).unwrap();
    }
    let fleet = fleet.launched();
    let [mut ana] = Phone::crew(&fleet, [0]);
    let devices = household(&fleet, "eve", 3);
    let mut wait_after_flood = |who| {
        let mut line = greeted(&fleet, 0, who);
        line.send(vec![Lookup { prefix: true, ..Lookup::default() }.into(); BURST]);
        std::thread::sleep(Duration::from_secs(1));
        let began = Instant::now();
        ana.say(&["still here"]);
        began.elapsed()
    };
    assert!(wait_after_flood(&devices[1]) < Duration::from_secs(5));

    let authority = load_authority(fleet.dir.path(), &fleet.federation).unwrap();
    let invite = |number: usize| -> Request {
        let (handle, rng) = (format!("docker {number}"), &mut rand::rng());
        let terms = Terms::new(AccountId::random(&handle, rng), &handle, now_ms());
        authority.invite(fleet.federation.for_devices(), terms, rng).unwrap().grant.into()
    };
    let mut line = greeted(&fleet, 0, &devices[0]);
    // A person may have only so many waiting to be checked.
    for batch in 0..400 {
        line.send((25 * batch..25 * (batch + 1)).map(invite).collect());
        std::thread::sleep(Duration::from_millis(100));
    }
    assert!(fleet.admin(&["people"]).lines().count() > 8000);
    let waited = wait_after_flood(&devices[2]);
    println!("a message waited {waited:?}");
    assert!(waited < Duration::from_secs(5), "a message waited {waited:?} behind one frame");
}

#[test]
#[ignore = "it measures time or memory"]
fn measure_that_one_device_cannot_hold_every_connection_of_a_relay() {
    let fleet = Fleet::start(1, "[limits]\nconnections = 100");
    let [ana, eve] = ["ana", "eve"].map(|person| identity(&fleet.invite(&[person])));
    // A refusal for a frame's size lingers for 20 s, and counts against no device and no address.
    let hold = || {
        let mut line = Line::dial(&fleet, 0)?;
        line.greet(&eve, Vec::new()).ok()?;
        write(&mut line, &header(FRAME_BYTES + 1));
        line.wait();
        Some(line)
    };
    let hoard = Vec::from_iter(std::iter::from_fn(hold).take(300));
    // By now any other refusal would have stopped lingering.
    std::thread::sleep(Duration::from_secs(4));
    let outcome = Line::dial(&fleet, 0).map(|mut line| line.greet(&ana, Vec::new()));
    assert_eq!(outcome, Some(Ok(())), "one device holds {} connections", hoard.len());
}

#[test]
#[ignore = "it measures time or memory"]
fn measure_that_one_persons_unfinished_frames_do_not_keep_out_a_large_commit() {
    let fleet = Fleet::start(1, "");
    let mut ana = Phone::enrol(&fleet, 0, "ana");
    // It stands for a real commit of this size. Only a whole frame is refused as a Commit.
    let mut offer = || {
        ana.reconnect(&fleet, 0);
        ana.line.send(vec![Commit { commit: vec![0; 1 << 20].into(), ..<_>::default() }.into()]);
        std::iter::from_fn(|| ana.line.wait()).find_map(|notice| match notice {
            Kind::Refusal(refusal) => Some((refusal.subject(), refusal.reason())),
            _ => None,
        })
    };
    let answer = Some((Subject::Commit, Reason::NotAMember));
    assert_eq!(offer(), answer);

    // Eight connections of each device to each of the two gateways, which hold 232 MiB each.
    let bytes = [header(FRAME_BYTES), vec![0; 8 * FRAME_BYTES / (8 * PERSON_DEVICES)]].concat();
    let devices = household(&fleet, "eve", PERSON_DEVICES);
    eventually("the others to go", || (fleet.metric(0, "connections") == 1).then_some(()));
    let lines = devices.iter().flat_map(|who| [who; 16]).map(|who| greeted(&fleet, 0, who));
    let mut hoard = Vec::from_iter(lines);
    hoard.iter_mut().for_each(|line| write(line, &bytes));
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!([(); 5].map(|()| offer()), [answer; 5]);
}

#[test]
#[ignore = "it measures time or memory"]
fn measure_that_one_persons_connections_take_one_turn_at_a_gateways_thread() {
    let fleet = Fleet::start(1, "");
    let [mut ana] = Phone::crew(&fleet, [0]);
    let devices = household(&fleet, "eve", PERSON_DEVICES);
    // Eight connections of each device to each of the two gateways.
    let lines = devices.iter().flat_map(|who| [who; 16]).map(|who| greeted(&fleet, 0, who));
    let mut hoard = Vec::from_iter(lines);
    let mut bytes = masked(DeviceFrame { requests: vec![Ping {}.into(); BURST] }.encode_to_vec());
    let last = bytes.split_off(bytes.len() - 1);
    hoard.iter_mut().for_each(|line| write(line, &bytes));
    std::thread::sleep(Duration::from_secs(3));
    hoard.iter_mut().for_each(|line| write(line, &last));
    let wait = |_| {
        let began = Instant::now();
        ana.say(&["still here"]);
        began.elapsed()
    };
    let worst = (0..20).map(wait).max().unwrap();
    println!("a message waited {worst:?}");
    assert!(worst < Duration::from_secs(1));
}

#[test]
#[ignore = "it measures time or memory"]
fn measure_that_a_revoked_phones_small_hellos_do_not_keep_out_its_owners_larger_one() {
    let fleet = Fleet::start(1, "");
    let [owner, stolen] = household(&fleet, "ana", 2).try_into().ok().unwrap();
    fleet.admin(&["revoke", &stolen.device().to_string()]);
    let cursor = |low| Follow { group: GroupId { high: 0, low }, ..Follow::default() };
    // The phone still has the grant's key, and so can certify a sponsor that no list names.
    let link = |by: &Identity| {
        let federation = fleet.federation.for_devices();
        identity(&by.sponsor(federation, u64::MAX, <_>::default(), &mut rand::rng()))
    };
    let sponsor = link(&stolen);
    let dial = |_| {
        let mut line = Line::dial(&fleet, 0).unwrap();
        let Some(Kind::Challenge(challenge)) = line.wait() else { panic!("no Challenge") };
        let mut hello = hello(&link(&sponsor), &challenge);
        hello.cursors = (1..=2000).map(cursor).collect();
        (line, masked(DeviceFrame { requests: vec![hello.into()] }.encode_to_vec()))
    };
    let mut hoard = Vec::from_iter((0..2000).map(dial));
    hoard.iter_mut().for_each(|(line, bytes)| write(line, bytes));
    std::thread::sleep(Duration::from_secs(2));
    println!("the relay holds {} connections", fleet.metric(0, "connections"));
    let greet = |()| Line::dial(&fleet, 0).unwrap().greet(&owner, (1..=4096).map(cursor).collect());
    assert_eq!([(); 6].map(greet), [Ok(()); 6]);
}

/// A costly form of each kind of request, as this device of the person would send it.
fn costly(me: &Identity, groups: &[GroupId], nth: u64) -> Vec<(&'static str, Request)> {
    let (group, device) = (groups[nth as usize % groups.len()], me.device());
    let cursor = |group: &GroupId| Follow { group: *group, ..Follow::default() };
    let post = Post { group, ciphertext: vec![0; 100].into(), ..Default::default() };
    let (digest, removals) = (vec![1; 32].into(), vec![Removal::default(); 30]);
    let fetch = Fetch { group, digest, ..Fetch::default() };
    let upload = Upload {
        group,
        digest: fetch.digest.clone(),
        size: 1 << 20,
        offset: 0,
        slice: vec![0; SLICE_BYTES].into(),
    };
    vec![
        ("Post", post.into()),
        ("Ping", Ping {}.into()),
        ("Follow", cursor(&group).into()),
        ("Offers", Offers::default().into()),
        ("Enter", Enter { group, epoch: 0, rejoin: true }.into()),
        ("Create", Create { group: GroupId { high: 0, low: nth + 1 }, ..<_>::default() }.into()),
        ("Ask for a turn", Ask { group, need: Need::Turn.into(), ..Ask::default() }.into()),
        ("Ask with removals", Ask { group, removals, ..Ask::default() }.into()),
        ("Propose", Propose { group, epoch: 1, proposals: vec![vec![0; 100].into()] }.into()),
        ("Commit", Commit { group, epoch: 1, ..Commit::default() }.into()),
        ("Stock", Stock { batch: nth, ..Stock::default() }.into()),
        ("Claim", Claim { id: nth, device, ..<_>::default() }.into()),
        ("Lookup", Lookup { id: nth, handle: "eve".into(), ..Lookup::default() }.into()),
        ("search", Lookup { id: nth, prefix: true, ..Lookup::default() }.into()),
        ("Amend", me.revoke(<_>::default()).into()),
        ("Register", Grant::default().into()),
        ("Upload", upload.into()),
        ("Fetch", fetch.into()),
    ]
}

/// Each of one person's 64 devices, in 4,096 groups, sends frames of one kind for three seconds.
#[test]
#[ignore = "it measures time or memory"]
fn measure_that_no_kind_of_request_from_the_largest_account_holds_up_a_bystander() {
    let fleet = Fleet::start(3, "");
    let [mut ana] = Phone::crew(&fleet, [0]);
    let devices = household(&fleet, "eve", PERSON_DEVICES);
    let (groups, mut slow) = (found_groups(&fleet, &devices, PERSON_GROUPS), Vec::new());
    let term = || fleet.shard(0, GROUP)["term"].take();
    let first_term = term();
    for (kind, (name, _)) in costly(&devices[0], &groups, 0).into_iter().enumerate() {
        let prepare = |(place, who): (usize, &Identity)| {
            let count = if name == "Offers" { 70 } else { 1000 };
            let nth = |it| (place * count + it) as u64;
            let requests = (0..count).map(|it| costly(who, &groups, nth(it)).swap_remove(kind).1);
            let frame = DeviceFrame { requests: requests.collect() }.encode_to_vec();
            (greeted(&fleet, place % 3, who), masked(frame))
        };
        let mut lines = Vec::from_iter(devices.iter().enumerate().map(prepare));
        let (mut worst, began) = (Duration::ZERO, Instant::now());
        let is_on = || began.elapsed() < Duration::from_secs(3);
        let grown = growth_mib(&fleet, || {
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    while is_on() {
                        lines.iter_mut().for_each(|(line, frame)| write(line, frame));
                        std::thread::sleep(Duration::from_millis(200));
                    }
                });
                while is_on() {
                    let sent = Instant::now();
                    ana.say(&["still here"]);
                    worst = worst.max(sent.elapsed());
                    std::thread::sleep(Duration::from_millis(50));
                }
            });
        });
        println!("{name}: a message took up to {worst:?}, and the relay grew by {grown} MiB");
        slow.extend((worst > Duration::from_secs(1)).then_some(name));
        drop(lines);
        // The devices' allowances come back.
        std::thread::sleep(Duration::from_secs(5));
    }
    assert_eq!((slow, term()), (vec![], first_term));
}
