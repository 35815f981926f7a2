//! Which operators' certificates the port obeys, and the files in which a relay keeps that.
//!
//! There is a copy in `data_dir` and one beside the node's key, so that either outlasts the other.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::sleep;
use std::time::Duration;

use hawser_protocol::{BadCredential, Trust};
use rustls::pki_types::UnixTime;
use serde::{Deserialize, Serialize};

use crate::admin::{OperatorUse, OperatorsReport};
use crate::config::Config;
use crate::federation::{self, OperatorCertificate, OperatorId, RevokedOperators};
use crate::file;
use crate::node::OperatorGossip;
use crate::runtime::shared::{Shared, now};

const FILE: &str = "revoked-operators.toml";
const WATCH_INTERVAL: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
struct Contents {
    revoked_operators: RevokedOperators,
}

pub(in crate::runtime) struct Operators {
    trust: Trust,
    files: [PathBuf; 2],
    /// What the node was last seen to know.
    known: Mutex<RevokedOperators>,
    /// What at least one of the files holds.
    saved: Mutex<RevokedOperators>,
    uses: Mutex<BTreeMap<OperatorId, OperatorUse>>,
}

impl Operators {
    pub(in crate::runtime) fn load(config: &Config) -> Self {
        let folders = [&config.file.data_dir, &config.file.key.with_file_name("learned")];
        let (files, trust) = (folders.map(|it| it.join(FILE)), config.federation.trust());
        let mut known = config.federation.revoked_operators.clone();
        for path in files.iter().filter(|it| it.exists()) {
            let read = file::read(path).and_then(|it| file::parse_toml::<Contents>(path, &it));
            if !read.is_ok_and(|it| known.merge(&it.revoked_operators, &trust).is_ok()) {
                tracing::warn!(path = %path.display(), "ignoring damaged revocations of operators");
            }
        }
        Self { trust, files, known: known.into(), saved: <_>::default(), uses: <_>::default() }
    }

    pub(in crate::runtime) fn gossip(&self) -> OperatorGossip {
        OperatorGossip::new(now().instant, self.trust.clone(), lock(&self.known).clone())
    }

    /// Saves what the node learns from its peers, until the relay stops.
    pub(in crate::runtime) fn watch(&self, shared: &Shared) {
        while !shared.is_stopped() {
            self.refresh(shared);
            self.save();
            sleep(WATCH_INTERVAL);
        }
    }

    /// Whether a certificate was revoked a moment ago. This does not wait for the node.
    pub(super) fn was_revoked(&self, certificate: &OperatorCertificate) -> bool {
        lock(&self.known).covers(certificate)
    }

    /// Whether to obey an order that has just been read. `None` if the node is stuck.
    pub(super) fn admit(
        &self,
        certificate: OperatorCertificate,
        address: IpAddr,
        shared: &Shared,
    ) -> Option<bool> {
        let used = OperatorUse { certificate, time_s: UnixTime::now().as_secs(), address };
        if lock(&self.uses).insert(certificate.id, used).is_none_or(|it| it.address != address) {
            tracing::info!(id = %certificate.id, %address, "an operator's certificate is in use");
        }
        self.refresh(shared).map(|()| !self.was_revoked(&certificate))
    }

    /// Enforces these revocations from now on, and saves them.
    pub(super) fn revoke(
        &self,
        revoked: RevokedOperators,
        shared: &Shared,
    ) -> Option<Result<OperatorsReport, BadCredential>> {
        let merged =
            shared.visit(move |node| Some(node.operators().as_mut()?.merge(&revoked)))??;
        self.refresh(shared)?;
        let is_saved = self.save();
        let uses = lock(&self.uses).values().copied().collect();
        Some(merged.map(|()| OperatorsReport {
            revoked: lock(&self.known).clone(),
            is_saved,
            uses,
        }))
    }

    fn refresh(&self, shared: &Shared) -> Option<()> {
        loop {
            match shared.visit(|node| node.operators().as_ref()?.revoked().cloned())? {
                Some(revoked) => return lock(&self.known).merge(&revoked, &self.trust).ok(),
                None => sleep(POLL_INTERVAL),
            }
        }
    }

    fn save(&self) -> bool {
        let mut saved = lock(&self.saved);
        let contents = Contents { revoked_operators: lock(&self.known).clone() };
        if *saved == contents.revoked_operators {
            return true;
        }
        let text = toml::to_string(&contents).expect("it is plain data");
        let write = |path: &PathBuf| federation::write(path, &text, federation::PUBLIC).is_ok();
        let is_saved = self.files.each_ref().map(write).contains(&true);
        if is_saved {
            tracing::info!("saved the revocations of operators' certificates");
            *saved = contents.revoked_operators;
        }
        is_saved
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
