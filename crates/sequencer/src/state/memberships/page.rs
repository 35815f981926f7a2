//! A sorted run of memberships, packed into bytes.
//!
//! An entry is two lengths, the part of its device id that differs from the previous entry's (front
//! coding), and its other fields as varints. That is about 25 bytes, where the fields take 72.

use std::hint::black_box;
use std::ops::{Deref, Range};
use std::sync::Arc;

use hawser_protocol::DeviceId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Buffers grow in steps that match an allocator's size classes, less an `Arc`'s header. So the
/// slack that it would leave anyway lets most writes be made in place.
const GROWTH_BYTES: usize = 256;
const ARC_BYTES: usize = 16;
/// A page splits above this size. A lookup reads half of a page, and a write moves the other half.
const MAX_BYTES: usize = 2048 - ARC_BYTES;
/// Room for the longest varints of one entry.
const MAX_FIELD_BYTES: usize = 40;

/// What memberships are sorted by.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct Key {
    pub(super) device: DeviceId,
    /// The group's number within its shard.
    pub(super) group: u32,
    /// The record that began the membership.
    pub(super) record: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Entry {
    pub(super) key: Key,
    pub(super) epoch: u64,
    pub(super) end: Option<End>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct End {
    pub(super) last_record: u64,
    /// Hours since the Unix epoch, rounded up.
    pub(super) hour: u32,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Page {
    /// No entry ended before this hour, which lets a sweep skip most pages unread.
    earliest_end: Option<u32>,
    devices: Filter,
    bytes: Buffer,
}

impl Page {
    /// The entries must be in order of key.
    pub(super) fn new(entries: &[Entry]) -> Self {
        let mut writer = Writer { bytes: Vec::with_capacity(MAX_BYTES), previous: 0 };
        entries.iter().for_each(|entry| writer.push(entry));
        let earliest_end = entries.iter().filter_map(|entry| Some(entry.end?.hour)).min();
        let mut devices = Filter::default();
        entries.iter().for_each(|entry| devices.insert(entry.key.device));
        Self { earliest_end, devices, bytes: Buffer::new(&[&writer.bytes]) }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub(super) fn is_full(&self) -> bool {
        self.bytes.len() > MAX_BYTES
    }

    pub(super) fn may_have_ended_before(&self, hour: u32) -> bool {
        self.earliest_end.is_some_and(|earliest| earliest < hour)
    }

    pub(super) fn may_hold(&self, device: DeviceId) -> bool {
        self.devices.may_hold(device)
    }

    /// The entries from this key on.
    pub(super) fn entries_from(&self, key: Key) -> impl Iterator<Item = Entry> {
        self.seek(key)
    }

    /// Replaces, inserts or removes the entry with this key.
    pub(super) fn set(&mut self, key: Key, entry: Option<Entry>) {
        let mut reader = self.seek(key);
        let mut writer = Writer { bytes: Vec::with_capacity(128), previous: reader.previous };
        let start = self.bytes.len() - reader.rest.len();
        // The following entry is written again, as it is coded relative to its predecessor.
        let following = reader.find(|other| other.key != key);
        entry.iter().chain(&following).for_each(|entry| writer.push(entry));
        let end = self.bytes.len() - reader.rest.len();
        self.bytes.splice(start..end, &writer.bytes);
        self.devices.insert(key.device);
        let end = entry.and_then(|entry| Some(entry.end?.hour));
        self.earliest_end = self.earliest_end.into_iter().chain(end).min();
    }

    /// A reader that is at the first entry whose key is at least this one.
    fn seek(&self, key: Key) -> Reader<'_> {
        let mut reader = Reader { rest: &self.bytes, previous: 0 };
        // Touching every cache line first lets their misses overlap, which those of a scan cannot.
        black_box(self.bytes.iter().step_by(64).fold(0, |all, byte| all ^ byte));
        let wanted = number(key.device);
        loop {
            let mut next = reader;
            // Most entries are passed on their device alone, without decoding their fields.
            let is_before = next.next_packed().is_some_and(|(device, fields)| {
                device < wanted
                    || (device == wanted && unpack(device, fields).is_some_and(|it| it.key < key))
            });
            if !is_before {
                return reader;
            }
            reader = next;
        }
    }
}

/// A Bloom filter of a page's devices. A device is in few shards, so most lookups end here.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Filter([u64; 4]);

impl Filter {
    fn insert(&mut self, device: DeviceId) {
        Self::bits(device).into_iter().for_each(|(word, bit)| self.0[word] |= bit);
    }

    fn may_hold(&self, device: DeviceId) -> bool {
        Self::bits(device).into_iter().all(|(word, bit)| self.0[word] & bit != 0)
    }

    /// An id is a hash already. Its first bytes are skipped, as the ids in a page share those.
    fn bits(device: DeviceId) -> [(usize, u64); 3] {
        let [.., a, b, c] = device.high.to_be_bytes();
        [a, b, c].map(|byte| (usize::from(byte / 64), 1 << (byte % 64)))
    }
}

/// Bytes that are shared with snapshots, and copied only if they are changed while shared.
#[derive(Debug, Clone, Default)]
struct Buffer {
    storage: Arc<[u8]>,
    len: usize,
}

impl Buffer {
    fn new(parts: &[&[u8]]) -> Self {
        let mut bytes = parts.concat();
        let len = bytes.len();
        bytes.resize((len + ARC_BYTES).next_multiple_of(GROWTH_BYTES) - ARC_BYTES, 0);
        Self { storage: bytes.into(), len }
    }

    fn splice(&mut self, old: Range<usize>, new: &[u8]) {
        let len = self.len - old.len() + new.len();
        match Arc::get_mut(&mut self.storage).filter(|storage| len <= storage.len()) {
            Some(storage) => {
                storage.copy_within(old.end..self.len, old.start + new.len());
                storage[old.start..][..new.len()].copy_from_slice(new);
                self.len = len;
            }
            None => *self = Self::new(&[&self[..old.start], new, &self[old.end..]]),
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.storage[..self.len]
    }
}

impl Serialize for Buffer {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Buffer {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(from).map(|bytes| Self::new(&[bytes]))
    }
}

struct Writer {
    bytes: Vec<u8>,
    previous: u128,
}

impl Writer {
    fn push(&mut self, &Entry { key: Key { device, group, record }, epoch, end }: &Entry) {
        let device = number(device);
        let shared = (device ^ self.previous).leading_zeros() as usize / 8;
        let mut buffer = [0; MAX_FIELD_BYTES];
        let fields = match end {
            Some(End { last_record, hour }) => {
                let length = last_record.wrapping_sub(record);
                postcard::to_slice(&(group, record, epoch, length, hour), &mut buffer)
            }
            None => postcard::to_slice(&(group, record, epoch), &mut buffer),
        };
        let fields = fields.expect("the buffer holds the longest varints");
        self.bytes.extend([shared as u8, fields.len() as u8]);
        self.bytes.extend_from_slice(&device.to_be_bytes()[shared..]);
        self.bytes.extend_from_slice(fields);
        self.previous = device;
    }
}

#[derive(Clone, Copy)]
struct Reader<'a> {
    rest: &'a [u8],
    previous: u128,
}

impl<'a> Reader<'a> {
    /// The next entry's device, and its other fields still encoded.
    #[inline]
    fn next_packed(&mut self) -> Option<(u128, &'a [u8])> {
        let (&[shared, length], rest) = self.rest.split_first_chunk()?;
        let (suffix, after) = rest.split_at_checked(16usize.checked_sub(shared.into())?)?;
        let (fields, after) = after.split_at_checked(length.into())?;
        // Loading 16 bytes and shifting is several times faster than copying just the suffix.
        let loaded = rest.first_chunk().copied().unwrap_or_else(|| {
            std::array::from_fn(|index| suffix.get(index).copied().unwrap_or(0))
        });
        let shift = |bits: u128| bits.unbounded_shr(8 * u32::from(shared));
        self.previous = self.previous & !shift(u128::MAX) | shift(u128::from_be_bytes(loaded));
        self.rest = after;
        Some((self.previous, fields))
    }
}

impl Iterator for Reader<'_> {
    type Item = Entry;

    fn next(&mut self) -> Option<Entry> {
        let (device, fields) = self.next_packed()?;
        unpack(device, fields)
    }
}

/// Ids and these numbers have the same order.
fn number(device: DeviceId) -> u128 {
    u128::from_be_bytes(device.to_bytes())
}

fn unpack(device: u128, fields: &[u8]) -> Option<Entry> {
    let device = DeviceId::from_bytes(device.to_be_bytes());
    let ((group, record, epoch), rest): ((u32, u64, u64), _) =
        postcard::take_from_bytes(fields).ok()?;
    let end = if rest.is_empty() { None } else { Some(postcard::from_bytes(rest).ok()?) };
    let end = end.map(|(length, hour)| End { last_record: record.wrapping_add(length), hour });
    Some(Entry { key: Key { device, group, record }, epoch, end })
}
