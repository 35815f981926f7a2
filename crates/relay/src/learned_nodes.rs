//! The members that a relay last knew, kept beside its key so that they outlast its `data_dir`. An edge
//! keeps its relays likewise.
//!
//! An emptied node cannot tell a new member from a removed one whose key was thrown away, so it
//! links only with the nodes that it is configured with. These count as configured.

use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::federation::{self, DirectoryError, Federation, Member};
use crate::file;

#[derive(Serialize, Deserialize)]
struct Contents<Nodes> {
    node: Nodes,
}

pub(crate) struct LearnedNodes(PathBuf);

impl LearnedNodes {
    pub(crate) fn beside(key: &Path) -> Self {
        Self(key.with_file_name("learned").join("nodes.toml"))
    }

    pub(crate) fn save<T: Serialize>(&self, members: &[T]) -> Result<(), DirectoryError> {
        let text = toml::to_string(&Contents { node: members }).expect("it is plain data");
        federation::write(&self.0, &text, federation::PUBLIC)
    }

    /// None if there is no such file, or it cannot be read.
    pub(crate) fn load<T: DeserializeOwned>(&self) -> Vec<T> {
        let read =
            || file::read(&self.0).and_then(|it| file::parse_toml::<Contents<_>>(&self.0, &it));
        let warn = |error: &_| tracing::warn!(%error, "ignoring the learned nodes");
        let saved = self.0.exists().then(read).and_then(|it| it.inspect_err(warn).ok());
        saved.map(|it| it.node).unwrap_or_default()
    }

    /// The saved members that `federation`, which was read from `path`, does not list.
    pub(crate) fn missing_from(&self, federation: &Federation, path: &Path) -> Vec<Member> {
        let modified = |path: &Path| path.metadata().and_then(|it| it.modified()).ok();
        let Some(saved_at) = modified(&self.0) else { return Vec::new() };
        // An unlisted node was either not added yet or removed since, so the later file decides.
        let is_later = modified(path) < Some(saved_at);
        let is_missing = |node: &Member| {
            federation.nodes.iter().all(|known| match known.uid == node.uid {
                true => !known.listed && is_later,
                false => !known.clashes_with(node),
            })
        };
        self.load().into_iter().filter(is_missing).collect()
    }
}
