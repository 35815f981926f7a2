//! The administrative port: health, readiness, status and metrics, over plain HTTP.
//!
//! It only reads. Every answer needs a report from the node's thread, so a node that is stuck is
//! not healthy.

mod metrics;
mod status;

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use super::listener::Listener;
use super::shared::{NodeMail, Shared};
use crate::config::Config;

/// How long to wait for a request, and for the node's report.
const PATIENCE: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(3)];
const TEXT: &str = "text/plain; charset=utf-8";

/// Answers requests one at a time, until the relay stops.
pub(super) fn serve(mut listener: Listener, config: &Config, shared: &Shared) {
    while !shared.is_stopped() {
        if let Some(Err(error)) = listener.accept().map(|socket| answer(socket, config, shared)) {
            tracing::debug!(%error, "an administrative request failed");
        }
    }
}

fn answer(mut socket: TcpStream, config: &Config, shared: &Shared) -> io::Result<()> {
    socket.set_read_timeout(Some(PATIENCE[0]))?;
    socket.set_write_timeout(Some(PATIENCE[0]))?;
    let path = read_path(&mut socket)?;
    let (asker, report) = mpsc::channel();
    shared.node.post([NodeMail::Report(asker)]);
    let (ok, unavailable) = ("200 OK", "503 Service Unavailable");
    let (status, kind, body) = match (path.as_str(), report.recv_timeout(PATIENCE[1])) {
        (_, Err(_)) => (unavailable, TEXT, "the node is not responding\n".into()),
        ("/healthz", Ok(_)) => (ok, TEXT, "healthy\n".into()),
        ("/readyz", Ok(report)) if report.ready => (ok, TEXT, "ready\n".into()),
        ("/readyz", Ok(report)) => {
            (unavailable, TEXT, format!("{}\n", status::why_not_ready(&report)))
        }
        ("/status", Ok(report)) => {
            (ok, "application/json", status::render(config, &report, shared))
        }
        ("/metrics", Ok(report)) => {
            (ok, "text/plain; version=0.0.4", metrics::render(&report, shared))
        }
        _ => ("404 Not Found", TEXT, "try /healthz, /readyz, /status or /metrics\n".into()),
    };
    let len = body.len();
    let head = format!("Content-Type: {kind}\r\nContent-Length: {len}\r\nConnection: close");
    socket.write_all(format!("HTTP/1.1 {status}\r\n{head}\r\n\r\n{body}").as_bytes())
}

fn read_path(socket: &mut TcpStream) -> io::Result<String> {
    let (mut head, mut len, began) = ([0; 8192], 0, Instant::now());
    loop {
        match socket.read(&mut head[len..])? {
            0 => return Err(ErrorKind::UnexpectedEof.into()),
            _ if began.elapsed() > PATIENCE[0] => return Err(ErrorKind::TimedOut.into()),
            more => len += more,
        }
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        if request.parse(&head[..len]).map_err(io::Error::other)?.is_complete() {
            return Ok(request.path.and_then(|it| it.split('?').next()).unwrap_or_default().into());
        }
    }
}
