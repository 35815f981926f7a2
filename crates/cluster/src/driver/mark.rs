//! How far the log's files had got, kept beside them.
//!
//! `raft-engine` cuts the last file of each of its two queues at the first bad checksum, whether
//! that is a torn write or rot in the middle. A mark tells them apart. It only ever trails what was
//! synced, so a queue that ends short of its mark has lost something that may have been acknowledged.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::space;

/// A number in a file of its own. It needs no sync: an older or unreadable one is only less use.
pub(super) struct Mark(File);

impl Mark {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        File::options().read(true).write(true).create(true).truncate(false).open(path).map(Self)
    }

    /// Zero if it was never set, or is damaged.
    pub(super) fn get(&self) -> u64 {
        let mut record = [[0; 8]; 2];
        let read = self.0.read_exact_at(record.as_flattened_mut(), 0);
        let [value, check] = record.map(u64::from_le_bytes);
        if read.is_ok() && value == !check { value } else { 0 }
    }

    pub(super) fn set(&self, value: u64) -> io::Result<()> {
        let record = [value.to_le_bytes(), (!value).to_le_bytes()];
        match self.0.write_all_at(record.as_flattened(), 0) {
            Err(error) if space::is_full(&error) => Ok(()),
            outcome => outcome,
        }
    }
}

/// Where the *rewrite queue* in `dir` ends, as a number that only grows: that of its last file, and
/// then the length of that. The engine copies long-lived records there when it purges old files.
pub(super) fn rewrite_end(dir: &Path) -> io::Result<u64> {
    let mut last = None;
    for file in fs::read_dir(dir)? {
        let file = file?;
        let name = file.file_name();
        let number = name.to_str().and_then(|it| it.strip_suffix(".rewrite")?.parse::<u64>().ok());
        last = last.max(number.map(|number| (number, file.path())));
    }
    let Some((number, path)) = last else { return Ok(0) };
    Ok(number << 32 | written_length(&File::open(path)?)?)
}

/// A file's length, less the zeros that the engine has allocated ahead.
fn written_length(file: &File) -> io::Result<u64> {
    let (mut end, mut buffer) = (file.metadata()?.len(), vec![0; 64 << 10]);
    while end > 0 {
        let start = end.saturating_sub(buffer.len() as u64);
        let block = &mut buffer[..(end - start) as usize];
        file.read_exact_at(block, start)?;
        if let Some(last) = block.iter().rposition(|byte| *byte != 0) {
            return Ok(start + last as u64 + 1);
        }
        end = start;
    }
    Ok(0)
}
