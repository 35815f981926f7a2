//! What a gateway does with a device's frames.

use std::time::Duration;

use bytes::Bytes;
use hawser_protocol::wire::{
    Challenge, Follow, Hello, Pong, Reason, Request, Subject, request::Kind,
};
use hawser_protocol::{About, Denial, VERSION};
use hawser_sequencer::Now;

use super::Gateway;
use super::admission::Letter;
use super::frame::next_request;
use super::limits::Meter;
use super::seats::SeatLimit;
use super::session::Phase;
use crate::link::{Command, SessionId};
use crate::overload::{Overload, is_removal};

/// Answering an Offers visits every membership of the device, so it counts as a large request.
const OFFERS_WEIGHT_BYTES: usize = 512 << 10;

impl Gateway {
    /// Takes one DeviceFrame, of at most [`frame_limit`](Self::frame_limit) bytes.
    pub fn handle_frame(&mut self, now: Now, id: SessionId, mut frame: &[u8]) {
        // Requests are decoded one by one, as a frame of empty ones would swell a hundredfold.
        while let Some(session) = self.sessions.get(id) {
            session.touch(now.instant);
            if frame.is_empty() || matches!(session.phase, Phase::Closing(_)) {
                return session.schedule(&mut self.lanes);
            }
            let before = frame.len();
            let request = next_request(&mut frame);
            if let Err(denial) =
                request.and_then(|it| self.handle_request(now, id, it, before - frame.len()))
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
        bytes: usize,
    ) -> Result<(), Denial> {
        self.stats.requests += 1;
        let (Some(session), limits) = (self.sessions.get(id), &self.settings.limits) else {
            return Ok(());
        };
        match (&request.kind, &session.phase, session.caller()) {
            (None, ..) => return Err(Reason::Malformed.because("a request of no known kind")),
            (Some(Kind::Hello(hello)), Phase::Challenged(nonce), _) => {
                let challenge = challenge(&self.settings.node, nonce.clone());
                if let Err(denial) = self.handle_hello(id, hello.clone(), &challenge) {
                    self.dismiss(now, id, About::subject(Subject::Hello).refusal(denial));
                }
            }
            (
                Some(kind @ (Kind::Credit(_) | Kind::Ping(_) | Kind::Unfollow(_) | Kind::Hello(_))),
                ..,
            ) => {
                session.noise.charge(now.instant, bytes, limits).map_err(|_| flooding())?;
                match kind {
                    Kind::Credit(credit) => session.grant(credit.bytes),
                    Kind::Unfollow(unfollow) => self.feed.unsubscribe(session, unfollow.group),
                    Kind::Ping(_) => {
                        self.stats.pings += 1;
                        self.tell(now, id, Pong {}.into());
                    }
                    _ => {}
                }
            }
            (Some(Kind::Offers(asked)), Phase::Open, Some(caller)) => {
                let weight = bytes.max(OFFERS_WEIGHT_BYTES);
                session.noise.charge(now.instant, weight, limits).map_err(|_| flooding())?;
                self.commands.push_back(Command::Offers(caller, asked.clone()));
            }
            (Some(kind), Phase::Open, Some(caller)) => {
                let over_rate = |wait| (Overload::DeviceRate, wait);
                let admitted = match self.congested && !is_removal(&request, caller.device) {
                    true => Err((Overload::NodeThread, Duration::from_secs(1))),
                    false if matches!(kind, Kind::Upload(_) | Kind::Fetch(_)) => {
                        let meter = self
                            .file_meters
                            .entry(caller.device)
                            .or_insert(Meter::new(now.instant));
                        meter.charge_slice(now.instant, bytes, limits).map_err(over_rate)
                    }
                    false => {
                        let meter =
                            self.meters.entry(caller.device).or_insert(Meter::new(now.instant));
                        meter.charge(now.instant, bytes, limits).map_err(over_rate)
                    }
                };
                let admitted = admitted.and_then(|()| match kind {
                    Kind::Post(_) | Kind::DatedPost(_) => {
                        let About { group, number: sequence, .. } = request.about();
                        self.admission
                            .admit(now.instant, caller.device, Letter { group, sequence })
                            .map_err(|wait| (Overload::MessagesInFlight, wait))
                    }
                    _ => Ok(()),
                });
                match (admitted, kind) {
                    (Ok(()), _) if self.service.withholds(kind) => {
                        let denial = Reason::Unavailable.because("this node is out of touch");
                        self.tell(now, id, request.about().refuse(denial));
                    }
                    (Ok(()), Kind::Follow(follow)) => self.follow(now, id, vec![*follow]),
                    (Ok(()), _) => self.commands.push_back(Command::Request(caller, request)),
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
        id: SessionId,
        hello: Hello,
        challenge: &Challenge,
    ) -> Result<(), Denial> {
        if hello.version != VERSION {
            let detail = format!("this relay speaks version {VERSION}, not {}", hello.version);
            return Err(Reason::UnsupportedVersion.because(detail));
        }
        if self.proven >= self.settings.connections {
            return Err(Reason::Overloaded.because("this node is full; try another"));
        }
        let certificate = self.settings.trust.verify(hello.certificate.clone())?;
        if !certificate.is_proved_by(challenge, &hello.proof) {
            return Err(Reason::BadCredential.because("the proof does not answer this challenge"));
        }
        let device = certificate.device();

        let Some(session) = self.sessions.get(id) else { return Ok(()) };
        session.grant(hello.credit);
        session.device = Some(device);
        session.seats = SeatLimit::new(certificate.account());
        session.phase = Phase::Greeting(Box::new(hello));
        self.devices.entry(device).or_default().push(id);
        self.proven += 1;
        self.greet(id);
        Ok(())
    }

    /// Asks the node to accept a session's Hello, if it has not yet.
    pub(super) fn greet(&mut self, id: SessionId) {
        if let Some(session) = self.sessions.get(id)
            && let (Phase::Greeting(hello), Some(caller)) = (&session.phase, session.caller())
        {
            let Hello { version, list_length, .. } = **hello;
            let (certificate, link) = (hello.certificate.clone(), hello.link.clone());
            let hello = Hello { version, certificate, link, list_length, ..Hello::default() };
            self.commands.push_back(Command::Request(caller, hello.into()));
        }
    }

    /// Subscribes a session from these cursors, as far as its limit allows.
    pub(super) fn follow(&mut self, now: Now, id: SessionId, all: Vec<Follow>) {
        let mut cursors = Vec::with_capacity(all.len());
        for cursor in all {
            let Some(session) = self.sessions.get(id).filter(|it| it.is_open()) else { return };
            let limit = self.settings.limits.subscriptions;
            if session.subscriptions.len() < limit || session.find(cursor.group).is_ok() {
                self.feed.subscribe(session, cursor.group, cursor.next);
                cursors.push(cursor);
            } else {
                let about = About { subject: Subject::Follow, group: cursor.group, number: 0 };
                let detail = format!("a connection may follow at most {limit} groups");
                self.tell(now, id, about.refuse(Reason::TooLarge.because(detail)));
            }
        }
        if let Some(caller) = self.sessions.get(id).and_then(|session| session.caller()) {
            self.commands.push_back(Command::Locate { caller, cursors });
        }
    }
}

fn flooding() -> Denial {
    Reason::Overloaded.because("far too many requests")
}

pub(super) fn challenge(node: &str, nonce: Bytes) -> Challenge {
    Challenge { version: VERSION, node: node.to_owned(), nonce }
}
