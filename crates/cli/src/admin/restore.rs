//! `hawser admin restore`.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use hawser_protocol::wire::{DirectoryPage, Message, SavedAccount};
use hawser_protocol::{Account, AccountId, Authority};
use hawser_relay::admin::{Base64, Order};
use hawser_relay::federation::{Directory, Federation, load_authority};
use serde_json::json;

use super::accounts::{Accounts, date};
use super::backup::{Target, in_parallel, progress};
use super::backup_file::BackupFile;
use super::console::{Console, Survey};
use crate::exit::{Stop, usage};
use crate::output::say;

/// An order is one entry of a log, which every node's thread applies at once.
const ORDER_BYTES: usize = 256 << 10;

/// Put the people of a backup into the cluster, so that their devices connect again
///
/// It only adds, so nothing that the cluster has revoked comes back. It needs the authority's key.
#[derive(clap::Args)]
pub(super) struct Args {
    /// What `hawser admin backup` wrote
    file: PathBuf,
}

struct Restorer {
    console: Console,
    authority: Authority,
    /// By shard.
    leaders: Vec<Target>,
    left_out: Mutex<LeftOut>,
}

#[derive(Default)]
struct LeftOut {
    /// The accounts that the cluster would not take.
    conflicts: Vec<Account>,
    /// Those whose lists break a rule, or have a false signature.
    unsound: Vec<AccountId>,
}

pub(super) fn run(directory: Directory, args: &Args, json: bool) -> Result<()> {
    let authority = load_authority(&directory.path, &directory.federation)?;
    let (time_ms, total) = check(&args.file, &directory.federation).map_err(|error| {
        usage(format!("nothing was restored from {}: {error:#}", args.file.display()))
    })?;
    let leaders = (0..directory.federation.layout().shards()).map(|_| Target::default()).collect();
    let mut console = Console::new(directory, json)?;
    console.reconcile(&[])?.best().context("a backup is restored into a running cluster")?;
    let restorer = Restorer { console, authority, leaders, left_out: Mutex::default() };
    let progress = progress(Some(total as u64));
    in_parallel(BackupFile::open(File::open(&args.file)?)?.0.pages(), |page| {
        let page = page?;
        let count = page.accounts.len() as u64;
        restorer.restore(page).map(|()| progress.inc(count))
    })
    .context("the restore is not complete; repeat this command")?;
    progress.finish_and_clear();

    let LeftOut { conflicts, unsound } = restorer.left_out.into_inner().expect("no thread panics");
    let report = |id: AccountId, name: &str, why: &str| {
        let object = json!({ "not_restored": id.to_string(), "why": why });
        say(json, object, format!("{name} is not restored: {why}."))
    };
    let accounts = Accounts::new(restorer.console)?;
    for account in &conflicts {
        let why = match accounts.repeat_endings(account)? {
            true => "the cluster's device list differs, and is kept; see `hawser admin person`",
            false => "another account now has that handle",
        };
        report(account.id(), account.handle(), why)?;
    }
    for id in &unsound {
        report(*id, &id.to_string(), "its device list in the backup is not authentic")?;
    }
    let (restored, made) = (total - conflicts.len() - unsound.len(), date(time_ms));
    let text = format!(
        "The cluster has {restored} of the {total} accounts of {made}.\n\
         If it had lost its data, repeat every revocation, off-boarding and cancellation since then."
    );
    say(json, json!({ "accounts": total, "restored": restored, "time_ms": time_ms }), text)?;
    ensure!(restored == total, Stop::Partial);
    Ok(())
}

/// Reads a whole backup, and returns when it was made and how many accounts it has.
fn check(path: &Path, federation: &Federation) -> Result<(u64, usize)> {
    ensure!(path.metadata()?.is_file(), "it must be a file, as it is read twice");
    let (file, header) = BackupFile::open(File::open(path)?)?;
    ensure!(header.authority_key == federation.authority_key, "it is another federation's");
    let count = |page: Result<DirectoryPage>| {
        let page = page?;
        ensure!(page.shard < federation.layout().shards().into(), "it was made with other shards");
        if let Some(retention) = &page.retention {
            federation.trust().verify_retention(retention)?;
        }
        Ok(page.accounts.len())
    };
    Ok((header.time_ms, file.pages().map(count).sum::<Result<_>>()?))
}

impl Restorer {
    fn restore(&self, mut page: DirectoryPage) -> Result<()> {
        let (trust, mut bytes) = (self.authority.trust(), 0);
        for saved in std::mem::take(&mut page.accounts) {
            // The relays will take the authority's word for these signatures.
            if Account::verify(&saved.list, &trust).is_err() {
                self.left_out.lock().expect("no thread panics").unsound.push(saved.list.account);
                continue;
            }
            if bytes >= ORDER_BYTES {
                self.send(&page)?;
                (page.accounts, bytes) = (Vec::new(), 0);
            }
            bytes += saved.encoded_len();
            page.accounts.push(saved);
        }
        self.send(&page)
    }

    fn send(&self, page: &DirectoryPage) -> Result<()> {
        let (shard, bytes) = (page.shard as usize, page.encode_to_vec());
        let signature = Base64(self.authority.sign_restore(&bytes).into());
        let order = Order::Restore { page: Base64(bytes), signature };
        let leader = |survey: &Survey| {
            let name = survey.best().ok()?.1.shards.get(shard)?.leader.as_ref()?;
            self.console.directory.federation.node(name).cloned()
        };
        let refused: Vec<AccountId> =
            self.leaders[shard].order(&self.console, &order, leader, "a shard has no leader")?;
        for SavedAccount { list, .. } in &page.accounts {
            if refused.contains(&list.account) {
                let account = Account::replay(list.account, &list.entries)?;
                self.left_out.lock().expect("no thread panics").conflicts.push(account);
            }
        }
        Ok(())
    }
}
