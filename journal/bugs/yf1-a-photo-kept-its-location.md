# A video, and a photo from the command line, said where it was taken

Bug: YF1

Found by: the review of what the guides admit, at `598afa08`.

**How it showed.** Only the web app removed a location, by drawing a picture afresh. Videos, photos that the browser could not decode, and all that the command line and the bindings sent went as they were.

**Fix.** Every driver passes a file through [`without_location`](../../crates/chat/src/location.rs). It overwrites a location where it lies, so pixels, orientation and offsets stay.
`img-parts` takes JPEG and PNG apart. Exif, XMP and a movie's boxes are found by their signatures, as one photo may hold a second picture and a video.

| Other option | Why not |
|---|---|
| Drop all metadata with `img-parts` | It knows no HEIC, TIFF or video, and leaves what follows a JPEG's first scan, such as a motion photo's video. A photo would also lose which way up it is |
| `little_exif` | By its description it writes only Exif, and no video |
| `kamadak-exif` or `nom-exif` | They only read |
| Decode and encode again, as the page does | It costs quality, and needs a decoder for each format |

**Checked.** `exiftool` and `ffmpeg` put a location in 13 files: JPEG, PNG, GIF, WebP, TIFF, HEIC, AVIF, a motion photo, and five forms of MP4, QuickTime and 3GP. Each went through `attach` and `save` on real relays.
`exiftool` then found no place and gave no warning, and each decoded to the same pixels. The first try had missed a TIFF's IPTC records. No file came from a real camera, and raw formats were not tried.

**Cost.** `attach` no longer sends every file byte for byte. An XMP packet that names a place is emptied whole, as are IPTC records. A PNG loses any metadata that it has compressed.

**What is left.** [A maker's own notes, an action camera's track of positions](tf2-a-makers-own-data-keeps-a-location.md), and what is inside an archive or a document.

**Tests.** [`location/tests.rs`](../../crates/chat/src/location/tests.rs), and `a_video_is_sent_without_its_location_and_a_repeat_is_known_for_one` on a real relay.
