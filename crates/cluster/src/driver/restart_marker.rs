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

use crate::config::Config;
use crate::ids::{NodeId, ReplicaId};
use crate::restart_marker::{RestartMarker, Tenure, Votes};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const TMPFS_MAGIC: u32 = 0x0102_1994;

pub(super) struct RestartMarkerFile {
    file: File,
    /// Holds the time at which `file` last changed, which no copy can bring back. It also holds the
    /// same bytes, as a write through a mapping may leave that time as it was.
    seal: File,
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
        config: &Config,
    ) -> io::Result<(Self, RestartMarker)> {
        if rustix::fs::statfs(dir)?.f_type != TMPFS_MAGIC.into() {
            return Err(io::Error::other("it is not on a tmpfs"));
        }
        let mut boot = crc32fast::Hasher::new();
        boot.update(&std::fs::read(BOOT_ID)?);
        generation.inspect(|it| boot.update(&it.to_le_bytes()));
        let path = dir.join(format!("witness-{:016x}", config.uid()));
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

        let this = Self { file, seal, boot, shards: config.homes.len(), path };
        let found = this.decode(&bytes);
        let encoded = this.encode(&found);
        // A marker that had more peers may have left its end behind.
        let is_own = bytes.starts_with(&encoded) && sealed.starts_with(&seal_of(&stat, &encoded));
        let found = if is_own { found } else { RestartMarker::default() };
        // This claims a page of memory, which later writes outgrow only with some hundreds of peers
        // and shards.
        this.set(&found)?;
        Ok((this, found))
    }

    pub(super) fn set(&self, restart_marker: &RestartMarker) -> io::Result<()> {
        let bytes = self.encode(restart_marker);
        self.file.write_all_at(&bytes, 0)?;
        self.seal.write_all_at(&seal_of(&self.file.metadata()?, &bytes), 0)
    }

    /// After a failure, what can be read from the log may not be what is on the disk. A write that is
    /// still in flight cannot undo this, as it goes to a file with no name.
    pub(super) fn destroy(&self) {
        if let Err(error) = std::fs::remove_file(&self.path) {
            tracing::debug!(%error, "the witness was not removed");
        }
    }

    /// Checks nothing: what it returns is true only if it encodes to the same bytes.
    fn decode(&self, bytes: &[u8]) -> RestartMarker {
        let mut words = bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        let tenure = |id, writes| Tenure { id: id as u32, writes };
        let [stamp, id, writes, peers] = [(); 4].map(|()| words.next().unwrap_or(0));
        let ids = words.by_ref().take(self.shards).map(ReplicaId).collect();
        let peer = |_| Some((NodeId(words.next()? as u16), tenure(words.next()?, words.next()?)));
        let heard = (0..peers).map_while(peer).collect();
        RestartMarker { stamp, votes: Votes { ids, tenure: tenure(id, writes), heard } }
    }

    fn encode(&self, restart_marker: &RestartMarker) -> Vec<u8> {
        let RestartMarker { stamp, votes: Votes { ids, tenure, heard } } = restart_marker;
        let ids = (0..self.shards).map(|shard| ids.get(shard).map_or(0, |id| id.0));
        let head = [*stamp, tenure.id.into(), tenure.writes, heard.len() as u64];
        let heard = heard.iter().flat_map(|(node, it)| [node.0.into(), it.id.into(), it.writes]);
        let words = head.into_iter().chain(ids).chain(heard);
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
    use super::*;

    #[test]
    fn what_was_heard_of_peers_is_read_back_even_over_a_longer_marker() {
        let [file, seal] = [(); 2].map(|()| tempfile::tempfile().unwrap());
        let (boot, path) = Default::default();
        let file = RestartMarkerFile { file, seal, boot, shards: 2, path };
        for peers in [5, 2] {
            let heard =
                (0..peers).map(|it| (NodeId(it), Tenure { id: 7, writes: 9 + u64::from(it) }));
            let votes = Votes { heard: heard.collect(), ..Votes::default() };
            file.set(&RestartMarker { stamp: 1, votes }).unwrap();
        }
        let mut bytes = Vec::new();
        (&file.file).read_to_end(&mut bytes).unwrap();
        let found = file.decode(&bytes);
        assert!(bytes.starts_with(&file.encode(&found)));
        let heard = found.votes.heard.iter().map(|(node, it)| (node.0, it.id, it.writes));
        assert_eq!(Vec::from_iter(heard), [(0, 7, 9), (1, 7, 10)]);
    }
}
