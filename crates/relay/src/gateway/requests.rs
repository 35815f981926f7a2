//! What a gateway does with a device's frames.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use hawser_protocol::limits::{HELLO_GROUPS, LIST_EVENT_BYTES};
use hawser_protocol::tags::Tags;
use hawser_protocol::wire::{
    Challenge, Follow, Hello, Message, Offers, Pong, Reason, Request, Subject, request::Kind,
};
use hawser_protocol::{About, Denial, Versions, stand_in};
use hawser_sequencer::Now;

use super::Gateway;
use super::chunks::Chunker;
use super::frame::next_request;
use super::limits::RequestLimiter;
use super::seats::SeatLimit;
use super::service::{full, is_answered_locally};
use super::session::Phase;
use super::session_memory::Holder;
use crate::link::{Command, SessionId, calls_for_sleep};
use crate::overload::{Overload, is_removal};
use crate::queue_quota::{Payer, Pool, footprint};

/// Answering an Offers visits every membership of the device, so it counts as a large request.
const OFFERS_WEIGHT_BYTES: usize = 512 << 10;
/// So does a search by prefix, which visits every shard and hundreds of accounts.
const SEARCH_WEIGHT_BYTES: usize = 256 << 10;
/// What each cursor in a Hello counts as, since it is located and answered as a Follow is.
const CURSOR_WEIGHT_BYTES: usize = 1 << 10;

impl Gateway {
    /// Takes one DeviceFrame, of at most [`frame_limit`](Self::frame_limit) bytes.
    pub fn handle_frame(&mut self, now: Now, id: SessionId, frame: &[u8]) {
        let mut frame = &*stand_in::decode_slice(self.versions, frame);
        // Requests are decoded one by one, as a frame of empty ones would swell a hundredfold.
        while let Some(session) = self.sessions.get(id) {
            session.touch(now.instant);
            if frame.is_empty() || matches!(session.phase, Phase::Closing(_)) {
                return session.schedule(&mut self.lanes);
            }
            let before = frame;
            let request = next_request(&mut frame);
            let is_tagged = Tags::take(&mut frame).is_some() && self.is_on_edge;
            let framed = &before[..before.len() - frame.len()];
            if let Err(denial) =
                request.and_then(|it| self.handle_request(now, id, it, framed, is_tagged))
            {
                self.refuse(now, id, denial);
            }
        }
    }

    /// An error ends the session.
    fn handle_request(
        &mut self,
        now: Now,
        id: SessionId,
        request: Request,
        framed: &[u8],
        is_tagged: bool,
    ) -> Result<(), Denial> {
        self.stats.requests += 1;
        let (Some(session), limits) = (self.sessions.get(id), &self.settings.limits) else {
            return Ok(());
        };
        let bytes = framed.len().max(footprint(&request));
        let sender = session.caller().zip(session.payer(Pool::Requests));
        match (&request.kind, &session.phase, sender) {
            (None, ..) => return Err(Reason::Malformed.because("a request of no known kind")),
            (Some(Kind::Hello(hello)), Phase::Challenged(nonce), _) => {
                let challenge = challenge(&self.settings.node, self.versions, nonce.clone());
                if let Err(denial) = self.handle_hello(now, id, hello, &challenge) {
                    let to = self.referrer.alternative().filter(|_| denial == full());
                    self.dismiss_to(now, id, About::subject(Subject::Hello).refusal(denial), to);
                }
                self.enforce_budgets(now, id);
            }
            // The device will repeat it.
            _ if session.is_between_greetings() => {
                session.noise.charge(now.instant, bytes, limits).map_err(|_| flooding())?;
            }
            (
                Some(Kind::Hello(Hello { recovery: Some(signed), .. })),
                Phase::Greeting(_),
                Some((caller, _)),
            ) => {
                session.noise.charge(now.instant, bytes, limits).map_err(|_| flooding())?;
                signed.check_form(caller.device)?;
                if let Phase::Greeting(hello) = &mut session.phase {
                    hello.recovery = Some(signed.clone());
                }
                self.greet(id);
                self.enforce_budgets(now, id);
            }
            (
                Some(
                    kind @ (Kind::Credit(_)
                    | Kind::ChunkCredit(_)
                    | Kind::Ping(_)
                    | Kind::Unfollow(_)
                    | Kind::Hello(_)),
                ),
                ..,
            ) => {
                session.noise.charge(now.instant, bytes, limits).map_err(|_| flooding())?;
                match kind {
                    Kind::Credit(credit) => {
                        self.feed.open(session, &credit.open);
                        session.set_unwatched(credit.is_unwatched);
                        session.grant(credit.bytes);
                    }
                    Kind::ChunkCredit(credit) => session.outbox.chunker.grant(credit.bytes),
                    Kind::Unfollow(unfollow) => self.feed.unsubscribe(session, unfollow.group),
                    // Whatever a stranger has yet to read shows as well that the relay is running.
                    Kind::Ping(_) if !session.is_open() && !session.outbox.is_empty() => {}
                    Kind::Ping(_) => {
                        self.stats.pings += 1;
                        session.reassure(self.busy_ms);
                        self.tell(now, id, Pong {}.into());
                    }
                    _ => {}
                }
            }
            (Some(Kind::Resume(resume)), Phase::Open, Some((caller, _))) => {
                session.noise.charge(now.instant, bytes, limits).map_err(|_| flooding())?;
                // Hashing costs about what sending would, so it counts as fetching a file does.
                session.outbox.chunker.resume(resume, |hashed_bytes| {
                    let limiter = self.file_limiters.entry(caller.device);
                    let limiter = limiter.or_insert(RequestLimiter::new(now.instant));
                    limiter.charge_slice(now.instant, hashed_bytes, limits).is_ok()
                });
            }
            (Some(Kind::Offers(asked)), Phase::Open, Some((caller, payer))) => {
                let weight = bytes.max(OFFERS_WEIGHT_BYTES);
                session.noise.charge(now.instant, weight, limits).map_err(|_| flooding())?;
                let payer = Payer { pool: Pool::Cursors, ..payer };
                if !self.queue_quota.admits(payer, 0) {
                    return Err(flooding());
                }
                self.command(payer, Command::Offers(caller, asked.clone()));
            }
            (Some(kind), Phase::Open, Some((caller, payer))) => {
                session.usage.mark();
                session.owes_sleep |= calls_for_sleep(kind);
                let over_rate = |wait| (Overload::DeviceRate, wait);
                let admitted = match self.congested && !is_removal(&request, caller.device) {
                    true => Err((Overload::NodeThread, Duration::from_secs(1))),
                    false if !self.queue_quota.admits(payer, bytes) => {
                        Err((Overload::Person, Duration::from_secs(1)))
                    }
                    false if matches!(kind, Kind::Upload(_) | Kind::Fetch(_)) => {
                        let limiter = self
                            .file_limiters
                            .entry(caller.device)
                            .or_insert(RequestLimiter::new(now.instant));
                        limiter.charge_slice(now.instant, bytes, limits).map_err(over_rate)
                    }
                    false => {
                        let limiter = self
                            .limiters
                            .entry(caller.device)
                            .or_insert(RequestLimiter::new(now.instant));
                        let is_search = matches!(kind, Kind::Lookup(it) if it.prefix);
                        let least = if is_search { SEARCH_WEIGHT_BYTES } else { 0 };
                        limiter.charge(now.instant, bytes.max(least), limits).map_err(over_rate)
                    }
                };
                match (admitted, kind) {
                    (Ok(()), _)
                        if is_answered_locally(kind)
                            && (self.service.is_stalled() || self.stale.holds(caller.device)) =>
                    {
                        let denial = Reason::Unavailable.because("this node is out of touch");
                        self.tell(now, id, request.about().refuse(denial));
                    }
                    (Ok(()), Kind::Follow(follow)) => {
                        self.follow(now, id, vec![*follow], Pool::Requests)
                    }
                    (Ok(()), _) if is_tagged => {
                        self.command(payer, Command::Tagged(caller, Bytes::copy_from_slice(framed)))
                    }
                    (Ok(()), _) => self.command(payer, Command::Request(caller, request)),
                    (Err((why, wait)), _) => {
                        self.stats.throttled += 1;
                        session.noise.charge(now.instant, bytes, limits).map_err(|_| flooding())?;
                        let refusal = self.stats.refusals.refuse(request.about(), why, wait);
                        self.tell(now, id, refusal.into());
                    }
                }
            }
            _ => return Err(Reason::Invalid.because("send a Hello, and wait for Ready")),
        }
        Ok(())
    }

    fn handle_hello(
        &mut self,
        now: Now,
        id: SessionId,
        hello: &Hello,
        challenge: &Challenge,
    ) -> Result<(), Denial> {
        let versions = self.versions.accept(hello.version)?;
        if !self.has_place(now, id) {
            return Err(full());
        }
        let certificate = self.settings.trust.verify(hello.certificate.clone())?;
        if !certificate.is_proved_by(challenge, &hello.proof) {
            return Err(Reason::BadCredential.because("the proof does not answer this challenge"));
        }
        let link_bytes = hello.link.as_ref().map_or(0, Message::encoded_len);
        if hello.certificate.len() + link_bytes > LIST_EVENT_BYTES {
            return Err(Reason::TooLarge.because("the certificate and its link are too large"));
        }
        let device = certificate.device();
        hello.recovery.iter().try_for_each(|it| it.check_form(device))?;
        let weight = (hello.cursors.len() + hello.unfollowed.len()) * CURSOR_WEIGHT_BYTES;
        let limiter = self.hello_limiters.entry(device).or_insert(RequestLimiter::new(now.instant));
        limiter.charge(now.instant, weight, &self.settings.limits).map_err(|_| reconnecting())?;

        let Some(session) = self.sessions.get(id) else { return Ok(()) };
        session.grant(hello.credit);
        session.versions = versions;
        session.is_slow = hello.slow;
        session.outbox.chunker = Chunker::new(hello.chunk_credit);
        session.device = Some(device);
        (session.candidate.home, session.candidate.affinity) = (hello.home, hello.affinity);
        session.seats = SeatLimit::new(certificate.account());
        session.holder = Holder::Claimant(certificate.account());
        // An edge's relay checks the proof for itself.
        let proof = challenge.link_key().map(|_| [&challenge.nonce[..], &hello.proof].concat());
        let proof = proof.unwrap_or_default().into();
        session.phase = Phase::Greeting(Box::new(Hello { proof, ..hello.clone() }));
        self.devices.entry(device).or_default().push(id);
        self.capacity.count(session.has_socket, |it| it.proven += 1);
        self.greet(id);
        Ok(())
    }

    /// Asks the node to accept a session's Hello, if it has not yet.
    pub(super) fn greet(&mut self, id: SessionId) {
        if let Some(session) = self.sessions.get(id)
            && let (Phase::Greeting(hello), Some(caller)) = (&session.phase, session.caller())
            && let Some(payer) = session.payer(Pool::Hellos)
            && self.queue_quota.admits(payer, 0)
        {
            let Hello { version, list_length, block_version, clock_ms, .. } = **hello;
            let (certificate, link) = (hello.certificate.clone(), hello.link.clone());
            let hello = Hello {
                version,
                certificate,
                proof: hello.proof.clone(),
                link,
                list_length,
                block_version,
                clock_ms,
                recovery: hello.recovery.clone(),
                ..Hello::default()
            };
            self.command(payer, Command::Request(caller, hello.into()));
        }
    }

    /// Queues a command for the node, and charges its sender until it has been taken.
    pub(super) fn command(&mut self, payer: Payer, command: Command) {
        let bytes = match &command {
            Command::Request(_, request) => footprint(request),
            Command::Tagged(_, framed) => framed.len(),
            Command::Locate { cursors, .. } | Command::Offers(_, Offers { cursors, .. }) => {
                size_of_val(&cursors[..])
            }
            _ => 0,
        };
        self.commands.push_back((command, Some(self.queue_quota.charge(payer, bytes))));
    }

    /// Subscribes a session from these cursors. Of several in one group, the last counts.
    pub(super) fn follow(&mut self, now: Now, id: SessionId, all: Vec<Follow>, pool: Pool) {
        let Some(session) = self.sessions.get(id).filter(|it| it.is_open()) else { return };
        let (mut cursors, mut places) = (Vec::new(), BTreeMap::new());
        for cursor in all {
            if let Some(place) = places.get(&cursor.group) {
                cursors[*place] = cursor;
            } else if cursors.len() < HELLO_GROUPS {
                places.insert(cursor.group, cursors.len());
                cursors.push(cursor);
            }
        }
        // In order of group, so that a Hello's subscriptions are only ever appended.
        for place in places.into_values() {
            self.feed.subscribe(session, cursors[place]);
        }
        if let Some((caller, payer)) = session.caller().zip(session.payer(pool)) {
            self.command(payer, Command::Locate { caller, cursors });
        }
        self.enforce_budgets(now, id);
    }
}

pub(super) fn reconnecting() -> Denial {
    Reason::Overloaded.because("this device is connecting too often")
}

fn flooding() -> Denial {
    Reason::Overloaded.because("far too many requests")
}

pub(super) fn challenge(node: &str, versions: Versions, nonce: Bytes) -> Challenge {
    Challenge { version: versions.in_force, node: node.to_owned(), nonce }
}
