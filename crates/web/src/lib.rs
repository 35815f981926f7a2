//! The device behind the web app.
//!
//! It does no I/O. `web/src/worker` is its driver, and owns the sockets, the clock and IndexedDB.
//! Bytes cross as typed arrays, and all else as JSON in the shapes of `web/src/model.ts`.

mod deleted;
mod error;
mod notes;
mod phone;
mod queries;
mod queued;
mod requests;
mod rows;
mod views;

use hawser_client::history::{Missing, SegmentId};
use hawser_client::siblings::Siblings;
use hawser_client::{Action, Arrival, Config, Device, FrameQueue, LinkId, VerifyJob};
use hawser_protocol::LockedInvitation;
use hawser_protocol::wire::Invitation;
use js_sys::{Array, Uint8Array};
use serde_json::{Value, json};
use wasm_bindgen::prelude::*;

use crate::error::Error;
use crate::notes::Notes;
use crate::phone::Phone;

/// A [`Device`] with its conversations. It is driven as that is.
#[wasm_bindgen]
pub struct Core(Phone, FrameQueue);

/// Whose invitation this is, and to what.
#[wasm_bindgen]
pub fn describe(code: &str) -> Result<String, JsError> {
    let locked = code.parse::<LockedInvitation>().ok();
    let invitation = locked.as_ref().map_or_else(|| code.parse(), |it| Ok(it.outline().clone()))?;
    let Invitation { federation, grant, .. } = &invitation;
    let about = json!({
        "person": grant.handle,
        "invitation": rows::invitation(invitation.key()),
        "recovery": grant.recovery && invitation.link.is_none(),
        "locked": locked.is_some(),
        "federation": federation.name,
        "regions": federation.regions,
    });
    Ok(about.to_string())
}

/// The first byte of the keys that [`Core::load`] does not need, as [`Core::poll_read`] asks for them.
#[wasm_bindgen]
pub fn page_key_prefix() -> u8 {
    hawser_client::page_key_prefix()
}

/// Does what [`Core::poll_job`] gave.
#[wasm_bindgen]
pub fn verify(input: Vec<u8>, seed: &[u8]) -> Result<Vec<u8>, JsError> {
    Ok(VerifyJob::run(input, seed.try_into()?))
}

#[wasm_bindgen]
impl Core {
    /// A new device. Only a locked invitation needs its passcode.
    pub fn enrol(
        code: &str,
        passcode: &str,
        region: u32,
        seed: &[u8],
        now_ms: f64,
    ) -> Result<Core, JsError> {
        let invitation = match code.parse::<LockedInvitation>() {
            Ok(locked) => locked.unlock(passcode)?,
            Err(_) => code.parse()?,
        };
        let device = Device::enrol(&invitation, config(region), seed.try_into()?)?;
        let siblings = Siblings::for_new_device();
        let mut phone = Phone::new(device, Notes::new(region), siblings, now_ms as u64);
        phone.history.make_room();
        Ok(Self(phone, FrameQueue::default()))
    }

    /// The device that was saved so. Give it its history next.
    pub fn load(
        keys: Vec<Uint8Array>,
        values: Vec<Uint8Array>,
        notes: &str,
        seed: &[u8],
        now_ms: f64,
    ) -> Result<Core, JsError> {
        let notes = Notes::parse(notes)?;
        let pairs = keys.iter().zip(&values).map(|(key, value)| (key.to_vec(), value.to_vec()));
        let (own, pairs): (Vec<_>, Vec<_>) = pairs.partition(|(key, _)| key == Siblings::KEY);
        let siblings = Siblings::load(own.first().map(|(_, value)| &value[..]))?;
        let device = Device::load(pairs, config(notes.region), seed.try_into()?)?;
        Ok(Self(Phone::new(device, notes, siblings, now_ms as u64), FrameQueue::default()))
    }

    /// Takes back all that was saved of the history, but for its segments.
    pub fn restore(&mut self, head: &[u8], summaries: Vec<Uint8Array>) -> Result<(), JsError> {
        Ok(self.0.history.restore(head, summaries.iter().map(Uint8Array::to_vec))?)
    }

    /// Takes a segment of the history that was missing.
    pub fn supply(&mut self, id: SegmentId, segment: &[u8], wall_ms: f64) -> Result<(), JsError> {
        Ok(self.0.history.supply(id, segment, self.0.clock(wall_ms as u64))?)
    }

    /// Answers a query, or carries out a command. Pass the answer on only after saving. If it is
    /// `{ missing }`, supply those segments and call again.
    pub fn call(&mut self, request: &str, now_ms: f64) -> Result<String, JsError> {
        answer(requests::serve(&mut self.0, serde_json::from_str(request)?, now_ms as u64))
    }

    /// Mixes in a new seed.
    pub fn reseed(&mut self, seed: &[u8]) -> Result<(), JsError> {
        self.0.device.reseed(seed.try_into()?);
        Ok(())
    }

    /// Queues a file, of which `about` says the rest. It is a command, as for [`Self::call`].
    pub fn send_file(
        &mut self,
        about: &str,
        file: Vec<u8>,
        thumbnail: Vec<u8>,
        now_ms: f64,
    ) -> Result<String, JsError> {
        let about = serde_json::from_str(about)?;
        answer(
            self.0.send_file(about, file.into(), thumbnail.into(), now_ms as u64).map(Value::from),
        )
    }

    /// Begins a backup. The request `step` goes on with this, and with the next.
    pub fn begin_backup(&mut self, passphrase: &str, salt: &[u8]) -> Result<(), JsError> {
        Ok(self.0.begin_backup(passphrase, salt.try_into()?)?)
    }

    /// Begins to take in a backup of this length.
    pub fn begin_restore(&mut self, file_bytes: f64, passphrase: &str) -> Result<(), JsError> {
        Ok(self.0.begin_restore(file_bytes as u64, passphrase)?)
    }

    /// Where the part of that file begins and ends which the next step needs.
    pub fn poll_backup_read(&self) -> Option<Vec<f64>> {
        self.0.poll_backup_read().map(|it| vec![it.start as f64, it.end as f64])
    }

    /// Takes that part.
    pub fn handle_backup_read(&mut self, bytes: &[u8]) -> Result<(), JsError> {
        Ok(self.0.handle_backup_read(bytes)?)
    }

    /// The position of the copy of a file that the next step of a backup would take.
    pub fn poll_backup_copy(&self) -> Option<f64> {
        self.0.poll_backup_copy().map(|it| it as f64)
    }

    /// Takes that copy, if there is one.
    pub fn handle_backup_copy(&mut self, file: &[u8]) -> Result<(), JsError> {
        Ok(self.0.handle_backup_copy(file)?)
    }

    /// What has been made of a backup or an export since this was last called.
    pub fn take_made(&mut self) -> Result<Vec<u8>, JsError> {
        Ok(self.0.take_made()?)
    }

    /// Drops any connection, and looks for a relay afresh. Until the first call, it is offline.
    pub fn reconnect(&mut self, now_ms: f64) {
        self.0.device.go_offline();
        self.0.device.go_online(now_ms as u64);
    }

    /// The user has come back to the page, so the link should be checked at once.
    pub fn expect_news(&mut self, now_ms: f64) {
        self.0.device.expect_news(now_ms as u64);
    }

    /// A frame has come. This and the next two only queue something for [`Self::deliver`].
    pub fn push_frame(&mut self, link: u32, frame: Vec<u8>) {
        self.1.push(LinkId(link), Arrival::Frame(frame.into()));
    }

    /// Part of a frame has come.
    pub fn push_activity(&mut self, link: u32) {
        self.1.push(LinkId(link), Arrival::Activity);
    }

    /// A dial has failed, or a connection has ended.
    pub fn push_closed(&mut self, link: u32) {
        self.1.push(LinkId(link), Arrival::Closed);
    }

    /// `[id, input]`, for another worker to [`verify`].
    pub fn poll_job(&mut self) -> Option<Array> {
        let VerifyJob { id, input } = self.1.poll_job(&self.0.device)?;
        Some(Array::of2(&id.into(), &bytes(&input)))
    }

    /// Takes that job's output, which is empty if it could not be run.
    pub fn handle_verified(&mut self, id: u32, output: &[u8]) {
        self.1.handle_verified(id, output);
    }

    /// Gives the device the next thing that is queued, if that is ready. Returns whether it was.
    pub fn deliver(&mut self, now_ms: f64) -> bool {
        self.1.deliver(&mut self.0.device, now_ms as u64)
    }

    /// Whether anything is queued.
    pub fn has_arrivals(&self) -> bool {
        !self.1.is_empty()
    }

    /// Whether anything is queued that waits for no job.
    pub fn can_deliver(&self) -> bool {
        self.1.is_ready()
    }

    /// Does whatever is due.
    pub fn handle_timeout(&mut self, now_ms: f64) {
        self.0.handle_timeout(now_ms as u64);
    }

    /// When to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Option<f64> {
        self.0.poll_timeout().map(|time_ms| time_ms as f64)
    }

    /// When to call [`Self::prepare`], by the wall clock.
    pub fn poll_history_timeout(&self) -> Option<f64> {
        self.0.history.poll_timeout().map(|time_ms| time_ms as f64)
    }

    /// Whether entries are waiting for segments. Until none are, frames should wait too.
    pub fn is_behind(&self) -> bool {
        self.0.history.is_behind()
    }

    /// Must come before each [`Self::poll_batch`]. Returns the segments with which it could go on.
    /// `copies` has the position and then the size of each saved copy of a file, oldest first.
    pub fn prepare(&mut self, wall_ms: f64, now_ms: f64, copies: &[f64]) -> Vec<SegmentId> {
        let copies = copies.as_chunks().0.iter().map(|&[at, bytes]| (at as u64, bytes as u64));
        self.0.files.stored = copies.collect();
        self.0.prepare(wall_ms as u64, now_ms as u64).err().map_or(Vec::new(), |Missing(ids)| ids)
    }

    /// `[changes, [head, summaries, segments], notes, files]`, to save in one transaction before any
    /// other call.
    pub fn poll_batch(&mut self) -> Option<Array> {
        let phone::Batch { changes, history, notes, files } = self.0.poll_batch()?;
        let changes = changes.iter().map(|(key, value)| Array::of2(&bytes(key), &nullable(value)));
        let [summaries, segments] = [history.summaries, history.segments].map(|list| {
            Array::from_iter(
                list.iter().map(|(id, value)| Array::of2(&(*id).into(), &nullable(value))),
            )
        });
        let history = Array::of3(&nullable(&history.head), &summaries, &segments);
        let files =
            files.iter().map(|(at, file)| Array::of2(&(*at as f64).into(), &nullable(file)));
        Some(Array::of4(
            &Array::from_iter(changes),
            &history,
            &notes.into(),
            &Array::from_iter(files),
        ))
    }

    /// The page has been given the copy at this position, so the storage limit may now drop it.
    pub fn handle_copy_taken(&mut self, position: f64) {
        self.0.files.untaken.remove(&(position as u64));
    }

    /// The last batch is durable.
    pub fn handle_saved(&mut self) {
        self.0.handle_saved();
    }

    /// The key of a saved pair that the device is waiting for.
    pub fn poll_read(&self) -> Option<Vec<u8>> {
        self.0.device.poll_read()
    }

    /// Takes that pair's value, if the store has one.
    pub fn handle_read(&mut self, key: &[u8], value: Option<Vec<u8>>, now_ms: f64) {
        self.0.device.handle_read(key, value.as_deref(), now_ms as u64);
    }

    /// `["dial", link, address]`, `["send", link, frame]` or `["close", link]`.
    pub fn poll_action(&mut self) -> Option<Array> {
        let (verb, link, object) = match self.0.device.poll_action()? {
            Action::Dial { link, to, .. } => ("dial", link, to.address.into()),
            Action::Send { link, frame } => ("send", link, bytes(&frame)),
            Action::Close { link } => ("close", link, JsValue::UNDEFINED),
        };
        Some(Array::of3(&verb.into(), &link.0.into(), &object))
    }

    /// What the page should be told, as a list.
    pub fn poll_news(&mut self) -> String {
        serde_json::Value::from(self.0.poll_news()).to_string()
    }
}

fn answer(result: Result<Value, Error>) -> Result<String, JsError> {
    Ok(match result {
        Err(Error::Missing(Missing(ids))) => json!({ "missing": ids }).to_string(),
        result => result?.to_string(),
    })
}

fn config(region: u32) -> Config {
    // A browser checks the host in a relay's address, and cannot learn the relay's name.
    // A page stays open for days, and its user goes on writing while a change is under way.
    // The credit covers verifying, handling and saving, and then a round trip.
    Config {
        credit_bytes: 4 << 20,
        any_relay: true,
        checks_names: false,
        awaits_intents: false,
        ..Config::watchful(region)
    }
}

fn bytes(bytes: &[u8]) -> JsValue {
    Uint8Array::from(bytes).into()
}

fn nullable(value: &Option<impl AsRef<[u8]>>) -> JsValue {
    value.as_ref().map_or(JsValue::NULL, |value| bytes(value.as_ref()))
}
