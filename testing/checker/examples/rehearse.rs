//! Checks the record that a perfect messenger would leave, and prints what each step costs. The
//! report shows the model's invented waits, and says nothing of Hawser.
//!
//! `cargo run --release -p hawser-checker --example rehearse -- workloads/harbor-day.toml DIR [KEY=VALUE]...`

#[path = "../tests/checker/model.rs"]
mod model;

use std::path::Path;
use std::time::{Duration, Instant};

use hawser_checker::{Observations, Record, Report, Search, Struck, check, history};
use hawser_workload::{DeviceId, Part, Plan, Time, Workload};

fn timed<T>(step: &str, work: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let result = work();
    eprintln!("{step}: {:.2?}", started.elapsed());
    result
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [file, dir, settings @ ..] = &arguments[..] else {
        return Err("usage: rehearse WORKLOAD.toml DIR [KEY=VALUE]...".into());
    };
    let (plan, dir) = (Plan::new(Workload::load(file.as_ref(), settings)?), Path::new(dir));
    let faults = plan.faults().iter().map(|fault| {
        let until = fault.lasts.map(|lasts| fault.at + lasts);
        Struck {
            at: fault.at,
            until,
            kind: fault.kind,
            edges: Vec::new(),
            nodes: vec!["model".into()],
        }
    });
    let excess = |at: Time, device: DeviceId| {
        let luck = (at.0.unsigned_abs() / 1000 + u64::from(device.0) * 7919) % 997;
        let struck = plan.faults().iter().rfind(|fault| fault.at <= at);
        let stall = struck.map(|fault| (fault.at + Duration::from_secs(2)).since(at));
        Duration::from_micros(2000 + 200_000 / (luck + 1)) + stall.unwrap_or_default()
    };
    let lines = model::play(&plan, &excess);
    eprintln!("{} events", lines.len());

    let part = Part { index: 0, count: 1000 };
    model::write(&dir.join("part"), &plan, part, 1, &lines, plan.limit());
    check(&dir.join("part"), &plan, part, Observations::default())?
        .save(&dir.join("part/summary"))?;

    Record::clear(dir)?;
    timed("recording, on one core", || {
        model::write(dir, &plan, Part::WHOLE, 32, &lines, plan.limit())
    });
    drop(lines);
    let search = Search::new(plan.mark(), (0..200_000).map(|secret| model::digest(secret).0));
    let observations = Observations {
        name: format!("a model of {file}"),
        faults: faults.collect(),
        searched: Some(timed("searching the record", || search.run(&[dir.join("record")]))?),
        ..Observations::default()
    };
    let summary = timed("checking", || check(dir, &plan, Part::WHOLE, observations))?;
    timed("history", || history(dir, std::io::sink()))?;
    summary.save(&dir.join("summary"))?;
    let report = Report::new(&summary);
    report.write(dir)?;
    println!("{report}");
    Ok(())
}
