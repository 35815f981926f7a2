//! The administrative port. It speaks plain HTTP, or mutual TLS if the caller begins with that.
//!
//! | Caller | May |
//! |---|---|
//! | Anyone | read `/healthz` and `/readyz` |
//! | This machine, or anyone if `listen.open_metrics` | also read `/status` and `/metrics` |
//! | The holder of the operator's certificate | also give [orders](crate::admin) |
//! | The holder of an edge's certificate | also ask for a [link](super::edge) |
//!
//! Every answer needs a visit to the consensus thread and to the node's, so a relay is not healthy
//! if either is stuck. Nor is it if a gateway's is, or the history's.

mod backups;
mod callers;
mod edge;
mod http;
mod metrics;
mod orders;
mod report;
mod revoked_operators;

use std::io::{self, Read};
use std::net::TcpStream;
use std::sync::Arc;

use tokio::io::AsyncReadExt;
use tokio::runtime::Runtime;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, timeout_at};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use self::callers::{Caller, Callers};
pub(super) use self::edge::serve_edge;
use self::http::{Request, Response};
use self::report::Report;
pub(super) use self::report::nodes;
use self::revoked_operators::RevokedOperators;
use super::edge_post::{Credential, Mail};
use super::listener::Listener;
use super::pipe::{self, Pipe};
use super::shared::Shared;
use super::tls::Certificate;
use crate::admin::{PATH, pass};
use crate::config::Config;
use crate::credentials;

/// The first byte of a TLS handshake.
const HANDSHAKE: u8 = 22;

const MONITORS_ONLY: &str = "only this machine may read that, unless `listen.open_metrics` is set";
const PATHS: &str = "try /healthz, /readyz, /status or /metrics";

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
    tls: TlsAcceptor,
    push_key: Option<String>,
    revoked: RevokedOperators,
}

impl Port {
    pub(super) fn new(config: Config, certificate: Arc<Certificate>, push_key: &[u8]) -> Self {
        let push_key = (!push_key.is_empty()).then(|| hex::encode(push_key));
        let revoked = RevokedOperators::load(&config);
        Self { revoked, config, tls: certificate.for_operators().into(), certificate, push_key }
    }

    /// Answers callers until the relay stops.
    pub(super) fn serve(self, listener: Listener, runtime: &Runtime, shared: &Arc<Shared>) {
        let port = Arc::new(self);
        let reserve = |callers: &Callers, socket: &TcpStream| {
            port.shows_pass(socket).then(|| callers.enter_with_pass()).flatten()
        };
        attend_all(listener, runtime, shared, reserve, |socket, caller| {
            let (port, shared) = (port.clone(), shared.clone());
            async move { port.attend(&socket, &caller, &shared).await }
        });
    }

    /// Whether the operator's pass has arrived already, as it has after any wait to be accepted.
    fn shows_pass(&self, socket: &TcpStream) -> bool {
        let mut bytes = [0; pass::MOST_BYTES];
        let peeked = socket.set_nonblocking(true).and_then(|()| socket.peek(&mut bytes));
        peeked.and_then(|len| self.read_pass(&mut &bytes[..len])).unwrap_or(false)
    }

    /// Whether it is that of an operator who is not known to be revoked.
    fn read_pass(&self, stream: &mut impl Read) -> io::Result<bool> {
        Ok(pass::read(stream, &self.config.federation)? >= Some(self.revoked.learn(0)))
    }

    async fn attend(
        self: &Arc<Self>,
        socket: &TcpStream,
        caller: &Caller,
        shared: &Arc<Shared>,
    ) -> io::Result<()> {
        let deadline = Instant::now() + http::REQUEST_TIMEOUT;
        let open = is_local(socket) || self.config.file.listen.open_metrics;
        let rank = if open { Rank::Monitor } else { Rank::Stranger };
        let answer = |rank, request| {
            caller.note_whole_request();
            let (port, shared) = (self.clone(), shared.clone());
            let stuck = || Response::text(503, "the node is not responding");
            let answer = move || port.answer(&request, rank, &shared).unwrap_or_else(stuck);
            async { Ok(spawn_blocking(answer).await?) }
        };
        socket.set_nodelay(true)?;
        socket.set_nonblocking(true)?;
        let mut socket = tokio::net::TcpStream::from_std(socket.try_clone()?)?;
        if timeout_at(deadline, self.skip_pass(&mut socket, caller)).await?? != HANDSHAKE {
            return http::converse(socket, http::Limits::small(deadline), |request| {
                answer(rank, request)
            })
            .await;
        }
        let stream = timeout_at(deadline, self.tls.accept(socket)).await??;
        if stream.get_ref().1.alpn_protocol() == Some(pipe::ALPN) {
            return self.link_edge(stream, shared);
        }
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        let generation = credentials::operator_generation(&self.config.federation, chain);
        let rank = generation.map_or(rank, Rank::Operator);
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(stream.get_ref().0)
            .set_tcp_user_timeout(Some(http::OPERATORS_SILENCE))?;
        let limits = generation.map_or(http::Limits::small(deadline), |_| http::Limits::large());
        http::converse(stream, limits, |request| answer(rank, request)).await
    }

    /// Hands the connection to the thread that feeds the edges, if the caller is one.
    fn link_edge(
        &self,
        stream: TlsStream<tokio::net::TcpStream>,
        shared: &Shared,
    ) -> io::Result<()> {
        let ((socket, tls), federation) = (stream.into_inner(), &self.config.federation);
        let chain = tls.peer_certificates().unwrap_or_default();
        let name = credentials::certified_edge(federation, chain);
        let name = name.ok_or_else(|| io::Error::other("only an edge may ask for a link"))?;
        let expires_s = *credentials::validity_s(federation, &chain[0]).end();
        let pipe = Pipe::new(socket.into_std()?, tls.into())?;
        shared.edges.mailbox.post([Mail::Link(pipe.into(), Credential { name, expires_s })]);
        Ok(())
    }

    /// Takes the caller's pass, if it shows one, and peeks at the byte that comes next.
    async fn skip_pass(
        &self,
        socket: &mut tokio::net::TcpStream,
        caller: &Caller,
    ) -> io::Result<u8> {
        let mut first = [0];
        socket.peek(&mut first).await?;
        caller.note_first_byte();
        if first == [pass::FIRST_BYTE] {
            let mut head = [0; pass::HEAD_BYTES];
            socket.read_exact(&mut head).await?;
            let mut certificate = vec![0; pass::certificate_len(head)?];
            socket.read_exact(&mut certificate).await?;
            if self.read_pass(&mut Read::chain(&head[..], &certificate[..]))? {
                caller.note_pass();
            }
            socket.peek(&mut first).await?;
        }
        Ok(first[0])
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
            "/readyz" => {
                let status = report()?.status;
                match status.waiting_for.clone().or_else(|| status.closed_by_restore()) {
                    None => Response::text(200, "ready"),
                    Some(why) => Response::text(503, why),
                }
            }
            "/status" | "/metrics" if rank < Rank::Monitor => Response::text(403, MONITORS_ONLY),
            "/status" => Response::json(&report()?.status),
            "/metrics" => Response::metrics(metrics::render(&report()?)),
            PATH if rank <= Rank::Monitor => {
                Response::text(403, "orders need the operator's certificate")
            }
            PATH => orders::obey(&request.body, &self.config, report, shared)?,
            path if path.ends_with("/order") => {
                Response::text(404, format!("this release takes orders only of the version {PATH}"))
            }
            _ => Response::text(404, PATHS),
        })
    }
}

/// Attends each caller that has a place in a task of its own, until the threads are told to stop.
fn attend_all<F: Future<Output = io::Result<()>> + Send + 'static>(
    mut listener: Listener,
    runtime: &Runtime,
    shared: &Shared,
    reserve: impl Fn(&Callers, &TcpStream) -> Option<Caller>,
    attend: impl Fn(Arc<TcpStream>, Caller) -> F,
) {
    let (callers, mut calls) = (Callers::default(), JoinSet::new());
    while !shared.is_stopped() {
        while calls.try_join_next().is_some() {}
        let Some(socket) = listener.accept().map(Arc::new) else { continue };
        let Ok(peer) = socket.peer_addr() else { continue };
        let place = reserve(&callers, &socket).or_else(|| callers.enter(&socket, peer.ip()));
        let Some(call) = place.map(|caller| attend(socket, caller)) else { continue };
        let call = async move {
            if let Err(error) = call.await {
                tracing::debug!(%error, "an administrative request failed");
            }
        };
        calls.spawn_on(call, runtime.handle());
    }
    runtime.block_on(calls.join_all());
}

/// Where callers are attended, while the port's own thread waits for the next.
pub(super) fn runtime() -> io::Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("admin").enable_all().build()
}

fn is_local(socket: &TcpStream) -> bool {
    socket.peer_addr().is_ok_and(|address| address.ip().to_canonical().is_loopback())
}
