//! Carrying out the [orders](crate::account::sibling_additions) to add the person's other devices.

use hawser_protocol::wire::{Policy, Reason};
use hawser_protocol::{DeviceId, GroupId};

use crate::account::sibling_additions::Stage;
use crate::base::error::CommandError;
use crate::base::intent::IntentId;
use crate::device::Device;
use crate::store::Key;

impl Device {
    /// Adds another device of this person's to each of this one's groups, as soon as it has key
    /// packages. That includes the groups in which this one has yet to be seated.
    pub fn share_with(&mut self, other: DeviceId, now_ms: u64) -> Result<(), CommandError> {
        self.check_sibling(other)?;
        self.set_time(now_ms);
        self.account.shares.order(other, &mut self.cx);
        self.hurry();
        Ok(())
    }

    /// Refuses any device but another in this person's [list](Self::device_list). One that has just
    /// enrolled is there once this device has caught up.
    pub fn check_sibling(&self, other: DeviceId) -> Result<(), CommandError> {
        self.check_valid()?;
        match other != self.id() && self.account.list().device(other).is_some() {
            true => Ok(()),
            false => Err(Reason::Invalid.because("that is not another of your devices").into()),
        }
    }

    /// [Shares](Self::share_with) with whichever device uses the [invitation](Self::sponsor) with this key.
    pub fn share_with_invited(&mut self, key: &[u8], now_ms: u64) {
        self.set_time(now_ms);
        self.account.shares.expect(key, &mut self.cx);
        self.settle();
    }

    /// The additions that sharing with a device has queued so far, whether or not they have ended.
    /// `None` while it waits for that device's key packages.
    pub fn shared_with(&self, other: DeviceId) -> Option<Vec<(GroupId, IntentId)>> {
        let Some(order) = self.account.shares.orders.get(&other) else { return Some(Vec::new()) };
        let additions = order.groups.iter().filter_map(|(group, it)| Some((*group, (*it)?)));
        let additions = additions.filter(|(group, _)| !group.is_own_channel());
        (order.stage == Stage::Standing).then(|| additions.collect())
    }

    /// [Makes a group](Self::create_group), and queues the addition of this person's other devices, but
    /// for any whose [announcement](Self::announcements) stands. This is what an app should call.
    pub fn create_shared_group(
        &mut self,
        name: &str,
        policy: Policy,
        now_ms: u64,
    ) -> Result<GroupId, CommandError> {
        let id = self.create_group(name, policy, now_ms)?;
        // An order that is still waiting for key packages covers its device.
        let orders = &self.account.shares.orders;
        let is_left_out = |it: &DeviceId| {
            *it == self.id()
                || self.account.unannounced(self.id()).any(|unknown| unknown.id == *it)
                || orders.get(it).is_some_and(|order| order.stage != Stage::Standing)
        };
        let others = Vec::from_iter(self.heirs().map(|it| it.id).filter(|it| !is_left_out(it)));
        for other in others {
            self.tell(id, |group, cx| _ = group.add_sibling(other, cx));
            self.hurry();
        }
        Ok(id)
    }

    pub(super) fn advance_shares(&mut self) {
        self.account.advance_shares(&mut self.cx);
        self.repeat_by(self.account.shares.repeat.deadline());
        let mut changed = Vec::new();
        for (&other, order) in &mut self.account.shares.orders {
            let is_new = order.stage == Stage::Ready;
            // A group that has just been entered is unsettled until its log has been read.
            let ids = match is_new {
                true => Vec::from_iter(self.groups.keys().copied()),
                false => Vec::from_iter(self.work.unsettled().iter().copied()),
            };
            for id in ids {
                let group = self.groups.get_mut(&id).filter(|_| !order.groups.contains_key(&id));
                let Some(group) = group.filter(|it| it.can_add_sibling()) else { continue };
                let addition = match order.stage {
                    _ if group.view(id, &self.cx).is_staying(other) => None,
                    Stage::AwaitingPackages => continue,
                    Stage::Standing if group.is_founded_by(self.cx.id) => continue,
                    _ => group.add_sibling(other, &mut self.cx.scope(id)),
                };
                order.groups.insert(id, addition);
                changed.push(id);
                self.cx.output.touch(Key::Shares);
            }
            if is_new {
                order.stage = Stage::Standing;
                self.cx.output.touch(Key::Shares);
            }
        }
        changed.into_iter().for_each(|id| self.advance_group(id));
    }
}
