//! Turning history back into a tree, and a tree into what a joiner needs.

use std::fmt::Display;
use std::sync::Arc;

use bytes::Bytes;
use hawser_mls::{
    AppData, CommitSummary, CredentialCheck, KeyPackageRef, MemberId, PublicGroup,
    SignaturePublicKey, UnixTime, Welcome,
};
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::{Certificate, Create, Entry, Message, Reason, Record, record::Body};
use hawser_protocol::{About, Denial, DeviceId};

use super::judge::rejoinable;
use crate::format;
use crate::history::{Checkpoint, EpochDigest, EpochStart, Start, Welcomes};
use crate::trees::Tree;

/// What a replay starts from.
pub(crate) enum Base {
    Tree(Arc<Tree>),
    Checkpoint(Bytes),
}

/// Every certificate in the log was checked on its way in.
struct Logged;

impl CredentialCheck for Logged {
    fn identify(
        &self,
        credential: &[u8],
        key: &SignaturePublicKey,
        _: Option<UnixTime>,
    ) -> Option<MemberId> {
        Some(Certificate::from_credential(credential, key.as_bytes()).ok()?.device().into())
    }

    fn records_seniority(&self) -> bool {
        true
    }

    fn next_app_data(&self, group: &PublicGroup, commit: &CommitSummary<'_>) -> AppData {
        hawser_protocol::roll::next_app_data(group, commit)
    }
}

pub(super) fn tree(base: Base, commits: &[Bytes]) -> Result<Tree, Denial> {
    let (mut public, mut start) = match base {
        Base::Tree(tree) => (tree.public.clone(), tree.start.clone()),
        Base::Checkpoint(bytes) => {
            let Checkpoint { public, start } = format::decode(&bytes).map_err(damaged)?;
            (PublicGroup::from_checkpoint(&public).map_err(damaged)?, start)
        }
    };
    for item in commits {
        let EpochStart { record, group_info } = format::decode(item).map_err(damaged)?;
        let Record { number, time_ms, body, .. } = Record::decode(record).map_err(damaged)?;
        let Some(Body::Commit(body)) = body else { return Err(damaged("not a commit")) };
        let commit =
            public.validate_commit(&body.commit, &body.proposals, unix_time(time_ms), &Logged);
        public = commit.map_err(damaged)?.next().clone();
        start = Start { record: number, time_ms, group_info };
    }
    Ok(Tree::new(public, start))
}

/// The tree in a member's Create, if it is exactly the one that the log arrived at. The hash covers
/// the group context, and so the tree and every commit that led to it.
pub(super) fn supplied(create: &Create, expected: EpochDigest) -> Result<Tree, Denial> {
    let public = PublicGroup::new(&rejoinable(&create.group_info)?, Some(&create.tree), &Logged)?;
    if public.state_hash() != expected.state_hash {
        return Err(Reason::Invalid.because("this is not the group's current tree"));
    }
    let EpochDigest { record, time_ms, .. } = expected;
    Ok(Tree::new(public, Start { record, time_ms, group_info: create.group_info.clone() }))
}

/// A Welcome for thousands is cut down to the one device's part.
pub(super) fn entry(
    about: About,
    device: DeviceId,
    tree: &Tree,
    time_tag: u64,
    welcomes: Option<Bytes>,
) -> Result<Entry, Denial> {
    let (mut own, mut adder) = (Vec::new(), DeviceId::default());
    if let Some(bytes) = welcomes {
        let Welcomes { welcome, invitees, adders } = Welcomes::decode(&bytes).map_err(damaged)?;
        adder = adders.into_iter().find(|it| it.0 == device).unwrap_or_default().1;
        let invitee = invitees.into_iter().find(|(invitee, _)| *invitee == device);
        let welcome = Welcome::from_bytes(&welcome).map_err(damaged)?;
        let cut = invitee.and_then(|(_, package)| welcome.for_joiner(&KeyPackageRef(package)));
        own = cut.ok_or_else(|| damaged("no Welcome for this device"))?.to_bytes();
    }
    let Start { record, time_ms, group_info } = tree.start.clone();
    let (epoch, tree, welcome) = (tree.epoch(), tree.exported(), own.into());
    Ok(Entry {
        lineage: None,
        group: about.group,
        asked: about.number,
        epoch,
        record,
        time_ms,
        time_tag,
        tree,
        welcome,
        group_info,
        adder,
    })
}

fn damaged(error: impl Display) -> Denial {
    Reason::Unavailable.because(format!("this node cannot read the group's history: {error}"))
}
