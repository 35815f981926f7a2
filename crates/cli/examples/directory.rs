//! Writes a backup of made-up people who each have one device, to time restores and backups with.
//!
//! `cargo run --release --example directory -- FEDERATION_DIR PEOPLE FILE`

#[expect(dead_code, reason = "this program only writes")]
#[path = "../src/admin/backup_file.rs"]
mod backup_file;

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::Mutex;
use std::time::SystemTime;

use anyhow::{Result, bail};
use hawser_mls::SigningKey;
use hawser_protocol::wire::list_entry::Event;
use hawser_protocol::wire::{DeviceList, DirectoryPage, Enrolment, ListEntry, SavedAccount};
use hawser_protocol::{Account, AccountId, Authority, Identity, Terms};
use hawser_relay::federation::{Directory, load_authority};

use self::backup_file::{BackupFile, Header};

const THREADS: usize = 8;
const PAGE_ACCOUNTS: usize = 2000;

fn main() -> Result<()> {
    let [_, dir, people, path] = &Vec::from_iter(std::env::args())[..] else {
        bail!("give FEDERATION_DIR PEOPLE FILE");
    };
    let (federation, people) = (Directory::open(dir.as_ref())?.federation, people.parse()?);
    let (authority, layout) = (load_authority(dir.as_ref(), &federation)?, federation.layout());
    let time_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let header = Header { authority_key: federation.authority_key, time_ms };
    let file = Mutex::new(BackupFile::create(File::create_new(path)?, &header)?);
    let write = |page: &DirectoryPage| file.lock().expect("no thread panics").write_page(page);
    let make = &|first: usize| -> Result<()> {
        let mut pages = BTreeMap::new();
        for number in (first..people).step_by(THREADS) {
            let list = person(&authority, &format!("worker-{number}"), time_ms)?;
            let shard = layout.account_shard(list.account).into();
            let page = pages.entry(shard).or_insert(DirectoryPage { shard, ..<_>::default() });
            page.accounts.push(SavedAccount { list, blocks: None });
            if page.accounts.len() == PAGE_ACCOUNTS {
                write(page)?;
                page.accounts.clear();
            }
        }
        Ok(pages.values().try_for_each(write)?)
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS).map(|first| scope.spawn(move || make(first))));
        threads.into_iter().try_for_each(|it| it.join().expect("no thread panics"))
    })?;
    Ok(file.into_inner().expect("no thread panics").finish()?.sync_all()?)
}

fn person(authority: &Authority, handle: &str, time_ms: u64) -> Result<DeviceList> {
    let rng = &mut rand::rng();
    let mut account = Account::new(AccountId::random(handle, rng));
    let terms = Terms { serial: 1, ..Terms::new(account.id(), handle, time_ms) };
    let invitation = authority.invite(<_>::default(), terms, rng)?;
    let device = Identity::enrol_unchecked(&invitation, SigningKey::generate(rng))?;
    let enrolment = Enrolment { certificate: device.encoded().clone(), link: None };
    for event in [Event::Invited(invitation.grant), Event::Enrolled(enrolment)] {
        account.append(ListEntry { event: Some(event), ..<_>::default() }, time_ms)?;
    }
    Ok(DeviceList { account: account.id(), from: 0, entries: account.entries().into() })
}
