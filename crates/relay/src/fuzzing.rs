//! The decoders around a gateway, and those that an operator reaches, for a fuzzer.

use std::path::Path;

use bytes::{Bytes, BytesMut};
use hawser_mls::SigningKey;
use hawser_protocol::wire::list_entry::Event;
use hawser_protocol::{Authority, Trust};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::admin::{AccountReport, GroupReport, Order, Status, pass};
use crate::config::{Config, EdgeConfig};
use crate::federation::Federation;
use crate::node::datagram::Datagram;
use crate::push::{EndpointPolicy, VapidKey, outcome};
use crate::runtime::devices::{Site, upgrade, websocket};
use crate::runtime::edge::control::{FromEdge, FromRelay};
use crate::runtime::pipe::{Frame, next_frame};

const LIMIT: usize = 300;

/// Gives the same bytes to each decoder. Any result will do but a panic or a large allocation.
pub fn decode(data: &[u8]) {
    if let upgrade::Verdict::Upgrade(_, len, _) = upgrade::judge(data, &Site::default()) {
        assert!(len <= data.len());
    }
    if let Ok(datagram) = Datagram::decode(Bytes::copy_from_slice(data)) {
        assert_eq!(Datagram::decode(datagram.encode().1).ok(), Some(datagram));
    }
    push(data);
    assert_eq!(messages(data, 1 + data.len() % 17), messages(data, usize::MAX));
    assert_eq!(frames(data, 1 + data.len() % 17), frames(data, usize::MAX));
}

/// Reads the bytes as a push endpoint, a `Retry-After` and a key. Nothing is resolved or dialled.
fn push(data: &[u8]) {
    let (text, policy) = (String::from_utf8_lossy(data), EndpointPolicy::default());
    for url in [text.to_string(), format!("https://{text}")] {
        let Some(endpoint) = policy.endpoint(&url) else { continue };
        let host = endpoint.uri().host().expect("it has an authority").trim_matches(['[', ']']);
        assert!(endpoint.origin().starts_with("https://"));
        assert!(host.parse().ok().is_none_or(|address| policy.allows(address)));
    }
    if let Ok(value) = text.parse() {
        let headers = hyper::HeaderMap::from_iter([(hyper::header::RETRY_AFTER, value)]);
        outcome(hyper::StatusCode::TOO_MANY_REQUESTS, &headers, std::time::UNIX_EPOCH);
    }
    drop(VapidKey::parse(data));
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

/// The same for the frames on a QUIC stream.
fn frames(data: &[u8], piece: usize) -> Vec<Vec<u8>> {
    let (mut reassembler, mut frames) = (hawser_net::quic::Reassembler::default(), Vec::new());
    for mut piece in data.chunks(piece) {
        while let Some(received) = reassembler.read(&mut piece, LIMIT).transpose() {
            let Ok(frame) = received else { return frames };
            frames.push(frame);
        }
        assert!(reassembler.held_bytes() <= LIMIT);
    }
    frames
}

/// Reads the bytes as an edge's link, at each end, and gives the most frames that either took.
pub fn pipe(data: &[u8]) -> usize {
    fn frames<C: Serialize + DeserializeOwned>(data: &[u8], piece: usize) -> Vec<Vec<u8>> {
        let (mut received, mut frames) = (BytesMut::new(), Vec::new());
        for piece in data.chunks(piece) {
            received.extend_from_slice(piece);
            while let Some(frame) = next_frame::<C>(&mut received).transpose() {
                frames.push(match frame {
                    Ok(Frame::Core(bytes)) => bytes.to_vec(),
                    Ok(Frame::Control(it)) => serde_json::to_vec(&it).expect("it is plain data"),
                    Err(_) => return frames,
                });
            }
        }
        frames
    }
    let read = |piece| (frames::<FromEdge>(data, piece), frames::<FromRelay>(data, piece));
    let whole = read(usize::MAX);
    assert_eq!(read(1 + data.len() % 17), whole);
    whole.0.len().max(whole.1.len())
}

/// Reads the bytes as an operator's pass, which no fuzzer can have signed.
pub fn operator_pass(mut data: &[u8], federation: &Federation) {
    assert!(!matches!(pass::read(&mut data, federation), Ok(Some(_))));
}

/// Reads the bytes as an order to the administrative port, and as an answer from it.
pub fn administer(body: &[u8], trust: &Trust) {
    if let Ok(order) = serde_json::from_slice::<Order>(body) {
        let json = |order: &Order| serde_json::to_vec(order).expect("it is plain data");
        assert_eq!(
            serde_json::from_slice(&json(&order)).ok().as_ref().map(json),
            Some(json(&order))
        );
        match order {
            Order::Register(grant) => _ = trust.verify_event(&Event::Invited(grant)),
            Order::RevokeClerk(it) => _ = trust.verify_clerk_revocation(&it),
            Order::Amend(amendment) => _ = trust.verify_event(&Event::Amended(amendment)),
            _ => {}
        }
    }
    drop(serde_json::from_slice::<Status>(body).map(|status| status.history()));
    drop(serde_json::from_slice::<(GroupReport, AccountReport)>(body));
}

/// Reads a `federation.toml`, if it is sound.
pub fn federation(text: &str) -> Option<Federation> {
    let federation = Federation::parse(Path::new("federation.toml"), text).ok()?;
    drop((federation.for_devices(), crate::credentials::roots(&federation)));
    Some(federation)
}

/// Reads a `relay.toml` and, if it is sound, works out every setting from it.
pub fn config(text: &str, federation: Federation) -> Option<Config> {
    let config = Config::parse(Path::new("relay.toml"), text, |_| Ok(federation)).ok()?;
    let key = SigningKey::from_seed(&[0; 32]);
    let key = Authority::new(key.clone()).endorse(key);
    drop((config.cluster(), config.node(key), config.gateway(0), config.workers()));
    Some(config)
}

/// The same for an `edge.toml`.
pub fn edge_config(text: &str, federation: Federation) -> Option<EdgeConfig> {
    let config = EdgeConfig::parse(Path::new("edge.toml"), text, |_| Ok(federation)).ok()?;
    drop((config.gateways(), config.gateway(0), config.identity()));
    Some(config)
}
