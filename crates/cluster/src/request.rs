//! An operator's requests to change the list of nodes.
//!
//! A request is a compare-and-set. It names the version of the list that the operator read, and is
//! void once a later version has touched a node that it is about. So it may be repeated, or wait
//! on a node that is cut off, for any length of time, and still cannot undo a later one.

use crate::codec::{Malformed, Reader, Writer};
use crate::node_list::{Change, ChangeError, NodeList};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Request {
    /// The version of the list that the operator read.
    pub(crate) since: u64,
    pub(crate) action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// Makes all of these changes in one version, or none.
    Change(Vec<Change>),
    /// See [`NodeList::called_off`]. It is about every node, so any later version makes it void.
    CallOff,
}

impl Request {
    pub(crate) fn changes(&self) -> &[Change] {
        match &self.action {
            Action::Change(changes) => changes,
            Action::CallOff => &[],
        }
    }

    /// Whether it only declares nodes dead, which no later word undoes.
    pub(crate) fn is_death(&self) -> bool {
        matches!(self.changes(), [Change::DeclareDead(_)])
    }

    /// The version after `node_list` that records this request, or `None` if there is no more to
    /// do.
    ///
    /// A change that the list showed already is recorded too, as that voids its opposites.
    pub(crate) fn apply(&self, node_list: &NodeList) -> Result<Option<NodeList>, ChangeError> {
        if self.action == Action::CallOff {
            return Ok((node_list.version <= self.since).then(|| node_list.called_off()));
        }
        let is_touched = |change: &Change| node_list.last_touched(change.subject()) > self.since;
        let mut next = None;
        for change in self.changes() {
            let (id, is_touched) = (change.subject(), is_touched(change));
            let is_due = match change {
                Change::DeclareDead(_) => !node_list.shows(change)?,
                _ if !is_touched && node_list.called_off_in <= self.since => true,
                _ if is_touched && node_list.shows(change)? => false,
                _ if node_list.aborted.contains(&id) => return Err(ChangeError::Aborted(id)),
                _ => return Err(ChangeError::Conflict(id)),
            };
            if is_due {
                next.get_or_insert_with(|| node_list.successor()).apply(change)?;
            }
        }
        // What another request has done of this one must not leave the rest to be done by itself.
        let mut parts = self.changes().iter().filter(|it| !matches!(it, Change::SkipWait(_)));
        match parts.clone().find(|it| is_touched(it)) {
            Some(done) if parts.any(|it| !is_touched(it)) => {
                Err(ChangeError::Conflict(done.subject()))
            }
            _ => Ok(next),
        }
    }

    pub(crate) fn encode(&self, out: &mut Writer) {
        out.varint(self.since);
        out.byte((self.action == Action::CallOff).into());
        if let Action::Change(changes) = &self.action {
            out.varint(changes.len() as u64);
            changes.iter().for_each(|change| change.encode(out));
        }
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let since = input.varint()?;
        let action = match input.flag()? {
            true => Action::CallOff,
            false => Action::Change(input.list(Change::decode)?),
        };
        Ok(Self { since, action })
    }
}
