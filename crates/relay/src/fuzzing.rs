//! The decoders that come before and after a gateway, for a fuzzer.

use bytes::Bytes;

use crate::node::datagram::Datagram;
use crate::runtime::devices::{Site, upgrade, websocket};

const LIMIT: usize = 300;

/// Gives the same bytes to each decoder. Any result will do but a panic or a large allocation.
pub fn decode(data: &[u8]) {
    if let upgrade::Verdict::Upgrade(_, len) = upgrade::judge(data, &Site::default()) {
        assert!(len <= data.len());
    }
    if let Ok(datagram) = Datagram::decode(Bytes::copy_from_slice(data)) {
        assert_eq!(Datagram::decode(datagram.encode().1).ok(), Some(datagram));
    }
    assert_eq!(messages(data, 1 + data.len() % 17), messages(data, usize::MAX));
}

/// The WebSocket messages before the first fault, when the bytes come in pieces of this size.
fn messages(data: &[u8], piece: usize) -> Vec<websocket::Received> {
    let (mut reader, mut messages) = (websocket::Reader::default(), Vec::new());
    for mut piece in data.chunks(piece) {
        while let Some(received) = reader.read(&mut piece, LIMIT).transpose() {
            let Ok(message) = received else { return messages };
            messages.push(message);
        }
        assert!(reader.held_bytes() <= LIMIT);
    }
    messages
}
