//! How a device authenticates itself and its requests to a relay, through an edge that neither trusts.
//!
//! An edge's Challenge ends with a *link key*, which its relay has made for that edge alone. From that
//! and its own key, the device derives a MAC key that the relay can derive too, and the edge cannot.
//! Tag 0 is part of its Hello's proof, and each request that could change anything gets the next.
//!
//! A device that sees a link key never gives the plain proof, whatever version the Challenge names. So
//! no edge can pass it off as a device of version 6, which gives that proof and tags nothing.
//! See journal/decisions/devices-tag-requests-through-edges.md.

use bytes::Bytes;
use hawser_mls::{AgreementKey, MacKey, SIGNATURE_LEN, SignaturePublicKey, SigningKey};
use prost::encoding::encode_varint;

use crate::fields::{take_delimited, take_number};
use crate::statement::Statement;
use crate::wire::{Certificate, Challenge, DeviceFrame, Message, Request, request::Kind};

/// The length of an edge's nonce: 32 random bytes, and then the link key.
pub const KEYED_NONCE_BYTES: usize = 64;
/// A wrong tag ends its session, so a forger has one guess.
const MAC_BYTES: usize = 12;
/// The key of a DeviceFrame's field 2, which follows the request that it is for.
const TAG_KEY: u8 = 0x12;

impl Challenge {
    /// The key of the relay behind it, if it is from an edge that has one.
    pub fn link_key(&self) -> Option<&[u8; 32]> {
        self.nonce.last_chunk().filter(|_| self.nonce.len() == KEYED_NONCE_BYTES)
    }
}

impl Request {
    /// Whether a relay takes it from an edge only with its tag. The rest end at the edge, or are what
    /// that says of its sessions: that they have begun or ended, and where they want to read.
    pub fn needs_tag(&self) -> bool {
        use Kind::{ChunkCredit, Credit, Follow, Hello, Offers, Ping, Resume, Sleep, Unfollow};
        !matches!(
            self.kind,
            Some(Hello(_) | Sleep(_) | Offers(_) | Follow(_) | Unfollow(_))
                | Some(Ping(_) | Credit(_) | ChunkCredit(_) | Resume(_))
        )
    }
}

/// One end of one session's tags.
#[derive(Debug, Clone)]
pub struct Tags {
    key: MacKey,
    /// The number of the last that was made, or accepted.
    last: u64,
}

impl Tags {
    /// A device's proof for a Challenge, and its end of the tags if that has a link key.
    pub(crate) fn prove(key: &SigningKey, challenge: &Challenge) -> (Bytes, Option<Self>) {
        let Some(link_key) = challenge.link_key() else {
            return (Statement::hello(challenge).sign(key), None);
        };
        let statement = Statement::keyed_hello(challenge);
        let tags = statement.agree(key, link_key).map(|key| Self { key, last: 0 });
        // No relay makes a key that gives no tags, so that proof need not hold.
        let mac = tags.as_ref().map_or([0; MAC_BYTES], |it| it.mac(&[]));
        ([&statement.sign(key)[..], &mac].concat().into(), tags)
    }

    /// Appends requests to a DeviceFrame, each with its tag if there are tags and it needs one.
    pub fn frame(tags: Option<&mut Self>, requests: Vec<Request>) -> Vec<u8> {
        let frame = DeviceFrame { requests };
        let Some(tags) = tags else { return frame.encode_to_vec() };
        let mut out = Vec::with_capacity(frame.encoded_len() + 24 * frame.requests.len());
        for request in &frame.requests {
            let start = out.len();
            prost::encoding::message::encode(1, request, &mut out);
            if request.needs_tag() {
                tags.last += 1;
                let (mac, length_at) = (tags.mac(&out[start..]), out.len() + 1);
                out.extend([TAG_KEY, 0]);
                encode_varint(tags.last, &mut out);
                out.extend(mac);
                out[length_at] = (out.len() - length_at - 1) as u8;
            }
        }
        out
    }

    /// Takes the tag at the front of what is left of a DeviceFrame, if there is one.
    pub fn take<'a>(frame: &mut &'a [u8]) -> Option<&'a [u8]> {
        let mut rest = frame.strip_prefix(&[TAG_KEY])?;
        let tag = take_delimited(&mut rest).filter(|it| it.len() <= 10 + MAC_BYTES)?;
        *frame = rest;
        Some(tag)
    }

    /// Whether this is the tag of a request, as its frame holds it, and later than every other so far.
    /// An edge may leave some out, but can neither repeat nor reorder any.
    #[must_use]
    pub fn accept(&mut self, request: &[u8], mut tag: &[u8]) -> bool {
        let number = take_number(&mut tag).filter(|it| *it > self.last);
        number.filter(|it| self.holds(*it, request, tag)).map(|it| self.last = it).is_some()
    }

    fn mac(&self, request: &[u8]) -> [u8; MAC_BYTES] {
        let whole = self.key.tag(&self.last.to_be_bytes(), request);
        std::array::from_fn(|at| whole[at])
    }

    fn holds(&self, number: u64, request: &[u8], mac: &[u8]) -> bool {
        mac.len() == MAC_BYTES && self.key.verify(&number.to_be_bytes(), request, mac)
    }
}

/// What a relay makes of a proof that holds.
#[derive(Debug)]
pub enum Proved {
    /// The device tags its requests.
    Tagging(Tags),
    /// It has given the plain proof, and tags nothing.
    Plain,
}

impl Certificate {
    /// Whether `proof` has this device's signature over a challenge. That is all that an edge can check.
    pub fn is_proved_by(&self, challenge: &Challenge, proof: &[u8]) -> bool {
        match proof.split_at_checked(SIGNATURE_LEN) {
            Some((signature, mac)) if mac.len() == MAC_BYTES && challenge.link_key().is_some() => {
                Statement::keyed_hello(challenge).is_signed_by(&self.device_key, signature)
            }
            _ => Statement::hello(challenge).is_signed_by(&self.device_key, proof),
        }
    }

    /// Checks a proof for the relay that made the challenge's link key. Tag 0 shows that the device has
    /// its key, so the signature before it is passed over.
    pub fn prove_to(&self, link: &AgreementKey, to: &Challenge, proof: &[u8]) -> Option<Proved> {
        let mac = proof.get(SIGNATURE_LEN..)?;
        if mac.is_empty() {
            return self.is_proved_by(to, proof).then_some(Proved::Plain);
        }
        let device_key = SignaturePublicKey::from_slice(&self.device_key)?;
        let tags = Tags { key: Statement::keyed_hello(to).agree_with(link, &device_key)?, last: 0 };
        tags.holds(0, &[], mac).then_some(Proved::Tagging(tags))
    }
}
