//! The operator's copy of a federation, in which nodes are certified and the list is kept.

use hawser_mls::SigningKey;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use super::certificates::{Pem, Root, YEAR};
use super::node_plan::NodePlan;
use super::{
    FILE, Federation, GENERATION, Member, OPERATOR, load_authority, named_generation, split_address,
};
use crate::file::{self, FileError};
use crate::push::{KEY_FILE, VapidKey};

pub(super) const ROOT_KEY: &str = "authority/tls-root.key";
const FINISHED: &str = "finished-upgrade";
pub(super) const LIFETIME: Duration = YEAR.saturating_mul(5);
pub(super) const SECRET: u32 = 0o600;
pub(crate) const PUBLIC: u32 = 0o644;
/// An empty folder that is there from before the first key until after the last file.
pub(super) const UNFINISHED: &str = ".hawser-unfinished";
const HEADER: &str =
    "# A Hawser federation. This file is public, and every node needs a recent copy.
# `name`, `regions` and `shards_per_region` must never change.\n\n";

/// The directory that [`found`](super::found()) made. Certifying needs its `authority` folder.
///
/// Several commands may have it open at once. Each writes under a lock on the folder, and only
/// after it has merged its own changes with what the file says by then.
#[derive(Debug, Clone)]
pub struct Directory {
    /// Where it is.
    pub path: PathBuf,
    /// What its `federation.toml` says.
    pub federation: Federation,
    /// The file's nodes when it was last read or written. Any difference is this command's change.
    base: Vec<Member>,
}

/// Why a federation's directory was not made or changed.
#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    /// What was asked for makes no sense.
    #[error("{0}")]
    Plan(String),
    /// Going on would replace an authority's key.
    #[error("{} already holds a federation; choose another directory", .0.display())]
    Exists(PathBuf),
    /// A file could not be read.
    #[error(transparent)]
    File(#[from] FileError),
    /// A certificate could not be made.
    #[error("cannot make a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    /// A file could not be written.
    #[error("cannot write {}: {}", .0.display(), .1)]
    Write(PathBuf, io::Error),
}

impl Directory {
    /// Reads the public file.
    pub fn open(path: &Path) -> Result<Self, FileError> {
        if is_unfinished(path) {
            // Otherwise its keys could come into use, and then be replaced.
            return Err(FileError::invalid(
                path,
                "it is unfinished: repeat the command that made it",
            ));
        }
        Ok(Self::new(path, Federation::load(&path.join(FILE))?))
    }

    pub(super) fn new(path: &Path, federation: Federation) -> Self {
        Self { path: path.into(), base: federation.nodes.clone(), federation }
    }

    /// The folder that holds all that a node needs.
    pub fn folder(&self, node: &str) -> PathBuf {
        self.path.join("nodes").join(node)
    }

    /// The certificate and key by which an operator is known to the nodes.
    pub fn operator_files(&self) -> [PathBuf; 2] {
        ["operator.crt", "operator.key"].map(|name| self.path.join("operator").join(name))
    }

    /// Makes folders for all of these new nodes or for none, and returns their config files.
    /// They are not listed until they are added.
    pub fn certify(
        &mut self,
        nodes: &[NodePlan],
        lifetime: Duration,
    ) -> Result<Vec<PathBuf>, DirectoryError> {
        let _lock = self.lock_and_merge()?;
        let edges = self.edges();
        if let Some(node) = nodes.iter().find(|it| edges.contains(&it.name.to_lowercase())) {
            return Err(DirectoryError::Plan(format!("an edge is named {} already", node.name)));
        }
        self.edit(|members| {
            let last = members.iter().map(|node| node.id).max().unwrap_or(0);
            let new =
                (1..).zip(nodes).map(|(nth, node)| node.member(last.wrapping_add(nth), false));
            members.extend(new);
        })?;
        let configs = nodes.iter().map(|node| self.equip(node, lifetime, ""));
        let configs = configs.collect::<Result<_, _>>()?;
        self.publish()?;
        Ok(configs)
    }

    /// Drops a node that the cluster has never had, and deletes the files that were made for it.
    pub fn forget(&mut self, name: &str) -> Result<(), DirectoryError> {
        let _lock = self.lock_and_merge()?;
        self.edit(|members| members.retain(|node| node.name != name))?;
        let folder = self.folder(name);
        for path in ["node.key", "node.crt", "directory.key", "relay.toml", KEY_FILE, FILE]
            .map(|file| folder.join(file))
        {
            match fs::remove_file(&path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    return Err(DirectoryError::Write(path, error));
                }
                _ => {}
            }
        }
        // The folder stays if it holds anything else.
        drop(fs::remove_dir(folder));
        self.publish()
    }

    /// Adds nodes, or replaces their descriptions, in memory. [`Directory::save`] writes them.
    pub fn update(&mut self, nodes: &[Member]) -> Result<(), DirectoryError> {
        self.edit(|members| {
            members.retain(|old| nodes.iter().all(|new| new.uid != old.uid));
            members.extend_from_slice(nodes);
            members.sort_by_key(|node| node.id);
        })
    }

    /// Notes whether a node is in the cluster, for invitations and for nodes that start.
    pub fn set_listed(&mut self, name: &str, listed: bool) -> Result<(), DirectoryError> {
        let _lock = self.lock_and_merge()?;
        let nodes = self.federation.nodes.iter_mut().filter(|node| node.name == name);
        nodes.for_each(|node| node.listed = listed);
        self.publish()
    }

    /// Sets the [fallback address](Federation::fallback_address) that later invitations carry.
    pub fn set_fallback_address(&mut self, address: String) -> Result<(), DirectoryError> {
        let _lock = self.lock_and_merge()?;
        self.federation.fallback_address = Some(address);
        self.federation.check().map_err(DirectoryError::Plan)?;
        self.publish()
    }

    /// The latest generation of operators' certificates that this directory knows of. Its own may
    /// have been copied from another directory, without the federation's file.
    pub fn operator_generation(&self) -> u64 {
        let [path, _] = self.operator_files();
        let own = CertificateDer::from_pem_file(path).ok().and_then(|it| named_generation(&it));
        own.max(self.federation.operator_generation).unwrap_or(0)
    }

    /// Notes which [operators' certificates](Federation::operator_generation) are revoked.
    pub fn set_operator_generation(&mut self, generation: u64) -> Result<(), DirectoryError> {
        let _lock = self.lock_and_merge()?;
        self.federation.operator_generation =
            self.federation.operator_generation.max(Some(generation));
        self.publish()
    }

    /// The version to which an upgrade was last finished from this directory, or zero.
    pub fn finished_version(&self) -> u32 {
        fs::read_to_string(self.path.join(FINISHED)).map_or(0, |it| it.trim().parse().unwrap_or(0))
    }

    /// Notes that. It is not in the public file, which the earlier release must be able to read.
    pub fn set_finished_version(&self, version: u32) -> Result<(), DirectoryError> {
        let _lock = lock(&self.path)?;
        write(&self.path.join(FINISHED), &format!("{version}\n"), PUBLIC)
    }

    /// Gives a node's folder a new key and certificate.
    pub fn renew(&self, node: &Member, lifetime: Duration) -> Result<(), DirectoryError> {
        let _lock = lock(&self.path)?;
        self.issue(node, lifetime)
    }

    /// Makes whatever else a node's folder lacks, as when that was lost with its machine. Returns whether
    /// it lacked a directory key or settings.
    pub fn complete(&self, node: &Member) -> Result<bool, DirectoryError> {
        let (_lock, folder) = (lock(&self.path)?, self.folder(&node.name));
        let [lacks_key, lacks_config, lacks_push_key] =
            ["directory.key", "relay.toml", KEY_FILE].map(|it| !folder.join(it).exists());
        if lacks_key {
            self.issue_directory_key(&node.name)?;
        }
        if lacks_config {
            write(&folder.join("relay.toml"), &NodePlan::from(node).config(), PUBLIC)?;
        }
        if lacks_push_key && self.push_key().exists() {
            self.copy_push_key(&node.name)?;
        }
        write(&folder.join(FILE), &self.text(), PUBLIC).map(|()| lacks_key || lacks_config)
    }

    /// Gives the operator a new key and certificate.
    pub fn renew_operator(&self, lifetime: Duration) -> Result<(), DirectoryError> {
        let _lock = lock(&self.path)?;
        self.issue_operator(lifetime)
    }

    /// Makes the federation's key for Web Push unless it has one, and puts it in each node's folder.
    /// Returns those files.
    pub fn enable_push(&self) -> Result<Vec<PathBuf>, DirectoryError> {
        let _lock = lock(&self.path)?;
        // A second key, made in a partial copy of the directory, would void every subscription.
        load_authority(&self.path, &self.federation)?;
        self.make_push_key()?;
        let nodes = self.federation.nodes.iter();
        let nodes = nodes.filter(|node| node.listed || self.folder(&node.name).is_dir());
        nodes.map(|node| self.copy_push_key(&node.name)).collect()
    }

    /// The public half of this directory's key for Web Push, as a node's status gives it.
    pub fn public_push_key(&self) -> Result<Option<String>, FileError> {
        Ok(VapidKey::load(&self.push_key())?.map(|key| hex::encode(key.public_key())))
    }

    pub(super) fn make_push_key(&self) -> Result<(), DirectoryError> {
        if VapidKey::load(&self.push_key())?.is_none() {
            let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
            write(&self.push_key(), &key.serialize_pem(), SECRET)?;
        }
        Ok(())
    }

    fn copy_push_key(&self, node: &str) -> Result<PathBuf, DirectoryError> {
        let copy = self.folder(node).join(KEY_FILE);
        write(&copy, &file::read(&self.push_key())?, SECRET).map(|()| copy)
    }

    fn push_key(&self) -> PathBuf {
        self.path.join(KEY_FILE)
    }

    /// Writes this command's changes to the public file, and takes up those of other commands.
    pub fn save(&mut self) -> Result<(), DirectoryError> {
        let _lock = self.lock_and_merge()?;
        self.publish()
    }

    fn issue(&self, node: &Member, lifetime: Duration) -> Result<(), DirectoryError> {
        // Peers, edges and operators are known by name, so no node may be certified for another's.
        let names = || self.federation.nodes.iter().map(|it| it.name.as_str());
        let host = split_address(&node.address).map(|(host, _)| host);
        let host = host.filter(|host| !names().any(|name| name.eq_ignore_ascii_case(host)));
        let host = host.filter(|host| !hawser_cluster::is_reserved_name(host));
        let files = ["node.crt", "node.key"].map(|name| self.folder(&node.name).join(name));
        write_pair(&files, &self.root()?.certify(&node.name, host, lifetime)?)
    }

    pub(super) fn issue_operator(&self, lifetime: Duration) -> Result<(), DirectoryError> {
        let generation = self.operator_generation();
        write_pair(&self.operator_files(), &self.certify_operator(generation, lifetime)?)
    }

    pub(crate) fn certify_operator(
        &self,
        generation: u64,
        lifetime: Duration,
    ) -> Result<Pem, DirectoryError> {
        Ok(self.root()?.certify(OPERATOR, Some(&format!("{GENERATION}{generation}")), lifetime)?)
    }

    pub(super) fn equip(
        &self,
        node: &NodePlan,
        lifetime: Duration,
        settings: &str,
    ) -> Result<PathBuf, DirectoryError> {
        let config = self.folder(&node.name).join("relay.toml");
        self.issue(self.federation.node(&node.name).expect("it was just described"), lifetime)?;
        self.issue_directory_key(&node.name)?;
        if self.push_key().exists() {
            self.copy_push_key(&node.name)?;
        }
        write(&config, &(node.config() + settings), PUBLIC)?;
        Ok(config)
    }

    fn issue_directory_key(&self, node: &str) -> Result<(), DirectoryError> {
        let authority = load_authority(&self.path, &self.federation)?;
        let key = authority.endorse(SigningKey::from_seed(&rand::random())).to_bytes();
        write(&self.folder(node).join("directory.key"), &(hex::encode(key) + "\n"), SECRET)
    }

    fn lock_and_merge(&mut self) -> Result<File, DirectoryError> {
        let lock = lock(&self.path)?;
        self.reload().map(|()| lock)
    }

    /// Reads the file again, and keeps this command's changes that are not yet saved.
    pub fn reload(&mut self) -> Result<(), DirectoryError> {
        let mut merged = Self::open(&self.path)?;
        merged.edit(|members| {
            for ours in self.federation.nodes.iter().filter(|node| !self.base.contains(node)) {
                if let Some(theirs) = members.iter_mut().find(|node| node.uid == ours.uid) {
                    let base = self.base.iter().find(|node| node.uid == ours.uid);
                    *theirs = base.map_or_else(|| ours.clone(), |base| merge(base, ours, theirs));
                } else if !members.iter().any(|node| node.clashes_with(ours)) {
                    // One that clashes is a conflict with the cluster, and is reported as such.
                    members.insert(members.partition_point(|it| it.id < ours.id), ours.clone());
                }
            }
        })?;
        *self = merged;
        Ok(())
    }

    /// Writes the public file here, and in the folder of every node or edge that still has one here.
    pub(super) fn publish(&mut self) -> Result<(), DirectoryError> {
        let text = self.text();
        let folders = self.federation.nodes.iter().map(|node| self.folder(&node.name));
        let folders = folders.chain(self.edges().into_iter().map(|it| self.edge_folder(&it)));
        let mut folders = [self.path.clone()].into_iter().chain(folders).filter(|it| it.is_dir());
        folders.try_for_each(|folder| write(&folder.join(FILE), &text, PUBLIC))?;
        self.base = self.federation.nodes.clone();
        Ok(())
    }

    pub(super) fn text(&self) -> String {
        HEADER.to_owned() + &toml::to_string(&self.federation).expect("it is plain data")
    }

    /// Changes the nodes in memory, if the result makes sense.
    fn edit(&mut self, change: impl FnOnce(&mut Vec<Member>)) -> Result<(), DirectoryError> {
        let mut edited = self.federation.clone();
        change(&mut edited.nodes);
        edited.check().map_err(DirectoryError::Plan)?;
        self.federation = edited;
        Ok(())
    }

    pub(super) fn root(&self) -> Result<Root, DirectoryError> {
        Ok(Root::with_key(&self.federation.name, &file::read(&self.path.join(ROOT_KEY))?)?)
    }
}

/// Whether the making of a federation there was interrupted. It is then made afresh, with new keys.
pub fn is_unfinished(dir: &Path) -> bool {
    dir.join(UNFINISHED).is_dir()
}

/// A three-way merge of one node's entry. Its addresses and whether it is listed change separately.
fn merge(base: &Member, ours: &Member, theirs: &Member) -> Member {
    let has_moved = *base != Member { listed: base.listed, ..ours.clone() };
    let listed = if ours.listed == base.listed { theirs.listed } else { ours.listed };
    Member { listed, ..if has_moved { ours } else { theirs }.clone() }
}

/// Makes the folder if need be, and keeps other commands from writing anywhere in it until the
/// result is dropped, unless the file system has no locks.
pub(super) fn lock(folder: &Path) -> Result<File, DirectoryError> {
    let made = DirBuilder::new().recursive(true).mode(0o755).create(folder);
    let opened = made.and_then(|()| File::open(folder.join(".")));
    let lock = opened.map_err(|error| DirectoryError::Write(folder.into(), error))?;
    drop(lock.lock());
    Ok(lock)
}

pub(super) fn write_pair(
    [certificate, key]: &[PathBuf; 2],
    pem: &Pem,
) -> Result<(), DirectoryError> {
    write(key, &pem.key, SECRET)?;
    write(certificate, &pem.certificate, PUBLIC)
}

/// Makes or replaces a file, all at once. Commands share the draft's name, so hold the [`lock`].
pub(crate) fn write(path: &Path, text: &str, mode: u32) -> Result<(), DirectoryError> {
    let folder = path.parent().unwrap_or(path);
    let attempt = || {
        DirBuilder::new().recursive(true).mode(0o755).create(folder)?;
        hawser_disk::sync_above(folder)?;
        hawser_disk::replace(path, text.as_bytes(), mode)
    };
    attempt().map_err(|error| DirectoryError::Write(path.into(), error))
}
