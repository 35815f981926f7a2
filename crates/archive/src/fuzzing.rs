//! Every decoder of this crate, for a fuzzer. Checksums are made right, so that it gets past them.

use bytes::Bytes;

use crate::{
    model::control::Control, model::format, model::fragment::Fragment, model::ids::ShardId,
    model::index, model::message::Message, model::run, model::snapshot::Snapshot,
};

/// Gives the same bytes to each decoder. Any result will do but a panic or a large allocation.
pub fn decode(data: &[u8]) {
    let bytes = Bytes::copy_from_slice(data);
    if let Ok((Message::Got(piece), payload)) = Message::decode(bytes.clone(), 3)
        && piece.length < 1 << 20
    {
        drop(piece.fragment.unframe(&piece.range(), &payload));
    }
    drop(Control::decode(data));
    drop(Snapshot::decode(&[data, &format::checksum(data).to_le_bytes()].concat()));
    run::read(&bytes).for_each(drop);
    index::pointers(index::pruned(data, 1)).for_each(drop);
    let name = String::from_utf8_lossy(data);
    if let Some(fragment) = Fragment::parse(ShardId(0), &name).or(Fragment::parse_kept(&name)) {
        assert!(fragment.file_length() > fragment.width());
    }
}
