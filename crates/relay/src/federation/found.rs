//! Making a new federation's directory.

use std::path::{Path, PathBuf};
use std::{fs, io};

use hawser_mls::SigningKey;
use hawser_protocol::Authority;

use super::certificates::Root;
use super::directory::{
    Directory, DirectoryError, LIFETIME, PUBLIC, ROOT_KEY, SECRET, UNFINISHED, is_unfinished, lock,
    write,
};
use super::edges::{EdgePlan, check_plans};
use super::node_plan::NodePlan;
use super::{AUTHORITY_KEY, FILE, Federation};
use crate::founding;

/// The federation to make.
#[derive(Debug, Clone)]
pub struct Plan {
    /// What people will call it.
    pub name: String,
    /// The regions' names. A region may have no node yet.
    pub regions: Vec<String>,
    /// Fixed for good. By default, as many as the largest region has nodes.
    pub shards_per_region: Option<u16>,
    /// The nodes, which are given ids from 0 in this order.
    pub nodes: Vec<NodePlan>,
}

/// A federation that has just been made.
#[derive(Debug)]
pub struct Founded {
    /// Its public description.
    pub federation: Federation,
    /// What invites its devices.
    pub authority: Authority,
    /// Each node's config file, in the plan's order. Its optional tables are commented out,
    /// so any of them can be appended.
    pub configs: Vec<PathBuf>,
    /// Each edge's, likewise.
    pub edge_configs: Vec<PathBuf>,
}

/// Makes a federation in `dir`, with new keys. It never replaces another's.
pub fn found(dir: &Path, plan: &Plan) -> Result<Founded, DirectoryError> {
    found_with_edges(dir, plan, &[])
}

/// The same, with folders for these edges too.
pub fn found_with_edges(
    dir: &Path,
    plan: &Plan,
    edges: &[EdgePlan],
) -> Result<Founded, DirectoryError> {
    make(dir, plan, edges, "")
}

/// The same as [`found`], with these tables at the end of each node's config file.
pub fn found_with_settings(
    dir: &Path,
    plan: &Plan,
    settings: &str,
) -> Result<Founded, DirectoryError> {
    make(dir, plan, &[], settings)
}

fn make(
    dir: &Path,
    plan: &Plan,
    edges: &[EdgePlan],
    settings: &str,
) -> Result<Founded, DirectoryError> {
    let seed: [u8; 32] = rand::random();
    let authority = Authority::new(SigningKey::from_seed(&seed));
    let root = Root::generate(&plan.name)?;
    let federation = describe(plan, &authority, root.certificate);
    federation.check().map_err(DirectoryError::Plan)?;
    check_plans(&federation, Default::default(), edges)?;
    let lock = lock(dir)?;
    let has_keys = [FILE, AUTHORITY_KEY, ROOT_KEY].iter().any(|file| dir.join(file).exists());
    if has_keys && !is_unfinished(dir) {
        return Err(DirectoryError::Exists(dir.into()));
    }
    let mark = |change: fn(PathBuf) -> io::Result<()>| {
        let done = change(dir.join(UNFINISHED)).and_then(|()| hawser_disk::sync_folder(dir));
        done.map_err(|error| DirectoryError::Write(dir.into(), error))
    };
    mark(fs::create_dir_all)?;

    write(&dir.join(AUTHORITY_KEY), &format!("{}\n", hex::encode(seed)), SECRET)?;
    write(&dir.join(ROOT_KEY), &root.key, SECRET)?;
    write(&dir.join("tls-root.crt"), &federation.tls_root, PUBLIC)?;
    let mut directory = Directory::new(dir, federation);
    directory.make_push_key()?;
    directory.issue_operator(LIFETIME)?;
    let configs = plan.nodes.iter().map(|node| directory.equip(node, LIFETIME, settings));
    let configs: Vec<_> = configs.collect::<Result<_, _>>()?;
    for config in &configs {
        write(&config.with_file_name(founding::FILE), founding::TEXT, PUBLIC)?;
    }
    directory.publish()?;
    let edge_configs = directory.equip_edges(edges, None)?;
    mark(fs::remove_dir)?;
    drop(lock);
    Ok(Founded { federation: directory.federation, authority, configs, edge_configs })
}

fn describe(plan: &Plan, authority: &Authority, tls_root: String) -> Federation {
    let size =
        |region: &String| plan.nodes.iter().filter(|node| node.region == *region).count() as u16;
    let largest = plan.regions.iter().map(size).max().unwrap_or(0);
    Federation {
        format: super::FORMAT,
        name: plan.name.clone(),
        regions: plan.regions.clone(),
        shards_per_region: plan.shards_per_region.unwrap_or(largest.max(1)),
        authority_key: authority.public_key().to_vec(),
        tls_root,
        fallback_address: None,
        operator_generation: None,
        nodes: (0..).zip(&plan.nodes).map(|(id, node)| node.member(id, true)).collect(),
    }
}
