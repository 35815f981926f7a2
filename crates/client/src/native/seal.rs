//! Encryption at rest.
//!
//! Each value is sealed under a key of its own, made from the master key and a random [`Seed`].
//! Destroying the seed therefore destroys the value, wherever copies of it linger.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use hawser_chat::passphrase::{self, spell};
use hawser_device::{CommandError, LoadError};
use hawser_protocol::wire::Reason;
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use super::Error;

/// Argon2id's second recommended setting in RFC 9106.
const MEMORY_KIB: u32 = 64 << 10;
const PASSES: u32 = 3;
const LANES: u32 = 4;

pub(super) type Seed = [u8; 32];

/// What a device's database is sealed with. Without it, the database is lost.
#[derive(Clone)]
pub enum Secret {
    /// A file of random bytes, which enrolling makes if need be. Keep it apart from the device's
    /// directory, and out of the same backups. One file can serve many devices.
    KeyFile(PathBuf),
    /// A [passphrase](hawser_chat::passphrase), which is stretched with Argon2id. Its case matters.
    Passphrase(Zeroizing<String>),
}

impl Secret {
    pub(super) fn is_passphrase(&self) -> bool {
        matches!(self, Self::Passphrase(_))
    }

    /// Makes the key file if there is none. It appears whole or not at all.
    pub(super) fn prepare(&self) -> Result<(), Error> {
        match self {
            Self::KeyFile(path) if !path.exists() => write_key(path).map_err(Error::file(path)),
            _ => Ok(()),
        }
    }

    /// The seal of a new database.
    pub(super) fn derive(&self, salt: &Seed) -> Result<Seal, Error> {
        match self {
            Self::KeyFile(path) => {
                let key = Zeroizing::new(fs::read(path).map_err(Error::file(path))?);
                if key.len() < size_of::<Seed>() {
                    let short = io::Error::other("a key file holds at least 32 random bytes");
                    return Err(Error::file(path)(short));
                }
                let salt = hmac::Key::new(hmac::HMAC_SHA256, salt);
                Ok(Seal(hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(&salt, &key).as_ref())))
            }
            Self::Passphrase(words) => {
                let invalid = |why: passphrase::BadPassphrase| {
                    CommandError::from(Reason::Invalid.because(why.to_string()))
                };
                stretch(&passphrase::choose(words).map_err(invalid)?, salt)
            }
        }
    }

    /// The seal of a database that exists, which is the one that `fits`.
    ///
    /// Version 0.1.0 did not normalise a passphrase, so the forms that keyboards type are tried too.
    pub(super) fn unlock(&self, salt: &Seed, fits: impl Fn(&Seal) -> bool) -> Result<Seal, Error> {
        let Self::Passphrase(words) = self else {
            return Some(self.derive(salt)?).filter(fits).ok_or(Error::WrongSecret);
        };
        let mut forms = passphrase::forms(words);
        forms.extend([spell(words.chars()), spell(words.nfc()), spell(words.nfd())]);
        for (_, form) in forms.iter().enumerate().filter(|(at, it)| !forms[..*at].contains(it)) {
            let seal = stretch(form, salt)?;
            if fits(&seal) {
                return Ok(seal);
            }
        }
        Err(Error::WrongSecret)
    }
}

fn stretch(words: &str, salt: &Seed) -> Result<Seal, Error> {
    let mut master = Zeroizing::new([0; 32]);
    let cost = argon2::Params::new(MEMORY_KIB, PASSES, LANES, None);
    argon2::Argon2::from(cost.expect("the costs are in range"))
        .hash_password_into(words.as_bytes(), salt, &mut master[..])
        .map_err(|_| Error::WrongSecret)?;
    Ok(Seal(hmac::Key::new(hmac::HMAC_SHA256, &master[..])))
}

fn write_key(path: &Path) -> io::Result<()> {
    let folder = path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    create_private_dir(folder)?;
    match hawser_disk::create(path, &Zeroizing::new(random::<32>())[..]) {
        // Another process has just made one, and may not have synced its name.
        Err(error) if error.kind() == ErrorKind::AlreadyExists => hawser_disk::sync_above(path),
        written => written,
    }
}

/// Makes a folder and those above it, so that they outlast a loss of power.
pub(super) fn create_private_dir(path: &Path) -> io::Result<()> {
    let mut builder = fs::DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    builder.recursive(true).create(path)?;
    hawser_disk::sync_above(path)
}

pub(super) fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has randomness");
    bytes
}

/// A database's master key.
pub(super) struct Seal(hmac::Key);

impl Seal {
    /// Seals a value to the `place` where it is kept, under a new seed.
    pub(super) fn seal(&self, place: &[u8], value: &[u8]) -> (Seed, Vec<u8>) {
        let seed = random();
        let mut sealed = Vec::with_capacity(value.len() + AES_256_GCM.tag_len());
        sealed.extend(value);
        let (key, nonce) = self.key(&seed);
        key.seal_in_place_append_tag(nonce, Aad::from(place), &mut sealed)
            .expect("values are far below AES-GCM's limit");
        (seed, sealed)
    }

    pub(super) fn open(
        &self,
        place: &[u8],
        seed: &Seed,
        mut sealed: Vec<u8>,
    ) -> Result<Vec<u8>, LoadError> {
        let (key, nonce) = self.key(seed);
        let opened = key.open_in_place(nonce, Aad::from(place), &mut sealed);
        let length = opened.map_err(|_| LoadError::Damaged)?.len();
        sealed.truncate(length);
        Ok(sealed)
    }

    /// Each key seals one value, so the nonce can be fixed.
    fn key(&self, seed: &Seed) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM, hmac::sign(&self.0, seed).as_ref());
        let key = LessSafeKey::new(key.expect("SHA-256 yields an AES-256 key"));
        (key, Nonce::assume_unique_for_key([0; 12]))
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn a_passphrase_unlocks_in_any_normal_form_even_if_it_was_stored_as_typed() {
        let (composed, decomposed, salt) = ("Tür１", "Tu\u{308}r１", [7; 32]);
        let secret = |words: &str| Secret::Passphrase(String::from(words).into());
        let unlocks = |seal: &Seal, typed| {
            let (seed, proof) = seal.seal(b"", b"");
            secret(typed).unlock(&salt, |it| it.open(b"", &seed, proof.clone()).is_ok()).is_ok()
        };
        let new = secret(decomposed).derive(&salt).unwrap();
        assert!(unlocks(&new, "Tür1") && !unlocks(&new, "Tur1") && !unlocks(&new, "tür1"));
        let released = stretch(decomposed, &salt).unwrap();
        assert!(unlocks(&released, decomposed) && unlocks(&released, composed));
    }

    #[test]
    fn a_folder_can_be_made_where_its_real_path_cannot_be_had() {
        let dir = tempfile::tempdir().unwrap();
        let (mut path, deep) = (dir.path().to_owned(), vec!["d".repeat(200); 4].join("/"));
        // Each link stands for 800 bytes, so the real path is longer than the system allows.
        for _ in 0..6 {
            fs::create_dir_all(path.join(&deep)).unwrap();
            std::os::unix::fs::symlink(&deep, path.join("link")).unwrap();
            path.push("link");
        }
        create_private_dir(&path.join("home")).unwrap();
        assert!(path.join("home").is_dir());
    }
}
