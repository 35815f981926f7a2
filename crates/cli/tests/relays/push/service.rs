//! A stand-in for a push service and the browser behind it, on loopback.

use std::collections::{BTreeMap, VecDeque};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::agreement::{ECDH_P256, PrivateKey, UnparsedPublicKey, agree};
use aws_lc_rs::{hmac, signature};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use hawser_protocol::wire::PushSubscription;
use serde_json::Value;

use crate::fleet::{TIMEOUT, eventually};

const AUTH: [u8; 16] = [9; 16];

pub(super) struct Service {
    listener: TcpListener,
    key: PrivateKey,
    received: VecDeque<Delivery>,
}

/// A request that has yet to be answered.
pub(super) struct Delivery {
    pub(super) name: String,
    pub(super) headers: BTreeMap<String, String>,
    pub(super) payload: Value,
    socket: TcpStream,
}

impl Service {
    pub(super) fn new() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        Self { listener, key: PrivateKey::generate(&ECDH_P256).unwrap(), received: VecDeque::new() }
    }

    pub(super) fn origin(&self) -> String {
        format!("http://{}", self.listener.local_addr().unwrap())
    }

    pub(super) fn subscription(&self, name: &str) -> PushSubscription {
        PushSubscription {
            endpoint: format!("{}/{name}", self.origin()),
            p256dh: self.key.compute_public_key().unwrap().as_ref().to_vec().into(),
            auth: AUTH.to_vec().into(),
            app_url: "https://app.example/".into(),
        }
    }

    /// Whether nobody has connected since the last request was taken.
    pub(super) fn is_quiet(&self) -> bool {
        self.received.is_empty() && self.listener.accept().is_err()
    }

    /// The next request for the subscription of this name.
    #[track_caller]
    pub(super) fn next(&mut self, name: &str) -> Delivery {
        eventually("a push", || {
            if let Ok((socket, _)) = self.listener.accept() {
                self.received.extend(self.read(socket));
            }
            self.received.remove(self.received.iter().position(|it| it.name == name)?)
        })
    }

    fn read(&self, socket: TcpStream) -> Option<Delivery> {
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        let mut reader = BufReader::new(&socket);
        let mut lines = (&mut reader).lines().map_while(Result::ok).take_while(|it| !it.is_empty());
        let name = lines.next()?.strip_prefix("POST /")?.split(' ').next()?.to_owned();
        let header = |line: String| line.split_once(": ").map(|(k, v)| (k.into(), v.into()));
        let headers: BTreeMap<String, String> = lines.filter_map(header).collect();
        let mut body = vec![0; headers.get("content-length")?.parse().unwrap()];
        reader.read_exact(&mut body).ok()?;
        Some(Delivery { name, headers, payload: self.decrypt(&mut body), socket })
    }

    /// By the steps in section 3.4 of RFC 8291.
    fn decrypt(&self, body: &mut [u8]) -> Value {
        let mac = |key: &[u8], data: &[u8]| {
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), data).as_ref().to_vec()
        };
        let (header, record) = body.split_at_mut(86);
        let (salt, theirs) = (&header[..16], &header[21..]);
        let peer = UnparsedPublicKey::new(&ECDH_P256, theirs);
        let combined = agree(&self.key, peer, (), |shared| Ok(mac(&AUTH, shared))).unwrap();
        let info = [b"WebPush: info\0", &self.subscription("").p256dh[..], theirs, &[1]].concat();
        let secret = mac(salt, &mac(&combined, &info));
        let key = mac(&secret, b"Content-Encoding: aes128gcm\0\x01");
        let nonce = mac(&secret, b"Content-Encoding: nonce\0\x01");
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key[..16]).unwrap());
        let nonce = Nonce::try_assume_unique_for_key(&nonce[..12]).unwrap();
        let padded = key.open_in_place(nonce, Aad::empty(), record).unwrap();
        serde_json::from_slice(&padded[..padded.iter().rposition(|it| *it == 2).unwrap()]).unwrap()
    }
}

impl Delivery {
    /// `head` is the status, and any headers.
    pub(super) fn answer(mut self, head: &str) {
        let response = format!("HTTP/1.1 {head}\r\ncontent-length: 0\r\nconnection: close\r\n\r\n");
        drop(self.socket.write_all(response.as_bytes()));
    }

    /// The claims of its VAPID token, which this key must have signed.
    pub(super) fn claims(&self, key: &[u8]) -> Value {
        let header = self.headers["authorization"].strip_prefix("vapid t=").unwrap();
        let (token, named) = header.split_once(", k=").unwrap();
        assert_eq!(BASE64.decode(named).unwrap(), key);
        let (signed, proof) = token.rsplit_once('.').unwrap();
        let key = signature::UnparsedPublicKey::new(&signature::ECDSA_P256_SHA256_FIXED, key);
        key.verify(signed.as_bytes(), &BASE64.decode(proof).unwrap()).unwrap();
        serde_json::from_slice(&BASE64.decode(signed.split_once('.').unwrap().1).unwrap()).unwrap()
    }
}
