//! From a file to a [`Workload`]: every key, its default and its range.

use std::path::Path;

use toml::{Table, Value};

use crate::action::ChangeKind;
use crate::error::Error;
use crate::ids::Region;
use crate::section::{Bounds, Section, count, number};
use crate::workload::{
    Churn, Cluster, EdgeTarget, EventEntry, EventKind, FaultEntry, FaultKind, NamedGroup,
    Population, Target, Traffic, Tree, Workload,
};
use crate::{link, overrides};

/// Three days, which is well within what a plaintext's stamp can hold.
const LONGEST_S: f64 = 259_200.0;
/// Clocks step 24 times a day, and nodes need about half a second to agree on each step.
const DAY_S_MIN: f64 = 12.0;
const SECONDS: Bounds = 0.0..=LONGEST_S;
const MILLISECONDS: Bounds = 0.0..=LONGEST_S * 1e3;
const SHARE: Bounds = 0.0..=1.0;
const SIGMA: Bounds = 0.0..=10.0;
const RATE: Bounds = 0.0..=1e8;
const MOST: u32 = 1_000_000_000;
/// The report's own spreads, which sit beside those of named groups.
const RESERVED: [&str; 5] = ["all", "upto_100", "upto_1000", "over_1000", "unnamed"];

const TOP: &str = "seed warmup_s duration_s days drain_s cluster population group link traffic churn night event fault";
const CLUSTER: &str = "nodes edges rtt_ms client_rtt_ms";
const POPULATION: &str = "devices groups size_median size_sigma size_max region_share locality device_sigma online push unwatched";
const GROUP: &str = "name size home locality rate tree past_epochs past_messages past_days";
const TRAFFIC: &str =
    "rate size_exponent group_sigma sender_sigma turn_mean turn_gap_ms bytes_median bytes_sigma";
const CHURN: &str = "join leave remove rotate online_s page_loads new_days names stores";
const EVENT: &str = "at_s over_s kind count group region batch epochs for_s times every_s";
const FAULT: &str = "at_s kind target for_s mid_commit age_s one_way sync_ms factor times every_s";

impl Workload {
    /// Reads a file. See [`Workload::parse`].
    pub fn load(path: &Path, settings: &[String]) -> Result<Self, Error> {
        let text = std::fs::read_to_string(path)
            .map_err(|source| Error::Read { path: path.into(), source })?;
        Self::parse(&text, settings)
    }

    /// Parses a workload, after applying each of `settings`: `traffic.rate=8000`,
    /// `group.hall.size=500`, `event.0.count=3`, `cluster.nodes=[1,1,1]`.
    pub fn parse(text: &str, settings: &[String]) -> Result<Self, Error> {
        let mut file: Table = text.parse()?;
        for setting in settings {
            overrides::apply(&mut file, setting)?;
        }
        let mut top = Section::new(String::new(), file, TOP)?;
        let mut workload = Self {
            seed: top.value("seed", None, "an integer", Value::as_integer)? as u64,
            warmup_s: top.number("warmup_s", Some(0.0), SECONDS)?,
            duration_s: top.number("duration_s", None, SECONDS)?,
            days: top.value("days", Some(0), "a count", count)?,
            drain_s: top.number("drain_s", Some(120.0), SECONDS)?,
            scale: 1.0,
            cluster: cluster(top.table("cluster", CLUSTER)?)?,
            population: population(top.table("population", POPULATION)?)?,
            traffic: traffic(top.table("traffic", TRAFFIC)?)?,
            churn: churn(top.table("churn", CHURN)?)?,
            groups: Vec::new(),
            links: Vec::new(),
            night: None,
            events: Vec::new(),
            faults: Vec::new(),
        };
        for section in top.tables("group", GROUP)? {
            workload.groups.push(group(section, &workload)?);
        }
        for section in top.tables("link", link::KEYS)? {
            workload.links.push(link::parse(section, &workload.links)?);
        }
        workload.night = crate::night::parse(top.table("night", crate::night::KEYS)?, &workload)?;
        for section in top.tables("event", EVENT)? {
            workload.events.push(event(section, &workload)?);
        }
        for section in top.tables("fault", FAULT)? {
            workload.faults.push(fault(section, &workload)?);
        }
        let unhurried = workload.duration_s >= DAY_S_MIN * f64::from(workload.days);
        top.ensure(unhurried, "days", "at most one for every 12 s of duration_s")?;
        let has_past = workload.groups.iter().any(|group| group.past_days > 0.0);
        top.ensure(workload.days == 0 || !has_past, "days", "0 if any group has past_days")?;
        Ok(workload)
    }

    fn named(&self, name: &str) -> Option<usize> {
        self.groups.iter().position(|group| group.name == name)
    }
}

fn cluster(mut s: Section) -> Result<Cluster, Error> {
    let mut counts = |key, default| {
        s.triple(key, [default; 3], "three counts of at most 1000", |value| {
            count(value).filter(|&nodes| nodes <= 1000)
        })
    };
    let (nodes, edges) = (counts("nodes", 3)?, counts("edges", 0)?);
    s.ensure(nodes != [0; 3], "nodes", "at least one node in all")?;
    Ok(Cluster {
        nodes,
        edges,
        rtt_ms: s.triple("rtt_ms", [70.0, 80.0, 150.0], "three round trips", |value| {
            number(value, &MILLISECONDS)
        })?,
        client_rtt_ms: s.number("client_rtt_ms", Some(0.0), MILLISECONDS)?,
    })
}

fn population(mut s: Section) -> Result<Population, Error> {
    let expected = "three shares that add up to 1";
    let region_share =
        s.triple("region_share", [0.4, 0.35, 0.25], expected, |value| number(value, &SHARE))?;
    // Thirds cannot be written exactly.
    s.ensure((region_share.iter().sum::<f64>() - 1.0).abs() < 0.025, "region_share", expected)?;
    Ok(Population {
        devices: s.count("devices", None, 2..=MOST)?,
        groups: s.count("groups", None, 0..=MOST)?,
        size_median: s.number("size_median", Some(40.0), 1.0..=1e9)?,
        size_sigma: s.number("size_sigma", Some(1.35), SIGMA)?,
        size_max: s.count("size_max", Some(4000), 3..=MOST)?,
        region_share,
        locality: s.number("locality", Some(0.9), SHARE)?,
        device_sigma: s.number("device_sigma", Some(1.0), SIGMA)?,
        online: s.number("online", Some(0.4), SHARE)?,
        push: s.number("push", Some(0.0), SHARE)?,
        unwatched: s.number("unwatched", Some(0.0), SHARE)?,
    })
}

fn traffic(mut s: Section) -> Result<Traffic, Error> {
    Ok(Traffic {
        rate: s.number("rate", None, RATE)?,
        size_exponent: s.number("size_exponent", Some(-0.25), -10.0..=10.0)?,
        group_sigma: s.number("group_sigma", Some(1.0), SIGMA)?,
        sender_sigma: s.number("sender_sigma", Some(1.0), SIGMA)?,
        turn_mean: s.number("turn_mean", Some(1.0), 1.0..=1e6)?,
        turn_gap_ms: s.number("turn_gap_ms", Some(500.0), MILLISECONDS)?,
        bytes_median: s.number("bytes_median", Some(60.0), 1.0..=1e9)?,
        bytes_sigma: s.number("bytes_sigma", Some(1.2), SIGMA)?,
    })
}

fn churn(mut s: Section) -> Result<Churn, Error> {
    let mut rates = [0.0; 4];
    for (rate, kind) in rates.iter_mut().zip(ChangeKind::ALL) {
        *rate = s.number(kind.name(), Some(0.0), RATE)?;
    }
    let online_s = s.number("online_s", Some(0.0), 0.0..=1e9)?;
    // Phones that come and go stand for real ones, and so have their habits.
    let usual = |value| Some(if online_s > 0.0 { value } else { 0.0 });
    Ok(Churn {
        rates,
        online_s,
        page_loads: s.number("page_loads", usual(5.0), RATE)?,
        new_days: s.number("new_days", usual(1.0), RATE)?,
        names: s.number("names", usual(0.005), SHARE)?,
        stores: s.value("stores", Some(online_s > 0.0), "true or false", Value::as_bool)?,
    })
}

fn region(value: &Value) -> Option<Region> {
    count(value).filter(|&region| region < 3).map(|region| Region(region as u8))
}

fn group(mut s: Section, workload: &Workload) -> Result<NamedGroup, Error> {
    let expected = format!("a new name, and none of {}", RESERVED.join(", "));
    let unused = |name: &&str| workload.named(name).is_none() && !RESERVED.contains(name);
    let trees = [("full", Tree::Full), ("fresh", Tree::Fresh)];
    Ok(NamedGroup {
        name: s.value("name", None, &expected, |v| v.as_str().filter(unused).map(String::from))?,
        size: s.count("size", None, 2..=workload.population.devices)?,
        home: s.value("home", Some(Region(0)), "0, 1 or 2", region)?,
        locality: s.number("locality", Some(workload.population.locality), SHARE)?,
        rate: s.number("rate", Some(0.0), RATE)?,
        tree: s.choice("tree", Some(Tree::Full), &trees)?,
        past_epochs: s.count("past_epochs", Some(0), 0..=MOST)?,
        past_messages: s.count("past_messages", Some(0), 0..=MOST)?,
        past_days: s.number("past_days", Some(0.0), 0.0..=3650.0)?,
    })
}

fn group_name(s: &mut Section, key: &str, workload: &Workload) -> Result<Option<usize>, Error> {
    s.optional(key, "the name of a [[group]]", |value| workload.named(value.as_str()?))
}

fn event(mut s: Section, workload: &Workload) -> Result<EventEntry, Error> {
    let mut kinds = vec![("send", EventKind::Send)];
    kinds.extend(ChangeKind::ALL.map(|kind| (kind.name(), EventKind::Change(kind))));
    kinds.extend([("return", EventKind::Return), ("drop", EventKind::Drop)]);
    kinds.push(("stall", EventKind::Stall));
    let event = EventEntry {
        at_s: s.number("at_s", None, 0.0 - workload.warmup_s..=LONGEST_S)?,
        over_s: s.number("over_s", Some(0.0), SECONDS)?,
        kind: s.choice("kind", None, &kinds)?,
        count: s.count("count", None, 0..=MOST)?,
        group: group_name(&mut s, "group", workload)?,
        region: s.optional("region", "0, 1 or 2", region)?,
        batch: s.count("batch", Some(1), 1..=MOST)?,
        epochs: s.count("epochs", Some(0), 0..=MOST)?,
        for_s: s.number("for_s", Some(0.0), 0.0..=1e9)?,
        times: s.count("times", Some(1), 0..=1_000_000)?,
        every_s: s.number("every_s", Some(0.0), SECONDS)?,
    };
    let EventEntry { kind, group, .. } = event;
    let holds = matches!(kind, EventKind::Drop | EventKind::Stall);
    let returns = kind == EventKind::Return;
    let batches = matches!(kind, EventKind::Change(ChangeKind::Join | ChangeKind::Remove));
    let past = group.filter(|_| returns).map_or(0, |named| workload.groups[named].past_epochs);
    let region_fits = event.region.is_none() || holds || returns;
    let batch_fits = event.batch == 1 || (batches && group.is_some());
    s.ensure(region_fits, "region", "absent, except in return, drop and stall")?;
    s.ensure(batch_fits, "batch", "1, except in a join or remove with a group")?;
    s.ensure(event.epochs <= past, "epochs", "at most the past_epochs of a return's group")?;
    s.ensure(event.for_s == 0.0 || holds, "for_s", "0, except in drop and stall")?;
    Ok(event)
}

fn fault(mut s: Section, workload: &Workload) -> Result<FaultEntry, Error> {
    let region = |text: &str| text.parse().ok().filter(|&r| r < 3).map(Region);
    let target = |value: &Value| match value.as_str()? {
        "any" => Some(Target::Any),
        "minority" => Some(Target::Minority),
        "all" => Some(Target::All),
        "edge" => Some(Target::Edges(EdgeTarget::Any)),
        "edges" => Some(Target::Edges(EdgeTarget::All)),
        text => match text.split_once(':')? {
            ("region", r) => region(r).map(Target::Region),
            ("edges", r) => region(r).map(EdgeTarget::Region).map(Target::Edges),
            ("orderer", name) => workload.named(name).map(Target::Orderer),
            _ => None,
        },
    };
    let targets = "any, minority, all, edge, edges, region:R or edges:R for R of 0, 1 or 2, \
        or orderer:NAME for a [[group]]";
    let sync_ms = s.optional("sync_ms", "from 1 to 60000", |it| number(it, &(1.0..=60_000.0)))?;
    let factor = s.optional("factor", "from 1 to 100", |it| number(it, &(1.0..=100.0)))?;
    let fault = FaultEntry {
        at_s: s.number("at_s", None, 0.0 - workload.warmup_s..=LONGEST_S)?,
        kind: s.choice("kind", None, &FaultKind::ALL.map(|kind| (kind.name(), kind)))?,
        target: s.value("target", None, targets, target)?,
        for_s: s.optional("for_s", "a number of seconds", |value| number(value, &(0.0..=1e9)))?,
        mid_commit: group_name(&mut s, "mid_commit", workload)?,
        age_s: s.number("age_s", Some(0.0), 0.0..=1e9)?,
        one_way: s.value("one_way", Some(false), "true or false", Value::as_bool)?,
        sync_ms: sync_ms.unwrap_or(1000.0),
        factor: factor.unwrap_or(2.0),
        times: s.count("times", Some(1), 0..=1_000_000)?,
        every_s: s.number("every_s", Some(0.0), SECONDS)?,
    };
    let FaultEntry { kind, age_s, one_way, .. } = fault;
    s.ensure(age_s == 0.0 || kind == FaultKind::Restore, "age_s", "0, except in restore")?;
    s.ensure(!one_way || kind == FaultKind::Partition, "one_way", "false, except in partition")?;
    let spares_edges = !matches!(fault.target, Target::Edges(_));
    let has_edges = workload.cluster.edges != [0; 3];
    s.ensure(spares_edges || has_edges, "target", "of nodes, as cluster.edges has none")?;
    let suits_edges = matches!(
        kind,
        FaultKind::Kill | FaultKind::PowerLoss | FaultKind::Pause | FaultKind::Partition
    );
    s.ensure(
        spares_edges || suits_edges,
        "kind",
        "kill, power_loss, pause or partition, for edges",
    )?;
    let is_disk = kind == FaultKind::SlowDisk;
    s.ensure(sync_ms.is_none() || is_disk, "sync_ms", "absent, except in slow_disk")?;
    let expected = "absent, except in slow_processor and slow_network";
    s.ensure(factor.is_none() || kind.only_slows() && !is_disk, "factor", expected)?;
    Ok(fault)
}
