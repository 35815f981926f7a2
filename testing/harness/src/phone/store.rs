//! A phone's store, which is in memory and takes no time.

use std::collections::BTreeMap;

use hawser_client::Device;

#[derive(Default)]
pub(super) struct Store(BTreeMap<Vec<u8>, Vec<u8>>);

impl Store {
    /// Saves and reads until the device wants neither.
    pub(super) fn serve(&mut self, device: &mut Device, now_ms: u64) {
        loop {
            if let Some(batch) = device.poll_batch() {
                for (key, value) in batch.changes {
                    match value {
                        Some(value) => self.0.insert(key, value),
                        None => self.0.remove(&key),
                    };
                }
                device.handle_saved();
            } else if let Some(key) = device.poll_read() {
                device.handle_read(&key, self.0.get(&key).map(Vec::as_slice), now_ms);
            } else {
                return;
            }
        }
    }
}
