//! Just enough HTTP: one small request a connection.

use std::fmt::Display;
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use serde::Serialize;

/// Enough for one order to add some 200 nodes.
const REQUEST_BYTES: usize = 64 << 10;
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

    pub(super) fn peek(&self) -> io::Result<u8> {
        let mut first = [0];
        self.socket.peek(&mut first).map(|_| first[0])
    }
}

impl Read for Hurried<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let left = self.until.checked_duration_since(Instant::now()).ok_or(ErrorKind::TimedOut)?;
        self.socket.set_read_timeout(Some(left))?;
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
    pub(crate) body: Vec<u8>,
}

impl Request {
    pub(crate) fn read(stream: &mut impl Read) -> io::Result<Self> {
        let (mut bytes, mut len) = (vec![0; REQUEST_BYTES], 0);
        loop {
            match stream.read(&mut bytes[len..])? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                more => len += more,
            }
            if let Some(request) = Self::parse(&bytes[..len]).map_err(io::Error::other)? {
                return Ok(request);
            }
        }
    }

    /// `None` if there is more to come.
    fn parse(bytes: &[u8]) -> Result<Option<Self>, httparse::Error> {
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut head = httparse::Request::new(&mut headers);
        let httparse::Status::Complete(start) = head.parse(bytes)? else { return Ok(None) };
        let length = head.headers.iter().find(|it| it.name.eq_ignore_ascii_case("content-length"));
        let length = length.and_then(|it| str::from_utf8(it.value).ok()?.parse().ok());
        let path = head.path.and_then(|it| it.split('?').next()).unwrap_or_default().into();
        Ok(bytes[start..].get(..length.unwrap_or(0)).map(|body| Self { path, body: body.into() }))
    }
}

pub(super) struct Response {
    code: u16,
    kind: &'static str,
    body: String,
}

impl Response {
    pub(super) fn text(code: u16, text: impl Display) -> Self {
        Self { code, kind: "text/plain; charset=utf-8", body: format!("{text}\n") }
    }

    pub(super) fn json(value: &impl Serialize) -> Self {
        let body = serde_json::to_string_pretty(value).expect("it is plain data") + "\n";
        Self { code: 200, kind: "application/json", body }
    }

    pub(super) fn metrics(body: String) -> Self {
        Self { code: 200, kind: "text/plain; version=0.0.4", body }
    }

    pub(super) fn write(self, stream: &mut impl Write) -> io::Result<()> {
        let (Self { code, kind, body }, len) = (&self, self.body.len());
        let head = format!("Content-Type: {kind}\r\nContent-Length: {len}\r\nConnection: close");
        stream.write_all(format!("HTTP/1.1 {code} \r\n{head}\r\n\r\n{body}").as_bytes())
    }
}
