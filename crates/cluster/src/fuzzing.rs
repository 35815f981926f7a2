//! Every decoder of this crate, for a fuzzer.

use bytes::Bytes;

use crate::codec::{Reader, Writer};
use crate::driver::hello::Hello;
use crate::ids::NodeId;
use crate::lane::Inbox;
use crate::storage::{ShardState, SnapshotMeta};
use crate::wire::{Item, Route};

/// Gives the same bytes to each decoder. Any result will do but a panic or a large allocation.
pub fn decode(data: &[u8]) {
    let (bytes, route) = (Bytes::copy_from_slice(data), Route { from: NodeId(1), to: NodeId(0) });
    drop(Hello::decode(bytes.clone()));
    _ = ShardState::decode(&mut Reader(bytes.clone()));
    drop(SnapshotMeta::decode(&mut Reader(bytes.clone())));
    if let Ok(item) = Item::decode(&mut Reader(bytes.clone()), route) {
        let mut again = Writer::default();
        item.encode(&mut again);
        assert!(Item::decode(&mut Reader(again.finish()), route).is_ok());
    }
    let (mut frames, mut inbox) = (Reader(bytes), Inbox::default());
    while let Ok(frame) = frames.bytes() {
        drop(inbox.open(frame, route));
    }
}
