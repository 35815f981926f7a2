//! Races among honest relays and members.

use hawser_client::PolicyEdit;
use hawser_protocol::wire::Close;

use super::*;

/// From before a new phone has connected until after it has been seated.
const LEADS_MS: [u64; 10] = [0, 10, 20, 40, 60, 90, 130, 200, 400, 1500];

fn leads() -> impl Iterator<Item = (u64, u64)> {
    (0..).zip(LEADS_MS)
}

#[test]
fn a_removal_wins_against_a_seating_in_either_order_and_across_a_change_of_leader() {
    let mut were_seated = BTreeSet::new();
    for (seed, lead_ms) in leads() {
        for is_removal_first in [false, true] {
            let (mut dock, _) = Dock::with_ana(seed);
            let code = dock.invite(1025, true);
            if is_removal_first {
                dock.ask(ADMIN, remove_ana(), lead_ms);
            }
            let phone = dock.enrol_with(code, if is_removal_first { 0 } else { lead_ms });
            if !is_removal_first {
                dock.ask(ADMIN, remove_ana(), 0);
            }
            if seed % 2 == 1 {
                run_for(&mut dock.world, 20);
                dock.kill_leader();
            }
            run_for(&mut dock.world, 15_000);
            assert_eq!(dock.anas_place(), None, "{lead_ms} ms, {is_removal_first}");
            were_seated.insert(dock.world.phones[phone].diary.epoch_in(dock.group) > 0);
        }
    }
    assert_eq!(were_seated.len(), 2, "the leads do not span the race");
}

#[test]
fn an_accepted_removal_of_someone_with_no_device_outlasts_its_asker_and_its_leader() {
    let (mut dock, lost) = Dock::with_ana(0);
    dock.revoke(lost, 3000);
    assert_eq!(dock.anas_place(), Some(vec![]));
    (1..4).for_each(|phone| dock.world.set_online(phone, false));
    // The admin gets no turn, so all that is left of her wish is what the relay has logged.
    dock.lose_turns(ADMIN);
    let head = dock.world.ledger.head(dock.group);
    dock.ask(ADMIN, remove_ana(), 5000);
    assert_eq!(dock.world.ledger.head(dock.group), head + 1, "no departure was logged");
    dock.world.set_online(ADMIN, false);
    dock.kill_leader();
    run_for(&mut dock.world, 5000);
    let phone = dock.enrol(2, 3000);
    (1..4).for_each(|phone| dock.world.set_online(phone, true));
    assert!(say(&mut dock.world, MEMBER, dock.group, "hello", 15_000));
    assert_eq!(dock.world.phones[phone].diary.epoch_in(dock.group), 0);
    assert_eq!(dock.view(MEMBER).unwrap().awaited(), []);
}

#[test]
fn a_replacement_may_be_revoked_or_replaced_while_it_is_being_seated() {
    for (seed, lead_ms) in leads() {
        let (mut dock, lost) = Dock::with_ana(seed);
        let code = dock.invite(1025, true);
        dock.revoke(lost, 1000);
        let second = dock.enrol(2, 0);
        while dock.world.phones[second].device.device_list().devices().is_empty() {
            run_for(&mut dock.world, 1);
        }
        run_for(&mut dock.world, lead_ms);
        dock.revoke(second, 5000);
        assert_eq!(dock.anas_place(), Some(vec![]), "{lead_ms} ms");

        dock.enrol(3, lead_ms);
        let last = dock.enrol_with(code, 10_000);
        assert_eq!(dock.anas_place(), Some(vec![last]), "{lead_ms} ms");
    }
}

/// A device that hears of its sibling's revocation asks for its removal, which is no wish to leave.
#[test]
fn a_place_outlasts_two_devices_that_are_revoked_one_just_after_the_other() {
    for (seed, lead_ms) in leads() {
        for recovers in [false, true] {
            let (mut dock, phone) = Dock::with_ana(seed);
            let tablet = dock.enrol(2, 3000);
            let invitation = dock.invite(1026, recovers);
            dock.lose_turns(tablet);
            (0..4).for_each(|member| dock.world.set_online(member, seed % 2 == 0));
            // That request reaches a leader which lags behind the directory before the revocation does.
            if seed % 4 == 1 {
                dock.ask(tablet, Intent::Remove(ids(&dock.world, phone..phone + 1)), 50);
            }
            if !recovers {
                dock.revoke(phone, lead_ms);
                dock.revoke(tablet, 0);
            }
            let new = dock.enrol_with(invitation, 3000);
            (0..4).for_each(|member| dock.world.set_online(member, true));
            assert!(say(&mut dock.world, MEMBER, dock.group, "hello", 10_000));
            assert_eq!(dock.anas_place(), Some(vec![new]), "{lead_ms} ms, {recovers}");
        }
    }
}

#[test]
fn one_of_a_replacement_and_the_device_that_it_links_is_seated_and_can_add_the_other() {
    for is_revoked in [false, true] {
        let (mut dock, lost) = Dock::with_ana(0);
        dock.revoke(lost, 3000);
        (0..4).for_each(|phone| dock.world.set_online(phone, false));
        let phone = dock.enrol(2, 3000);
        let link = dock.world.with_device(phone, |it, now_ms| it.device.sponsor(60_000, now_ms));
        let tablet = dock.enrol_with(link, 3000);
        if is_revoked {
            dock.revoke(phone, 1000);
        }
        (0..4).for_each(|phone| dock.world.set_online(phone, true));
        run_for(&mut dock.world, 10_000);
        let [seated] = dock.anas_place().unwrap()[..] else { panic!("not one was seated") };
        if is_revoked {
            assert_eq!(seated, tablet);
        } else {
            dock.ask(seated, add_ana(), 3000);
            assert_eq!(dock.anas_place(), Some(vec![phone, tablet]));
        }
    }
}

#[test]
fn the_only_admin_keeps_her_role_without_a_phone_and_has_one_successor_once_off_boarded() {
    let (mut dock, lost) = Dock::with_ana(0);
    let (promote, demote) = (vec!["ana".into()], vec!["person0".into()]);
    dock.ask(ADMIN, Intent::EditPolicy(PolicyEdit { promote, demote, ..<_>::default() }), 3000);
    dock.revoke(lost, 3000);
    assert_eq!(dock.anas_place(), Some(vec![]));
    let phone = dock.enrol(2, 10_000);
    dock.ask(phone, Intent::Remove(ids(&dock.world, 3..4)), 3000);
    assert!(dock.view(3).is_none());

    dock.revoke(phone, 3000);
    assert_eq!(dock.view(MEMBER).unwrap().admins(), ["ana"]);
    dock.order(dock.world.authority.amend(ana(), amendment::Action::Close(Close {})), 3000);
    assert_eq!(dock.anas_place(), None);
    assert_eq!(dock.view(MEMBER).unwrap().admins(), ["person0"]);
}

#[test]
fn a_last_device_that_revokes_itself_takes_its_owner_off_the_roll() {
    let (mut dock, phone) = Dock::with_ana(0);
    dock.world.with_device(phone, |it, now_ms| it.device.revoke(it.device.id(), now_ms));
    run_for(&mut dock.world, 3000);
    assert_eq!(dock.anas_place(), None);
}

#[test]
fn an_enrolment_and_an_addition_may_come_in_either_order() {
    for (seed, lead_ms) in leads() {
        for is_addition_first in [false, true] {
            let mut dock = Dock::new(seed);
            let invitation = dock.invite(1, false);
            if is_addition_first {
                dock.ask(ADMIN, add_ana(), lead_ms);
            }
            let phone = dock.enrol_with(invitation, lead_ms);
            if !is_addition_first {
                dock.ask(ADMIN, add_ana(), 0);
            }
            run_for(&mut dock.world, 10_000 - lead_ms);
            assert_eq!(dock.anas_place(), Some(vec![phone]), "{lead_ms} ms, {is_addition_first}");
        }
    }
}

#[test]
fn someone_who_has_enrolled_but_has_no_key_packages_yet_can_be_added() {
    let mut dock = Dock::new(0);
    let phone = dock.enrol(1, 0);
    dock.world.phones[phone].tamper = Some(Box::new(|notice| {
        use hawser_protocol::wire::notice::Kind;
        if let Kind::Ready(_) = notice {
            *notice = Kind::Pong(<_>::default());
        }
    }));
    run_for(&mut dock.world, 2000);
    dock.ask(ADMIN, add_ana(), 3000);
    dock.world.phones[phone].tamper = None;
    dock.world.crash_phone(phone);
    run_for(&mut dock.world, 10_000);
    assert_eq!(dock.anas_place(), Some(vec![phone]));
}

/// `HAWSER_PEOPLE=N` has more enrol.
#[test]
fn a_crowd_that_enrols_during_a_storm_of_rotations_is_seated_and_holds_up_no_removal() {
    let count = std::env::var("HAWSER_PEOPLE").map_or(150, |it| it.parse().unwrap());
    let (mut dock, _) = Dock::with_ana(0);
    let people = Vec::from_iter((0..count).map(|at| format!("hire{at}")));
    let invitations =
        Vec::from_iter(people.iter().map(|it| dock.world.invite_with(it.clone(), 1, false)));
    invitations.iter().for_each(|it| dock.order(it.grant.clone(), 20));
    dock.ask(ADMIN, Intent::AddPeople(people), 10_000);
    assert_eq!(dock.view(MEMBER).unwrap().awaited().len(), count);

    for (step, some) in invitations.chunks(count.div_ceil(20)).enumerate() {
        some.iter().for_each(|it| _ = dock.world.enrol(it.clone()));
        (1..4).for_each(|phone| dock.ask(phone, Intent::Rotate, 0));
        if step == 5 {
            dock.ask(ADMIN, remove_ana(), 0);
        }
        if step == 15 {
            assert!(!dock.view(ADMIN).unwrap().handles().contains("ana"), "not out within 1 s");
        }
        run_for(&mut dock.world, 100);
    }
    run_for(&mut dock.world, 10_000);
    assert_eq!(dock.view(MEMBER).unwrap().member_count(), 4 + count);
    // The admin is a stranger to them, and the storm uses up what a request may download.
    (5..5 + count).for_each(|phone| accept_requests(&mut dock.world, phone));
    assert_eq!(dock.anas_place(), None);
}

/// Lead KL3. The nodes that wake must not attest a list from before the enrolment.
#[test]
fn a_phone_that_enrols_while_most_nodes_apply_nothing_reads_the_next_message() {
    for (seed, hang_ms) in (0..12).zip([300, 1000, 2500, 4000].into_iter().cycle()) {
        let mut dock = Dock::new(seed);
        let invitation = dock.invite(1, false);
        dock.ask(ADMIN, add_ana(), 3000);
        let (world, awake) = (&mut dock.world, seed as usize % 3);
        for server in (0..3).filter(|it| *it != awake) {
            world.hang(server, crate::world::Thread::Node, ms(hang_ms));
        }
        let phone = world.enrol(invitation);
        while !crate::users::is_stocked(world, phone) {
            run_for(world, 1);
        }
        assert!(say(world, MEMBER, dock.group, "at once", 30_000), "seed {seed}");
        assert_eq!(read(world, phone), ["at once"], "seed {seed}");
    }
}
