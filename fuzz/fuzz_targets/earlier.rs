//! A person's backup: its header, its chunks, and a parcel, which is then taken into a history twice.

#![no_main]

use hawser_client::Config;
use hawser_client::backup::{MAGIC, Restore};
use hawser_client::earlier::Store;
use hawser_client::history::{History, HistoryStore};
use hawser_client::siblings::Siblings;
use hawser_client::transcript::Transcript;
use hawser_fuzz::cast::{self, NOW_MS};
use hawser_protocol::GroupId;

/// A parcel of one message, with an edit and a reaction, and of one deletion.
fn seed() {
    let sender = hawser_client::Peer::from(cast::stranger().certificate().clone());
    let written =
        ("ahoy", [(); 0].as_slice(), Some(1u64), None::<()>, 5u64, vec![(6u64, "ana", "+")]);
    let messages = vec![(3u64, 1u64, NOW_MS, &sender, 0u8, written)];
    let parcel = (1u8, GroupId::default(), messages, vec![(2u64, Some(sender.account))]);
    let corpus = concat!(env!("CARGO_MANIFEST_DIR"), "/corpus/earlier");
    std::fs::create_dir_all(corpus).unwrap();
    let bytes = postcard::to_stdvec(&parcel).unwrap();
    assert_eq!(take(&bytes), Some(1));
    std::fs::write(format!("{corpus}/honest"), bytes).unwrap();
}

/// How many messages it adds.
fn take(data: &[u8]) -> Option<usize> {
    let (device, group) = (cast::member(Config::default()), GroupId::default());
    let mut siblings = Siblings::for_new_device();
    let (mut history, mut preferences) = (History::new("ana"), Default::default());
    history.make_room();
    let store = &mut HistoryStore { history: &mut history, preferences: &mut preferences };
    let mut restore = |store: &mut HistoryStore| {
        let (mut restore, file) = Restore::unstretched(device.account(), data);
        loop {
            if let Some(range) = restore.poll_read() {
                restore.handle_read(&file[range.start as usize..range.end as usize]).ok()?;
            }
            if let Some(it) = restore.advance(&device, &mut siblings, store, NOW_MS).unwrap() {
                return Some(it.added);
            }
        }
    };
    let added = restore(store)?;
    restore(store);
    assert_eq!(store.history.unread(group).count, 0);
    let items = store.page(group, u64::MAX).unwrap().map_or(Vec::new(), |(_, items)| items);
    assert!(items.is_sorted_by(|a, b| a.position < b.position));
    assert!(items.iter().filter_map(|it| it.said()).all(|it| it.expires_ms.is_none()));
    let mut transcript = Transcript::new(&device, &siblings, group).unwrap();
    while !transcript.advance(store).unwrap() {}
    let (text, count) = transcript.finish();
    assert_eq!(text.lines().filter(|it| !it.starts_with("    | ")).count(), count + 1);
    assert!(!text.contains(|it: char| it.is_control() && it != '\n'));
    Some(added)
}

libfuzzer_sys::fuzz_target!(init: seed(), |data: &[u8]| {
    // The same bytes as a file's own.
    let (file, account) = ([MAGIC, data].concat(), Default::default());
    let mut restore = Restore::unstretched_of(account, file.len() as u64);
    while let Some(range) = restore.poll_read()
        && restore.handle_read(&file[range.start as usize..range.end as usize]).is_ok()
    {}
    drop(Siblings::load(Some(data)));
    take(data);
});
