//! Devices that take more than their share, while a bystander's group goes on.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use hawser_client::Intent;
use hawser_mls::{CommitRequest, Group, KeyPackageSecrets, Lifetime, Proposal};
use hawser_protocol::GroupId;
use hawser_protocol::limits::{ASK_BYTES, FRAME_BYTES, PERSON_DEVICES};
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::{
    Ask, Commit, Create, DeviceId, Follow, Lookup, Policy, Reason, Removal, Request, Stock,
    notice::Kind,
};

use super::quay::{Quay, now_ms};
use crate::fleet::Fleet;
use crate::line::Line;
use crate::phone::{GROUP, Phone, identity, texts};

fn package(identity: &hawser_mls::Identity) -> hawser_mls::KeyPackage {
    let lifetime = Lifetime::starting(unix_time(now_ms() - 60_000), 86_400);
    KeyPackageSecrets::generate(identity, lifetime, &mut rand::rng()).key_package().clone()
}

#[test]
fn a_swollen_leaf_gets_into_no_tree_and_onto_no_shelf() {
    let quay = Quay::open(2);
    let mut swollen = quay.handsets[1].identity.mls();
    swollen.extension_types.extend(0xF100..0xF200);
    let last_resort = package(&swollen).to_bytes().into();
    let stock = Stock { batch: 9, last_resort, ..Stock::default() };
    assert_eq!(quay.refusal(1, stock).reason(), Reason::TooLarge);

    let (group, policy) = (GroupId::default(), Policy::open().to_extensions());
    let lax = hawser_mls::AnyCredential;
    let keys = Group::create(&group.to_bytes(), policy, &swollen, &lax, &mut rand::rng()).unwrap();
    let (group_info, tree) =
        (keys.group_info().to_bytes().into(), keys.public().export_tree().into());
    assert_eq!(
        quay.refusal(1, Create { group, group_info, tree, ..<_>::default() }).reason(),
        Reason::TooLarge
    );
}

#[test]
fn a_frame_of_empty_items_is_refused_before_it_is_decoded() {
    let fleet = Fleet::start(1, "");
    let mut eve = Phone::enrol(&fleet, 0, "eve");
    let targets = vec![DeviceId::default(); ASK_BYTES / 2 + 1];
    let removals = vec![Removal { targets, ..Removal::default() }];
    let proposals = vec![Default::default(); FRAME_BYTES / 2 - 99];
    let requests: [Request; 2] = [
        Commit { proposals, ..Commit::default() }.into(),
        Ask { removals, ..Ask::default() }.into(),
    ];
    for request in requests {
        eve.reconnect(&fleet, 0);
        eve.line.send(vec![request]);
        assert_eq!(eve.line.dismissal(), Reason::TooLarge);
    }
}

#[test]
fn unfinished_frames_do_not_keep_out_a_large_message() {
    let fleet = Fleet::start(1, "[limits]\nconnections_per_device = 99");
    let [mut ana, mut ben] = Phone::crew(&fleet, [0; 2]);
    let eve = Phone::enrol(&fleet, 0, "eve");
    // A masked binary frame, of which the last byte never comes. They fill both gateways.
    let header = [&[0x82, 0xff][..], &(FRAME_BYTES as u64).to_be_bytes(), &[0; 4]].concat();
    let frame = [header, vec![0; FRAME_BYTES - 1]].concat();
    let hoard = [0; 36].map(|_| {
        let mut line = Line::dial(&fleet, 0).unwrap();
        line.greet(&eve.identity, Vec::new()).unwrap();
        drop(line.socket.get_mut().write_all(&frame));
        line
    });
    let said = texts("large", 3, 100_000);
    ana.say(&said);
    assert_eq!(ben.hear(3), said);
    drop(hoard);
}

#[test]
fn reconnecting_does_not_renew_a_devices_allowance() {
    let fleet = Fleet::start(1, "[limits]\nrequests_per_s = 1\nburst_s = 100");
    let mut eve = Phone::enrol(&fleet, 0, "eve");
    let began = Instant::now();
    let mut answers = 0;
    for _ in 0..10 {
        eve.reconnect(&fleet, 0);
        eve.line.send(vec![Lookup::default().into(); 50]);
        answers += (0..50).filter(|_| matches!(eve.line.wait(), Some(Kind::Found(_)))).count();
    }
    // Each of the two gateways has its own meter.
    assert!((90..=2 * (101 + began.elapsed().as_secs() as usize)).contains(&answers), "{answers}");
}

#[test]
fn a_person_cannot_sponsor_devices_without_end() {
    let fleet = Fleet::start(1, "");
    let eve = Phone::enrol(&fleet, 0, "eve");
    let federation = fleet.invite(&["anyone"]).federation;
    let sponsor = |_| {
        let invitation =
            eve.identity.sponsor(federation.clone(), u64::MAX, <_>::default(), &mut rand::rng());
        Line::dial(&fleet, 0).unwrap().greet(&identity(&invitation), Vec::new())
    };
    assert!((1..PERSON_DEVICES).map(sponsor).all(|outcome| outcome.is_ok()));
    assert_eq!(sponsor(0), Err(Reason::TooLarge));
}

/// A commit that adds one sound key package thousands of times, each of which must be checked.
fn costly_commit(quay: &Quay, keys: &Group, stranger: usize) -> Commit {
    use hawser_mls::codec::Encode;
    use hawser_mls::wire::{Content, PublicMessage};
    let add = Proposal::Add(package(&quay.handsets[stranger].identity.mls()));
    let sound = quay.build(keys, CommitRequest { proposals: vec![add], ..<_>::default() });
    let mut message = PublicMessage::from_bytes(&sound.commit).unwrap();
    let Content::Commit(commit) = &mut message.content.content else { unreachable!() };
    commit.proposals = vec![commit.proposals[0].clone(); 2000];
    let context = keys.group_info().context.encoded();
    let signed = [&[0, 1, 0, 1][..], &message.content.encoded(), &context].concat();
    message.auth.signature =
        quay.handsets[2].identity.key().sign("FramedContentTBS", &signed).into();
    let group = keys.public().group_id().try_into().unwrap();
    Commit { group, commit: message.to_bytes().into(), ..sound }
}

/// Handsets 0 and 1 are bystanders. Handset 2 has groups of its own on their shards' leader, and a
/// costly commit for each.
fn with_flooder() -> (Quay, Vec<Request>) {
    let mut quay = Quay::open(2);
    let [flooder, stranger] = ["eve", "stranger"].map(|person| quay.enrol(person));
    quay.settle();
    let trust = quay.fleet.federation.trust();
    let commits = (0..8).map(|_| {
        let (id, policy) = (GroupId::random(0, &mut rand::rng()), Policy::open().to_extensions());
        let me = quay.handsets[flooder].identity.mls();
        let keys = Group::create(&id.to_bytes(), policy, &me, &trust, &mut rand::rng()).unwrap();
        quay.handsets[flooder].device.found(keys.clone(), now_ms()).unwrap();
        quay.settle();
        costly_commit(&quay, &keys, stranger).into()
    });
    let commits = commits.collect();
    quay.set_online(flooder, false);
    (quay, commits)
}

#[test]
fn one_person_gets_one_worker_for_costly_invalid_commits() {
    let (mut quay, commits) = with_flooder();
    let mut line = quay.line(2);
    line.send(commits);
    let notices = std::iter::from_fn(|| line.wait());
    let refusals =
        notices.filter_map(|it| if let Kind::Refusal(it) = it { Some(it) } else { None });
    let (judged, put_off): (Vec<_>, _) =
        refusals.take(8).partition(|it| it.reason() == Reason::Invalid);
    assert!(!judged.is_empty() && judged.iter().all(|it| it.detail.contains("appears twice")));
    assert!(put_off.iter().any(|it| it.reason() == Reason::Overloaded), "{put_off:?}");
    assert!(put_off.iter().all(|it| it.retry_after_ms > 0), "{put_off:?}");
    quay.grant(0, Intent::Rotate);
    quay.say(0, "still here", 1..2);
}

/// Prints how long bystanders' messages and commits take, alone and under each flood.
#[test]
#[ignore = "a measurement: run it in release mode on a quiet machine"]
fn bystanders_under_floods() {
    let (mut quay, commits) = with_flooder();
    let address = quay.fleet.federation.nodes[0].address.clone();
    let [mut talker, sleeper] = Phone::crew(&quay.fleet, [0; 2]);
    let mut flooders: Vec<Line> = (0..8).map(|_| quay.line(2)).collect();
    let mut sleepers: Vec<Line> =
        (0..24).filter_map(|at| Line::dial(&quay.fleet, at % 3)).collect();
    for line in &mut sleepers {
        line.greet(&sleeper.identity, vec![Follow { group: GROUP, next: 1, ..Follow::default() }])
            .unwrap();
    }
    let mut hello = Vec::new();
    let config = rustls::ClientConfig::builder_with_provider(
        rustls::crypto::aws_lc_rs::default_provider().into(),
    )
    .with_safe_default_protocol_versions()
    .unwrap()
    .with_root_certificates(rustls::RootCertStore::empty());
    let tls = rustls::ClientConnection::new(
        config.with_no_client_auth().into(),
        "n0".try_into().unwrap(),
    );
    tls.unwrap().write_tls(&mut hello).unwrap();
    let mut half_open = std::collections::VecDeque::new();
    let floods: [(&str, &mut (dyn FnMut() + Send)); 4] = [
        ("nothing", &mut || std::thread::sleep(Duration::from_millis(10))),
        ("readers that have stopped", &mut || talker.say(&texts("", 1, 100_000))),
        ("half-open handshakes", &mut || {
            let mut socket = TcpStream::connect(&address).unwrap();
            drop(socket.write_all(&hello));
            half_open.push_front(socket);
            half_open.truncate(900);
        }),
        ("costly invalid commits", &mut || {
            flooders.iter_mut().zip(&commits).for_each(|(line, it)| line.send(vec![it.clone()]));
            std::thread::sleep(Duration::from_millis(500));
        }),
    ];
    for (name, flood) in floods {
        let (over, mut waits) = (AtomicBool::new(false), [Vec::new(), Vec::new()]);
        let (began, mut rounds) = (Instant::now(), 0);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !over.load(Relaxed) && began.elapsed() < crate::fleet::TIMEOUT {
                    flood();
                    rounds += 1;
                }
            });
            while began.elapsed() < Duration::from_secs(10) {
                let (sent, heard) = (Instant::now(), quay.heard(1).len());
                quay.send(0, "tick");
                quay.run_until("a tick", |quay| quay.heard(1).len() > heard);
                waits[0].push(sent.elapsed());
                let asked = Instant::now();
                quay.grant(0, Intent::Rotate);
                waits[1].push(asked.elapsed());
            }
            over.store(true, Relaxed);
        });
        let [messages, commits] = waits.map(|mut waits| {
            waits.sort_unstable();
            (waits.len(), waits[waits.len() / 2], waits[waits.len() * 99 / 100])
        });
        println!(
            "{name} ({rounds} rounds): (n, p50, p99) messages {messages:.0?}, commits {commits:.0?}"
        );
    }
}
