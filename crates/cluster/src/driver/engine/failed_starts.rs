//! A start that fails leaves the log as it was, and calls it damaged only if it is.

use raft_engine::env::{FileSystem, Permission};

use super::*;
use crate::storage::ShardWrite;

const WRITES: u64 = 100;
const FILE: &str = "entries/0000000000000001.raftlog";

/// Writes a log, and returns the bytes of its one file.
fn write_log(dir: &Path) -> Vec<u8> {
    let mut writer = Engine::open(dir).unwrap();
    for index in 1..=WRITES {
        let entries = vec![Entry { index, data: vec![7; 1000].into(), ..Entry::default() }];
        let part = ShardWrite { entries, ..ShardWrite::default() };
        writer.write(Write { parts: vec![(ShardId(0), part)], ..Write::default() }).unwrap();
    }
    writer.mark().unwrap();
    drop(writer);
    fs::read(dir.join(FILE)).unwrap()
}

/// Bug YA2.
#[test]
fn a_read_that_fails_at_a_start_cuts_off_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let whole = write_log(dir.path());
    let mut failures = 0;
    for bad_byte in (0..whole.len() as u64).step_by(997) {
        let files = RetryingFiles::default();
        *files.guard().bad_byte.lock().unwrap() = Some(bad_byte);
        let error = Engine::open_guarded(dir.path(), 1 << 20, files).err();
        assert!(matches!(error, None | Some(DiskError::Failed(_))), "at {bad_byte}: {error:?}");
        assert!(fs::read(dir.path().join(FILE)).unwrap() == whole, "at {bad_byte}");
        failures += usize::from(error.is_some());
    }
    assert!(failures > 10);
    assert_eq!(Engine::open(dir.path()).unwrap().engine.last_index(ShardId(0)), WRITES);
}

/// Bug YA2.
#[test]
fn a_log_that_is_found_damaged_keeps_all_that_follows_the_damage() {
    let dir = tempfile::tempdir().unwrap();
    let mut rotten = write_log(dir.path());
    let second_state = rotten.windows(5).enumerate().filter(|it| it.1 == STATE_KEY).nth(1);
    let at = second_state.unwrap().0;
    rotten[at] ^= 1;
    fs::write(dir.path().join(FILE), &rotten).unwrap();
    assert!(matches!(Engine::open(dir.path()).err(), Some(DiskError::Damaged(_))));
    assert!(fs::read(dir.path().join(FILE)).unwrap() == rotten);
}

/// Bug YA1. The engine unwraps such an error, as this does.
#[test]
fn a_start_that_can_make_no_thread_does_not_call_the_log_damaged() {
    let spawn = || thread::Builder::new().stack_size(1 << 60).spawn(|| ()).unwrap();
    assert!(matches!(cause_of(&*catch_unwind(spawn).unwrap_err()), DiskError::Failed(_)));
    let contradiction = catch_unwind(|| assert_eq!(WRITES, 0)).unwrap_err();
    assert!(matches!(cause_of(&*contradiction), DiskError::Damaged(_)));
}

/// Bug ZA4. The engine passes over a file that it cannot stat, and then makes it afresh.
#[test]
fn a_file_that_a_start_has_passed_over_is_neither_replaced_nor_taken_for_missing() {
    let dir = tempfile::tempdir().unwrap();
    let (whole, files) = (write_log(dir.path()), RetryingFiles::default());
    files.guard().expect_files(&dir.path().join("entries")).unwrap();
    assert!(files.guard().check_reads().is_err());
    assert!(files.create(dir.path().join(FILE)).is_err());
    assert!(fs::read(dir.path().join(FILE)).unwrap() == whole);
    for file in [FILE, "entries/0000000000000001.rewrite"] {
        files.open(dir.path().join(file), Permission::ReadOnly).unwrap();
    }
    files.guard().check_reads().unwrap();
}
