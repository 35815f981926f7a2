//! What an operator can ask of a node, besides changes to the [cluster](Node::cluster_mut).

use hawser_protocol::wire::Request;
use hawser_protocol::{DeviceId, GroupId};
use hawser_sequencer::{AccountQuery, AccountReport, GroupReport, Rollback};

use super::Node;
use crate::link::{Caller, SessionId};

/// No gateway has this session's index, so whatever is said to it goes nowhere.
const NOBODY: Caller =
    Caller { session: SessionId(u64::MAX), device: DeviceId::from_bytes([0; 16]) };

impl Node {
    /// Describes a group, if there is one. Ask again if its tree is not loaded yet.
    pub fn inspect_group(&mut self, group: GroupId) -> Option<GroupReport> {
        let report = self.sequencer.inspect_group(self.now, group);
        self.drain_sequencer();
        report
    }

    /// Describes accounts.
    pub fn inspect_accounts(&mut self, query: &AccountQuery) -> Vec<AccountReport> {
        self.sequencer.inspect_accounts(self.now, query)
    }

    /// The latest loss of a shard's entries that the operator has not acknowledged.
    pub fn rollback(&self, shard: u16) -> Option<Rollback> {
        self.sequencer.rollback(shard)
    }

    /// Ends the report of the rollbacks up to this time, in the shards that this node leads.
    pub fn acknowledge_rollbacks(&mut self, until_ms: u64) {
        self.sequencer.acknowledge_rollbacks(self.now, until_ms);
        self.drain_sequencer();
    }

    /// Submits a Grant or an Amendment of the authority's, as a device would. It may be lost on
    /// the way, so repeat it until the account shows it.
    pub fn submit_for_operator(&mut self, request: Request) {
        self.submit(NOBODY, request);
    }
}
