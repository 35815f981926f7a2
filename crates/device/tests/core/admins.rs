//! Who is an admin, as people leave, are removed and come back.

mod deferred;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hawser_device::{GroupEvent, Intent, Outcome, PolicyEdit, RelayMisbehaviour, Status};
use hawser_mls::codec::Encode;
use hawser_mls::wire::Extension;
use hawser_mls::{Extensions, GroupInfo, SigningKey};
use hawser_protocol::limits::ADMINS;
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::{Close, Policy, Who, notice, request};
use hawser_sequencer::Origin;

use crate::world::{World, account};

/// The policy of `hawser create`, with these admins.
fn usual(admins: &[&str]) -> Policy {
    let admins = admins.iter().map(|person| account(person)).collect();
    Policy { remove: Who::Admins.into(), admins, ..Policy::open() }
}

fn people(person: &str) -> Vec<String> {
    vec![person.into()]
}

#[test]
fn by_default_the_creator_is_the_admin_and_no_other_member_may_remove() {
    let mut world = World::new(1);
    let group = world.form_group(3, Policy::default());
    for target in ["p0", "p2"] {
        world.grant(1, group, Intent::RemovePeople(people(target)));
        assert_eq!(world.view(1, group).member_count(), 3, "an ordinary member removed {target}");
    }
    assert_eq!(world.view(1, group).policy(), Some(&usual(&["p0"])));
    world.grant(0, group, Intent::RemovePeople(people("p2")));
    assert_eq!(world.view(1, group).member_count(), 2);
}

#[test]
fn an_admin_who_was_removed_comes_back_as_an_ordinary_member() {
    let mut world = World::new(1);
    let group = world.form_group(4, usual(&["p0", "p1"]));
    let removed = world.grant(0, group, Intent::RemovePeople(people("p1")));
    assert!(matches!(removed, Outcome::Done { .. }));
    assert_eq!(world.view(0, group).admins(), ["p0"]);

    // Phone 2 is no admin.
    let added = world.grant(2, group, Intent::AddPeople(people("p1")));
    assert!(matches!(added, Outcome::Done { .. }));
    let revenge = world.grant(1, group, Intent::RemovePeople(people("p0")));
    assert_eq!(world.view(0, group).status(), Status::Member, "its removal ended as {revenge:?}");
}

/// Whether any of phones 1 and 2 can have p3 removed.
fn can_remove_p3(world: &mut World, group: hawser_protocol::GroupId) -> bool {
    let mut outcomes =
        (1..3).map(|phone| world.grant(phone, group, Intent::RemovePeople(people("p3"))));
    outcomes.any(|outcome| matches!(outcome, Outcome::Done { .. }))
}

#[test]
fn a_group_whose_last_admin_is_off_boarded_can_still_remove_a_member() {
    for admins in [&["p0", "p1"][..], &["p0"]] {
        let mut world = World::new(1);
        let group = world.form_group(4, usual(admins));
        let close = world.authority.amend(account("p0"), Action::Close(Close {}));
        let operator = Origin { node: 0, session: 999, device: <_>::default(), near: true };
        let host = &mut world.relay.host;
        host.sequencer.handle_request(host.now, operator, close.into());
        world.run(10_000);
        world.go_offline(0);
        assert_eq!(world.view(1, group).member_count(), 3);
        assert!(can_remove_p3(&mut world, group), "with admins {admins:?}");
    }
}

#[test]
fn an_admin_who_has_left_gets_no_rights_back_from_an_addition_or_an_old_policy() {
    let mut world = World::new(1);
    let group = world.form_group(3, usual(&["p0", "p1"]));
    world.grant(1, group, Intent::Leave);
    let relisted = world.grant(0, group, Intent::SetPolicy(usual(&["p0", "p1"])));
    assert!(!matches!(relisted, Outcome::Done { .. }), "{relisted:?}");
    world.run(60_000);
    world.grant(0, group, Intent::AddPeople(people("p1")));
    assert_eq!(world.view(1, group).policy(), Some(&usual(&["p0"])));
}

#[test]
fn an_admin_keeps_her_rights_while_any_device_of_hers_is_a_member() {
    let mut world = World::new(1);
    let group = world.form_group(3, usual(&["p0", "p1"]));
    let second = world.enrol_sibling(1);
    world.settle();
    world.grant(0, group, Intent::Add(vec![world.id(second)]));
    world.grant(0, group, Intent::Remove(vec![world.id(1)]));
    assert_eq!(world.view(2, group).admins(), ["p0", "p1"]);
    world.verify_agreement(group);
}

#[test]
fn the_last_admin_is_succeeded_by_the_lowest_account_wherever_its_leaf_is() {
    let mut world = World::new(1);
    let group = world.form_group(6, Policy { post: Who::Admins.into(), ..usual(&["p0"]) });
    world.grant(0, group, Intent::Leave);
    let heir = (1..6).min_by_key(|phone| account(&format!("p{phone}"))).unwrap();
    assert_eq!(world.view(1, group).policy().unwrap().admins, [account(&format!("p{heir}"))]);
    world.send(heir, group, "under new management");
    world.settle();
    assert_eq!(world.phones[heir % 5 + 1].heard(group), ["under new management"]);
}

/// A group whose first leaves are blank, with p0 as its admin, and the people whom p3 has then added
/// one by one, with ever lower account ids.
fn with_latecomers() -> (World, hawser_protocol::GroupId, Vec<usize>) {
    let mut world = World::new(1);
    let group = world.form_group(4, usual(&["p0"]));
    world.grant(0, group, Intent::Remove(vec![world.id(1), world.id(2)]));
    let names = (0..1000).map(|number| format!("friend {number}"));
    let mut names = Vec::from_iter(names.filter(|it| account(it) < account("p3")).take(3));
    names.sort_by_key(|it| std::cmp::Reverse(account(it)));
    let latecomers = Vec::from_iter(names.iter().map(|name| world.enrol(name)));
    world.settle();
    for phone in &latecomers {
        world.grant(3, group, Intent::Add(vec![world.id(*phone)]));
    }
    (world, group, latecomers)
}

#[test]
fn members_succeed_in_the_order_in_which_they_joined() {
    let (mut world, group, latecomers) = with_latecomers();
    let line = [&[0, 3][..], &latecomers].concat();
    for phone in line.iter().rev() {
        world.grant(*phone, group, Intent::Rotate);
        world.crash(*phone);
        world.settle();
    }
    for (at, pair) in line.windows(2).enumerate() {
        world.grant(pair[0], group, Intent::Leave);
        world.settle();
        let heir = world.phones[pair[1]].device.account();
        for phone in &line[at + 1..] {
            assert_eq!(world.view(*phone, group).policy().unwrap().admins, [heir]);
        }
    }
}

#[test]
fn neither_a_rejoin_nor_a_reseat_changes_who_is_senior() {
    let (mut world, group) = World::with_group(12);
    let late = world.enrol("late");
    world.settle();
    world.grant(0, group, Intent::Add(vec![world.id(late)]));
    world.grant(0, group, Intent::Remove(vec![world.id(2)]));
    world.run(60_000);
    let seniority = |world: &World| {
        let members = world.view(late, group).keys().unwrap().public().members();
        BTreeMap::from_iter(members.map(|member| (member.id(), member.since().0)))
    };
    let before = seniority(&world);
    assert_eq!(BTreeSet::from_iter(before.values()), BTreeSet::from([&0, &1, &2]));
    crate::reseats::poison(&mut world, group);
    world.run(120_000);
    assert!(!crate::reseats::reseaters(&world, group).is_empty());
    assert_eq!(seniority(&world), before);
}

#[test]
fn a_relay_cannot_change_who_is_senior() {
    // The tree ends with the vector of its four members' epochs.
    let edits: [fn(&mut Vec<u8>); 2] =
        [|tree| *tree.last_mut().unwrap() = 0, |tree| tree.truncate(tree.len() - 1 - 4 * 8)];
    for edit in edits {
        let (mut world, group) = World::with_group(3);
        let late = world.enrol("late");
        world.settle();
        world.tamper = Box::new(move |_, mut notice| {
            if let Some(notice::Kind::Entry(entry)) = &mut notice.kind {
                let mut tree = entry.tree.to_vec();
                edit(&mut tree);
                entry.tree = tree.into();
            }
            vec![notice]
        });
        world.request_change(0, group, Intent::Add(vec![world.id(late)]));
        world.run(5000);
        let is_alarm = |it: &GroupEvent| {
            matches!(it, GroupEvent::Alarm { misbehaviour: RelayMisbehaviour::BadEntry(_), .. })
        };
        assert!(world.phones[late].events(group).any(is_alarm));
        assert_ne!(world.view(late, group).status(), Status::Member);
    }
}

#[test]
fn where_anyone_may_remove_nobody_becomes_an_admin_by_removing_the_last() {
    let mut world = World::new(1);
    let policy = Policy { post: Who::Admins.into(), admins: vec![account("p0")], ..Policy::open() };
    let group = world.form_group(2, policy.clone());
    let outcome = world.grant(1, group, Intent::RemovePeople(people("p0")));
    assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
    assert_eq!(world.view(1, group).policy(), Some(&policy));
}

/// Bug N224. Release 0.1.0 wrote this policy for `--remove anyone`.
#[test]
fn the_last_admin_has_a_successor_in_a_group_that_an_earlier_release_opened_to_removals() {
    let mut world = World::new(1);
    let policy = Policy { post: Who::Admins.into(), admins: vec![account("p0")], ..Policy::open() };
    let group = world.form_group(2, policy);
    world.grant(0, group, Intent::Leave);
    assert_eq!(world.view(1, group).admins(), people("p1"), "it has no successor");
}

/// Bug HC5. Returns who may remove, before and after the only admin is off-boarded.
fn rule_of_an_old_open_group(is_upgraded: bool) -> [Who; 2] {
    let mut world = World::new(1);
    let group = world.form_group(2, Policy { admins: vec![account("p0")], ..Policy::open() });
    if is_upgraded {
        world.upgrade(0);
    }
    world.run(5000);
    let before = world.view(1, group).policy().unwrap().remove();
    let close = world.authority.amend(account("p0"), Action::Close(Close {}));
    let operator = Origin { node: 0, session: 999, device: <_>::default(), near: true };
    let host = &mut world.relay.host;
    host.sequencer.handle_request(host.now, operator, close.into());
    world.run(10_000);
    assert_eq!(world.view(1, group).admins(), people("p1"));
    [before, world.view(1, group).policy().unwrap().remove()]
}

#[test]
fn nor_does_that_of_the_last_admins_off_boarding_once_she_has_been_upgraded() {
    assert_eq!(rule_of_an_old_open_group(true), [Who::AnyoneSparingAdmins; 2]);
}

#[test]
fn a_group_whose_admin_lets_anyone_remove_always_has_an_admin() {
    let mut world = World::new(1);
    let group = world.form_group(3, usual(&["p0"]));
    let edit = PolicyEdit { remove: Some(Who::Anyone), post: Some(Who::Admins), ..<_>::default() };
    world.grant(0, group, Intent::EditPolicy(edit));
    let outcome = world.grant(1, group, Intent::RemovePeople(people("p0")));
    assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
    let outcome = world.grant(1, group, Intent::RemovePeople(people("p2")));
    assert!(matches!(outcome, Outcome::Done { .. }), "{outcome:?}");
    world.grant(0, group, Intent::Leave);
    let view = world.view(1, group);
    assert_eq!((view.admins(), view.policy().unwrap().post()), (people("p1"), Who::Admins));
}

#[test]
fn the_successor_can_act_at_once_although_nobody_was_online_to_commit_the_last_admins_leave() {
    for removes in [false, true] {
        let mut world = World::new(1);
        let group = world.form_group(4, Policy { post: Who::Admins.into(), ..usual(&["p0"]) });
        let heir = (1..4).min_by_key(|phone| account(&format!("p{phone}"))).unwrap();
        (1..4).for_each(|phone| world.go_offline(phone));
        world.request_change(0, group, Intent::Leave);
        world.run(60_000);
        let other = heir % 3 + 1;
        match removes {
            true => _ = world.request_change(heir, group, Intent::Remove(vec![world.id(other)])),
            false => _ = world.send(heir, group, "anyone?"),
        }
        world.go_online(heir);
        world.run(10_000);
        world.go_online(other);
        world.run(10_000);
        let outcome =
            (world.view(heir, group).member_count(), world.phones[other].heard(group).len());
        assert_eq!(outcome, if removes { (2, 0) } else { (3, 1) });
    }
}

/// Each of four people stays, leaves or is off-boarded, and a fifth stays. The policy is as long as it may be.
#[test]
fn whoever_goes_at_once_those_who_stay_agree_on_one_of_themselves_as_admin() {
    for case in 0..3_usize.pow(4) {
        let mut world = World::new(case as u64);
        let mut policy = Policy { post: Who::Admins.into(), ..usual(&["p0", "p1"]) };
        policy.admins.extend((2..ADMINS).map(|number| account(&format!("awaited {number}"))));
        let group = world.form_group(5, policy);
        let fate = |phone: usize| case / 3_usize.pow(phone as u32) % 3;
        for phone in 0..4 {
            match fate(phone) {
                0 => _ = world.request_change(phone, group, Intent::Rotate),
                1 => _ = world.request_change(phone, group, Intent::Leave),
                _ => {
                    let person = account(&format!("p{phone}"));
                    let close = world.authority.amend(person, Action::Close(Close {}));
                    let device = <_>::default();
                    let operator = Origin { node: 0, session: 999, device, near: true };
                    let host = &mut world.relay.host;
                    host.sequencer.handle_request(host.now, operator, close.into());
                    world.go_offline(phone);
                }
            }
        }
        world.run(30_000);
        let staying = Vec::from_iter((0..5).filter(|phone| fate(*phone) == 0));
        let policy = world.view(4, group).policy().cloned().unwrap();
        for &phone in &staying {
            let view = world.view(phone, group);
            assert_eq!(
                (view.member_count(), view.policy()),
                (staying.len(), Some(&policy)),
                "{case}"
            );
        }
        let admins =
            Vec::from_iter((0..5).filter(|it| policy.is_admin(account(&format!("p{it}")))));
        assert!(!admins.is_empty() && admins.iter().all(|it| staying.contains(it)), "{case}");
    }
}

/// A GroupInfo with this hash of seniority or none, signed again.
fn with_seniority(info: &[u8], hash: Option<&[u8]>, key: &SigningKey) -> Bytes {
    let mut info = GroupInfo::from_bytes(info).unwrap();
    let external = info.extensions.get(Extension::EXTERNAL_PUB).unwrap();
    let others = Extensions::default().with(Extension::EXTERNAL_PUB, external);
    info.extensions = hash.into_iter().fold(others, |it, hash| it.with(Extension::SENIORITY, hash));
    let signed = ((&info.context, &info.extensions), (&info.confirmation_tag, info.signer));
    info.signature = key.sign("GroupInfoTBS", &signed.encoded()).into();
    info.to_bytes().into()
}

#[test]
fn the_agreement_code_shows_a_seniority_that_a_relay_and_a_member_have_forged() {
    let mut world = World::new(1);
    let mut people = ["ana", "ben"];
    people.sort_by_key(|person| account(person));
    let group = world.form_group(1, usual(&["p0"]));
    let [forger, senior] = people.map(|person| world.enrol(person));
    world.settle();
    for phone in [senior, forger] {
        world.grant(0, group, Intent::Add(vec![world.id(phone)]));
    }
    world.grant(forger, group, Intent::Rotate);
    world.go_offline(senior);
    world.grant(forger, group, Intent::Rotate);
    world.skip_days_losing_commits(40);
    world.grant(forger, group, Intent::Rotate);
    let info = world.view(0, group).keys().unwrap().group_info();
    let hash = info.extensions.get(Extension::SENIORITY).unwrap().to_vec();

    // The senior member needs a new tree, and is told that all three were founders.
    let (forgers_key, seniors_key) = (world.key(forger), world.key(senior));
    world.tamper = Box::new(move |_, mut notice| {
        match &mut notice.kind {
            Some(notice::Kind::Entry(entry)) => {
                entry.tree.truncate(entry.tree.len() - 1 - 3 * 8);
                entry.group_info = with_seniority(&entry.group_info, None, &forgers_key);
            }
            Some(notice::Kind::Turn(turn)) if !turn.group_info.is_empty() => {
                turn.group_info = with_seniority(&turn.group_info, None, &forgers_key);
            }
            _ => {}
        }
        vec![notice]
    });
    // This stands for a relay that does not check the GroupInfo of its rejoin.
    world.intercept = Box::new(move |request| {
        if let Some(request::Kind::Commit(commit)) = &mut request.kind {
            commit.group_info = with_seniority(&commit.group_info, Some(&hash), &seniors_key);
            *commit = commit.clone().signed(&seniors_key);
        }
        None
    });
    world.go_online(senior);
    world.settle();
    world.intercept = Box::new(|_| None);
    let [honest, deceived] = [0, senior].map(|phone| world.view(phone, group));
    assert_eq!((deceived.status(), deceived.epoch()), (Status::Member, honest.epoch()));
    let codes = (honest.agreement(), deceived.agreement());

    world.go_offline(senior);
    world.grant(0, group, Intent::Leave);
    world.go_online(senior);
    world.run(5000);
    assert_eq!(world.view(forger, group).admins(), [people[1]]);
    let is_alarm = |it: &GroupEvent| {
        matches!(it, GroupEvent::Alarm { misbehaviour: RelayMisbehaviour::BadCommit(_), .. })
    };
    assert!(world.phones[senior].events(group).any(is_alarm));
    assert_ne!(codes.0, codes.1, "they had the same code, and different successors");
}

#[test]
fn a_group_whose_rule_spares_admins_has_its_creator_for_one() {
    let mut world = World::new(1);
    let policy = Policy { remove: Who::AnyoneSparingAdmins.into(), ..Policy::open() };
    let group = world.form_group(3, policy);
    assert_eq!(world.view(1, group).policy().unwrap().admins, [account("p0")]);
    world.grant(1, group, Intent::RemovePeople(people("p2")));
    assert_eq!(world.view(0, group).member_count(), 2);
}
