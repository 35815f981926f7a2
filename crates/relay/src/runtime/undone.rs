//! Keeping what peers' snapshots have undone, so that a restart does not make the node vouch for it.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use hawser_sequencer::Undone;

use super::shared::Shared;
use crate::federation;

/// In `data_dir`, so that it goes back with the logs. It exists only once something has been undone.
const FILE: &str = "undone.json";
const INTERVAL: Duration = Duration::from_millis(250);

pub(super) fn load(data_dir: &Path) -> io::Result<Undone> {
    let path = data_dir.join(FILE);
    match std::fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Undone::default()),
        read => read.map_err(|it| io::Error::new(it.kind(), format!("{}: {it}", path.display()))),
    }
}

/// Saves each addition until the relay stops.
pub(super) fn watch(data_dir: &Path, shared: &Shared) {
    let (path, mut saved, mut told) = (data_dir.join(FILE), 0, 0);
    while !shared.is_stopped() {
        let news =
            shared.visit(move |node| Some(node.undone()).filter(|it| it.count() > saved).cloned());
        if let Some(undone) = news.flatten() {
            let text = serde_json::to_string(&undone).expect("it is plain data");
            let is_saved = federation::write(&path, &text, federation::PUBLIC).is_ok();
            if std::mem::replace(&mut told, undone.count()) != told {
                let file = path.display();
                tracing::error!(%file, is_saved, "a peer's snapshot has rewound device lists, which this node will not attest");
            }
            saved = if is_saved { told } else { saved };
        }
        std::thread::sleep(INTERVAL);
    }
}
