//! The identities that an attacker holds. All that this crate knows about accounts is here.

use hawser_mls::SigningKey;
use hawser_mls::rand_core::CryptoRng;
use hawser_protocol::wire::{Federation, Invitation, ListHead, Policy, Who};
use hawser_protocol::{DeviceId, Identity};

/// How many certificates an attacker keeps that it never enrols.
const UNENROLLED: usize = 4;

/// The keys and certificates of one attacker, which may be several people in collusion.
#[derive(Default)]
pub struct Keyring {
    /// The devices that connect.
    pub(crate) devices: Vec<Identity>,
    /// Linked devices that never connect.
    pub(crate) unenrolled: Vec<Identity>,
}

impl Keyring {
    /// Takes up a person's invitation, and links more until that person has this many devices.
    pub fn enrol(&mut self, invitation: &Invitation, devices: usize, rng: &mut impl CryptoRng) {
        let first = take_up(invitation, rng);
        self.devices.push(first.clone());
        while self.unenrolled.len() < UNENROLLED {
            let unenrolled = take_up(&sponsor(&first, rng), rng);
            self.unenrolled.push(unenrolled);
        }
        for _ in 1..devices {
            let device = take_up(&sponsor(&first, rng), rng);
            self.devices.push(device);
        }
    }

    /// The identities of the devices that connect.
    pub fn devices(&self) -> &[Identity] {
        &self.devices
    }

    /// Their ids.
    pub fn device_ids(&self) -> Vec<DeviceId> {
        self.devices.iter().map(Identity::device).collect()
    }

    pub(crate) fn find(&self, device: DeviceId) -> Option<&Identity> {
        self.devices.iter().chain(&self.unenrolled).find(|it| it.device() == device)
    }
}

/// A policy whose only admin owns this device. If `restricted`, nobody else may do anything.
pub(crate) fn policy_of(admin: &Identity, restricted: bool) -> Policy {
    let who = if restricted { Who::Admins } else { Who::Anyone }.into();
    Policy { add: who, remove: who, post: who, admins: vec![admin.account()] }
}

fn sponsor(by: &Identity, rng: &mut impl CryptoRng) -> Invitation {
    by.sponsor(Federation::default(), u64::MAX, ListHead::default(), rng)
}

fn take_up(invitation: &Invitation, rng: &mut impl CryptoRng) -> Identity {
    Identity::enrol_unchecked(invitation, SigningKey::generate(rng))
        .expect("the invitation is sound")
}
