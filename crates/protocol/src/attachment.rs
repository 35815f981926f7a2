//! A file's encryption.
//!
//! A file is cut into parts, each sealed with AES-128-GCM under the file's own key, with its index
//! as the nonce. The message carries the key and each sealed part's hash. So the bytes are fixed by
//! the message alone: a relay cannot alter, swap, reorder or drop a part, and a sender cannot show
//! two members different files.

use std::fmt;

use aes_gcm::{AeadInOut, Aes128Gcm, KeyInit};
use bytes::Bytes;
use hawser_mls::hash;
use hawser_mls::rand_core::CryptoRng;
use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategoryGroup, UnicodeGeneralCategory};

use crate::limits::{FILE_BYTES, PART_BYTES, THUMBNAIL_BYTES};
use crate::wire::Attachment;

const KEY_BYTES: usize = 16;
const TAG_BYTES: usize = 16;
const DIGEST_BYTES: usize = 32;
const PLAIN_BYTES: usize = PART_BYTES - TAG_BYTES;
const LABEL: &[u8] = b"hawser file";
/// Leaves room within a file system's 255 for a number that tells two names apart.
const NAME_BYTES: usize = 200;
const EXTENSION_BYTES: usize = 16;

/// Why a part did not open, and so whose fault that is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadPart {
    /// It does not have the hash that the message gives.
    #[error("the relay served other bytes than were sent")]
    Altered,
    /// It has, but the message's key does not open it.
    #[error("the sender's file is damaged")]
    Unsound,
}

impl Attachment {
    /// Seals a file of at most [`FILE_BYTES`] under a new key, and makes this its description.
    /// Returns the parts to upload.
    pub fn seal(&mut self, file: &[u8], rng: &mut impl CryptoRng) -> Vec<Bytes> {
        let mut key = [0; KEY_BYTES];
        rng.fill_bytes(&mut key);
        let parts: Vec<_> = sealed_parts(key, file).collect();
        self.digests = parts.iter().flat_map(|part| hash(&[part])).collect();
        (self.key, self.size) = (Bytes::copy_from_slice(&key), file.len() as u32);
        parts
    }

    /// Whether this is the file that it was sealed from. What is sealed to find out goes nowhere.
    pub fn describes(&self, file: &[u8]) -> bool {
        self.key[..].try_into().is_ok_and(|key| {
            sealed_parts(key, file).flat_map(|it| hash(&[&it])).eq(self.digests.iter().copied())
        })
    }

    /// Whether its sizes agree with each other, and are within the limits.
    pub fn is_sound(&self) -> bool {
        let size = self.size as usize;
        size <= FILE_BYTES
            && self.thumbnail.len() <= THUMBNAIL_BYTES
            && self.key.len() == KEY_BYTES
            && self.digests.len() == DIGEST_BYTES * size.div_ceil(PLAIN_BYTES)
    }

    /// Each sealed part's hash and length.
    pub fn parts(&self) -> impl Iterator<Item = (Bytes, usize)> {
        let starts = (0..self.size as usize).step_by(PLAIN_BYTES);
        self.digests.chunks_exact(DIGEST_BYTES).zip(starts).map(|(digest, start)| {
            let plain = PLAIN_BYTES.min(self.size as usize - start);
            (self.digests.slice_ref(digest), plain + TAG_BYTES)
        })
    }

    /// The plaintext of each of a file's parts.
    pub fn plain_parts(file: &[u8]) -> impl Iterator<Item = &[u8]> {
        file.chunks(PLAIN_BYTES)
    }

    /// The plaintext of the part with this index.
    pub fn open(&self, index: usize, mut part: Vec<u8>) -> Result<Vec<u8>, BadPart> {
        let (digest, length) = self.parts().nth(index).ok_or(BadPart::Unsound)?;
        if hash(&[&part]) != digest[..] {
            return Err(BadPart::Altered);
        }
        let cipher = Aes128Gcm::new_from_slice(&self.key).ok().filter(|_| part.len() == length);
        let opened = cipher
            .and_then(|it| it.decrypt_in_place((&nonce(index)).into(), LABEL, &mut part).ok());
        opened.map(|()| part).ok_or(BadPart::Unsound)
    }

    /// Its name, made fit to show and to save under on any system: one visible component of a
    /// path, that names no device and hides nothing of its ending.
    pub fn safe_name(&self) -> String {
        let last = self.name.rsplit(['/', '\\']).next().unwrap_or_default();
        let mut name = String::new();
        for it in last.chars() {
            name.push(safe_character(it, name.chars().next_back()));
        }
        let name = name.trim_start_matches(['.', ' ', '-']).trim_end_matches(['.', ' ']);
        let dot = name.rfind('.').filter(|dot| name.len() - dot <= EXTENSION_BYTES);
        let (stem, extension) = name.split_at(dot.unwrap_or(name.len()));
        let stem = &stem[..stem.floor_char_boundary(NAME_BYTES - extension.len())];
        match stem.trim_end_matches(['.', ' ']) {
            "" => "file".into(),
            stem if names_a_device(stem) => format!("_{stem}{extension}"),
            stem => format!("{stem}{extension}"),
        }
    }
}

/// Leaves out the key.
impl fmt::Debug for Attachment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Attachment").field("size", &self.size).finish_non_exhaustive()
    }
}

/// The number by which a refusal names the part with this hash.
pub fn digest_number(digest: &[u8]) -> u64 {
    digest.first_chunk().map_or(0, |first| u64::from_be_bytes(*first))
}

fn sealed_parts(key: [u8; KEY_BYTES], file: &[u8]) -> impl Iterator<Item = Bytes> {
    let cipher = Aes128Gcm::new((&key).into());
    Attachment::plain_parts(file).enumerate().map(move |(index, plain)| {
        let mut part = Vec::with_capacity(plain.len() + TAG_BYTES);
        part.extend_from_slice(plain);
        let sealed = cipher.encrypt_in_place((&nonce(index)).into(), LABEL, &mut part);
        sealed.expect("a part is far shorter than GCM's limit");
        Bytes::from(part)
    })
}

fn nonce(index: usize) -> [u8; 12] {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&(index as u64).to_be_bytes());
    nonce
}

/// A character of a file's name, or `_` if it could hide something or mean something to a shell or
/// in a path. `previous` is what the character before it became.
fn safe_character(it: char, previous: Option<char>) -> char {
    use GeneralCategoryGroup::{Letter, Mark, Number, Other, Punctuation, Separator, Symbol};
    if it.is_ascii() {
        return if it.is_ascii_alphanumeric() || " .,-_+=()@".contains(it) { it } else { '_' };
    }
    let drawn = String::from_iter(unicode_security::skeleton(&String::from_iter(it.nfkc())));
    let is_safe = match it.general_category_group() {
        // Persian, the scripts of India and emoji are spelt with joiners and variation selectors.
        _ if matches!(it, '\u{200c}' | '\u{200d}' | '\u{fe00}'..='\u{fe0f}') => {
            previous.is_some_and(|previous| !previous.is_ascii() && previous != it)
        }
        _ if drawn.is_empty() => false,
        Letter | Number => true,
        Mark => previous.is_some_and(|previous| !". -".contains(previous)),
        Punctuation | Symbol => !drawn.contains(['/', '\\', '.']),
        Separator => return ' ',
        Other => false,
    };
    if is_safe { it } else { '_' }
}

/// Windows takes these for devices, whatever follows a dot.
fn names_a_device(stem: &str) -> bool {
    let first = stem.split('.').next().unwrap_or_default().trim_end().to_ascii_uppercase();
    matches!(
        first.trim_end_matches(char::is_numeric),
        "CON" | "PRN" | "AUX" | "NUL" | "COM" | "LPT"
    )
}

#[cfg(test)]
mod tests {
    use hawser_mls::rand_core::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;

    fn sealed(file: &[u8], seed: u64) -> (Attachment, Vec<Bytes>) {
        let mut attachment = Attachment::default();
        let parts = attachment.seal(file, &mut ChaCha20Rng::seed_from_u64(seed));
        (attachment, parts)
    }

    #[test]
    fn files_of_every_awkward_size_open_again() {
        for size in [0, 1, PLAIN_BYTES - 1, PLAIN_BYTES, PLAIN_BYTES + 1, 2 * PLAIN_BYTES] {
            let file: Vec<u8> = (0..size).map(|at| (at % 251) as u8).collect();
            let (attachment, parts) = sealed(&file, 1);
            assert!(attachment.is_sound());
            assert!(attachment.parts().map(|(_, length)| length).eq(parts.iter().map(Bytes::len)));
            let open = |(index, part): (usize, &Bytes)| attachment.open(index, part.to_vec());
            assert_eq!(
                parts.iter().enumerate().flat_map(|it| open(it).unwrap()).collect::<Vec<_>>(),
                file
            );
        }
    }

    #[test]
    fn a_relay_is_blamed_for_other_bytes_and_a_sender_for_another_key() {
        let file = vec![7; 2 * PLAIN_BYTES];
        let ((attachment, parts), (other, others)) = (sealed(&file, 1), sealed(&file, 2));
        let mut flipped = parts[0].to_vec();
        flipped[1000] ^= 1;
        for wrong in [flipped, parts[1].to_vec(), others[0].to_vec(), parts[0][1..].to_vec()] {
            assert_eq!(attachment.open(0, wrong), Err(BadPart::Altered));
        }
        let rekeyed = Attachment { key: other.key, ..attachment.clone() };
        assert_eq!(rekeyed.open(0, parts[0].to_vec()), Err(BadPart::Unsound));
        assert!(!Attachment { size: 1, ..attachment }.is_sound());
    }

    #[test]
    fn a_name_cannot_leave_its_folder_hide_or_mislead() {
        let safe = |name: &str| Attachment { name: name.into(), ..Default::default() }.safe_name();
        for (name, expected) in [
            ("Liegeplatz 4 (Süd).jpg", "Liegeplatz 4 (Süd).jpg"),
            ("../../.ssh/authorized_keys", "authorized_keys"),
            ("C:\\Windows\\a:b.txt", "a_b.txt"),
            (".bashrc", "bashrc"),
            ("..", "file"),
            ("", "file"),
            ("-rf", "rf"),
            ("a\u{202e}gpj.exe", "a_gpj.exe"),
            ("\x1b[2J\n$(x).sh. ", "__2J__(x).sh"),
            ("com1.tar.gz", "_com1.tar.gz"),
            ("a\u{2024}pdf\u{3164}\u{ff0f}.e\u{200d}xe", "a_pdf__.e_xe"),
            ("9.41\u{202f}AM.png", "9.41 AM.png"),
        ] {
            assert_eq!(safe(name), expected);
        }
        for harmless in [
            "रिपोर्ट.pdf",
            "ท่าเรือ.pdf",
            "U\u{308}bergabe.pdf",
            "کشتی\u{200c}ها.pdf",
            "【报告】船・港（１）.pdf",
            "Ana’s ⚓\u{fe0f} – 5€.jpg",
        ] {
            assert_eq!(safe(harmless), harmless);
        }
        assert_eq!(safe(&format!("{}.pdf", "é".repeat(500))), format!("{}.pdf", "é".repeat(98)));
    }
}
