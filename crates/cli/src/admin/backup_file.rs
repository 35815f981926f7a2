//! The file that `hawser admin backup` writes.
//!
//! After a line that names the format, it is a series of frames. Each has a big-endian 32-bit length,
//! its bytes, and the SHA-256 of the frame before's hash and those bytes. The first frame has the
//! authority's public key and the time, the last is empty, and each other is a length-delimited
//! `DirectoryPage`.

use std::io::{self, Read, Write};

use anyhow::{Context, Result, ensure};
use hawser_protocol::wire::{DirectoryPage, Message};
use sha2::{Digest, Sha256};

const NAME: &[u8] = b"hawser directory backup ";
const VERSION: &[u8] = b"1\n";
const FRAME_BYTES: usize = 16 << 20;

pub(super) struct Header {
    pub(super) authority_key: Vec<u8>,
    /// When the backup began.
    pub(super) time_ms: u64,
}

pub(super) struct BackupFile<T> {
    stream: T,
    hash: [u8; 32],
}

impl<T> BackupFile<T> {
    fn absorb(&mut self, bytes: &[u8]) {
        self.hash = Sha256::new().chain_update(self.hash).chain_update(bytes).finalize().into();
    }
}

impl<W: Write> BackupFile<W> {
    pub(super) fn create(mut stream: W, header: &Header) -> io::Result<Self> {
        stream.write_all(&[NAME, VERSION].concat())?;
        let mut file = Self { stream, hash: [0; 32] };
        file.write(&[&header.authority_key[..], &header.time_ms.to_be_bytes()].concat())?;
        Ok(file)
    }

    pub(super) fn write_page(&mut self, page: &DirectoryPage) -> io::Result<()> {
        self.write(&page.encode_length_delimited_to_vec())
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.absorb(bytes);
        let length = (bytes.len() as u32).to_be_bytes();
        [&length, bytes, &self.hash].into_iter().try_for_each(|it| self.stream.write_all(it))
    }

    pub(super) fn finish(mut self) -> io::Result<W> {
        self.write(&[]).map(|()| self.stream)
    }
}

impl<R: Read> BackupFile<R> {
    pub(super) fn open(mut stream: R) -> Result<(Self, Header)> {
        let mut line = Vec::new();
        stream.by_ref().take((NAME.len() + VERSION.len()) as u64).read_to_end(&mut line)?;
        let version =
            line.strip_prefix(NAME).context("it was not made by `hawser admin backup`")?;
        ensure!(VERSION.starts_with(version), "a later release made it; update hawser");
        let mut file = Self { stream, hash: [0; 32] };
        let first = file.read()?;
        let (key, time_ms) = first.split_last_chunk().context("it is damaged")?;
        Ok((file, Header { authority_key: key.into(), time_ms: u64::from_be_bytes(*time_ms) }))
    }

    /// The pages. They end in an error unless the file is whole.
    pub(super) fn pages(self) -> impl Iterator<Item = Result<DirectoryPage>> {
        let mut rest = Some(self);
        std::iter::from_fn(move || {
            let mut file = rest.take()?;
            let page = file.next_page().transpose()?;
            rest = page.is_ok().then_some(file);
            Some(page)
        })
    }

    fn next_page(&mut self) -> Result<Option<DirectoryPage>> {
        let frame = self.read()?;
        if frame.is_empty() {
            ensure!(self.stream.read(&mut [0])? == 0, "something follows its end");
            return Ok(None);
        }
        DirectoryPage::decode_length_delimited(&frame[..]).map(Some).context("it is damaged")
    }

    fn read(&mut self) -> Result<Vec<u8>> {
        let (mut length, mut hash) = ([0; 4], [0; 32]);
        self.fill(&mut length)?;
        let length = u32::from_be_bytes(length) as usize;
        ensure!(length <= FRAME_BYTES, "it is damaged");
        let mut bytes = vec![0; length];
        self.fill(&mut bytes)?;
        self.fill(&mut hash)?;
        self.absorb(&bytes);
        ensure!(hash == self.hash, "it is damaged");
        Ok(bytes)
    }

    fn fill(&mut self, bytes: &mut [u8]) -> Result<()> {
        let outcome = self.stream.read_exact(bytes);
        let is_short = outcome.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::UnexpectedEof);
        ensure!(!is_short, "it has been cut short");
        Ok(outcome?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_file_that_is_cut_short_lengthened_or_altered_is_taken() {
        let header = Header { authority_key: vec![7; 32], time_ms: 9 };
        let mut file = BackupFile::create(Vec::new(), &header).unwrap();
        let pages = [0, 1].map(|shard| DirectoryPage { shard, ..DirectoryPage::default() });
        pages.iter().for_each(|page| file.write_page(page).unwrap());
        let bytes = file.finish().unwrap();
        let read = |bytes: &[u8]| BackupFile::open(bytes)?.0.pages().collect::<Result<Vec<_>>>();
        assert_eq!(read(&bytes).unwrap(), pages);
        assert!(read(&[&bytes[..], &[0]].concat()).is_err());
        for at in 0..bytes.len() {
            assert!(read(&bytes[..at]).is_err(), "cut at {at}");
            for bit in 0..8 {
                let mut altered = bytes.clone();
                altered[at] ^= 1 << bit;
                assert!(read(&altered).is_err(), "altered at {at}");
            }
        }
    }
}
