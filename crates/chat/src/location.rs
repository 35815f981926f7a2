//! Taking out of a photo or a video where it was taken. Every app's files pass through here.
//!
//! Nothing is decoded or moved: a location is overwritten where it lies, so the picture, its
//! orientation and every offset in the file stay as they were. One photo can hold others and a video,
//! so each kind of metadata is looked for by its signature throughout the file.
//!
//! It knows the standard places. It does not know a maker's own notes, or a track of positions.

mod exif;
mod movie;
mod tags;

use std::str::from_utf8;

use bytes::Bytes;
use img_parts::jpeg::{Jpeg, JpegSegment, markers};
use img_parts::png::{Png, PngChunk};
use memchr::memmem;

/// Only so many of each signature are followed up, which bounds the time that any file can take.
const SIGNATURES: usize = 256;
/// How the names by which XMP, and a PNG's text, give a place begin, after their namespace.
const PLACE_NAMES: [&str; 7] =
    [":GPS", ":Gps", ":City", ":Location", ":Latitude", ":Country", "photoshop:State"];
/// IPTC's datasets for a city, a sublocation, a province, a country and a location's name.
const IPTC_PLACES: [u8; 5] = [90, 92, 95, 101, 27];
const JPEG_2000: &[u8] = b"\0\0\0\x0cjP  ";
const JPEG_XL: &[u8] = b"\0\0\0\x0cJXL ";

/// The file without its location. Any other kind of file is unchanged.
pub fn without_location(file: Bytes) -> Bytes {
    if let Some((_, clear)) = tags::CONTAINERS.iter().find(|(start, _)| file.starts_with(start)) {
        let mut file = Vec::from(file);
        clear(&mut file);
        return file.into();
    }
    if !is_media(&file) {
        return file;
    }
    let mut file = Vec::from(clear_jpeg(&file).or_else(|| clear_png(&file)).unwrap_or(file));
    exif::clear(&mut file);
    clear_xmp(&mut file);
    movie::clear(&mut file);
    if file.starts_with(JPEG_XL) {
        movie::clear_compressed(&mut file);
    } else if file.starts_with(b"RIFF") {
        tags::clear_avi(&mut file);
    }
    file.into()
}

fn is_media(file: &[u8]) -> bool {
    let has =
        |at: usize, signature: &[u8]| file.get(at..).is_some_and(|it| it.starts_with(signature));
    let starts: [&[u8]; 6] =
        [b"\xff\xd8\xff", b"\x89PNG", b"GIF8", b"FUJIFILMCCD", JPEG_2000, JPEG_XL];
    let first_box = file.first_chunk().map(|it| u32::from_be_bytes(*it) as usize);
    starts.iter().chain(&exif::SIGNATURES).any(|it| has(0, it))
        || ([b"ftyp", b"moov", b"mdat", b"wide"].iter().any(|it| has(4, *it))
            && first_box.is_some_and(|size| size <= file.len()))
        || (has(0, b"RIFF") && (has(8, b"WEBP") || has(8, b"AVI ")))
}

fn contains(bytes: &[u8], part: impl AsRef<[u8]>) -> bool {
    memmem::find(bytes, part.as_ref()).is_some()
}

fn names_a_place(text: &[u8]) -> bool {
    PLACE_NAMES.iter().any(|name| contains(text, name))
}

fn has_iptc_place(records: &[u8]) -> bool {
    IPTC_PLACES.iter().any(|place| contains(records, [0x1c, 2, *place]))
}

/// Empties what no signature leads to: IPTC's records, and XMP that is spread over several segments.
/// `None` if there is nothing to empty.
fn clear_jpeg(file: &Bytes) -> Option<Bytes> {
    let has_place = |it: &JpegSegment| match it.marker() {
        markers::APP1 => {
            it.contents().starts_with(b"http://ns.adobe.com/xmp/extension/")
                && names_a_place(it.contents())
        }
        markers::APP13 => has_iptc_place(it.contents()),
        _ => false,
    };
    let mut jpeg =
        Jpeg::from_bytes(file.clone()).ok().filter(|it| it.segments().iter().any(has_place))?;
    for segment in jpeg.segments_mut().iter_mut().filter(|it| has_place(it)) {
        *segment = JpegSegment::new_with_contents(
            markers::COM,
            vec![b' '; segment.contents().len()].into(),
        );
    }
    Some(jpeg.encoder().bytes())
}

/// A PNG's chunks have checksums, and its text may be compressed. `None` if there is nothing to clear.
fn clear_png(file: &Bytes) -> Option<Bytes> {
    let original = Png::from_bytes(file.clone()).ok()?;
    let mut png = original.clone();
    png.chunks_mut().retain(|chunk| !may_name_a_place(chunk));
    for chunk in png.chunks_mut().iter_mut().filter(|it| it.kind() == *b"eXIf") {
        let mut contents = chunk.contents().to_vec();
        exif::clear(&mut contents);
        *chunk = PngChunk::new(chunk.kind(), contents.into());
    }
    let trailer = file.get(original.len()..).unwrap_or_default();
    (png != original).then(|| [&png.encoder().bytes()[..], trailer].concat().into())
}

/// Metadata that is compressed, or written in hexadecimal, is not read to find out.
fn may_name_a_place(chunk: &PngChunk) -> bool {
    let (kind, text) = (&chunk.kind(), chunk.contents());
    if !matches!(kind, b"tEXt" | b"zTXt" | b"iTXt") {
        return false;
    }
    let keyword = text.split(|it| *it == 0).next().unwrap_or_default();
    if let Some(rest) = text.strip_prefix(b"XML:com.adobe.xmp\0") {
        kind == b"zTXt" || rest.starts_with(&[1]) || names_a_place(rest)
    } else if let Some(profile) = keyword.strip_prefix(b"Raw profile type ") {
        !profile.starts_with(b"ic")
    } else {
        names_a_place(&[b":", keyword].concat())
    }
}

/// Turns each packet that names a place into the white space with which XMP is padded.
fn clear_xmp(mut file: &mut [u8]) {
    const END: &[u8] = b"</rdf:RDF>";
    while let Some(end) = memmem::find(file, END) {
        let (before, rest) = file.split_at_mut(end + END.len());
        if let Some(start) = memmem::rfind(before, b"<rdf:RDF") {
            let packet = &mut before[start..];
            // Otherwise something else lies between its pieces.
            if from_utf8(packet).is_ok() && names_a_place(packet) {
                packet.fill(b' ');
            }
        }
        file = rest;
    }
}

#[cfg(test)]
mod tests;
