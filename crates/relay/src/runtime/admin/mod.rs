//! The administrative port. It speaks plain HTTP, or mutual TLS if the caller begins with that.
//!
//! | Caller | May |
//! |---|---|
//! | Anyone | read `/healthz` and `/readyz` |
//! | This machine, or anyone if `listen.open_metrics` | also read `/status` and `/metrics` |
//! | The holder of an operator's certificate that is not revoked | also give [orders](crate::admin) |
//!
//! Every answer needs a visit to the consensus thread and to the node's, so a relay is not healthy
//! if either is stuck. Nor is it if a gateway's is.

mod backups;
mod callers;
pub(crate) mod http;
mod metrics;
mod operators;
mod orders;
mod report;

use std::io::{self, Read, Write};
use std::net::{IpAddr, TcpStream};
use std::sync::Arc;
use std::thread;

use rustls::{ServerConfig, ServerConnection, StreamOwned};

use self::callers::{Caller, Callers};
use self::http::{Hurried, Request, Response};
pub(super) use self::operators::Operators;
use self::report::Report;
use super::listener::Listener;
use super::shared::Shared;
use super::tls::Certificate;
use crate::admin::{OrderError, PATH, pass};
use crate::config::Config;
use crate::credentials;
use crate::federation::OperatorCertificate;

/// The first byte of a TLS handshake.
const HANDSHAKE: u8 = 22;

#[derive(Debug, Clone, Copy, PartialEq, PartialOrd)]
enum Rank {
    Stranger,
    Monitor,
    Operator(OperatorCertificate, IpAddr),
}

pub(super) struct Port {
    config: Config,
    certificate: Arc<Certificate>,
    tls: Arc<ServerConfig>,
    operators: Operators,
}

impl Port {
    pub(super) fn new(config: Config, certificate: Arc<Certificate>, operators: Operators) -> Self {
        Self { config, tls: certificate.for_operators(), certificate, operators }
    }

    /// Answers each caller on a thread of its own, until the relay stops.
    pub(super) fn serve(&self, mut listener: Listener, shared: &Shared) {
        let callers = &Callers::default();
        thread::scope(|scope| {
            scope.spawn(|| self.operators.watch(shared));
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

    fn read_pass(&self, stream: &mut impl Read) -> io::Result<bool> {
        let certificate = pass::read(stream, &self.config.federation)?;
        Ok(certificate.is_some_and(|it| !self.operators.was_revoked(&it)))
    }

    fn attend(&self, socket: &TcpStream, caller: &Caller<'_>, shared: &Shared) -> io::Result<()> {
        let (address, mut socket) =
            (socket.peer_addr()?.ip().to_canonical(), Hurried::new(socket)?);
        let open = address.is_loopback() || self.config.file.listen.open_metrics;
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
            return self.converse(&mut socket, http::REQUEST_BYTES, caller, rank, shared);
        }
        let mut tls = ServerConnection::new(self.tls.clone()).map_err(io::Error::other)?;
        tls.complete_io(&mut socket)?;
        let chain = tls.peer_certificates().unwrap_or_default();
        let proof = credentials::verify_operator(&self.config.federation, chain);
        let mut most_bytes = http::REQUEST_BYTES;
        if proof.is_some_and(|it| !self.operators.was_revoked(&it)) {
            socket.allow_for_order();
            most_bytes = http::ORDER_BYTES;
        }
        let mut stream = StreamOwned::new(tls, socket);
        let rank = proof.map_or(rank, |certificate| Rank::Operator(certificate, address));
        self.converse(&mut stream, most_bytes, caller, rank, shared)?;
        stream.conn.send_close_notify();
        stream.flush()
    }

    fn converse(
        &self,
        stream: &mut (impl Read + Write),
        most_bytes: usize,
        caller: &Caller<'_>,
        rank: Rank,
        shared: &Shared,
    ) -> io::Result<()> {
        http::serve(stream, most_bytes, |request| {
            caller.note_whole_request();
            let stuck = || Response::text(503, "the node is not responding");
            self.answer(&request, rank, shared).unwrap_or_else(stuck)
        })
    }

    fn answer(&self, request: &Request, rank: Rank, shared: &Shared) -> Option<Response> {
        let report = || Report::gather(&self.config, &self.certificate, shared);
        // This follows the request's last byte, so a connection that was open gains nothing.
        if let Rank::Operator(certificate, address) = rank
            && !self.operators.admit(certificate, address, shared)?
        {
            return Some(Response::text(401, OrderError::Revoked));
        }
        Some(match request.path.as_str() {
            "/healthz" if shared.is_any_gateway_stuck() => Response::text(503, report::STUCK),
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
            PATH => orders::obey(&request.body, &self.config, &self.operators, report, shared)?,
            path if path.ends_with("/order") => {
                Response::text(404, format!("this release takes orders only of the version {PATH}"))
            }
            _ => Response::text(404, "try /healthz, /readyz, /status or /metrics"),
        })
    }
}
