//! `hawser-load run --peer nats`.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use hawser_checker::{Observations, Report};
use hawser_workload::{ActionKind, GroupId, Part, Plan, Time};

use super::servers::Servers;
use super::streams;
use crate::conductor::Conductor;
use crate::cue::{Casting, Cue};
use crate::performance;
use crate::progress::Phase;
use crate::run::{LEAD_IN, Options};
use crate::script::Zero;

pub(crate) fn run(options: &Options) -> anyhow::Result<Report> {
    let script = options.script.without_key_churn();
    let plan = script.plan()?;
    anyhow::ensure!(plan.workload().cluster.edges == [0; 3], "a peer has no cluster.edges");
    anyhow::ensure!(plan.workload().population.push == 0.0, "a peer cannot play population.push");
    anyhow::ensure!(
        plan.workload().days == 0,
        "only `run` on Hawser's own relays can accelerate time"
    );
    refuse_what_cannot_be_played(&plan)?;
    eprintln!("NATS has no keys: nothing is encrypted, and nobody joins, leaves or rotates.");
    fs::create_dir_all(&options.out).with_context(|| options.out.display().to_string())?;
    let out = options.out.canonicalize()?;
    for stale in ["report.json", "report.html"] {
        let _ = fs::remove_file(out.join(stale));
    }
    let home = out.join("relays");
    let mut servers = Servers::start(&plan, &options.stage, &home, options.peer_streams)?;
    streams::create(&servers.site)?;

    let cores = options.client_cores.clone().unwrap_or_default();
    let name = format!("{} through NATS JetStream, without keys", script.name());
    let casting = Casting {
        script,
        part: (0, 1),
        federation: home,
        addresses: Vec::new(),
        run_id: 0,
        out: out.clone(),
        cores: cores.count(),
        clock_behind: Duration::ZERO,
        add_distance: true,
        poison: None,
        assault: None,
        shift: None,
        deadline: None,
        stand_in: false,
    };
    let mut conductor = Conductor::start_as("peer-crowd", &plan, &casting, &cores)?;
    performance::settle(&mut conductor)?;

    servers.start_delays();
    let zero = Zero(Instant::now() + LEAD_IN + Time::ZERO.since(plan.start()));
    conductor.cue(&Cue::Play(zero.0.into()))?;
    performance::watch("Warming up", zero, Time::ZERO, || {});
    let before = (servers.cpu(), conductor.usage().cpu);
    performance::watch("Measuring", zero, plan.end(), || {});
    let relay_cpu = servers.cpu().saturating_sub(before.0);
    let client_cpu = conductor.usage().cpu.saturating_sub(before.1);
    let ended = performance::drain(&mut conductor, &plan, zero, || {})?;
    conductor.cue(&Cue::Stop { ended: ended.into() })?;
    let relay = servers.usage(relay_cpu)?;
    drop(servers);

    let _phase = Phase::begin("Checking");
    let observed = conductor.finish()?.observations(name, client_cpu);
    let independent_devices = plan.devices().len() as u64;
    let observations = Observations { relay, keyless: true, independent_devices, ..observed };
    let report = Report::new(&hawser_checker::check(&out, &plan, Part::WHOLE, observations)?);
    report.write(&out)?;
    Ok(report)
}

fn refuse_what_cannot_be_played(plan: &Plan) -> anyhow::Result<()> {
    let [first, second, third] = plan.workload().cluster.nodes;
    let mut groups = (0..plan.groups().len() as u32).map(GroupId);
    let features = [
        (!plan.faults().is_empty(), "faults"),
        (groups.any(|group| !plan.past(group).is_empty()), "groups with a past"),
        (!plan.requests().is_empty(), "joins, leaves, removals or rotations"),
        (plan.actions(Part::WHOLE).any(|action| action.kind == ActionKind::Stall), "stalls"),
        (!plan.workload().links.is_empty(), "poor links"),
        (first != second || first != third, "regions with unequal numbers of nodes"),
    ];
    let refused: Vec<_> = features.iter().filter(|(has, _)| *has).map(|(_, what)| *what).collect();
    if !refused.is_empty() {
        bail!("--peer nats cannot play this workload, which has {}", refused.join("; and "));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use hawser_workload::Workload;

    use super::*;

    #[test]
    fn what_nats_cannot_play_is_refused_by_name() {
        let refusal = |extra: &str| {
            let base = "seed = 1\nduration_s = 5\npopulation = { devices = 99, groups = 3 }";
            let workload = Workload::parse(&format!("{base}\ntraffic.rate = 9\n{extra}"), &[]);
            let outcome = refuse_what_cannot_be_played(&Plan::new(workload.unwrap()));
            outcome.err().map(|error| error.to_string())
        };
        assert_eq!(refusal(""), None);
        for (extra, name) in [
            ("fault = [{ at_s = 1, kind = 'kill', target = 'any' }]", "faults"),
            ("group = [{ name = 'old', size = 5, past_messages = 3 }]", "past"),
            ("event = [{ at_s = 1, kind = 'rotate', count = 1 }]", "rotations"),
            ("event = [{ at_s = 1, kind = 'stall', count = 1, for_s = 1 }]", "stalls"),
            ("cluster.nodes = [3, 2, 2]", "unequal"),
        ] {
            assert!(refusal(extra).is_some_and(|why| why.contains(name)), "{extra}");
        }
    }
}
