//! Bug YF1. Each file is built twice, and must come out as the one that was built with no place.

use super::*;

const PLACE: &[u8; 24] = b"+53.5461+009.9661+012.0/";
const PIXELS: &[u8] = b"\xff\xda\0\x02 the pixels \xff\xd9";

fn assert_cleared(build: impl Fn(bool) -> Vec<u8>) {
    assert_ne!(build(true), build(false));
    assert_eq!(without_location(build(true).into()), build(false));
    assert_eq!(without_location(build(false).into()), build(false));
}

/// With an orientation, and a latitude.
fn tiff(is_little: bool, has_place: bool) -> Vec<u8> {
    let short = |it: u16| if is_little { it.to_le_bytes() } else { it.to_be_bytes() };
    let long = |it: u32| if is_little { it.to_le_bytes() } else { it.to_be_bytes() };
    let entry = |tag, kind, count, value| {
        [&short(tag)[..], &short(kind), &long(count), &long(value)].concat()
    };
    let first =
        [&short(2)[..], &entry(0x112, 3, 1, 0x6_0006), &entry(0x8825, 4, 1, 38), &[0; 4]].concat();
    let gps = [&short(1)[..], &entry(2, 5, 3, 56), &[0; 4], PLACE].concat();
    let gps = if has_place { gps } else { vec![0; gps.len()] };
    [exif::SIGNATURES[usize::from(!is_little)], &long(8), &first, &gps].concat()
}

fn segment(marker: u8, parts: &[&[u8]]) -> Vec<u8> {
    let contents = parts.concat();
    [&[0xff, marker][..], &(contents.len() as u16 + 2).to_be_bytes(), &contents].concat()
}

fn jpeg(segment: &[u8]) -> Vec<u8> {
    [b"\xff\xd8", segment, PIXELS].concat()
}

fn photo(has_place: bool) -> Vec<u8> {
    jpeg(&segment(markers::APP1, &[b"Exif\0\0", &tiff(false, has_place)]))
}

fn png(chunks: impl IntoIterator<Item = (&'static [u8; 4], Vec<u8>)>) -> Vec<u8> {
    let chunks = chunks.into_iter().chain([(b"IEND", Vec::new())]);
    let chunks = chunks.flat_map(|(kind, it)| PngChunk::new(*kind, it.into()).encoder().bytes());
    b"\x89PNG\r\n\x1a\n".iter().copied().chain(chunks).collect()
}

fn boxed(name: &[u8; 4], parts: &[&[u8]]) -> Vec<u8> {
    let body = parts.concat();
    [&(body.len() as u32 + 8).to_be_bytes()[..], name, &body].concat()
}

/// As Android, 3GPP and Apple each write a place.
fn video(has_place: bool) -> Vec<u8> {
    let place = |name| if has_place { boxed(name, &[PLACE]) } else { boxed(b"free", &[&[0; 24]]) };
    let keys = ["make", "location.ISO6709"]
        .map(|it| boxed(b"mdta", &[b"com.apple.quicktime.", it.as_bytes()]));
    let keys = boxed(b"keys", &[&2u64.to_be_bytes(), &keys.concat()]);
    let items = boxed(b"ilst", &[&boxed(b"\0\0\0\x01", &[b"Apple"]), &place(b"\0\0\0\x02")]);
    let (meta, udta) =
        (boxed(b"meta", &[&keys, &items]), boxed(b"udta", &[&place(b"\xa9xyz"), &place(b"loci")]));
    let movie = boxed(b"moov", &[&boxed(b"mvhd", &[]), &udta, &meta]);
    [boxed(b"ftyp", &[b"qt  "]), boxed(b"mdat", &[b"loci and moov in the frames"]), movie].concat()
}

#[test]
fn exif_loses_its_place_and_keeps_the_rest_in_any_container() {
    for is_little in [false, true] {
        let exif = |has_place| tiff(is_little, has_place);
        assert_cleared(exif);
        assert_cleared(|it| jpeg(&segment(markers::APP1, &[b"Exif\0\0", &exif(it)])));
        assert_cleared(|it| {
            [boxed(b"ftyp", &[b"heic"]), boxed(b"mdat", &[&[0; 4], &exif(it)])].concat()
        });
        assert_cleared(|it| [b"RIFF\0\0\0\0WEBPEXIF\x50\0\0\0", &exif(it)[..]].concat());
    }
}

#[test]
fn a_video_loses_its_place() {
    assert_cleared(video);
}

#[test]
fn so_do_a_second_picture_and_a_video_that_follow_a_photo() {
    assert_cleared(|it| [photo(it), photo(it), video(it)].concat());
}

#[test]
fn xmp_is_emptied_only_if_it_names_a_place() {
    let (place, other) = (
        b"<rdf:RDF exif:GPSLatitude='53,32N'></rdf:RDF>",
        b"<rdf:RDF hdrgm:Version='1'></rdf:RDF>",
    );
    assert_cleared(|it| {
        jpeg(&segment(markers::APP1, &[other, if it { place } else { &[b' '; 45] }, other]))
    });
}

#[test]
fn a_jpeg_loses_the_name_of_its_city() {
    assert_cleared(|it| match it {
        true => jpeg(&segment(markers::APP13, &[b"\x1c\x02\x5a\0\x07Hamburg"])),
        false => jpeg(&segment(markers::COM, &[&[b' '; 12]])),
    });
}

#[test]
fn so_does_a_tiff() {
    let head = b"MM\0*\0\0\0\x08\0\x01\x83\xbb\0\x04\0\0\0\x03\0\0\0\x1a\0\0\0\0";
    assert_cleared(|it| {
        [&head[..], if it { b"\x1c\x02\x5a\0\x07Hamburg" } else { &[0; 12] }].concat()
    });
}

#[test]
fn a_png_loses_its_place_and_keeps_sound_checksums() {
    assert_cleared(|has_place| {
        let text = has_place.then(|| (b"zTXt", b"Raw profile type exif\0\0 compressed".to_vec()));
        png(text.into_iter().chain([(b"eXIf", tiff(true, has_place))]))
    });
}

#[test]
fn an_archive_of_photos_is_unchanged() {
    let archive = [b"PK\x03\x04", &photo(true)[..], &video(true)].concat();
    assert_eq!(without_location(archive.clone().into()), archive);
}

#[test]
fn a_damaged_file_keeps_its_length() {
    let others = [flv, ogg, matroska, avi].map(|build| build(true));
    for file in others.into_iter().chain([[photo(true), video(true)].concat()]) {
        for at in 0..file.len() {
            assert_eq!(without_location(file[..at].to_vec().into()).len(), at);
            for byte in [0, 8, 0xff] {
                let damaged = [&file[..at], &[byte], &file[at + 1..]].concat();
                assert_eq!(without_location(damaged.into()).len(), file.len());
            }
        }
    }
}

/// The parts of a tag, or as many spaces.
fn tag(has_place: bool) -> [Vec<u8>; 2] {
    [&b"LOCATION"[..], PLACE].map(|it| if has_place { it.to_vec() } else { vec![b' '; it.len()] })
}

fn flv(has_place: bool) -> Vec<u8> {
    let [name, value] = tag(has_place);
    [b"FLV\x01\0\x08", &name.to_ascii_lowercase()[..], b"\x02\0\x18", &value, b"location"].concat()
}

fn ogg(has_place: bool) -> Vec<u8> {
    let [name, value] = tag(has_place);
    // That was computed apart from this code, by RFC 3533.
    let checksum: u32 = if has_place { 0 } else { 0x5a22_c851 };
    let header = [&b"OggS"[..], &[0; 18], &checksum.to_le_bytes(), b"\x01\x25"].concat();
    [&header[..], b"\x21\0\0\0", &name, b"=", &value].concat()
}

fn matroska(has_place: bool) -> Vec<u8> {
    let element = |id: &[u8], body: &[u8]| [id, &[0x80 | body.len() as u8], body].concat();
    let simple = |[name, value]: [Vec<u8>; 2]| {
        element(b"\x67\xc8", &[element(b"\x45\xa3", &name), element(b"\x44\x87", &value)].concat())
    };
    let both = [simple(tag(has_place)), simple([b"TITLE".into(), b"LOCATION".into()])].concat();
    let checksum = if has_place { b"\xbf\x84sums" } else { b"\xec\x84\0\0\0\0" };
    let tags = element(b"\x12\x54\xc3\x67", &[checksum, &element(b"ss", &both)[..]].concat());
    [b"\x1a\x45\xdf\xa3", &tags[..]].concat()
}

fn avi(has_place: bool) -> Vec<u8> {
    let chunk: [&[u8]; 3] = if has_place {
        [b"LOCA", b"\x18\0\0\0", PLACE]
    } else {
        [b"JUNK", b"\x18\0\0\0", &[0; 24]]
    };
    [b"RIFF\x30\0\0\0AVI LIST\x24\0\0\0INFO", &chunk.concat()[..]].concat()
}

/// Bug VP6.
#[test]
fn so_do_the_formats_that_phones_do_not_write() {
    for build in [flv, ogg, matroska, avi] {
        assert_cleared(build);
    }
    assert_cleared(|it| [JPEG_2000, &boxed(b"uuid", &[&tiff(false, it)])].concat());
    assert_cleared(|it| {
        let exif = if it { boxed(b"brob", &[b"Exif...."]) } else { boxed(b"free", &[&[0; 8]]) };
        [JPEG_XL, b"\r\n\x87\n", &exif].concat()
    });
}

/// Bug SP2.
#[test]
fn an_iphones_tag_is_known_in_another_container() {
    assert_cleared(|has_place| {
        let name = b"com.apple.quicktime.location.ISO6709";
        let [_, value] = tag(has_place);
        [&b"FLV\x01\0\x24"[..], if has_place { name } else { &[b' '; 36] }, b"\x02\0\x18", &value]
            .concat()
    });
}

/// Bug TF2.
#[test]
#[should_panic(expected = "the track stays")]
fn an_action_cameras_video_loses_its_track_of_positions() {
    let samples = boxed(b"mdat", &[b"DEVC\0\x01\0\x20GPS5l\x18\0\x01", PLACE]);
    let file = without_location([video(false), samples].concat().into());
    assert!(!contains(&file, PLACE), "the track stays");
}

/// Bug VP5.
#[test]
fn a_file_that_only_looks_like_a_movie_is_unchanged() {
    let archive = [b"sitewide/gate.jpg", &photo(true)[..]].concat();
    assert_eq!(without_location(archive.clone().into()), archive);
}

/// Bug VP5.
#[test]
fn a_stale_pointer_to_a_location_costs_no_pixels() {
    for pixels in [&[0x80][..], &[0, 3], &[0, 0, 0, 9]] {
        let file = [&tiff(false, true)[..38], &pixels.repeat(1000)].concat();
        assert_eq!(without_location(file.clone().into()), file);
    }
}

/// Bug VP5.
#[test]
fn a_caption_or_a_drawing_may_speak_of_a_location() {
    let caption = b"<rdf:RDF><dc:title>Location of the crack</dc:title></rdf:RDF>";
    let drawing = png([(b"tEXt", b"mxfile\0Location".to_vec())]);
    for file in [jpeg(&segment(markers::APP1, &[caption])), drawing] {
        assert_eq!(without_location(file.clone().into()), file);
    }
}

/// Bug VP5.
#[test]
fn a_png_keeps_what_follows_its_end() {
    assert_cleared(|has_place| {
        let text = has_place.then(|| (b"tEXt", [b"exif:GPSLatitude\0", &PLACE[..]].concat()));
        [png(text), b"more".to_vec()].concat()
    });
}
