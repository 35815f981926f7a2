//! One poisoned commit in the largest group, and how long its members take to get over it.
//!
//! From the time that it is due, every phone is hostile, until one of them has sent a commit.

use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_checker::{Event, Flaw};
use hawser_client::Device;
use hawser_mls::codec::Encode;
use hawser_mls::{Extension, GroupInfo, SigningKey, dealer};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Commit, DeviceFrame, Message, request::Kind};

use crate::cue::Spoil;

pub(crate) struct Poison {
    pub(super) group: GroupId,
    spoil: Spoil,
    /// How long after time 0 it is due, in the one process that is to send it.
    after: Option<Duration>,
    sent: OnceLock<Instant>,
    /// For each gap that has ended: when it began, and when the phone had keys again.
    gaps: Mutex<Vec<(Instant, Instant)>>,
}

impl Poison {
    pub(crate) fn new(group: GroupId, spoil: Spoil, after: Duration, sends: bool) -> Self {
        let after = sends.then_some(after);
        Self { group, spoil, after, sent: OnceLock::new(), gaps: Mutex::default() }
    }

    /// Has a device spoil what only its engine can, if it is time. Returns whether it is.
    pub(super) fn arm(&self, device: &mut Device, zero: Instant) -> bool {
        let due = self.after.is_some_and(|after| Instant::now() >= zero + after)
            && self.sent.get().is_none();
        let poison = match self.spoil {
            Spoil::ConfirmationTag => Some(dealer::Poison::ConfirmationTag),
            Spoil::PathSecrets => Some(dealer::Poison::FarPathSecret),
            Spoil::MembershipTag | Spoil::Welcome | Spoil::GroupInfo => None,
        };
        device.set_poison(poison.filter(|_| due).map(|poison| (self.group, poison)));
        due
    }

    /// Spoils the rest, if an armed device's frame has the commit. Returns what to record then.
    pub(super) fn taint(&self, frame: &mut Bytes, key: &SigningKey) -> Option<Event> {
        let mut requests = DeviceFrame::decode(frame.clone()).ok()?.requests;
        let commit = requests.iter_mut().find_map(|request| match &mut request.kind {
            Some(Kind::Commit(commit)) if commit.group == self.group => Some(commit),
            _ => None,
        })?;
        let flaw = match self.spoil {
            Spoil::MembershipTag => {
                flip_last_bit(&mut commit.commit)?;
                *commit = commit.clone().signed(key);
                Flaw::Tag
            }
            Spoil::ConfirmationTag => Flaw::Tag,
            Spoil::PathSecrets => Flaw::Path,
            Spoil::Welcome => {
                flip_last_bit(&mut commit.welcome)?;
                Flaw::Welcome
            }
            Spoil::GroupInfo => {
                flip_last_bit(&mut commit.welcome)?;
                misdirect(commit, key);
                Flaw::GroupInfo
            }
        };
        self.sent.set(Instant::now()).ok()?;
        let epoch = commit.epoch + 1;
        *frame = DeviceFrame { requests }.encode_to_vec().into();
        Some(Event::Poisoned { epoch, flaw })
    }

    pub(super) fn note_recovery(&self, gap_began: Instant) {
        self.gaps.lock().expect("a panic ends the process").push((gap_began, Instant::now()));
    }

    /// Says how long it took until the phones that were online had keys again: from the sending of
    /// the commit, or in another process from the first gap.
    pub(crate) fn report(&self, traffic_ended: Instant) {
        let gaps = self.gaps.lock().expect("a panic ends the process");
        let first = gaps.iter().map(|(began, _)| began).chain(self.sent.get()).min();
        let online = gaps.iter().filter(|(began, _)| *began < traffic_ended);
        let mut waits: Vec<Duration> =
            online.filter_map(|(_, ended)| Some(*ended - *first?)).collect();
        waits.sort_unstable();
        let (online, later) = (waits.len(), gaps.len() - waits.len());
        match (waits.get(online / 2), waits.last()) {
            (Some(median), Some(longest)) => eprintln!(
                "Poison: {online} phones had keys again in {longest:.1?} (half in {median:.1?}), \
                 and {later} more on returning"
            ),
            _ if first.is_none() => eprintln!("Poison: no commit was spoilt here"),
            _ => eprintln!("Poison: no phone was cut off while online, and {later} on returning"),
        }
    }
}

/// `None` if there is no bit to flip.
fn flip_last_bit(bytes: &mut Bytes) -> Option<()> {
    let mut flipped = bytes.to_vec();
    *flipped.last_mut()? ^= 1;
    *bytes = flipped.into();
    Some(())
}

/// Puts a key in the GroupInfo that is not the epoch's, and signs it again.
fn misdirect(commit: &mut Commit, key: &SigningKey) {
    let wrong_key = [9u8; 32].as_slice().encoded();
    let mut info = GroupInfo::from_bytes(&commit.group_info).expect("the engine made it");
    info.extensions = info.extensions.with(Extension::EXTERNAL_PUB, wrong_key);
    let signed = ((&info.context, &info.extensions), (&info.confirmation_tag, info.signer));
    info.signature = key.sign("GroupInfoTBS", &signed.encoded()).into();
    commit.group_info = info.to_bytes().into();
}
