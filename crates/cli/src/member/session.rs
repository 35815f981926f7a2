//! An open device, and waiting for the relays on a person's behalf.

mod leftovers;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use anyhow::{Context, Result};
use hawser_client::native::{CatchUp, Client, Error, Mark, Secret, State, Ticket};
use hawser_client::timeline::{Entry, Kind, Operation};
use hawser_client::{CommandError, Device, GroupView, HandleSet, Status, Wait};
use hawser_protocol::GroupId;
use indicatif::{HumanBytes, ProgressBar};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::options::{Options, passphrase};
use crate::exit::{Stop, is_queued, usage};

const SEATLESS: &str =
    "this device has only that conversation's earlier messages, and is not in it";

pub(super) const TIMEOUT: Duration = Duration::from_secs(30);
/// How long to look for a relay when what the device already has would do.
pub(super) const SHORT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a change waits for a relay before it is queued.
const CONNECTING: Duration = Duration::from_secs(2);
/// Quicker work than this shows no spinner.
const QUIET: Duration = Duration::from_millis(400);
const SPIN: Duration = Duration::from_millis(100);
/// How often the device is inspected for an answer that a removal is waiting for.
pub(super) const POLL: Duration = Duration::from_millis(10);

pub(super) struct Session {
    pub(super) client: Client,
    pub(super) options: Options,
    /// The requests of this command's own that it has seen fail.
    failed: RefCell<HashSet<Ticket>>,
    /// The group that the command names, which is the only one that it waits for.
    pub(super) named: Cell<Option<GroupId>>,
    /// The groups in which the command may have done its work ahead of a backlog.
    ahead: RefCell<BTreeSet<GroupId>>,
    /// Whether it has [flushed](Self::flush) every group.
    has_flushed_all: Cell<bool>,
    /// How much of `--timeout` has gone since the relays last answered a request of the user's.
    waited: Cell<Duration>,
    /// Whether it has [waited for a relay](Self::await_relay) in vain.
    has_given_up: Cell<bool>,
    /// Whether its last wait had made no progress for a while.
    was_stalled: Cell<bool>,
}

impl Session {
    pub(super) async fn open(options: Options, awaits_intents: bool) -> Result<Self> {
        let home = options.home()?;
        let open = |secret| Client::open_for_command_line(&home, secret, awaits_intents);
        let client = match open(Secret::KeyFile(options.key_file()?)).await {
            Err(Error::NeedsPassphrase) => open(passphrase(false)?).await,
            opened => opened,
        };
        let (failed, named, ahead, has_flushed_all, waited, has_given_up, was_stalled) =
            Default::default();
        let session = Self {
            client: client?,
            options,
            failed,
            named,
            ahead,
            has_flushed_all,
            waited,
            has_given_up,
            was_stalled,
        };
        // Another process may have the device, and a person should see why nothing happens.
        if session.wait(TIMEOUT, session.client.inspect(|_| ())).await.transpose()?.is_none() {
            session.client.inspect(|_| ()).await?;
        }
        session.waited.take();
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
        self.view_if_seated(group, look).await?.ok_or_else(|| usage(SEATLESS))
    }

    /// The same, or `None` if the device has only its earlier messages.
    pub(super) async fn view_if_seated<T: Send + 'static>(
        &self,
        group: GroupId,
        look: impl FnOnce(GroupView) -> T + Send + 'static,
    ) -> Result<Option<T>> {
        match self.client.inspect_group(group, look).await {
            Err(Error::Command(CommandError::UnknownGroup))
                if self.client.seatless().await?.contains_key(&group) =>
            {
                Ok(None)
            }
            seen => Ok(Some(seen?)),
        }
    }

    /// Waits for the answer to a question, which changes nothing.
    pub(super) async fn ask<T>(&self, work: impl Future<Output = Result<T, Error>>) -> Result<T> {
        Ok(self.answer(work, || Stop::Offline).await??)
    }

    /// Waits for a change that is not queued, and may be made even if this gives up.
    pub(super) async fn order<T>(
        &self,
        work: impl Future<Output = Result<T, Error>>,
        advice: &'static str,
    ) -> Result<T> {
        Ok(self.answer(work, || Stop::Unanswered(advice)).await??)
    }

    /// Waits for something that will be done even if this gives up.
    pub(super) async fn finish<T>(
        &self,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T> {
        let queued =
            || if self.client.state().borrow().relays_full { Stop::Full } else { Stop::Queued };
        let answer = self.answer(work, queued).await;
        let is_over_quota = |me: &Device| me.groups().any(|it| it.is_over_quota());
        if answer.is_err() && self.client.inspect(is_over_quota).await.unwrap_or(false) {
            eprintln!(
                "hawser: you have sent too much, so the relays wait until your quota has room"
            );
        }
        answer?.map_err(crate::exit::after_queuing)
    }

    /// `silence` says what it means if the time runs out.
    async fn answer<T>(
        &self,
        work: impl Future<Output = T>,
        silence: impl FnOnce() -> Stop,
    ) -> Result<T> {
        let answer = self.wait(TIMEOUT, work).await.ok_or_else(|| self.give_up(silence()))?;
        self.waited.take();
        Ok(answer)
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
        self.goes_ahead_in(ticket.group);
        self.client
            .outcome(ticket)
            .await
            .inspect_err(|_| _ = self.failed.borrow_mut().insert(ticket))
    }

    /// Has the command [stay](Self::stay_for_leftovers) for this group's backlog, however it ends.
    pub(super) fn goes_ahead_in(&self, group: GroupId) {
        self.ahead.borrow_mut().insert(group);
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
        let warning = self.view_if_seated(group, super::text::warning).await?;
        if let Some(warning) = warning.unwrap_or(Some(SEATLESS.into())) {
            eprintln!("hawser: {warning}");
        }
        Ok(())
    }

    /// Says which of these people, who have just been added, cannot read yet.
    pub(super) async fn tell_of_awaited(&self, group: GroupId, people: Vec<String>) -> Result<()> {
        let (added, awaited) =
            (HandleSet::from_iter(people), self.view(group, |it| it.awaited()).await?);
        let awaited =
            Vec::from_iter(awaited.iter().map(|it| &it.person).filter(|it| added.contains(it)));
        if !awaited.is_empty() {
            eprintln!(
                "hawser: there is no device yet for {}. They can read what is sent once one has enrolled or come back, and joined",
                super::text::names(awaited)
            );
        }
        Ok(())
    }

    /// Warns if what has just been saved there has passed anybody's new device by.
    pub(super) async fn warn_of_passed_by(&self, group: GroupId) {
        if let Ok(devices @ 1..) = self.view(group, |it| it.passed_by()).await {
            eprintln!(
                "hawser: {} of this group's members could not be added, as when a group is full, and will not get this",
                super::text::count(devices, "new device")
            );
        }
    }

    /// Tells the user why a message will not go at once, if it waits for an earlier change.
    pub(super) async fn explain_hold(&self, ticket: Ticket) -> Result<()> {
        if let Operation::Message(id) = ticket.operation
            && !ticket.group.is_direct()
            && let Some(hold) = self.view(ticket.group, move |group| group.hold(id)).await?
        {
            eprintln!("hawser: the message is queued; it waits {}", Wait::from(hold));
        }
        Ok(())
    }

    /// Tells the user why a group's messages have not gone in the time allowed, if it is not just that
    /// the relay has yet to answer.
    pub(super) fn explain_wait(&self, group: GroupId) {
        if let Some(wait) = self.client.state().borrow().waits.get(&group) {
            eprintln!("hawser: the message still waits {wait}");
        }
    }

    /// Gives a relay a moment to answer. A change that is asked for before then may yield to an
    /// earlier one that the device has not read. This ends at once if another process takes the device,
    /// as that one may send what the change should have held back.
    pub(super) async fn connect(&self) {
        let (mut state, began) = (self.client.state(), Instant::now());
        let ended = state.wait_for(|it| it.relay.is_some() || it.failure.is_some() || !it.running);
        drop(timeout(self.time_left().unwrap_or(CONNECTING).min(CONNECTING), ended).await);
        self.waited.update(|waited| waited + began.elapsed());
    }

    /// Whether no relay serves the device, though one yet may.
    pub(super) fn is_offline(&self) -> bool {
        is_offline(&self.client.state().borrow())
    }

    /// Spends the command's time on finding a relay, and returns whether that ended in time.
    pub(super) async fn await_relay(&self) -> bool {
        let mut state = self.client.state();
        let found = async {
            tokio::select! {
                _ = state.wait_for(|it| !is_offline(it)) => {}
                // A question keeps the device in this process.
                _ = self.client.catch_up_on(CatchUp::Welcomes) => {}
            }
        };
        self.has_given_up.set(self.wait(TIMEOUT, found).await.is_none());
        !self.has_given_up.get()
    }

    /// Catches up on the group that the command names, or else on all.
    pub(super) async fn catch_up(&self) -> Result<()> {
        self.catch_up_on(self.scope(), TIMEOUT).await
    }

    /// Catches up if it can, and otherwise warns that what follows may be old.
    pub(super) async fn freshen(&self) -> Result<()> {
        self.freshen_or_say_why().await.map(drop)
    }

    /// The same. It returns why not, if a relay has answered and the rest of a log has stopped coming.
    pub(super) async fn freshen_or_say_why(&self) -> Result<Option<Stop>> {
        let on = self.scope();
        if !self.try_catch_up(on).await? {
            let look = move |me: &Device| {
                behind(me, on).filter(|_| on.pending(me).any(|it| !it.is_caught_up()))
            };
            return Ok(self.client.inspect(look).await?.filter(|_| self.was_stalled.get()));
        }
        self.hear_siblings().await?;
        self.flush().await.map(|()| None)
    }

    /// Returns whether it has caught up, and warns if not.
    pub(super) async fn try_catch_up(&self, on: CatchUp) -> Result<bool> {
        let Err(error) = self.catch_up_on(on, SHORT_TIMEOUT).await else { return Ok(true) };
        if error.downcast_ref().is_some_and(|it| !matches!(it, Error::Rejected(_))) {
            return Err(error).context("cannot catch up");
        }
        let cause = error.source().map(|cause| format!(": {cause}")).unwrap_or_default();
        let warning = format!("{error}, so this may be out of date{cause}");
        eprintln!("hawser: {}", super::text::line(&warning));
        Ok(false)
    }

    async fn catch_up_on(&self, on: CatchUp, time_limit: Duration) -> Result<()> {
        match self.wait(time_limit, self.client.catch_up_on(on)).await {
            Some(result) => Ok(result?),
            None => {
                let behind = self.client.inspect(move |device| behind(device, on)).await?;
                Err(self.give_up(behind.unwrap_or(Stop::Offline)))
            }
        }
    }

    fn give_up(&self, stop: Stop) -> anyhow::Error {
        super::offline::explained(stop, &self.client.state().borrow())
    }

    fn scope(&self) -> CatchUp {
        self.named.get().map_or(CatchUp::All, CatchUp::Group)
    }

    /// Gives what earlier commands left queued its chance to go out, in the named group or else in all.
    pub(super) async fn flush(&self) -> Result<()> {
        let named = self.named.get();
        self.has_flushed_all.update(|it| it || named.is_none());
        let is_own = move |group| named.is_none_or(|named| named == group);
        for ticket in self.client.inspect(queued).await?.into_iter().filter(|it| is_own(it.group)) {
            if self.view(ticket.group, |it| is_stuck(&it)).await? {
                continue;
            }
            match self.wait(SHORT_TIMEOUT, self.client.outcome(ticket)).await {
                // The user is told of a failure when the command ends.
                Some(Ok(_) | Err(Error::Refused(_) | Error::Partial(_) | Error::Unknown(_))) => {}
                Some(Err(error)) => return Err(error.into()),
                None => return Ok(()),
            }
            self.goes_ahead_in(ticket.group);
        }
        // What the device sends of its own accord has no ticket.
        let is_posting = move |device: &Device| {
            device.queued_declines().any(is_own)
                || (named.is_none() && device.queued_sweeps() > 0)
                || able_groups(device)
                    .any(|it| is_own(it.id()) && it.status() == Status::Member && it.is_posting())
        };
        let (began, left) = (Instant::now(), self.time_left().unwrap_or(SHORT_TIMEOUT));
        while self.client.inspect(is_posting).await? && began.elapsed() < SHORT_TIMEOUT.min(left) {
            sleep(SPIN).await;
        }
        self.waited.update(|waited| waited + began.elapsed());
        Ok(())
    }

    fn time_left(&self) -> Option<Duration> {
        let timeout = self.options.timeout.or(self.has_given_up.get().then_some(TIMEOUT));
        timeout.map(|timeout| timeout.saturating_sub(self.waited.get()))
    }

    /// Tells the user of each request that has failed since this was last done, as the command that
    /// queued it may be long gone. Those of this command's own that failed for the reason that it
    /// `gives` are left to it.
    pub(super) async fn report_failures(&self, gives: Option<&Error>) -> Result<()> {
        if self.client.take_refused_name().await? {
            eprintln!("hawser: the display name that was queued has been refused");
        }
        let told = self.client.mark(Mark::Failures).await?;
        let (failures, after) = self.client.failures_after(told).await?;
        let is_of_message = |it: &&Entry| matches!(it.ends, Some(Operation::Message(_)));
        let written_in =
            HashSet::<_>::from_iter(failures.iter().filter(is_of_message).map(|it| it.group));
        for Entry { group, ends, kind, .. } in failures {
            // The start of a direct conversation is part of its first message.
            if ends == Some(Operation::Creation) && group.is_direct() && written_in.contains(&group)
            {
                continue;
            }
            let (fate, reason) = match kind {
                Kind::Failed { reason, .. } => ("has failed", reason),
                Kind::Partial { reason } => ("was done only in part", reason),
                Kind::Unknown { reason, .. } => ("may have failed", reason),
                _ => continue,
            };
            let what = if let Some(Operation::Message(_)) = ends { "message" } else { "change" };
            let name = self.view(group, |it| it.name().to_owned()).await.unwrap_or_default();
            let notice = format!("a {what} that was queued for \"{name}\" {fate}: {reason}");
            let is_own = ends.is_some_and(|operation| {
                self.failed.borrow().contains(&Ticket { group, operation })
            });
            let is_given = matches!(gives, Some(Error::Refused(it) | Error::Partial(it) | Error::Unknown(it)) if *it == reason);
            if !(is_own && is_given) {
                eprintln!("hawser: {}", super::text::line(&notice));
            }
            if let Some(Operation::Intent(_)) = ends {
                self.client.dismiss_failed_removal(group).await?;
            }
        }
        if after > told {
            self.client.set_mark(Mark::Failures, after).await?;
        }
        Ok(())
    }

    /// Shows progress, and gives up once `--timeout` has gone. Without that, it gives up when there
    /// has been no progress for this long.
    async fn wait<T>(&self, time_limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        let began = Instant::now();
        let done = match self.time_left() {
            // An answer that the device already has takes a moment too.
            Some(left) => timeout(left.max(SPIN), self.watch(None, work)).await.ok().flatten(),
            None => self.watch(Some(time_limit), work).await,
        };
        self.waited.update(|waited| waited + began.elapsed());
        done
    }

    async fn watch<T>(
        &self,
        time_limit: Option<Duration>,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let (mut work, began, state) = (std::pin::pin!(work), Instant::now(), self.client.state());
        let (mut since, mut backlog) = (began, Default::default());
        let spinner = ProgressBar::new_spinner().with_finish(indicatif::ProgressFinish::AndClear);
        loop {
            tokio::select! {
                biased;
                done = &mut work => return Some(done),
                () = sleep(SPIN) => {}
            }
            let state = state.borrow();
            let named = self.named.get();
            let moved = (transferred(&state), state.sibling_steps);
            let now = (progress(&state, named), headway(&state, named), moved);
            if std::mem::replace(&mut backlog, now) != now {
                since = Instant::now();
            }
            let idle = since.elapsed();
            self.was_stalled.set(idle >= SHORT_TIMEOUT);
            // Room will hardly come soon, but a removal needs none, and may still be on its way.
            let time_limit =
                time_limit.map(|it| if state.relays_full { SHORT_TIMEOUT } else { it });
            if time_limit.is_some_and(|time_limit| idle >= time_limit) {
                return None;
            }
            if began.elapsed() > QUIET {
                spinner.set_message(doing(&state, self.named.get()));
                spinner.tick();
            }
        }
    }
}

/// All that waits for the relays. A leave that is in the log waits only for another member.
pub(super) fn queued(device: &Device) -> Vec<Ticket> {
    // A paused request reads up to its leave only when that is old.
    let has_left = |it: &GroupView| it.is_leave_confirmed() && it.is_set_aside();
    let groups = device.groups().filter(|it| !it.is_departing(device.id()) && !has_left(it));
    let tickets = groups.flat_map(|view| {
        let messages = view.unsent().map(|(id, _)| id).map(Operation::Message);
        let operations = messages.chain(view.intents().map(Operation::Intent));
        operations.map(move |operation| Ticket { group: view.id(), operation })
    });
    tickets.collect()
}

/// The groups in which queued work can go on.
fn able_groups(device: &Device) -> impl Iterator<Item = GroupView<'_>> {
    device.groups().filter(|it| !is_stuck(it) && !it.is_departing(device.id()))
}

/// Whether what is queued there waits for something that no command should stay for.
fn is_stuck(group: &GroupView) -> bool {
    let awaits_others = group.awaits_other_device() && !group.is_seating();
    let is_put_off = group.next_wait() == Some(Wait::Quota);
    group.is_rolled_back() || group.is_set_aside() || awaits_others || is_put_off
}

/// Names a group that has not caught up, unless that is for want of a relay.
fn behind(device: &Device, on: CatchUp) -> Option<Stop> {
    let group = device.serving_relay().and(on.pending(device).next())?;
    let what = match group.status() {
        Status::Rejoining if group.is_caught_up() => "rejoin",
        Status::Joining => "join",
        Status::Creating => "create",
        _ => "catch up on",
    };
    Some(Stop::Behind(format!("this device has yet to {what} \"{}\"", super::text::title(group))))
}

/// Records done and waiting, in one group or over all that are catching up.
pub(super) fn progress(state: &State, group: Option<GroupId>) -> (u64, u64) {
    let backlogs = state.backlogs.iter().filter(|(id, _)| group.is_none_or(|it| it == **id));
    backlogs.fold((0, 0), |sum, (_, it)| (sum.0 + it.0, sum.1 + it.1))
}

/// A number that changes as one group catches up, or any does, by whatever means.
fn headway(state: &State, group: Option<GroupId>) -> u64 {
    let groups = state.headway.iter().filter(|(id, _)| group.is_none_or(|it| it == **id));
    groups.fold(0, |sum, (_, it)| sum.wrapping_add(*it))
}

fn is_offline(state: &State) -> bool {
    state.relay.is_none() && state.failure.is_none()
}

/// Bytes done and in all, over the files that are on their way.
fn transferred(state: &State) -> (u64, u64) {
    state.transfers.iter().fold((0, 0), |sum, it| (sum.0 + it.done, sum.1 + it.total))
}

fn doing(state: &State, group: Option<GroupId>) -> String {
    match (&state.relay, progress(state, group)) {
        _ if !state.running => "Waiting for the other hawser that is using this device".into(),
        (None, _) => "Looking for a relay".into(),
        (Some(_), (_, 0)) if state.relays_full => "Waiting: the relays' disks are full".into(),
        (Some(_), (_, 0)) if !state.transfers.is_empty() => {
            let (done, total) = transferred(state);
            format!("Transferring: {} of {}", HumanBytes(done), HumanBytes(total))
        }
        (Some(relay), (_, 0)) => match group.and_then(|it| state.waits.get(&it)) {
            Some(wait) => format!("Waiting {wait}"),
            None => format!("Waiting for {relay}"),
        },
        (Some(_), (done, total)) => format!("Catching up: {done} of {total}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_spinner_says_what_the_named_groups_message_waits_for() {
        let (mut state, group) = (State::default(), GroupId::default());
        (state.running, state.relay) = (true, Some("r0".into()));
        assert_eq!(doing(&state, Some(group)), "Waiting for r0");
        state.waits.insert(group, Wait::KeyUpdate);
        assert_eq!(doing(&state, Some(group)), "Waiting until this device has changed its key");
    }
}
