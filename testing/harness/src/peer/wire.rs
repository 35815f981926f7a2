//! As much of the NATS client protocol as a device needs.

use std::str::{FromStr, from_utf8};

pub(super) const CONNECT: &[u8] = b"CONNECT {\"verbose\":false,\"headers\":true}\r\n";
pub(super) const PONG: &[u8] = b"PONG\r\n";

pub(super) fn subscribe(subject: &str, id: usize) -> Vec<u8> {
    format!("SUB {subject} {id}\r\n").into()
}

pub(super) fn request(subject: &str, reply: &str, body: &str) -> Vec<u8> {
    format!("PUB {subject} {reply} {}\r\n{body}\r\n", body.len()).into()
}

/// A stream saves only the first message that bears `id`.
pub(super) fn publish(subject: &str, id: &str, body: &[u8]) -> Vec<u8> {
    let headers = format!("NATS/1.0\r\nNats-Msg-Id: {id}\r\n\r\n");
    let line = format!("HPUB {subject} {} {}\r\n", headers.len(), headers.len() + body.len());
    [line.as_bytes(), headers.as_bytes(), body, b"\r\n"].concat()
}

pub(super) enum Notice<'a> {
    Message(Message<'a>),
    Ping,
    /// A line that needs no answer. A server that reports a grave error also hangs up.
    Other,
}

pub(super) struct Message<'a> {
    pub(super) subject: &'a str,
    headers: &'a str,
    pub(super) body: &'a [u8],
}

impl Message<'_> {
    pub(super) fn header<T: FromStr>(&self, name: &str) -> Option<T> {
        let value = |line| str::strip_prefix(line, name)?.strip_prefix(':');
        self.headers.lines().find_map(value)?.trim().parse().ok()
    }
}

/// Takes the first notice off `bytes`, if all of it is there.
pub(super) fn take<'a>(bytes: &mut &'a [u8]) -> Option<Notice<'a>> {
    const SOUND: &str = "a server's notice is well formed";
    let (line, rest) = bytes.split_at(bytes.iter().position(|&byte| byte == b'\n')? + 1);
    let mut words = from_utf8(line).expect(SOUND).split_ascii_whitespace();
    let (notice, rest) = match words.next() {
        Some(verb @ ("MSG" | "HMSG")) => {
            let subject = words.next().expect(SOUND);
            let mut length = || words.next_back().and_then(|n| n.parse().ok()).expect(SOUND);
            let total: usize = length();
            let split = if verb == "HMSG" { length() } else { 0 };
            let (content, rest) = rest.split_at_checked(total + 2)?;
            let (headers, body) = content[..total].split_at(split);
            let headers = from_utf8(headers).expect(SOUND);
            (Notice::Message(Message { subject, headers, body }), rest)
        }
        Some("PING") => (Notice::Ping, rest),
        _ => (Notice::Other, rest),
    };
    *bytes = rest;
    Some(notice)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_is_taken_only_when_all_of_it_has_come() {
        let whole = b"HMSG live.7 1 30 33\r\nNATS/1.0\r\nNats-Sequence: 9\r\n\r\na\nb\r\n";
        assert!((0..whole.len()).all(|cut| take(&mut &whole[..cut]).is_none()));
        let mut bytes = &whole[..];
        let Some(Notice::Message(message)) = take(&mut bytes) else { panic!("it is whole") };
        assert_eq!((message.subject, message.body), ("live.7", &b"a\nb"[..]));
        assert_eq!(message.header("Nats-Sequence"), Some(9));
        assert!(bytes.is_empty());
    }
}
