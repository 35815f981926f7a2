//! The slow work: sorting, coding, checking and file I/O, packed up to run on any thread.

use std::{fmt, io};

use bytes::Bytes;

use crate::{
    coding::erasure,
    disk::{Disk, Durability},
    model::fragment::{self, Flaw, Fragment},
    model::gather::Gathered,
    model::ids::{Extent, NodeId, ShardId},
    model::message::{Message, Piece},
    model::segment::{Build, Built},
};

/// Work that may block. Run it once, and give the result to the archive that made it.
pub struct Job(pub(crate) Work);

/// A job's result, for [`Archive::handle_done`](crate::Archive::handle_done).
pub struct Done(pub(crate) Outcome);

/// Where a fragment's bytes come from.
pub(crate) enum Source {
    Segment(Bytes),
    Pieces(Vec<Bytes>),
    /// The file itself, which is only checked and synced.
    Disk,
}

pub(crate) enum Work {
    Build {
        shard: ShardId,
        build: Build,
    },
    Write {
        fragment: Fragment,
        source: Source,
    },
    WriteHomeCopy {
        copy: Fragment,
        segment: Bytes,
    },
    Encode {
        template: Fragment,
        rows: u16,
        segment: Bytes,
    },
    Serve {
        to: NodeId,
        piece: Piece,
    },
    Assemble(Gathered),
    Scrub(Fragment),
    List {
        shard: ShardId,
        bucket: u64,
    },
    /// Lists the keeper's copies, and removes whatever else is among them.
    ListKept,
    RemoveKept(Vec<Fragment>),
    Remove(Vec<Fragment>),
    /// Removes every bucket below this one.
    Sweep {
        shard: ShardId,
        bucket: u64,
    },
    Discard(Box<dyn Send>),
}

pub(crate) enum Outcome {
    Built {
        shard: ShardId,
        built: Built,
    },
    Written {
        fragment: Fragment,
        result: io::Result<()>,
    },
    Encoded {
        template: Fragment,
        fragments: Vec<Bytes>,
    },
    Served {
        to: NodeId,
        datagram: Option<Bytes>,
        unreadable: Option<(Fragment, Flaw)>,
    },
    /// Not a job's: a [`Reader`](crate::Reader) reports this.
    Unreadable(Fragment, Flaw),
    Assembled {
        extent: Extent,
        bytes: Option<Bytes>,
    },
    Scrubbed {
        fragment: Fragment,
        flaw: Option<Flaw>,
    },
    /// Each fragment in the bucket, and whether its file has the right length.
    Listed {
        shard: ShardId,
        bucket: u64,
        result: io::Result<Vec<(Fragment, bool)>>,
    },
    ListedKept(io::Result<Vec<Fragment>>),
    RemovedKept(Vec<Fragment>, io::Result<()>),
    Cleaned(io::Result<()>),
}

impl Job {
    /// Whether a read waits for this job, which is then short. With few workers, run these first
    /// or on a thread of their own, so that they do not queue behind a seal's syncs.
    pub fn is_urgent(&self) -> bool {
        matches!(self.0, Work::Serve { .. } | Work::Assemble(_))
    }

    /// Whether it only decodes fragments for a read. That must not wait for a disk, as it is how
    /// a node reads past its own.
    pub fn is_decoding(&self) -> bool {
        matches!(self.0, Work::Assemble(_))
    }

    /// Whether this job is part of sealing a shard's records, which the log holds safely meanwhile.
    pub fn is_sealing(&self) -> bool {
        match &self.0 {
            Work::Build { .. } | Work::Discard(_) => true,
            Work::Write { fragment, source: Source::Segment(_) } => {
                fragment.generation <= 1 && !fragment.segment.shard.is_annex()
            }
            _ => false,
        }
    }

    /// Does the work.
    pub fn run(self, disk: &(impl Disk + ?Sized)) -> Done {
        Done(match self.0 {
            Work::Build { shard, build } => Outcome::Built { shard, built: build.run() },
            Work::Write { fragment, source } => {
                Outcome::Written { fragment, result: write(disk, &fragment, source) }
            }
            Work::WriteHomeCopy { copy, segment } => {
                let result = match has_room(disk, &copy) {
                    true => disk.write_gently(&copy.path(), &copy.frame(&segment)),
                    false => Err(io::ErrorKind::StorageFull.into()),
                };
                Outcome::Written { fragment: copy, result }
            }
            Work::Encode { template, rows, segment } => {
                let fragments = erasure::encode(&segment, template.needed, 0..rows);
                Outcome::Encoded { template, fragments }
            }
            Work::Serve { to, piece } => {
                let (datagram, unreadable) = match read(disk, &piece.fragment, piece.range()) {
                    Ok(bytes) => (Some(Message::Got(piece).encode(&bytes)), None),
                    // `Absent` could have a good fragment given up for lost. The asker tries again.
                    Err(Flaw::Starved) => (None, None),
                    Err(flaw) => {
                        let answer = match flaw {
                            Flaw::Failing => Message::Unreadable(piece),
                            _ => Message::Absent(piece),
                        };
                        (Some(answer.encode(&[])), Some((piece.fragment, flaw)))
                    }
                };
                Outcome::Served { to, datagram, unreadable }
            }
            Work::Assemble(gathered) => {
                Outcome::Assembled { extent: gathered.extent, bytes: gathered.assemble() }
            }
            Work::Scrub(fragment) => {
                let flaw = read(disk, &fragment, 0..fragment.width()).err();
                Outcome::Scrubbed { fragment, flaw }
            }
            Work::List { shard, bucket } => {
                Outcome::Listed { shard, bucket, result: list(disk, shard, bucket) }
            }
            Work::ListKept => Outcome::ListedKept(list_kept(disk)),
            Work::RemoveKept(copies) => {
                let result = copies.iter().try_for_each(|it| disk.remove(&it.path()));
                Outcome::RemovedKept(copies, result)
            }
            Work::Remove(fragments) => {
                Outcome::Cleaned(fragments.iter().try_for_each(|it| disk.remove(&it.path())))
            }
            Work::Sweep { shard, bucket } => Outcome::Cleaned(sweep(disk, shard, bucket)),
            Work::Discard(garbage) => {
                drop(garbage);
                Outcome::Cleaned(Ok(()))
            }
        })
    }
}

/// The last of the disk is the log's. Reports of space lag, so this is decided here.
fn has_room(disk: &(impl Disk + ?Sized), fragment: &Fragment) -> bool {
    disk.space().is_none_or(|space| match fragment.is_kept() {
        true => space.room_bytes() > fragment.file_length() as u64,
        false => space.has_room_for_fragment(fragment.file_length()),
    })
}

fn write(disk: &(impl Disk + ?Sized), fragment: &Fragment, source: Source) -> io::Result<()> {
    let Fragment { needed, position, .. } = *fragment;
    let row = match source {
        Source::Disk => return confirm(disk, fragment, io::ErrorKind::NotFound),
        // A leader asks again if the answer was lost, and a new leader asks again in any case.
        _ if !has_room(disk, fragment) => {
            return confirm(disk, fragment, io::ErrorKind::StorageFull);
        }
        Source::Segment(bytes) => erasure::encode(&bytes, needed, position..position + 1).remove(0),
        Source::Pieces(pieces) => pieces.concat().into(),
    };
    let durability = if fragment.is_kept() { Durability::Scratch } else { Durability::Synced };
    disk.write(&fragment.path(), &fragment.frame(&row), durability)
}

/// Syncs a fragment that is already whole on the disk, or else gives this error.
fn confirm(
    disk: &(impl Disk + ?Sized),
    fragment: &Fragment,
    otherwise: io::ErrorKind,
) -> io::Result<()> {
    match !fragment.is_kept() && read(disk, fragment, 0..fragment.width()).is_ok() {
        true => disk.sync(&fragment.path()),
        false => Err(otherwise.into()),
    }
}

fn read(
    disk: &(impl Disk + ?Sized),
    fragment: &Fragment,
    range: std::ops::Range<usize>,
) -> Result<Vec<u8>, Flaw> {
    fragment.unframe(&range, &disk.read(&fragment.path(), fragment.framed_range(&range))?)
}

fn list(
    disk: &(impl Disk + ?Sized),
    shard: ShardId,
    bucket: u64,
) -> io::Result<Vec<(Fragment, bool)>> {
    let files = disk.list(&fragment::bucket_directory(shard, bucket))?;
    let parse = |(name, length): (String, u64)| {
        Fragment::parse(shard, &name).map(|it| (it, it.file_length() as u64 == length))
    };
    let mut fragments: Vec<_> = files.into_iter().filter_map(parse).collect();
    fragments.sort_unstable();
    Ok(fragments)
}

fn list_kept(disk: &(impl Disk + ?Sized)) -> io::Result<Vec<Fragment>> {
    let mut copies = Vec::new();
    for (name, length) in disk.list(fragment::KEPT_DIRECTORY)? {
        let path = format!("{}/{name}", fragment::KEPT_DIRECTORY);
        match Fragment::parse_kept(&path).filter(|it| it.file_length() as u64 == length) {
            Some(copy) => copies.push(copy),
            None => disk.remove(&path)?,
        }
    }
    Ok(copies)
}

fn sweep(disk: &(impl Disk + ?Sized), shard: ShardId, first_kept: u64) -> io::Result<()> {
    let buckets = disk.list(&fragment::shard_directory(shard))?;
    let buckets = buckets.into_iter().filter_map(|(name, _)| name.parse::<u64>().ok());
    buckets
        .filter(|&bucket| bucket < first_kept)
        .try_for_each(|bucket| disk.remove(&fragment::bucket_directory(shard, bucket)))
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Job").finish_non_exhaustive()
    }
}

impl fmt::Debug for Done {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Done").finish_non_exhaustive()
    }
}
