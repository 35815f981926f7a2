//! An open device, and waiting for the relays on a person's behalf.

use std::cell::RefCell;
use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Context, Result};
use hawser_client::native::{Client, Error, Secret, State, Ticket};
use hawser_client::timeline::{Entry, Errand, Kind};
use hawser_client::{CommandError, Device, GroupView, Status};
use hawser_protocol::GroupId;
use indicatif::{HumanBytes, ProgressBar};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::options::{Options, passphrase};
use crate::exit::{Stop, is_queued};

pub(super) const PATIENCE: Duration = Duration::from_secs(30);
/// How long to look for a relay when what the device already has would do.
pub(super) const SHORT_PATIENCE: Duration = Duration::from_secs(5);
/// Quicker work than this shows no spinner.
const QUIET: Duration = Duration::from_millis(400);
const SPIN: Duration = Duration::from_millis(100);
/// The bookmark of the last entry that was searched for failures, and how many are read at once.
const FAILURES: &str = "failures";
const PAGE: usize = 256;

pub(super) struct Session {
    pub(super) client: Client,
    pub(super) options: Options,
    /// The requests of this command's own that it has seen fail.
    failed: RefCell<HashSet<Ticket>>,
}

impl Session {
    pub(super) async fn open(options: Options, awaits_wishes: bool) -> Result<Self> {
        let home = options.home()?;
        let open = |secret| Client::open_for(&home, secret, awaits_wishes);
        let client = match open(Secret::KeyFile(options.key_file()?)).await {
            Err(Error::NeedsPassphrase) => open(passphrase(false)?).await,
            opened => opened,
        };
        let session = Self { client: client?, options, failed: RefCell::default() };
        // Another process may have the device, and a person should see why nothing happens.
        if session.wait(PATIENCE, session.client.inspect(|_| ())).await.transpose()?.is_none() {
            session.client.inspect(|_| ()).await?;
        }
        Ok(session)
    }

    pub(super) fn say(&self, json: Value, text: impl AsRef<str>) -> Result<()> {
        self.options.say(json, text)
    }

    pub(super) async fn view<T: Send + 'static>(
        &self,
        group: GroupId,
        look: impl FnOnce(GroupView) -> T + Send + 'static,
    ) -> Result<T> {
        let seen = self.client.inspect(move |device| device.group(group).map(look)).await?;
        Ok(seen.ok_or(Error::Command(CommandError::UnknownGroup))?)
    }

    /// Waits for an answer from the relays.
    pub(super) async fn ask<T>(&self, work: impl Future<Output = Result<T, Error>>) -> Result<T> {
        Ok(self.wait(PATIENCE, work).await.ok_or(Stop::Offline)??)
    }

    /// Waits for something that will be done even if this gives up.
    pub(super) async fn finish<T>(
        &self,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T> {
        let queued =
            || if self.client.state().borrow().relays_full { Stop::Full } else { Stop::Queued };
        match self.wait(PATIENCE, work).await.ok_or_else(queued)? {
            Err(error @ Error::Rejected(_)) => Err(Stop::Unheard(error).into()),
            ended => Ok(ended?),
        }
    }

    /// The same, if `work` also does the queuing, for which it may have had to wait.
    pub(super) async fn queue_and_finish(
        &self,
        work: impl Future<Output = Result<(), Error>>,
    ) -> Result<()> {
        let mut work = std::pin::pin!(work);
        let outcome = self.finish(&mut work).await;
        if outcome.as_ref().is_err_and(is_queued) {
            // The device takes its commands in order.
            self.client.inspect(|_| ()).await?;
        }
        outcome
    }

    /// How one of this command's own requests ends.
    pub(super) async fn outcome(&self, ticket: Ticket) -> Result<Entry, Error> {
        self.client
            .outcome(ticket)
            .await
            .inspect_err(|_| _ = self.failed.borrow_mut().insert(ticket))
    }

    /// Waits for a change to a group, and says `done`, or `moot` if there was nothing to do.
    pub(super) async fn announce(&self, ticket: Ticket, done: &str, moot: &str) -> Result<()> {
        let Entry { kind, .. } = self.finish(self.outcome(ticket)).await?;
        let epoch = if let Kind::Done { epoch } = kind { epoch } else { None };
        let text = epoch.map_or(moot.into(), |epoch| format!("{done}, as of epoch {epoch}."));
        let group = ticket.group.to_string();
        self.say(json!({ "group": group, "changed": epoch.is_some(), "epoch": epoch }), text)
    }

    /// Tells the user if a group may be out of date, or cannot send, for a reason of its own.
    pub(super) async fn warn(&self, group: GroupId) -> Result<()> {
        if let Some(warning) = self.view(group, super::text::warning).await? {
            eprintln!("hawser: {warning}");
        }
        Ok(())
    }

    /// Tells the user why a message will not go at once, if it waits for an earlier change.
    pub(super) async fn explain_hold(&self, ticket: Ticket) -> Result<()> {
        if let Errand::Message(id) = ticket.errand
            && let Some(hold) = self.view(ticket.group, move |group| group.hold(id)).await?
        {
            eprintln!("hawser: the message is queued; {}", super::text::hold(hold));
        }
        Ok(())
    }

    /// Catches up if it can, and otherwise warns that what follows may be old.
    pub(super) async fn freshen(&self) -> Result<()> {
        let problem = match self.wait(SHORT_PATIENCE, self.client.catch_up()).await {
            Some(Ok(())) => return self.flush().await,
            Some(Err(error @ Error::Rejected(_))) => error.to_string(),
            Some(Err(error)) => return Err(error).context("cannot catch up"),
            None => Stop::Offline.to_string(),
        };
        eprintln!("hawser: {}, so this may be out of date", super::text::line(&problem));
        Ok(())
    }

    /// Gives what earlier commands left queued its chance to go out.
    pub(super) async fn flush(&self) -> Result<()> {
        for ticket in self.client.inspect(queued).await? {
            if self.view(ticket.group, |it| it.is_rolled_back() || it.is_set_aside()).await? {
                continue;
            }
            match self.wait(SHORT_PATIENCE, self.client.outcome(ticket)).await {
                // The user is told of a failure when the command ends.
                Some(Ok(_) | Err(Error::Refused(_) | Error::Partial(_) | Error::Unknown(_))) => {}
                Some(Err(error)) => return Err(error.into()),
                None => return Ok(()),
            }
        }
        // What the device sends of its own accord has no ticket.
        let is_posting = |it: &Device| {
            let can_post = |it: &GroupView| {
                it.status() == Status::Member && !it.is_rolled_back() && !it.is_set_aside()
            };
            it.groups()
                .filter(can_post)
                .any(|group| group.is_posting() && !group.is_departing(it.id()))
        };
        let began = Instant::now();
        while self.client.inspect(is_posting).await? && began.elapsed() < SHORT_PATIENCE {
            sleep(SPIN).await;
        }
        Ok(())
    }

    /// Tells the user of each request that has failed since this was last done, as the command that
    /// queued it may be long gone. Those of this command's own that failed for the reason that it
    /// `gives` are left to it.
    pub(super) async fn report_failures(&self, gives: Option<&Error>) -> Result<()> {
        if self.client.take_refused_name().await? {
            eprintln!("hawser: the display name that was queued has been refused");
        }
        let told = self.client.bookmark(FAILURES).await?;
        let mut after = told;
        loop {
            let page = self.client.entries_after(None, after, PAGE).await?;
            let Some((last, _)) = page.last() else { break };
            after = *last;
            for (_, Entry { group, ends, kind, .. }) in page {
                let (fate, reason) = match kind {
                    Kind::Failed { reason, .. } => ("has failed", reason),
                    Kind::Partial { reason } => ("was done only in part", reason),
                    Kind::Unknown { reason, .. } => ("may have failed", reason),
                    _ => continue,
                };
                let what = if let Some(Errand::Message(_)) = ends { "message" } else { "change" };
                let name = self.view(group, |it| it.name().to_owned()).await.unwrap_or_default();
                let notice = format!("a {what} that was queued for \"{name}\" {fate}: {reason}");
                let is_own = ends
                    .is_some_and(|errand| self.failed.borrow().contains(&Ticket { group, errand }));
                let is_given = matches!(gives, Some(Error::Refused(it) | Error::Partial(it) | Error::Unknown(it)) if *it == reason);
                if !(is_own && is_given) {
                    eprintln!("hawser: {}", super::text::line(&notice));
                }
                if let Some(Errand::Wish(_)) = ends {
                    self.client.dismiss_failed_removal(group).await?;
                }
            }
        }
        if after > told {
            self.client.set_bookmark(FAILURES, after).await?;
        }
        Ok(())
    }

    /// Shows progress, and gives up once there has been none for the time allowed.
    async fn wait<T>(&self, patience: Duration, work: impl Future<Output = T>) -> Option<T> {
        let (patience, state) = (self.options.timeout.unwrap_or(patience), self.client.state());
        let (mut work, began) = (std::pin::pin!(work), Instant::now());
        let (mut since, mut backlog) = (began, Default::default());
        let spinner = ProgressBar::new_spinner().with_finish(indicatif::ProgressFinish::AndClear);
        loop {
            tokio::select! {
                biased;
                done = &mut work => return Some(done),
                () = sleep(SPIN.min(patience)) => {}
            }
            let state = state.borrow();
            let now = (progress(&state), transferred(&state));
            if std::mem::replace(&mut backlog, now) != now {
                since = Instant::now();
            }
            // Room will hardly come soon, but a removal needs none, and may still be on its way.
            let hopeless = state.relays_full && self.options.timeout.is_none();
            if since.elapsed() >= if hopeless { SHORT_PATIENCE } else { patience } {
                return None;
            }
            if began.elapsed() > QUIET {
                spinner.set_message(doing(&state));
                spinner.tick();
            }
        }
    }
}

/// All that waits for the relays. A leave that is in the log waits only for another member.
pub(super) fn queued(device: &Device) -> Vec<Ticket> {
    let groups = device.groups().filter(|group| !group.is_departing(device.id()));
    let tickets = groups.flat_map(|view| {
        let messages = view.unsent().map(|(id, _)| id).chain(view.renames()).map(Errand::Message);
        let errands = messages.chain(view.wishes().map(Errand::Wish));
        errands.map(move |errand| Ticket { group: view.id(), errand })
    });
    tickets.collect()
}

/// Records done and waiting, over all groups that are catching up.
pub(super) fn progress(state: &State) -> (u64, u64) {
    state.backlogs.values().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1))
}

/// Bytes done and in all, over the files that are on their way.
fn transferred(state: &State) -> (u64, u64) {
    state.transfers.iter().fold((0, 0), |sum, it| (sum.0 + it.done, sum.1 + it.total))
}

fn doing(state: &State) -> String {
    match (&state.relay, progress(state)) {
        _ if !state.running => "Waiting for the other hawser that is using this device".into(),
        (None, _) => "Looking for a relay".into(),
        (Some(_), (_, 0)) if state.relays_full => "Waiting: the relays' disks are full".into(),
        (Some(_), (_, 0)) if !state.transfers.is_empty() => {
            let (done, total) = transferred(state);
            format!("Transferring: {} of {}", HumanBytes(done), HumanBytes(total))
        }
        (Some(relay), (_, 0)) => format!("Waiting for {relay}"),
        (Some(_), (done, total)) => format!("Catching up: {done} of {total}"),
    }
}
