//! `hawser admin backup`.
//!
//! It needs no snapshot. Accounts are independent of each other and their lists only grow, so pages
//! that are read one after another hold all that was confirmed before the first.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use hawser_protocol::wire::{DirectoryPage, Message};
use hawser_relay::admin::{Base64, Order, OrderError, Status};
use hawser_relay::federation::Member;
use indicatif::{ProgressBar, ProgressStyle};
use serde::de::DeserializeOwned;
use serde_json::json;
use tempfile::NamedTempFile;

use super::backup_file::{BackupFile, Header};
use super::console::{Console, Survey, member};
use crate::exit::{Stop, usage};

/// How many orders are under way at once.
const THREADS: usize = 16;
/// How long one page is tried for.
const TIMEOUT: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(200);

/// Save the directory of people to a file: accounts, devices, invitations and revocations
///
/// It holds no group, message or secret. The cluster goes on serving meanwhile.
#[derive(clap::Args)]
pub(super) struct Args {
    /// A new file. None is ever replaced
    file: PathBuf,
    /// Take what this node has, even if it is out of date, as when the majority is lost
    #[arg(long, value_name = "NODE")]
    from: Option<String>,
}

pub(super) fn run(console: &Console, args: &Args) -> Result<()> {
    let (federation, shown) = (&console.directory.federation, args.file.display().to_string());
    // After a loss, a nightly job would otherwise replace the last good backup with an empty one.
    ensure!(!args.file.exists(), usage(format!("{shown} exists already; choose another name")));
    let named = args.from.as_deref().map(|name| member(federation, name)).transpose()?;
    let folder = std::path::absolute(&args.file)?.with_file_name(".");
    let draft = NamedTempFile::new_in(&folder).with_context(|| format!("cannot write {shown}"))?;
    let time_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let header = Header { authority_key: federation.authority_key.clone(), time_ms };
    let file = Mutex::new(BackupFile::create(draft, &header)?);

    let first = console.survey(&[]);
    first.best()?;
    let has_all = |it: &Status| {
        let is_ahead = |other: &Status| {
            other.shards.iter().zip(&it.shards).any(|(theirs, ours)| theirs.applied > ours.applied)
        };
        it.ready && !first.statuses().any(is_ahead)
    };
    let choose = |survey: &Survey| match named {
        Some(node) => Some(node.clone()),
        None => federation.node(&survey.statuses().find(|it| has_all(it))?.name).cloned(),
    };
    let (source, progress) = (Target::default(), progress(None));
    in_parallel(0..federation.layout().shards(), |shard| {
        let mut after = None;
        loop {
            let order = Order::Backup { shard, after };
            let page = source.order::<Base64>(console, &order, choose, "no node is up to date")?;
            let page = DirectoryPage::decode(&page.0[..])?;
            file.lock().expect("no thread panics").write_page(&page)?;
            progress.inc(page.accounts.len() as u64);
            let Some(last) = page.accounts.last() else { return Ok(()) };
            after = Some(last.list.account);
        }
    })
    .context("no backup was made")?;

    let draft = file.into_inner().expect("no thread panics").finish()?;
    draft.as_file().sync_all()?;
    draft.persist_noclobber(&args.file)?;
    File::open(folder)?.sync_all()?;
    progress.finish_and_clear();
    let accounts = progress.position();
    let object = json!({ "file": shown, "accounts": accounts, "time_ms": time_ms });
    console.say(object, format!("Accounts saved in {shown}: {accounts}."))
}

/// The node that some orders go to, which is chosen again whenever it does not answer.
#[derive(Default)]
pub(super) struct Target(Mutex<Option<Member>>);

impl Target {
    pub(super) fn order<T: DeserializeOwned>(
        &self,
        console: &Console,
        order: &Order,
        choose: impl Fn(&Survey) -> Option<Member>,
        if_none: &str,
    ) -> Result<T> {
        let (began, chosen) = (Instant::now(), || self.0.lock().expect("no thread panics"));
        loop {
            let node = {
                let mut node = chosen();
                *node = node.take().or_else(|| choose(&console.survey(&[])));
                node.clone()
            };
            let why = match node.map(|node| console.order(&node, order)) {
                None => if_none.into(),
                Some(Err(error @ OrderError::Unanswered(_))) => error.to_string(),
                Some(answer) => return Ok(answer?),
            };
            if began.elapsed() > TIMEOUT {
                return Err(anyhow::Error::from(Stop::Offline).context(why));
            }
            *chosen() = None;
            thread::sleep(PAUSE);
        }
    }
}

/// Does this for each item on several threads, until one fails.
pub(super) fn in_parallel<T>(
    items: impl Iterator<Item = T> + Send,
    work: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    let items = Mutex::new(Some(items));
    let rest = || items.lock().expect("no thread panics");
    let run = || {
        let mut items = std::iter::from_fn(|| rest().as_mut()?.next());
        items.try_for_each(&work).inspect_err(|_| *rest() = None)
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS).map(|_| scope.spawn(run)));
        threads.into_iter().try_for_each(|it| it.join().expect("no thread panics"))
    })
}

/// Counts accounts, visibly if there is a terminal.
pub(super) fn progress(total: Option<u64>) -> ProgressBar {
    let template =
        total.map_or("{human_pos} accounts", |_| "{bar:30} {human_pos}/{human_len} accounts");
    let style = ProgressStyle::with_template(template).expect("the template is sound");
    total.map_or_else(ProgressBar::no_length, ProgressBar::new).with_style(style)
}
