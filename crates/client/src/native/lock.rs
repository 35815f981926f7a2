//! Who runs the device.
//!
//! Two copies of a device would use the same keys twice, so only the holder of `device.lock` may
//! load it. A process that needs the device holds `wanted.lock` while it waits, which asks the
//! holder to let go, and keeps idle processes from slipping in first. The system drops both locks
//! when a process dies.

mod file;

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use self::file::UninheritedFile;
use super::Error;

pub(super) struct Lock {
    dir: PathBuf,
    device: UninheritedFile,
    wanted: UninheritedFile,
    asking: bool,
}

impl Lock {
    pub(super) fn new(dir: &Path) -> Result<Self, Error> {
        let open = |name| UninheritedFile::open(&dir.join(name)).map_err(Error::file(dir));
        let (device, wanted) = (open("device.lock")?, open("wanted.lock")?);
        Ok(Self { dir: dir.into(), device, wanted, asking: false })
    }

    /// Takes the device if it is free and no other process wants it. If not, and it is `needed`,
    /// asks for it until the next call.
    pub(super) fn take(&mut self, needed: bool) -> Result<bool, Error> {
        if needed && !self.asking {
            self.asking = self.got(self.wanted.with(File::try_lock))?;
        }
        let first = self.asking || (!needed && !self.is_wanted()?);
        let taken = first && self.got(self.device.with(File::try_lock))?;
        if (taken || !needed) && std::mem::take(&mut self.asking) {
            self.wanted.with(File::unlock).map_err(Error::file(&self.dir))?;
        }
        Ok(taken)
    }

    pub(super) fn release(&self) -> Result<(), Error> {
        self.device.with(File::unlock).map_err(Error::file(&self.dir))
    }

    /// Neither holds the device nor asks for it.
    pub(super) fn give_up(&mut self) -> Result<(), Error> {
        self.asking = false;
        self.wanted.with(File::unlock).map_err(Error::file(&self.dir))?;
        self.release()
    }

    /// Whether another process is waiting. Looking takes a shared lock, so it is not asking.
    pub(super) fn is_wanted(&self) -> Result<bool, Error> {
        let free = self.got(self.wanted.with(File::try_lock_shared))?;
        self.wanted.with(File::unlock).map_err(Error::file(&self.dir))?;
        Ok(!free)
    }

    fn got(&self, attempt: io::Result<()>) -> Result<bool, Error> {
        match attempt {
            Ok(()) => Ok(true),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            Err(error) => Err(Error::file(&self.dir)(error)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_device_goes_to_whoever_asked_and_never_to_two() {
        let dir = tempfile::TempDir::new().unwrap();
        let [mut holder, mut asker, mut idler] = [0; 3].map(|_| Lock::new(dir.path()).unwrap());
        assert!(holder.take(false).unwrap());
        assert!(!idler.take(false).unwrap() && !holder.is_wanted().unwrap());
        assert!(!asker.take(true).unwrap() && holder.is_wanted().unwrap());
        holder.release().unwrap();
        assert!(!idler.take(false).unwrap() && !holder.take(true).unwrap());
        assert!(asker.take(true).unwrap() && !asker.is_wanted().unwrap());
        drop(asker);
        assert!(idler.take(false).unwrap());
    }
}
