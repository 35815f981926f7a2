//! Writes a backup of made-up people, to time restores and backups with. Each has one device, and is
//! in five groups of a hundred.
//!
//! `cargo run --release --example backup -- FEDERATION_DIR PEOPLE FILE`

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::Mutex;
use std::time::SystemTime;

use anyhow::{Result, bail};
use hawser_mls::SigningKey;
use hawser_protocol::wire::last_known::Roll;
use hawser_protocol::wire::list_entry::Event;
use hawser_protocol::wire::{
    BackupPage, DeviceList, Enrolment, LastKnown, LastResort, ListEntry, Message, Policy,
    SavedAccount,
};
use hawser_protocol::{Account, AccountId, Authority, GroupId, Identity, Terms, handle};
use hawser_relay::admin::backup_file::Writer;
use hawser_relay::federation::{Directory, load_authority};

const THREADS: usize = 8;
const CREW: usize = 100;
const GROUPS_EACH: usize = 5;
const PAGE_BYTES: usize = 256 << 10;
/// Relays do not read a last resort again, so zeros of a real one's length stand for it.
const KEY_PACKAGE: &[u8] = &[0; 600];

fn main() -> Result<()> {
    let [_, dir, people, path] = &Vec::from_iter(std::env::args())[..] else {
        bail!("give FEDERATION_DIR PEOPLE FILE");
    };
    let (federation, people) = (Directory::open(dir.as_ref())?.federation, people.parse()?);
    let (authority, layout) = (load_authority(dir.as_ref(), &federation)?, federation.layout());
    let time_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let file = Mutex::new(Writer::new(File::create_new(path)?, &authority, time_ms)?);
    let write = |page: &BackupPage| file.lock().expect("no thread panics").write(page);
    let make = &|thread: usize| -> Result<()> {
        let mut pages = BTreeMap::new();
        for first in (thread * CREW..people).step_by(THREADS * CREW) {
            let mut members = Vec::new();
            for number in first..people.min(first + CREW) {
                let saved = person(&authority, &format!("worker-{number}"), time_ms)?;
                members.push((saved.last_resorts[0].device, saved.list.account));
                page(&mut pages, layout.account_shard(saved.list.account)).accounts.push(saved);
            }
            let policy = Policy { admins: vec![members[0].1], ..Policy::default() };
            let roll = Box::new(Roll::new(&policy, members.into_iter(), std::iter::empty()));
            for _ in 0..GROUPS_EACH {
                let group =
                    GroupId::random(rand::random_range(0..layout.regions), &mut rand::rng());
                let known =
                    LastKnown { group, epoch: 1, roll: Some(roll.clone()), ..<_>::default() };
                page(&mut pages, layout.group_shard(group)).groups.push(known);
            }
            let mut full = pages.extract_if(.., |_, it| it.encoded_len() >= PAGE_BYTES);
            full.try_for_each(|(_, page)| write(&page))?;
        }
        Ok(pages.values().try_for_each(write)?)
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS).map(|first| scope.spawn(move || make(first))));
        threads.into_iter().try_for_each(|it| it.join().expect("no thread panics"))
    })?;
    Ok(file.into_inner().expect("no thread panics").finish()?.0.sync_all()?)
}

fn page(pages: &mut BTreeMap<u16, BackupPage>, shard: u16) -> &mut BackupPage {
    pages.entry(shard).or_insert(BackupPage { shard: shard.into(), ..BackupPage::default() })
}

fn person(authority: &Authority, handle: &str, time_ms: u64) -> Result<SavedAccount> {
    let rng = &mut rand::rng();
    let mut account = Account::new(AccountId::random(handle, rng));
    let terms = Terms { serial: 1, ..Terms::new(account.id(), handle, time_ms) };
    let invitation = authority.invite(<_>::default(), terms, rng)?;
    let device = Identity::enrol_unchecked(&invitation, SigningKey::generate(rng))?;
    let enrolment = Enrolment { certificate: device.encoded().clone(), link: None };
    for event in [Event::Invited(invitation.grant), Event::Enrolled(enrolment)] {
        account.append(ListEntry { event: Some(event), ..<_>::default() }, time_ms)?;
    }
    let (device, key_package) = (device.device(), KEY_PACKAGE.into());
    Ok(SavedAccount {
        bars: Vec::new(),
        subscribers: Vec::new(),
        list: DeviceList { account: account.id(), from: 0, entries: account.entries().into() },
        skeleton: handle::skeleton(handle),
        blocks: None,
        last_resorts: vec![LastResort { device, key_package, stocked_ms: time_ms }],
    })
}
