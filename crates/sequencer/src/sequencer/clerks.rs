//! Revoking a clerk, which takes an entry in every shard.

use bytes::Bytes;

use super::Sequencer;
use crate::entry::Action;
use crate::origin::Now;

impl Sequencer {
    /// Revokes the clerk who has this public key in the shards that this node leads. Returns whether
    /// this node has applied that in every shard. The caller checks the authority's signature.
    pub fn revoke_clerk(&mut self, now: Now, key: &Bytes) -> bool {
        self.now = now;
        let lacks = |shard: &_| !self.state.shard(*shard).revoked_clerks.contains(key);
        let lacking = Vec::from_iter((0..self.state.layout.shards()).filter(lacks));
        for shard in &lacking {
            self.propose(*shard, Action::RevokeClerk(key.clone()));
        }
        lacking.is_empty()
    }
}
