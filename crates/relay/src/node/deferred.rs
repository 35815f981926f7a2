//! Requests that reach the node by no gateway's command, and that must take turns like those that do.

use hawser_protocol::DeviceId;
use hawser_protocol::wire::{Certificate, Message, Request, request::Kind};
use hawser_sequencer::Origin;

use super::Node;
use crate::overload::Overload;
use crate::queue_quota::{Payer, Pool};

/// What more posts than this touch would not stay in the processor's cache.
const PREFETCHED_POSTS: usize = 512;

/// A request that another node has forwarded, or a Lookup whose wait for the logs is over.
#[derive(Debug)]
pub struct Deferred {
    pub(crate) origin: Origin,
    pub(super) request: Request,
    pub(super) stage: Stage,
}

#[derive(Debug)]
pub(super) enum Stage {
    New,
    /// It needs only its answer, as this shard has been read, or else all have.
    Read(Option<u16>),
}

impl Deferred {
    /// What the device asked.
    pub fn request(&self) -> &Request {
        &self.request
    }
}

impl Node {
    pub(super) fn defer(&mut self, deferred: Deferred) {
        self.deferred.push(deferred);
    }

    /// In a large cluster, nearly all of a leader's posts come this way.
    pub(super) fn prefetch_deferred(&self) {
        let posts = self.deferred.iter().filter_map(|deferred| match &deferred.request.kind {
            Some(Kind::Post(post)) => Some((deferred.origin.device, post.group)),
            _ => None,
        });
        self.sequencer.prefetch_posts(&Vec::from_iter(posts.take(PREFETCHED_POSTS)));
    }

    /// Takes back one of those that [`take_deferred`](Self::take_deferred) gave.
    pub fn handle_deferred(&mut self, Deferred { origin, request, stage }: Deferred) {
        match (request.kind, stage) {
            (Some(Kind::Lookup(lookup)), Stage::Read(shard)) => {
                self.answer_lookup(origin, lookup, shard)
            }
            (kind, _) => self.route(origin, Request { kind }),
        }
    }

    pub(crate) fn refuse_deferred(&mut self, deferred: &Deferred, why: Overload) {
        self.turn_away(deferred.origin, deferred.request.about(), why);
    }

    /// The operator, and devices whose enrolment this node has yet to apply, count as one person.
    pub(crate) fn payer(&self, device: DeviceId, request: &Request) -> Payer {
        let (person, pool) = match &request.kind {
            // Its gateway has checked the certificate.
            Some(Kind::Hello(hello)) => {
                let certificate = Certificate::decode(hello.certificate.clone());
                (certificate.ok().map(|it| it.account()), Pool::Hellos)
            }
            _ => (self.sequencer.person(device), Pool::Requests),
        };
        Payer { person: person.unwrap_or_default(), device, pool }
    }
}
