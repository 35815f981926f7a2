//! Entries for the tests of both histories: this crate's, and the native store's.

use hawser_device::Peer;
use hawser_device::internal::DeviceRng;
use hawser_protocol::wire::{Payload, Text};
use hawser_protocol::{AccountId, DeviceId, GroupId};

use crate::timeline::{Entry, Kind, Message};

/// The person whose history it is.
pub const ME: &str = "ada";

pub fn message(person: &str, record: u64, payload: Payload) -> Kind {
    let account = AccountId::from_seed(person, &[]);
    let sender = Peer { device: DeviceId::default(), account, person: person.into() };
    let (record, payload) = (Some(record), payload.to_bytes());
    Kind::Message(Message { sender, record, epoch: Some(0), payload })
}

pub fn text(body: String, lifetime_s: u32) -> Payload {
    Text { body, lifetime_s, ..Text::default() }.into()
}

pub fn entry(group: GroupId, time_ms: u64, kind: Kind) -> Entry {
    Entry { group, time_ms, ends: None, kind }
}

pub fn random_kind(rng: &mut DeviceRng, record: u64) -> Kind {
    let (person, earlier) = ([ME, "eve", "eve"][rng.below(3) as usize], rng.below(record));
    let mention = if rng.below(60) == 0 { "@ada" } else { "" };
    let padding = "x".repeat([0, 0, 0, 100, 3000][rng.below(5) as usize]);
    let body = format!("box{} {mention} {padding}", rng.below(10));
    let payload = match rng.below(400) {
        0 => return Kind::Declined { kept: rng.below(3).checked_sub(1) },
        1..10 => return Kind::Removed { epoch: rng.below(2), by: None },
        10..20 => return Kind::Done { epoch: None },
        20..30 => {
            return Kind::Failed {
                reason: String::new(),
                payload: Some(text(body, 50).to_bytes()),
            };
        }
        30..70 => Payload::edit(earlier, body),
        70..110 => Payload::deletion(earlier),
        110..150 => Payload::reaction(earlier, "+"),
        150..210 => text(body, 1 + rng.below(200) as u32),
        _ => text(body, 0),
    };
    message(person, record, payload)
}
