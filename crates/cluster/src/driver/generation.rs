//! Whether this machine has been resumed from a snapshot, by its hypervisor's word.
//!
//! Such a snapshot brings back the replica ids without what was done under them, and nothing inside
//! the machine shows it. A hypervisor that has a VMClock device changes a number there before the
//! machine runs again. Without that device, no resumption is noticed.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

const MAGIC: &[u8] = b"VCLK";
/// Where the fields are, counted in words of eight bytes. The marker also changes in a live
/// migration, which is harmless, so it is used only if there is no counter.
const DISRUPTION_MARKER: usize = 2;
const FLAGS: usize = 3;
const GENERATION_COUNTER: usize = 13;
const HAS_GENERATION_COUNTER: u64 = 1 << 8;

/// The device, and the number that it showed when this process started.
pub(super) struct Generation(Option<(File, u64)>);

impl Generation {
    pub(super) fn open(device: Option<&Path>) -> Self {
        let open = |path: &Path| {
            let opened = File::open(path).and_then(|file| read(&file).map(|first| (file, first)));
            if let Some(error) = opened.as_ref().err().filter(|it| it.kind() != ErrorKind::NotFound)
            {
                let device = path.display();
                tracing::warn!(%error, %device, "this node cannot tell if its machine is resumed");
            }
            opened.ok()
        };
        Self(device.and_then(open))
    }

    pub(super) fn at_start(&self) -> Option<u64> {
        self.0.as_ref().map(|(_, first)| *first)
    }

    /// A device that can no longer be read may be hiding a change.
    pub(super) fn has_changed(&self) -> bool {
        self.0.as_ref().is_some_and(|(file, first)| read(file).ok() != Some(*first))
    }
}

/// The kernel repeats a read during which the hypervisor has written.
fn read(file: &File) -> io::Result<u64> {
    let mut words = [[0; 8]; GENERATION_COUNTER + 1];
    file.read_exact_at(words.as_flattened_mut(), 0)?;
    if !words[0].starts_with(MAGIC) {
        return Err(io::Error::other("it is not a VMClock device"));
    }
    let words = words.map(u64::from_le_bytes);
    let counts = words[FLAGS] & HAS_GENERATION_COUNTER != 0;
    Ok(words[if counts { GENERATION_COUNTER } else { DISRUPTION_MARKER }])
}
