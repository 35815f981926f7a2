//! `[night]`.

use hawser_workload::{ActionKind, Arrival, DeviceId, GroupId, Part, PastKind, Plan};

use crate::load;

#[test]
fn each_sleeper_misses_the_whole_night_and_returns_once_on_its_link_to_reply() {
    let settings = ["night.crews=4", "night.missed=[50,150]", "night.epoch_messages=50"];
    let workload = load("worst-morning", &settings).unwrap().scaled(1000.0).unwrap();
    let plan = Plan::new(workload.clone());
    let wakings = Vec::from_iter((0..2000).filter_map(|it| workload.waking(DeviceId(it))));
    assert_eq!(wakings.len(), 45);
    let actions = Vec::from_iter(plan.actions(Part { index: 0, count: 1 }));
    for waking in wakings {
        let first = plan.sessions(waking.device)[0];
        assert_eq!((first.from, first.arrival), (waking.at, Arrival::Return));
        assert_eq!(workload.link_of(waking.device), Some(0));
        let own = actions.iter().filter(|it| (it.device, it.at) == (waking.device, waking.at));
        let reply = ActionKind::Send { group: waking.group, n: 1 };
        assert_eq!(Vec::from_iter(own.map(|it| it.kind)), [ActionKind::Connect, reply]);
        for (group, missed) in [(waking.group, 50), (GroupId(waking.group.0 + 1), 150)] {
            let past = plan.past(group);
            assert!(
                matches!(&past[0].kind, PastKind::KeepBack(all) if all.contains(&waking.device))
            );
            let sends = past.iter().filter(|it| matches!(it.kind, PastKind::Send { .. }));
            assert_eq!((sends.count(), past.len()), (missed, 1 + missed + missed / 50));
        }
    }
}

#[test]
fn a_night_that_does_not_fit_is_refused() {
    for (setting, key) in [
        ("night.crews=20000", "night.crews"),
        ("night.devices=2000000", "night.devices"),
        ("night.over_s=179", "night.over_s"),
        ("night.missed=[]", "night.missed"),
    ] {
        let error = load("worst-morning", &[setting]).unwrap_err().to_string();
        assert!(error.contains(key), "{error}");
    }
}
