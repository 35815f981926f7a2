//! History for a new device: from a sibling or from a backup. And a conversation as text.

use std::time::Duration;

use hawser_chat::backup::{Backup, Restore};
use hawser_chat::earlier::Imported;
use hawser_chat::siblings::{Exchange, Siblings};
use hawser_chat::transcript::Transcript;
use hawser_device::Device;
use hawser_protocol::wire::Invitation;
use hawser_protocol::{DeviceId, GroupId};
use zeroize::Zeroizing;

use super::handle::sleep;
use super::seal::random;
use super::store::EarlierStore;
use super::{Client, Error};

/// How often the device is inspected for the end of an exchange.
const GLANCE: Duration = Duration::from_millis(20);

impl Client {
    /// [Invites](Self::sponsor) another device of this person's. Once that has enrolled, this one adds it to
    /// its groups and [gives it their history](Self::give_history), whenever this one is running.
    pub async fn link(&self, within: Duration) -> Result<Invitation, Error> {
        let within_ms = within.as_millis().try_into().unwrap_or(u64::MAX);
        let linking = self.handle.command(move |session, _| {
            let now_ms = session.now_ms();
            session.device.check_valid()?;
            let invitation = session.device.sponsor(within_ms, now_ms);
            session.device.share_with_invited(invitation.key(), now_ms);
            session.siblings.give_history_to_invited(invitation.key());
            Ok(invitation)
        });
        linking.await
    }

    /// See [`Siblings::give_history`]. It is carried out whether or not anyone [waits](Self::tell_siblings).
    pub async fn give_history(&self, to: DeviceId) -> Result<(), Error> {
        self.await_sibling(to).await?;
        let giving = self.handle.command(move |session, _| {
            let now_ms = session.now_ms();
            session.device.check_valid()?;
            session.siblings.give_history(&session.device, to, now_ms);
            Ok(())
        });
        giving.await
    }

    /// How history between this device and its siblings stands. A loss is told of only once.
    pub async fn exchange(&self) -> Result<Exchange, Error> {
        let looking = self.handle.command(|session, _| {
            let exchange = session.siblings.exchange(&session.device);
            session.siblings.dismiss_loss();
            Ok(exchange)
        });
        looking.await
    }

    /// Waits until the relays have all the history, read marks and mutes that this device can send now.
    pub async fn tell_siblings(&self) -> Result<(), Error> {
        let hurrying = self.handle.command(|session, _| {
            session.siblings.handle_preference(true);
            Ok(())
        });
        hurrying.await?;
        self.wait_while(Siblings::has_news).await
    }

    /// Waits until this device has taken in all that they have sent it. [Catch up](Self::catch_up) first.
    pub async fn hear_siblings(&self) -> Result<(), Error> {
        self.wait_while(Siblings::is_behind).await
    }

    /// A [backup](hawser_chat::backup) of the history, and how many messages it holds.
    pub async fn back_up(&self, passphrase: &str) -> Result<(Vec<u8>, usize), Error> {
        let words = Zeroizing::new(passphrase.to_owned());
        let mut backup = self.inspect(move |it| Backup::new(it, &words, random())).await??;
        loop {
            let step = self.handle.command(move |session, store| {
                let store = &mut EarlierStore::new(store, session.device.person());
                Ok((backup.advance(&session.device, &session.siblings, store)?, backup))
            });
            match step.await? {
                (true, whole) => return Ok(whole.finish()?),
                (false, part) => backup = part,
            }
        }
    }

    /// Takes in a backup's messages, for the groups that the device is in now. It can be repeated, as when
    /// more of them have seated it. A file that is not whole changes nothing.
    pub async fn restore(&self, file: Vec<u8>, passphrase: &str) -> Result<Imported, Error> {
        let words = Zeroizing::new(passphrase.to_owned());
        let opening = self.handle.command(move |session, _| {
            let (restore, now_ms) = (Restore::open(&file, &words)?, session.now_ms());
            restore.begin(&session.device, &mut session.siblings, now_ms)?;
            Ok(restore)
        });
        let mut restore = opening.await?;
        loop {
            let step = self.handle.command(move |session, store| {
                let store = &mut EarlierStore::new(store, session.device.person());
                Ok((restore.advance(&session.device, &mut session.siblings, store)?, restore))
            });
            match step.await? {
                (Some(imported), _) => return Ok(imported),
                (None, rest) => restore = rest,
            }
        }
    }

    /// A group's messages as [text](hawser_chat::transcript), and how many there are.
    pub async fn transcript(&self, group: GroupId) -> Result<(String, usize), Error> {
        let mut transcript = self.inspect_group(group, Transcript::new).await?;
        loop {
            let step = self.handle.read(move |store| {
                Ok((transcript.advance(&mut EarlierStore::new(store, ""))?, transcript))
            });
            match step.await? {
                (true, whole) => return Ok(whole.finish()),
                (false, part) => transcript = part,
            }
        }
    }

    async fn wait_while(&self, is_busy: fn(&Siblings, &Device) -> bool) -> Result<(), Error> {
        loop {
            if !self.handle.command(move |it, _| Ok(is_busy(&it.siblings, &it.device))).await? {
                return Ok(());
            }
            self.state().borrow().failure.clone().map_or(Ok(()), Err)?;
            sleep(GLANCE).await;
        }
    }
}
