//! One of the archive's jobs, with the versions that it may read and write.

use std::ops::Deref;

use hawser_archive::{Disk, Done, Job};
use hawser_protocol::Versions;

/// Work to run on any thread. Its result must be handed back.
pub struct ArchiveJob(pub(crate) Job, pub(crate) Versions);

impl ArchiveJob {
    /// Does the work.
    pub fn run(self, disk: &(impl Disk + ?Sized)) -> Done {
        match self {
            #[cfg(feature = "planted-bugs")]
            Self(job, versions) if hawser_protocol::stand_in::reads(versions) => {
                job.run(&stand_in::Fragments(disk, versions))
            }
            Self(job, _versions) => job.run(disk),
        }
    }
}

impl Deref for ArchiveJob {
    type Target = Job;

    fn deref(&self) -> &Job {
        &self.0
    }
}

#[cfg(feature = "planted-bugs")]
mod stand_in {
    use std::io::{self, ErrorKind};
    use std::ops::Range;

    use hawser_archive::{Disk, DiskSpace, Durability};
    use hawser_protocol::Versions;
    use hawser_protocol::stand_in::{invert, writes};

    /// The [stand-in](hawser_protocol::stand_in)'s fragments are inverted, and their names end so.
    const SUFFIX: &str = ".next";

    pub(super) struct Fragments<'a, D: ?Sized>(pub(super) &'a D, pub(super) Versions);

    impl<D: Disk + ?Sized> Disk for Fragments<'_, D> {
        fn write(&self, path: &str, content: &[u8], durability: Durability) -> io::Result<()> {
            if !writes(self.1) {
                return self.0.write(path, content, durability);
            }
            self.0.write(&format!("{path}{SUFFIX}"), &invert(content), durability)?;
            self.0.remove(path)
        }

        fn sync(&self, path: &str) -> io::Result<()> {
            self.0.sync(&format!("{path}{SUFFIX}")).or_else(|_| self.0.sync(path))
        }

        fn read(&self, path: &str, range: Range<usize>) -> io::Result<Vec<u8>> {
            match self.0.read(&format!("{path}{SUFFIX}"), range.clone()) {
                Err(error) if error.kind() == ErrorKind::NotFound => self.0.read(path, range),
                content => content.map(|it| invert(&it)),
            }
        }

        fn list(&self, directory: &str) -> io::Result<Vec<(String, u64)>> {
            let mut files = self.0.list(directory)?;
            // Of two forms of one fragment, the later sorts last, and is the one that is read.
            files.sort();
            let plain = |(name, length): (String, u64)| (name.replace(SUFFIX, ""), length);
            let files = std::collections::BTreeMap::from_iter(files.into_iter().map(plain));
            Ok(files.into_iter().collect())
        }

        fn remove(&self, path: &str) -> io::Result<()> {
            self.0.remove(&format!("{path}{SUFFIX}"))?;
            self.0.remove(path)
        }

        fn space(&self) -> Option<DiskSpace> {
            self.0.space()
        }
    }
}
