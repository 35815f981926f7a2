//! The administrative port. It speaks plain HTTP, or mutual TLS if the caller begins with that.
//!
//! | Caller | May |
//! |---|---|
//! | Anyone | read `/healthz` and `/readyz` |
//! | This machine, or anyone if `listen.open_metrics` | also read `/status` and `/metrics` |
//! | The holder of the operator's certificate | also give [orders](crate::admin) |
//!
//! Every answer needs a visit to the node's thread, so a node that is stuck is not healthy.

pub(crate) mod http;
mod metrics;
mod orders;
mod report;

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use rustls::pki_types::UnixTime;
use rustls::{ServerConfig, ServerConnection, StreamOwned};

use self::http::{Hurried, Request, Response};
use self::report::Report;
use super::listener::Listener;
use super::shared::Shared;
use super::tls::Certificate;
use crate::admin::PATH;
use crate::config::Config;
use crate::credentials;
use crate::federation::OPERATOR;

/// Callers at once. Other machines get only half the places, so this one is never shut out.
const CALLERS: usize = 64;
/// The first byte of a TLS handshake.
const HANDSHAKE: u8 = 22;

#[derive(Debug, Clone, Copy, PartialEq, PartialOrd)]
enum Rank {
    Stranger,
    Monitor,
    Operator,
}

pub(super) struct Port {
    config: Config,
    certificate: Arc<Certificate>,
    tls: Arc<ServerConfig>,
}

impl Port {
    pub(super) fn new(config: Config, certificate: Arc<Certificate>) -> Self {
        Self { config, tls: certificate.for_operators(), certificate }
    }

    /// Answers each caller on a thread of its own, until the relay stops.
    pub(super) fn serve(&self, mut listener: Listener, shared: &Shared) {
        let callers = &AtomicUsize::new(0);
        thread::scope(|scope| {
            while !shared.is_stopped() {
                let Some(socket) = listener.accept() else { continue };
                let local = is_local(&socket);
                if callers.load(Relaxed) >= if local { CALLERS } else { CALLERS / 2 } {
                    continue;
                }
                callers.fetch_add(1, Relaxed);
                let attend = move || {
                    if let Err(error) = self.attend(socket, local, shared) {
                        tracing::debug!(%error, "an administrative request failed");
                    }
                    callers.fetch_sub(1, Relaxed);
                };
                if thread::Builder::new().name("admin".into()).spawn_scoped(scope, attend).is_err()
                {
                    callers.fetch_sub(1, Relaxed);
                }
            }
        });
    }

    fn attend(&self, socket: TcpStream, local: bool, shared: &Shared) -> io::Result<()> {
        let mut socket = Hurried::new(socket)?;
        let open = local || self.config.file.listen.open_metrics;
        let rank = if open { Rank::Monitor } else { Rank::Stranger };
        if socket.peek()? != HANDSHAKE {
            return self.converse(&mut socket, rank, shared);
        }
        let mut tls = ServerConnection::new(self.tls.clone()).map_err(io::Error::other)?;
        tls.complete_io(&mut socket)?;
        let chain = tls.peer_certificates().unwrap_or_default();
        let proof = credentials::verify(&self.config.federation, OPERATOR, chain, UnixTime::now());
        let mut stream = StreamOwned::new(tls, socket);
        self.converse(&mut stream, if proof.is_ok() { Rank::Operator } else { rank }, shared)?;
        stream.conn.send_close_notify();
        stream.flush()
    }

    fn converse(
        &self,
        stream: &mut (impl Read + Write),
        rank: Rank,
        shared: &Shared,
    ) -> io::Result<()> {
        let request = Request::read(stream)?;
        let stuck = || Response::text(503, "the node is not responding");
        self.answer(&request, rank, shared).unwrap_or_else(stuck).write(stream)
    }

    fn answer(&self, request: &Request, rank: Rank, shared: &Shared) -> Option<Response> {
        let report = || Report::gather(&self.config, &self.certificate, shared);
        Some(match request.path.as_str() {
            "/healthz" => shared.visit(|_| Response::text(200, "healthy"))?,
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
            PATH if rank < Rank::Operator => {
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
