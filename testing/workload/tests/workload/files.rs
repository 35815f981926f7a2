//! Reading, overriding and scaling.

use std::path::Path;
use std::time::Duration;

use hawser_workload::{FaultKind, Region, Workload};

use crate::load;

#[test]
fn every_shipped_workload_parses() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let files = [folder.join("machines"), folder].into_iter().flat_map(|it| it.read_dir().unwrap());
    let paths = files.map(|it| it.unwrap().path());
    let workloads =
        Vec::from_iter(paths.filter(|it| it.extension().is_some_and(|it| it == "toml")));
    assert!(workloads.len() > 20);
    for path in workloads {
        Workload::load(&path, &[]).unwrap_or_else(|error| panic!("{}: {error}", path.display()));
    }
}

#[test]
fn absent_keys_take_their_defaults() {
    let least =
        "seed = 1\nduration_s = 1\ntraffic.rate = 1\npopulation = { devices = 9, groups = 1 }
        group = [{ name = 'a', size = 2 }]";
    let spelt_out = "warmup_s=0 drain_s=120 cluster.nodes=[3,3,3] cluster.rtt_ms=[70,80,150]
        cluster.client_rtt_ms=0 population.size_median=40 population.size_sigma=1.35
        population.size_max=4000 population.region_share=[0.4,0.35,0.25] population.locality=0.9
        population.device_sigma=1 population.online=0.4 group.a.home=0 group.a.locality=0.9
        group.a.rate=0 group.a.tree=full group.a.past_epochs=0 group.a.past_messages=0
        group.a.past_days=0 traffic.size_exponent=-0.25 traffic.group_sigma=1 traffic.turn_mean=1
        traffic.sender_sigma=1 traffic.turn_gap_ms=500 traffic.bytes_median=60
        traffic.bytes_sigma=1.2 churn.join=0 churn.leave=0 churn.remove=0 churn.rotate=0
        churn.online_s=0";
    let settings: Vec<String> = spelt_out.split_whitespace().map(String::from).collect();
    assert_eq!(Workload::parse(least, &[]).unwrap(), Workload::parse(least, &settings).unwrap());
    let error = Workload::parse(&least.replace("traffic.rate = 1", ""), &[]).unwrap_err();
    assert_eq!(error.to_string(), "missing key `traffic.rate`");
}

#[test]
fn an_error_names_its_key() {
    let mistakes = "sede=1 seed=x duration_s=-1 duration_s=nan cluster.nodes=[1,1] \
        cluster.nodes=[0,0,0] population.online=1.5 population.region_share=[1,1,1] \
        population.devices=2.5 traffic.rat=1 traffic.turn_mean=0.5 churn.join=-1 group.0.size=201 \
        group.0.name=all group.0.home=3 group.0.tree=oak group.7.size=3 event.0.kind=dance \
        event.0.group=attic event.0.batch=2 event.0.region=1 event.0.for_s=1 event.2.epochs=11 \
        event.0.at_s=-2 fault.0.target=region:3 fault.0.target=orderer:attic fault.0.one_way=true \
        fault.0.target=edges cluster.edges=[1] fault.0.age_s=1 fault.0.sync_ms=20 fault.0.factor=2 fault.0.mid_commit=attic";
    for mistake in mistakes.split_whitespace() {
        let error = load("smoke", &[mistake]).unwrap_err().to_string();
        let key = mistake.split('=').next().unwrap();
        assert!(error.contains(&format!("`{key}`")), "{mistake}: {error}");
    }
}

#[test]
fn a_setting_reaches_tables_lists_and_named_groups() {
    let settings =
        ["traffic.rate=8000", "group.hall.size=9", "fault[0].kind=wipe", "cluster.nodes.2=5"];
    let workload = load("smoke", &settings).unwrap();
    assert_eq!(workload.traffic.rate, 8000.0);
    assert_eq!(workload.groups[0].size, 9);
    assert_eq!(workload.faults[0].kind, FaultKind::Wipe);
    assert_eq!(workload.cluster.nodes, [1, 1, 5]);
}

#[test]
fn peak_scaled_by_forty_is_harbor_day() {
    let (peak, day) = (load("peak", &[]).unwrap(), load("harbor-day", &[]).unwrap());
    let scaled = peak.scaled(40.0).unwrap();
    assert_eq!(scaled.cluster, day.cluster);
    assert_eq!(scaled.population, day.population);
    assert_eq!(scaled.traffic, day.traffic);
    assert_eq!(scaled.groups, day.groups);
    assert_eq!(scaled.events, day.events);
}

#[test]
fn a_capped_group_shrinks_its_events_with_it() {
    let storm = load("storm", &[]).unwrap().scaled(10.0).unwrap();
    assert_eq!((storm.groups[0].size, storm.population.size_max), (500, 500));
    assert_eq!((storm.events[0].count, storm.events[1].count), (19, 1));
}

#[test]
fn the_floor_is_travel_plus_the_nearest_other_region() {
    let cluster = load("harbor-day", &[]).unwrap().cluster;
    let floor = |s, h, r| cluster.floor(Region(s), Region(h), Region(r));
    assert_eq!(floor(0, 0, 0), Duration::from_millis(40 + 70));
    assert_eq!(floor(1, 2, 0), Duration::from_millis(40 + 75 + 80 + 40));
}

#[test]
fn the_workloads_of_the_peak_parse() {
    for (name, nodes) in
        [("peak-short", 40), ("peak-loss", 40), ("peak-slice", 3), ("replication", 40)]
    {
        assert_eq!(load(name, &[]).unwrap().cluster.nodes.iter().sum::<u32>(), nodes, "{name}");
    }
}
