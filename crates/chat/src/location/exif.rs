//! Emptying Exif's GPS directory, and a TIFF's IPTC records, in place. Exif is a TIFF structure (TIFF 6.0, section 2), as most raw photos are.

use std::ops::Range;

use memchr::memmem;

/// TIFF's two byte orders, and Olympus's and Panasonic's raw forms of it.
pub(super) const SIGNATURES: [&[u8]; 4] = [b"II*\0", b"MM\0*", b"IIRO", b"IIU\0"];
const GPS_POINTER: usize = 0x8825;
/// IPTC's records, and Photoshop's, which hold a copy of those.
const IPTC_TAGS: [usize; 2] = [0x83bb, 0x8649];
const ENTRY_BYTES: usize = 12;
/// Exif defines 32 tags for that directory, and must fit in one of a JPEG's segments.
const GPS_ENTRIES: usize = 64;
const VALUE_BYTES: usize = 1 << 16;

pub(super) fn clear(file: &mut [u8]) {
    for signature in SIGNATURES {
        for start in Vec::from_iter(memmem::find_iter(file, signature).take(super::SIGNATURES)) {
            // In Canon's CR3, this box has the GPS directory by itself.
            let is_bare = file[..start].ends_with(b"CMT4");
            let tiff = &mut file[start..];
            let ranges = [Tiff(tiff).gps_ranges(is_bare), Tiff(tiff).iptc_ranges()];
            for range in ranges.into_iter().flatten().flatten() {
                tiff.get_mut(range).unwrap_or_default().fill(0);
            }
        }
    }
}

struct Tiff<'a>(&'a [u8]);

impl Tiff<'_> {
    /// The GPS directory and its values. With zeros there, it is a directory with no entries.
    fn gps_ranges(&self, is_bare: bool) -> Option<Vec<Range<usize>>> {
        let mut directory = self.offset(4)?;
        if !is_bare {
            let is_pointer = |at: &usize| {
                self.number(*at, 2) == Some(GPS_POINTER)
                    && matches!(self.number(at + 2, 2), Some(4 | 13))
                    && self.number(at + 4, 4) == Some(1)
            };
            directory = self.offset(self.entries(directory)?.find(is_pointer)? + 8)?;
        }
        let count = self.number(directory, 2).filter(|it| *it <= GPS_ENTRIES)?;
        let entries = Vec::from_iter(self.entries(directory)?.filter(|it| self.is_gps_entry(*it)));
        // An editor may have copied the pointer without its directory, so that it points into pixels.
        if 2 * entries.len() <= count {
            return None;
        }
        let end = directory + 2 + count * ENTRY_BYTES + 4;
        let values = entries.into_iter().filter_map(|entry| self.value(entry));
        Some(values.chain(std::iter::once(directory..end.min(self.0.len()))).collect())
    }

    fn is_gps_entry(&self, entry: usize) -> bool {
        matches!(self.number(entry, 2), Some(..32))
            && matches!(self.number(entry + 2, 2), Some(1..=12))
            && matches!(self.number(entry + 4, 4), Some(..VALUE_BYTES))
    }

    fn iptc_ranges(&self) -> Option<Vec<Range<usize>>> {
        let is_iptc = |at: &usize| self.number(*at, 2).is_some_and(|tag| IPTC_TAGS.contains(&tag));
        let entries = self.entries(self.offset(4)?)?.filter(is_iptc).take(IPTC_TAGS.len());
        let has_place =
            |it: &Range<usize>| self.0.get(it.clone()).is_some_and(super::has_iptc_place);
        Some(entries.filter_map(|entry| self.value(entry)).filter(has_place).collect())
    }

    fn entries(&self, directory: usize) -> Option<impl Iterator<Item = usize> + use<>> {
        Some((0..self.number(directory, 2)?).map(move |nth| directory + 2 + nth * ENTRY_BYTES))
    }

    /// Where an entry's value lies, if that is outside the entry.
    fn value(&self, entry: usize) -> Option<Range<usize>> {
        let width = match self.number(entry + 2, 2)? {
            3 | 8 => 2,
            4 | 9 | 11 => 4,
            5 | 10 | 12 => 8,
            _ => 1,
        };
        let bytes = self.number(entry + 4, 4)?.checked_mul(width)?;
        let start = self.offset(entry + 8).filter(|_| (5..VALUE_BYTES).contains(&bytes))?;
        Some(start..start + bytes)
    }

    fn offset(&self, at: usize) -> Option<usize> {
        self.number(at, 4).filter(|it| (8..self.0.len()).contains(it))
    }

    fn number(&self, at: usize, width: usize) -> Option<usize> {
        let (bytes, append) =
            (self.0.get(at..at + width)?.iter(), |sum, it: &u8| sum << 8 | usize::from(*it));
        Some(if self.0[0] == b'I' { bytes.rfold(0, append) } else { bytes.fold(0, append) })
    }
}
