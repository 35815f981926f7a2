//! Installs `shim/shim.c` in a process, moves the wall clock that it shows, and makes it ail.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use hawser_workload::FaultKind;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));

/// The shim, unpacked, and the one clock of all the processes that follow it.
pub(super) struct Shim {
    library: PathBuf,
    clock_path: PathBuf,
    clock: File,
}

/// Something wrong with one machine. The order is that of `struct ailments` in the shim.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ailment {
    SlowDisk,
    FullDisk,
    WallClockAhead,
    WallClockBehind,
    MonotonicForward,
    MonotonicBack,
}

/// Where `monotonic_leaps` and `sync_microseconds` are in `struct ailments`, and the size of the whole.
const LEAPS_OFFSET: u64 = 4;
const SYNC_OFFSET: u64 = 8;
const AILMENTS_BYTES: u64 = 12;

/// Adds `delay` to each sync of the process that follows `file`.
pub(super) fn delay_syncs(delay: Duration, file: &Path) -> io::Result<()> {
    if !delay.is_zero() {
        let microseconds = (delay.as_micros() as u32).to_ne_bytes();
        File::options().write(true).open(file)?.write_all_at(&microseconds, SYNC_OFFSET)?;
    }
    Ailment::SlowDisk.set(!delay.is_zero(), file)
}

impl Ailment {
    pub(super) fn of(kind: FaultKind) -> Option<Self> {
        match kind {
            FaultKind::SlowDisk => Some(Self::SlowDisk),
            FaultKind::FullDisk => Some(Self::FullDisk),
            FaultKind::WrongClock => Some(Self::WallClockAhead),
            FaultKind::WallClockBack => Some(Self::WallClockBehind),
            FaultKind::MonotonicForward => Some(Self::MonotonicForward),
            FaultKind::MonotonicBack => Some(Self::MonotonicBack),
            _ => None,
        }
    }

    /// Whether a relay that has it must exit with an error.
    pub(super) fn is_fatal(self) -> bool {
        self == Self::MonotonicBack
    }

    /// Switches it on or off, for the process that follows `file`. A leap of the monotonic clock is
    /// not undone, since that would be another leap.
    pub(super) fn set(self, on: bool, file: &Path) -> io::Result<()> {
        let file = File::options().read(true).write(true).open(file)?;
        let leap = match self {
            Self::MonotonicForward => i32::from(on),
            Self::MonotonicBack => -i32::from(on),
            _ => return file.write_all_at(&[on.into()], self as u64),
        };
        let mut leaps = [0; 4];
        file.read_exact_at(&mut leaps, LEAPS_OFFSET)?;
        file.write_all_at(&(i32::from_ne_bytes(leaps) + leap).to_ne_bytes(), LEAPS_OFFSET)
    }
}

impl Shim {
    pub(super) fn new(directory: &Path) -> io::Result<Self> {
        let (library, clock_path) = (directory.join("shim.so"), directory.join("clock"));
        fs::write(&library, LIBRARY)?;
        let shim = Self { library, clock: File::create(&clock_path)?, clock_path };
        shim.set_clock_back(Duration::ZERO)?;
        Ok(shim)
    }

    /// Makes the process journal its writes, so that they can be undone.
    pub(super) fn watch_disk(&self, command: &mut Command, journal: &Path) {
        command.env("LD_PRELOAD", &self.library).env("HAWSER_SHIM_JOURNAL", journal);
    }

    /// Makes the process follow [`Self::set_clock_back`].
    pub(super) fn follow_clock(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.library).env("HAWSER_SHIM_CLOCK", &self.clock_path);
    }

    /// Makes the process follow [`Ailment::set`]. Only a watched disk can ail.
    pub(super) fn follow_ailments(&self, command: &mut Command, file: &Path) -> io::Result<()> {
        File::options().create(true).append(true).open(file)?.set_len(AILMENTS_BYTES)?;
        command.env("LD_PRELOAD", &self.library).env("HAWSER_SHIM_AILMENTS", file);
        Ok(())
    }

    /// From now on the wall clock shows this much less than the true time.
    pub(super) fn set_clock_back(&self, by: Duration) -> io::Result<()> {
        self.clock.write_all_at(&(-(by.as_nanos() as i64)).to_ne_bytes(), 0)
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn a_full_disk_fails_every_write_but_to_the_witness() {
        let directory = tempfile::tempdir().unwrap();
        let (shim, at) = (Shim::new(directory.path()).unwrap(), |it| directory.path().join(it));
        File::create(at("journal")).unwrap();
        let can_write = |name| {
            let mut copy = Command::new("split");
            copy.arg(at("shim.so")).arg(at(name));
            shim.watch_disk(&mut copy, &at("journal"));
            shim.follow_ailments(&mut copy, &at("ailments")).unwrap();
            Ailment::FullDisk.set(true, &at("ailments")).unwrap();
            copy.output().unwrap().status.success()
        };
        assert_eq!(["entries", "witness-"].map(can_write), [false, true]);
    }

    #[test]
    fn a_process_sees_the_clock_set_back() {
        let directory = tempfile::tempdir().unwrap();
        let shim = Shim::new(directory.path()).unwrap();
        shim.set_clock_back(Duration::from_secs(29 * 86_400)).unwrap();
        let mut date = Command::new("date");
        shim.follow_clock(date.arg("+%s"));
        let shown: u64 =
            String::from_utf8(date.output().unwrap().stdout).unwrap().trim().parse().unwrap();
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        assert_eq!((now - shown) / 86_400, 29);
    }
}
