//! A leader gathering parts: slice by slice into memory, past a check of the hash, to the archive.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_archive::{Blob, BlobName, ShardId, SpaceLevel};
use hawser_protocol::limits::{FILE_BYTES, PART_BYTES, PERSON_UPLOADS, SLICE_BYTES};
use hawser_protocol::wire::{Reason, Receipt, Request, Upload};
use hawser_protocol::{AccountId, Denial, DeviceId};
use hawser_sequencer::Origin;

use super::{BUSY, FRESH_MS, GRACE_MS};
use crate::node::Node;
use crate::node::job::{Job, UploadId, Work};
use crate::overload::Overload;

/// An upload that has got nowhere for this long is forgotten. Sooner, if its room is wanted.
const ABANDONED: Duration = Duration::from_secs(60);
const IDLE: Duration = Duration::from_secs(5);
/// However small a part is, it counts as this large: it takes a file on every node's disk.
const LEAST_COST: usize = 64 << 10;
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(Default)]
pub(super) struct Uploads(BTreeMap<UploadId, Arrival>);

struct Arrival {
    shard: ShardId,
    person: AccountId,
    /// The latest request, without its slice, and where it came from.
    upload: Upload,
    origin: Origin,
    advanced: Instant,
    stage: Stage,
}

enum Stage {
    Receiving(Vec<u8>),
    Hashing(Bytes),
    Storing(Bytes),
}

fn cost(upload: &Upload) -> usize {
    LEAST_COST.max(upload.size as usize)
}

impl Uploads {
    pub(super) fn forget_idle(&mut self, now: Instant, leads: impl Fn(ShardId) -> bool) {
        self.0.retain(|_, it| leads(it.shard) && now < it.advanced + ABANDONED);
    }

    /// Whether this person may begin an upload, if need be in the room of some that are idle.
    fn make_room(&mut self, person: AccountId, wanted: usize, limit: usize, now: Instant) -> bool {
        let is_idle =
            |it: &Arrival| matches!(it.stage, Stage::Receiving(_)) && now >= it.advanced + IDLE;
        let is_crowded =
            |all: &Self| all.0.values().filter(|it| it.person == person).count() >= PERSON_UPLOADS;
        let is_full =
            |all: &Self| all.0.values().map(|it| cost(&it.upload)).sum::<usize>() + wanted > limit;
        let (crowded, full) = (is_crowded(self), is_full(self));
        self.0.retain(|_, it| !(is_idle(it) && (full || (crowded && it.person == person))));
        !is_crowded(self) && !is_full(self)
    }
}

impl Node {
    pub(in crate::node) fn upload(&mut self, origin: Origin, mut upload: Upload) {
        let slice = std::mem::take(&mut upload.slice);
        let about = Request::from(upload.clone()).about();
        let notice = match self.take_slice(origin, &upload, &slice) {
            Ok((received, until_ms)) => {
                Receipt { group: upload.group, digest: upload.digest, received, until_ms }.into()
            }
            Err(denial) if denial.reason == Reason::Overloaded => {
                self.stats.refusals.refuse(about, Overload::Files, BUSY).into()
            }
            Err(denial) => about.refuse(denial),
        };
        self.notify(origin, notice);
    }

    /// Returns how much has been received, and until when the part is good if it is stored.
    fn take_slice(
        &mut self,
        origin: Origin,
        upload: &Upload,
        slice: &[u8],
    ) -> Result<(u32, u64), Denial> {
        let (shard, name) = self.locate_part(upload.group, &upload.digest)?;
        let (size, offset) = (upload.size as usize, upload.offset as usize);
        if size == 0
            || size > PART_BYTES
            || slice.len() > SLICE_BYTES
            || offset + slice.len() > size
        {
            return Err(
                Reason::TooLarge.because("a part is at most 1 MiB, and a slice 16 KiB of it")
            );
        }
        let person = self.sequencer.poster(origin.device, upload.group)?;
        if let Some(until_ms) = self.good_until(shard, name) {
            return Ok((upload.size, until_ms));
        }
        let (id, now) = ((name, origin.device), self.now.instant);
        if !self.files.uploads.0.contains_key(&id) {
            if offset > 0 || slice.is_empty() {
                return Ok((0, 0));
            }
            self.admit_upload(person, upload)?;
        }
        let arrival = self.files.uploads.0.entry(id).or_insert_with(|| {
            let stage = Stage::Receiving(Vec::with_capacity(size));
            Arrival { shard, person, upload: upload.clone(), origin, advanced: now, stage }
        });
        if arrival.upload.size != upload.size {
            return Err(Reason::Invalid.because("this part had another size"));
        }
        arrival.origin = origin;
        match &mut arrival.stage {
            Stage::Receiving(part) => {
                // Only a whole slice is progress, or a byte now and then would hold the room.
                if offset == part.len() && slice.len() == SLICE_BYTES.min(size - offset) {
                    part.extend_from_slice(slice);
                    arrival.advanced = now;
                }
                if part.len() < size {
                    return Ok((part.len() as u32, 0));
                }
                let part = Bytes::from(std::mem::take(part));
                self.jobs.push_back(Job(Work::Digest(id, part.clone())));
                arrival.stage = Stage::Hashing(part);
            }
            Stage::Hashing(_) => {}
            // Were it forgotten while thin links carry it, its sender would have to upload it again.
            Stage::Storing(_) => {
                arrival.advanced = now;
                self.deposit(id);
            }
        }
        Ok((upload.size, 0))
    }

    fn admit_upload(&mut self, person: AccountId, upload: &Upload) -> Result<(), Denial> {
        let (limits, now) = (&self.settings.files, self.now.instant);
        let left = (u64::from(limits.total_gib) << 30).saturating_sub(self.archive.blob_bytes());
        if self.space_level() >= SpaceLevel::NoFiles || left == 0 {
            return Err(Reason::TooLarge.because("the relays have no room for more files"));
        }
        // So one person gets at most half of the room, and the next half of the rest, or else one file.
        let share = left.min(self.file_room_bytes()).max(FILE_BYTES as u64);
        if self.archive.blob_bytes_of(person.high) > share {
            return Err(Reason::TooLarge
                .because("your files take more of the relays' room than is left for others"));
        }
        if self.files.stored.debt(person, now) >= DAY {
            return Err(Reason::TooLarge.because("you have sent too many files today"));
        }
        let room = (limits.upload_mib as usize) << 20;
        match self.files.uploads.make_room(person, cost(upload), room, now) {
            true => Ok(()),
            false => Err(Reason::Overloaded.because("too many files are being sent")),
        }
    }

    pub(in crate::node) fn part_hashed(&mut self, id: UploadId, hashed: &Bytes, digest: [u8; 32]) {
        let Some(arrival) = self.files.uploads.0.get_mut(&id) else { return };
        // The upload may have been forgotten and begun again, with other bytes.
        if !matches!(&arrival.stage, Stage::Hashing(part) if part.as_ptr() == hashed.as_ptr()) {
            return;
        }
        if arrival.upload.digest != digest[..] {
            let (origin, about) = (arrival.origin, Request::from(arrival.upload.clone()).about());
            self.files.uploads.0.remove(&id);
            let denial = Reason::Invalid.because("the part does not have that hash");
            return self.notify(origin, about.refuse(denial));
        }
        let daily = u64::from(self.settings.files.person_mib_per_day) << 20;
        let share =
            Duration::from_millis(DAY.as_millis() as u64 * cost(&arrival.upload) as u64 / daily);
        self.files.stored.spend(arrival.person, share, self.now.instant);
        arrival.stage = Stage::Storing(hashed.clone());
        self.deposit(id);
    }

    fn deposit(&mut self, id @ (name, _): UploadId) {
        let Some(Arrival { shard, person, upload, stage: Stage::Storing(part), .. }) =
            self.files.uploads.0.get(&id)
        else {
            return;
        };
        // The mark is the group's next record, by which a removed member is refused.
        let (time_ms, mark) = (self.now.wall_ms, self.sequencer.head(upload.group).unwrap_or(0));
        let since_ms = time_ms.saturating_sub(FRESH_MS);
        let blob = Blob { name, time_ms, mark }.charged_to(person.high, part.len() as u64);
        self.archive.put_blob(*shard, blob, since_ms, part.clone());
    }

    pub(in crate::node) fn part_stored(&mut self, shard: ShardId, name: BlobName) {
        let Some(until_ms) = self.good_until(shard, name) else { return };
        let senders = (name, DeviceId::default())..=(name, DeviceId::from_bytes([u8::MAX; 16]));
        let over: Vec<_> = self.files.uploads.0.extract_if(senders, |_, _| true).collect();
        for (_, Arrival { upload: Upload { group, digest, size, .. }, origin, .. }) in over {
            self.notify(origin, Receipt { group, digest, received: size, until_ms }.into());
        }
    }

    /// Until when a message may name this part, if it is stored and that leaves time enough.
    fn good_until(&self, shard: ShardId, name: BlobName) -> Option<u64> {
        let time_ms = self.archive.blobs(shard, name).map(|blob| blob.time_ms).max()?;
        (time_ms + FRESH_MS >= self.now.wall_ms).then_some(time_ms + GRACE_MS)
    }
}
