//! Taking a DeviceFrame apart, in memory that its size bounds.

use bytes::{Buf, Bytes};
use hawser_protocol::fields::{fields, take_delimited};
use hawser_protocol::limits::{ASK_BYTES, REQUEST_FIELDS};
use hawser_protocol::wire::{
    AccountId, Addition, Block, Follow, Message, PushCursor, Reason, Removal, Request, Sibling,
};
use hawser_protocol::{Denial, DeviceId};

/// The key that precedes each request in a DeviceFrame.
const REQUEST_KEY: u8 = 0x0a;
/// The key of an Ask in a Request.
const ASK_KEY: u64 = 8 << 3 | 2;
/// That of a packed Post, which has no fields.
const PACKED_POST_KEY: u64 = 15 << 3 | 2;
/// The items of a request's lists may take this much memory, and so much more for each of its
/// bytes. Every real item has a name, a key or a signature, and takes less.
const FREE_BYTES: usize = 4 << 10;
const SWELLING: usize = 8;

/// The memory for one item of a list, and the number of each of its fields that is a list or holds one.
struct Lists(usize, &'static [(u64, Lists)]);

const fn item<T>() -> Lists {
    Lists(size_of::<T>(), &[])
}

const REMOVAL: Lists = Lists(
    size_of::<Removal>(),
    &[(3, item::<DeviceId>()), (6, item::<Sibling>()), (7, item::<AccountId>())],
);
const HELLO: Lists = Lists(0, &[(4, item::<Follow>()), (8, item::<Follow>())]);
const ASK: Lists = Lists(0, &[(3, REMOVAL), (5, item::<Addition>())]);
const PROPOSE: Lists = Lists(0, &[(3, item::<Bytes>())]);
const COMMIT: Lists = Lists(0, &[(4, item::<Bytes>())]);
const STOCK: Lists = Lists(0, &[(2, item::<Bytes>())]);
const OFFERS: Lists = Lists(0, &[(1, item::<Follow>())]);
const POST: Lists = Lists(0, &[(4, item::<DeviceId>())]);
const DATED_POST: Lists = Lists(0, &[(1, POST)]);
const PUSH_REPORT: Lists = Lists(0, &[(4, item::<PushCursor>())]);
const BLOCK_LIST: Lists = Lists(0, &[(2, item::<Block>())]);
const REQUEST: Lists = Lists(
    0,
    &[
        (1, POST),
        (2, HELLO),
        (8, ASK),
        (9, PROPOSE),
        (10, COMMIT),
        (11, STOCK),
        (22, DATED_POST),
        (24, OFFERS),
        (30, PUSH_REPORT),
        (40, BLOCK_LIST),
    ],
);

impl Lists {
    /// The memory that decoding would take for the items of a message's lists, at any depth.
    fn weigh(&self, message: &[u8]) -> Result<usize, Denial> {
        if self.1.is_empty() {
            return Ok(self.0);
        }
        fields(message).try_fold(self.0, |sum, field| {
            let (key, value) = field?;
            let lists = self.1.iter().find(|(number, _)| *number == key >> 3);
            Ok(sum + lists.map_or(Ok(0), |(_, lists)| lists.weigh(value))?)
        })
    }
}

/// Copies, so that no small field that the node keeps can hold on to a large frame.
pub(crate) fn next_request(frame: &mut &[u8]) -> Result<Request, Denial> {
    if frame.get_u8() != REQUEST_KEY {
        return Err(Reason::Malformed.because("this is not a DeviceFrame"));
    }
    let request =
        take_delimited(frame).ok_or_else(|| Reason::Malformed.because("it is cut short"))?;
    if request.len() > REQUEST_FIELDS {
        check_fields(request)?;
    }
    if REQUEST.weigh(request)? > FREE_BYTES + SWELLING * request.len() {
        return Err(Reason::TooLarge.because("a request has too many items"));
    }
    let request = Request::decode(request).map_err(|error| Reason::Malformed.because(error))?;
    request.unpacked().ok_or_else(|| Reason::Malformed.because("a packed Post is cut short"))
}

/// Refuses a request that has more fields than any may, or a larger Ask.
fn check_fields(request: &[u8]) -> Result<(), Denial> {
    let (mut count, mut ask_bytes) = (0, 0);
    for kind in fields(request) {
        let (key, kind) = kind?;
        let kind = if key == PACKED_POST_KEY { &[] } else { kind };
        // Only an Ask has lists within a list.
        ask_bytes += if key == ASK_KEY { kind.len() } else { 0 };
        count += fields(kind).take(REQUEST_FIELDS).try_fold(1, |n, it| it.map(|_| n + 1))?;
        if count > REQUEST_FIELDS || ask_bytes > ASK_BYTES {
            return Err(Reason::TooLarge.because("a request has too many items"));
        }
    }
    Ok(())
}
