//! Prints the size of a workload's plan, and what it costs to draw.
//!
//! `cargo run --release -p hawser-workload --example plan -- workloads/peak.toml 0/1000 [KEY=VALUE]...`

use std::time::Instant;

use hawser_workload::{ActionKind, Error, Part, Plan, Workload};

fn main() -> Result<(), Error> {
    let mut arguments = std::env::args().skip(1);
    let file = arguments.next().unwrap_or_else(|| "workloads/harbor-day.toml".into());
    let part = arguments.next().map_or(Ok(Part::WHOLE), |part| part.parse())?;
    let workload = Workload::load(file.as_ref(), &arguments.collect::<Vec<_>>())?;

    let started = Instant::now();
    let plan = Plan::new(workload);
    let seats: usize = plan.groups().iter().map(|group| group.founders.len()).sum();
    let (requests, skipped) = (plan.requests().len(), plan.skipped());
    println!("{seats} seats, {requests} requests, {skipped} skipped: {:.2?}", started.elapsed());

    let started = Instant::now();
    let sends = plan.actions(part).filter(|a| matches!(a.kind, ActionKind::Send { .. })).count();
    println!("{sends} sends in part {part}: {:.2?}", started.elapsed());
    Ok(())
}
