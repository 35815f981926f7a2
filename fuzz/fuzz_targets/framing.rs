//! Frames on a QUIC stream, however it is cut and reordered, and notices that go in chunks.

#![no_main]

use hawser_net::quic::{Reassembler, Reorder};
use hawser_protocol::chunks;
use hawser_protocol::wire::{Message, RelayFrame};

const LIMIT: usize = 700;

/// The frames in a stream that arrives as these pieces, and whether one was too large.
fn frames<'a>(pieces: impl Iterator<Item = (usize, &'a [u8])>) -> (Vec<Vec<u8>>, bool) {
    let (mut reorder, mut reassembler) = (Reorder::default(), Reassembler::default());
    let (mut frames, mut is_refused) = (Vec::new(), false);
    for (offset, piece) in pieces {
        reorder.put(offset as u64, piece, |mut bytes| {
            while !is_refused {
                match reassembler.read(&mut bytes, LIMIT) {
                    Ok(Some(frame)) => frames.push(frame),
                    Ok(None) => break,
                    Err(_) => is_refused = true,
                }
            }
        });
        assert!(reassembler.held_bytes() <= LIMIT);
    }
    assert_eq!(reorder.held_bytes(), 0);
    (frames, is_refused)
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let [size, order, stream @ ..] = data else { return };
    let size = usize::from(*size) + 1;
    let mut pieces = Vec::from_iter((0..).step_by(size).zip(stream.chunks(size)));
    pieces.sort_by_key(|(offset, _)| (offset / size) ^ usize::from(*order));
    assert_eq!(frames(pieces.into_iter()), frames([(0, stream)].into_iter()));

    drop(chunks::join(stream.to_vec().into(), None));
    let notices = RelayFrame::decode(stream).unwrap_or_default().notices;
    for notice in notices.into_iter().filter_map(|it| it.kind) {
        if let Ok((bytes, rest)) = chunks::split(notice.clone())
            && let Ok(joined) = chunks::join(bytes, Some(rest))
        {
            assert_eq!(joined, notice);
        }
    }
});
