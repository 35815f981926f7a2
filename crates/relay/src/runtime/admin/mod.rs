//! The administrative port. It speaks plain HTTP, or mutual TLS if the caller begins with that.
//!
//! | Caller | May |
//! |---|---|
//! | Anyone | read `/healthz` and `/readyz` |
//! | This machine, or anyone if `listen.open_metrics` | also read `/status` and `/metrics` |
//! | The holder of the operator's certificate | also give [orders](crate::admin) |
//!
//! Every answer needs a visit to the consensus thread and to the node's, so a relay is not healthy
//! if either is stuck. Nor is it if a gateway's is, or the history's.

mod callers;
pub(crate) mod http;
mod metrics;
mod orders;
mod report;
mod revoked_operators;

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::thread;

use rustls::{ServerConfig, ServerConnection, StreamOwned};

use self::callers::{Caller, Callers};
use self::http::{Hurried, Request, Response};
use self::report::Report;
pub(super) use self::report::nodes;
use self::revoked_operators::RevokedOperators;
use super::listener::Listener;
use super::shared::Shared;
use super::tls::Certificate;
use crate::admin::{PATH, pass};
use crate::config::Config;
use crate::credentials;

/// The first byte of a TLS handshake.
const HANDSHAKE: u8 = 22;

#[derive(Debug, Clone, Copy, PartialEq, PartialOrd)]
enum Rank {
    Stranger,
    Monitor,
    /// With its certificate's generation. It may have been revoked.
    Operator(u64),
}

pub(super) struct Port {
    config: Config,
    certificate: Arc<Certificate>,
    tls: Arc<ServerConfig>,
    push_key: Option<String>,
    revoked: RevokedOperators,
}

impl Port {
    pub(super) fn new(config: Config, certificate: Arc<Certificate>, push_key: &[u8]) -> Self {
        let push_key = (!push_key.is_empty()).then(|| hex::encode(push_key));
        let revoked = RevokedOperators::load(&config);
        Self { revoked, config, tls: certificate.for_operators(), certificate, push_key }
    }

    /// Answers each caller on a thread of its own, until the relay stops.
    pub(super) fn serve(&self, mut listener: Listener, shared: &Shared) {
        let callers = &Callers::default();
        thread::scope(|scope| {
            while !shared.is_stopped() {
                let Some(socket) = listener.accept().map(Arc::new) else { continue };
                let Ok(peer) = socket.peer_addr() else { continue };
                let reserved =
                    self.shows_pass(&socket).then(|| callers.enter_with_pass()).flatten();
                let Some(caller) = reserved.or_else(|| callers.enter(&socket, peer.ip())) else {
                    continue;
                };
                let attend = move || {
                    if let Err(error) = self.attend(&socket, &caller, shared) {
                        tracing::debug!(%error, "an administrative request failed");
                    }
                };
                // If there is no thread for it, the caller is hung up on.
                drop(thread::Builder::new().name("admin".into()).spawn_scoped(scope, attend));
            }
        });
    }

    /// Whether the operator's pass has arrived already, as it has after any wait to be accepted.
    fn shows_pass(&self, socket: &TcpStream) -> bool {
        let mut bytes = [0; pass::MOST_BYTES];
        let peeked = socket.set_nonblocking(true).and_then(|()| socket.peek(&mut bytes));
        let peeked = socket.set_nonblocking(false).and(peeked);
        peeked.and_then(|len| self.read_pass(&mut &bytes[..len])).unwrap_or(false)
    }

    /// Whether it is that of an operator who is not known to be revoked.
    fn read_pass(&self, stream: &mut impl Read) -> io::Result<bool> {
        Ok(pass::read(stream, &self.config.federation)? >= Some(self.revoked.learn(0)))
    }

    fn attend(&self, socket: &TcpStream, caller: &Caller<'_>, shared: &Shared) -> io::Result<()> {
        let (local, mut socket) = (is_local(socket), Hurried::new(socket)?);
        let open = local || self.config.file.listen.open_metrics;
        let rank = if open { Rank::Monitor } else { Rank::Stranger };
        let mut first = socket.peek()?;
        caller.note_first_byte();
        if first == pass::FIRST_BYTE {
            if self.read_pass(&mut socket)? {
                caller.note_pass();
            }
            first = socket.peek()?;
        }
        if first != HANDSHAKE {
            return self.converse(&mut socket, caller, rank, shared);
        }
        let mut tls = ServerConnection::new(self.tls.clone()).map_err(io::Error::other)?;
        tls.complete_io(&mut socket)?;
        let chain = tls.peer_certificates().unwrap_or_default();
        let generation = credentials::operator_generation(&self.config.federation, chain);
        let mut stream = StreamOwned::new(tls, socket);
        let rank = generation.map_or(rank, Rank::Operator);
        self.converse(&mut stream, caller, rank, shared)?;
        stream.conn.send_close_notify();
        stream.flush()
    }

    fn converse(
        &self,
        stream: &mut (impl Read + Write),
        caller: &Caller<'_>,
        rank: Rank,
        shared: &Shared,
    ) -> io::Result<()> {
        let request = Request::read(stream)?;
        caller.note_whole_request();
        let stuck = || Response::text(503, "the node is not responding");
        self.answer(&request, rank, shared).unwrap_or_else(stuck).write(stream)
    }

    fn answer(&self, request: &Request, rank: Rank, shared: &Shared) -> Option<Response> {
        if let Rank::Operator(generation) = rank
            && generation
                < self.revoked.learn(shared.visit(|node| node.decrees().operator_generation)?)
        {
            return Some(Response::text(403, "this operator's certificate has been revoked"));
        }
        let report = || {
            let mut report =
                Report::gather(&self.config, &self.certificate, self.push_key.clone(), shared)?;
            report.status.operator_generation = self.revoked.learn(0);
            Some(report)
        };
        Some(match request.path.as_str() {
            "/healthz" if shared.is_any_thread_stuck() => Response::text(503, report::STUCK),
            "/healthz" => {
                shared.visit_consensus(|_| ())?;
                shared.visit(|_| Response::text(200, "healthy"))?
            }
            "/readyz" => match report()?.status.waiting_for {
                None => Response::text(200, "ready"),
                Some(why) => Response::text(503, why),
            },
            "/status" | "/metrics" if rank < Rank::Monitor => Response::text(
                403,
                "only this machine may read that, unless `listen.open_metrics` is set",
            ),
            "/status" => Response::json(&report()?.status),
            "/metrics" => Response::metrics(metrics::render(&report()?)),
            PATH if rank <= Rank::Monitor => {
                Response::text(403, "orders need the operator's certificate")
            }
            PATH => orders::obey(&request.body, &self.config, report, shared)?,
            path if path.ends_with("/order") => {
                Response::text(404, format!("this release takes orders only of the version {PATH}"))
            }
            _ => Response::text(404, "try /healthz, /readyz, /status or /metrics"),
        })
    }
}

fn is_local(socket: &TcpStream) -> bool {
    socket.peer_addr().is_ok_and(|address| address.ip().to_canonical().is_loopback())
}
