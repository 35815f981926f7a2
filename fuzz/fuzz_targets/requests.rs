//! What a relay reads from a device, from the HTTP request to a greeted session's frames.

#![no_main]

use std::cell::RefCell;
use std::time::{Duration, Instant};

use hawser_fuzz::cast;
use hawser_protocol::wire::{
    Certificate, DeviceFrame, Hello, Message, Ready, RelayFrame, notice::Kind,
};
use hawser_protocol::{Account, AccountId, Identity, Trust, VERSION};
use hawser_relay::Now;
use hawser_relay::gateway::{Gateway, Lane, Limits, Settings};
use hawser_relay::link::{Command, SessionId, Update};

/// Greeting takes three signature checks, so one session lasts until an input ends it.
struct Rig {
    gateway: Gateway,
    now: Now,
    identity: Identity,
    session: Option<SessionId>,
}

thread_local!(static RIG: RefCell<Rig> = Rig::new().into());

impl Rig {
    fn new() -> Self {
        let (identity, federation) = cast::device();
        let (trust, limits) = (Trust::from(&federation), Limits::default());
        let settings =
            Settings { index: 0, node: cast::NODE.into(), trust, connections: 9, limits };
        let now = Now { instant: Instant::now(), wall_ms: cast::NOW_MS };
        let mut gateway = Gateway::new(now, settings, [0; 32]);
        gateway.handle_update(now, Update::Version(VERSION));
        gateway.handle_update(now, Update::Serving(true));
        Self { gateway, now, identity, session: None }
    }

    fn greet(&mut self) -> SessionId {
        let id = self.gateway.open(self.now);
        let frame = RelayFrame::decode(&self.drain()[..]).unwrap();
        let Some(Kind::Challenge(challenge)) = &frame.notices[0].kind else { unreachable!() };
        let (certificate, proof) =
            (self.identity.encoded().clone(), self.identity.prove(challenge));
        let hello = Hello { version: VERSION, certificate, proof, ..Hello::default() };
        let frame = DeviceFrame { requests: vec![hello.into()] }.encode_to_vec();
        self.gateway.handle_frame(self.now, id, &frame);
        let Some(Command::Request(caller, _)) = self.gateway.poll_command(self.now) else {
            unreachable!()
        };
        let ready = Update::Notify(caller, Box::new(Ready::default().into()));
        self.gateway.handle_update(self.now, ready);
        assert!(self.gateway.is_open(id));
        id
    }

    fn drain(&mut self) -> Vec<u8> {
        while self.gateway.poll_command(self.now).is_some() {}
        let mut out = Vec::new();
        while let Some(id) = Lane::ALL.iter().find_map(|lane| self.gateway.poll_session(*lane)) {
            while self.gateway.poll_fragment(id, &mut out).is_some() {}
            _ = self.gateway.release(self.now, id);
        }
        out
    }

    /// The session is given only what it will survive; the rest goes to a stranger's.
    fn feed(&mut self, data: &[u8]) {
        self.now.instant += Duration::from_secs(1);
        let frame = DeviceFrame::decode(data).ok().filter(|frame| {
            frame.encoded_len() == data.len() && frame.requests.iter().all(|it| it.kind.is_some())
        });
        frame.iter().flat_map(|frame| &frame.requests).for_each(|request| _ = request.about());
        let id = match frame {
            Some(_) => self.session.take().unwrap_or_else(|| self.greet()),
            None => self.gateway.open(self.now),
        };
        self.gateway.handle_frame(self.now, id, data);
        self.drain();
        match self.gateway.is_open(id) {
            true => self.session = Some(id),
            false => self.gateway.close(id),
        }
    }
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    hawser_relay::fuzzing::decode(data);
    hawser_sequencer::fuzzing::read_range(data);
    drop(Certificate::parse(data.to_vec().into()));
    drop(Account::replay(AccountId::default(), &[data.to_vec().into()]));
    RIG.with_borrow_mut(|rig| rig.feed(data));
});
