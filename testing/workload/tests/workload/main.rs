//! `workloads/FORMAT.md`, rule by rule.

mod files;
mod nights;
mod plans;

use std::path::Path;

use hawser_workload::{Error, Workload};

fn load(name: &str, settings: &[&str]) -> Result<Workload, Error> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../workloads/{name}.toml"));
    Workload::load(&path, &settings.iter().map(|s| s.to_string()).collect::<Vec<_>>())
}
