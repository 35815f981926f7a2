//! Which release each machine runs: this one, or the [stand-in](hawser_protocol::stand_in) for the next.

use hawser_protocol::{VERSION, Versions};
use hawser_relay::node::NodeError;

use super::{End, World};
use crate::violation::{Verdict, broken};

/// The stand-in's version.
pub(crate) const NEXT: u32 = VERSION + 1;

impl World {
    /// Replaces a server's program, and restarts the relay if it was running.
    pub(crate) fn install(&mut self, server: usize, version: u32) {
        self.narrate(format_args!("node {server} gets the program of version {version}"));
        self.servers[server].program = version;
        if self.servers[server].process.is_some() {
            self.stop(server, End::Killed);
            self.start(server);
        }
    }

    /// Gives a phone the next release.
    pub(crate) fn upgrade_phone(&mut self, phone: usize) {
        self.phones[phone].config.versions = Versions::up_to(NEXT);
        self.crash_phone(phone);
    }

    /// Gives every node the order of `hawser admin finish-upgrade`, once.
    pub(crate) fn finish_upgrade(&mut self) {
        for server in 0..self.servers.len() {
            self.with_consensus(server, |it| it.cluster_mut().raise_version(NEXT));
        }
    }

    /// Whether any node has ever gone by the next version.
    pub(crate) fn is_upgraded(&self) -> bool {
        let mut clusters = self.servers.iter().filter_map(|it| it.cluster());
        self.was_upgraded || clusters.any(|it| it.version() == NEXT)
    }

    /// A node may exit with an error only if it was rolled back too late, and meets a later format.
    pub(super) fn exit_with(&mut self, server: usize, error: NodeError) -> Verdict {
        let is_outdated = self.is_upgraded() && self.servers[server].program < NEXT;
        if !is_outdated || !matches!(error, NodeError::Unreadable { .. }) {
            broken!(OneLog, "node {server} stops: {error}");
        }
        self.coverage.hit("upgrade: a node that was rolled back too late meets a later format");
        self.stop(server, End::Killed);
        Ok(())
    }
}
