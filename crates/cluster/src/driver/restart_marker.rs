//! The file in memory that holds a [`RestartMarker`].
//!
//! It counts only on a `tmpfs`, in the boot that wrote it, for one process at a time, and not if it
//! has been copied or the machine is known to have been resumed from a snapshot. Without it a node
//! starts under new ids, which is always safe.

use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use crate::ids::{NodeId, ReplicaId};
use crate::promise::{Prefix, Promise};
use crate::restart_marker::{RestartMarker, Tenure, Votes};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const TMPFS_MAGIC: u32 = 0x0102_1994;
/// A seal begins with a time, which the stamp follows.
const SEAL_TIME_BYTES: u64 = 16;
const PROMISE_WORDS: usize = 4;

/// The seal's time of change, in seconds and nanoseconds, and the stamp that it holds.
type SealVersion = [u64; 3];

pub(super) struct RestartMarkerFile {
    file: File,
    /// Holds the time at which `file` last changed, which no copy can bring back. It also holds the
    /// same bytes, as a write through a mapping may leave that time as it was.
    ///
    /// A process can be killed between the two writes. So `file` also holds the [`SealVersion`] that
    /// it found, and counts for as long as the seal has not been written again.
    seal: File,
    /// Holds each shard's [`Promise`]. Those are made between writes of the log, on another thread.
    promises: File,
    /// A checksum that has been fed the id of this boot, the machine's generation, and what tells
    /// this file from a copy.
    boot: crc32fast::Hasher,
    shards: usize,
    pub(super) path: PathBuf,
}

impl RestartMarkerFile {
    /// Opens and locks this node's file in `dir`, and reads it. One that is new or torn says nothing.
    pub(super) fn open(
        dir: &Path,
        generation: Option<u64>,
        uid: u64,
        shards: usize,
    ) -> io::Result<(Self, RestartMarker)> {
        if rustix::fs::statfs(dir)?.f_type != TMPFS_MAGIC.into() {
            return Err(io::Error::other("it is not on a tmpfs"));
        }
        let mut boot = crc32fast::Hasher::new();
        boot.update(&std::fs::read(BOOT_ID)?);
        generation.inspect(|it| boot.update(&it.to_le_bytes()));
        let path = dir.join(format!("witness-{uid:016x}"));
        let mut options = File::options();
        let mut file = options.read(true).write(true).create(true).mode(0o600).open(&path)?;
        file.try_lock()?;
        let stat = file.metadata()?;
        let born = stat.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        boot.update(&stat.ino().to_le_bytes());
        boot.update(&born.unwrap_or_default().as_nanos().to_le_bytes());
        let mut seal = options.open(path.with_extension("seal"))?;
        let (mut bytes, mut sealed) = (Vec::new(), Vec::new());
        file.read_to_end(&mut bytes)?;
        seal.read_to_end(&mut sealed)?;

        let promises = options.open(path.with_extension("promises"))?;
        let this = Self { file, seal, promises, boot, shards, path };
        let promises = this.promises();
        let (found, former_seal) = this.decode(&bytes);
        let encoded = this.encode(&found, former_seal);
        // A marker that had more peers may have left its end behind.
        let is_sealed = sealed.starts_with(&seal_of(&stat, &encoded));
        let is_own =
            bytes.starts_with(&encoded) && (is_sealed || former_seal == this.seal_version()?);
        let found = if is_own && promises.is_some() { found } else { RestartMarker::default() };
        // This claims a page of memory, which later writes outgrow only with some hundreds of peers
        // and shards.
        this.set(&found)?;
        this.set_promises(
            &promises.unwrap_or_else(|| vec![Promise::none(ReplicaId(0), 0); shards]),
        )?;
        Ok((this, found))
    }

    pub(super) fn set(&self, restart_marker: &RestartMarker) -> io::Result<()> {
        let bytes = self.write_unsealed(restart_marker)?;
        self.seal.write_all_at(&seal_of(&self.file.metadata()?, &bytes), 0)
    }

    /// `None` if they are missing or torn.
    pub(super) fn promises(&self) -> Option<Vec<Promise>> {
        let mut words = vec![[0; 8]; PROMISE_WORDS * self.shards + 1];
        self.promises.read_exact_at(words.as_flattened_mut(), 0).ok()?;
        let promise = |words: &[[u8; 8]; PROMISE_WORDS]| {
            let [by, term, index, checksum] = words.map(u64::from_le_bytes);
            Promise { by: ReplicaId(by), term, prefix: Prefix { index, checksum: checksum as u32 } }
        };
        let promises = Vec::from_iter(words.as_chunks().0.iter().map(promise));
        (self.encode_promises(&promises) == words.as_flattened()).then_some(promises)
    }

    pub(super) fn set_promises(&self, promises: &[Promise]) -> io::Result<()> {
        self.promises.write_all_at(&self.encode_promises(promises), 0)
    }

    fn encode_promises(&self, promises: &[Promise]) -> Vec<u8> {
        let words = |it: &Promise| [it.by.0, it.term, it.prefix.index, it.prefix.checksum.into()];
        let mut bytes = Vec::from_iter(promises.iter().flat_map(words).flat_map(u64::to_le_bytes));
        let mut checksum = self.boot.clone();
        checksum.update(&bytes);
        bytes.extend(u64::from(checksum.finalize()).to_le_bytes());
        bytes
    }

    fn write_unsealed(&self, restart_marker: &RestartMarker) -> io::Result<Vec<u8>> {
        let bytes = self.encode(restart_marker, self.seal_version()?);
        self.file.write_all_at(&bytes, 0)?;
        Ok(bytes)
    }

    fn seal_version(&self) -> io::Result<SealVersion> {
        let (stat, mut stamp) = (self.seal.metadata()?, [0; 8]);
        if stat.len() >= SEAL_TIME_BYTES + 8 {
            self.seal.read_exact_at(&mut stamp, SEAL_TIME_BYTES)?;
        }
        Ok([stat.ctime() as u64, stat.ctime_nsec() as u64, u64::from_le_bytes(stamp)])
    }

    /// After a failure, what can be read from the log may not be what is on the disk. A write that is
    /// still in flight cannot undo this, as it goes to a file with no name.
    pub(super) fn destroy(&self) {
        if let Err(error) = std::fs::remove_file(&self.path) {
            tracing::debug!(%error, "the witness was not removed");
        }
    }

    /// Checks nothing: what it returns is true only if it encodes to the same bytes.
    fn decode(&self, bytes: &[u8]) -> (RestartMarker, SealVersion) {
        let mut words = bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        let tenure = |id, writes| Tenure { id: id as u32, writes };
        let [stamp, id, writes, peers, former_seal @ ..] =
            [(); 7].map(|()| words.next().unwrap_or(0));
        let ids = words.by_ref().take(self.shards).map(ReplicaId).collect();
        let peer = |_| Some((NodeId(words.next()? as u16), tenure(words.next()?, words.next()?)));
        let heard = (0..peers).map_while(peer).collect();
        let votes = Votes { ids, tenure: tenure(id, writes), heard };
        (RestartMarker { stamp, votes }, former_seal)
    }

    fn encode(&self, restart_marker: &RestartMarker, former_seal: SealVersion) -> Vec<u8> {
        let RestartMarker { stamp, votes: Votes { ids, tenure, heard } } = restart_marker;
        let ids = (0..self.shards).map(|shard| ids.get(shard).map_or(0, |id| id.0));
        let head = [*stamp, tenure.id.into(), tenure.writes, heard.len() as u64];
        let heard = heard.iter().flat_map(|(node, it)| [node.0.into(), it.id.into(), it.writes]);
        let words = head.into_iter().chain(former_seal).chain(ids).chain(heard);
        let (mut bytes, mut checksum) =
            (Vec::from_iter(words.flat_map(u64::to_le_bytes)), self.boot.clone());
        checksum.update(&bytes);
        bytes.extend(checksum.finalize().to_le_bytes());
        bytes
    }
}

fn seal_of(stat: &Metadata, bytes: &[u8]) -> Vec<u8> {
    [&stat.ctime().to_le_bytes(), &stat.ctime_nsec().to_le_bytes(), bytes].concat()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn open(dir: &Path) -> (RestartMarkerFile, u64) {
        let (file, found) = RestartMarkerFile::open(dir, None, 0, 1).unwrap();
        (file, found.stamp)
    }

    fn stamped(stamp: u64) -> RestartMarker {
        RestartMarker { stamp, ..Default::default() }
    }

    #[test]
    fn a_kill_between_the_restart_marker_and_its_seal_costs_no_vote() {
        let dir = tempfile::tempdir_in("/dev/shm").unwrap();
        for stamp in 1..4 {
            open(dir.path()).0.write_unsealed(&stamped(stamp)).unwrap();
            assert_eq!(open(dir.path()).1, stamp);
        }
    }

    #[test]
    fn a_backup_from_between_the_restart_marker_and_its_seal_keeps_no_vote() {
        for restored in [&[""][..], &["", "seal"], &["seal", ""]] {
            let dir = tempfile::tempdir_in("/dev/shm").unwrap();
            let (file, _) = open(dir.path());
            file.write_unsealed(&stamped(1)).unwrap();
            let paths = restored.iter().map(|it| file.path.with_extension(it));
            let backup = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
            // The kernel's times of change go by ticks.
            let time = || file.seal_version().unwrap()[..2].to_vec();
            let backed_up_at = time();
            while time() == backed_up_at {
                file.set(&stamped(2)).unwrap();
            }
            drop(file);
            backup.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
            assert_eq!(open(dir.path()).1, 0, "{restored:?}");
        }
    }

    #[test]
    fn votes_are_kept_only_with_all_of_their_promises() {
        let dir = tempfile::tempdir_in("/dev/shm").unwrap();
        let promise =
            Promise { by: ReplicaId(1), term: 2, prefix: Prefix { index: 3, checksum: 4 } };
        let (file, _) = open(dir.path());
        file.set(&stamped(1)).unwrap();
        file.set_promises(&[promise]).unwrap();
        drop(file);
        let (file, stamp) = open(dir.path());
        assert_eq!((stamp, file.promises()), (1, Some(vec![promise])));

        let later = file.encode_promises(&[Promise { term: 5, ..promise }]);
        file.promises.write_all_at(&later[..16], 0).unwrap();
        drop(file);
        for _ in 0..2 {
            assert_eq!(open(dir.path()).1, 0);
        }
    }

    #[test]
    fn what_was_heard_of_peers_is_read_back_even_over_a_longer_marker() {
        let [file, seal, promises] = [(); 3].map(|()| tempfile::tempfile().unwrap());
        let (boot, path) = Default::default();
        let file = RestartMarkerFile { file, seal, promises, boot, shards: 2, path };
        for peers in [5, 2] {
            let heard =
                (0..peers).map(|it| (NodeId(it), Tenure { id: 7, writes: 9 + u64::from(it) }));
            let votes = Votes { heard: heard.collect(), ..Votes::default() };
            file.set(&RestartMarker { stamp: 1, votes }).unwrap();
        }
        let mut bytes = Vec::new();
        (&file.file).read_to_end(&mut bytes).unwrap();
        let (found, former_seal) = file.decode(&bytes);
        assert!(bytes.starts_with(&file.encode(&found, former_seal)));
        let heard = found.votes.heard.iter().map(|(node, it)| (node.0, it.id, it.writes));
        assert_eq!(Vec::from_iter(heard), [(0, 7, 9), (1, 7, 10)]);
    }
}
