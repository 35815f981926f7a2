//! History for a new device: from a sibling or from a backup. And a conversation as text.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hawser_chat::backup::{Backup, Restore};
use hawser_chat::earlier::{Imported, Title};
use hawser_chat::siblings::{Debt, Exchange, Siblings};
use hawser_chat::transcript::Transcript;
use hawser_device::{CommandError, Device};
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

    /// See [`Siblings::debt`].
    pub async fn debt(&self, to: Option<DeviceId>) -> Result<Option<Debt>, Error> {
        self.handle.command(move |it, _| Ok(it.siblings.debt(&it.device, to))).await
    }

    /// See [`Siblings::debtors`].
    pub async fn debtors(&self) -> Result<Vec<DeviceId>, Error> {
        self.handle.command(|session, _| Ok(session.siblings.debtors().collect())).await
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

    /// See [`Siblings::has_used_name`]. [Hear the siblings](Self::hear_siblings) first.
    pub async fn has_used_name(&self, name: &str) -> Result<bool, Error> {
        let name = name.to_owned();
        self.handle.command(move |session, _| Ok(session.siblings.has_used_name(&name))).await
    }

    /// See [`Siblings::note_used_name`].
    pub async fn note_used_names(&self, names: Vec<String>) -> Result<(), Error> {
        let noting = self.handle.command(move |session, _| {
            names.iter().for_each(|it| session.siblings.note_used_name(it));
            Ok(())
        });
        noting.await
    }

    /// See [`Siblings::seatless`].
    pub async fn seatless(&self) -> Result<BTreeMap<GroupId, Title>, Error> {
        self.handle.command(|session, _| Ok(session.siblings.seatless(&session.device))).await
    }

    /// A [backup](hawser_chat::backup) of the history, and how many messages it holds.
    pub async fn back_up(&self, passphrase: &str) -> Result<(Vec<u8>, usize), Error> {
        let mut file = Vec::new();
        let write = |bytes: &[u8]| {
            file.extend(bytes);
            Ok::<_, Error>(())
        };
        self.back_up_to(passphrase, write).await.map(|messages| (file, messages))
    }

    /// The same, but it gives `write` the file piece by piece, and holds none of it.
    pub async fn back_up_to<E: From<Error>>(
        &self,
        passphrase: &str,
        mut write: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<usize, E> {
        let words = Zeroizing::new(passphrase.to_owned());
        let beginning = self.handle.command(move |session, _| {
            Ok(Backup::new(&session.device, &session.siblings, &words, random())?)
        });
        let (mut backup, mut messages) = (beginning.await?, None);
        loop {
            write(&backup.take_output())?;
            if let Some(messages) = messages {
                return Ok(messages);
            }
            let step = self.handle.command(move |session, store| {
                if let Some(file) =
                    backup.poll_copy().map(|it| store.whole_copy(it)).transpose()?.flatten()
                {
                    backup.handle_copy(&file);
                }
                let store = &mut EarlierStore::new(store, session.device.person());
                Ok((backup.advance(&session.device, &session.siblings, store)?, backup))
            });
            (messages, backup) = step.await?;
        }
    }

    /// Takes in the messages of a backup that the device lacks. [Catch up](Self::catch_up) first. It can be
    /// repeated, and a file that is not whole changes nothing.
    pub async fn restore(&self, file: Vec<u8>, passphrase: &str) -> Result<Imported, Error> {
        let read = |it: Range<u64>| Ok(file[it.start as usize..it.end as usize].to_vec());
        self.restore_from(file.len() as u64, passphrase, read).await
    }

    /// The same for a file of this length, of which it asks `read` for a piece at a time.
    pub async fn restore_from<E: From<Error>>(
        &self,
        file_bytes: u64,
        passphrase: &str,
        mut read: impl FnMut(Range<u64>) -> Result<Vec<u8>, E>,
    ) -> Result<Imported, E> {
        let words = Zeroizing::new(passphrase.to_owned());
        let beginning = self.handle.command(move |session, _| {
            Ok(Restore::new(&session.device, &session.siblings, file_bytes, &words)?)
        });
        let mut restore = beginning.await?;
        loop {
            let bytes = restore.poll_read().map(&mut read).transpose()?;
            let step = self.handle.command(move |session, store| {
                bytes.map_or(Ok(()), |it| restore.handle_read(&it))?;
                let (earlier, now_ms) =
                    (&mut EarlierStore::new(store, session.device.person()), session.now_ms());
                let imported =
                    restore.advance(&session.device, &mut session.siblings, earlier, now_ms)?;
                restore
                    .take_copy()
                    .map(|(at, file)| store.keep_whole_copy(at, &file))
                    .transpose()?;
                Ok((imported, restore))
            });
            match step.await? {
                (Some(imported), _) => return Ok(imported),
                (None, rest) => restore = rest,
            }
        }
    }

    /// A group's messages as [text](hawser_chat::transcript), and how many there are.
    pub async fn transcript(&self, group: GroupId) -> Result<(String, usize), Error> {
        let beginning = self.handle.command(move |session, _| {
            let group = session.device.moved_to(group);
            let transcript = Transcript::new(&session.device, &session.siblings, group);
            Ok(transcript.ok_or(CommandError::UnknownGroup)?)
        });
        let mut transcript = beginning.await?;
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
