//! Draining and revoking edges, and how they share out the relays.

use std::collections::BTreeSet;

use crate::edge_process::Edge;
use crate::fleet::{Fleet, eventually};
use crate::member::Member;

fn await_greeting(edge: &Edge) {
    eventually("a device on the edge", || (edge.metric("greetings_total") > 0).then_some(()));
}

#[test]
fn a_device_follows_its_edge_being_drained_and_the_next_being_revoked() {
    let fleet = Fleet::init_in(3, 1, "").launched();
    let [ana, ben] = ["ana", "ben"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["create", "Tides", "ben"]);
    ben.ok(&["accept", "Tides"]);
    let follower = ben.spawn(&["read", "Tides", "--follow"]);
    let hears = |words: &str| {
        ana.ok(&["send", "Tides", words]);
        assert_eq!(follower.next_messages(1), [format!("ana: {words}")]);
    };

    let mut quay = Edge::start(&fleet, "quay", 8);
    await_greeting(&quay);
    let pier = Edge::start(&fleet, "pier", 9);
    fleet.admin_refuses(&["drain-edge", "key"], "no relay feeds an edge named key");
    fleet.admin(&["drain-edge", "quay"]);
    assert!(quay.exit().success());
    await_greeting(&pier);
    hears("high water");

    fleet.admin_refuses(&["revoke-edge", "peer"], "no relay feeds an edge named peer");
    fleet.admin(&["revoke-edge", "pier"]);
    let is_cut_off = || (0..3).all(|node| fleet.metric(node, "edges") == 0);
    eventually("its links to be cut", || (pier.relay().is_none() && is_cut_off()).then_some(()));
    hears("slack water");
}

#[test]
fn a_revocation_outlasts_a_restart_of_the_relay_and_of_the_edge() {
    let mut fleet = Fleet::init_in(1, 1, "").launched();
    drop(Edge::start(&fleet, "pier", 9));
    fleet.admin(&["revoke-edge", "pier"]);
    fleet.end(0, "KILL");
    fleet.launch(0);
    fleet.await_ready(0);
    let pier = Edge::launch(&fleet, "pier", 9);
    eventually("a refusal", || pier.log().contains("has been revoked").then_some(()));
    assert_eq!(pier.metric("uplinks_total"), 0);
}

#[test]
fn an_order_that_reaches_no_edge_is_not_reported_as_done() {
    let fleet = Fleet::init_in(1, 1, "").launched();
    fleet.admin(&["certify-edge", &format!("pier,r0,{}", fleet.address(9))]);
    fleet.admin_refuses(&["drain-edge", "pier"], "it has not been told");
    for name in ["pier.edge.invalid", "Pier", "pier."] {
        fleet.admin_refuses(&["revoke-edge", "--unlisted", name], "as it was certified");
    }
}

/// Bug EG5. The edge is paused, so its relay lists it for a while and it reads no order.
#[test]
fn an_edge_that_loses_its_relay_before_it_hears_the_order_is_not_reported_as_drained() {
    let fleet = Fleet::init_in(1, 1, "").launched();
    let mut quay = Edge::start(&fleet, "quay", 8);
    fleet.admin(&["drain-edge", "quay"]);
    assert!(quay.exit().success());

    let pier = Edge::start(&fleet, "pier", 9);
    pier.signal("STOP");
    fleet.admin_refuses(&["drain-edge", "pier"], "it has not been told");
}

/// Bug EG5.
#[test]
fn no_node_takes_an_edges_name_and_a_revoked_edge_gets_no_new_key() {
    let mut fleet = Fleet::init_in(1, 1, "").launched();
    for (name, at) in [("quay", 8), ("pier", 9)] {
        fleet.admin(&["certify-edge", &format!("{name},r0,{}", fleet.address(at))]);
    }
    let node = format!("quay,r0,{}", fleet.address(7));
    fleet.admin_refuses(&["certify", &node], "an edge is named quay");

    fleet.admin(&["revoke-edge", "pier"]);
    let status = fleet.admin(&["status"]);
    let state = |name| status.lines().find(|it| it.starts_with(name)).unwrap().trim_end();
    assert!(state("pier").ends_with("revoked") && state("quay").ends_with("not linked"));
    fleet.admin_refuses(&["renew", "pier"], "revoked for good");
    let renewed = fleet.admin(&["renew"]);
    assert!(renewed.contains("quay") && !renewed.contains("pier"), "{renewed}");

    // Bug KA39.
    fleet.end(0, "KILL");
    fleet.admin_refuses(&["renew", "pier"], "revoked for good");
}

#[test]
fn edges_spread_over_their_regions_relays() {
    let fleet = Fleet::init_in(3, 1, "").launched();
    let edges = [("quay", 7), ("pier", 8), ("mole", 9)].map(|(it, at)| Edge::start(&fleet, it, at));
    let relays = || BTreeSet::from_iter(edges.iter().filter_map(Edge::relay));
    fleet.admin(&["drain", "n1", "n2"]);
    eventually("all to use the one relay", || (relays() == [0].into()).then_some(()));
    fleet.admin(&["add", "n1", "n2"]);
    eventually("each to have its own", || (relays().len() == 3).then_some(()));
}
