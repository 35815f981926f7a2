//! One HTTP request a connection, of bounded size and time, served on the caller's own thread.

use std::fmt::Display;
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The most that anyone but an operator may send.
pub(crate) const REQUEST_BYTES: usize = 64 << 10;
/// An operator may restore the longest device list, and has more time for it.
pub(super) const ORDER_BYTES: usize = 8 << 20;
const ORDER_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a caller has for its whole request, and then for taking each part of the answer.
const TIMEOUT: Duration = Duration::from_secs(2);

/// A socket that will not be read from for long, however the bytes trickle in.
pub(super) struct Hurried<'a> {
    socket: &'a TcpStream,
    until: Instant,
}

impl<'a> Hurried<'a> {
    pub(super) fn new(socket: &'a TcpStream) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        socket.set_write_timeout(Some(TIMEOUT))?;
        Ok(Self { socket, until: Instant::now() + TIMEOUT })
    }

    pub(super) fn allow_for_order(&mut self) {
        self.until = Instant::now() + ORDER_TIMEOUT;
    }

    pub(super) fn peek(&self) -> io::Result<u8> {
        let mut first = [0];
        self.socket.peek(&mut first).map(|_| first[0])
    }
}

impl Read for Hurried<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let left = self.until.checked_duration_since(Instant::now()).ok_or(ErrorKind::TimedOut)?;
        self.socket.set_read_timeout(Some(left.min(TIMEOUT)))?;
        self.socket.read(buffer)
    }
}

impl Write for Hurried<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()
    }
}

#[derive(Debug, PartialEq)]
pub(crate) struct Request {
    pub(crate) path: String,
    pub(crate) body: Bytes,
}

/// Answers one request. It hangs up on a caller that sends more than `most_bytes` in all.
pub(crate) fn serve(
    stream: &mut (impl Read + Write),
    most_bytes: usize,
    answer: impl Fn(Request) -> Response,
) -> io::Result<()> {
    let service = service_fn(|request: hyper::Request<hyper::body::Incoming>| async {
        let path = request.uri().path().into();
        let body = request.collect().await.map_err(io::Error::other)?.to_bytes();
        let Response { code, kind, body } = answer(Request { path, body });
        let head = hyper::Response::builder().status(code).header(CONTENT_TYPE, kind);
        head.body(body).map_err(io::Error::other)
    });
    // Without `half_close`, hyper would read on to watch for a hang-up, and that would block.
    let connection = http1::Builder::new()
        .keep_alive(false)
        .half_close(true)
        .title_case_headers(true)
        .serve_connection(TokioIo::new(Blocking(stream.take(most_bytes as u64))), service);
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    runtime.block_on(connection).map_err(io::Error::other)
}

/// A stream that blocks where an asynchronous one would yield, as its thread has no other work.
struct Blocking<'a, S>(io::Take<&'a mut S>);

impl<S: Read> AsyncRead for Blocking<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Poll::Ready(self.0.read(buffer.initialize_unfilled()).map(|len| buffer.advance(len)))
    }
}

impl<S: Write> AsyncWrite for Blocking<'_, S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Poll::Ready(self.0.get_mut().write(bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.0.get_mut().flush())
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_flush(context)
    }
}

pub(crate) struct Response {
    code: u16,
    kind: &'static str,
    body: String,
}

impl Response {
    pub(crate) fn text(code: u16, text: impl Display) -> Self {
        Self { code, kind: "text/plain; charset=utf-8", body: format!("{text}\n") }
    }

    pub(super) fn json(value: &impl Serialize) -> Self {
        let body = serde_json::to_string_pretty(value).expect("it is plain data") + "\n";
        Self { code: 200, kind: "application/json", body }
    }

    pub(super) fn metrics(body: String) -> Self {
        Self { code: 200, kind: "text/plain; version=0.0.4", body }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    /// The answer of a server that echoes. The caller never hangs up, so a needless read would block.
    fn ask(request: &str) -> String {
        let (mut near, mut far) = UnixStream::pair().unwrap();
        near.write_all(request.as_bytes()).unwrap();
        let echo = |it: Request| Response::text(200, format!("{} {:?}", it.path, it.body));
        drop((serve(&mut far, 100, echo), far));
        let mut answer = String::new();
        drop(near.read_to_string(&mut answer));
        answer
    }

    #[test]
    fn a_body_is_framed_by_its_length_or_in_chunks() {
        for rest in [
            "Content-Length: 2\r\n\r\nhi",
            "Transfer-Encoding: chunked\r\n\r\n1\r\nh\r\n1\r\ni\r\n0\r\n\r\n",
        ] {
            let answer = ask(&format!("POST /a?b HTTP/1.1\r\n{rest}"));
            assert!(answer.ends_with("\r\n\r\n/a b\"hi\"\n"), "{answer}");
        }
    }

    #[test]
    fn a_probe_that_asks_for_the_head_gets_no_body() {
        let answer = ask("HEAD /healthz HTTP/1.1\r\n\r\n");
        assert!(answer.starts_with("HTTP/1.1 200 ") && answer.ends_with("\r\n\r\n"), "{answer}");
    }

    #[test]
    fn a_malformed_request_is_told_so_and_a_long_one_is_cut_off() {
        assert!(ask("POST / HTTP/1.1\r\nContent-Length: x\r\n\r\n").starts_with("HTTP/1.1 400 "));
        let post =
            |len| format!("POST / HTTP/1.1\r\nContent-Length: {len}\r\n\r\n{}", "x".repeat(len));
        assert_eq!(post(61).len(), 100);
        assert!(ask(&post(61)).starts_with("HTTP/1.1 200 "));
        assert_eq!(ask(&post(62)), "");
        assert_eq!(ask(&format!("GET /{} HTTP/1.1\r\n\r\n", "x".repeat(100))), "");
    }

    #[test]
    fn the_largest_order_and_an_answer_as_large_get_through() {
        let (mut near, mut far) = UnixStream::pair().unwrap();
        let echo = |it: Request| Response::text(200, String::from_utf8_lossy(&it.body));
        let server = std::thread::spawn(move || serve(&mut far, ORDER_BYTES, echo));
        let (body, mut answer) = ("x".repeat(ORDER_BYTES - 100), String::new());
        write!(near, "POST / HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
        near.read_to_string(&mut answer).unwrap();
        assert!(answer.trim_end().ends_with(&body));
        server.join().unwrap().unwrap();
    }
}
