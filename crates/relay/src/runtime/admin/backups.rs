//! The orders that back up and restore the directory. Encoding is kept off the node's thread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::wire::{DirectoryPage, Message, Reason};
use hawser_protocol::{AccountId, Denial};
use hawser_sequencer::Restore;

use super::http::Response;
use crate::admin::Base64;
use crate::federation::Federation;
use crate::runtime::shared::Shared;

/// Less than an operator waits for an answer.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) fn page(shard: u16, after: Option<AccountId>, shared: &Shared) -> Option<Response> {
    Some(match shared.visit(move |node| node.directory_page(shard, after))? {
        Some(page) => Response::json(&Base64(page.encode_to_vec())),
        None => Response::text(503, "the node has not loaded that shard"),
    })
}

pub(super) fn restore(
    page: Vec<u8>,
    signature: &[u8],
    federation: &Federation,
    shared: &Shared,
) -> Option<Response> {
    let restore = match check(page, signature, federation) {
        Ok(restore) => Arc::new(restore),
        Err(denial) => return Some(Response::text(409, denial.detail)),
    };
    let (proposed, began) = (restore.clone(), Instant::now());
    if !shared.visit(move |node| node.propose_restore(&proposed))? {
        return Some(Response::text(503, "the node does not lead that shard"));
    }
    while began.elapsed() < COMMIT_TIMEOUT {
        std::thread::sleep(POLL_INTERVAL);
        let restore = restore.clone();
        if let Some(conflicts) = shared.visit(move |node| node.restore_conflicts(&restore))? {
            return Some(Response::json(&conflicts));
        }
    }
    Some(Response::text(503, "the page is not committed yet"))
}

fn check(page: Vec<u8>, signature: &[u8], federation: &Federation) -> Result<Restore, Denial> {
    federation.trust().verify_restore(&page, signature)?;
    let page =
        DirectoryPage::decode(Bytes::from(page)).map_err(|it| Reason::Malformed.because(it))?;
    Restore::new(page, federation.layout())
}
