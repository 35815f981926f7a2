//! One edge's settings. `federation/edge.toml` is the commented file that explains each.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::Deserialize;

use super::{Log, Web, addresses, check_dial, check_serving, or_cores};
use crate::credentials::Identity;
use crate::federation::{Federation, check_edge, edge_name};
use crate::file::{self, FileError};
use crate::gateway::{self, Limits};

/// An edge's config file, checked, with the federation that it names.
#[derive(Debug, Clone)]
pub struct EdgeConfig {
    /// What the file says, with every path made to start from its folder.
    pub file: EdgeFile,
    /// The federation that the edge serves.
    pub federation: Federation,
}

/// The keys of `edge.toml`.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "the commented file explains every key")]
pub struct EdgeFile {
    pub name: String,
    pub region: String,
    pub address: String,
    pub federation: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
    pub listen: EdgeListen,
    #[serde(default, deserialize_with = "addresses")]
    pub dial: BTreeMap<String, String>,
    #[serde(default)]
    pub log: Log,
    #[serde(default)]
    pub threads: EdgeThreads,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub web: Web,
}

/// The `[listen]` table. Its keys are as in a relay's.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "the commented file explains every key")]
pub struct EdgeListen {
    pub devices: SocketAddr,
    pub admin: SocketAddr,
    #[serde(default)]
    pub open_metrics: bool,
}

table!(EdgeThreads, "The `[threads]` table.":
    gateways: u8 = 0,
    rest_us: u32 = 1000,
);

impl EdgeConfig {
    /// Reads and checks a config file.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        Self::parse(path, &file::read(path)?, Federation::load)
    }

    pub(crate) fn parse(
        path: &Path,
        text: &str,
        load: impl FnOnce(&Path) -> Result<Federation, FileError>,
    ) -> Result<Self, FileError> {
        let mut file: EdgeFile = file::parse_toml(path, text)?;
        let EdgeFile { federation, certificate, key, web, .. } = &mut file;
        let optional = [&mut web.root, &mut web.certificate, &mut web.key].into_iter().flatten();
        for relative in [federation, certificate, key].into_iter().chain(optional) {
            *relative = path.with_file_name("").join(&relative);
        }
        let federation = load(&file.federation)?;
        let EdgeFile { name, region, address, listen, log, limits, web, threads, .. } = &file;
        check_edge(&federation, name, region, address)
            .and_then(|()| check_dial(&file.dial, &federation))
            .and_then(|()| check_serving(log, web, listen.devices, limits, threads.rest_us))
            .map_err(|problem| FileError::invalid(path, problem))?;
        Ok(Self { file, federation })
    }

    /// How many gateway threads to run. They do nearly all of an edge's work.
    pub fn gateways(&self) -> u8 {
        or_cores(self.file.threads.gateways, 1, 4)
    }

    /// The settings of one gateway.
    pub fn gateway(&self, index: u8) -> gateway::Settings {
        gateway::Settings {
            index,
            node: edge_name(&self.file.name),
            trust: self.federation.trust(),
            connections: self.file.limits.connections,
            limits: self.file.limits.clone(),
        }
    }

    pub(crate) fn identity(&self) -> Identity {
        let EdgeFile { name, certificate, key, web, .. } = self.file.clone();
        let web = web.certificate.zip(web.key);
        Identity {
            federation: self.federation.clone(),
            name: edge_name(&name),
            certificate,
            key,
            web,
        }
    }
}
