//! Turning the boxes that locate an MP4, QuickTime or 3GP movie into free space (ISO/IEC 14496-12).

use std::ops::Range;

use memchr::memmem;

use super::contains;

const HEADER_BYTES: usize = 8;
/// `moov/trak/udta/meta/ilst` is the longest way to a location.
const DEPTH: usize = 5;

pub(super) fn clear(file: &mut [u8]) {
    let names = memmem::find_iter(file, b"moov").take(super::SIGNATURES);
    let mut done = 0;
    for start in Vec::from_iter(names.filter_map(|at| at.checked_sub(4))) {
        let Some((_, body)) = boxes(file, start..file.len()).next().filter(|_| start >= done)
        else {
            continue;
        };
        if boxes(file, body.clone()).take(super::SIGNATURES).any(|(name, _)| name == *b"mvhd") {
            done = body.end;
            clear_within(file, body, &[], DEPTH);
        }
    }
}

/// QuickTime's items are named by their place in a list of keys, and `places` says which locate.
fn clear_within(file: &mut [u8], range: Range<usize>, places: &[bool], depth: usize) {
    let children = Vec::from_iter(boxes(file, range));
    let keys = children.iter().find(|(name, _)| name == b"keys");
    let keys = keys.into_iter().flat_map(|(_, list)| boxes(file, list.start + 8..list.end));
    let keys = Vec::from_iter(keys.map(|(_, key)| contains(&file[key], "location")));
    for (name, body) in children {
        let key = (u32::from_be_bytes(name) as usize).checked_sub(1);
        match &name {
            b"trak" | b"udta" | b"ilst" if depth > 0 => clear_within(file, body, &keys, depth - 1),
            b"meta" if depth > 0 => {
                // MP4's has a version, and QuickTime's does not.
                let start =
                    body.start + if file[body.clone()].starts_with(&[0; 4]) { 4 } else { 0 };
                clear_within(file, start..body.end, &[], depth - 1);
            }
            b"\xa9xyz" | b"loci" => free(file, body),
            _ if key.and_then(|it| places.get(it)) == Some(&true) => free(file, body),
            _ => {}
        }
    }
}

/// JPEG XL has the same boxes, and may compress its Exif and XMP. Those are not read to find out.
pub(super) fn clear_compressed(file: &mut [u8]) {
    for (name, body) in Vec::from_iter(boxes(file, 0..file.len())) {
        if name == *b"brob" && matches!(file[body.clone()].first_chunk(), Some(b"Exif" | b"xml ")) {
            free(file, body);
        }
    }
}

fn free(file: &mut [u8], body: Range<usize>) {
    file[body.start - 4..body.start].copy_from_slice(b"free");
    file[body].fill(0);
}

/// The name and the body of each box in this range, as far as they are whole.
fn boxes(file: &[u8], mut range: Range<usize>) -> impl Iterator<Item = ([u8; 4], Range<usize>)> {
    std::iter::from_fn(move || {
        let (size, rest) = file.get(range.clone())?.split_first_chunk()?;
        let size = Some(u32::from_be_bytes(*size) as usize);
        let size = size.filter(|it| (HEADER_BYTES..=range.len()).contains(it))?;
        let body = range.start + HEADER_BYTES..range.start + size;
        range.start = body.end;
        Some((*rest.first_chunk()?, body))
    })
}
