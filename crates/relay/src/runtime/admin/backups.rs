//! The orders that back up and restore the directory. Encoding is kept off the node's thread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::Denial;
use hawser_protocol::wire::{Message, RestoreStep};

use super::http::Response;
use crate::admin::{BackupCursor, Base64};
use crate::runtime::shared::Shared;

/// Less than an operator waits for an answer.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) fn page(shard: u16, from: BackupCursor, shared: &Shared) -> Option<Response> {
    Some(match shared.visit(move |node| node.backup_page(shard, from))? {
        Ok((page, next)) => Response::json(&(Base64(page.encode_to_vec()), next)),
        Err(denial) => refuse(denial),
    })
}

pub(super) fn restore(encoded: Bytes, shared: &Shared) -> Option<Response> {
    let step = match RestoreStep::decode(encoded.clone()) {
        Ok(step) => Arc::new((step, encoded)),
        Err(error) => return Some(Response::text(400, error)),
    };
    let (began, mut may_log) = (Instant::now(), true);
    while began.elapsed() < COMMIT_TIMEOUT {
        let step = Arc::clone(&step);
        match shared.visit(move |node| node.restore_step((&step.0, &step.1), may_log))? {
            Ok(true) => return Some(Response::json(&())),
            Ok(false) => may_log = false,
            Err(denial) => return Some(refuse(denial)),
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Some(Response::text(503, "the step is not saved yet"))
}

fn refuse(denial: Denial) -> Response {
    Response::text(if denial.reason.is_final() { 409 } else { 503 }, denial.detail)
}
