//! The promises, checked against what the phones saved.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hawser_device::{GroupEvent, Status};
use hawser_protocol::wire::request::Kind;
use hawser_protocol::{DeviceId, GroupId};

use super::World;
use super::phone::Phone;

impl World {
    /// Brings everyone up to date, and checks that nothing was lost, repeated, reordered,
    /// forked or left pending, and that nobody had to rejoin or cried wolf.
    pub(crate) fn verify(&mut self, group: GroupId) {
        (0..self.phones.len()).for_each(|phone| self.go_online(phone));
        self.settle();
        self.verify_agreement(group);
        let saved: Vec<_> = self.phones.iter().map(|phone| saved_messages(phone, group)).collect();
        for (index, reader) in self.phones.iter().enumerate() {
            let (mut epochs, mut heard) = (BTreeSet::new(), BTreeMap::<DeviceId, Vec<_>>::new());
            for event in reader.events(group) {
                match event {
                    GroupEvent::Entered(entered) => assert!(epochs.insert(entered.epoch)),
                    GroupEvent::Received(m) => {
                        heard.entry(m.sender).or_default().push((m.epoch, m.payload.clone()))
                    }
                    GroupEvent::Alarm { .. }
                    | GroupEvent::Gap { .. }
                    | GroupEvent::Undecryptable { .. } => {
                        panic!("phone {index}: {event:?}")
                    }
                    _ => {}
                }
            }
            for (sender, saved) in saved.iter().enumerate().filter(|(sender, _)| *sender != index) {
                let owed: Vec<_> =
                    saved.iter().filter(|(epoch, _)| epochs.contains(epoch)).cloned().collect();
                assert_eq!(
                    heard.remove(&self.id(sender)).unwrap_or_default(),
                    owed,
                    "{sender} to {index}"
                );
            }
            assert!(heard.is_empty());
        }
    }

    /// One commit and one secret for each epoch, and every member at the last.
    pub(crate) fn verify_agreement(&self, group: GroupId) {
        let mut epochs = BTreeMap::new();
        for event in self.phones.iter().flat_map(|phone| phone.events(group)) {
            if let GroupEvent::Entered(entered) = event {
                let seen = (entered.commit, entered.agreement);
                assert_eq!(*epochs.entry(entered.epoch).or_insert(seen), seen);
            }
        }
        let views = self.phones.iter().filter_map(|phone| phone.device.group(group));
        let members: Vec<_> = views.filter(|view| view.status() != Status::Removed).collect();
        for view in &members {
            assert_eq!(view.agreement(), epochs.values().last().map(|(_, agreement)| *agreement));
            assert_eq!(view.member_count(), members.len());
        }
    }

    /// Keeps the witness's keys as they are at the start of each epoch.
    pub(super) fn witness(&mut self, phone: usize) {
        for view in self.phones[phone].device.groups().filter(|_| phone == self.witness) {
            if let Some((epoch, keys)) = view.epoch().zip(view.keys()) {
                self.fresh_keys.entry(epoch).or_insert_with(|| keys.clone());
            }
        }
    }

    /// The witness's keys as they were at the start of its latest epoch.
    pub(crate) fn first_keys(&self) -> hawser_mls::Group {
        self.fresh_keys.values().last().unwrap().clone()
    }

    /// Whether two different ciphertexts that left this phone were made with one key. Opening a
    /// message wipes its key, so the second would not open.
    pub(crate) fn reused_a_key(&self, phone: usize) -> bool {
        let (mut keys, mut seen) = (self.fresh_keys.clone(), BTreeSet::new());
        self.requests.iter().filter(|(sender, _)| *sender == phone).any(|(_, request)| {
            let Some(Kind::Post(post)) = &request.kind else { return false };
            let keys = keys.get_mut(&post.header().unwrap().epoch).expect("the witness was there");
            seen.insert(&post.ciphertext) && keys.decrypt(&post.ciphertext).is_err()
        })
    }
}

/// The epoch and payload of each saved message, having checked that every command ended once,
/// and the messages in order.
fn saved_messages(phone: &Phone, group: GroupId) -> Vec<(u64, Bytes)> {
    let commands = || phone.commands.iter().filter(|(id, _)| *id == group).map(|(_, c)| c.clone());
    let payloads: Vec<Bytes> = commands().flatten().collect();
    let (mut saved, mut messages, mut intents) = (Vec::new(), Vec::new(), Vec::new());
    for event in phone.events(group) {
        match *event {
            GroupEvent::Saved { id, epoch, .. } => {
                saved.push((epoch.unwrap(), payloads[id as usize - 1].clone()));
                messages.push(id);
            }
            GroupEvent::Failed { id, .. } => messages.push(id),
            GroupEvent::Ended { intent, .. } => intents.push(intent),
            _ => {}
        }
    }
    intents.sort_unstable();
    assert_eq!(messages, Vec::from_iter(1..=payloads.len() as u64));
    assert_eq!(intents, Vec::from_iter(1..=(commands().count() - payloads.len()) as u64));
    saved
}
