//! The bytes of a backup.
//!
//! After [`MAGIC`], a version and a salt come *chunks*. Each is its length in four bytes and then
//! AES-256-GCM, with its index as the nonce, under a key from Argon2id. The last is empty. So none can
//! be changed, moved or dropped unseen.

use std::ops::Range;

use aes_gcm::{AeadInOut, Aes256Gcm, KeyInit};
use zeroize::Zeroizing;

use super::{BackupError, MAGIC, Salt};

/// In version 1, parcels have no titles, and the passphrase was not trimmed.
const VERSION: u8 = 2;
const HEADER_BYTES: usize = MAGIC.len() + 1 + size_of::<Salt>();
/// Argon2id's second recommended setting in RFC 9106.
const MEMORY_KIB: u32 = 64 << 10;
const PASSES: u32 = 3;
const LANES: u32 = 4;
const LENGTH_BYTES: usize = 4;
const TAG_BYTES: usize = 16;
/// More than any parcel or file, so that a damaged length costs little memory.
const CHUNK_BYTES: u64 = 32 << 20;

pub(super) struct Writer {
    key: Key,
    /// What the driver has yet to take.
    pub(super) output: Vec<u8>,
}

impl Writer {
    pub(super) fn new(key: Key, salt: &Salt) -> Self {
        Self { key, output: [MAGIC, &[VERSION], salt].concat() }
    }

    pub(super) fn write(&mut self, mut chunk: Vec<u8>) {
        let nonce = self.key.next_nonce();
        self.output.extend(((chunk.len() + TAG_BYTES) as u32).to_be_bytes());
        let sealed = self.key.cipher.encrypt_in_place((&nonce).into(), MAGIC, &mut chunk);
        sealed.expect("a chunk is far shorter than GCM's limit");
        self.output.extend(chunk);
    }
}

/// Each read takes a chunk, and the length of the next.
#[derive(Clone)]
pub(super) struct Reader {
    version: u8,
    salt: Salt,
    key: Key,
    file_bytes: u64,
    /// Where the next chunk is, without its length. `None` after the last.
    next: Option<Range<u64>>,
}

impl Reader {
    /// What [`Self::new`] needs of a file of this length.
    pub(super) fn opening(file_bytes: u64) -> Range<u64> {
        0..file_bytes.min((HEADER_BYTES + LENGTH_BYTES) as u64)
    }

    /// Its key is the salt, as a fuzzer's is, until it is [given a passphrase](Self::try_next).
    pub(super) fn new(opening: &[u8], file_bytes: u64) -> Result<Self, BackupError> {
        let rest = opening.strip_prefix(MAGIC).ok_or(BackupError::NotABackup)?;
        let (salt, length) = match rest.split_first() {
            Some((1..=VERSION, rest)) => rest.split_first_chunk().ok_or(BackupError::Damaged)?,
            Some(_) => return Err(BackupError::LaterVersion),
            None => return Err(BackupError::Damaged),
        };
        let next = Some(chunk_after(HEADER_BYTES as u64, length, file_bytes)?);
        Ok(Self { version: rest[0], salt: *salt, key: Key::unstretched(salt), file_bytes, next })
    }

    pub(super) fn is_from_first_version(&self) -> bool {
        self.version == 1
    }

    /// Takes the first of these passphrases for the first chunk. Returns whether there was one.
    pub(super) fn try_next(&mut self, passphrases: &mut Vec<Zeroizing<String>>) -> bool {
        let next = (!passphrases.is_empty()).then(|| passphrases.remove(0));
        next.map(|it| self.key = Key::new(&it, &self.salt)).is_some()
    }

    pub(super) fn poll_read(&self) -> Option<Range<u64>> {
        let next = self.next.as_ref()?;
        Some(next.start..self.file_bytes.min(next.end + LENGTH_BYTES as u64))
    }

    /// The chunk, or `None` for the last.
    pub(super) fn handle_read(&mut self, bytes: &[u8]) -> Result<Option<Vec<u8>>, BackupError> {
        let (range, is_first) =
            (self.next.clone().ok_or(BackupError::Damaged)?, self.key.index == 0);
        let split = bytes.split_at_checked((range.end - range.start) as usize);
        let (sealed, length) = split.ok_or(BackupError::Damaged)?;
        let (mut chunk, nonce) = (sealed.to_vec(), self.key.next_nonce());
        match self.key.cipher.decrypt_in_place((&nonce).into(), MAGIC, &mut chunk) {
            Err(_) if is_first => return Err(BackupError::WrongPassphrase),
            Err(_) => return Err(BackupError::Damaged),
            Ok(()) if chunk.is_empty() && length.is_empty() => self.next = None,
            Ok(()) => self.next = Some(chunk_after(range.end, length, self.file_bytes)?),
        }
        Ok(self.next.is_some().then_some(chunk))
    }
}

/// Where a chunk is, given its length and where that is.
fn chunk_after(offset: u64, length: &[u8], file_bytes: u64) -> Result<Range<u64>, BackupError> {
    let length = length.try_into().map_err(|_| BackupError::Damaged)?;
    let length = u64::from(u32::from_be_bytes(length));
    let start = offset + LENGTH_BYTES as u64;
    let fits = length <= CHUNK_BYTES && start + length <= file_bytes;
    fits.then_some(start..start + length).ok_or(BackupError::Damaged)
}

/// A file's key, and the index of its next chunk.
#[derive(Clone)]
pub(super) struct Key {
    cipher: Box<Aes256Gcm>,
    index: u64,
}

impl Key {
    pub(super) fn new(words: &str, salt: &Salt) -> Self {
        let (cost, mut key) =
            (argon2::Params::new(MEMORY_KIB, PASSES, LANES, None), Zeroizing::new([0; 32]));
        argon2::Argon2::from(cost.expect("the costs are in range"))
            .hash_password_into(words.as_bytes(), salt, &mut key[..])
            .expect("the lengths are in range");
        Self::unstretched(&key)
    }

    pub(super) fn unstretched(key: &[u8; 32]) -> Self {
        Self { cipher: Aes256Gcm::new(key.into()).into(), index: 0 }
    }

    fn next_nonce(&mut self) -> [u8; 12] {
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&self.index.to_be_bytes());
        self.index += 1;
        nonce
    }
}
