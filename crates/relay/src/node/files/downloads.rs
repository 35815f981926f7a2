//! Serving parts. A part is read from the archive whole, once for all of this node's devices.

use std::time::Duration;

use bytes::Bytes;
use hawser_archive::{BlobName, ShardId, Unavailable};
use hawser_protocol::limits::SLICE_BYTES;
use hawser_protocol::wire::{Fetch, Notice, Reason, Request, Slice};
use hawser_protocol::{AccountId, Denial};
use hawser_sequencer::Origin;

use super::BUSY;
use crate::node::Node;
use crate::overload::Overload;

/// Parts being read at once, which leaves half of what the archive fetches at once to history.
const READS: usize = 32;
/// Requests that wait for one of them.
const READERS: usize = 4096;
/// A slice that is not in memory costs a whole part, so one person may cause one read in this
/// long, on average over the second of these.
const READ_COST: Duration = Duration::from_millis(100);
const READ_BURST: Duration = Duration::from_secs(10);

impl Node {
    pub(in crate::node) fn fetch(&mut self, origin: Origin, fetch: Fetch) {
        let about = Request::from(fetch.clone()).about();
        let (person, shard, name) = match self.check_fetch(origin, &fetch) {
            Ok(found) => found,
            Err(denial) => return self.notify(origin, about.refuse(denial)),
        };
        if let Some(part) = self.archive.cached_blob(name) {
            return self.notify(origin, slice(fetch, &part));
        }
        let (files, now) = (&mut self.files, self.now.instant);
        let may_read = files.readers.len() < READS && files.read.debt(person, now) < READ_BURST;
        match files.readers.get_mut(&name) {
            Some(readers) if readers.len() < READERS => readers.push((origin, fetch)),
            None if may_read => {
                files.read.spend(person, READ_COST, now);
                files.readers.insert(name, vec![(origin, fetch)]);
                self.archive.read_blob(shard, name);
            }
            _ => {
                let refusal = self.stats.refusals.refuse(about, Overload::Files, BUSY / 4);
                self.notify(origin, refusal.into());
            }
        }
    }

    pub(in crate::node) fn part_read(&mut self, name: BlobName, part: Result<Bytes, Unavailable>) {
        for (origin, fetch) in self.files.readers.remove(&name).unwrap_or_default() {
            let notice = match &part {
                Ok(part) => slice(fetch, part),
                Err(error) => {
                    Request::from(fetch).about().refuse(Reason::Unavailable.because(error))
                }
            };
            self.notify(origin, notice);
        }
    }

    /// A member may have any part of its group that it can name. One that has been removed may have
    /// those stored before that, just as it may still read the messages.
    fn check_fetch(
        &self,
        origin: Origin,
        fetch: &Fetch,
    ) -> Result<(AccountId, ShardId, BlobName), Denial> {
        let (shard, name) = self.locate_part(fetch.group, &fetch.digest)?;
        if self.sequencer.is_behind(origin.device, fetch.group, fetch.cursor) {
            return Err(Reason::Unavailable.because("this node has not come so far in that group"));
        }
        let forbidden = || Reason::Forbidden.because("no seat of this device holds that file");
        let gone = || Reason::Expired.because("the relays no longer have this file");
        if self.sequencer.is_restored()
            && self.sequencer.head(fetch.group).is_none()
            && !fetch.group.is_direct()
        {
            return Err(gone());
        }
        let seat = self
            .sequencer
            .seat_as_of(origin.device, fetch.group, u64::MAX)
            .ok_or_else(forbidden)?;
        let stored_at = self.archive.blobs(shard, name).next().ok_or_else(gone)?.number();
        if seat.last_record.is_some_and(|last| last < stored_at) {
            return Err(forbidden());
        }
        Ok((self.sequencer.owner(origin.device)?, shard, name))
    }
}

/// Copies, so that a slow reader does not keep a whole part alive.
fn slice(Fetch { group, digest, offset, .. }: Fetch, part: &[u8]) -> Notice {
    let rest = part.get(offset as usize..).unwrap_or_default();
    let bytes = Bytes::copy_from_slice(&rest[..rest.len().min(SLICE_BYTES)]);
    Slice { group, digest, offset, bytes }.into()
}
