//! A backup of the directory. An input is read as a whole file, and as one page of it, since a fuzzer
//! cannot guess the file's hashes.

#![no_main]

#[path = "../../crates/cli/src/admin/backup_file.rs"]
mod backup_file;

use backup_file::{BackupFile, Header};
use hawser_fuzz::{cast, sow};
use hawser_protocol::wire::list_entry::Event;
use hawser_protocol::wire::{DeviceList, DirectoryPage, ListEntry, Message, SavedAccount};
use hawser_protocol::{Account, Trust};
use hawser_sequencer::{Layout, Restore};

thread_local!(static TRUST: Trust = cast::authority().trust());

fn seed() {
    let (ana, _) = cast::device();
    let (mut account, event) =
        (Account::new(ana.account()), Event::Enrolled(ana.enrolment().clone()));
    account.append(ListEntry { event: Some(event), ..<_>::default() }, cast::NOW_MS).unwrap();
    let list = DeviceList { account: account.id(), from: 0, entries: account.entries().into() };
    let accounts = vec![SavedAccount { list, blocks: Some(<_>::default()) }];
    let page = DirectoryPage { accounts, ..<_>::default() };
    let header = Header { authority_key: vec![0; 32], time_ms: cast::NOW_MS };
    let mut file = BackupFile::create(Vec::new(), &header).unwrap();
    file.write_page(&page).unwrap();
    sow("backups", "file", &file.finish().unwrap());
    sow("backups", "page", &page.encode_to_vec());
    assert!(restore(page));
}

/// Checks a page as the operator's command does, and as a relay does. Says whether both take it all.
fn restore(page: DirectoryPage) -> bool {
    let is_sound = |it: &SavedAccount| TRUST.with(|trust| Account::verify(&it.list, trust).is_ok());
    page.accounts.iter().all(is_sound)
        & Restore::new(page, Layout { regions: 1, shards_per_region: 1 }).is_ok()
}

libfuzzer_sys::fuzz_target!(init: seed(), |data: &[u8]| {
    let file = BackupFile::open(data).into_iter().flat_map(|(file, _)| file.pages());
    file.flatten().chain(DirectoryPage::decode(data)).for_each(|page| _ = restore(page));
});
