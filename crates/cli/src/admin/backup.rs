//! `hawser admin backup` and `hawser admin restore`.

use std::collections::HashSet;
use std::fs::File;
use std::path::Path;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use hawser_disk::Draft;
use hawser_protocol::wire::restore_step::Stage;
use hawser_protocol::wire::{BackupPage, ListEntry, Message, RestoreStep};
use hawser_relay::admin::backup_file::{BadBackup, Reader, Summary, Writer};
use hawser_relay::admin::{BackupCursor, Base64, Order, Phase, Status};
use hawser_relay::federation::load_authority;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::{Value, json};

use super::accounts::date;
use super::console::{Console, Survey, member};
use super::node_count;
use super::time::own_ms;
use super::transfer::{TIMEOUT, Target, Window, in_parallel};
use crate::exit::usage;

/// A file whose date is this far ahead of this machine's clock is taken to be dated wrongly.
const MISDATED_MS: u64 = 10 * 60 * 1000;

const NO_LEADER: &str = "a shard has no leader. To found the cluster, every node must run, with \
    `may-found` in its data_dir";

/// What a backup cannot know, and what to do about it.
const AFTERMATH: &str = "\
It knows nothing of what came later:
- Revoke again every device, clerk, edge and operator that was revoked since, and off-board people again.
- An invitation or recovery code that was used or cancelled since is open again: see `hawser admin invitations`.
- Devices that enrolled since need new invitations. Unused links are void, as is any invitation that is not listed.
Messages are not restored, so every group is frozen until its admin runs `hawser restart GROUP`.";

pub(super) fn back_up(console: &Console, path: &Path, from: Option<&str>) -> Result<()> {
    let (federation, shown) = (&console.directory.federation, path.display().to_string());
    let authority = load_authority(&console.directory.path, federation)?;
    // After a loss, a nightly job would otherwise replace the last good backup with an empty one.
    ensure!(!path.exists(), usage(format!("{shown} exists already; choose another name")));
    let named = from.map(|name| member(federation, name)).transpose()?;
    let draft = Draft::beside(path).with_context(|| format!("cannot write {shown}"))?;
    let file = Mutex::new(Writer::new(draft, &authority, own_ms())?);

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
    let (source, window, progress) = (Target::default(), Window::default(), progress(None));
    in_parallel(0..federation.layout().shards(), |shard| {
        let mut next = Some(BackupCursor::default());
        while let Some(from) = next {
            let page: Base64;
            (page, next) = source.order(
                (console, &window),
                &Order::Backup(shard, from),
                choose,
                "no node is up to date",
            )?;
            let page = BackupPage::decode(&page.0[..])?;
            file.lock().expect("no thread panics").write(&page)?;
            progress.inc(page.accounts.len() as u64);
        }
        Ok(())
    })
    .context("no backup was made")?;

    let (draft, summary) = file.into_inner().expect("no thread panics").finish()?;
    draft.create(path).with_context(|| format!("cannot write {shown}"))?;
    progress.finish_and_clear();
    let (object, contents) = describe(&summary);
    console.say(object, format!("Saved in {shown}. {contents}"))
}

pub(super) fn restore(console: &Console, path: &Path) -> Result<()> {
    let federation = &console.directory.federation;
    let authority = load_authority(&console.directory.path, federation)?;
    let read = || Reader::new(File::open(path)?, authority.trust());
    let check = || {
        ensure!(path.metadata()?.is_file(), "it must be a file, as it is read twice");
        let mut file = read()?;
        let latest_ms =
            file.try_fold(0, |ms, page| page.map(|it| latest_change_ms(&it).max(ms)))?;
        Ok((file.check()?, latest_ms))
    };
    let (summary, latest_ms) = check()
        .map_err(|error| usage(format!("nothing was restored from {}: {error}", path.display())))?;
    let survey = console.survey(&[]);
    survey.best().context("a backup is restored into a running cluster")?;
    // The file is dated by the machine that made it, and a wrong clock there must not make it useless.
    let made_ms = Some(summary.time_ms).filter(|it| *it < own_ms() + MISDATED_MS);
    // Where its date and its contents agree, both are believed.
    let clock_ms = own_ms().max(made_ms.unwrap_or(0)).max(summary.time_ms.min(latest_ms));
    // If the lost cluster's time was ahead of the clocks, so is its successor's.
    let not_before_ms = clock_ms.max(latest_ms + 1);

    let shards = 0..u32::from(federation.layout().shards());
    let leaders = Vec::from_iter(shards.clone().map(|_| Target::default()));
    let take = |window: &Window, step: RestoreStep| {
        let shard = step.shard as usize;
        let step = RestoreStep { backup: summary.digest.to_vec().into(), ..step }.encode_to_vec();
        let signature = Base64(authority.sign_restore_step(&step).into());
        let leader = |survey: &Survey| {
            let name = survey.best().ok()?.1.shards.get(shard)?.leader.as_ref()?;
            federation.node(name).cloned()
        };
        let order = Order::Restore { step: Base64(step), signature };
        let target = leaders.get(shard).context("the backup was made with other shards")?;
        target.order::<()>((console, window), &order, leader, NO_LEADER)
    };
    let in_all = |stage: Stage| {
        let stage = stage.into();
        let step =
            |shard| RestoreStep { shard, stage, not_before_ms, clock_ms, ..RestoreStep::default() };
        let window = Window::default();
        in_parallel(shards.clone().map(step), |step| take(&window, step))
    };
    in_all(Stage::Check).context("nothing was restored")?;
    // The check has shown that it was this backup.
    if survey.statuses().any(|it| it.restored) {
        return report_restore(console, &summary, false);
    }

    let progress = progress(Some(summary.accounts));
    let fill = || {
        in_all(Stage::Begin)?;
        let mut file = read()?;
        // Release 0.2.0 could save an id twice. The live group came first, and a report of it later.
        let (mut ids, window) = (HashSet::new(), Window::default());
        let pages = file.by_ref().map(|mut page| {
            page.iter_mut().for_each(|it| it.groups.retain(|it| ids.insert(it.group)));
            page
        });
        in_parallel((0..).zip(pages), |(number, page)| {
            let page = page?;
            let (shard, count, stage) = (page.shard, page.accounts.len(), Stage::Page.into());
            take(
                &window,
                RestoreStep { shard, stage, number, page: Some(page), ..RestoreStep::default() },
            )?;
            progress.inc(count as u64);
            Ok(())
        })?;
        ensure!(file.check()? == summary, BadBackup::Damaged);
        // Devices may have slept through changes of the nodes, whose counts were lost with the logs.
        node_count::log(console, &authority)?;
        in_all(Stage::Finish)?;
        anyhow::Ok(ids.len() as u64)
    };
    let groups = fill()
        .context("the restore is not complete, and devices wait for it; repeat this command")?;
    progress.finish_and_clear();
    // The operator's next command may go to any node.
    let (began, is_behind) = (Instant::now(), |it: &Status| it.serving && it.phase != Phase::Open);
    while began.elapsed() < TIMEOUT && console.survey(&[]).statuses().any(is_behind) {
        console.pause()?;
    }
    report_restore(console, &Summary { groups, ..summary }, true)
}

/// When the last of a page's device lists changed, by the lost cluster's time.
fn latest_change_ms(page: &BackupPage) -> u64 {
    let entries = page.accounts.iter().filter_map(|it| it.list.entries.last().cloned());
    entries.filter_map(|it| ListEntry::decode(it).ok()).map(|it| it.time_ms).max().unwrap_or(0)
}

/// What a backup holds, for programs and for people.
fn describe(summary: &Summary) -> (Value, String) {
    let Summary { time_ms, accounts, groups, .. } = summary;
    let object = json!({ "accounts": accounts, "groups": groups, "time_ms": time_ms });
    (object, format!("Accounts: {accounts}. Groups: {groups}."))
}

fn report_restore(console: &Console, summary: &Summary, has_changed: bool) -> Result<()> {
    let ((mut object, contents), date) = (describe(summary), date(summary.time_ms));
    object["changed"] = json!(has_changed);
    let done = match has_changed {
        true => format!("Restored, as of {date}"),
        false => format!("This backup of {date} was restored before, so nothing has changed"),
    };
    console.say(object, format!("{done}. {contents}\n{AFTERMATH}"))
}

/// Counts accounts, visibly if there is a terminal.
fn progress(total: Option<u64>) -> ProgressBar {
    let template =
        total.map_or("{human_pos} accounts", |_| "{bar:30} {human_pos}/{human_len} accounts");
    let style = ProgressStyle::with_template(template).expect("the template is sound");
    total.map_or_else(ProgressBar::no_length, ProgressBar::new).with_style(style)
}
