//! A clerk at work. It needs no operator's key, as it speaks through any enrolled device.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use hawser_mls::rand_core::CryptoRng;
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::{Federation, Grant, Invitation, Request};
use hawser_protocol::{
    Account, AccountId, BadCredential, Clerk, DeviceId, InvitationState, Terms, Trust,
};
use tokio::time::{Instant, sleep};

use super::wall_clock::wall_ms;
use super::{Client, Error};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const RESEND_INTERVAL: Duration = Duration::from_secs(1);

/// A [`Clerk`], and the device that carries its requests. Nothing here is queued: a call that is
/// dropped may or may not take effect, and is safe to repeat.
#[derive(Clone)]
pub struct ClerkSession {
    client: Client,
    clerk: Clerk,
    federation: Arc<Mutex<Federation>>,
    inviter: AccountId,
}

impl ClerkSession {
    /// Fails if the clerk has expired, or is another federation's.
    pub async fn new(client: Client, clerk: Clerk) -> Result<Self, Error> {
        let (federation, inviter) =
            client.inspect(|it| (it.federation().clone(), it.account())).await?;
        let delegation = clerk.delegation();
        Trust::from(&federation).verify_delegation(delegation).map_err(refused)?;
        delegation.check(&delegation.prefix, wall_ms()).map_err(refused)?;
        Ok(Self { client, clerk, federation: Arc::new(federation.into()), inviter })
    }

    fn federation(&self) -> MutexGuard<'_, Federation> {
        self.federation.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Checks that it may act for this handle.
    pub fn check(&self, handle: &str) -> Result<(), Error> {
        self.clerk.delegation().check(handle, wall_ms()).map_err(refused)
    }

    /// Signs an invitation, whose device takes this device's owner as a contact. [Register](Self::register)
    /// it before passing it on.
    pub fn sign(&self, terms: Terms, rng: &mut impl CryptoRng) -> Result<Invitation, Error> {
        self.clerk
            .invite(self.federation().clone(), terms, Some(self.inviter), rng)
            .map_err(refused)
    }

    /// What the [`Terms`] of a new invitation must bear, as of the device's last connection. Later
    /// invitations also name the relays as of then.
    pub async fn restart_nonce(&self) -> Result<u64, Error> {
        let (nonce, federation) =
            self.client.inspect(|it| (it.restart_nonce(), it.federation().clone())).await?;
        *self.federation() = federation;
        Ok(nonce)
    }

    /// Signs and registers an invitation. If another for that person is registered first, it takes
    /// the next serial.
    pub async fn invite(
        &self,
        mut terms: Terms,
        rng: &mut impl CryptoRng,
    ) -> Result<Invitation, Error> {
        loop {
            terms.restart_nonce = self.restart_nonce().await?;
            let invitation = self.sign(terms.clone(), rng)?;
            let grant = &invitation.grant;
            let Err(error) = self.register(grant).await else { return Ok(invitation) };
            if self.restart_nonce().await? != grant.restart_nonce {
                continue;
            }
            let account = self.client.account(&grant.handle).await?;
            let is_ahead = |it: &Account| it.id() == grant.account && it.is_outdated(grant);
            terms.serial = match account.filter(is_ahead) {
                Some(it) if terms.is_recovery => it.next_recovery_serial(),
                Some(it) => it.next_serial(wall_ms()),
                None => return Err(error),
            };
        }
    }

    /// Has the directory record an invitation, which opens its account if that is new.
    pub async fn register(&self, grant: &Grant) -> Result<(), Error> {
        let is_listed = |it: &Account| {
            it.invitations(0).any(|(it, _)| it.key == grant.key)
                || it.invited_by(&grant.key).is_some()
        };
        self.carry_out(grant.clone().into(), &grant.handle, is_listed).await
    }

    /// Cancels the invitation that has this key.
    pub async fn cancel(&self, account: &Account, key: Bytes) -> Result<(), Error> {
        let amendment = self.clerk.amend(account.id(), Action::Cancel(key.clone()));
        let is_cancelled = |it: &Account| {
            it.invitations(0)
                .any(|(it, state)| it.key == key && state == InvitationState::Cancelled)
        };
        self.carry_out(amendment.into(), account.handle(), is_cancelled).await
    }

    /// Ends a device for good, and waits until no group takes a message that it could read.
    pub async fn revoke(&self, account: &Account, device: DeviceId) -> Result<(), Error> {
        let amendment = self.clerk.amend(account.id(), Action::Revoke(device));
        // The list shows it sooner than every shard has acted on it.
        self.carry_out(amendment.into(), account.handle(), |_| false).await
    }

    /// Gives an account its first display name.
    pub async fn name(&self, account: AccountId, handle: &str, name: &str) -> Result<(), Error> {
        let amendment = self.clerk.amend(account, Action::DisplayName(name.into()));
        self.carry_out(amendment.into(), handle, |it| !it.display_name().is_empty()).await
    }

    async fn carry_out(
        &self,
        request: Request,
        handle: &str,
        is_done: impl Fn(&Account) -> bool,
    ) -> Result<(), Error> {
        self.check(handle)?;
        let (began, mut resend_at) = (Instant::now(), Instant::now());
        let answer = loop {
            let (sent, asked) = (request.clone(), request.clone());
            if resend_at <= Instant::now() {
                self.client
                    .run(move |device, now| {
                        device.submit(sent, now);
                        Ok(())
                    })
                    .await?;
                resend_at = Instant::now() + RESEND_INTERVAL;
            }
            sleep((began.elapsed() / 2).clamp(POLL_INTERVAL, RESEND_INTERVAL)).await;
            if self.client.account(handle).await?.is_some_and(|it| is_done(&it)) {
                break Ok(());
            }
            if let Some(answer) =
                self.client.inspect(move |it| it.submission_answer(&asked)).await?
            {
                break answer;
            }
        };
        self.client
            .run(move |device, _| {
                device.forget_submission(&request);
                Ok(())
            })
            .await?;
        answer.map_err(|denial| Error::Refused(denial.detail))
    }
}

fn refused(why: BadCredential) -> Error {
    Error::Refused(why.to_string())
}
