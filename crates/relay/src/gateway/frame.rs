//! Taking a DeviceFrame apart, in memory that its size bounds.

use bytes::Buf;
use hawser_protocol::Denial;
use hawser_protocol::fields::{fields, take_delimited};
use hawser_protocol::limits::{ASK_BYTES, REQUEST_FIELDS};
use hawser_protocol::wire::{Message, Reason, Request};

/// The key that precedes each request in a DeviceFrame.
const REQUEST_KEY: u8 = 0x0a;
/// The key of an Ask in a Request.
const ASK_KEY: u64 = 8 << 3 | 2;

/// Copies, so that no small field that the node keeps can hold on to a large frame.
pub(super) fn next_request(frame: &mut &[u8]) -> Result<Request, Denial> {
    if frame.get_u8() != REQUEST_KEY {
        return Err(Reason::Malformed.because("this is not a DeviceFrame"));
    }
    let request =
        take_delimited(frame).ok_or_else(|| Reason::Malformed.because("it is cut short"))?;
    if request.len() > REQUEST_FIELDS {
        check_swelling(request)?;
    }
    Request::decode(request).map_err(|error| Reason::Malformed.because(error))
}

/// Refuses a request that would take many times its own size to decode, as a list of empty items does.
fn check_swelling(request: &[u8]) -> Result<(), Denial> {
    let (mut count, mut ask_bytes) = (0, 0);
    for kind in fields(request) {
        let (key, kind) = kind?;
        // Only an Ask has lists within a list.
        ask_bytes += if key == ASK_KEY { kind.len() } else { 0 };
        count += fields(kind).take(REQUEST_FIELDS).try_fold(1, |n, it| it.map(|_| n + 1))?;
        if count > REQUEST_FIELDS || ask_bytes > ASK_BYTES {
            return Err(Reason::TooLarge.because("a request has too many items"));
        }
    }
    Ok(())
}
