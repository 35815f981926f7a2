//! Blanking the tags that locate a video in the containers that phones do not write.

use std::ops::Range;

use crc::{Algorithm, CRC_32_CKSUM, Crc};
use memchr::memmem;

use super::{SIGNATURES, contains};

type Clear = fn(&mut [u8]);

/// How each container's files begin, and what clears them.
pub(super) const CONTAINERS: [(&[u8], Clear); 3] =
    [(b"FLV\x01", clear_flv), (b"OggS\0", clear_ogg), (b"\x1a\x45\xdf\xa3", clear_matroska)];

/// How the names of such tags begin. A converter copies an iPhone's under its own name.
const NAMES: &[&[u8]] = &[b"location", b"LOCATION", b"Location", b"com.apple.quicktime.location"];
const LEAST_NAME: usize = NAMES[0].len();

/// RFC 3533, section 6.
const OGG_CRC: Crc<u32> = Crc::<u32>::new(&Algorithm { xorout: 0, ..CRC_32_CKSUM });
const OGG_HEADER_BYTES: usize = 27;

/// Elements of RFC 9559 and RFC 8794.
const TAGS: &[u8] = b"\x12\x54\xc3\x67";
const TAG: &[u8] = b"\x73\x73";
const SIMPLE_TAG: &[u8] = b"\x67\xc8";
const TAG_NAME: &[u8] = b"\x45\xa3";
const TAG_STRING: &[u8] = b"\x44\x87";
const CHECKSUM: &[u8] = b"\xbf";
const VOID: u8 = 0xec;
const DEPTH: usize = 5;

fn starts_of(bytes: &[u8], names: &[&[u8]]) -> Vec<usize> {
    names.iter().flat_map(|name| memmem::find_iter(bytes, name).take(SIGNATURES)).collect()
}

/// The bytes that follow a length of two bytes.
fn counted(file: &[u8], at: usize) -> Option<Range<usize>> {
    let end = at + 2 + usize::from(u16::from_be_bytes(*file.get(at..)?.first_chunk()?));
    (end <= file.len()).then_some(at + 2..end)
}

/// A property is a counted name, the type 2 and a counted string.
fn clear_flv(file: &mut [u8]) {
    for at in starts_of(file, NAMES).into_iter().filter_map(|it| it.checked_sub(2)) {
        if let Some(name) = counted(file, at).filter(|it| file.get(it.end) == Some(&2))
            && (LEAST_NAME..=u8::MAX.into()).contains(&name.len())
            && let Some(value) = counted(file, name.end + 1)
        {
            [name, value].into_iter().for_each(|it| file[it].fill(b' '));
        }
    }
}

fn clear_ogg(mut file: &mut [u8]) {
    while let Some((header, length)) = ogg_page(file) {
        let (page, rest) = file.split_at_mut(length);
        if clear_comments(&mut page[header..]) {
            page[22..26].fill(0);
            let checksum = OGG_CRC.checksum(page);
            page[22..26].copy_from_slice(&checksum.to_le_bytes());
        }
        file = rest;
    }
}

/// The lengths of the first page's header, and of the whole of it.
fn ogg_page(file: &[u8]) -> Option<(usize, usize)> {
    let fixed = file.first_chunk::<OGG_HEADER_BYTES>().filter(|it| it.starts_with(b"OggS"))?;
    let header = OGG_HEADER_BYTES + usize::from(fixed[OGG_HEADER_BYTES - 1]);
    let body: usize = file.get(OGG_HEADER_BYTES..header)?.iter().map(|it| usize::from(*it)).sum();
    (header + body <= file.len()).then_some((header, header + body))
}

/// A Vorbis comment is a length of four bytes and `NAME=value`. Returns whether any was blanked.
fn clear_comments(body: &mut [u8]) -> bool {
    let comment = |at: usize| {
        let length = u32::from_le_bytes(*body[..at].last_chunk()?) as usize;
        let text = str::from_utf8(body[at..].get(..length)?).ok()?;
        Some([at..at + text.find('=')?, at + text.find('=')? + 1..at + length])
    };
    let parts = Vec::from_iter(starts_of(body, NAMES).into_iter().filter_map(comment).flatten());
    parts.iter().for_each(|it| body[it.clone()].fill(b' '));
    !parts.is_empty()
}

fn clear_matroska(file: &mut [u8]) {
    let mut done = 0;
    for start in starts_of(file, &[TAGS]) {
        let tags = elements(file, start..file.len()).next().filter(|_| start >= done);
        if let Some((_, body)) = tags.filter(|(_, it)| is_filled(file, it.clone())) {
            done = body.end;
            clear_element(file, body, DEPTH);
        }
    }
}

/// The index has the same four bytes, and so may a frame.
fn is_filled(file: &[u8], body: Range<usize>) -> bool {
    let last = elements(file, body.clone()).take(1 << 12).last();
    last.is_some_and(|(_, it)| it.end == body.end)
}

/// Returns whether it changed anything. If so, the element's checksum becomes padding.
fn clear_element(file: &mut [u8], body: Range<usize>, depth: usize) -> bool {
    let children = Vec::from_iter(elements(file, body));
    let is_place = children
        .iter()
        .any(|(id, it)| file[id.clone()] == *TAG_NAME && contains(&file[it.clone()], "LOCATION"));
    let mut has_changed = is_place;
    for (id, body) in children.iter().cloned() {
        match &file[id] {
            TAG_NAME | TAG_STRING if is_place => file[body].fill(b' '),
            TAG | SIMPLE_TAG if depth > 0 => has_changed |= clear_element(file, body, depth - 1),
            _ => {}
        }
    }
    let checksum = children.first().filter(|(id, _)| has_changed && file[id.clone()] == *CHECKSUM);
    if let Some((id, body)) = checksum {
        file[id.start] = VOID;
        file[body.clone()].fill(0);
    }
    has_changed
}

/// The id and the body of each element in this range, as far as they are whole.
fn elements(
    file: &[u8],
    mut range: Range<usize>,
) -> impl Iterator<Item = (Range<usize>, Range<usize>)> {
    let number_at = move |at: usize| Some(at..at + 1 + file.get(at)?.leading_zeros() as usize);
    std::iter::from_fn(move || {
        let id = number_at(range.start)?;
        let size = number_at(id.end).filter(|it| it.end <= range.end && it.len() <= 8)?;
        let marked = file[size.clone()].iter().fold(0, |sum, it| sum << 8 | u64::from(*it));
        let bytes = usize::try_from(marked ^ (1 << (7 * size.len()))).ok()?;
        range.start = size.end.checked_add(bytes).filter(|it| *it <= range.end)?;
        Some((id, size.end..range.start))
    })
}

/// Turns each chunk that names a place into padding. An AVI file's XMP is found like any other.
pub(super) fn clear_avi(file: &mut [u8]) {
    clear_chunks(file.get_mut(12..).unwrap_or_default(), DEPTH);
}

fn clear_chunks(mut list: &mut [u8], depth: usize) {
    while let Some((&mut [a, b, c, d, ref size @ ..], rest)) = list.split_first_chunk_mut::<8>() {
        let size = u32::from_le_bytes(*size) as usize;
        if size > rest.len() {
            return;
        }
        let (chunk, rest) = list.split_at_mut(list.len().min(8 + size.next_multiple_of(2)));
        match (&[a, b, c, d], chunk.get_mut(8..12)) {
            (b"LIST", Some(kind)) if depth > 0 && kind != b"movi" => {
                clear_chunks(&mut chunk[12..], depth - 1);
            }
            (b"LOCA", _) => {
                chunk[..4].copy_from_slice(b"JUNK");
                chunk[8..].fill(0);
            }
            _ => {}
        }
        list = rest;
    }
}
