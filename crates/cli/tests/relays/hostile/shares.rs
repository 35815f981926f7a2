//! One address or one person gets a share of what is scarce, and no more.

use std::net::SocketAddr;

use hawser_client::{Intent, Outcome};
use hawser_protocol::wire::{Claim, Reason, notice::Kind, request};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, Socket, Type};

use super::quay::Quay;
use crate::fleet::{Fleet, eventually};
use crate::line::Line;
use crate::phone::{GROUP, Phone, identity, texts};

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it needs a second loopback address")]
fn half_open_connections_from_one_address_keep_out_no_other() {
    let fleet = Fleet::start(1, "[limits]\nconnections = 100\nhandshakes = 40\nhandshake_s = 600");
    let [from, to] = ["127.0.0.2:0", &fleet.federation.nodes[0].address]
        .map(|address| address.parse::<SocketAddr>().unwrap());
    let knock = |_| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&from.into()).unwrap();
        socket.connect(&to.into()).unwrap();
        socket
    };
    let flood: Vec<_> = (0..300).map(knock).collect();
    eventually("the flood", || (fleet.metric(0, "shut_out_total") == 280).then_some(()));

    // Devices that are greeted use none of their address's share, which here is ten.
    let greet = |at: usize| {
        let who = identity(&fleet.invite(&[&format!("docker{at}")]));
        let mut line = Line::dial(&fleet, 0).expect("a place at the first try");
        line.greet(&who, Vec::new()).unwrap();
        line
    };
    let port: Vec<_> = (0..30).map(greet).collect();
    assert_eq!(fleet.metric(0, "shut_out_total"), 280);
    drop((flood, port));
}

/// A relay of a large cluster needs over a hundred for its peers and its log, where this one needs few.
#[test]
fn strangers_on_all_three_ports_leave_a_relay_descriptors_for_its_peers_and_its_log() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let mut fleet = Fleet::init(1, "[limits]\nhandshake_s = 600");
    fleet.launch_after(0, "ulimit -n 1024");
    fleet.await_ready(0);
    let node = &fleet.federation.nodes[0];
    let knock = |to: &str, nth: u8| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(([127, 0, 1, 1 + nth], 0)).into()).unwrap();
        socket.connect(&to.parse::<SocketAddr>().unwrap().into()).unwrap();
        socket
    };
    let flood =
        |to: &str, each| Vec::from_iter((0..each * 100).map(|n| knock(to, (n % 100) as u8)));
    let devices = flood(&node.address, 8);
    eventually("the flood", || (fleet.metric(0, "shut_out_total") > 0).then_some(()));
    let others = [flood(&node.peer_address, 3), flood(&fleet.admin_address(0), 1)];
    let most = (0..1000).map(|_| fleet.descriptors(0)).max().unwrap();
    assert!(most <= 1024 - 256, "the relay has {most} descriptors open");
    drop((devices, others));
}

#[test]
fn claiming_without_end_leaves_half_of_a_devices_packages_for_others() {
    let mut quay = Quay::open(2);
    let [eve, victim] = ["eve", "victim"].map(|person| quay.enrol(person));
    quay.settle();
    quay.set_online(victim, false);
    let stock = quay.handsets[victim].said.iter().find_map(|it| match &it.kind {
        Some(request::Kind::Stock(stock)) => Some(stock.clone()),
        _ => None,
    });
    let (one_time, device) = (stock.unwrap().one_time, quay.id(victim));
    let take = |quay: &Quay, at: usize, claims: usize| {
        let mut line = quay.line(at);
        line.send(
            (0..claims as u64).map(|id| Claim { id, device, ..<_>::default() }.into()).collect(),
        );
        let answers = std::iter::from_fn(|| line.wait()).filter_map(|notice| match notice {
            Kind::Claimed(claimed) => Some(claimed.key_package),
            _ => None,
        });
        answers.take(claims).filter(|package| one_time.contains(package)).count()
    };
    assert_eq!(take(&quay, eve, 200), one_time.len() / 2);
    assert_eq!(take(&quay, 0, 1), 1);
    assert!(matches!(quay.grant(0, Intent::Add(vec![device])), Outcome::Done { .. }));
}

#[test]
fn a_person_cannot_store_more_than_the_quota_through_any_node_or_leader() {
    let mut fleet = Fleet::start(3, "[archive]\nperson_mib_per_day = 1");
    let leader = fleet.leader(0, GROUP);
    let others = [1, 2].map(|step| (leader + step) % 3);
    let [mut ana, mut eve] = Phone::crew(&fleet, others);
    texts("large", 11, 100_000).iter().for_each(|text| eve.say(&[text]));
    let post = eve.seal("more");
    assert_eq!(eve.refusal(post.clone()), Reason::Overloaded);

    fleet.end(leader, "KILL");
    ana.say(&["still here"]);
    eve.reconnect(&fleet, others[0]);
    assert_eq!(eve.refusal(post), Reason::Overloaded);
    assert_eq!(ana.hear(11).len(), 11);
}
