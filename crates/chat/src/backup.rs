//! A file of one person's [history](crate::earlier), under a passphrase, for when her phone is lost.
//!
//! After [`MAGIC`], a version and a salt come *chunks*: her account, each parcel, and an empty one. Each
//! is its length in four bytes and then AES-256-GCM, with its index as the nonce, under a key from
//! Argon2id. So none can be changed, moved or dropped unseen.

use std::collections::VecDeque;

use aes_gcm::{AeadInOut, Aes256Gcm, KeyInit};
use hawser_device::{CommandError, Device};
use hawser_protocol::{AccountId, GroupId};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use crate::earlier::{Imported, Parcel, Store};
use crate::siblings::Siblings;
use crate::timeline::Position;

/// The largest file, as all of one is checked in memory before any of it is used.
pub const FILE_BYTES: usize = 512 << 20;
/// The fewest characters in a passphrase. Whoever has the file can guess at leisure.
pub const PASSPHRASE_CHARS: usize = 12;

/// What a file begins with.
pub const MAGIC: &[u8] = b"hawser history\n";
const VERSION: u8 = 1;
/// Argon2id's second recommended setting in RFC 9106.
const MEMORY_KIB: u32 = 64 << 10;
const PASSES: u32 = 3;
const LANES: u32 = 4;
const LENGTH_BYTES: usize = 4;
const TAG_BYTES: usize = 16;

/// Random bytes, which must be new for each file.
pub type Salt = [u8; 32];

/// Why a backup was not made, or nothing was taken from one.
#[derive(Debug, Clone, thiserror::Error)]
#[non_exhaustive]
pub enum BackupError {
    /// The device has been revoked, or has expired.
    #[error(transparent)]
    Ended(#[from] CommandError),
    /// It has fewer than [`PASSPHRASE_CHARS`].
    #[error("a backup's passphrase needs at least {PASSPHRASE_CHARS} characters")]
    ShortPassphrase,
    /// It is or would be over [`FILE_BYTES`].
    #[error("a backup can be at most {} MiB", FILE_BYTES >> 20)]
    TooLarge,
    /// It does not begin as one does.
    #[error("that file is not a backup of Hawser's messages")]
    NotABackup,
    /// Its version is unknown.
    #[error("that backup was made by a later version of Hawser, so update this one")]
    LaterVersion,
    /// Its first chunk does not open. Damage to its first few bytes looks the same.
    #[error("that passphrase does not open this backup")]
    WrongPassphrase,
    /// It is not as it was written.
    #[error("that backup is cut short or damaged, so nothing was taken from it")]
    Damaged,
    /// Its account is not the device's.
    #[error("that backup is of another account")]
    OtherAccount,
    /// The device keeps no positions for earlier history.
    #[error(
        "only a new device can take a backup, and not an account's first or one that an earlier version set up"
    )]
    NoRoom,
}

/// A backup that is being made. The history may change between its steps.
pub struct Backup {
    key: Key,
    file: Vec<u8>,
    /// The groups that are left, each with the position from which on it has been written.
    groups: VecDeque<(GroupId, Position)>,
    messages: usize,
}

impl Backup {
    /// For every conversation that the device shows. Stretching the passphrase takes a moment, and 64 MiB.
    pub fn new(device: &Device, passphrase: &str, salt: Salt) -> Result<Self, BackupError> {
        device.check_valid()?;
        if passphrase.chars().count() < PASSPHRASE_CHARS {
            return Err(BackupError::ShortPassphrase);
        }
        let (mut key, mut file) =
            (Key::new(passphrase, &salt), [MAGIC, &[VERSION], &salt].concat());
        key.seal(device.account().to_bytes().into(), &mut file);
        let groups = device.groups().map(|it| (it.id(), Position::MAX)).collect();
        Ok(Self { key, file, groups, messages: 0 })
    }

    /// Writes a parcel. Returns whether it is time to [finish](Self::finish).
    pub fn advance<S: Store>(
        &mut self,
        device: &Device,
        siblings: &Siblings,
        store: &mut S,
    ) -> Result<bool, S::Error> {
        let Some(&(id, before)) = self.groups.front() else { return Ok(true) };
        let mut next = 0;
        if let Some(group) = device.group(id) {
            let mut parcel;
            (parcel, next) = Parcel::gather(store, group, before, |_| true)?;
            if before == Position::MAX {
                parcel.deletions = siblings.intake().deletions(id);
            }
            self.messages += parcel.messages.iter().filter(|it| !it.is_deleted()).count();
            if !parcel.is_empty() {
                self.key.seal(parcel.to_bytes(), &mut self.file);
            }
        }
        self.groups.pop_front();
        self.groups.extend((next > 0).then_some((id, next)));
        Ok(self.groups.is_empty() || self.file.len() > FILE_BYTES)
    }

    /// The file, and how many messages it holds.
    pub fn finish(mut self) -> Result<(Vec<u8>, usize), BackupError> {
        self.key.seal(Vec::new(), &mut self.file);
        match self.file.len() <= FILE_BYTES {
            true => Ok((self.file, self.messages)),
            false => Err(BackupError::TooLarge),
        }
    }
}

/// A backup that has been found whole, and is being taken in. One that is cut short can be begun again.
pub struct Restore {
    account: AccountId,
    parcels: VecDeque<Vec<u8>>,
    imported: Imported,
}

impl Restore {
    /// Opens a file, and checks all of it.
    pub fn open(file: &[u8], passphrase: &str) -> Result<Self, BackupError> {
        if file.len() > FILE_BYTES {
            return Err(BackupError::TooLarge);
        }
        let rest = file.strip_prefix(MAGIC).ok_or(BackupError::NotABackup)?;
        let (salt, chunks) = match rest.split_first() {
            Some((&VERSION, rest)) => rest.split_first_chunk().ok_or(BackupError::Damaged)?,
            Some(_) => return Err(BackupError::LaterVersion),
            None => return Err(BackupError::Damaged),
        };
        Self::open_chunks(chunks, Key::new(passphrase, salt))
    }

    /// Checks that it is for this device. If so, the device asks its siblings what has been deleted since.
    pub fn begin(
        &self,
        device: &Device,
        siblings: &mut Siblings,
        now_ms: u64,
    ) -> Result<(), BackupError> {
        device.check_valid()?;
        if self.account != device.account() {
            return Err(BackupError::OtherAccount);
        } else if !siblings.has_room() {
            return Err(BackupError::NoRoom);
        }
        siblings.ask_for_deletions(device, now_ms);
        Ok(())
    }

    /// Takes a parcel in, once it has [begun](Self::begin). After the last, it says what became of them all.
    pub fn advance<S: Store>(
        &mut self,
        device: &Device,
        siblings: &mut Siblings,
        store: &mut S,
    ) -> Result<Option<Imported>, S::Error> {
        if let Some(parcel) = self.parcels.front().and_then(|it| Parcel::from_bytes(it)) {
            let Imported { added, left_out } = siblings.import(device, store, &parcel)?;
            self.imported.added += added;
            self.imported.left_out += left_out;
        }
        self.parcels.pop_front();
        Ok(self.parcels.is_empty().then_some(self.imported))
    }

    /// For fuzzers, which can afford no stretching and could forge no tag: opens bytes as a file's
    /// chunks, and then as its one parcel.
    #[doc(hidden)]
    pub fn open_unstretched(bytes: &[u8], account: AccountId) -> Result<Self, BackupError> {
        let key = || Key { cipher: Aes256Gcm::new(&[0; 32].into()), index: 0 };
        Self::open_chunks(bytes, key()).or_else(|_| {
            let (mut sealer, mut chunks) = (key(), Vec::new());
            for chunk in [&account.to_bytes(), bytes, &[]] {
                sealer.seal(chunk.into(), &mut chunks);
            }
            Self::open_chunks(&chunks, key())
        })
    }

    fn open_chunks(mut chunks: &[u8], mut key: Key) -> Result<Self, BackupError> {
        let account = key.open(&mut chunks)?.ok_or(BackupError::WrongPassphrase)?;
        let account = AccountId::from_bytes(account.try_into().map_err(|_| BackupError::Damaged)?);
        let mut parcels = VecDeque::new();
        loop {
            match key.open(&mut chunks)? {
                Some(end) if end.is_empty() && chunks.is_empty() => break,
                Some(parcel) if Parcel::from_bytes(&parcel).is_some() => parcels.push_back(parcel),
                _ => return Err(BackupError::Damaged),
            }
        }
        Ok(Self { account, parcels, imported: Imported::default() })
    }
}

/// A file's key, and the index of its next chunk.
struct Key {
    cipher: Aes256Gcm,
    index: u64,
}

impl Key {
    fn new(passphrase: &str, salt: &Salt) -> Self {
        let words = Zeroizing::new(String::from_iter(passphrase.nfkc()));
        let (cost, mut key) =
            (argon2::Params::new(MEMORY_KIB, PASSES, LANES, None), Zeroizing::new([0; 32]));
        argon2::Argon2::from(cost.expect("the costs are in range"))
            .hash_password_into(words.as_bytes(), salt, &mut key[..])
            .expect("the lengths are in range");
        Self { cipher: Aes256Gcm::new((&*key).into()), index: 0 }
    }

    fn nonce(&mut self) -> [u8; 12] {
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&self.index.to_be_bytes());
        self.index += 1;
        nonce
    }

    fn seal(&mut self, mut chunk: Vec<u8>, file: &mut Vec<u8>) {
        let nonce = self.nonce();
        file.extend(((chunk.len() + TAG_BYTES) as u32).to_be_bytes());
        let sealed = self.cipher.encrypt_in_place((&nonce).into(), MAGIC, &mut chunk);
        sealed.expect("a chunk is far shorter than GCM's limit");
        file.extend(chunk);
    }

    /// Takes the next chunk. It is `None` if it is all there and does not open.
    fn open(&mut self, chunks: &mut &[u8]) -> Result<Option<Vec<u8>>, BackupError> {
        let (length, rest) =
            chunks.split_first_chunk::<LENGTH_BYTES>().ok_or(BackupError::Damaged)?;
        let split = rest.split_at_checked(u32::from_be_bytes(*length) as usize);
        let (sealed, rest) = split.ok_or(BackupError::Damaged)?;
        let (mut chunk, nonce) = (sealed.to_vec(), self.nonce());
        *chunks = rest;
        Ok(self.cipher.decrypt_in_place((&nonce).into(), MAGIC, &mut chunk).ok().map(|()| chunk))
    }
}
