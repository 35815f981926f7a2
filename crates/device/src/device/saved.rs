//! The whole device, to and from the store.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use hawser_mls::SigningKey;
use hawser_protocol::wire::{Enrolment, Federation, Message, Reason};
use hawser_protocol::{GroupId, Identity};

use super::Device;
use crate::base::rng::DeviceRng;
use crate::context::config::Config;
use crate::group::Group;
use crate::store::migration;
use crate::store::{Batch, FORMAT, Key, LoadError, Part, decode, encode};

impl Device {
    /// The device whose batches left these pairs, in any order. It starts offline.
    ///
    /// They may be a backup, whose original went on to use keys that nothing here or in the log
    /// shows. So the device replaces its key in each group before it next encrypts there.
    pub fn load(
        pairs: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>,
        config: Config,
        seed: [u8; 32],
    ) -> Result<Self, LoadError> {
        let mut device = Self::resume(pairs, config, seed)?;
        device.shelf.mark_copied(&mut device.cx);
        for (id, group) in &mut device.groups {
            group.mark_copied(&mut device.cx.scope(*id));
        }
        Ok(device)
    }

    /// Like [`Self::load`] without the new keys, for a driver that has proof, from outside the
    /// store, that no later batch was ever saved.
    pub fn resume(
        pairs: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>,
        config: Config,
        seed: [u8; 32],
    ) -> Result<Self, LoadError> {
        let (values, migrated) = migration::read(pairs)?;
        let (identity, federation) =
            load_identity(values.get(&Key::Identity).ok_or(LoadError::Damaged)?)?;
        let mut device =
            Self::assemble(identity, Arc::new(federation), config, DeviceRng::new(seed));
        let mut groups: BTreeMap<GroupId, Vec<(Part, &[u8])>> = BTreeMap::new();
        let is_upgraded = !migrated.is_empty();
        device.cx.output.stage_migration(migrated);
        for (key, value) in &values {
            match key.clone() {
                Key::Format | Key::Identity | Key::Page(..) => {}
                Key::Shelf => device.shelf.ledger = decode(value)?,
                Key::Leaf(number) => device.shelf.load_leaf(number, value)?,
                Key::Package(number) => device.shelf.load_package(number, value)?,
                Key::Revocation(id) => device.cx.revoked.load(id, value)?,
                Key::SeenList(id) => device.cx.revoked.lists.load(id, value)?,
                Key::Retention => device.cx.retention.presented = decode(value)?,
                Key::RetentionHistory => device.cx.retention.history = decode(value)?,
                Key::Rejection => {
                    let (has_expired, detail): (bool, &str) = decode(value)?;
                    let reason = if has_expired { Reason::Expired } else { Reason::Revoked };
                    device.presence.note_rejection(reason.because(detail));
                }
                Key::Push => device.push.settings = decode(value)?,
                Key::Shares => device.account.shares = decode(value)?,
                Key::Waiting => device.inbox.waiting = decode(value)?,
                Key::Left(_) => return Err(LoadError::Damaged),
                Key::Declines => device.declines = decode(value)?,
                Key::Moved(id) => _ = device.cx.conversations.moves.insert(id, decode(value)?),
                Key::Reinvited(id) => {
                    device.cx.conversations.predecessors.reinvited.insert(id, decode(value)?);
                }
                Key::Sweeps => device.declines.resume_sweeps(decode(value)?),
                Key::DirectPeer(id) => {
                    drop(device.cx.conversations.peers.insert(id, decode(value)?))
                }
                Key::Blocks => device.blocks.load(value)?,
                Key::Account => device.account.load(value)?,
                Key::Group(id, part) => groups.entry(id).or_default().push((part, value)),
                Key::FilePart(group, message, _) => {
                    let (digest, part) = decode(value)?;
                    device.cx.uploads.push(group, message, digest, part, false);
                }
            }
        }
        for (id, parts) in groups {
            let mut group = Box::new(Group::load(&parts, &mut device.cx.scope(id)));
            if is_upgraded {
                group.note_upgrade(&mut device.cx.scope(id));
            }
            if let Some(new) = group.view(id, &device.cx).restart().and_then(|it| it.successor()) {
                device.cx.conversations.predecessors.link(id, new);
            }
            if let Some(old) = group.view(id, &device.cx).origin().and_then(|it| it.settings_of) {
                device.cx.conversations.predecessors.link(old, id);
            }
            // Its adder may have been judged by rosters that were out of date.
            device.inbox.provisional.extend(group.consent.request().map(|_| id));
            device.groups.insert(id, group);
            device.work.stir(id);
        }
        device.load_unstarted();
        Ok(device)
    }

    /// All that has changed since the last batch, unless that one is still being saved. The later
    /// this is called, the more it covers for the same cost.
    pub fn poll_batch(&mut self) -> Option<Batch> {
        let (keys, events) = self.cx.output.begin_batch()?;
        let migrated = self.cx.output.take_migration().into_iter();
        let mut changes = Vec::from_iter(
            migrated.map(|(key, value)| (encode(&key), value.map(|it| it.to_vec()))),
        );
        changes.reserve(keys.len());
        let mut last_group = None;
        for key in keys {
            if let Key::Group(id, _) | Key::Page(id, _) | Key::FilePart(id, ..) = &key
                && self.groups.get(id).is_some_and(|group| group.is_damaged())
            {
                continue;
            }
            changes.push((encode(&key), self.save(&key)));
            if let Key::Group(id, _) = key
                && last_group.replace(id) != Some(id)
                && let Some(group) = self.groups.get_mut(&id)
            {
                changes.extend(
                    group.save_keys().map(|(part, value)| (encode(&Key::Group(id, part)), value)),
                );
            }
        }
        Some(Batch { changes, events })
    }

    /// The last batch is durable.
    pub fn handle_saved(&mut self) {
        if self.cx.output.end_batch() && self.presence.note_saved() {
            self.connection.start();
        }
        self.settle();
    }

    /// The key of a stored value that the device is waiting for.
    /// This yields the same key until it is [answered](Self::handle_read).
    pub fn poll_read(&self) -> Option<Vec<u8>> {
        let wanted = |id: &GroupId| Some(Key::Page(*id, self.groups.get(id)?.wanted_page()?));
        // The page may be in the batch that is being saved.
        let key =
            self.work.unsettled().iter().find_map(wanted).filter(|_| self.cx.output.is_saved());
        key.as_ref().map(encode)
    }

    /// Takes what the store holds under the key that [`Self::poll_read`] gave.
    pub fn handle_read(&mut self, key: &[u8], value: Option<&[u8]>, now_ms: u64) {
        self.set_time(now_ms);
        if let Ok(Key::Page(id, page)) = decode(key) {
            self.tell_with_shelf(id, |group, shelf, cx| {
                group.handle_page(page, value, shelf, cx);
            });
        }
        self.settle();
    }

    fn save(&mut self, key: &Key) -> Option<Vec<u8>> {
        match key {
            Key::Format => Some(encode(&FORMAT)),
            Key::Identity => {
                let identity = &self.cx.identity;
                let seed = identity.key().to_bytes();
                let public =
                    (identity.enrolment().encode_to_vec(), self.federation.encode_to_vec());
                Some(encode(&(&seed[..], identity.grant_secret(), public)))
            }
            Key::Shelf => Some(encode(&self.shelf.ledger)),
            Key::Leaf(number) => self.shelf.save_leaf(*number),
            Key::Package(number) => self.shelf.save_package(*number),
            Key::Revocation(id) => self.cx.revoked.save(*id),
            Key::SeenList(id) => self.cx.revoked.lists.save(*id),
            Key::Retention => Some(encode(&self.cx.retention.presented)),
            Key::RetentionHistory => Some(encode(&self.cx.retention.history)),
            Key::Rejection => {
                self.ending().map(|it| encode(&(it.reason == Reason::Expired, &it.detail)))
            }
            Key::Push => Some(encode(&self.push.settings)),
            Key::Shares => Some(encode(&self.account.shares)),
            Key::Waiting => Some(encode(&self.inbox.waiting)),
            Key::Left(_) => None,
            Key::Declines => Some(encode(&self.declines)),
            Key::Moved(id) => self.cx.conversations.moves.get(id).map(encode),
            Key::Reinvited(id) => self.cx.conversations.predecessors.reinvited.get(id).map(encode),
            Key::Sweeps => Some(encode(&self.declines.sweeps())),
            Key::DirectPeer(id) => self.cx.conversations.peers.get(id).map(encode),
            Key::Blocks => Some(self.blocks.save()),
            Key::Account => Some(self.account.save()),
            Key::Group(id, part) => self.groups.get(id)?.save(part),
            Key::Page(id, page) => self.groups.get_mut(id)?.save_page(*page),
            &Key::FilePart(group, message, index) => {
                Some(encode(&self.cx.uploads.part(group, message, index)?))
            }
        }
    }
}

fn load_identity(value: &[u8]) -> Result<(Identity, Federation), LoadError> {
    let (seed, grant_secret, enrolment, federation): (&[u8], Bytes, &[u8], &[u8]) = decode(value)?;
    let enrolment = Enrolment::decode(enrolment).map_err(|_| LoadError::Damaged)?;
    let key = SigningKey::from_bytes(seed).ok_or(LoadError::Damaged)?;
    let identity =
        Identity::restore(key, enrolment, grant_secret).map_err(|_| LoadError::Damaged)?;
    Ok((identity, Federation::decode(federation).map_err(|_| LoadError::Damaged)?))
}
