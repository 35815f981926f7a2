//! A group's name and topic.
//!
//! The group context holds a salted digest of each, so a rename is a commit, and any member may
//! supply a text that matches. The text travels encrypted in that commit, and in every Welcome. A
//! member that still lacks it says so in its own commits, and another then repeats it in a message.
//!
//! A group that release 0.1.0 made has no digest until it is renamed. Its name was set by a message,
//! and is passed on with an admin's signature.

use hawser_mls::Extensions;
use hawser_protocol::wire::{GroupName, LabelNote, LabelText, LabelTexts, Message, Who};
use hawser_protocol::{DeviceId, GroupId, Identity};
use serde::{Deserialize, Serialize};

use crate::base::event::GroupEvent;
use crate::base::label::Label;
use crate::context::{Context, Scope};
use crate::group::delayed_message::Heading;
use crate::group::send::content::{Content, decode_name};
use crate::group::send::outbox::Outbox;
use crate::store::Part;
use crate::trust::roster::{Roster, Verdict};

/// The extension that holds LabelTexts, in the GroupInfo inside a Welcome and in no other.
const EXTENSION: u16 = 0xF0A6;
/// Where a Welcome of release 0.1.0 has the name and the topic.
const RELEASED_EXTENSIONS: [u16; 2] = [0xF0A2, 0xF0A4];
/// A repeat waits at random for up to this long for each member that could make it, so that few do.
const WAIT_PER_MEMBER_MS: u64 = 100;
/// A program that is about to exit stays for a repeat that is due within this time.
const SOON_MS: u64 = 2000;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(in crate::group) struct Name {
    /// The name, and then the topic.
    halves: [Half; 2],
    /// The last epoch whose committer lacked a text, if nobody has repeated that since.
    wanted_in: Option<u64>,
    #[serde(skip)]
    repeat_ms: Option<u64>,
    #[serde(skip)]
    is_soon: bool,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
enum Half {
    #[default]
    Unknown,
    /// It matches the group's digest.
    Hashed(LabelText),
    /// It has been replaced by a text that the device has yet to learn.
    Outdated(String),
    /// There is no digest. It is `verified` if a member that may name the group is known to have chosen it.
    Signed { name: GroupName, verified: bool },
}

impl Half {
    /// The text, and whether it is to be believed.
    fn text(&self) -> (&str, bool) {
        match self {
            Self::Unknown => ("", false),
            Self::Hashed(it) => (&it.text, true),
            Self::Outdated(text) => (text, false),
            Self::Signed { name, verified } => {
                (name.text.strip_prefix('\n').unwrap_or(&name.text), *verified)
            }
        }
    }

    fn is_verified(&self) -> bool {
        self.text().1
    }
}

impl Name {
    /// Those halves that are verified.
    pub(in crate::group) fn label(&self) -> Label<'_> {
        let [name, topic] =
            self.halves.each_ref().map(|it| if it.is_verified() { it.text().0 } else { "" });
        Label { name: Label::parse(name).name, topic }
    }

    /// The name, if the device has one that it has no reason to believe.
    pub(in crate::group) fn unverified(&self) -> Option<&str> {
        let (text, verified) = self.halves[0].text();
        (!verified && !text.is_empty()).then(|| Label::parse(text).name)
    }

    /// Whether the group has been given a name that the device has yet to learn.
    pub(in crate::group) fn is_outdated(&self) -> bool {
        matches!(self.halves[0], Half::Outdated(_))
    }

    /// Takes those of these texts that the roster bears out, and doubts those held that it does not.
    pub(in crate::group) fn learn(&mut self, texts: &LabelTexts, group: GroupId, roster: &Roster) {
        let digests = roster.label_digests();
        for (at, half) in self.halves.iter_mut().enumerate() {
            let digest = digests.halves()[at];
            if digest.is_empty() {
                let signed = texts.signed_halves()[at].filter(|it| it.fits() && place(it) == at);
                if let Some(name) = signed.filter(|_| !half.is_verified()).cloned() {
                    *half = Half::Signed { verified: is_authorised(&name, group, roster), name };
                }
            } else if let Some(text) = texts.halves()[at].filter(|it| it.matches(digest)) {
                *half = Half::Hashed(text.clone());
            } else if !matches!(half, Half::Hashed(held) if held.matches(digest)) {
                *half = Half::Outdated(half.text().0.into());
            }
        }
    }

    /// The same for the texts in a Welcome's extensions.
    pub(in crate::group) fn learn_from_welcome(
        &mut self,
        welcome: &Extensions,
        group: GroupId,
        roster: &Roster,
    ) {
        let texts = welcome.get(EXTENSION).and_then(|it| LabelTexts::decode(it).ok());
        let texts = texts.unwrap_or_else(|| {
            let [signed_name, signed_topic] =
                RELEASED_EXTENSIONS.map(|it| welcome.get(it).and_then(decode_name));
            LabelTexts { signed_name, signed_topic, ..LabelTexts::default() }
        });
        self.learn(&texts, group, roster);
    }

    /// The same for those in a commit, given the keys of the epoch before it. Returns whether it had any.
    pub(in crate::group) fn learn_from_commit(
        &mut self,
        verdict: &Verdict,
        keys: Option<&hawser_mls::Group>,
        group: GroupId,
    ) -> bool {
        let note = LabelNote::decode(verdict.commit.authenticated_data()).unwrap_or_default();
        let digests = verdict.next.label_digests();
        let texts = keys.and_then(|keys| LabelTexts::open(&note.sealed, &digests, keys));
        self.learn(&texts.clone().unwrap_or_default(), group, &verdict.next);
        texts.is_some()
    }

    /// Adds the texts to a Welcome's extensions, as its commit's `rename` will leave them.
    pub(in crate::group) fn add_to_welcome(
        &self,
        welcome: Extensions,
        rename: Option<&LabelTexts>,
        roster: &Roster,
        cx: &Scope,
    ) -> Extensions {
        let mut texts = self.texts(roster, cx);
        if let Some(new) = rename.and_then(|it| it.name.clone()) {
            (texts.name, texts.signed_name) = (Some(new), None);
        }
        if let Some(new) = rename.and_then(|it| it.topic.clone()) {
            (texts.topic, texts.signed_topic) = (Some(new), None);
        }
        welcome.with(EXTENSION, texts.encode_to_vec())
    }

    /// What the device can pass on. If it may name the group it signs afresh, as the member that
    /// first did may have left.
    fn texts(&self, roster: &Roster, cx: &Scope) -> LabelTexts {
        let [name, topic] = self.halves.each_ref().map(|half| match half {
            Half::Hashed(text) => Some(text.clone()),
            _ => None,
        });
        let [signed_name, signed_topic] = self.halves.each_ref().map(|half| match half {
            Half::Signed { name, verified: true } if roster.may_rename(cx.device.id) => {
                let own = GroupName::new(cx.group, &name.text, &cx.device.identity);
                Some(GroupName { record: name.record, ..own })
            }
            Half::Signed { name, .. } => Some(name.clone()),
            _ => None,
        });
        LabelTexts { name, topic, signed_name, signed_topic }
    }

    /// What to append to the authenticated data of a commit, which may make a `rename` under these keys.
    pub(in crate::group) fn commit_data(
        &self,
        rename: Option<(&LabelTexts, &hawser_mls::Group)>,
    ) -> Vec<u8> {
        let [name, topic] = &self.halves;
        let is_lacking =
            matches!(name, Half::Unknown | Half::Outdated(_)) || matches!(topic, Half::Outdated(_));
        let sealed = rename.map(|(texts, keys)| texts.seal(keys)).unwrap_or_default();
        LabelNote { is_lacking, sealed }.encode_to_vec()
    }

    /// The same for a rejoin. No digest tells whether a signed text was replaced in the gap.
    pub(in crate::group) fn rejoin_data(&self) -> Vec<u8> {
        match self.has_signed() {
            true => LabelNote { is_lacking: true, ..<_>::default() }.encode_to_vec(),
            false => self.commit_data(None),
        }
    }

    fn has_signed(&self) -> bool {
        self.halves.iter().any(|it| matches!(it, Half::Signed { .. }))
    }

    /// Takes a commit, with the `keys` of the epoch that it ends if the device has them.
    pub(in crate::group) fn note_commit(
        &mut self,
        verdict: &Verdict,
        keys: Option<&hawser_mls::Group>,
        cx: &mut Scope,
    ) {
        let (roster, by) = (&verdict.next, verdict.change.committer);
        let note = LabelNote::decode(verdict.commit.authenticated_data()).unwrap_or_default();
        if note.is_lacking && by != cx.device.id {
            self.wanted_in = Some(roster.epoch());
        }
        if verdict.commit.extension_change().is_some() {
            let before = self.label().to_string();
            if self.learn_from_commit(verdict, keys, cx.group) && self.label().to_string() != before
            {
                self.announce(by, cx);
            }
        }
    }

    /// Takes a repeat. No signature covers a signed text's place in the log, so only a member that may
    /// name the group can replace one with a later one, or spare the others their repeats of it.
    pub(in crate::group) fn hear(
        &mut self,
        texts: &LabelTexts,
        at: &Heading,
        roster: &Roster,
        cx: &mut Scope,
    ) {
        let may_rename = roster.may_rename(at.author.device);
        for (half, name) in texts.signed_halves().into_iter().enumerate() {
            if let Some(name) = name.filter(|it| may_rename && it.fits() && place(it) == half)
                && is_authorised(name, cx.group, roster)
                && matches!(&self.halves[half], Half::Signed { name: held, verified: true }
                    if held.record < name.record && held.text != name.text)
            {
                self.hear_signed(name.clone(), at, roster, cx);
            }
        }
        self.learn(texts, cx.group, roster);
        let mut heard = Self::default();
        heard.learn(texts, cx.group, roster);
        let is_needed = !may_rename && self.has_signed() && roster.may_rename(cx.device.id);
        if heard.label() == self.label() && !is_needed {
            self.wanted_in.take_if(|wanted_in| *wanted_in <= at.epoch);
        }
    }

    /// When the device is to repeat the texts.
    pub(in crate::group) fn deadline(&self) -> Option<u64> {
        self.wanted_in.and(self.repeat_ms)
    }

    pub(in crate::group) fn is_repeat_soon(&self) -> bool {
        self.deadline().is_some() && self.is_soon
    }

    /// Queues a repeat that is due, as soon as there is room for it.
    pub(in crate::group) fn repeat(
        &mut self,
        roster: &Roster,
        outbox: &mut Outbox,
        cx: &mut Scope,
    ) {
        let policy = roster.policy();
        let can = || policy.may_post(cx.device.identity.account());
        self.wanted_in.take_if(|_| !(self.halves.iter().any(Half::is_verified) && can()));
        if self.wanted_in.is_none() {
            self.repeat_ms = None;
            return;
        }
        let repeat_ms = *self.repeat_ms.get_or_insert_with(|| {
            let rivals = match policy.post() {
                Who::Admins => policy.admins.len(),
                _ => roster.public().member_count(),
            };
            let wait_ms = cx.device.rng.below(WAIT_PER_MEMBER_MS * rivals as u64);
            self.is_soon = wait_ms <= SOON_MS;
            cx.device.now_ms + wait_ms
        });
        if repeat_ms <= cx.device.now_ms
            && outbox.has_room_ahead()
            && outbox.push_ahead(Content::Label(self.texts(roster, cx).into()), cx)
        {
            (self.wanted_in, self.repeat_ms) = (None, None);
            cx.touch(Part::Header);
        }
    }

    /// Takes a name or a topic that release 0.1.0 sent, or repeated, as a member that may name the
    /// group. Returns which half it has set.
    pub(in crate::group) fn hear_signed(
        &mut self,
        mut name: GroupName,
        at: &Heading,
        roster: &Roster,
        cx: &mut Scope,
    ) -> Option<usize> {
        let place = place(&name);
        if name.record == 0 {
            name.record = at.record;
        }
        let is_old = matches!(&self.halves[place], Half::Signed { name: held, verified: true }
            if name.record <= held.record);
        if is_old || !roster.label_digests().halves()[place].is_empty() {
            return None;
        }
        self.halves[place] = Half::Signed { name, verified: true };
        self.announce(at.author.device, cx);
        Some(place)
    }

    fn announce(&self, by: DeviceId, cx: &mut Scope) {
        cx.event(GroupEvent::Renamed { by, name: self.label().to_string() });
    }
}

/// A new group's name and topic. Their salts come from the founder's key, so that a copy of its store
/// from before the group can still recognise them. Until somebody joins, nobody else has them.
pub(crate) fn founding_texts(label: Label, group: GroupId, founder: &Identity) -> LabelTexts {
    let [name, topic] = [("name", label.name), ("topic", label.topic)]
        .map(|(half, text)| Some(LabelText::derived(text, &founding_secret(half, group, founder))));
    LabelTexts { name, topic, ..LabelTexts::default() }
}

/// Which of these names the group still has, if this device gave it that when it made it.
pub(in crate::group) fn recall<'a>(
    names: impl IntoIterator<Item = &'a str>,
    group: GroupId,
    roster: &Roster,
    founder: &Identity,
) -> Option<&'a str> {
    let (secret, digests) = (founding_secret("name", group, founder), roster.label_digests());
    names.into_iter().find(|it| LabelText::derived(it, &secret).matches(digests.halves()[0]))
}

/// Ed25519 signatures are deterministic, and this one is never sent.
fn founding_secret(half: &str, group: GroupId, founder: &Identity) -> Vec<u8> {
    let subject = [&group.to_bytes()[..], half.as_bytes()].concat();
    founder.key().sign("hawser founding salt", &subject).to_vec()
}

/// The halves that are given, each with a new salt.
fn salt(name: Option<&str>, topic: Option<&str>, cx: &mut Context) -> LabelTexts {
    let [name, topic] = [name, topic].map(|it| it.map(|it| LabelText::new(it, cx.rng.rng())));
    LabelTexts { name, topic, ..LabelTexts::default() }
}

/// The halves that an [edit](Label::edit) sets: a name unless it begins with a line feed, and a topic
/// if it has one.
pub(in crate::group) fn salt_edit(edit: &str, cx: &mut Context) -> LabelTexts {
    match edit.split_once('\n') {
        Some((name, topic)) => salt(Some(name).filter(|it| !it.is_empty()), Some(topic), cx),
        None => salt(Some(edit), None, cx),
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug B8.
    #[test]
    fn a_device_that_rejoins_with_a_name_of_the_last_release_asks_for_a_repeat() {
        let asks = |half| {
            let name = Name { halves: [half, Half::Unknown], ..<_>::default() };
            [name.commit_data(None), name.rejoin_data()]
                .map(|it| LabelNote::decode(&it[..]).unwrap().is_lacking)
        };
        assert_eq!(
            asks(Half::Signed { name: GroupName::default(), verified: true }),
            [false, true]
        );
        assert_eq!(asks(Half::Hashed(LabelText::default())), [false, false]);
    }
}
