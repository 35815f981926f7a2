//! Standing orders to add the person's other devices to this one's groups.
//!
//! An order is carried out once in each group, and also in those that this device enters later: it
//! may itself be waiting for its seats. A device's absence from a group may be a removal, so only the user
//! makes one, but for a device that groups would have seated if it had enrolled sooner.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_protocol::limits::{PERSON_DEVICES, SEATING_GRACE_MS};
use hawser_protocol::wire::{Claim, Reason, Refusal};
use hawser_protocol::{Account, DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use crate::base::intent::IntentId;
use crate::base::retry_timer::RetryTimer;
use crate::context::Context;
use crate::store::Key;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Shares {
    /// The keys of the latest invitations whose devices are to have orders. Their expiry is no
    /// reason to forget them, as this device may have slept while one was used.
    invitations: Vec<Bytes>,
    pub(crate) orders: BTreeMap<DeviceId, Order>,
    #[serde(skip)]
    pub(crate) repeat: RetryTimer,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Order {
    /// By then this device has every seat that it was owed when the order was made.
    until_ms: u64,
    pub(crate) stage: Stage,
    /// The groups that it has been carried out in, each with its addition unless none was needed.
    pub(crate) groups: BTreeMap<GroupId, Option<IntentId>>,
    /// The id of the Claim that has been sent, until it is due again.
    #[serde(skip)]
    claim: Option<u64>,
    /// Whether a Claim has been refused, so that nobody should wait for the next.
    #[serde(skip)]
    is_put_off: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// A device is listed before its key packages arrive, and every addition would fail until then.
    AwaitingPackages,
    /// It is to be carried out in all the groups that this device has now.
    Ready,
    /// It is left for those that this device has yet to enter.
    Standing,
}

impl Shares {
    pub(crate) fn expect(&mut self, invitation: &[u8], cx: &mut Context) {
        self.invitations.insert(0, Bytes::copy_from_slice(invitation));
        self.invitations.truncate(PERSON_DEVICES);
        cx.output.touch(Key::Shares);
    }

    /// Replaces any earlier order for this device.
    pub(crate) fn order(&mut self, device: DeviceId, cx: &mut Context) {
        let seat_by_ms = cx.identity.certificate().grant.seat_by_ms();
        let order = Order {
            until_ms: seat_by_ms.max(cx.log_ms()).saturating_add(SEATING_GRACE_MS),
            stage: Stage::AwaitingPackages,
            groups: BTreeMap::new(),
            claim: None,
            is_put_off: false,
        };
        self.orders.insert(device, order);
        cx.output.touch(Key::Shares);
    }

    /// Makes orders for the devices, from this position on, that are [passed over](Account::is_passed_over).
    /// That falls to the first valid device of the latest invitation, so that it is done only once.
    pub(crate) fn order_for_passed_over(&mut self, list: &Account, from: u64, cx: &mut Context) {
        for device in list.valid_devices().filter(|it| it.position >= from) {
            let grant = &device.certificate.grant;
            let earlier = list.valid_devices().take_while(|it| it.id != device.id);
            let sharer = || earlier.min_by_key(|it| Reverse(it.certificate.grant.serial));
            if grant.serial > 0
                && cx.log_ms() <= grant.seat_by_ms()
                && list.is_passed_over(device)
                && sharer().is_some_and(|it| it.id == cx.id)
            {
                self.order(device.id, cx);
            }
        }
    }

    /// The orders that no intent stands for yet.
    pub(crate) fn unbegun(&self) -> impl Iterator<Item = &Order> {
        self.orders.values().filter(|order| order.stage != Stage::Standing)
    }

    /// Whether nothing is awaited from the relay itself.
    pub(crate) fn is_settled(&self) -> bool {
        self.unbegun().all(|order| order.is_put_off)
    }

    pub(crate) fn rewind(&mut self) {
        self.orders.values_mut().for_each(|order| order.claim = None);
    }

    /// Follows the device list, and asks whether the devices have key packages yet.
    pub(crate) fn advance(&mut self, list: &Account, cx: &mut Context) {
        let used = self.invitations.extract_if(.., |key| list.invited_by(key).is_some());
        for device in Vec::from_iter(used.filter_map(|key| Some(list.invited_by(&key)?.id))) {
            self.order(device, cx);
        }
        if self.repeat.expire(cx.now_ms) {
            self.rewind();
        }
        self.orders.retain(|&device, order| {
            // Release 0.2.0 took orders for other people's devices.
            if order.until_ms < cx.log_ms()
                || list.device(device).is_none_or(|it| it.ended.is_some())
            {
                cx.output.touch(Key::Shares);
                return false;
            }
            if order.stage == Stage::AwaitingPackages && order.claim.is_none() {
                let id = *order.claim.insert(cx.rng.number());
                cx.request(Claim { id, device, ..<_>::default() }, &mut self.repeat);
            }
            true
        });
    }

    pub(crate) fn is_asking(&self, id: u64) -> bool {
        self.orders.values().any(|order| order.claim == Some(id))
    }

    pub(crate) fn handle_claimed(&mut self, id: u64) {
        for order in self.orders.values_mut().filter(|order| order.claim == Some(id)) {
            (order.stage, order.claim) = (Stage::Ready, None);
        }
    }

    pub(crate) fn handle_refusal(&mut self, refusal: &Refusal, cx: &mut Context) {
        if refusal.reason().is_final() && refusal.reason() != Reason::NoKeyPackage {
            // The additions will be refused likewise, and that is how the user is told.
            return self.handle_claimed(refusal.number);
        }
        for order in self.orders.values_mut().filter(|order| order.claim == Some(refusal.number)) {
            order.is_put_off = true;
        }
        cx.put_off(refusal, &mut self.repeat);
    }
}
