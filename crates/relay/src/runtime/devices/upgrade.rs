//! The HTTP request with which a connection begins.

use bytes::Bytes;
use hawser_protocol::PATH;
use tungstenite::handshake::derive_accept_key;

use super::site::Site;
use super::websocket::Framing;

const HEAD_BYTES: usize = 8 << 10;

/// What to do about the bytes that have come so far.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Incomplete,
    /// Send this. The WebSocket begins after so many of the bytes, and is framed so.
    Upgrade(String, usize, Framing),
    /// Send this head and body of a file, and close.
    Serve(String, Bytes),
    /// Send this, and close.
    Respond(String),
}

pub(crate) fn judge(head: &[u8], site: &Site) -> Verdict {
    let mut headers = [httparse::EMPTY_HEADER; 64];
    let mut request = httparse::Request::new(&mut headers);
    let len = match request.parse(head) {
        Ok(httparse::Status::Complete(len)) => len,
        Ok(httparse::Status::Partial) if head.len() <= HEAD_BYTES => return Verdict::Incomplete,
        Ok(httparse::Status::Partial) => return respond("431 Request Header Fields Too Large"),
        Err(_) => return respond("400 Bad Request"),
    };
    let header = |name: &str| {
        request.headers.iter().find(|it| it.name.eq_ignore_ascii_case(name)).map(|it| it.value)
    };
    let (Some("GET"), Some(target)) = (request.method, request.path) else {
        return respond("404 Not Found");
    };
    if target != PATH {
        let encodings = header("accept-encoding").unwrap_or_default();
        return match site.get(target, encodings.windows(4).any(|it| it == b"gzip")) {
            Some((head, body)) => Verdict::Serve(head, body),
            None => respond("404 Not Found"),
        };
    }
    let websocket = header("upgrade").is_some_and(|value| value.eq_ignore_ascii_case(b"websocket"));
    match (websocket, header("sec-websocket-version"), header("sec-websocket-key")) {
        (true, Some(b"13"), Some(key)) => {
            let (framing, agreed) = match header("sec-websocket-protocol") {
                Some(b"pieces") => (Framing::Pieces, "Sec-WebSocket-Protocol: pieces\r\n"),
                _ => (Framing::Whole, ""),
            };
            let response = format!(
                "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
                 Sec-WebSocket-Accept: {}\r\n{agreed}\r\n",
                derive_accept_key(key)
            );
            Verdict::Upgrade(response, len, framing)
        }
        _ => respond("426 Upgrade Required\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13"),
    }
}

fn respond(status: &str) -> Verdict {
    let body = format!(
        "This is a Hawser relay. It speaks {}, by WebSocket at {PATH}.\n",
        crate::formats::device_versions()
    );
    Verdict::Respond(format!(
        "HTTP/1.1 {status}\r\nContent-Type: text/plain\r\nContent-Length: {}\r\n\
         Connection: close\r\n\r\n{body}",
        body.len()
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_handshake_of_rfc_6455_is_accepted_and_others_are_told_why_not() {
        let judge = |head: &[u8]| judge(head, &Site::default());
        let request = "GET /v1 HTTP/1.1\r\nHost: x\r\nUpgrade: WebSocket\r\nConnection: Upgrade\r\n\
            Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n";
        let Verdict::Upgrade(response, len, Framing::Whole) =
            judge(format!("{request}more").as_bytes())
        else {
            panic!("not upgraded")
        };
        assert!(response.contains("s3pPLMBiTxaQ9kYGzzhZRbK+xOo=") && len == request.len());
        assert_eq!(judge(&request.as_bytes()[..len - 1]), Verdict::Incomplete);

        let endless = format!("GET /v1 HTTP/1.1\r\nX: {}", "x".repeat(HEAD_BYTES));
        let cases =
            [request.replace("/v1", "/v2"), request.replace("13", "8"), "\0".into(), endless];
        for (bad, status) in cases.iter().zip(["404", "426", "400", "431"]) {
            assert!(matches!(judge(bad.as_bytes()), Verdict::Respond(it) if it[9..12] == *status));
        }
    }
}
