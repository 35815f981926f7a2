//! How a large entry reaches its leader's own region while it waits for its quorum.
//!
//! That region cannot know of the quorum for a round trip, and then has no time to spare. So the entry
//! goes *ahead*, as an offer that nobody witnesses to. Its forwarder passes that on at once, and each
//! node keeps it as a [collector](super::collector) would, until the leader's word clears it. A commit
//! then waits for no forwarder there.

use raft::eraftpb::Entry;

use super::Replica;
use super::dissemination::{Path, recipients, send_large};
use crate::context::Context;
use crate::forwarders::forwarding_pays;
use crate::ids::NodeId;
use crate::offer::Offer;
use crate::payload::{Leader, Payload, PayloadId, Sources};
use crate::promise::Prefix;
use crate::wire::ShardItem;

impl Replica {
    /// Sends ahead the entry that ends this prefix, if forwarding it pays.
    pub(super) fn send_ahead(
        &self,
        entry: &Entry,
        prefix: Prefix,
        context: &mut Context,
    ) -> Option<Path> {
        let leadership = self.leadership.as_ref()?;
        let leader = Leader { id: self.id(), term: leadership.term() };
        let payload = Payload::new(PayloadId { leader, index: prefix.index }, entry);
        let (bytes, now) = (entry.data.len(), context.now);
        let is_full = context.egress.is_full(now);
        let pays = |nodes| payload.is_proposal() && forwarding_pays(nodes, bytes, is_full);
        let region = context.regions.iter().position(|it| it.is_own() && pays(it.nodes.len()))?;
        let recipients = recipients(region, |node| leadership.feeds(node, context), context);
        if !pays(recipients.len()) {
            return None;
        }
        let chosen = context.regions[region].choose(&recipients, bytes, now);
        let own_turn = Sources { forwarder: context.config.id, standby: context.config.id };
        let path = Path::new(chosen.unwrap_or(own_turn), &recipients);
        let (payload, to) = match chosen {
            Some(sources) => (path.address(&payload), vec![sources.forwarder]),
            None => (payload, path.recipients.clone()),
        };
        self.queue_ahead(Offer::ahead(payload, prefix.checksum), to, context);
        Some(path)
    }

    /// Passes on an offer that was sent ahead, if this node is its forwarder.
    pub(super) fn pass_ahead(&self, offer: &mut Offer, context: &mut Context) {
        let to = std::mem::take(&mut offer.payload.forward_to);
        self.queue_ahead(Offer::ahead(offer.payload.alone(), offer.checksum), to, context);
    }

    fn queue_ahead(&self, offer: Offer, to: Vec<NodeId>, context: &mut Context) {
        let item = ShardItem::Offer(Box::new(offer));
        send_large(self.shard, item, to, self.ahead_due(context), context);
    }
}
