//! A file is as durable as its message: whoever read that gets the very bytes, for thirty days.

use hawser_client::{Event, FetchError};
use hawser_mls::rand_core::{Rng, SeedableRng};
use hawser_protocol::limits::DEFAULT_RETENTION_MS;
use rand_chacha::ChaCha8Rng;

use super::diary::{Diary, Fetch};
use crate::violation::{Verdict, broken, ensure};

/// What the file of this name and size holds.
pub(crate) fn file_content(name: &str, size: usize) -> Vec<u8> {
    let mut content = vec![0; size];
    ChaCha8Rng::from_seed(hawser_mls::hash(&[name.as_bytes()])).fill_bytes(&mut content);
    content
}

pub(super) fn check(phone: usize, diary: &Diary, drained: bool) -> Verdict {
    for Fetch { id, file, logged_ms } in &diary.fetches {
        let mut endings = diary.events.iter().filter_map(|(now_ms, event)| match event {
            Event::Fetched { id: other, result } if other == id => Some((*now_ms, result)),
            _ => None,
        });
        let name = &file.name;
        match endings.next() {
            None => {
                ensure!(!drained || diary.revoked, Drains, "phone {phone} still waits for {name}")
            }
            Some((_, Ok(bytes))) => {
                let same = *bytes == file_content(name, file.size as usize);
                ensure!(same, Kept, "phone {phone} got other bytes for {name}");
            }
            Some((now_ms, Err(FetchError::Refused(denial)))) => {
                let just = logged_ms + DEFAULT_RETENTION_MS <= now_ms || diary.revoked;
                ensure!(just, Retained, "phone {phone} was refused {name}: {denial}");
            }
            Some((_, Err(error))) => broken!(Kept, "phone {phone} could not have {name}: {error}"),
        }
        ensure!(endings.next().is_none(), Answered, "phone {phone} was told twice of {name}");
    }
    Ok(())
}
