//! What a plan draws.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use hawser_workload::{
    Action, ActionKind, Arrival, Change, ChangeKind, DeviceId, GroupId, Part, PastKind, Plan,
    Request, Seat, Stamp, Time,
};

use crate::load;

fn plan(name: &str, settings: &[&str]) -> Plan {
    Plan::new(load(name, settings).unwrap())
}

fn near(measured: usize, expected: f64, tolerance: f64) {
    assert!((measured as f64 / expected - 1.0).abs() < tolerance, "{measured}, not {expected}");
}

/// Plays a plan naively, and asserts that each step is one that the format allows.
fn replay(plan: &Plan) {
    let mut members: Vec<HashSet<DeviceId>> =
        plan.groups().iter().map(|group| group.founders.iter().copied().collect()).collect();
    let mut online: Vec<bool> = plan.devices().iter().map(|device| device.online).collect();
    let mut sent = HashMap::new();
    let mut count = |sender, group, n| {
        assert_eq!(sent.insert((sender, group), n).unwrap_or(0) + 1, n);
    };
    let apply = |request: &Request, seats: &mut HashSet<DeviceId>| {
        assert!(seats.contains(&request.asker));
        match &request.change {
            Change::Join(devices) => assert!(devices.iter().all(|&d| seats.insert(d))),
            Change::Remove(devices) => {
                assert!(devices.iter().all(|d| *d != request.asker && seats.remove(d)));
            }
            Change::Leave => assert!(seats.remove(&request.asker)),
            Change::Rotate => {}
        }
        assert!(seats.len() >= 2);
    };
    for (group, seats) in (0..).map(GroupId).zip(&mut members) {
        assert_eq!(seats.len(), plan.groups()[group.index()].founders.len());
        for step in plan.past(group) {
            match &step.kind {
                PastKind::Send { sender, n } => count(*sender, group, *n),
                PastKind::Ask(id) => apply(plan.request(*id), seats),
                PastKind::KeepBack(devices) => assert!(devices.iter().all(|d| !online[d.index()])),
            }
        }
    }
    let mut now = plan.start();
    for Action { at, device, kind } in plan.actions(Part::WHOLE) {
        assert!(at >= now);
        now = at;
        let arrives = matches!(kind, ActionKind::Connect | ActionKind::Resume);
        assert_eq!(online[device.index()], !arrives, "{kind:?} at {at}");
        assert!(at <= plan.end() || arrives);
        match kind {
            ActionKind::Send { group, n } => {
                assert!(members[group.index()].contains(&device));
                assert!(plan.seated(device, group, at, at) && plan.online(device, at, at));
                count(device, group, n);
            }
            ActionKind::Ask(id) => {
                let request = plan.request(id);
                apply(request, &mut members[request.group.index()]);
            }
            _ => online[device.index()] = arrives,
        }
    }
    assert!(online.iter().all(|&online| online));
    assert!(now.as_secs() <= plan.end().as_secs() + plan.workload().drain_s / 10.0 + 1e-5);
}

#[test]
fn every_step_of_every_plan_is_allowed() {
    for name in ["smoke", "catch-up", "decay", "failover", "minority", "storm", "harbor-day"] {
        replay(&plan(name, &[]));
    }
}

#[test]
fn extreme_workloads_still_make_sound_plans() {
    let extremes = [
        "population.online=0",
        "population.online=1 churn.online_s=0.5",
        "population.groups=0",
        "population.devices=64 population.size_max=4000 population.size_sigma=3",
        "population.region_share=[0,1,0] population.device_sigma=10 traffic.sender_sigma=10",
        "churn.join=0 churn.remove=90000 churn.leave=90000 group.0.past_epochs=200",
        "churn.join=90000 population.devices=70",
        "event.2.count=999 event.1.count=999 event.4.for_s=999 event.5.for_s=999",
        "duration_s=0 drain_s=0",
        "traffic.rate=0 group.0.rate=0 traffic.turn_gap_ms=0",
    ];
    for (seed, settings) in extremes.iter().enumerate() {
        let seed = format!("seed={seed}");
        replay(&plan("smoke", &settings.split(' ').chain([&*seed]).collect::<Vec<_>>()));
    }
}

#[test]
fn parts_share_out_exactly_the_whole() {
    let whole: Vec<Action> = plan("smoke", &[]).actions(Part::WHOLE).collect();
    for index in 0..7 {
        let (plan, part) = (plan("smoke", &[]), Part { index, count: 7 });
        let own = whole.iter().filter(|action| plan.devices_of(part).contains(&action.device.0));
        assert!(plan.actions(part).eq(own.copied()));
    }
    assert!(plan("smoke", &["seed=2"]).actions(Part::WHOLE).ne(whole));
}

#[test]
fn rates_sizes_and_shares_are_as_asked() {
    let plan = plan("harbor-day", &["churn.rotate=300"]);
    let sizes: Vec<usize> = plan.groups().iter().map(|group| group.founders.len()).collect();
    assert_eq!((sizes[0], sizes[750], sizes[1499], sizes[1500]), (3, 40, 3955, 8000));
    near(plan.devices().iter().filter(|device| device.region.0 == 2).count(), 12_500.0, 0.03);
    let hall = &plan.groups()[1501].founders;
    let at_home = hall.iter().filter(|device| plan.devices()[device.index()].region.0 == 1);
    near(at_home.count(), 3000.0 * (0.9 + 0.1 * 0.35), 0.02);
    let seated: HashSet<_> = plan.groups().iter().flat_map(|group| &group.founders).collect();
    assert_eq!(seated.len(), 50_000);

    let rotations = plan.requests().iter().filter(|r| r.change.kind() == ChangeKind::Rotate);
    near(rotations.count(), sizes.iter().sum::<usize>() as f64 * 300.0 * 70.0 / 86_400.0, 0.03);
    let online = (0..50_000).filter(|&d| plan.online(DeviceId(d), plan.end(), plan.end()));
    near(online.count(), 20_000.0, 0.03);
    let (mut lengths, mut dispatch, mut departures) = (Vec::new(), 0, 0);
    for Action { at, device, kind } in plan.actions(Part::WHOLE).filter(|a| a.at >= Time::ZERO) {
        departures += usize::from(kind == ActionKind::Disconnect);
        if let ActionKind::Send { group, n } = kind {
            lengths.push(plan.plaintext(device, group, Stamp { n, at }).len());
            dispatch += usize::from(group.0 == 1502);
        }
    }
    near(lengths.len(), 3799.0 * 60.0, 0.02);
    near(dispatch, 45.0 * 60.0, 0.1);
    near(departures, 20_000.0 * 60.0 / 120.0 + 400.0, 0.04);
    lengths.sort();
    assert_eq!((lengths[0], lengths[lengths.len() / 2]), (16, 60));
    near(lengths[lengths.len() * 841 / 1000], 60.0 * 1.2f64.exp(), 0.03);
}

#[test]
fn kept_back_devices_miss_their_epochs_and_return_on_time() {
    let plan = plan("catch-up", &["event.1.epochs=30"]);
    let past = plan.past(GroupId(401));
    let start = past.iter().position(|step| matches!(step.kind, PastKind::KeepBack(_))).unwrap();
    let asks = past[start..].iter().filter(|step| matches!(step.kind, PastKind::Ask(_)));
    assert_eq!((past.len(), asks.count()), (5101, 30));
    assert_eq!(past[0].age, Duration::from_secs(29 * 86_400));
    let PastKind::KeepBack(devices) = &past[start].kind else { unreachable!() };
    assert_eq!(devices.len(), 20);
    for &device in devices {
        let first = plan.sessions(device)[0];
        assert_eq!(first.arrival, Arrival::Return);
        assert!((15.0..=17.0).contains(&first.from.as_secs()));
        assert!(plan.seated(device, GroupId(401), Time::PAST, plan.start()));
    }
}

#[test]
fn the_last_batch_takes_the_remainder() {
    let plan = plan("decay", &["event.0.batch=300", "churn.remove=0"]);
    let batch = |request: &Request| match &request.change {
        Change::Remove(devices) => Some(devices.len()),
        _ => None,
    };
    let mut batches: Vec<usize> = plan.requests().iter().filter_map(batch).collect();
    batches.sort();
    assert_eq!(batches, [200, 300, 300, 300, 300, 300, 300]);
}

#[test]
fn a_drop_takes_its_devices_together_and_spreads_their_return() {
    let plan = plan("harbor-day", &["churn.online_s=0"]);
    let end = plan.end();
    let of = |kind| plan.actions(Part::WHOLE).filter(move |a| a.kind == kind && a.at < end);
    assert!(of(ActionKind::Disconnect).all(|action| action.at.as_secs() == 40.0));
    assert!(of(ActionKind::Connect).all(|action| (43.0..=48.0).contains(&action.at.as_secs())));
    let back: Vec<Action> = of(ActionKind::Connect).collect();
    assert_eq!(back.len(), 400);
    assert!(back.iter().all(|action| plan.devices()[action.device.index()].region.0 == 1));

    let Action { at, device, .. } = back[0];
    let group = (0..).map(GroupId).find(|&g| plan.seated(device, g, Time::PAST, at)).unwrap();
    let steady = |seconds| plan.steady(device, group, Time::from_secs(seconds));
    let back_s = at.as_secs();
    assert_eq!([34.9, 35.1, back_s + 4.9, back_s + 5.1].map(steady), [true, false, false, true]);
}

#[test]
fn a_plaintext_gives_back_its_stamp_and_bears_the_mark() {
    let plan = plan("smoke", &[]);
    let (sender, group) = (DeviceId(7), GroupId(3));
    for (n, at) in [(1, Time::PAST), (2, Time::from_secs(-0.5)), (16_000_000, Time::from_secs(9e4))]
    {
        let mut plaintext = plan.plaintext(sender, group, Stamp { n, at });
        assert_eq!(plan.stamp(sender, group, &plaintext), Some(Stamp { n, at }));
        assert_ne!(plan.stamp(DeviceId(8), group, &plaintext), Some(Stamp { n, at }));
        plaintext[9] ^= 1;
        assert_eq!(plan.stamp(sender, group, &plaintext), None);
    }
}

#[test]
fn faults_repeat_and_draw_their_victims() {
    let plan = plan("minority", &["fault.0.times=3", "fault.0.every_s=7"]);
    let times: Vec<f64> = plan.faults().iter().map(|fault| fault.at.as_secs()).collect();
    assert_eq!(times, [20.0, 27.0, 34.0]);
    let victims = |i: usize| plan.faults()[i].pick((0..40).collect(), 40);
    assert_eq!(victims(0).len(), 19);
    assert_ne!(victims(0), victims(1));
    assert!(plan.faults().iter().all(|f| f.mid_commit.unwrap().delay <= Duration::from_millis(95)));
}

#[test]
fn poor_links_have_their_shares_their_outages_and_their_floors() {
    let plan = plan("weak-signal", &[]);
    let class = |device| plan.workload().link_of(device);
    let on = |link| plan.devices_of(Part::WHOLE).map(DeviceId).filter(move |it| class(*it) == link);
    near(on(Some(0)).count(), 3500.0, 0.05);
    near(on(Some(1)).count(), 1120.0, 0.1);
    let mut outages = [0; 2];
    for action in plan.actions(Part::WHOLE).filter(|it| it.kind == ActionKind::Outage) {
        let link = class(action.device).unwrap();
        outages[link] += 1;
        let back = plan.sessions(action.device).iter().find(|it| it.from > action.at).unwrap();
        let lasted_s = back.from.since(action.at).as_secs_f64().round();
        assert_eq!(back.arrival, Arrival::Resume);
        assert!(lasted_s == [4.0, 8.0][link] || back.from > plan.end());
    }
    // Two fifths of the devices are online, for 205 s.
    near(outages[0], 1400.0 * 205.0 / 94.0, 0.1);
    near(outages[1], 448.0 * 205.0 / 53.0, 0.15);

    let region = |device: DeviceId| plan.devices()[device.index()].region;
    let [good, edge] = [None, Some(1)].map(|link| on(link).find(|it| region(*it).0 == 0).unwrap());
    let floor = |recipient| plan.floor(good, GroupId(0), recipient);
    assert_eq!(floor(edge) - floor(good), Duration::from_millis(180));
    assert!(load("weak-signal", &["link.edge.share=0.8"]).is_err());
}

#[test]
fn phones_that_come_and_go_have_habits_at_the_rates_of_a_steady_state() {
    let shares = |overrides: &[&str]| {
        let plan = plan("harbor-day", overrides);
        let (workload, device) = (plan.workload(), hawser_workload::DeviceId(0));
        let (named, group) = (&workload.groups[0], workload.group_id(0));
        let share = |happens: &dyn Fn(u64) -> bool| {
            (0..1_000_000).filter(|it| happens(*it)).count() as f64 / 1e6
        };
        let daily = named.rate * 86_400.0 / f64::from(named.size);
        [
            share(&|it| plan.preparation(device, group, it).is_new_page) * (5.0 + daily) / 5.0,
            share(&|it| plan.preparation(device, group, it).is_new_day) * (1.0 + daily),
            share(&|it| plan.looks_up_name(device, group, it)) / 0.005,
        ]
    };
    let usual = shares(&[]);
    assert!(usual.iter().all(|it| (0.9..1.1).contains(it)), "{usual:?}");
    assert_eq!(shares(&["churn.online_s=0"]), [0.0; 3]);
}

/// Lead KL1. Such a newcomer returns with all the other absent members, so a drain that is cut short ends without it.
#[test]
fn most_newcomers_to_the_storm_of_24_000_are_offline_until_its_drain() {
    let cut = "population.devices=24500 population.online=0.06 duration_s=35 event.0.times=1 event.1.times=1";
    let plan = plan("storm-24k", &Vec::from_iter(cut.split(' ')));
    let group = plan.groups().iter().position(|it| it.name.is_some()).unwrap();
    let seats = plan.seats(GroupId(group as u32)).iter();
    let (founders, newcomers): (Vec<&Seat>, Vec<_>) = seats.partition(|it| it.from == Time::PAST);
    let is_absent = |seat: &&&Seat| {
        plan.sessions(seat.device).iter().all(|it| it.until <= seat.from || it.from >= plan.end())
    };
    let absent = [&founders, &newcomers].map(|it| it.iter().filter(is_absent).count());
    assert!(absent[0] > 20_000 && 2 * absent[1] > newcomers.len(), "{absent:?}");
}
