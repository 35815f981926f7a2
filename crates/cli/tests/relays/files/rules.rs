//! What a relay takes and serves of a file's parts, and from whom.

use bytes::Bytes;
use hawser_protocol::limits::{PART_BYTES, PERSON_UPLOADS, SLICE_BYTES};
use hawser_protocol::wire::{DatedPost, Fetch, Reason, Upload, notice::Kind};

use super::holds;
use crate::fleet::{FORGETFUL, Fleet, eventually};
use crate::phone::{GROUP, Phone};

struct Part {
    digest: Bytes,
    bytes: Bytes,
}

impl Part {
    fn random(size: usize) -> Self {
        let mut bytes = vec![0; size];
        rand::fill(&mut bytes[..]);
        Self { digest: hawser_mls::hash(&[&bytes]).to_vec().into(), bytes: bytes.into() }
    }

    fn slice(&self, offset: usize) -> Upload {
        let (digest, size) = (self.digest.clone(), self.bytes.len());
        let slice = self.bytes.slice(offset..size.min(offset + SLICE_BYTES));
        Upload { group: GROUP, digest, size: size as u32, offset: offset as u32, slice }
    }

    /// What the relay has after this slice, and until when that is good.
    fn send(&self, phone: &mut Phone, offset: usize) -> (usize, u64) {
        phone.ask(self.slice(offset), |notice| match notice {
            Kind::Receipt(it) if it.digest == self.digest => {
                Some((it.received as usize, it.until_ms))
            }
            _ => None,
        })
    }

    fn store(&self, phone: &mut Phone) -> u64 {
        let mut offset = 0;
        eventually("a receipt", || {
            let (received, until_ms) = self.send(phone, offset);
            offset = received;
            (until_ms > 0).then_some(until_ms)
        })
    }

    fn fetch(&self, phone: &Phone) -> Fetch {
        Fetch {
            group: GROUP,
            digest: self.digest.clone(),
            offset: 0,
            cursor: phone.cursor.unwrap_or(0),
        }
    }

    fn is_served(&self, phone: &mut Phone) -> bool {
        phone.ask(self.fetch(phone), |notice| match notice {
            Kind::Slice(slice) => Some(slice.bytes == self.slice(0).slice),
            Kind::Refusal(refusal) if refusal.reason().is_final() => Some(false),
            _ => None,
        })
    }
}

#[test]
fn only_members_store_and_fetch_and_no_byte_of_a_part_enters_a_log() {
    let fleet = Fleet::start(3, "");
    let [mut ada, mut bram] = Phone::crew(&fleet, [0, 1]);
    let mut stranger = Phone::enrol(&fleet, 2, "stranger");
    let [early, late, unsent] = [(); 3].map(|()| Part::random(3 * SLICE_BYTES));
    early.store(&mut ada);
    ada.remove(bram.id());
    late.store(&mut ada);

    for outsider in [&mut stranger, &mut bram] {
        assert_eq!(outsider.refusal(unsent.slice(0)), Reason::NotAMember);
        assert_eq!(outsider.refusal(early.slice(0)), Reason::NotAMember);
        assert!(!late.is_served(outsider));
    }
    assert_eq!(stranger.refusal(early.fetch(&stranger)), Reason::Forbidden);
    assert_eq!(bram.refusal(late.fetch(&bram)), Reason::Forbidden);
    assert!(early.is_served(&mut bram) && late.is_served(&mut ada) && !unsent.is_served(&mut ada));

    // With three nodes each fragment is a plain copy, so the search can find what is there.
    let post = ada.seal("in the log");
    ada.line.send(vec![post.clone().into()]);
    for node in 0..3 {
        let (log, archive) = (fleet.path(node, "data/log"), fleet.path(node, "data/archive"));
        eventually("the post", || holds(&log, &post.ciphertext).then_some(()));
        for needle in [0, SLICE_BYTES, 2 * SLICE_BYTES].map(|at| &early.bytes[at..at + 16]) {
            eventually("the fragment", || holds(&archive, needle).then_some(()));
            assert!(!holds(&log, needle));
        }
    }
}

#[test]
fn uploads_are_held_to_their_hash_their_size_and_their_share() {
    let fleet = Fleet::start(1, "");
    let [mut ada, mut bram] = Phone::crew(&fleet, [0, 0]);
    let part = Part::random(100);
    let forged = Upload { slice: Part::random(100).bytes, ..part.slice(0) };
    assert_eq!(bram.refusal(forged), Reason::Invalid);
    part.store(&mut ada);
    assert!(part.is_served(&mut bram));
    assert_eq!(ada.refusal(Part::random(PART_BYTES + 1).slice(0)), Reason::TooLarge);
    assert_eq!(ada.refusal(Upload { offset: u32::MAX, ..part.slice(0) }), Reason::TooLarge);

    let [one_more, another] = [(); 2].map(|()| Part::random(100));
    let abandoned = [(); PERSON_UPLOADS].map(|()| Part::random(PART_BYTES));
    bram.line.send(abandoned.iter().chain([&one_more]).map(|part| part.slice(0).into()).collect());
    let refusal = std::iter::from_fn(|| bram.line.wait()).find_map(|notice| match notice {
        Kind::Refusal(refusal) => Some(refusal.reason()),
        _ => None,
    });
    assert_eq!(refusal, Some(Reason::Overloaded));
    another.store(&mut ada);
    one_more.store(&mut bram);
    assert_eq!(abandoned[0].send(&mut bram, SLICE_BYTES), (0, 0), "it has given up its room");
}

#[test]
fn a_message_is_not_taken_once_its_file_could_expire_before_it() {
    let fleet = Fleet::init(3, FORGETFUL).with_movable_clock().launched();
    let mut ada = Phone::enrol(&fleet, 0, "ada");
    ada.create();
    let (part, post) = (Part::random(100), ada.seal("see the file"));
    let until_ms = part.store(&mut ada);
    crate::retention::skip_to(&fleet, 0.99);
    ada.reconnect(&fleet, 0);
    let is_taken = |phone: &mut Phone, until_ms| {
        phone.line.send(vec![DatedPost { post: post.clone(), until_ms }.into()]);
        std::iter::from_fn(|| phone.line.wait()).find_map(|notice| match notice {
            Kind::Record(_) => Some(true),
            Kind::Refusal(refusal) if refusal.detail.contains("stored again") => Some(false),
            _ => None,
        })
    };
    assert_eq!(is_taken(&mut ada, until_ms), Some(false));
    assert_eq!(part.send(&mut ada, 100), (0, 0));
    let until_ms = part.store(&mut ada);
    assert_eq!(is_taken(&mut ada, until_ms), Some(true));
}
