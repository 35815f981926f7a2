//! A reseat removes and adds every member, which no queued request may take for a change of its own.

use hawser_device::{Intent, Outcome, PolicyEdit, Status};
use hawser_protocol::wire::Policy;

use crate::reseats::{poison, reseaters};
use crate::world::{World, account};

#[test]
fn requests_that_meet_a_reseat_are_carried_out_and_members_of_any_seniority_agree() {
    let mut reseated = 0;
    let seeds = std::env::var("HAWSER_SEEDS").map_or(60, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let mut world = World::new(seed);
        let group =
            world.form_group(3, Policy { admins: vec![account("p0")], ..Policy::default() });
        let [removed, leaver, junior, new] = ["p3", "p4", "p5", "p6"].map(|it| world.enrol(it));
        world.settle();
        for phone in [removed, leaver, junior] {
            world.grant(0, group, Intent::Add(vec![world.id(phone)]));
        }
        world.run(60_000);
        let away = Vec::from_iter([0, leaver, junior].into_iter().filter(|_| world.below(3) == 0));
        away.iter().for_each(|phone| world.go_offline(*phone));
        poison(&mut world, group);
        let step = |world: &mut World| {
            let (span_ms, fate) = (world.below(400) as u64, world.below(8));
            world.run(span_ms);
            match fate {
                0 => world.crash(0),
                1 => world.restore(0, world.phones[0].disk.clone()),
                2 => world.relay.fail_over(),
                _ => {}
            }
        };
        step(&mut world);
        let removal = world.request_change(0, group, Intent::RemovePeople(vec!["p3".into()]));
        world.send(0, group, "before");
        step(&mut world);
        let addition = world.request_change(0, group, Intent::AddPeople(vec!["p6".into()]));
        world.send(0, group, "after");
        step(&mut world);
        let edit = PolicyEdit { promote: vec!["p5".into()], ..PolicyEdit::default() };
        let promotion = world.request_change(0, group, Intent::EditPolicy(edit));
        let leave = world.request_change(leaver, group, Intent::Leave);
        step(&mut world);
        world.run(5000);
        away.iter().for_each(|phone| world.go_online(*phone));
        world.run(120_000);

        for (phone, intent) in [(0, removal), (0, addition), (0, promotion), (leaver, leave)] {
            let outcome = world.phones[phone].outcome(group, intent);
            assert!(matches!(outcome, Some(Outcome::Done { .. })), "{seed}: {intent}: {outcome:?}");
        }
        let heard = [removed, new, 2, junior].map(|phone| world.phones[phone].heard(group));
        let both = vec!["before", "after"];
        assert_eq!(heard, [vec![], vec!["after"], both.clone(), both], "{seed}");
        for view in [1, 2, junior, new].map(|phone| world.view(phone, group)) {
            assert_eq!((view.status(), view.member_count()), (Status::Member, 5), "{seed}");
            assert_eq!(view.agreement(), world.view(0, group).agreement(), "{seed}");
            assert_eq!(view.admins(), ["p0", "p5"], "{seed}");
        }
        reseated += u64::from(!reseaters(&world, group).is_empty());
    }
    assert!(reseated > seeds / 4, "{reseated}");
}
