//! Mutating an encoded Protocol Buffers message, field by field.
//!
//! It works on the wire format and knows no schema, so it covers any field that is added later.

use fastrand::Rng;
use prost::encoding::{decode_varint, encode_varint};

const VARINT: u64 = 0;
const FIXED_64: u64 = 1;
const DELIMITED: u64 = 2;
/// The most that one mutation adds.
const GROWTH_BYTES: usize = 256 << 10;

#[derive(Clone)]
struct Field {
    key: u64,
    /// Without its length, if it has one.
    value: Vec<u8>,
}

/// Changes one field of a message, at any depth.
pub(crate) fn mutate(message: &[u8], rng: &mut Rng) -> Vec<u8> {
    let Some(mut fields) = parse(message).filter(|fields| !fields.is_empty()) else {
        return mutate_bytes(message, rng);
    };
    let at = rng.usize(..fields.len());
    match (rng.u32(..12), fields[at].key & 7) {
        (0, _) => drop(fields.remove(at)),
        (1, _) => {
            let most = (GROWTH_BYTES / (fields[at].value.len() + 2)).max(1);
            let copies = if rng.bool() { 1 } else { rng.usize(1..=most) };
            fields.extend(vec![fields[at].clone(); copies]);
        }
        (2, _) => fields.push(random_field(rng)),
        (_, VARINT) => {
            let old = decode_varint(&mut &fields[at].value[..]).unwrap_or_default();
            fields[at].value = varint(boundary(old, rng));
        }
        (_, FIXED_64) => fields[at].value[rng.usize(..8)] ^= 1 << rng.u32(..8),
        _ => fields[at].value = mutate(&fields[at].value, rng),
    }
    encode(&fields)
}

/// A message whose one field has a random number, and is a message of random fields.
pub(crate) fn random_request(rng: &mut Rng) -> Vec<u8> {
    let fields = Vec::from_iter((0..rng.usize(..6)).map(|_| random_field(rng)));
    delimited(rng.u64(1..32), encode(&fields))
}

/// A message with only this field.
pub(crate) fn delimited(number: u64, value: Vec<u8>) -> Vec<u8> {
    encode(&[Field { key: number << 3 | DELIMITED, value }])
}

fn mutate_bytes(bytes: &[u8], rng: &mut Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    match rng.u32(..4) {
        0 => bytes.truncate(rng.usize(..=bytes.len())),
        1 => bytes.resize(bytes.len() + rng.usize(..=GROWTH_BYTES), 0),
        _ if bytes.is_empty() => bytes.push(rng.u8(..)),
        _ => {
            let at = rng.usize(..bytes.len());
            bytes[at] ^= 1 << rng.u32(..8);
        }
    }
    bytes
}

fn random_field(rng: &mut Rng) -> Field {
    let key = rng.u64(1..16) << 3;
    match rng.bool() {
        true => Field { key: key | VARINT, value: varint(boundary(0, rng)) },
        false => Field { key: key | DELIMITED, value: vec![0; rng.usize(..100)] },
    }
}

fn boundary(old: u64, rng: &mut Rng) -> u64 {
    [0, 1, old.wrapping_add(1), old.wrapping_sub(1), u32::MAX.into(), u64::MAX][rng.usize(..6)]
}

/// `None` if the bytes are not a message.
fn parse(mut message: &[u8]) -> Option<Vec<Field>> {
    let mut fields = Vec::new();
    while !message.is_empty() {
        let key = decode_varint(&mut message).ok().filter(|key| key >> 3 > 0)?;
        let length = match key & 7 {
            VARINT => message.iter().position(|byte| *byte < 0x80)? + 1,
            FIXED_64 => 8,
            DELIMITED => decode_varint(&mut message).ok()?.try_into().ok()?,
            _ => return None,
        };
        fields.push(Field { key, value: message.split_off(..length)?.to_vec() });
    }
    Some(fields)
}

fn encode(fields: &[Field]) -> Vec<u8> {
    let mut out = Vec::new();
    for Field { key, value } in fields {
        encode_varint(*key, &mut out);
        if key & 7 == DELIMITED {
            encode_varint(value.len() as u64, &mut out);
        }
        out.extend_from_slice(value);
    }
    out
}

fn varint(number: u64) -> Vec<u8> {
    let mut out = Vec::new();
    encode_varint(number, &mut out);
    out
}

#[cfg(test)]
mod tests {
    use hawser_protocol::wire::{Ask, DeviceId, GroupId, Message, Removal, Request, request::Kind};

    use super::*;

    #[test]
    fn mutations_reach_nested_fields_and_mostly_still_decode() {
        let (group, asker) = (GroupId { high: 1, low: 2 }, DeviceId { high: 3, low: 4 });
        let removal = Removal { asker, epoch: 7, targets: vec![asker], ..Removal::default() };
        let request = Request::from(Ask { group, removals: vec![removal], ..Ask::default() });
        let (encoded, rng) = (request.encode_to_vec(), &mut Rng::with_seed(1));
        let mutants = (0..1000).filter_map(|_| Request::decode(&mutate(&encoded, rng)[..]).ok());
        let asks =
            mutants.filter_map(|it| if let Kind::Ask(ask) = it.kind? { Some(ask) } else { None });
        let removals = Vec::from_iter(asks.filter_map(|ask| ask.removals.into_iter().next()));
        assert!(removals.len() > 500, "{}", removals.len());
        assert!(removals.iter().any(|it| it.epoch == u64::MAX));
        assert!(removals.iter().any(|it| it.targets.len() > 1000));
    }
}
