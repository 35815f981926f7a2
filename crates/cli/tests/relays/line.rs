//! One connection to a relay, through a WebSocket client that shares no framing with it.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use hawser_protocol::wire::{
    Challenge, DeviceFrame, Follow, Hello, Message, Reason, RelayFrame, Request, Subject,
    notice::Kind,
};
use hawser_protocol::{Identity, PATH};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tungstenite::WebSocket;

use crate::fleet::{Fleet, TIMEOUT};

pub(crate) struct Line {
    pub(crate) socket: WebSocket<StreamOwned<ClientConnection, TcpStream>>,
    notices: VecDeque<Kind>,
}

/// Why no notice came.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Silence {
    Quiet,
    Closed,
}

impl Line {
    pub(crate) fn dial(fleet: &Fleet, node: usize) -> Option<Self> {
        let member = &fleet.federation.nodes[node];
        let name = member.name.clone().try_into().unwrap();
        let tls = ClientConnection::new(tls(fleet).into(), name).unwrap();
        let tcp = TcpStream::connect(&member.address).ok()?;
        tcp.set_nodelay(true).unwrap();
        tcp.set_read_timeout(Some(TIMEOUT)).unwrap();
        let url = format!("wss://{}{PATH}", member.address);
        let (socket, _) = tungstenite::client(url, StreamOwned::new(tls, tcp)).ok()?;
        socket.get_ref().sock.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        Some(Self { socket, notices: VecDeque::new() })
    }

    /// Answers the challenge, and returns why the relay would not have the device, if it would not.
    pub(crate) fn greet(&mut self, who: &Identity, cursors: Vec<Follow>) -> Result<(), Reason> {
        self.greet_with(|challenge| Hello { cursors, ..hello(who, challenge) })
    }

    pub(crate) fn greet_with(
        &mut self,
        hello: impl FnOnce(&Challenge) -> Hello,
    ) -> Result<(), Reason> {
        let mut notice = self.wait();
        if let Some(Kind::Challenge(challenge)) = &notice {
            self.send(vec![hello(challenge).into()]);
            notice = self.wait();
        }
        match notice {
            Some(Kind::Ready(_)) => Ok(()),
            Some(Kind::Refusal(refusal)) => Err(refusal.reason()),
            None => Err(Reason::Unavailable),
            other => panic!("{other:?} answers no Hello"),
        }
    }

    /// A failure shows when the line is next read.
    pub(crate) fn send(&mut self, requests: Vec<Request>) {
        drop(self.socket.send(DeviceFrame { requests }.encode_to_vec().into()));
    }

    /// The next notice, if one comes within a second.
    pub(crate) fn next(&mut self) -> Result<Kind, Silence> {
        loop {
            if let Some(notice) = self.notices.pop_front() {
                return Ok(notice);
            }
            match self.socket.read() {
                Ok(tungstenite::Message::Binary(frame)) => {
                    let notices = RelayFrame::decode(frame).unwrap().notices;
                    self.notices.extend(notices.into_iter().map(|notice| notice.kind.unwrap()));
                }
                Ok(_) => {}
                Err(tungstenite::Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => {
                    return Err(Silence::Quiet);
                }
                Err(tungstenite::Error::Io(error)) if error.kind() == ErrorKind::Interrupted => {}
                Err(_) => return Err(Silence::Closed),
            }
        }
    }

    /// The next notice, or `None` if the relay closes the line first.
    pub(crate) fn wait(&mut self) -> Option<Kind> {
        let began = Instant::now();
        loop {
            match self.next() {
                Err(Silence::Quiet) => assert!(began.elapsed() < TIMEOUT, "the relay is silent"),
                outcome => return outcome.ok(),
            }
        }
    }

    /// Reads until the relay closes the line, and returns the reason that it gave last.
    pub(crate) fn dismissal(&mut self) -> Reason {
        match std::iter::from_fn(|| self.wait()).last() {
            Some(Kind::Refusal(refusal)) if refusal.subject() == Subject::Connection => {
                refusal.reason()
            }
            other => panic!("closed after {other:?}"),
        }
    }
}

pub(crate) fn tls(fleet: &Fleet) -> ClientConfig {
    let mut roots = RootCertStore::empty();
    roots.add(fleet.federation.root()).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let config =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    config.unwrap().with_root_certificates(roots).with_no_client_auth()
}

pub(crate) fn hello(who: &Identity, challenge: &Challenge) -> Hello {
    Hello { credit: u64::MAX, ..who.hello(challenge) }
}
