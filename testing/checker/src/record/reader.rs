//! Reading the record, a shard at a time.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use hawser_workload::{DeviceId, GroupId, Time};
use rayon::prelude::*;

use super::format::{Clock, HEADER_BYTES, SHARDS, folder};
use crate::error::Error;
use crate::event::Event;

/// An event, with who saw it where and when.
pub(crate) struct Seen {
    pub(crate) t: Time,
    pub(crate) device: DeviceId,
    pub(crate) group: GroupId,
    pub(crate) event: Event,
}

/// Every process's files in one directory.
pub(crate) struct Reader {
    files: Vec<Events>,
    /// When the run was found to be over.
    pub(crate) ended: Time,
    pub(crate) names: Vec<(GroupId, String)>,
}

/// One thread's file.
struct Events {
    path: PathBuf,
    file: File,
    bytes: u64,
    clock: Clock,
    /// By shard, the offset and length of each block's items.
    blocks: Vec<Vec<(u64, u32)>>,
}

impl Reader {
    pub(crate) fn open(dir: &Path) -> Result<Self, Error> {
        let folder = folder(dir);
        let entries = fs::read_dir(&folder).map_err(Error::at(&folder))?;
        let paths: Result<Vec<PathBuf>, _> = entries.map(|entry| entry.map(|e| e.path())).collect();
        let mut paths = paths.map_err(Error::at(&folder))?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "events"));
        paths.sort();
        let files: Vec<Events> =
            paths.into_par_iter().map(Events::open).collect::<Result<_, _>>()?;
        let first = files.iter().map(|file| &file.clock).min_by_key(|clock| clock.ended);
        let Clock { ended, names, .. } = first.ok_or(Error::Unfinished(folder))?;
        Ok(Self { ended: *ended, names: names.clone(), files })
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.files.iter().map(|file| file.bytes).sum()
    }

    /// Those events of one shard that `keep` chooses, in no useful order.
    pub(crate) fn shard(
        &self,
        shard: usize,
        keep: impl Fn(&Seen) -> bool,
    ) -> Result<Vec<Seen>, Error> {
        let (mut all, mut block) = (Vec::new(), Vec::new());
        for Events { path, file, clock, blocks, .. } in &self.files {
            for &(offset, length) in &blocks[shard] {
                block.resize(length as usize, 0);
                file.read_exact_at(&mut block, offset).map_err(Error::at(path))?;
                let (mut rest, mut t) = (&block[..], clock.origin);
                while !rest.is_empty() {
                    let ((gap, device, group, event), after): ((u64, _, _, _), _) =
                        postcard::take_from_bytes(rest)
                            .map_err(|_| Error::Damaged(path.clone()))?;
                    (rest, t) = (after, Time(t.0.saturating_add_unsigned(gap)));
                    all.extend(Some(Seen { t, device, group, event }).filter(&keep));
                }
            }
        }
        Ok(all)
    }
}

impl Events {
    fn open(path: PathBuf) -> Result<Self, Error> {
        let clock_path = path.with_extension("").with_extension("clock");
        let clock = fs::read(&clock_path).map_err(|_| Error::Unfinished(path.clone()))?;
        let clock = postcard::from_bytes(&clock).map_err(|_| Error::Damaged(clock_path))?;
        let file = File::open(&path).map_err(Error::at(&path))?;
        let bytes = file.metadata().map_err(Error::at(&path))?.len();
        let mut blocks = vec![Vec::new(); SHARDS];
        let mut offset = 0;
        while offset + HEADER_BYTES as u64 <= bytes {
            let mut header = [0; HEADER_BYTES];
            file.read_exact_at(&mut header, offset).map_err(Error::at(&path))?;
            let [shard, length @ ..] = header;
            let (start, length) = (offset + HEADER_BYTES as u64, u32::from_le_bytes(length));
            blocks[usize::from(shard)].push((start, length));
            offset = start + u64::from(length);
        }
        if offset != bytes {
            return Err(Error::Damaged(path));
        }
        Ok(Self { path, file, bytes, clock, blocks })
    }
}
