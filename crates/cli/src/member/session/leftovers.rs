//! What a command does, once its own work is over, for the rest of the device.
//!
//! Nothing runs between commands. A backlog that each of them left would expire unread, and a queued
//! message would never go.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::Result;
use hawser_client::native::{CatchUp, Error, Ticket};
use hawser_client::siblings::{Debt, Exchange};
use hawser_client::{Device, Status};
use hawser_protocol::GroupId;
use tokio::time::{Instant, sleep, timeout};

use super::{POLL, SHORT_TIMEOUT, SPIN, Session, TIMEOUT, able_groups, queued};
use crate::member::text::{count, line, names, title};

/// How long a command stays for other groups' queued work.
const OTHER_GROUPS: Duration = Duration::from_secs(2);

impl Session {
    /// Reads the backlogs that the command went ahead of. If it has connected, it also reads every
    /// group's overdue records, carries out what is queued in the groups that it did not name, and seats
    /// whoever is due.
    pub(in crate::member) async fn stay_for_leftovers(&self) -> Result<()> {
        let named = self.named.get();
        for group in self.ahead.take() {
            if let Ok(false) = self.view(group, |it| it.is_caught_up()).await {
                self.named.set(Some(group));
                self.try_catch_up(CatchUp::Group(group)).await?;
            }
        }
        if self.has_connected() {
            self.named.take();
            self.wait(TIMEOUT, self.client.catch_up_on_overdue()).await.transpose()?;
            if !self.has_flushed_all.get() {
                self.stay_for_queued(named).await?;
            }
            self.stay_for_seats().await?;
            self.stay_for_siblings().await?;
        }
        Ok(())
    }

    /// Takes in what the user's other devices have sent, for as long as that makes progress.
    pub(in crate::member) async fn hear_siblings(&self) -> Result<()> {
        self.while_moving(self.client.hear_siblings()).await
    }

    /// The same for a command that does not otherwise wait for a relay, if one answers at once.
    pub(in crate::member) async fn hear_siblings_if_online(&self) -> Result<()> {
        if self.client.inspect(|it| it.siblings().is_empty()).await? {
            return Ok(());
        }
        self.connect().await;
        if self.is_offline() {
            return Ok(());
        }
        // A lasting failure is met again by whatever the command does next.
        drop(self.while_moving(self.client.catch_up_on(CatchUp::Welcomes)).await);
        self.hear_siblings().await
    }

    /// Sends them all that this device has for them, likewise.
    pub(in crate::member) async fn tell_siblings(&self) -> Result<()> {
        self.while_moving(self.client.tell_siblings()).await
    }

    /// Work that is stuck takes none of the time that the command has for its own.
    async fn while_moving(&self, work: impl Future<Output = Result<(), Error>>) -> Result<()> {
        let limit = self.time_left().unwrap_or(Duration::MAX).max(SPIN);
        let ended = timeout(limit, self.watch(Some(SHORT_TIMEOUT), work)).await;
        Ok(ended.ok().flatten().unwrap_or(Ok(()))?)
    }

    /// Gives them a moment to be told of what has been read, and says if history is still on its way.
    async fn stay_for_siblings(&self) -> Result<()> {
        let limit = self.time_left().unwrap_or(OTHER_GROUPS).min(OTHER_GROUPS);
        if !self.is_offline() {
            timeout(limit, self.client.tell_siblings()).await.ok().transpose()?;
        }
        let Exchange { sending, receiving, lost } = self.client.exchange().await?;
        if let Some(Debt::Refused(why)) = self.client.debt(None).await? {
            eprintln!(
                "hawser: the relays have refused earlier messages for your other device, and each command tries again: {}",
                line(&why)
            );
        } else if sending || receiving {
            eprintln!(
                "hawser: earlier messages are still on their way between your devices: run `hawser status` on both"
            );
        }
        if lost {
            eprintln!(
                "hawser: some earlier messages did not reach your new device. To send them again, run `hawser devices share` on one that has them"
            );
        }
        Ok(())
    }

    /// Names the groups that this command has left overdue, and those in which unread messages may
    /// have had half their time.
    pub(in crate::member) async fn warn_of_unread(&self) -> Result<()> {
        let overdue = if self.has_connected() { self.client.overdue().await? } else { Vec::new() };
        let look = move |device: &Device| {
            let is_at_risk =
                |id| overdue.contains(&id) || device.unread_age_ms(id) > Some(device.kept_ms() / 2);
            // Paused requests have a warning of their own.
            let fetched = device.groups().filter(|it| !it.request().is_some_and(|it| it.paused));
            let behind = fetched.filter(|it| device.rejection().is_none() && is_at_risk(it.id()));
            (
                Vec::from_iter(behind.map(|it| format!("\"{}\"", title(it)))),
                device.retention().target_days(),
            )
        };
        let (behind, days) = self.client.inspect(look).await?;
        if !behind.is_empty() {
            eprintln!(
                "hawser: this device has yet to catch up on {}. A message that it has not fetched is \
                 lost when it is {days} days old: run `hawser status`",
                names(&behind)
            );
        }
        Ok(())
    }

    fn has_connected(&self) -> bool {
        self.client.state().borrow().has_connected
    }

    /// It stays for as long as commits come, but only a moment for a group's backlog.
    async fn stay_for_seats(&self) -> Result<()> {
        let began = Instant::now();
        let is_seating = move |device: &Device| {
            let is_early = began.elapsed() < OTHER_GROUPS;
            device.serving_relay().is_some()
                && able_groups(device).any(|it| it.is_seating() && (is_early || it.is_caught_up()))
        };
        let seated = async {
            while self.client.inspect(is_seating).await? {
                sleep(POLL).await;
            }
            Ok(())
        };
        self.wait(TIMEOUT, seated).await.unwrap_or_else(|| {
            eprintln!(
                "hawser: some new members have yet to be seated, and wait for the next command"
            );
            Ok(())
        })
    }

    /// It waits only for what is queued already, as another process may go on adding to that.
    async fn stay_for_queued(&self, named: Option<GroupId>) -> Result<()> {
        let look = || self.client.inspect(move |device| Work::outside(named, device));
        let (mut work, began) = (look().await?, Instant::now());
        let limit = self.time_left().unwrap_or(OTHER_GROUPS).min(OTHER_GROUPS);
        while (work.has_unbidden || !work.tickets.is_empty()) && began.elapsed() < limit {
            sleep(SPIN).await;
            let now = look().await?;
            work = Work { tickets: &work.tickets & &now.tickets, ..now };
        }
        self.waited.update(|waited| waited + began.elapsed());
        if !work.tickets.is_empty() {
            let groups = HashSet::<_>::from_iter(work.tickets.iter().map(|it| it.group));
            eprintln!(
                "hawser: what is queued for {} has yet to go, and waits for the next command",
                count(groups.len(), "other group")
            );
        }
        Ok(())
    }
}

/// What waits for the relays.
struct Work {
    tickets: HashSet<Ticket>,
    /// Whether any of it has no ticket: a creation, a rejoin, or what the device sends of its own accord.
    has_unbidden: bool,
}

impl Work {
    fn outside(named: Option<GroupId>, device: &Device) -> Self {
        let others = || {
            able_groups(device)
                .filter(|it| Some(it.id()) != named && it.status() != Status::Unconfirmed)
        };
        let has_unbidden = others().any(|it| match it.status() {
            Status::Creating | Status::Rejoining => it.request().is_none(),
            _ => it.is_posting() && it.unsent().next().is_none(),
        });
        let groups = HashSet::<_>::from_iter(others().map(|it| it.id()));
        let tickets = queued(device).into_iter().filter(|it| groups.contains(&it.group)).collect();
        Self { tickets, has_unbidden }
    }
}
