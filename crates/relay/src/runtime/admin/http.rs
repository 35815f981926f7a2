//! HTTP on the administrative port: one small request a connection.

use std::fmt::Display;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::StatusCode;
use hyper::body::Incoming;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, timeout, timeout_at};

const REQUEST_BYTES: usize = 64 << 10;
/// How long a caller has for its whole request, however the bytes trickle in.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// An operator has any time, but may not be silent for this long in either direction.
pub(super) const OPERATORS_SILENCE: Duration = Duration::from_secs(15);

pub(super) struct Request {
    pub(super) path: String,
    pub(super) body: Bytes,
}

pub(super) struct Response(hyper::Response<Full<Bytes>>);

impl Response {
    pub(super) fn text(code: u16, text: impl Display) -> Self {
        let mut response = Self::new("text/plain; charset=utf-8", format!("{text}\n"));
        *response.0.status_mut() = StatusCode::from_u16(code).expect("it has three digits");
        response
    }

    pub(super) fn json(value: &impl Serialize) -> Self {
        let body = serde_json::to_string_pretty(value).expect("it is plain data") + "\n";
        Self::new("application/json", body)
    }

    pub(super) fn metrics(body: String) -> Self {
        Self::new(prometheus::TEXT_FORMAT, body)
    }

    fn new(kind: &'static str, body: String) -> Self {
        let mut response = hyper::Response::new(Full::from(body));
        response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(kind));
        Self(response)
    }
}

/// How large a request may be, and how slow.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    bytes: usize,
    /// When the head must have come, and the body too unless it may be slow.
    deadline: Instant,
    /// If it may, the longest pause in it.
    silence: Option<Duration>,
    /// How long the caller keeps its place at most, if it does not take its answer.
    call: Duration,
}

impl Limits {
    pub(super) fn small(deadline: Instant) -> Self {
        Self { bytes: REQUEST_BYTES, deadline, silence: None, call: Duration::from_secs(15) }
    }

    /// For an operator, who may be on a slow line, and may send a page of a backup that ends in the
    /// longest device list.
    pub(super) fn large() -> Self {
        let (deadline, call) = (Instant::now() + OPERATORS_SILENCE, Duration::from_secs(1800));
        Self { bytes: 8 << 20, deadline, silence: Some(OPERATORS_SILENCE), call }
    }
}

/// Answers one request, if it is within the limits, and closes the stream.
pub(super) async fn converse<F: Future<Output = io::Result<Response>>>(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    Limits { bytes, deadline, silence, call }: Limits,
    answer: impl Fn(Request) -> F,
) -> io::Result<()> {
    let answer = &answer;
    let service = service_fn(|request: hyper::Request<Incoming>| async move {
        let path = request.uri().path().to_owned();
        let (mut frames, mut body) = (Limited::new(request.into_body(), bytes), Vec::new());
        let next_due = || silence.map_or(deadline, |it| Instant::now() + it);
        while let Some(frame) = timeout_at(next_due(), frames.frame()).await? {
            body.extend_from_slice(
                &frame.map_err(io::Error::other)?.into_data().unwrap_or_default(),
            );
        }
        answer(Request { path, body: body.into() }).await.map(|response| response.0)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(deadline.saturating_duration_since(Instant::now()))
        .max_buf_size(REQUEST_BYTES)
        .keep_alive(false)
        .half_close(true)
        .title_case_headers(true)
        .serve_connection(TokioIo::new(stream), service);
    timeout(call, connection).await?.map_err(io::Error::other)
}
