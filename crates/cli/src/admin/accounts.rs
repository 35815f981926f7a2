//! The operator's commands for people, their invitations and their devices.
//!
//! The cluster's directory is the only record of them, so every copy of the federation's folder
//! gives the same answers. An order does not wait for its effect: each command repeats its order
//! until the account shows it.

use std::cell::RefCell;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use hawser_protocol::LockedInvitation;
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::list_entry::Event;
use hawser_protocol::wire::{Grant, Invitation};
use hawser_protocol::{
    AccountId, Authority, DeviceId, Ending, InvitationState, Terms, Trust, handle,
};
use hawser_relay::admin::{
    AccountQuery, AccountReport, DeviceReport, InvitationReport, Order, Phase, Status,
};
use hawser_relay::federation::{Member, load_authority};
use serde_json::{Value, json};

use super::console::Console;
use crate::exit::{Stop, usage};

/// How long to wait for a node that is ready, and then for an order's effect.
const TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RESEND_INTERVAL: Duration = Duration::from_millis(500);

/// The directory, as one up-to-date node has it.
pub(crate) struct Accounts {
    pub(super) console: Console,
    /// It is left for another if it falls out of touch while an order waits.
    node: RefCell<Member>,
}

/// What `hawser invite` is asked for.
pub(crate) struct Invitee<'a> {
    pub(crate) name: &'a str,
    /// Whether the name must be that of an existing account. Otherwise it must not be.
    pub(crate) is_another_device: bool,
    pub(crate) is_recovery: bool,
    pub(crate) expires_in: Duration,
    pub(crate) valid_for: Duration,
}

impl Accounts {
    pub(super) fn new(mut console: Console) -> Result<Self> {
        let began = Instant::now();
        loop {
            let survey = console.reconcile(&[])?;
            let (node, status) =
                survey.best().context("accounts are kept by the running cluster")?;
            if status.takes_devices() {
                return Ok(Self { node: node.clone().into(), console });
            }
            console.check_deadline().context("no node is ready, so no account has been changed")?;
            ensure!(began.elapsed() < TIMEOUT, "no node is ready; see `hawser admin status`");
            sleep(10 * POLL_INTERVAL);
        }
    }

    pub(super) fn at(console: Console, node: Member) -> Self {
        Self { console, node: node.into() }
    }

    pub(super) fn phase(&self) -> Result<Phase> {
        Ok(self.console.order::<Status>(&self.node.borrow(), &Order::Status)?.phase)
    }

    /// Waits for a restore, if one is awaited or under way, and says so.
    pub(super) fn wait_until_open(&self) -> Result<()> {
        self.phase()?.advice().inspect(|advice| eprintln!("Waiting: {advice}."));
        // A relay that is busy with the restore may be slow to answer.
        while !self.phase().is_ok_and(|it| it == Phase::Open) {
            self.console.pause()?;
        }
        Ok(())
    }

    /// Cancels a clerk's open invitations, and shows the valid devices that it has enrolled.
    pub(super) fn review_clerk(&self, key: &[u8]) -> Result<()> {
        let after = |last: &AccountReport| AccountQuery::After(Some(last.handle.clone()));
        self.each(AccountQuery::After(None), after, |account| {
            for it in open_invitations(account).filter(|it| it.clerk.as_deref() == Some(key)) {
                self.cancel_key(account.account, it.key.clone())?;
            }
            let enrolled = account.devices.iter().filter(|it| it.clerk.as_deref() == Some(key));
            enrolled
                .filter(|it| it.ended.is_none())
                .try_for_each(|it| self.show_device(account, it.device))
        })
    }

    /// Makes an invitation, and returns it only once the directory has recorded it.
    pub(crate) fn invite(&self, invitee: &Invitee) -> Result<Invitation> {
        let (name, rng) = (handle::normalize(invitee.name), &mut rand::rng());
        handle::check(&name).map_err(|why| usage(why.to_string()))?;
        let query = AccountQuery::Handle(name.clone());
        let Invitee { is_another_device, is_recovery, .. } = *invitee;
        let next_serial =
            |it: &AccountReport| if is_recovery { it.next_recovery_serial } else { it.next_serial };
        let (account, serial) = match (self.find(&query)?, is_another_device || is_recovery) {
            (None, false) => (AccountId::random(&name, rng), 1),
            (Some(other), false) => return Err(taken(&name, &other)),
            (_, true) => {
                let it = self.open_account(&name)?;
                // Nobody who knows of their end would believe the list, or seat the new device.
                for barred in it.devices.iter().filter(|it| it.is_barred) {
                    self.end(it.account, barred.device)?;
                    eprintln!("Revoked device {}, which was barred.", barred.device);
                }
                (it.account, next_serial(&it))
            }
        };
        let millis = |span: Duration| span.as_millis().try_into().unwrap_or(u64::MAX);
        let view: Status = self.console.order(&self.node.borrow(), &Order::Status)?;
        let now_ms = millis(SystemTime::UNIX_EPOCH.elapsed()?);
        // It runs out by the cluster's time, which never goes back after clocks that were ahead.
        let lead_ms = view.time_ms.saturating_sub(now_ms);
        let terms = Terms {
            enrol_within_ms: millis(invitee.expires_in).saturating_add(lead_ms),
            term_ms: millis(invitee.valid_for),
            serial,
            is_recovery,
            restart_nonce: view.restart_nonce,
            ..Terms::new(account, &name, now_ms)
        };
        super::node_count::check_folder(&self.console.directory.federation, &view)?;
        let federation = self.console.directory.federation.for_devices();
        let invitation = self.authority()?.invite(federation, terms, rng)?;
        let grant = &invitation.grant;
        let is_listed = |it: &AccountReport| it.invitations.iter().any(|it| it.key == grant.key);
        let is_lost = |it: &AccountReport| it.account != account || it.is_closed;
        // Another operator may be taking the handle or the serial, or closing the account, at this moment.
        let report = self.carry_out(&Order::Register(grant.clone()), &query, |report| {
            is_listed(report) || is_lost(report) || next_serial(report) > serial
        })?;
        match is_listed(&report) {
            true => Ok(invitation),
            false if is_lost(&report) => Err(taken(&name, &report)),
            false => self.invite(invitee),
        }
    }

    /// The same for somebody who may have been invited before. `None` if they have used that.
    pub(crate) fn invite_unless_enrolled(&self, invitee: &Invitee) -> Result<Option<Invitation>> {
        let known = self.find(&AccountQuery::Handle(handle::normalize(invitee.name)))?;
        if known.as_ref().is_some_and(|account| !account.devices.is_empty()) {
            return Ok(None);
        }
        self.invite(&Invitee { is_another_device: known.is_some(), ..*invitee }).map(Some)
    }

    pub(super) fn people(&self) -> Result<()> {
        let after = |last: &AccountReport| AccountQuery::After(Some(last.handle.clone()));
        self.each(AccountQuery::After(None), after, |it| self.console.say(shape(it), summary(it)))
    }

    pub(super) fn invitations(&self) -> Result<()> {
        self.each_open_invitation(|account, invitation| {
            let (id, handle) = (invitation_id(&invitation.key), &account.handle);
            let kind = if invitation.is_recovery { "  recovery code" } else { "" };
            let text = format!("{id}  {handle}  until {}{kind}", date(invitation.enrol_by_ms));
            let mut object = shape_invitation(invitation);
            (object["person"], object["account"]) =
                (json!(handle), json!(account.account.to_string()));
            self.console.say(object, text)
        })
    }

    /// The account and key of an invitation. No list has a link before it is used, so only its code names it.
    fn invitation(&self, name: &str) -> Result<(AccountId, Vec<u8>)> {
        let code = name.rsplit_once('#').map_or(name, |(_, code)| code);
        let outline = |_| code.parse().map(|it: LockedInvitation| it.outline().clone());
        if let Ok(invitation) = code.parse::<Invitation>().or_else(outline) {
            let account = self.open_if_unregistered(&invitation.grant)?;
            return Ok((account, invitation.key().to_vec()));
        }
        let mut found = None;
        self.each_open_invitation(|account, invitation| {
            if invitation_id(&invitation.key) == name {
                found = Some((account.account, invitation.key.clone()));
            }
            Ok(())
        })?;
        if found.is_none() {
            // It may have been cancelled or used, and only its account still lists it.
            let after = |last: &AccountReport| AccountQuery::After(Some(last.handle.clone()));
            self.each(AccountQuery::After(None), after, |account| {
                if let Some(it) =
                    account.invitations.iter().find(|it| invitation_id(&it.key) == name)
                {
                    found = Some((account.account, it.key.clone()));
                }
                Ok(())
            })?;
        }
        found.ok_or_else(|| {
            usage(format!("no open invitation is {name}; `hawser admin invitations` lists them"))
        })
    }

    /// An interrupted roster leaves codes that work, although their accounts do not exist yet. Only an
    /// account can list a cancellation.
    fn open_if_unregistered(&self, grant: &Grant) -> Result<AccountId> {
        if self.find(&AccountQuery::Id(grant.account))?.is_some() {
            return Ok(grant.account);
        }
        let trust = Trust::from(&self.console.directory.federation.for_devices());
        trust
            .verify_event(&Event::Invited(grant.clone()))
            .map_err(|why| usage(format!("this code cannot be used: {why}")))?;
        if u128::from(grant.enrol_by_ms) < SystemTime::UNIX_EPOCH.elapsed()?.as_millis() {
            return Err(usage("this code has expired, and cannot be used"));
        }
        let query = AccountQuery::Handle(grant.handle.clone());
        let report = self.carry_out(&Order::Register(grant.clone()), &query, |_| true)?;
        if report.account != grant.account {
            let taker = &report.handle;
            return Err(usage(format!(
                "this code cannot be used, as {taker:?} is another account"
            )));
        }
        Ok(grant.account)
    }

    pub(super) fn cancel(&self, name: &str) -> Result<()> {
        let (account, key) = self.invitation(name)?;
        self.cancel_key(account, key)
    }

    /// Cancels every open invitation. One that a device uses meanwhile does not spare the rest.
    pub(super) fn cancel_all(&self) -> Result<()> {
        let mut outcome = Ok(());
        self.each_open_invitation(|account, invitation| {
            if let Err(error) = self.cancel_key(account.account, invitation.key.clone()) {
                self.console.check_deadline()?;
                eprintln!("Invitation {}: {error:#}.", invitation_id(&invitation.key));
                outcome = Err(error.context("not every invitation was cancelled"));
            }
            Ok(())
        })?;
        outcome
    }

    fn cancel_key(&self, account: AccountId, key: Vec<u8>) -> Result<()> {
        let id = invitation_id(&key);
        let is_cancelled = |report: &AccountReport| {
            let mut invitations = report.invitations.iter();
            invitations.any(|it| it.key == key && it.state == InvitationState::Cancelled)
        };
        let report = self.amend(account, Action::Cancel(key.clone().into()), |report| {
            is_cancelled(report) || report.devices.iter().any(|it| it.invitation == key)
        })?;
        let handle = &report.handle;
        ensure!(
            is_cancelled(&report),
            "a device has used it; see `hawser admin person {handle:?}`, and revoke that"
        );
        let text = format!("Cancelled invitation {id} for {handle}.");
        self.console.say(json!({ "cancelled": id, "person": handle }), text)
    }

    pub(super) fn person(&self, name: &str) -> Result<()> {
        self.show(&self.named(name)?)
    }

    pub(super) fn close(&self, account: AccountId, closure: Action) -> Result<()> {
        let report = self.amend(account, closure, |report| {
            report.is_closed && report.devices.iter().all(|device| device.is_shut_out)
        })?;
        self.show(&report)
    }

    pub(super) fn device(&self, id: DeviceId) -> Result<()> {
        self.show_device(&self.owner(id)?, id)
    }

    pub(super) fn revoke(&self, id: DeviceId) -> Result<()> {
        self.show_device(&self.end(self.owner(id)?.account, id)?, id)
    }

    fn end(&self, account: AccountId, id: DeviceId) -> Result<AccountReport> {
        let order = self.authority()?.amend(account, Action::Revoke(id));
        self.carry_out(&Order::Amend(order), &AccountQuery::Device(id), |report| {
            report.devices.iter().any(|device| device.device == id && device.is_shut_out)
        })
    }

    fn show(&self, report: &AccountReport) -> Result<()> {
        let mut text = summary(report);
        text.extend(report.devices.iter().map(|device| format!("\n{}", describe(device))));
        text.extend(open_invitations(report).map(|it| {
            let kind = if it.is_recovery { "Recovery code" } else { "Invitation" };
            format!("\n{kind} {}, open until {}", invitation_id(&it.key), date(it.enrol_by_ms))
        }));
        self.console.say(shape(report), text)
    }

    fn show_device(&self, report: &AccountReport, id: DeviceId) -> Result<()> {
        let mut devices = report.devices.iter().filter(|device| device.device == id);
        devices.try_for_each(|device| self.console.say(shape_device(device), describe(device)))
    }

    fn authority(&self) -> Result<Authority> {
        Ok(load_authority(&self.console.directory.path, &self.console.directory.federation)?)
    }

    fn query(&self, query: &AccountQuery) -> Result<Vec<AccountReport>> {
        Ok(self.console.order(&self.node.borrow(), &Order::Accounts(query.clone()))?)
    }

    fn find(&self, query: &AccountQuery) -> Result<Option<AccountReport>> {
        Ok(self.query(query)?.pop())
    }

    fn owner(&self, device: DeviceId) -> Result<AccountReport> {
        let unknown = || usage(format!("no device {device} has enrolled"));
        self.find(&AccountQuery::Device(device))?.ok_or_else(unknown)
    }

    /// The account with exactly this id or handle. A handle that only looks alike is no match.
    pub(super) fn named(&self, name: &str) -> Result<AccountReport> {
        let by_id = name.parse().ok().map(|id| self.find(&AccountQuery::Id(id))).transpose()?;
        if let Some(report) = by_id.flatten() {
            return Ok(report);
        }
        let name = handle::normalize(name);
        match self.find(&AccountQuery::Handle(name.clone()))? {
            Some(report) if report.handle == name => Ok(report),
            Some(other) => {
                Err(usage(format!("nobody is {name:?}, but there is {:?}", other.handle)))
            }
            None => Err(usage(format!("nobody is {name:?}; `hawser admin people` lists everyone"))),
        }
    }

    fn open_account(&self, name: &str) -> Result<AccountReport> {
        let report = self.named(name)?;
        if report.is_closed { Err(taken(name, &report)) } else { Ok(report) }
    }

    /// Visits every account of a query that is answered a page at a time.
    fn each(
        &self,
        mut query: AccountQuery,
        after: impl Fn(&AccountReport) -> AccountQuery,
        mut visit: impl FnMut(&AccountReport) -> Result<()>,
    ) -> Result<()> {
        loop {
            let page = self.query(&query)?;
            page.iter().try_for_each(&mut visit)?;
            let Some(last) = page.last() else { return Ok(()) };
            query = after(last);
        }
    }

    fn each_open_invitation(
        &self,
        mut visit: impl FnMut(&AccountReport, &InvitationReport) -> Result<()>,
    ) -> Result<()> {
        let after = |last: &AccountReport| AccountQuery::InvitingAfter(Some(last.account));
        self.each(AccountQuery::InvitingAfter(None), after, |account| {
            open_invitations(account).try_for_each(|invitation| visit(account, invitation))
        })
    }

    fn amend(
        &self,
        account: AccountId,
        action: Action,
        is_done: impl Fn(&AccountReport) -> bool,
    ) -> Result<AccountReport> {
        let order = Order::Amend(self.authority()?.amend(account, action));
        self.carry_out(&order, &AccountQuery::Id(account), is_done)
    }

    fn leave_a_stalled_node(&self) {
        let status = self.console.order::<Status>(&self.node.borrow(), &Order::Status);
        if !status.is_ok_and(|it| it.takes_devices())
            && let Ok(node) = self.console.ready_node()
        {
            self.node.replace(node);
        }
    }

    fn carry_out(
        &self,
        order: &Order,
        query: &AccountQuery,
        is_done: impl Fn(&AccountReport) -> bool,
    ) -> Result<AccountReport> {
        let (began, mut resend_at) = (Instant::now(), Instant::now());
        let mut pause = POLL_INTERVAL;
        while began.elapsed() < TIMEOUT {
            if resend_at <= Instant::now() {
                if began.elapsed() >= RESEND_INTERVAL {
                    self.leave_a_stalled_node();
                }
                self.console.order::<()>(&self.node.borrow(), order)?;
                resend_at = Instant::now() + RESEND_INTERVAL;
            }
            sleep(pause);
            if let Some(report) = self.find(query)?.filter(&is_done) {
                return Ok(report);
            }
            self.console.check_deadline()?;
            // A large account is slow to describe, and the node needs its time for the order.
            pause = (began.elapsed() / 4).clamp(POLL_INTERVAL, RESEND_INTERVAL);
        }
        bail!(Stop::Unanswered("See `hawser admin person`, and repeat it if need be."))
    }
}

fn taken(name: &str, other: &AccountReport) -> anyhow::Error {
    let handle = &other.handle;
    let whose =
        if handle == name { "is taken".into() } else { format!("looks too much like {handle:?}") };
    usage(match other.is_closed {
        true => format!(
            "{name:?} {whose}. That account was off-boarded, and its handle is never reused"
        ),
        false => format!(
            "{name:?} {whose}. Choose another, or for that same person: hawser invite {handle:?} --another-device"
        ),
    })
}

/// The name by which an operator knows an invitation: the start of its public key.
pub(crate) fn invitation_id(key: &[u8]) -> String {
    key.iter().take(8).map(|byte| format!("{byte:02x}")).collect()
}

fn open_invitations(report: &AccountReport) -> impl Iterator<Item = &InvitationReport> {
    report.invitations.iter().filter(|invitation| invitation.state == InvitationState::Open)
}

pub(crate) fn date(time_ms: u64) -> String {
    let time = time_ms.try_into().ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    time.map_or("the far future".into(), |time| time.strftime("%Y-%m-%d %H:%M UTC").to_string())
}

fn summary(report: &AccountReport) -> String {
    let AccountReport { account, handle, display_name, .. } = report;
    let named = if display_name.is_empty() { String::new() } else { format!(" {display_name:?}") };
    let valid = report.devices.iter().filter(|device| device.ended.is_none()).count();
    let state = match report.is_closed {
        true => "OFF-BOARDED".into(),
        false => {
            format!("devices: {valid}, open invitations: {}", open_invitations(report).count())
        }
    };
    format!("{account}  {handle}{named}  {state}")
}

fn describe(report: &DeviceReport) -> String {
    let DeviceReport { device, handle, sponsor, groups, .. } = report;
    let state = match report.ended {
        None if report.is_barred => "BARRED, as a revocation was lost: revoke it".into(),
        None => format!("valid until {} unless it renews", date(report.valid_until_ms)),
        Some(Ending::Revoked) => "REVOKED".into(),
        Some(Ending::Expired) => "EXPIRED".into(),
    };
    let issuer = report
        .clerk
        .as_ref()
        .map_or("the operator".into(), |it| format!("clerk {}", hex::encode(it)));
    let how = sponsor.map_or(format!("invited by {issuer}"), |it| format!("linked by {it}"));
    let mut text = format!("Device {device}, of {handle:?}: {state}");
    text += &format!("\n  enrolled {}, {how}", date(report.enrolled_ms));
    text.extend(groups.iter().map(|group| format!("\n  in group {group}")));
    if report.more_groups {
        text += "\n  and perhaps in more groups, which are not listed";
    }
    text
}

fn shape(report: &AccountReport) -> Value {
    json!({
        "account": report.account.to_string(),
        "person": report.handle,
        "display_name": report.display_name,
        "offboarded": report.is_closed,
        "devices": Value::from_iter(report.devices.iter().map(shape_device)),
        "invitations": Value::from_iter(open_invitations(report).map(shape_invitation)),
    })
}

fn shape_device(report: &DeviceReport) -> Value {
    json!({
        "device": report.device.to_string(),
        "account": report.account.to_string(),
        "person": report.handle,
        "linked_by": report.sponsor.map(|it| it.to_string()),
        "clerk": report.clerk.as_ref().map(hex::encode),
        "enrolled_ms": report.enrolled_ms,
        "valid_until_ms": report.valid_until_ms,
        "revoked": report.ended == Some(Ending::Revoked),
        "expired": report.ended == Some(Ending::Expired),
        "barred": report.is_barred,
        "groups": Value::from_iter(report.groups.iter().map(|group| group.to_string())),
        "more_groups": report.more_groups,
    })
}

fn shape_invitation(report: &InvitationReport) -> Value {
    json!({
        "invitation": invitation_id(&report.key),
        "expires_ms": report.enrol_by_ms,
        "recovery": report.is_recovery,
    })
}
