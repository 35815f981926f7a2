//! What a replica says to one whose log has [diverged](crate::branch) from its own.

use std::collections::BTreeSet;

use super::{Report, Route};
use crate::codec::{Malformed, Reader, Writer};
use crate::ids::NodeId;

pub(crate) struct Dissent {
    /// The sender's log, so that the receiver can compare it with those of other senders.
    pub(crate) report: Report,
    /// The nodes that vote, by that log.
    pub(crate) voters: BTreeSet<NodeId>,
    /// Whether the sender has a leader, who would take on the receiver if it had no log.
    pub(crate) has_leader: bool,
}

impl Dissent {
    pub(super) fn encode(&self, out: &mut Writer) {
        self.report.encode(out);
        out.varint(self.voters.len() as u64);
        self.voters.iter().for_each(|node| out.node(*node));
        out.byte(self.has_leader.into());
    }

    pub(super) fn decode(input: &mut Reader, route: Route) -> Result<Self, Malformed> {
        let report = Report::decode(input, route)?;
        let voters = input.list(Reader::node)?;
        Ok(Self { report, voters, has_leader: input.flag()? })
    }
}
