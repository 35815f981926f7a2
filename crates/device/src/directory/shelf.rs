//! The device's key packages: their secrets here, and their public halves on the relay.
//!
//! A secret is kept until no honest Welcome can need it. Restocking does not end it, as somebody
//! may have claimed it just before. Nor does opening a Welcome, as any member that has seen the
//! package can make one. That only shows that the package was claimed, and so when the honest
//! Welcome must have been made by. The secret goes once the device has dealt with every seat from
//! before then. One that no Welcome has used goes likewise, once it is as old as the retention period.
//! Failing that, a secret goes once its Welcome would have expired.
//!
//! The private key of its leaf, which opens no Welcome, stays for as long as the package is valid. A
//! member can still add the device by that package, and the others then seal epochs to that leaf.

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_mls::{KeyPackageSecrets, Lifetime, SecretBytes};
use hawser_protocol::Account;
use hawser_protocol::limits::{
    CLAIM_USE_MS, KEY_HISTORY_MS, KEY_PACKAGE_LIFETIME_S, STOCK_PACKAGES, last_batch,
};
use hawser_protocol::rules::{unix_time, valid_until_ms};
use hawser_protocol::wire::{self, Reason, Refusal, Stock};
use serde::{Deserialize, Serialize};

use crate::base::event::Event;
use crate::base::retry_timer::RetryTimer;
use crate::context::Context;
use crate::store::{self, Key, LoadError};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
/// A package is valid from this long before it is made, for claimers whose clock is behind.
const BACKDATE_MS: u64 = 30 * DAY_MS;
/// The relay hands out a one-time package for up to 30 days, and its claimer may then be offline.
const ONE_TIME_MS: u64 = 60 * DAY_MS;
/// The last resort has to outlast the device's longest absence, so it lasts as long as any may.
const LAST_RESORT_MS: u64 = 1000 * KEY_PACKAGE_LIFETIME_S;
/// It is backdated by as little as this, if it then reaches the end of the device's term.
const LEAST_BACKDATE_MS: u64 = 60 * 60 * 1000;
/// Everything is replaced at this age, before the relay stops handing it out.
const RESTOCK_MS: u64 = 20 * DAY_MS;
/// How long after any Welcome the honest one for its package may still be made. Besides the
/// claimer's time, it allows for a relay that finishes an Addition, and for a node that is behind.
const SPENT_MS: u64 = 2 * CLAIM_USE_MS;
/// Hostile claims can force restocking, and a Welcome may be waiting for any secret. So with this
/// many, no more one-time packages are made, and the device is added by its last resort.
const KEPT: usize = 10 * STOCK_PACKAGES;
/// The most leaf keys of erased packages. A delayed message may need any of them, so no more one-time
/// packages are made than will fit. Only a relay that demands last resorts can push out the oldest.
const KEPT_LEAVES: usize = 4 * KEPT;

/// A relay that is merely busy asks for a shorter wait than this.
const LONG_WAIT_MS: u32 = 10_000;

/// What is left of an erased package that is still valid.
struct Leaf {
    public_key: Vec<u8>,
    secret: SecretBytes,
    valid_until_ms: u64,
}

struct Package {
    secrets: KeyPackageSecrets,
    last_resort: bool,
    /// No honest Welcome is made with it after this.
    usable_until_ms: u64,
    /// How far the relays' clock was ahead of the device's when it was made.
    skew_ms: i64,
}

impl Package {
    /// The log's time by the device's own clock, which no relay can have moved since.
    fn own_ms(&self, now_ms: u64) -> u64 {
        now_ms.saturating_add_signed(self.skew_ms)
    }

    /// Whether it is a one-time package whose life a Welcome has cut short. Any other may be used
    /// up to its last moment, by a commit that the device hears of only later.
    fn is_spent(&self) -> bool {
        let ends = self.secrets.key_package().lifetime().map(|lifetime| lifetime.not_after);
        !self.last_resort && ends != Some(unix_time(self.usable_until_ms))
    }

    /// Whether it has been unusable for the retention period, and this much longer.
    fn is_old(&self, extra_ms: u64, cx: &Context) -> bool {
        let now_ms = cx.log_ms().min(self.own_ms(cx.now_ms));
        self.usable_until_ms.saturating_add(extra_ms) < cx.longest_retention().horizon_ms(now_ms)
    }
}

/// What is saved besides the packages.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    /// The newest batch that was sent.
    batch: u64,
    /// When the last resort on the relay was made.
    renewed_ms: u64,
    packages_made: u64,
    /// Another copy of the device may have the packages up to this one.
    copied_through: u64,
    /// A Welcome from before this time may be for a package that has been erased for its age.
    pub(crate) expired_ms: u64,
}

/// What is to be said against a leaf key.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct KeyOrigin {
    /// It is a last resort's, or has been used before as if it were.
    pub(crate) last_resort: bool,
    /// Another copy of the device may have it.
    pub(crate) copied: bool,
}

#[derive(Default)]
pub(crate) struct Shelf {
    pub(crate) ledger: Ledger,
    packages: BTreeMap<u64, Package>,
    leaves: BTreeMap<u64, Leaf>,
    /// What the relay has, as far as is known.
    stocked: wire::Shelf,
    /// The Stock that is on its way, and whether it has been sent on this connection.
    stock: Option<(Box<Stock>, bool)>,
    /// The relay may have one-time packages that it must stop handing out.
    is_stale: bool,
    /// The relay has refused a Stock for good, so there is no other until the next connection.
    refused: bool,
    /// The relay has said that it will not take the Stock soon.
    is_put_off: bool,
    /// The end of the device's term.
    valid_until_ms: u64,
    pub(crate) repeat: RetryTimer,
}

impl Shelf {
    /// Whether a Stock is on its way. One that waits for room or for its owner's quota is not.
    pub(crate) fn is_stocking(&self) -> bool {
        self.stock.is_some() && !self.is_put_off
    }

    pub(crate) fn handle_shelf(&mut self, shelf: wire::Shelf, cx: &mut Context) {
        if shelf.batch > self.ledger.batch.max(last_batch(cx.now_ms)) {
            return;
        }
        if let Some((stock, _)) = self.stock.take_if(|(stock, _)| stock.batch <= shelf.batch) {
            self.repeat.reset();
            self.is_put_off = false;
            if !stock.last_resort.is_empty() {
                self.ledger.renewed_ms = cx.log_ms();
                cx.output.touch(Key::Shelf);
                self.retire_last_resorts(cx);
            }
            cx.output.event(Event::Stocked);
        }
        self.stocked = shelf;
        if self.stock.is_none() && self.is_offering_spent() {
            self.write_off();
        }
    }

    /// Whether the relay would hand out a package again, as after a restore that has lost its claim.
    /// It hands them out in order, so those that it has are the last that were made.
    fn is_offering_spent(&self) -> bool {
        let numbers = (1..=self.ledger.packages_made).rev().map(|it| self.packages.get(&it));
        let one_time = numbers.filter(|it| !it.is_some_and(|it| it.last_resort));
        self.stocked.batch == self.ledger.batch
            && one_time
                .take(self.stocked.one_time as usize)
                .any(|it| it.is_none_or(Package::is_spent))
    }

    pub(crate) fn handle_refusal(&mut self, refusal: &Refusal, cx: &mut Context) {
        self.is_put_off = refusal.reason() == Reason::Full || refusal.retry_after_ms > LONG_WAIT_MS;
        if refusal.reason().is_final() {
            (self.stock, self.refused) = (None, true);
            self.repeat.reset();
        } else {
            cx.put_off(refusal, &mut self.repeat);
        }
    }

    pub(crate) fn rewind(&mut self) {
        self.refused = false;
        self.stock.iter_mut().for_each(|(_, sent)| *sent = false);
    }

    /// Restocks if the relay is running low, or if the device would outlast its last resort.
    pub(crate) fn advance(&mut self, list: &Account, cx: &mut Context) {
        self.valid_until_ms = list.device(cx.id).map_or(0, |it| it.valid_until_ms);
        let Some(wanted) = cx.config.key_packages.filter(|_| !self.refused) else { return };
        if self.stock.is_none() {
            let wanted = wanted.min(STOCK_PACKAGES as u32);
            let packages = self.packages.len() + wanted as usize;
            let is_full =
                packages > KEPT || packages + self.leaves.len() > KEPT_LEAVES - STOCK_PACKAGES;
            let wanted = if is_full { 0 } else { wanted };
            // A batch that this device never sent means a restored backup, which lacks its secrets.
            // An earlier one means a lost Stock, and may hold packages whose secrets are about to go.
            let renew = !self.stocked.last_resort
                || self.stocked.batch != self.ledger.batch
                || self.is_outlasted(cx)
                || cx.log_ms().abs_diff(self.ledger.renewed_ms)
                    > RESTOCK_MS.min(cx.identity.certificate().grant.term_ms / 2);
            if renew || self.is_stale || self.stocked.one_time < wanted.div_ceil(2) {
                self.stock = Some((Box::new(self.make_stock(wanted, renew, cx)), false));
            }
        }
        if let Some((stock, sent @ false)) = &mut self.stock {
            *sent = true;
            cx.request(Stock::clone(stock), &mut self.repeat);
        }
    }

    /// Whether the device has begun a new term since it made its last resort.
    fn is_outlasted(&self, cx: &Context) -> bool {
        let began_ms = self.valid_until_ms.saturating_sub(cx.identity.certificate().grant.term_ms);
        (self.ledger.renewed_ms.saturating_add(LEAST_BACKDATE_MS)
            ..cx.log_ms().saturating_add(LEAST_BACKDATE_MS))
            .contains(&began_ms)
    }

    /// The secrets of every package that a Welcome could be for, the newest first.
    pub(crate) fn secrets(&self) -> impl Iterator<Item = (u64, &KeyPackageSecrets)> {
        self.packages.iter().rev().map(|(number, package)| (*number, &package.secrets))
    }

    /// The private key of a leaf of one of the device's packages.
    pub(crate) fn leaf_secret(&self, key: &[u8]) -> Option<SecretBytes> {
        let has_key = |it: &&KeyPackageSecrets| it.key_package().leaf_node.encryption_key() == key;
        let whole = self.packages.values().map(|package| &package.secrets).find(has_key);
        let left = || self.leaves.values().find(|leaf| leaf.public_key == key);
        whole.map(KeyPackageSecrets::leaf_secret).or_else(|| Some(left()?.secret.clone()))
    }

    /// A group has been joined with this package, by a Welcome of this time.
    pub(crate) fn spend(&mut self, number: u64, time_ms: u64, cx: &mut Context) -> KeyOrigin {
        let copied = number <= self.ledger.copied_through;
        // The relay hands packages out in order, so these are the ones that it may still have.
        let one_time = self.packages.iter().rev().filter(|(_, package)| !package.last_resort);
        let mut shelved = one_time.take((self.stocked.one_time as usize).saturating_sub(1));
        let is_shelved = shelved.any(|(shelved, _)| *shelved == number);
        let Some(package) = self.packages.get_mut(&number).filter(|it| !it.last_resort) else {
            self.write_off();
            return KeyOrigin { last_resort: true, copied };
        };
        let is_reused = package.is_spent();
        self.stocked.one_time = self.stocked.one_time.saturating_sub(u32::from(!is_reused));
        let time_ms = if is_shelved { time_ms.max(cx.log_ms()) } else { time_ms };
        package.usable_until_ms = package.usable_until_ms.min(time_ms.saturating_add(SPENT_MS));
        cx.output.touch(Key::Package(number));
        if is_shelved {
            // A reseat may have shown it unclaimed. It can be claimed until the next Stock is in.
            self.write_off();
        }
        KeyOrigin { last_resort: is_reused, copied }
    }

    /// A reseat has used this package. It was not claimed for that, so it is kept like a last resort.
    pub(crate) fn lend(&mut self, number: u64) -> KeyOrigin {
        self.write_off();
        KeyOrigin { last_resort: true, copied: number <= self.ledger.copied_through }
    }

    /// Has the next Stock replace the relay's one-time packages, even if there is no room for new ones.
    fn write_off(&mut self) {
        self.is_stale |= std::mem::take(&mut self.stocked.one_time) > 0;
    }

    /// The earliest time for which [`Self::erase_spent`] would erase something.
    pub(crate) fn first_spent_ms(&self, cx: &Context) -> Option<u64> {
        let spent = self.packages.values().filter(|it| it.is_spent() || it.is_old(0, cx));
        let lag_ms = |package: &Package| cx.log_ms().saturating_sub(package.own_ms(cx.now_ms));
        spent.map(|package| package.usable_until_ms.saturating_add(lag_ms(package))).min()
    }

    /// The device has entered or declined every seat that it was given before this time. A last
    /// resort stays, as a reseat's Welcome comes with no seat.
    pub(crate) fn erase_spent(&mut self, time_ms: u64, cx: &mut Context) {
        let now_ms = cx.now_ms;
        let is_due = |it: &Package| it.usable_until_ms <= time_ms.min(it.own_ms(now_ms));
        self.erase(|package, _| is_due(package) && package.is_spent(), cx);
        self.erase_old(0, cx);
    }

    fn erase_old(&mut self, extra_ms: u64, cx: &mut Context) {
        let old = self.packages.values().filter(|it| it.is_old(extra_ms, cx));
        if let Some(ended_ms) = old.map(|it| it.usable_until_ms + 1).max() {
            self.ledger.expired_ms = self.ledger.expired_ms.max(ended_ms);
            cx.output.touch(Key::Shelf);
        }
        self.erase(|package, cx| package.is_old(extra_ms, cx), cx);
    }

    pub(crate) fn mark_copied(&mut self, cx: &mut Context) {
        self.ledger.copied_through = self.ledger.packages_made;
        cx.output.touch(Key::Shelf);
    }

    /// All but the newest are no longer handed out, so they are kept only as a one-time package is.
    fn retire_last_resorts(&mut self, cx: &mut Context) {
        let last_resorts =
            self.packages.iter_mut().rev().filter(|(_, package)| package.last_resort);
        for (number, package) in last_resorts.skip(1) {
            let until_ms = cx.log_ms().max(package.own_ms(cx.now_ms)).saturating_add(ONE_TIME_MS);
            if package.usable_until_ms > until_ms {
                package.usable_until_ms = until_ms;
                cx.output.touch(Key::Package(*number));
            }
        }
    }

    fn make_stock(&mut self, one_time: u32, renew: bool, cx: &mut Context) -> Stock {
        self.erase_old(KEY_HISTORY_MS, cx);
        self.is_stale = false;
        // A node that is behind shows an old batch, and the relay ignores a number that it has had.
        // It has had none that is too high by its clock, though this device's may have let one in.
        let numbers = [self.stocked.batch, self.ledger.batch].into_iter();
        self.ledger.batch =
            numbers.filter(|it| *it < last_batch(cx.log_ms())).max().unwrap_or(0) + 1;
        if renew {
            // Until the relay confirms, its last resort is not to be relied on.
            self.ledger.renewed_ms = 0;
        }
        cx.output.touch(Key::Shelf);
        Stock {
            batch: self.ledger.batch,
            one_time: (0..one_time).map(|_| self.make_package(false, cx)).collect(),
            last_resort: if renew { self.make_package(true, cx) } else { Bytes::new() },
        }
    }

    fn erase(&mut self, is_over: impl Fn(&Package, &Context) -> bool, cx: &mut Context) {
        let over = Vec::from_iter(self.packages.extract_if(.., |_, it| is_over(it, cx)));
        for (number, Package { secrets, .. }) in over {
            let node = &secrets.key_package().leaf_node;
            let (public_key, valid_until_ms) = (node.encryption_key().into(), valid_until_ms(node));
            self.leaves
                .insert(number, Leaf { public_key, secret: secrets.leaf_secret(), valid_until_ms });
            cx.output.touch(Key::Package(number));
            cx.output.touch(Key::Leaf(number));
        }
        let horizon_ms = cx.longest_retention().horizon_ms(cx.log_ms().min(cx.now_ms));
        let mut surplus = self.leaves.len().saturating_sub(KEPT_LEAVES);
        let is_over = |_: &u64, leaf: &mut Leaf| {
            let is_surplus = surplus > 0;
            surplus = surplus.saturating_sub(1);
            is_surplus || leaf.valid_until_ms < horizon_ms
        };
        self.leaves
            .extract_if(.., is_over)
            .for_each(|(number, _)| cx.output.touch(Key::Leaf(number)));
    }

    fn make_package(&mut self, last_resort: bool, cx: &mut Context) -> Bytes {
        let from_ms = cx.log_ms().saturating_sub(BACKDATE_MS);
        let (from_ms, until_ms) = if last_resort {
            let latest_ms = cx.log_ms().saturating_sub(LEAST_BACKDATE_MS);
            let from_ms =
                self.valid_until_ms.saturating_sub(LAST_RESORT_MS).clamp(from_ms, latest_ms);
            (from_ms, from_ms + LAST_RESORT_MS)
        } else {
            (from_ms, cx.log_ms() + ONE_TIME_MS)
        };
        let lifetime = Lifetime { not_before: unix_time(from_ms), not_after: unix_time(until_ms) };
        let secrets =
            KeyPackageSecrets::generate_anchored(&cx.identity.mls(), lifetime, cx.rng.rng());
        let public = secrets.key_package().to_bytes().into();
        self.ledger.packages_made += 1;
        let package =
            Package { secrets, last_resort, usable_until_ms: until_ms, skew_ms: cx.skew.ms() };
        self.packages.insert(self.ledger.packages_made, package);
        cx.output.touch(Key::Package(self.ledger.packages_made));
        public
    }

    pub(crate) fn save_package(&self, number: u64) -> Option<Vec<u8>> {
        let Package { secrets, last_resort, usable_until_ms, skew_ms } =
            self.packages.get(&number)?;
        Some(store::encode(&(last_resort, usable_until_ms, skew_ms, &secrets.to_bytes()[..])))
    }

    pub(crate) fn save_leaf(&self, number: u64) -> Option<Vec<u8>> {
        let Leaf { public_key, secret, valid_until_ms } = self.leaves.get(&number)?;
        Some(store::encode(&(public_key, &secret[..], valid_until_ms)))
    }

    pub(crate) fn load_leaf(&mut self, number: u64, bytes: &[u8]) -> Result<(), LoadError> {
        let (public_key, secret, valid_until_ms): (_, Vec<u8>, _) = store::decode(bytes)?;
        self.leaves.insert(number, Leaf { public_key, secret: secret.into(), valid_until_ms });
        Ok(())
    }

    pub(crate) fn load_package(&mut self, number: u64, bytes: &[u8]) -> Result<(), LoadError> {
        let (last_resort, usable_until_ms, skew_ms, secrets): (_, _, _, &[u8]) =
            store::decode(bytes)?;
        let secrets = KeyPackageSecrets::from_bytes(secrets)?;
        self.packages.insert(number, Package { secrets, last_resort, usable_until_ms, skew_ms });
        Ok(())
    }
}
