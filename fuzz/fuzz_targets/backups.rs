//! The file that `hawser admin restore` reads.
//!
//! Its hashes would stop nearly every input, so each is also tried as a page inside a sound file.

#![no_main]

use hawser_fuzz::sow;
use hawser_mls::SigningKey;
use hawser_protocol::Authority;
use hawser_protocol::wire::{BackupPage, LastKnown, Message, SavedAccount};
use hawser_relay::admin::backup_file::{Reader, Writer};

thread_local!(static AUTHORITY: Authority = Authority::new(SigningKey::from_seed(&[1; 32])));

fn write(page: &BackupPage, authority: &Authority) -> Vec<u8> {
    let mut file = Writer::new(Vec::new(), authority, 1).unwrap();
    file.write(page).unwrap();
    file.finish().unwrap().0
}

fn seed() {
    let (accounts, groups) = (vec![SavedAccount::default()], vec![LastKnown::default()]);
    let page = BackupPage { accounts, groups, ..BackupPage::default() };
    sow("backups", "page", &page.encode_to_vec());
    sow("backups", "file", &AUTHORITY.with(|it| write(&page, it)));
}

libfuzzer_sys::fuzz_target!(init: seed(), |data: &[u8]| {
    AUTHORITY.with(|authority| {
        drop(Reader::new(data, authority.trust()).and_then(Reader::check));
        if let Ok(page) = BackupPage::decode(data) {
            let file = write(&page, authority);
            let mut reader = Reader::new(&file[..], authority.trust()).unwrap();
            assert_eq!(reader.next().unwrap().unwrap(), page);
            assert_eq!(reader.check().unwrap().accounts, page.accounts.len() as u64);
        }
    });
});
