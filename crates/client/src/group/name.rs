//! A group's name and topic, and whether the device has reason to believe them.
//!
//! Each is set by itself, so that changing one never undoes a change to the other.
//!
//! Only admins may name a group, but any member may be the one that adds a newcomer. So each
//! travels with the signature of the member that set it, and the newcomer checks that. A Welcome
//! may have been built before a change, which the newcomer cannot read either. The member that
//! made the change and the one that built the Welcome then both repeat it. The first also does so
//! whenever another device rejoins.

use hawser_mls::Extensions;
use hawser_protocol::wire::{GroupName, Message};
use hawser_protocol::{DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use super::content::{Content, decode_name};
use super::held::Heading;
use super::outbox::Outbox;
use super::wishes::overtaken;
use crate::context::Scope;
use crate::event::{Change, GroupEvent};
use crate::label::Label;
use crate::roster::Roster;
use crate::store::Part;

/// The extensions that hold the name and the topic, in the GroupInfo inside a Welcome and in no other.
const EXTENSIONS: [u16; 2] = [0xF0A2, 0xF0A4];

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Name {
    /// The name, and then the topic.
    halves: [Half; 2],
    /// The last epoch into which a commit of this device's welcomed anyone.
    welcomed_epoch: u64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Half {
    signed: GroupName,
    /// Whether a member that may name the group is known to have chosen it.
    verified: bool,
    /// The member whose Welcome it came in, and who may therefore correct it.
    welcomer: Option<DeviceId>,
    repeat: Repeat,
}

/// Whether this device is to send a half again, for newcomers that may have missed it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Repeat {
    #[default]
    No,
    IfNextCommitAdds,
    Due,
}

impl Name {
    /// The label that this device chose for a new group.
    pub(super) fn founded(label: &str, cx: &Scope) -> Self {
        let mut name = Self::default();
        for signed in sign(label, cx) {
            let place = place(&signed);
            name.halves[place] = Half { signed, verified: true, ..Half::default() };
        }
        name
    }

    /// What a Welcome's extensions hold, judged by the roster that the Welcome leads to.
    pub(super) fn from_welcome(
        extensions: &Extensions,
        welcomer: Option<DeviceId>,
        group: GroupId,
        roster: &Roster,
    ) -> Self {
        let half = |at: usize| {
            let signed = extensions.get(EXTENSIONS[at]).and_then(decode_name);
            let signed = signed.filter(|it| place(it) == at).unwrap_or_default();
            let verified = is_authorised(&signed, group, roster);
            Half { signed, verified, welcomer, repeat: Repeat::No }
        };
        Self { halves: [0, 1].map(half), welcomed_epoch: 0 }
    }

    /// The extensions for a Welcome. A device that may name the group signs afresh, as the member
    /// that first did may have left.
    pub(super) fn for_welcome(&self, roster: &Roster, cx: &Scope) -> Extensions {
        let mut extensions = Extensions::default();
        for (half, extension) in self.halves.iter().zip(EXTENSIONS) {
            let mut signed = half.signed.clone();
            if half.verified && roster.may_rename(cx.device.id) {
                let own = GroupName::new(cx.group, &signed.text, &cx.device.identity);
                signed = GroupName { record: signed.record, ..own };
            }
            if !signed.text.is_empty() {
                extensions = extensions.with(extension, signed.encode_to_vec());
            }
        }
        extensions
    }

    /// Those halves that are verified.
    pub(super) fn label(&self) -> Label<'_> {
        let [name, topic] =
            self.halves.each_ref().map(|it| if it.verified { &*it.signed.text } else { "" });
        Label { name: Label::parse(name).name, topic: Label::parse(topic).topic }
    }

    /// The name if it is only the word of the member that added this device.
    pub(super) fn unverified(&self) -> Option<&str> {
        let Half { signed, verified, .. } = &self.halves[0];
        (!verified && !signed.text.is_empty()).then(|| Label::parse(&signed.text).name)
    }

    /// Notes the commit that began `epoch`.
    pub(super) fn note(&mut self, change: &Change, epoch: u64, cx: &Scope) {
        let adds = !change.added.is_empty();
        if adds && change.committer == cx.device.id {
            self.welcomed_epoch = epoch;
        }
        for half in self.halves.iter_mut().filter(|it| it.repeat == Repeat::IfNextCommitAdds) {
            half.repeat = if adds { Repeat::Due } else { Repeat::No };
        }
    }

    /// Notes that another device has rejoined. It may have missed what this one last set.
    pub(super) fn note_rejoin(&mut self, cx: &Scope) {
        // The founder's first label has no record, so its repeat would pass for a change.
        let is_own = |it: &Half| it.signed.signer == cx.device.id && it.signed.record > 0;
        self.halves.iter_mut().filter(|it| is_own(it)).for_each(|it| it.repeat = Repeat::Due);
    }

    pub(super) fn is_repeat_due(&self) -> bool {
        self.halves.iter().any(|it| it.repeat == Repeat::Due)
    }

    /// Queues the repeats that are due, as soon as there is room for them.
    pub(super) fn repeat(&mut self, may_post: bool, outbox: &mut Outbox, cx: &mut Scope) {
        for half in self.halves.iter_mut().filter(|it| it.repeat == Repeat::Due) {
            if !may_post || outbox.push_ahead(Content::Name(half.signed.clone()), cx) {
                half.repeat = Repeat::No;
                cx.touch(Part::Header);
            }
        }
    }

    /// Takes a name or a topic from a record. `is_committing` says that a commit of this device's
    /// may end the epoch. If the message was delayed, `could_rename` is its sender's right then.
    /// A queued one that would undo it is withdrawn.
    pub(super) fn hear(
        &mut self,
        mut signed: GroupName,
        (at, could_rename): (&Heading, Option<bool>),
        is_committing: bool,
        roster: &Roster,
        outbox: &mut Outbox,
        cx: &mut Scope,
    ) {
        let (half, sender) = (&mut self.halves[place(&signed)], at.author.device);
        let is_own = sender == cx.device.id;
        let is_admin = could_rename.unwrap_or_else(|| roster.may_rename(sender));
        if could_rename.is_some() && half.verified && at.record < half.signed.record {
            return;
        }
        let by = if is_admin { sender } else { signed.signer };
        if signed.record == 0 && is_admin {
            let unaware_epoch = if is_own { roster.epoch() } else { self.welcomed_epoch };
            let repeat = match at.epoch < unaware_epoch {
                true => Repeat::Due,
                false if is_own || is_committing => Repeat::IfNextCommitAdds,
                false => Repeat::No,
            };
            signed.record = at.record;
            *half = Half { signed, verified: true, welcomer: None, repeat };
        } else if signed.record > half.signed.record
            && (is_admin
                || half.welcomer == Some(sender) && is_authorised(&signed, cx.group, roster))
        {
            (half.signed, half.verified) = (signed, true);
        } else {
            return;
        }
        if !is_own {
            let heard = &half.signed;
            let undoes = |it: &GroupName| place(it) == place(heard) && it.text != heard.text;
            outbox.withdraw_names(undoes, at.time_ms, &overtaken(), cx);
        }
        cx.event(GroupEvent::Renamed { by, name: self.label().to_string() });
    }
}

/// The halves that a text sets: a name unless it begins with a line feed, and a topic if it has one.
pub(crate) fn sign(label: &str, cx: &Scope) -> Vec<GroupName> {
    let (name, topic) = label.split_at(label.find('\n').unwrap_or(label.len()));
    let name = (!name.is_empty() || topic.is_empty()).then_some(name);
    let texts = name.into_iter().chain((!topic.is_empty()).then_some(topic));
    texts.map(|text| GroupName::new(cx.group, text, &cx.device.identity)).collect()
}

/// Which half this is.
fn place(signed: &GroupName) -> usize {
    signed.text.starts_with('\n').into()
}

/// Whether a member that may name the group has signed it.
fn is_authorised(signed: &GroupName, group: GroupId, roster: &Roster) -> bool {
    let signer = roster.member(signed.signer).filter(|_| roster.may_rename(signed.signer));
    signer.is_some_and(|it| signed.is_signed_by(group, it.node().signature_key()))
}
