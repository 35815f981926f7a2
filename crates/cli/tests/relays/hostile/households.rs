//! A person who has all the devices that one may, in many groups, and what keeps relays up with them.

use hawser_mls::Epoch;
use hawser_mls::dealer::{Deal, Order, Shape};
use hawser_protocol::limits::PERSON_DEVICES;
use hawser_protocol::wire::{Create, Policy, Reason, notice::Kind};
use hawser_protocol::{GroupId, Identity};

use crate::fleet::{Fleet, eventually};
use crate::line::Line;
use crate::phone::{GROUP, Phone, identity};

pub(super) fn greeted(fleet: &Fleet, node: usize, who: &Identity) -> Line {
    let mut line = Line::dial(fleet, node).unwrap();
    line.greet(who, Vec::new()).unwrap();
    line
}

/// A person's devices, all linked by the first.
pub(super) fn household(fleet: &Fleet, person: &str, count: usize) -> Vec<Identity> {
    let invitation = fleet.invite(&[person]);
    let first = identity(&invitation);
    let link = |_| {
        let federation = invitation.federation.clone();
        identity(&first.sponsor(federation, u64::MAX, <_>::default(), &mut rand::rng()))
    };
    let all = Vec::from_iter([first.clone()].into_iter().chain((1..count).map(link)));
    all.iter().for_each(|who| drop(greeted(fleet, 0, who)));
    all
}

/// Has the first of these devices make groups, each with all of them in it.
pub(super) fn found_groups(fleet: &Fleet, devices: &[Identity], count: usize) -> Vec<GroupId> {
    let (members, trust) =
        (Vec::from_iter(devices.iter().map(Identity::mls)), fleet.federation.trust());
    let mut line = greeted(fleet, 0, &devices[0]);
    let found = |_| {
        let group = GroupId::random(0, &mut rand::rng());
        let order = Order {
            group_id: &group.to_bytes(),
            epoch: Epoch(1),
            extensions: Policy::open().to_extensions(),
            members: &members,
            shape: Shape::Fresh,
        };
        let deal = Deal::new(&order, &trust, &mut rand::rng()).unwrap();
        let (group_info, tree) = (deal.group_info().to_bytes(), deal.public().export_tree());
        let create =
            Create { group, group_info: group_info.into(), tree: tree.into(), ..<_>::default() };
        eventually("a group", || {
            line.send(vec![create.clone().into()]);
            let outcome = std::iter::from_fn(|| line.next().ok()).find_map(|notice| match notice {
                Kind::Seat(seat) if seat.group == group => Some(true),
                Kind::Refusal(_) => Some(false),
                _ => None,
            });
            outcome.filter(|is_made| *is_made)
        });
        group
    };
    (0..count).map(found).collect()
}

#[test]
fn a_person_in_many_groups_can_be_revoked_and_off_boarded() {
    let fleet = Fleet::start(1, "");
    let devices = household(&fleet, "eve", PERSON_DEVICES);
    let thief = devices[0].device().to_string();
    fleet.admin(&["device", &thief]);

    found_groups(&fleet, &devices, 2600);
    let run = |args: &[&str]| {
        String::from_utf8(fleet.hawser(&[&["admin"], args].concat()).stderr).unwrap()
    };
    assert_eq!([run(&["person", "eve"]), run(&["people"])], ["", ""]);
    let is_refused = |who| {
        let answer = Line::dial(&fleet, 0).unwrap().greet(who, Vec::new());
        answer.is_err_and(|refusal| refusal == Reason::Revoked)
    };
    let orders: [(&[&str], _); 2] =
        [(&["revoke", &thief], &devices[..1]), (&["offboard", "eve"], &devices[..])];
    for (args, ended) in orders {
        // One run must have the effect. On a busy machine it may stop waiting before every group has
        // logged its departures. Only once the devices are refused is it then repeated, as it says.
        let first = run(args);
        for who in ended {
            eventually("the effect of one run", || is_refused(who).then_some(()));
        }
        let mut complaints = [first].into_iter().chain((1..10).map(|_| run(args)));
        let complaint = complaints.find(|said| !said.contains("has not confirmed this; repeat it"));
        assert_eq!(complaint.as_deref(), Some(""), "{args:?}");
    }
}

/// Only the backlog samples this stage, and no device is connected to the leader.
#[test]
fn a_forwarded_request_takes_its_turn_in_a_real_leaders_backlog() {
    let fleet = Fleet::start(3, "");
    let mut eve = Phone::enrol(&fleet, 0, "eve");
    let turns = |node| fleet.metric(node, "stage_seconds_count{stage=\"request\"}");
    let standing = |node| ["term", "leader"].map(|key| fleet.shard(node, GROUP)[key].take());
    let taken = eventually("a leader that stays", || {
        let leader = fleet.leader(0, GROUP);
        let (term, other) = (standing(leader), (leader + 1) % 3);
        eve.reconnect(&fleet, other);
        let before = turns(leader);
        assert_eq!(eve.refusal(Create { group: GROUP, ..Create::default() }), Reason::Malformed);
        let taken = turns(leader) - before;
        (fleet.leader(other, GROUP) == leader && standing(leader) == term).then_some(taken)
    });
    assert!(taken > 0, "it was handled as soon as it came");
}
