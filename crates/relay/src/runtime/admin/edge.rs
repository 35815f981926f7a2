//! An edge's administrative port. It takes no orders, so it speaks only plain HTTP.

use std::future::ready;
use std::net::TcpStream;
use std::sync::Arc;

use rustls::pki_types::UnixTime;
use serde_json::json;
use tokio::runtime::Runtime;
use tokio::time::Instant;

use super::callers::{Caller, Callers};
use super::http::{self, Request, Response};
use super::report::{EdgeReport, Machine, STUCK};
use super::{MONITORS_ONLY, PATHS, attend_all, is_local, metrics};
use crate::runtime::edge_state::State;
use crate::runtime::listener::Listener;
use crate::runtime::shared::Shared;

impl EdgeReport {
    fn gather(shared: &Shared, state: &State) -> Self {
        let (link, certificate_expires_s) = (state.link().clone(), state.certificate.expires_s());
        let waiting_for = match &link.failure {
            _ if UnixTime::now().as_secs() > certificate_expires_s => {
                Some("its certificate has expired: renew it".into())
            }
            _ if shared.is_any_thread_stuck() => Some(STUCK.into()),
            _ if link.is_draining => Some("it is draining".into()),
            _ if link.is_serving => None,
            Some(failure) => Some(format!("no relay has taken it (the last was {failure})")),
            None => Some("no relay that it has tried is serving".into()),
        };
        let gateways = shared.gateways.iter().map(|it| it.figures()).collect();
        let (write_limit, machine) = (shared.write_limit(), Machine::measure());
        let web_certificate = state.web_certificate();
        Self {
            link,
            waiting_for,
            gateways,
            certificate_expires_s,
            web_certificate,
            write_limit,
            device_delay: shared.device_delay(),
            machine,
        }
    }
}

/// Answers callers until the edge stops.
pub(in crate::runtime) fn serve_edge(
    listener: Listener,
    runtime: &Runtime,
    shared: &Arc<Shared>,
    state: &Arc<State>,
) {
    let attend = |socket: Arc<TcpStream>, caller: Caller| {
        let (shared, state) = (shared.clone(), state.clone());
        async move {
            let is_monitor = is_local(&socket) || state.config.file.listen.open_metrics;
            socket.set_nonblocking(true)?;
            let socket = tokio::net::TcpStream::from_std(socket.try_clone()?)?;
            let answer = |request| {
                caller.note_whole_request();
                ready(Ok(answer(&request, is_monitor, &shared, &state)))
            };
            let limits = http::Limits::small(Instant::now() + http::REQUEST_TIMEOUT);
            http::converse(socket, limits, answer).await
        }
    };
    attend_all(listener, runtime, shared, |_: &Callers, _| None, attend);
}

fn answer(request: &Request, is_monitor: bool, shared: &Shared, state: &State) -> Response {
    let report = EdgeReport::gather(shared, state);
    match (request.path.as_str(), &report.waiting_for) {
        ("/healthz", _) if shared.is_any_thread_stuck() => Response::text(503, STUCK),
        ("/healthz", _) => Response::text(200, "healthy"),
        ("/readyz", None) => Response::text(200, "ready"),
        ("/readyz", Some(why)) => Response::text(503, why),
        ("/status" | "/metrics", _) if !is_monitor => Response::text(403, MONITORS_ONLY),
        ("/status", waiting_for) => Response::json(&json!({
            "name": state.config.file.name,
            "federation": state.config.federation.name,
            "version": env!("CARGO_PKG_VERSION"),
            "ready": waiting_for.is_none(),
            "waiting_for": waiting_for,
            "relay": report.link.relay,
            "connections": report.gateways.iter().map(|it| it.gateway.sessions).sum::<u64>(),
            "certificate_expires_s": report.certificate_expires_s,
            "web_certificate": report.web_certificate,
        })),
        ("/metrics", _) => Response::metrics(metrics::render_edge(&report)),
        _ => Response::text(404, PATHS),
    }
}
