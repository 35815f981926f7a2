//! The two rules of earlier history, while linked phones also leave groups, share again, restore old
//! backups and run into storage limits.
//!
//! - After a transfer, each lasting message that the giver shows is shown once by the taker, or counted.
//! - Once a person's linked phones are quiet, none shows words whose deletion any of them has read.

use hawser_device::Via;
use hawser_protocol::traits::{Aspect, Target};

use super::app::PASSPHRASE;
use super::*;

const LIMIT_BYTES: u64 = 300_000;

/// A file, whose person's it is, and the group and record of each message with words in it.
struct Backup {
    file: Vec<u8>,
    person: String,
    messages: BTreeSet<(GroupId, u64)>,
}

impl Scene {
    /// The lasting messages that a phone shows.
    fn lasting(&self, phone: usize) -> BTreeMap<(GroupId, u64), Line> {
        let mut all = BTreeMap::new();
        for &group in &self.groups {
            let (items, fleeting) =
                (self.apps[phone].borrow_mut().items(group), self.fleeting_records(group));
            let said = items.iter().filter_map(Item::said).filter(|it| it.expires_ms.is_none());
            // What is left of a disappearing message that was deleted may or may not travel.
            for line in said.filter_map(line).filter(|it| !fleeting.contains(&it.0)) {
                assert!(all.insert((group, line.0), line).is_none(), "a message is doubled");
            }
        }
        all
    }

    fn back_up(&mut self, phone: usize) -> Backup {
        let device = &self.world.phones[phone].device;
        let (file, count) = self.apps[phone].borrow_mut().back_up(device, [phone as u8; 32]);
        let queued = self.groups.iter().filter_map(|it| device.group(*it));
        let queued = queued
            .flat_map(|it| it.pending().filter_map(move |at| Some((it.id(), deleted_by(at.1)?))));
        let (queued, mut messages) = (BTreeSet::from_iter(queued), self.lasting(phone));
        messages.retain(|key, it| !it.2.is_deleted() && !queued.contains(key));
        assert_eq!(count, messages.len(), "the messages in phone {phone}'s backup");
        Backup { file, person: device.person().into(), messages: messages.into_keys().collect() }
    }

    fn restore(&mut self, phone: usize, backup: &Backup, seed: u64) {
        let before = self.lasting(phone);
        let imported = self.world.with_device(phone, |it, now_ms| {
            let mut app = self.apps[phone].borrow_mut();
            app.restore(&it.device, &backup.file, PASSPHRASE, now_ms).unwrap()
        });
        let after = self.lasting(phone);
        let is_missing = |it: &&(GroupId, u64)| !after.contains_key(it) && !before.contains_key(it);
        let missing = Vec::from_iter(backup.messages.iter().filter(is_missing));
        let is_limited = self.apps[phone].borrow().limit_bytes.is_some();
        let deleted = self.deletions(&backup.person);
        let missing = missing.iter().filter(|it| !(is_limited && deleted.contains(it))).count();
        assert!(
            missing <= imported.left_out,
            "seed {seed}, phone {phone}: {missing} are uncounted"
        );
    }

    fn phones_of(&self, person: &str) -> Vec<usize> {
        (0..self.apps.len()).filter(|it| self.world.phones[*it].device.person() == person).collect()
    }

    /// The deletions that a person's phones have read. Everybody here deletes only what she may.
    fn deletions(&self, person: &str) -> BTreeSet<(GroupId, u64)> {
        let mut all = BTreeSet::new();
        for (phone, &group) in self
            .phones_of(person)
            .into_iter()
            .flat_map(|it| self.groups.iter().map(move |group| (it, group)))
        {
            let read =
                self.world.phones[phone].diary.seen_in(group).filter_map(|(_, it)| match it {
                    GroupEvent::Received(it) => deleted_by(&it.payload),
                    _ => None,
                });
            let shown =
                self.lines(phone, group, u64::MAX).into_iter().filter(|it| it.2.is_deleted());
            all.extend(read.chain(shown.map(|it| it.0)).map(|record| (group, record)));
        }
        all
    }

    fn share(&mut self, giver: usize, taker: usize) {
        let to = self.world.phones[taker].device.id();
        self.world.with_device(giver, |it, now_ms| {
            it.device.share_with(to, now_ms).unwrap();
            self.apps[giver].borrow_mut().siblings.give_history(&it.device, to, now_ms);
        });
    }

    /// What each of a person's phones has read and shows of these messages, for a failure's report.
    fn trace<'a>(&self, phone: usize, keys: impl Iterator<Item = &'a (GroupId, u64)>) -> String {
        let mut lines = Vec::new();
        for &(group, record) in keys {
            for phone in self.phones_of(self.world.phones[phone].device.person()) {
                let read =
                    self.world.phones[phone].diary.seen_in(group).filter_map(|(_, it)| match it {
                        GroupEvent::Received(it) => {
                            let target = Target::of(&it.payload);
                            let aspect = target.map(|it| it.aspect);
                            (target.map_or(it.record, |it| it.record) == record)
                                .then(|| format!("{} {aspect:?} in epoch {}", it.record, it.epoch))
                        }
                        GroupEvent::Entered(it) if !matches!(it.via, Via::Commit(_)) => {
                            Some(format!("seat {} at {}", it.epoch, it.record))
                        }
                        GroupEvent::Removed { epoch, .. } => Some(format!("out of {epoch}")),
                        _ => None,
                    });
                let shown = self.lasting(phone).remove(&(group, record));
                let shown = shown.map(|it| format!("{:.24} {:?}", format!("{:?}", it.2), it.3));
                lines.push(format!(
                    "\n{record} on {phone}: {shown:?} after {:?}",
                    Vec::from_iter(read)
                ));
            }
        }
        lines.concat()
    }

    fn calm(&mut self) {
        mend_relays(&mut self.world);
        for phone in 0..self.apps.len() {
            self.world.phones[phone].dies_in = None;
            self.world.set_online(phone, true);
        }
        self.pass(70_000);
    }
}

fn deleted_by(payload: &[u8]) -> Option<u64> {
    Target::of(payload).filter(|it| it.aspect == Aspect::Whole).map(|it| it.record)
}

fn carry_under_faults(seed: u64) {
    let (mut scene, mut backups) = (Scene::new(seed), Vec::new());
    for step in 0..60 {
        scene.talk(step);
        scene.pass(100);
    }
    for sponsor in [0, 1, 1] {
        backups.push(scene.back_up(sponsor));
        scene.link(sponsor, true);
        scene.pass(5000);
    }
    let pairs = Vec::from_iter(scene.givers.iter().flat_map(|(a, b)| [(*a, *b), (*b, *a)]));
    let limited = scene.world.dice.of([0, 4, 6]);
    scene.apps[limited].borrow_mut().limit_bytes = Some(LIMIT_BYTES);
    for step in 60..260 {
        let dice = &mut scene.world.dice;
        let (phone, other) = dice.pick(pairs.iter().copied()).unwrap();
        let group = dice.pick(scene.groups.iter().copied()).unwrap();
        match dice.between(0, 39) {
            0 | 1 if phone >= PEOPLE => scene.world.with_device(phone, |it, now_ms| {
                _ = it.device.request_change(group, Intent::Leave, now_ms);
            }),
            2 => scene.share(phone, other),
            3 => backups.push(scene.back_up(phone)),
            4 => {
                let person = scene.world.phones[phone].device.person();
                let backup = dice.pick(backups.iter().filter(|it| it.person == person)).unwrap();
                scene.restore(phone, backup, seed);
            }
            _ => {}
        }
        scene.talk(step);
        scene.strike();
        scene.pass(200);
    }
    scene.calm();
    for &(phone, _) in &pairs {
        let deleted = scene.deletions(scene.world.phones[phone].device.person());
        assert!(deleted.len() >= 5, "seed {seed}: too little was deleted");
        let mut shown = scene.lasting(phone);
        shown.retain(|key, it| !it.2.is_deleted() && deleted.contains(key));
        assert!(
            shown.is_empty(),
            "seed {seed}, phone {phone}: {}",
            scene.trace(phone, shown.keys())
        );
    }

    scene.apps[limited].borrow_mut().limit_bytes = None;
    scene.apps[limited].borrow_mut().siblings.dismiss_loss();
    // A taker may know of a later edit than its giver, so only a second round makes all read alike.
    for must_agree in [false, true] {
        let given = Vec::from_iter(pairs.iter().map(|it| scene.lasting(it.0)));
        pairs.iter().for_each(|&(giver, taker)| scene.share(giver, taker));
        scene.calm();
        for (&(giver, taker), mut due) in pairs.iter().zip(given) {
            let (place, shown) = (format!("seed {seed}, {giver} to {taker}"), scene.lasting(taker));
            let (device, now_given) = (&scene.world.phones[taker].device, scene.lasting(giver));
            let Exchange { sending, receiving, lost } =
                scene.apps[taker].borrow().siblings.exchange(device);
            assert!(!sending && !receiving, "{place}: it is not over");
            due.retain(|key, line| match shown.get(key) {
                Some(_) => must_agree && now_given.get(key) != shown.get(key),
                // If the limit took an edit that the giver never had, the taker tells of a loss instead.
                None => {
                    !(taker == limited
                        && lost
                        && scene.edited.contains(key)
                        && !line.2.is_deleted())
                }
            });
            assert!(due.is_empty(), "{place}: {}", scene.trace(taker, due.keys()));
        }
    }
}

#[test]
fn phones_take_all_that_they_lack_and_keep_nothing_that_a_sibling_knows_to_be_deleted() {
    for_each_seed("0..6", carry_under_faults);
}
