//! A device goes to an edge when it is referred, and never depends on one.

use hawser_device::{DirectState, Intent};
use hawser_protocol::wire::{
    Block, BlockList, Challenge, Policy, Referral, Relay, Relays, Resumed, Stalled, notice, request,
};
use hawser_protocol::{EDGE_SUFFIX, GroupId};

use crate::connection::wait_ms;
use crate::world::{Health, World, account};

const MINUTE_MS: u64 = 60_000;

pub(crate) fn pair(seed: u64) -> (World, GroupId) {
    let mut world = World::new(seed);
    world.federation.regions = ["east", "west", "south"].map(String::from).into();
    let group = world.form_group(2, Policy::open());
    (world, group)
}

/// The node beside which the first phone's edge is.
fn edge(world: &World) -> Option<usize> {
    world.phones[0].device.edge().map(|edge| edge.name[1..2].parse().unwrap())
}

fn move_to_edge(world: &mut World, node: usize) {
    world.refer_to_edge(0, node);
    world.run(1000);
}

#[test]
fn a_device_talks_through_the_edge_that_it_is_referred_to_and_lists_it_nowhere() {
    let (mut world, group) = pair(1);
    let before = world.phones[0].device.federation().clone();
    move_to_edge(&mut world, 2);
    assert_eq!((edge(&world), world.sockets(0)), (Some(2), 1));
    assert!(wait_ms(&mut world, group) < 100);
    world.verify(group);
    let device = &world.phones[0].device;
    assert_eq!((device.serving_relay(), device.federation()), (device.edge(), &before));

    let mut relays = before.relays.clone();
    relays.extend(device.edge().cloned());
    world.tell(0, Relays { relays });
    world.run(1000);
    assert_eq!(world.phones[0].device.federation(), &before);
}

#[test]
fn an_edge_can_add_relays_only_as_a_last_resort_and_retire_none() {
    let (mut world, _) = pair(1);
    let mut expected = world.phones[0].device.federation().relays.clone();
    move_to_edge(&mut world, 2);
    let new = Relay { name: "new".into(), address: "new:7400".into(), ..Relay::default() };
    world.tell(0, Relays { relays: vec![new.clone()] });
    world.run(1000);
    expected.push(Relay { retired: true, ..new });
    assert_eq!(world.phones[0].device.federation().relays, expected);
}

#[test]
fn a_dead_edge_costs_one_dial_to_a_relay_however_many_edges_the_device_has_been_on() {
    for (seed, health) in (0..8).zip([Health::Dead, Health::Silent].into_iter().cycle()) {
        let (mut world, group) = pair(seed);
        for node in 3..9 {
            move_to_edge(&mut world, node);
            world.run(10_000);
        }
        assert_eq!(edge(&world), Some(8));
        (3..9).for_each(|node| world.set_health(node, health));
        let dials = world.phones[0].dials;
        assert!(wait_ms(&mut world, group) < 2000);
        assert_eq!((edge(&world), world.phones[0].dials - dials), (None, 1));
    }
}

#[test]
fn an_edge_that_does_not_answer_interrupts_nothing_and_is_not_dialled_again_soon() {
    let (mut world, group) = pair(1);
    world.set_health(5, Health::Silent);
    move_to_edge(&mut world, 5);
    assert!(wait_ms(&mut world, group) < 100);
    world.run(5000);
    let dials = world.phones[0].dials;
    move_to_edge(&mut world, 5);
    assert_eq!((edge(&world), world.phones[0].dials), (None, dials));
    move_to_edge(&mut world, 1);
    assert_eq!(edge(&world), Some(1));
}

#[test]
fn edges_cannot_keep_a_device_from_the_relays_for_forty_minutes() {
    let (mut world, _) = pair(1);
    move_to_edge(&mut world, 1);
    let stay_minutes = (1..60).find(|minute| {
        world.run(MINUTE_MS - 1000);
        edge(&world).inspect(|_| move_to_edge(&mut world, (minute + 1) % 3)).is_none()
    });
    assert!(matches!(stay_minutes, Some(22..40)), "{stay_minutes:?}");
    assert!(world.phones[0].device.relay().is_some());
    world.run(10_000);
    move_to_edge(&mut world, 1);
    world.run(20 * MINUTE_MS);
    assert_eq!(edge(&world), Some(1));
}

#[test]
fn an_edge_that_keeps_calling_off_a_devices_dials_loses_it_all_the_same() {
    let (mut world, group) = pair(1);
    move_to_edge(&mut world, 1);
    world.run(22 * MINUTE_MS);
    let has_left = (0..17 * MINUTE_MS / 50).any(|_| {
        world.tell(0, Stalled { dial_every_ms: 60_000 });
        world.tell(0, Resumed {});
        world.run(50);
        edge(&world).is_none()
    });
    assert!(has_left);
    assert!(wait_ms(&mut world, group) < 2000);
    assert_eq!(edge(&world), None);
}

/// A driver checks only a link's first Challenge against its certificate.
#[test]
fn a_second_challenge_gets_no_proof_in_anothers_name() {
    for (is_on_edge, suffix) in [(true, ""), (true, EDGE_SUFFIX), (false, "")] {
        let mut world = World::new(1);
        world.config.any_relay = true;
        world.federation.regions = ["east", "west", "south"].map(String::from).into();
        let group = world.form_group(2, Policy::open());
        if is_on_edge {
            move_to_edge(&mut world, 1);
        }
        let challenge =
            Challenge { version: 1, node: format!("other{suffix}"), nonce: vec![7; 32].into() };
        world.requests.clear();
        world.tell(0, challenge.clone());
        world.run(2000);
        let certificate = world.phones[0].device.identity().certificate();
        assert!(!world.requests.iter().any(|(_, it)| matches!(&it.kind,
            Some(request::Kind::Hello(it)) if certificate.is_proved_by(&challenge, &it.proof))));
        assert!(wait_ms(&mut world, group) < 100);
    }
}

#[test]
fn a_referral_cannot_pass_an_edge_off_as_a_relay() {
    let (mut world, _) = pair(1);
    let (edge, dials) = (world.federation.relays.last().cloned(), world.phones[0].dials);
    world.tell(0, Referral { edge, ..<_>::default() });
    world.run(1000);
    assert_eq!(world.phones[0].dials, dials);
}

#[test]
fn an_edge_at_a_relays_address_is_sent_no_hello() {
    // The last two are bug EG4.
    for suffix in [EDGE_SUFFIX, ".EDGE.invalid", ".edge.invalid."] {
        let mut world = World::new(1);
        world.config.any_relay = true;
        world.form_group(2, Policy::open());
        world.go_offline(0);
        world.tamper = Box::new(move |_, mut notice| {
            if let Some(notice::Kind::Challenge(challenge)) = &mut notice.kind {
                challenge.node += suffix;
            }
            vec![notice]
        });
        world.requests.clear();
        world.go_online(0);
        world.run(5000);
        assert!(world.requests.iter().all(|(phone, _)| *phone != 0), "{suffix}");
    }
}

#[test]
fn an_edge_of_no_known_region_is_not_dialled() {
    let (mut world, _) = pair(1);
    let edge = Some(Relay { name: format!("e{EDGE_SUFFIX}"), region: 9, ..Relay::default() });
    let dials = world.phones[0].dials;
    world.tell(0, Referral { edge, ..<_>::default() });
    world.run(1000);
    assert_eq!(world.phones[0].dials, dials);
}

#[test]
fn the_members_of_a_small_group_ask_for_the_same_edge() {
    let (mut world, _) = pair(1);
    world.requests.clear();
    for phone in 0..2 {
        world.go_offline(phone);
        world.go_online(phone);
    }
    world.run(2000);
    let asked = Vec::from_iter(world.requests.iter().filter_map(|(_, it)| match &it.kind {
        Some(request::Kind::Hello(hello)) => Some(hello.affinity),
        _ => None,
    }));
    assert!(matches!(asked[..], [first, second] if first == second && first != 0), "{asked:?}");
}

/// Bug KA9.
#[test]
fn a_browser_takes_no_relays_address_from_an_edge() {
    let mut world = World::new(1);
    world.config.checks_names = false;
    world.federation.regions = ["east", "west", "south"].map(String::from).into();
    world.form_group(2, Policy::open());
    let new = Relay { name: "new".into(), address: "new:7400".into(), ..Relay::default() };
    move_to_edge(&mut world, 2);
    let relays = [&world.federation.relays[..], std::slice::from_ref(&new)].concat();
    (0..2).for_each(|phone| world.tell(phone, Relays { relays: relays.clone() }));
    world.run(1000);
    let has_it = |phone: usize| {
        world.phones[phone].device.federation().relays.iter().any(|it| it.name == new.name)
    };
    assert_eq!([0, 1].map(has_it), [false, true]);
}

fn blocked(world: &World, phone: usize) -> Vec<String> {
    world.phones[phone].device.blocks().iter().map(|it| it.handle.clone()).collect()
}

fn block(world: &mut World, phone: usize, person: &str) {
    world.phones[phone].device.block(account(person), person, world.now_ms).unwrap();
    world.run(2000);
}

/// Bug XG5. A device offers the relays whatever their list has lost.
#[test]
fn an_edge_cannot_have_a_device_write_a_false_list_of_blocks() {
    for case in ["returns", "restarts", "stays"] {
        let (mut world, _) = pair(1);
        let tablet = world.enrol_sibling(0);
        block(&mut world, 0, "carl");
        move_to_edge(&mut world, 2);
        let ben =
            Block { account: account("ben"), handle: "ben".into(), id: 1 << 40, ..<_>::default() };
        let lifted = vec![world.phones[0].device.blocks()[0].lift()];
        world.tell(0, BlockList { version: 1, entries: vec![ben], lifted, ..BlockList::default() });
        world.run(1000);
        match case {
            "returns" => world.set_health(2, Health::Dead),
            "restarts" => world.crash(0),
            _ => world.challenge_again(0),
        }
        world.run(10_000);
        assert_eq!([0, tablet].map(|it| blocked(&world, it)), [["carl"]; 2], "it {case}");
    }
}

#[test]
fn blocks_pass_through_an_edge_both_ways_and_one_that_it_only_feigns_to_pass_on_is_made_later() {
    let (mut world, _) = pair(1);
    let tablet = world.enrol_sibling(0);
    move_to_edge(&mut world, 2);
    block(&mut world, tablet, "carl");
    block(&mut world, 0, "dan");
    let lifted = vec![world.phones[0].device.blocks()[0].lift()];
    world.phones[0].device.unblock(account("carl"), world.now_ms).unwrap();
    world.settle();
    assert_eq!(
        (edge(&world), [0, tablet].map(|it| blocked(&world, it))),
        (Some(2), [vec!["dan".to_owned()], vec!["dan".to_owned()]])
    );

    world.intercept =
        Box::new(|it| matches!(it.kind, Some(request::Kind::BlockList(_))).then(Vec::new));
    world.phones[0].device.block(account("eve"), "eve", world.now_ms).unwrap();
    let entries = world.phones[0].device.blocks().to_vec();
    world.tell(0, BlockList { version: 3, entries, lifted, ..BlockList::default() });
    world.run(500);
    assert_eq!(world.phones[0].device.account_operations(), 0);
    world.intercept = Box::new(|_| None);
    world.crash(0);
    world.run(10_000);
    assert_eq!([0, tablet].map(|it| blocked(&world, it)), [["dan", "eve"]; 2]);
}

/// Bug ZB1.
#[test]
fn what_a_device_has_heard_of_blocks_through_an_edge_outlasts_a_restart() {
    let (mut world, _) = pair(1);
    let tablet = world.enrol_sibling(0);
    block(&mut world, tablet, "carl");
    move_to_edge(&mut world, 2);
    world.phones[tablet].device.unblock(account("carl"), world.now_ms).unwrap();
    block(&mut world, tablet, "dan");
    assert_eq!(edge(&world), Some(2));
    world.go_offline(0);
    world.crash(0);
    assert_eq!(blocked(&world, 0), ["dan"]);
}

/// Bug ZB2.
#[test]
fn an_edge_ends_no_conversation_by_a_block_that_the_device_has_seen_lifted() {
    let (mut world, _) = pair(1);
    let (tablet, _) = (world.enrol_sibling(0), world.enrol("carl"));
    world.settle();
    move_to_edge(&mut world, 2);
    block(&mut world, tablet, "carl");
    let entries = world.phones[0].device.blocks().to_vec();
    world.phones[tablet].device.unblock(account("carl"), world.now_ms).unwrap();
    world.run(2000);
    let id = crate::direct::say(&mut world, 0, "carl", "friends again");
    // The edge lets no request through that the true list would answer.
    world.intercept =
        Box::new(|it| matches!(it.kind, Some(request::Kind::BlockList(_))).then(Vec::new));
    world.tell(0, BlockList { version: 9, entries, ..BlockList::default() });
    world.run(10_000);
    assert_eq!((edge(&world), blocked(&world, 0)), (Some(2), vec!["carl".to_owned()]));
    assert_eq!(world.view(0, id).direct_state(), Some(DirectState::Open));
}

/// Bug ZF1.
#[test]
fn a_leave_that_waits_for_another_member_keeps_no_device_from_an_edge() {
    let (mut world, group) = pair(1);
    world.go_offline(1);
    world.request_change(0, group, Intent::Leave);
    world.run(20_000);
    assert!(world.view(0, group).is_departing(world.id(0)));
    move_to_edge(&mut world, 2);
    assert_eq!(edge(&world), Some(2));
}
