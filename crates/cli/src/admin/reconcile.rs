//! Comparing the operator's directory with the cluster's own list of nodes.
//!
//! The cluster's list is the authority, and `federation.toml` is a copy that may be out of date:
//! several operators may each have one. What the copy lacks is taken from the cluster. A node that
//! was certified here under an id or a name that the cluster has given to another is a conflict,
//! which only the operator can resolve.

use hawser_relay::admin::Status;
use hawser_relay::federation::{Federation, Member};

/// What to say once a command has changed which nodes the directory lists.
pub(super) const COPY_THE_LIST: &str = "Copy federation.toml to every node, which finds the others by it if it loses its disk, and to any edge that is not running.";

/// The cluster's entries that the directory should take up. `answers` says whether a node has just
/// been reached at the directory's address for it, which is then kept. A member's other addresses are
/// always the cluster's, as invitations are made from them.
pub(super) fn updates(
    federation: &Federation,
    view: &Status,
    answers: impl Fn(&Member) -> bool,
) -> Vec<Member> {
    let update = |entry: &Member| {
        let Some(ours) = federation.nodes.iter().find(|node| node.uid == entry.uid) else {
            let is_free = !federation.nodes.iter().any(|node| node.clashes_with(entry));
            return is_free.then(|| entry.clone());
        };
        let new = match (answers(ours), entry.listed) {
            (true, true) => Member { admin_address: ours.admin_address.clone(), ..entry.clone() },
            (true, false) => Member { listed: false, ..ours.clone() },
            (false, _) => entry.clone(),
        };
        // A node that has not caught up may have an older list than ours. It is still right about
        // which nodes there have been, since an identity never changes.
        (view.ready && new != *ours).then_some(new)
    };
    view.nodes.iter().filter_map(|node| update(&node.entry)).collect()
}

/// The directory's nodes that the cluster has no record of. It has lost the addition of any that is
/// listed, in a restore from backups.
pub(super) fn unknown<'a>(
    federation: &'a Federation,
    view: &Status,
) -> impl Iterator<Item = &'a Member> {
    federation.nodes.iter().filter(|node| view.nodes.iter().all(|it| it.entry.uid != node.uid))
}

/// Those for which a node's cold start waits, though its list has never had them.
pub(super) fn awaited_non_members(view: &Status) -> impl Iterator<Item = &String> {
    view.awaited.iter().filter(|name| view.node(name).is_none())
}

/// The directory's nodes that can never be members.
pub(super) fn clashing<'a>(
    federation: &'a Federation,
    view: &Status,
) -> impl Iterator<Item = &'a Member> {
    federation.nodes.iter().filter(|node| view.nodes.iter().any(|it| it.entry.clashes_with(node)))
}

/// Names those, if there are any, and says what to do.
pub(super) fn conflict(federation: &Federation, view: &Status) -> Option<String> {
    let names = Vec::from_iter(clashing(federation, view).map(|it| it.name.as_str()));
    (!names.is_empty()).then(|| {
        format!(
            "this directory was out of date when it certified {}: the cluster has other nodes with \
             those ids or names.\nDrop them, and certify them again if they are wanted:\n  \
             hawser admin forget {}",
            names.join(", "),
            names.join(" ")
        )
    })
}
