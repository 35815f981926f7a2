//! The commits and proposals that this device has sent in the current epoch.
//!
//! A device cannot decrypt its own path, and any offer that has left it may win. So every one's
//! secret is saved first, and kept until the log shows how the epoch ended.

use bytes::Bytes;
use hawser_mls::{Held, PendingCommit, UpdateSecret};
use hawser_protocol::wire::{Request, Subject};

use crate::base::event::{GroupEvent, Upload};
use crate::context::Scope;
use crate::store::{self, LoadError, Part};

/// Something that was sent, kept so that the same invitation gets the same answer.
#[derive(Debug)]
pub(in crate::group) struct SentCommit {
    /// A digest of what it was made from.
    pub(in crate::group) basis: [u8; 32],
    pub(in crate::group) request: Request,
    pub(in crate::group) upload: Upload,
}

#[derive(Debug, Default)]
pub(in crate::group) struct PendingCommits {
    commits: Vec<PendingCommit>,
    updates: Vec<UpdateSecret>,
    /// Another copy of the device may hold some of them.
    copied: bool,
    /// The newest of each kind. These are not saved, as new ones can be made.
    commit: Option<Box<SentCommit>>,
    proposals: Option<Box<SentCommit>>,
}

impl SentCommit {
    pub(in crate::group) fn send(&self, cx: &mut Scope) {
        if !(hawser_protocol::planted("fork") && self.upload.commit.is_some()) {
            cx.device.output.request(self.request.clone());
        }
        cx.event(GroupEvent::Uploaded(self.upload.clone()));
    }
}

impl PendingCommits {
    pub(in crate::group) fn is_empty(&self) -> bool {
        self.commits.is_empty() && self.updates.is_empty()
    }

    pub(in crate::group) fn held(&self) -> Held<'_> {
        Held { commits: &self.commits, updates: &self.updates, psks: &[] }
    }

    pub(in crate::group) fn hold_commit(&mut self, secret: PendingCommit, cx: &mut Scope) {
        self.commits.push(secret);
        cx.touch(Part::PendingCommits);
    }

    /// Takes a secret that is saved elsewhere, and that another copy of the device may hold.
    pub(in crate::group) fn adopt(&mut self, secret: PendingCommit, copied: bool) {
        self.commits.push(secret);
        self.copied |= copied;
    }

    pub(in crate::group) fn hold_update(&mut self, secret: UpdateSecret, cx: &mut Scope) {
        self.updates.push(secret);
        cx.touch(Part::PendingCommits);
    }

    pub(in crate::group) fn mark_copied(&mut self, cx: &mut Scope) {
        if !self.is_empty() {
            self.copied = true;
            cx.touch(Part::PendingCommits);
        }
    }

    /// The epoch has ended.
    pub(in crate::group) fn clear(&mut self, cx: &mut Scope) {
        if !self.is_empty() {
            cx.touch(Part::PendingCommits);
        }
        *self = Self::default();
    }

    pub(in crate::group) fn save(&self) -> Option<Vec<u8>> {
        let commits: Vec<_> =
            self.commits.iter().map(|secret| secret.to_bytes().to_vec()).collect();
        let updates: Vec<_> =
            self.updates.iter().map(|secret| secret.to_bytes().to_vec()).collect();
        (!self.is_empty()).then(|| store::encode(&(commits, updates, self.copied)))
    }

    pub(in crate::group) fn load(bytes: &[u8]) -> Result<Self, LoadError> {
        let (commits, updates, copied): (Vec<Bytes>, Vec<Bytes>, _) = store::decode(bytes)?;
        Ok(Self {
            commits: commits
                .iter()
                .map(|b| PendingCommit::from_bytes(b))
                .collect::<Result<_, _>>()?,
            updates: updates
                .iter()
                .map(|b| UpdateSecret::from_bytes(b))
                .collect::<Result<_, _>>()?,
            copied,
            ..Self::default()
        })
    }

    pub(in crate::group) fn is_copied(&self) -> bool {
        self.copied
    }

    /// The newest commit that has been made in this epoch.
    pub(in crate::group) fn commit(&self) -> Option<&SentCommit> {
        self.commit.as_deref()
    }

    pub(in crate::group) fn proposals(&self) -> Option<&SentCommit> {
        self.proposals.as_deref()
    }

    pub(in crate::group) fn keep_commit(&mut self, sent: SentCommit) {
        self.commit = Some(Box::new(sent));
    }

    pub(in crate::group) fn keep_proposals(&mut self, sent: SentCommit) {
        self.proposals = Some(Box::new(sent));
    }

    /// The newest commit, or else the newest proposals, will not be sent again. Their secrets stay.
    pub(in crate::group) fn take_refused(&mut self, subject: Subject) -> Option<Upload> {
        let sent = if subject == Subject::Commit { &mut self.commit } else { &mut self.proposals };
        sent.take().map(|it| it.upload)
    }
}
