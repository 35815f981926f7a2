//! What a gateway does with a device's frames.

use std::time::Duration;

use bytes::{Buf, Bytes};
use hawser_protocol::wire::{
    Challenge, Follow, Hello, Message, Pong, Reason, Request, Subject, request::Kind,
};
use hawser_protocol::{About, Denial, VERSION};
use hawser_sequencer::Now;

use super::Gateway;
use super::session::Phase;
use crate::link::{Command, SessionId};
use crate::overload::{is_removal, overloaded};

/// The key that precedes each request in a DeviceFrame.
const REQUEST_KEY: u8 = 0x0a;
/// The most requests in a frame.
const FRAME_REQUESTS: usize = 1 << 15;

impl Gateway {
    /// Takes one DeviceFrame, of at most [`frame_limit`](Self::frame_limit) bytes.
    pub fn handle_frame(&mut self, now: Now, id: SessionId, mut frame: Bytes) {
        // Requests are decoded one by one, as a frame of empty ones would swell a hundredfold.
        for _ in 0..FRAME_REQUESTS {
            let Some(session) = self.sessions.get(id) else { return };
            session.touch(now.instant);
            if frame.is_empty() || matches!(session.phase, Phase::Closing) {
                return session.schedule(&mut self.lanes);
            }
            let before = frame.len();
            match next_request(&mut frame) {
                Ok(request) => self.handle_request(now, id, request, before - frame.len()),
                Err(denial) => return self.refuse(now, id, denial),
            }
        }
        let detail = format!("a frame must hold fewer than {FRAME_REQUESTS} requests");
        self.refuse(now, id, Reason::TooLarge.because(detail));
    }

    fn handle_request(&mut self, now: Now, id: SessionId, request: Request, bytes: usize) {
        self.stats.requests += 1;
        let Some(session) = self.sessions.get(id) else { return };
        let caller = match (request.kind.as_ref(), &session.phase, session.caller()) {
            (Some(Kind::Credit(credit)), ..) => return session.grant(credit.bytes),
            (Some(Kind::Ping(_)), ..) => return self.tell(now, id, Pong {}.into()),
            (Some(Kind::Hello(hello)), Phase::Challenged(nonce), _) => {
                let challenge = challenge(&self.settings.node, nonce.clone());
                if let Err(denial) = self.handle_hello(id, hello.clone(), &challenge) {
                    self.dismiss(now, id, About::subject(Subject::Hello).refusal(denial));
                }
                return;
            }
            (Some(Kind::Hello(_)), ..) => return,
            (None, ..) => {
                return self.refuse(
                    now,
                    id,
                    Reason::Malformed.because("a request of no known kind"),
                );
            }
            (_, Phase::Open, Some(caller)) => caller,
            _ => {
                let denial = Reason::Invalid.because("send a Hello, and wait for Ready");
                return self.refuse(now, id, denial);
            }
        };

        let admitted = match self.congested {
            true if !is_removal(&request) => Err(Duration::from_secs(1)),
            _ => session.meter.charge(now.instant, bytes, &self.settings.limits),
        };
        match (admitted, &request.kind) {
            (Err(wait), _) => {
                self.stats.throttled += 1;
                let refusal = overloaded(request.about(), "requests are coming too fast", wait);
                self.tell(now, id, refusal.into());
            }
            (Ok(()), Some(Kind::Follow(follow))) => self.follow(now, id, vec![*follow], false),
            (Ok(()), _) => self.commands.push_back(Command::Request(caller, request)),
        }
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
        if self.sessions.len() > self.settings.connections {
            return Err(Reason::Overloaded.because("this node is full; try another"));
        }
        let certificate = self.settings.trust.verify(hello.certificate.clone())?;
        if !certificate.is_proved_by(challenge, &hello.proof) {
            return Err(Reason::BadCredential.because("the proof does not answer this challenge"));
        }
        let device = certificate.device();

        let Some(session) = self.sessions.get(id) else { return Ok(()) };
        session.grant(hello.credit);
        session.device = Some((device, certificate.grant.valid_until_ms));
        session.phase = Phase::Greeting(Box::new(hello));
        self.devices.entry(device).or_default().push(id);
        self.greet(id);
        Ok(())
    }

    /// Asks the node to accept a session's Hello, if it has not yet.
    pub(super) fn greet(&mut self, id: SessionId) {
        if let Some(session) = self.sessions.get(id)
            && let (Phase::Greeting(hello), Some(caller)) = (&session.phase, session.caller())
        {
            // A copy, or the device's entry in the directory would keep its whole frame alive.
            let certificate = Bytes::copy_from_slice(&hello.certificate);
            let hello = Hello { version: hello.version, certificate, ..Hello::default() };
            self.commands.push_back(Command::Request(caller, hello.into()));
        }
    }

    /// Subscribes a session from these cursors, as far as its limit allows.
    pub(super) fn follow(&mut self, now: Now, id: SessionId, all: Vec<Follow>, complete: bool) {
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
            self.commands.push_back(Command::Locate { caller, cursors, complete });
        }
    }
}

pub(super) fn challenge(node: &str, nonce: Bytes) -> Challenge {
    Challenge { version: VERSION, node: node.to_owned(), nonce }
}

fn next_request(frame: &mut Bytes) -> Result<Request, Denial> {
    if frame.get_u8() != REQUEST_KEY {
        return Err(Reason::Malformed.because("this is not a DeviceFrame"));
    }
    Request::decode_length_delimited(frame).map_err(|error| Reason::Malformed.because(error))
}
