//! A stand-in for a push service (RFC 8030) on loopback, which accepts and notes every push.
//!
//! All subscriptions share one key. Pushes are decrypted after the run, so as to cost it nothing.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use anyhow::Context;
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::agreement::{ECDH_P256, PrivateKey, UnparsedPublicKey, agree};
use aws_lc_rs::hmac;
use hawser_checker::Push;
use hawser_protocol::wire::PushSubscription;
use hawser_workload::{DeviceId, GroupId, Plan};
use rayon::prelude::*;
use serde_json::Value;

use crate::cast::Keys;
use crate::script::Zero;

const AUTH_SECRET: [u8; 16] = [7; 16];
const BACKLOG: i32 = 4096;

pub(crate) struct PushService {
    address: SocketAddr,
    key: PrivateKey,
    requests: mpsc::Receiver<Request>,
}

struct Request {
    at: Instant,
    device: DeviceId,
    body: Vec<u8>,
}

impl PushService {
    pub(crate) fn start() -> anyhow::Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        rustix::net::listen(&listener, BACKLOG)?;
        let (address, (sender, requests)) = (listener.local_addr()?, mpsc::channel());
        thread::spawn(move || {
            for socket in listener.incoming() {
                let (socket, sender) =
                    (socket.expect("there are descriptors left"), sender.clone());
                thread::spawn(move || serve(&socket, &sender));
            }
        });
        Ok(Self { address, key: PrivateKey::generate(&ECDH_P256)?, requests })
    }

    /// A device appends its number to the endpoint.
    pub(crate) fn subscription(&self) -> anyhow::Result<PushSubscription> {
        Ok(PushSubscription {
            endpoint: format!("http://{}/", self.address),
            p256dh: self.key.compute_public_key()?.as_ref().to_vec().into(),
            auth: AUTH_SECRET.to_vec().into(),
            app_url: "https://app.example/".into(),
        })
    }

    /// All that has arrived, in order of time.
    pub(crate) fn finish(self, plan: &Plan, keys: &Keys, zero: Zero) -> anyhow::Result<Vec<Push>> {
        let groups = (0..plan.groups().len() as u32).map(GroupId);
        let groups: HashMap<_, _> =
            groups.map(|it| (keys.group_id(plan, it).to_string(), it)).collect();
        let (key, public) = (&self.key, self.subscription()?.p256dh);
        let mut requests = Vec::from_iter(self.requests.try_iter());
        requests.sort_by_key(|request| request.at);
        let read = |Request { at, device, mut body }| {
            let group = decrypt(key, &public, &mut body)
                .and_then(|it| groups.get(it["notification"]["data"]["group"].as_str()?).copied())
                .with_context(|| format!("a push to {device} is unreadable, or names no group"))?;
            Ok(Push { at: zero.time(at), device, group })
        };
        requests.into_par_iter().map(read).collect()
    }
}

/// Answers one connection's requests, until it ends.
fn serve(mut socket: &TcpStream, requests: &mpsc::Sender<Request>) -> Option<()> {
    let mut reader = BufReader::new(socket);
    loop {
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") {
            reader.read_until(b'\n', &mut head).ok().filter(|bytes| *bytes > 0)?;
        }
        let mut headers = [httparse::EMPTY_HEADER; 32];
        let mut request = httparse::Request::new(&mut headers);
        request.parse(&head).ok()?;
        let device = DeviceId(request.path?.strip_prefix('/')?.parse().ok()?);
        let length =
            request.headers.iter().find(|it| it.name.eq_ignore_ascii_case("content-length"));
        let length: u16 = str::from_utf8(length?.value).ok()?.parse().ok()?;
        let mut body = vec![0; length.into()];
        reader.read_exact(&mut body).ok()?;
        requests.send(Request { at: Instant::now(), device, body }).ok()?;
        socket.write_all(b"HTTP/1.1 201 Created\r\ncontent-length: 0\r\n\r\n").ok()?;
    }
}

/// By section 3.4 of RFC 8291. Each HKDF there takes one HMAC to extract and one to expand.
fn decrypt(key: &PrivateKey, public: &[u8], body: &mut [u8]) -> Option<Value> {
    let mac = |key: &[u8], data: &[u8]| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), data);
    let hkdf = |salt: &[u8], secret: &[u8], info: &[u8]| {
        mac(mac(salt, secret).as_ref(), &[info, &[1]].concat()).as_ref().to_vec()
    };
    let (header, record) = body.split_at_mut_checked(86)?;
    let (salt, sender) = (&header[..16], &header[21..]);
    let info = [b"WebPush: info\0", public, sender].concat();
    let sender = UnparsedPublicKey::new(&ECDH_P256, sender);
    let secret = agree(key, sender, (), |shared| Ok(hkdf(&AUTH_SECRET, shared, &info))).ok()?;
    let key = hkdf(salt, &secret, b"Content-Encoding: aes128gcm\0");
    let nonce = hkdf(salt, &secret, b"Content-Encoding: nonce\0");
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key[..16]).ok()?);
    let nonce = Nonce::try_assume_unique_for_key(&nonce[..12]).ok()?;
    let padded = key.open_in_place(nonce, Aad::empty(), record).ok()?;
    serde_json::from_slice(&padded[..padded.iter().rposition(|byte| *byte != 0)?]).ok()
}
