//! Turning an [`Action`]'s fields into signed requests.
//!
//! [`Action`]: crate::Action

use bytes::Bytes;
use hawser_mls::codec::Encode;
use hawser_mls::dealer::Poison;
use hawser_mls::wire::{ExternalSender, Psk, PskId, ReInit, ResumptionUsage};
use hawser_mls::{
    BuiltCommit, CommitRequest, Extension, Extensions, Group, GroupInfo, Held, KeyPackage,
    KeyPackageSecrets, Lifetime, Padding, Proposal, PublicGroup, UnixTime, UpdateSecret,
};
use hawser_protocol::limits::ASK_REMOVALS;
use hawser_protocol::roll::Roll;
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::{self, Certificate, CommitBody, Message, Request, Turn, request::Kind};
use hawser_protocol::{DeviceId, GroupId, Identity, sequence_data};

use crate::device::{PACKAGE_LIFETIME_S, Shared};
use crate::keyring::{Keyring, policy_of};
use crate::mutation::delimited;
use crate::tactic::{Amend, Ask, Change, Commit, Found, Package, Post, Removal, Spoil, Whom};

/// A private-use extension type, and a field number, that the product does not know.
const JUNK_EXTENSION: u16 = 0xF777;
const JUNK_FIELD: u64 = 15;
/// How many of each device's key packages it can open a Welcome with.
const KEPT_PACKAGES: usize = 4;

/// Builds the requests of one device.
pub(crate) struct Forge<'a> {
    pub(crate) me: &'a Identity,
    pub(crate) keyring: &'a Keyring,
    pub(crate) shared: &'a mut Shared,
}

/// A group that is about to be created.
pub(crate) struct Founding {
    pub(crate) create: wire::Create,
    pub(crate) keys: Group,
    /// The commit that adds its victims, to be sent once it exists, and the keys after that.
    pub(crate) invitation: Option<(wire::Commit, Option<Group>)>,
}

impl Forge<'_> {
    /// Up to `most` devices of a kind, in random order.
    pub(crate) fn choose(
        &mut self,
        whom: Whom,
        most: usize,
        group: Option<&PublicGroup>,
    ) -> Vec<DeviceId> {
        let is_member =
            |id: &DeviceId| group.is_some_and(|it| it.member_by_id((*id).into()).is_some());
        let (me, rng) = (self.me.device(), &mut self.shared.rng);
        let own = self.keyring.devices.iter().map(Identity::device).filter(|id| *id != me);
        let honest = self.shared.victims.keys().copied();
        let mut chosen: Vec<DeviceId> = match whom {
            Whom::Itself => vec![me],
            Whom::OwnMembers => own.filter(is_member).collect(),
            Whom::OwnOutsiders => own.filter(|id| !is_member(id)).collect(),
            Whom::Unenrolled => self.keyring.unenrolled.iter().map(Identity::device).collect(),
            Whom::HonestMembers => honest.filter(is_member).collect(),
            Whom::HonestOutsiders => honest.filter(|id| !is_member(id)).collect(),
            Whom::Invented => {
                return (0..most)
                    .map(|_| DeviceId { high: rng.u64(..), low: rng.u64(..) })
                    .collect();
            }
        };
        rng.shuffle(&mut chosen);
        chosen.truncate(most);
        chosen
    }

    /// An Ask, after the Claims that its Additions name.
    pub(crate) fn ask(&mut self, ask: &Ask, group: GroupId, public: &PublicGroup) -> Vec<Request> {
        let epoch = public.epoch().0;
        let removals = ask.removal.iter().flat_map(|it| (0..it.copies).map(move |_| it));
        let removals = removals.map(|removal| self.removal(removal, group, public)).collect();
        let me = public.member_by_id(self.me.device().into());
        let leaf_key = me.map_or(&[][..], |member| member.encryption_key());
        let devices = ask.additions.map(|(whom, most)| self.choose(whom, most, Some(public)));
        let additions = Vec::from_iter(devices.into_iter().flatten().map(|device| {
            wire::Addition { claim: device.low, ..self.me.addition(group, epoch, device, leaf_key) }
        }));
        let claims = additions.iter().map(|it| wire::Claim {
            id: it.claim,
            device: it.device,
            ..<_>::default()
        });
        let mut requests = Vec::from_iter(claims.map(Request::from));
        let (need, unreadable) = (ask.need.into(), if ask.unreadable { epoch } else { 0 });
        requests.push(
            wire::Ask { group, need, removals, unreadable, additions, ..<_>::default() }.into(),
        );
        requests
    }

    fn removal(
        &mut self,
        removal: &Removal,
        group: GroupId,
        public: &PublicGroup,
    ) -> wire::Removal {
        let (filler, length) = removal.padding;
        let mut targets = self.choose(removal.targets.0, removal.targets.1, Some(public));
        targets.extend(self.choose(filler, length, Some(public)).into_iter().cycle().take(length));
        let epoch = public.epoch().0.saturating_add_signed(removal.epoch_offset);
        let members = targets.iter().filter_map(|it| public.member_by_id((*it).into()));
        let owners =
            members.filter(|_| removal.whole_accounts).map(|it| Certificate::of(it).account());
        let owners = owners.filter(|it| *it != self.me.account()).collect();
        self.me.removal_of_people(group, epoch, targets, owners)
    }

    pub(crate) fn amend(&mut self, amend: Amend, group: Option<&PublicGroup>) -> Option<Request> {
        let action = match amend {
            Amend::Revoke(whom) => Action::Revoke(self.choose(whom, 1, group).pop()?),
            Amend::Renew => Action::Renew(wire::Renew {}),
            Amend::Rename(bytes) => Action::DisplayName("x".repeat(bytes)),
            Amend::Close => Action::Close(wire::Close {}),
        };
        Some(self.me.amend(action, wire::ListHead::default()).into())
    }

    /// Signed proposals, and the secret of the last Update among them.
    pub(crate) fn proposals(
        &mut self,
        changes: &[Change],
        padding: usize,
        keys: &Group,
    ) -> (Vec<Bytes>, Option<UpdateSecret>) {
        let (data, mut signed, mut secret) = (vec![0; padding], Vec::new(), None);
        for change in changes {
            if let Change::Update(as_another) = change {
                let other =
                    self.keyring.unenrolled.first().filter(|_| *as_another).map(Identity::mls);
                let credential = other.as_ref().map(|other| &other.credential[..]);
                let update = keys.propose_update(credential, &data, &mut self.shared.crypto_rng);
                signed.push(update.0.into());
                secret = Some(update.1);
            }
            let proposals = self.change(change, keys).into_iter();
            signed.extend(proposals.map(|proposal| Bytes::from(keys.propose(proposal, &data))));
        }
        (signed, secret)
    }

    fn change(&mut self, change: &Change, keys: &Group) -> Vec<Proposal> {
        let public = keys.public();
        match *change {
            Change::Add(whom, most, package) => {
                let devices = self.choose(whom, most, Some(public)).into_iter();
                devices.filter_map(|it| self.package(it, package)).map(Proposal::Add).collect()
            }
            Change::Remove(whom, most) => removes(&self.choose(whom, most, Some(public)), public),
            // Only a proposal message can hold one. In a commit, the path does the same.
            Change::Update(_) => Vec::new(),
            Change::PreSharedKey => {
                let (group_id, epoch) = (public.group_id().to_vec(), public.epoch());
                let psk = Psk::Resumption { usage: ResumptionUsage::Application, group_id, epoch };
                vec![Proposal::PreSharedKey(PskId::new(psk, &mut self.shared.crypto_rng))]
            }
            Change::ReInit => {
                let (group_id, extensions) = (vec![1; 16], public.extensions().clone());
                vec![Proposal::ReInit(ReInit { group_id, version: 1, cipher_suite: 1, extensions })]
            }
            Change::ExternalInit => vec![Proposal::ExternalInit(vec![9; 32])],
            Change::Extensions(padding) => {
                vec![Proposal::GroupContextExtensions(self.extensions(true, padding))]
            }
        }
    }

    /// The padding is an external sender's credential, as every client must support that extension.
    fn extensions(&self, restricted: bool, padding: usize) -> Extensions {
        let extensions = policy_of(self.me, restricted).to_extensions();
        if padding == 0 {
            return extensions;
        }
        let sender = ExternalSender {
            signature_key: self.me.key().public_key().as_bytes().to_vec(),
            credential_type: 1,
            credential: self.me.encoded().to_vec(),
        };
        let senders = vec![sender.clone(); padding.div_ceil(sender.encoded().len())];
        extensions.with(Extension::EXTERNAL_SENDERS, senders.encoded())
    }

    /// A new key package for one of its own devices, or the last that it claimed for another.
    pub(crate) fn package(&mut self, device: DeviceId, kind: Package) -> Option<KeyPackage> {
        let Some(owner) = self.keyring.find(device) else {
            return self.shared.victims.get(&device)?.clone();
        };
        let (mut identity, now) = (owner.mls(), unix_time(self.shared.now_ms));
        let mut lifetime = Lifetime::starting(UnixTime(now.0 - 3600), PACKAGE_LIFETIME_S);
        match kind {
            Package::Expiring(seconds) => {
                lifetime.not_after.0 = now.0.saturating_add_signed(seconds)
            }
            Package::SwollenLeaf(types) => identity.extension_types.extend((0xF100..).take(types)),
            Package::Padded(_) => identity.extension_types.push(JUNK_EXTENSION),
            Package::Incapable => identity.extension_types.clear(),
            Package::Sound | Package::WeakKey => {}
        }
        let secrets = KeyPackageSecrets::generate(&identity, lifetime, &mut self.shared.crypto_rng);
        let mut package = secrets.key_package().clone();
        let kept = self.shared.packages.entry(device).or_default();
        kept.push_front(secrets);
        kept.truncate(KEPT_PACKAGES);
        match kind {
            Package::Padded(bytes) => {
                package.extensions = package.extensions.with(JUNK_EXTENSION, vec![0; bytes]);
            }
            Package::WeakKey => package.init_key.fill(0),
            _ => return Some(package),
        }
        // The encoding ends in the signature, and its two bytes of length.
        let encoded = package.encoded();
        let signed = &encoded[..encoded.len() - package.signature.len() - 2];
        package.signature = owner.key().sign("KeyPackageTBS", signed).into();
        Some(package)
    }

    /// A commit, and the device's keys if it wins. Without `keys`, it is an external commit.
    pub(crate) fn commit(
        &mut self,
        commit: &Commit,
        public: &PublicGroup,
        keys: Option<&Group>,
        turn: Option<&Turn>,
    ) -> Option<(wire::Commit, Option<Group>)> {
        let obeyed = turn.filter(|_| commit.obeys);
        let warrants = obeyed.map(|turn| turn.warrants.clone()).unwrap_or_default();
        let mut data =
            [warrants.encode_to_vec(), Roll::of(public).note(Vec::new()).encode_to_vec()].concat();
        if commit.padding > 0 {
            data.extend(delimited(JUNK_FIELD, vec![0; commit.padding]));
        }
        let cited = turn.filter(|_| commit.cites).map_or(&[][..], |turn| &turn.proposals);
        let now = unix_time(self.shared.now_ms);
        let built = match keys.filter(|_| !commit.external) {
            Some(keys) => {
                let own = commit.changes.iter().flat_map(|change| self.change(change, keys));
                let mut proposals = Vec::from_iter(own);
                proposals.extend(obeyed.map(|turn| asked_of(turn, public)).unwrap_or_default());
                proposals.extend(end_of_rights(&proposals, &warrants, public));
                let request = CommitRequest {
                    proposals,
                    cited: cited.iter().map(|proposal| &proposal[..]).collect(),
                    authenticated_data: &data,
                    welcome_extensions: junk_extension(commit.welcome_padding),
                    skip_invalid_proposals: true,
                    omit_path: commit.omit_path,
                    poison: match commit.spoil {
                        Some(Spoil::ConfirmationTag) => Some(Poison::ConfirmationTag),
                        Some(Spoil::PathSecret) => Some(Poison::FarPathSecret),
                        _ => None,
                    },
                    ..CommitRequest::default()
                };
                keys.commit(request, now, &self.shared.trust, &mut self.shared.crypto_rng)
            }
            None => {
                let info = match keys {
                    Some(keys) => keys.group_info(),
                    None => GroupInfo::from_bytes(&turn?.group_info).ok()?,
                };
                let Shared { trust, crypto_rng, .. } = self.shared;
                Group::external_commit(public, &info, &self.me.mls(), &data, now, trust, crypto_rng)
            }
        };
        let (mut request, after) = self.finish(built.ok()?, public, keys, cited)?;
        match commit.spoil {
            Some(Spoil::MembershipTag) => flip_last_bit(&mut request.commit),
            Some(Spoil::Welcome) => flip_last_bit(&mut request.welcome),
            Some(Spoil::ExternalPub) => request.group_info = self.misdirect(&request.group_info)?,
            _ => {}
        }
        // The record of a reseat holds the Welcome, so the signature covers that too.
        if obeyed.is_some_and(|turn| !turn.reseat.is_empty()) {
            let wire::Commit { commit, proposals, welcome, .. } = request.clone();
            let body = CommitBody { commit, proposals, welcome, ..CommitBody::default() };
            request.signature = body.signed(self.me.key()).signature;
            return Some((request, after));
        }
        Some((request.signed(self.me.key()), after))
    }

    fn finish(
        &self,
        built: BuiltCommit,
        public: &PublicGroup,
        keys: Option<&Group>,
        cited: &[Bytes],
    ) -> Option<(wire::Commit, Option<Group>)> {
        let proposals = Vec::from_iter(built.used.iter().map(|at| cited[*at].clone()));
        let (now, trust) = (unix_time(self.shared.now_ms), &self.shared.trust);
        let valid = public.validate_commit(&built.commit, &proposals, now, trust).ok()?;
        let after = if valid.is_external() {
            Group::join_by_commit(&valid, &built.pending, self.me.key().clone()).ok()
        } else {
            let (mut keys, held) = (keys?.clone(), std::slice::from_ref(&built.pending));
            keys.apply(&valid, Held { commits: held, ..Held::default() }).ok().map(|_| keys)
        };
        let request = wire::Commit {
            group: public.group_id().try_into().ok()?,
            epoch: public.epoch().0,
            commit: built.commit.into(),
            proposals,
            welcome: built.welcome.unwrap_or_default().into(),
            group_info: built.group_info.into(),
            ..wire::Commit::default()
        };
        Some((request.signed(self.me.key()), after))
    }

    /// Puts a key in a GroupInfo that is not the epoch's, and signs it again.
    fn misdirect(&self, group_info: &[u8]) -> Option<Bytes> {
        let mut info = GroupInfo::from_bytes(group_info).ok()?;
        let wrong_key = [9u8; 32].as_slice().encoded();
        info.extensions = info.extensions.with(Extension::EXTERNAL_PUB, wrong_key);
        let signed = ((&info.context, &info.extensions), (&info.confirmation_tag, info.signer));
        info.signature = self.me.key().sign("GroupInfoTBS", &signed.encoded()).into();
        Some(info.to_bytes().into())
    }

    pub(crate) fn post(&mut self, post: &Post, sequence: u64, keys: &mut Group) -> Option<Request> {
        let rng = &mut self.shared.crypto_rng;
        for _ in 0..post.skipped_generations {
            keys.encrypt(&[], &[], Padding::None, rng).ok()?;
        }
        let data = sequence_data(sequence.saturating_add_signed(post.sequence_offset));
        let ciphertext = keys.encrypt(&vec![post.kind; post.bytes + 1], &data, Padding::None, rng);
        let group = keys.public().group_id().try_into().ok()?;
        Some(wire::Post { group, ciphertext: ciphertext.ok()?.into(), ..Default::default() }.into())
    }

    /// `None` until it has claimed a victim's key package.
    pub(crate) fn found(&mut self, found: &Found, group: GroupId) -> Option<Founding> {
        let claimed = self.shared.victims.values().flatten().take(found.victims);
        let mut proposals = Vec::from_iter(claimed.cloned().map(Proposal::Add));
        proposals.first()?;
        for device in self.choose(Whom::OwnOutsiders, if found.with_own { 64 } else { 0 }, None) {
            proposals.extend(self.package(device, Package::Sound).map(Proposal::Add));
        }
        let extensions = self.extensions(found.restricted, found.padding);
        let (now, me) = (unix_time(self.shared.now_ms), self.me.mls());
        let Shared { trust, crypto_rng, .. } = self.shared;
        let alone = Group::create(&group.to_bytes(), extensions, &me, trust, crypto_rng).ok()?;
        let request = CommitRequest { proposals, skip_invalid_proposals: true, ..<_>::default() };
        let built = alone.commit(request, now, trust, crypto_rng).ok()?;
        let (commit, full) = self.finish(built, alone.public(), Some(&alone), &[])?;
        let (keys, invitation) = match found.welcomed {
            true => (alone, Some((commit, full))),
            false => (full?, None),
        };
        let (group_info, tree) = (keys.group_info().to_bytes(), keys.public().export_tree());
        let create = wire::Create {
            group,
            group_info: group_info.into(),
            tree: tree.into(),
            ..<_>::default()
        };
        Some(Founding { create, keys, invitation })
    }
}

/// Puts right the signatures that a mutation has broken, as far as this device can.
pub(crate) fn sign_again(encoded: Vec<u8>, me: &Identity) -> Vec<u8> {
    let request: Request = match Request::decode(&encoded[..]).ok().and_then(|it| it.kind) {
        Some(Kind::Commit(commit)) => commit.signed(me.key()).into(),
        Some(Kind::Ask(mut ask)) => {
            for removal in ask.removals.iter_mut().take(ASK_REMOVALS) {
                let (targets, accounts) = (removal.targets.clone(), removal.accounts.clone());
                let signed = me.removal_of_people(ask.group, removal.epoch, targets, accounts);
                (removal.asker, removal.signature) = (signed.asker, signed.signature);
            }
            ask.into()
        }
        _ => return encoded,
    };
    request.encode_to_vec()
}

/// The proposals that a Turn asks its holder to make.
fn asked_of(turn: &Turn, public: &PublicGroup) -> Vec<Proposal> {
    let mut proposals = removes(&turn.remove, public);
    let newcomers = turn.newcomers.iter().map(|newcomer| &newcomer.key_package);
    for package in turn.reseat.iter().chain(newcomers).flat_map(|it| KeyPackage::from_bytes(it)) {
        let certificate = Certificate::in_leaf(&package.leaf_node);
        proposals.extend(removes(&[certificate.device()], public));
        proposals.push(Proposal::Add(package));
    }
    proposals
}

/// The policy without which these proposals would be refused, if they strike an admin from the roll.
fn end_of_rights(
    proposals: &[Proposal],
    warrants: &wire::Warrants,
    public: &PublicGroup,
) -> Option<Proposal> {
    let mut removed = Vec::new();
    for proposal in proposals {
        match proposal {
            Proposal::Remove(leaf) => removed.push(public.member(*leaf)?.id().into()),
            Proposal::GroupContextExtensions(_) => return None,
            _ => {}
        }
    }
    removed.sort_unstable();
    let struck = Roll::of(public).settle(&removed, warrants).struck;
    let due =
        wire::Policy::of(public.extensions()).ok()?.after_removing(public, &removed, &struck)?;
    Some(Proposal::GroupContextExtensions(
        wire::LabelDigests::of(public.extensions()).to_extensions(&due),
    ))
}

fn removes(devices: &[DeviceId], public: &PublicGroup) -> Vec<Proposal> {
    let members = devices.iter().filter_map(|device| public.member_by_id((*device).into()));
    members.map(|member| Proposal::Remove(member.leaf())).collect()
}

fn junk_extension(bytes: usize) -> Extensions {
    let none = Extensions::default();
    if bytes == 0 { none } else { none.with(JUNK_EXTENSION, vec![0; bytes]) }
}

fn flip_last_bit(bytes: &mut Bytes) {
    let mut flipped = bytes.to_vec();
    flipped.last_mut().into_iter().for_each(|last| *last ^= 1);
    *bytes = flipped.into();
}
