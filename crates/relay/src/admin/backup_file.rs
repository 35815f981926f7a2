//! The file that `hawser admin backup` writes.
//!
//! After a line that names the format, it is a series of frames. Each has a big-endian 32-bit length,
//! its bytes, and the SHA-256 of the frame before's hash and those bytes. The first has the
//! authority's public key and the time. Then come length-delimited `BackupPage`s, an empty frame, and
//! one with the authority's signature over the empty one's hash.

use std::io::{self, Read, Write};

use hawser_mls::hash;
use hawser_protocol::wire::{BackupPage, Message};
use hawser_protocol::{Authority, Trust};

const NAME: &[u8] = b"hawser backup ";
const VERSION: &[u8] = b"1\n";
const FRAME_BYTES: usize = 6 << 20;

/// Why a file cannot be restored.
#[derive(Debug, thiserror::Error)]
pub enum BadBackup {
    /// It does not begin as a backup does.
    #[error("it was not made by `hawser admin backup`")]
    Foreign,
    /// Its format is unknown.
    #[error("a later release made it, or it is damaged")]
    Version,
    /// Another authority made it.
    #[error("it is another federation's")]
    OtherFederation,
    /// Its end is missing.
    #[error("it has been cut short, or is damaged")]
    Short,
    /// A hash or the signature is wrong, or something follows its end.
    #[error("it is damaged, or has been altered")]
    Damaged,
    /// It cannot be read.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// What a whole backup holds.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Summary {
    /// When it was begun.
    pub time_ms: u64,
    /// How many accounts.
    pub accounts: u64,
    /// Of how many groups it has the members.
    pub groups: u64,
    /// The hash that stands for all of it.
    pub digest: [u8; 32],
}

impl Summary {
    fn absorb(&mut self, frame: &[u8]) {
        self.digest = hash(&[&self.digest, frame]);
    }

    fn count(&mut self, page: &BackupPage) {
        self.accounts += page.accounts.len() as u64;
        self.groups += page.groups.len() as u64;
    }
}

/// Writes a backup.
pub struct Writer<'a, W> {
    stream: W,
    authority: &'a Authority,
    summary: Summary,
}

impl<'a, W: Write> Writer<'a, W> {
    /// Begins one at this time.
    pub fn new(mut stream: W, authority: &'a Authority, time_ms: u64) -> io::Result<Self> {
        stream.write_all(&[NAME, VERSION].concat())?;
        let mut file = Self { stream, authority, summary: Summary { time_ms, ..<_>::default() } };
        file.write_frame(&[&authority.public_key()[..], &time_ms.to_be_bytes()].concat())?;
        Ok(file)
    }

    /// Adds a page. Their order does not matter.
    pub fn write(&mut self, page: &BackupPage) -> io::Result<()> {
        self.summary.count(page);
        self.write_frame(&page.encode_length_delimited_to_vec())
    }

    /// Signs it.
    pub fn finish(mut self) -> io::Result<(W, Summary)> {
        self.write_frame(&[])?;
        self.write_frame(&self.authority.sign_backup(&self.summary.digest))?;
        Ok((self.stream, self.summary))
    }

    fn write_frame(&mut self, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() > FRAME_BYTES {
            return Err(io::Error::other("a page is too large to be restored"));
        }
        self.summary.absorb(bytes);
        let length = (bytes.len() as u32).to_be_bytes();
        [&length, bytes, &self.summary.digest]
            .into_iter()
            .try_for_each(|it| self.stream.write_all(it))
    }
}

/// Yields a backup's pages. Nothing vouches for them until it has been [checked](Self::check).
pub struct Reader<R> {
    stream: R,
    trust: Trust,
    summary: Summary,
    /// Once it has ended, whether it was whole.
    is_whole: Option<bool>,
}

impl<R: Read> Reader<R> {
    /// Opens one that this federation's authority has made.
    pub fn new(mut stream: R, trust: Trust) -> Result<Self, BadBackup> {
        let mut line = Vec::new();
        stream.by_ref().take((NAME.len() + VERSION.len()) as u64).read_to_end(&mut line)?;
        if !VERSION.starts_with(line.strip_prefix(NAME).ok_or(BadBackup::Foreign)?) {
            return Err(BadBackup::Version);
        }
        let mut file = Self { stream, trust, summary: Summary::default(), is_whole: None };
        let first = file.read_frame()?;
        let (key, time_ms) = first.split_last_chunk().ok_or(BadBackup::Damaged)?;
        file.summary.time_ms = u64::from_be_bytes(*time_ms);
        if file.trust.is_authority(key) { Ok(file) } else { Err(BadBackup::OtherFederation) }
    }

    /// Reads it to its end, and says what it holds if all of it is as the authority signed it.
    pub fn check(mut self) -> Result<Summary, BadBackup> {
        self.by_ref().try_for_each(|page| page.map(drop))?;
        if self.is_whole == Some(true) { Ok(self.summary) } else { Err(BadBackup::Damaged) }
    }

    fn read_page(&mut self) -> Result<Option<BackupPage>, BadBackup> {
        let frame = self.read_frame()?;
        if frame.is_empty() {
            let (digest, signature) = (self.summary.digest, self.read_frame()?);
            let is_signed = self.trust.verify_backup(&digest, &signature).is_ok();
            let is_whole = is_signed && self.stream.read(&mut [0])? == 0;
            return if is_whole { Ok(None) } else { Err(BadBackup::Damaged) };
        }
        let page = BackupPage::decode_length_delimited(bytes::Bytes::from(frame));
        Ok(Some(page.or(Err(BadBackup::Damaged)).inspect(|it| self.summary.count(it))?))
    }

    fn read_frame(&mut self) -> Result<Vec<u8>, BadBackup> {
        let (mut length, mut digest) = ([0; 4], [0; 32]);
        self.fill(&mut length)?;
        let length = Some(u32::from_be_bytes(length) as usize).filter(|it| *it <= FRAME_BYTES);
        let mut bytes = vec![0; length.ok_or(BadBackup::Damaged)?];
        self.fill(&mut bytes)?;
        self.fill(&mut digest)?;
        self.summary.absorb(&bytes);
        if digest == self.summary.digest { Ok(bytes) } else { Err(BadBackup::Damaged) }
    }

    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), BadBackup> {
        self.stream.read_exact(bytes).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => BadBackup::Short,
            _ => error.into(),
        })
    }
}

impl<R: Read> Iterator for Reader<R> {
    type Item = Result<BackupPage, BadBackup>;

    fn next(&mut self) -> Option<Self::Item> {
        let page = self.is_whole.is_none().then(|| self.read_page())?.transpose();
        self.is_whole = page.as_ref().map_or(Some(true), |it| it.is_err().then_some(false));
        page
    }
}

#[cfg(test)]
mod tests {
    use hawser_mls::SigningKey;

    use super::*;

    fn authority(seed: u8) -> Authority {
        Authority::new(SigningKey::from_seed(&[seed; 32]))
    }

    fn check(bytes: &[u8]) -> Result<Summary, BadBackup> {
        Reader::new(bytes, authority(1).trust())?.check()
    }

    #[test]
    fn no_file_that_is_cut_short_lengthened_or_altered_is_taken() {
        let authority = authority(1);
        let mut file = Writer::new(Vec::new(), &authority, 9).unwrap();
        let pages = [0, 1].map(|shard| BackupPage { shard, ..BackupPage::default() });
        pages.iter().for_each(|page| file.write(page).unwrap());
        let (bytes, summary) = file.finish().unwrap();
        let read = Reader::new(&bytes[..], authority.trust()).unwrap().map(Result::unwrap);
        assert_eq!((Vec::from_iter(read), check(&bytes).unwrap()), (pages.into(), summary));
        assert!(check(&[&bytes[..], &[0]].concat()).is_err());
        for at in 0..bytes.len() {
            assert!(check(&bytes[..at]).is_err(), "cut at {at}");
            let mut altered = bytes.clone();
            altered[at] ^= 1 << (at % 8);
            assert!(check(&altered).is_err(), "altered at {at}");
        }
    }

    #[test]
    fn a_file_with_sound_hashes_is_refused_without_the_authoritys_signature() {
        let (own, forger) = (authority(1), authority(2));
        let file = Writer { authority: &forger, ..Writer::new(Vec::new(), &own, 9).unwrap() };
        assert!(matches!(check(&file.finish().unwrap().0), Err(BadBackup::Damaged)));
    }
}
