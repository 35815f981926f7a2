//! The items that an edge and its relay send each other. Each begins with a byte for its kind.
//!
//! Sessions go by the edge's own ids. Parts that the device protocol has are encoded as it does.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use hawser_protocol::wire::{Entry, Message, Offers, Relays, Request, Stalled};
use hawser_protocol::{DeviceId, Ending, GroupId};
use hawser_sequencer::{Layout, LoggedMessage, MessageRun};

use super::packed;
use super::stream::Fault;
use crate::balance::EdgeReport;
use crate::link::{
    Access, Caller, Command, Content, Page, Position, Publication, Seating, SessionId, Update,
};

/// The most members that one answer to a presence query may name.
const PRESENT: usize = 256;
/// An edge's report holds little but its address.
const REPORT_BYTES: usize = 400;

/// From an edge.
#[derive(Debug, Clone, PartialEq)]
pub(super) enum Up {
    /// A request and any tag, as a DeviceFrame holds them. It is decoded only once its sender is known.
    Request(Caller, Bytes),
    /// The same, of an Offers whose cursors are to be located.
    Locate(Caller, Bytes),
    /// A Read, a Peek, a Withdraw, a Present or a Closed.
    Command(Command),
    Report(EdgeReport),
    /// Asks for a [`Down::Pong`] with this number.
    Ping(u64),
}

/// From a relay.
#[derive(Debug, Clone, PartialEq)]
pub(super) enum Down {
    /// A link's first, which comes after all else that an edge must know of the relay.
    Standing(Standing),
    Update(Update),
    Pong(u64),
    /// The next [piece](super::pieces).
    Piece(Bytes),
    /// An Entry that lacks the pieces with these numbers: its tree, and its Welcome.
    Entry(Caller, [Option<u64>; 2], Box<Entry>),
    /// No piece before this one will be named again.
    ForgetPieces(u64),
}

/// What a relay's gateways would be doing.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Standing {
    Closed,
    Open,
    Stalled(Option<Stalled>),
}

/// Every kind of item.
mod kind {
    pub(super) const REQUEST: u8 = 1;
    pub(super) const LOCATE: u8 = 2;
    pub(super) const READ: u8 = 3;
    pub(super) const PRESENT: u8 = 4;
    pub(super) const CLOSED: u8 = 5;
    pub(super) const PING: u8 = 6;
    pub(super) const PEEK: u8 = 7;
    pub(super) const WITHDRAW: u8 = 8;
    pub(super) const REPORT: u8 = 16;

    pub(super) const STANDING: u8 = 32;
    pub(super) const PONG: u8 = 33;
    pub(super) const MESSAGES: u8 = 34;
    pub(super) const PUBLISH: u8 = 35;
    pub(super) const NOTIFY: u8 = 36;
    pub(super) const POSITION: u8 = 37;
    pub(super) const PAGE: u8 = 38;
    pub(super) const PRESENCE_QUERY: u8 = 39;
    pub(super) const SEATS_DUE: u8 = 40;
    pub(super) const PUSH: u8 = 41;
    pub(super) const REVOKED: u8 = 42;
    pub(super) const RELAYS: u8 = 43;
    pub(super) const RETENTION: u8 = 44;
    pub(super) const STALE: u8 = 45;
    pub(super) const DISMISS: u8 = 46;
    pub(super) const VERSION: u8 = 47;
    pub(super) const LINK_KEY: u8 = 48;
    pub(super) const PACKED_MESSAGES: u8 = 49;
    pub(super) const PIECE: u8 = 56;
    pub(super) const ENTRY: u8 = 57;
    pub(super) const FORGET_PIECES: u8 = 58;
    pub(super) const ROSTER: u8 = 64;
}

/// How messages' records are written.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Form {
    /// As they are, which is all that an edge of version 6 reads.
    Whole,
    Packed,
}

pub(super) fn put_ping(number: u64, out: &mut Vec<u8>) {
    out.put_u8(kind::PING);
    out.put_u64(number);
}

/// # Panics
///
/// On a command that only a relay's own gateways give.
pub(super) fn put_command(command: Command, out: &mut Vec<u8>) {
    let mut put_request = |kind, caller, request: Request| {
        out.put_u8(kind);
        put_caller(caller, out);
        prost::encoding::message::encode(1, &request, out);
    };
    match command {
        Command::Request(caller, request) => put_request(kind::REQUEST, caller, request),
        Command::Tagged(caller, framed) => {
            out.put_u8(kind::REQUEST);
            put_caller(caller, out);
            out.put_slice(&framed);
        }
        Command::Offers(caller, asked) => put_request(kind::REQUEST, caller, asked.into()),
        Command::Locate { caller, cursors } => {
            put_request(kind::LOCATE, caller, Offers { cursors, ..Offers::default() }.into());
        }
        Command::Read { gateway, group, from, bytes, ahead_bytes, is_open } => {
            out.put_slice(&[kind::READ, gateway]);
            put_place(group, from, out);
            out.put_u32(bytes as u32);
            out.put_u32(ahead_bytes as u32);
            out.put_u8(is_open.into());
        }
        Command::Peek { gateway, group, from, bytes } => {
            out.put_slice(&[kind::PEEK, gateway]);
            put_place(group, from, out);
            out.put_u32(bytes as u32);
        }
        Command::Withdraw { gateway, group, from } => {
            out.put_slice(&[kind::WITHDRAW, gateway]);
            put_place(group, from, out);
        }
        Command::Present { asker, group, callers } => {
            out.put_u8(kind::PRESENT);
            out.put_u32(asker);
            out.put_slice(&group.to_bytes());
            callers.into_iter().take(PRESENT).for_each(|caller| put_caller(caller, out));
        }
        Command::EdgeReport(_, report) => {
            out.put_u8(kind::REPORT);
            postcard::to_io(&(&report, report.load.readers), out).expect("it is plain data");
        }
        Command::Crowded(_) | Command::Readers { .. } => unreachable!("it is not for the relay"),
        Command::Closed(session) => {
            out.put_u8(kind::CLOSED);
            out.put_u64(session.0);
        }
    }
}

impl Up {
    pub(super) fn decode(item: Bytes) -> Result<Self, Fault> {
        let it = &mut Reader(item);
        Ok(match it.u8()? {
            kind::REQUEST => Self::Request(it.caller()?, it.rest()),
            kind::LOCATE => Self::Locate(it.caller()?, it.rest()),
            kind::READ => Self::Command(Command::Read {
                gateway: it.u8()?,
                group: it.group()?,
                from: it.u64()?,
                bytes: it.u32()? as usize,
                ahead_bytes: it.u32()? as usize,
                is_open: it.u8()? != 0,
            }),
            kind::PEEK => Self::Command(Command::Peek {
                gateway: it.u8()?,
                group: it.group()?,
                from: it.u64()?,
                bytes: it.u32()? as usize,
            }),
            kind::WITHDRAW => Self::Command(Command::Withdraw {
                gateway: it.u8()?,
                group: it.group()?,
                from: it.u64()?,
            }),
            kind::PRESENT if it.0.len() <= (1 + PRESENT) * size_of::<Caller>() => {
                let (asker, group) = (it.u32()?, it.group()?);
                Self::Command(Command::Present { asker, group, callers: it.all(Reader::caller)? })
            }
            kind::CLOSED => Self::Command(Command::Closed(SessionId(it.u64()?))),
            kind::REPORT if it.0.len() <= REPORT_BYTES => Self::Report(it.report()?),
            kind::PING => Self::Ping(it.u64()?),
            _ => return Err(Fault::Unreadable),
        })
    }
}

/// Writes the messages of many groups as one item, which decodes as one [`MessageRun`].
pub(super) fn put_messages(messages: &[(GroupId, u64, &[u8])], form: Form, out: &mut Vec<u8>) {
    out.reserve(messages.iter().map(|(.., record)| 32 + record.len()).sum());
    if form == Form::Packed {
        out.put_u8(kind::PACKED_MESSAGES);
        return packed::put_run(messages, out);
    }
    out.put_u8(kind::MESSAGES);
    for (group, number, record) in messages {
        put_place(*group, *number, out);
        put_bytes(record, out);
    }
}

impl Down {
    /// # Panics
    ///
    /// On an update that is not sent as it is: messages, advice, and the node's standing.
    pub(super) fn encode(&self, form: Form, out: &mut Vec<u8>) {
        match self {
            Self::Standing(standing) => {
                out.put_u8(kind::STANDING);
                match standing {
                    Standing::Closed => out.put_u8(0),
                    Standing::Open => out.put_u8(1),
                    Standing::Stalled(None) => out.put_u8(2),
                    Standing::Stalled(Some(notice)) => {
                        out.put_u8(3);
                        notice.encode_raw(out);
                    }
                }
            }
            Self::Pong(number) => {
                out.put_u8(kind::PONG);
                out.put_u64(*number);
            }
            Self::Piece(piece) => {
                out.put_u8(kind::PIECE);
                out.put_slice(piece);
            }
            Self::Entry(caller, pieces, entry) => {
                out.put_u8(kind::ENTRY);
                put_caller(*caller, out);
                pieces.iter().for_each(|number| put_option(*number, out));
                entry.encode_raw(out);
            }
            Self::ForgetPieces(first) => {
                out.put_u8(kind::FORGET_PIECES);
                out.put_u64(*first);
            }
            Self::Update(update) => put_update(update, form, out),
        }
    }

    pub(super) fn decode(item: Bytes) -> Result<Self, Fault> {
        let it = &mut Reader(item);
        Ok(Self::Update(match it.u8()? {
            kind::STANDING => {
                return Ok(Self::Standing(match it.u8()? {
                    0 => Standing::Closed,
                    1 => Standing::Open,
                    2 => Standing::Stalled(None),
                    _ => Standing::Stalled(Some(it.last()?)),
                }));
            }
            kind::PONG => return Ok(Self::Pong(it.u64()?)),
            kind::PIECE => return Ok(Self::Piece(Bytes::copy_from_slice(&it.0))),
            kind::ENTRY => {
                return Ok(Self::Entry(it.caller()?, [it.option()?, it.option()?], it.last()?));
            }
            kind::FORGET_PIECES => return Ok(Self::ForgetPieces(it.u64()?)),
            kind::MESSAGES => Update::Messages(Arc::new(vec![it.run()?])),
            kind::PACKED_MESSAGES => {
                Update::Messages(Arc::new(vec![packed::read_run(&it.0).ok_or(Fault::Unreadable)?]))
            }
            kind::PUBLISH => Update::Publish(Publication {
                group: it.group()?,
                number: it.u64()?,
                record: Bytes::copy_from_slice(&it.bytes()?),
                seating: it.0.has_remaining().then(|| it.seating().map(Arc::new)).transpose()?,
            }),
            kind::NOTIFY => Update::Notify(it.caller()?, it.last()?),
            kind::POSITION => Update::Position(SessionId(it.u64()?), it.position()?),
            kind::PAGE => Update::Page(it.u8()?, it.page()?),
            kind::PRESENCE_QUERY => Update::PresenceQuery {
                asker: it.u32()?,
                group: it.group()?,
                count: it.u8()?.into(),
                is_repeat: it.u8()? != 0,
            },
            kind::SEATS_DUE => Update::SeatsDue(it.group()?, it.u8()? != 0),
            kind::PUSH => Update::Push(it.device()?, it.last()?),
            kind::REVOKED => Update::Revoked(
                it.device()?,
                if it.u8()? == 0 { Ending::Revoked } else { Ending::Expired },
            ),
            kind::RELAYS => Update::Relays(it.last::<Relays>()?.relays.into()),
            kind::RETENTION => Update::Retention(it.last()?),
            kind::STALE => Update::Stale(it.layout()?, it.all(Reader::u16)?.into()),
            kind::ROSTER => Update::Roster(Arc::new(it.plain()?)),
            kind::VERSION => Update::Version(it.u32()?),
            kind::LINK_KEY => Update::LinkKey(Bytes::copy_from_slice(&it.array::<32>()?)),
            kind::DISMISS => Update::Dismiss(it.caller()?),
            _ => return Err(Fault::Unreadable),
        }))
    }
}

fn put_update(update: &Update, form: Form, out: &mut Vec<u8>) {
    match update {
        Update::Publish(Publication { group, number, record, seating }) => {
            out.put_u8(kind::PUBLISH);
            put_place(*group, *number, out);
            put_bytes(record, out);
            seating.iter().for_each(|seating| put_seating(seating, out));
        }
        Update::Notify(caller, notice) => {
            out.put_u8(kind::NOTIFY);
            put_caller(*caller, out);
            out.reserve(notice.encoded_len());
            notice.encode_raw(out);
        }
        Update::Position(session, Position { cursor, head, epoch, sequence, access }) => {
            out.put_u8(kind::POSITION);
            [session.0, *head, *epoch].into_iter().for_each(|it| out.put_u64(it));
            put_option(*sequence, out);
            let (kind, end) = match access {
                Access::Open => (0, 0),
                Access::Until(end) => (1, *end),
                Access::None => (2, 0),
                Access::RolledBack => (3, 0),
            };
            out.put_u8(kind);
            out.put_u64(end);
            cursor.encode_raw(out);
        }
        Update::Page(gateway, Page { group, from, content }) => {
            out.put_slice(&[kind::PAGE, *gateway]);
            put_place(*group, *from, out);
            match content {
                Content::Records(records) => {
                    out.reserve(1 + records.iter().map(|it| 4 + it.len()).sum::<usize>());
                    out.put_u8(if form == Form::Packed { 4 } else { 0 });
                    match form {
                        Form::Whole => records.iter().for_each(|record| put_bytes(record, out)),
                        Form::Packed => packed::put_page((*group, *from), records, out),
                    }
                }
                Content::Expired(first_kept) => {
                    out.put_u8(1);
                    out.put_u64(*first_kept);
                }
                Content::Unavailable => out.put_u8(2),
                Content::NotInMemory => out.put_u8(3),
            }
        }
        Update::PresenceQuery { asker, group, count, is_repeat } => {
            out.put_u8(kind::PRESENCE_QUERY);
            out.put_u32(*asker);
            out.put_slice(&group.to_bytes());
            out.put_slice(&[(*count).try_into().unwrap_or(u8::MAX), (*is_repeat).into()]);
        }
        Update::SeatsDue(group, are_due) => {
            out.put_u8(kind::SEATS_DUE);
            out.put_slice(&group.to_bytes());
            out.put_u8((*are_due).into());
        }
        Update::Push(device, notice) => {
            out.put_u8(kind::PUSH);
            out.put_slice(&device.to_bytes());
            notice.encode_raw(out);
        }
        Update::Revoked(device, ending) => {
            out.put_u8(kind::REVOKED);
            out.put_slice(&device.to_bytes());
            out.put_u8((*ending == Ending::Expired).into());
        }
        Update::Relays(relays) => {
            out.put_u8(kind::RELAYS);
            Relays { relays: relays.to_vec() }.encode_raw(out);
        }
        Update::Retention(retention) => {
            out.put_u8(kind::RETENTION);
            retention.encode_raw(out);
        }
        Update::Stale(layout, shards) => {
            out.put_slice(&[kind::STALE, layout.regions]);
            out.put_u16(layout.shards_per_region);
            shards.iter().for_each(|shard| out.put_u16(*shard));
        }
        Update::Version(version) => {
            out.put_u8(kind::VERSION);
            out.put_u32(*version);
        }
        Update::LinkKey(key) => {
            out.put_u8(kind::LINK_KEY);
            out.put_slice(key);
        }
        Update::Dismiss(caller) => {
            out.put_u8(kind::DISMISS);
            put_caller(*caller, out);
        }
        Update::Roster(roster) => {
            out.put_u8(kind::ROSTER);
            postcard::to_io(&**roster, out).expect("it is plain data");
        }
        Update::Messages(_)
        | Update::Advice(_)
        | Update::RevokedEdges(_)
        | Update::Parting
        | Update::Stalled(_)
        | Update::Stuck
        | Update::Resumed
        | Update::Serving(_)
        | Update::NewRelay => unreachable!("the feeder passes on no such update"),
    }
}

fn put_seating(seating: &Seating, out: &mut Vec<u8>) {
    put_bytes(&seating.offer.encode_to_vec(), out);
    out.put_u32(seating.added.len() as u32);
    for device in &seating.added {
        out.put_slice(&device.to_bytes());
        put_option(seating.returning.get(device).copied(), out);
        let place = seating.placed.get(device);
        out.put_u8(place.is_some().into());
        place.iter().for_each(|seat| put_bytes(&seat.encode_to_vec(), out));
    }
    seating.removed.iter().for_each(|device| out.put_slice(&device.to_bytes()));
}

fn put_caller(caller: Caller, out: &mut Vec<u8>) {
    out.put_u64(caller.session.0);
    out.put_slice(&caller.device.to_bytes());
}

fn put_place(group: GroupId, number: u64, out: &mut Vec<u8>) {
    out.put_slice(&group.to_bytes());
    out.put_u64(number);
}

fn put_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    out.put_u32(bytes.len() as u32);
    out.put_slice(bytes);
}

fn put_option(number: Option<u64>, out: &mut Vec<u8>) {
    out.put_u8(number.is_some().into());
    number.into_iter().for_each(|number| out.put_u64(number));
}

/// What is left of an item.
struct Reader(Bytes);

impl Reader {
    fn array<const N: usize>(&mut self) -> Result<[u8; N], Fault> {
        let array = *self.0.first_chunk().ok_or(Fault::Unreadable)?;
        self.0.advance(N);
        Ok(array)
    }

    fn u8(&mut self) -> Result<u8, Fault> {
        self.array().map(u8::from_be_bytes)
    }

    fn u16(&mut self) -> Result<u16, Fault> {
        self.array().map(u16::from_be_bytes)
    }

    fn u32(&mut self) -> Result<u32, Fault> {
        self.array().map(u32::from_be_bytes)
    }

    fn u64(&mut self) -> Result<u64, Fault> {
        self.array().map(u64::from_be_bytes)
    }

    fn option(&mut self) -> Result<Option<u64>, Fault> {
        (self.u8()? != 0).then(|| self.u64()).transpose()
    }

    fn group(&mut self) -> Result<GroupId, Fault> {
        self.array().map(GroupId::from_bytes)
    }

    fn device(&mut self) -> Result<DeviceId, Fault> {
        self.array().map(DeviceId::from_bytes)
    }

    fn caller(&mut self) -> Result<Caller, Fault> {
        Ok(Caller { session: SessionId(self.u64()?), device: self.device()? })
    }

    /// A length, which is no more than is left.
    fn length(&mut self) -> Result<usize, Fault> {
        Some(self.u32()? as usize).filter(|it| *it <= self.0.len()).ok_or(Fault::Unreadable)
    }

    fn bytes(&mut self) -> Result<Bytes, Fault> {
        self.length().map(|length| self.0.split_to(length))
    }

    fn rest(&mut self) -> Bytes {
        std::mem::take(&mut self.0)
    }

    fn all<T>(&mut self, one: impl Fn(&mut Self) -> Result<T, Fault>) -> Result<Vec<T>, Fault> {
        std::iter::from_fn(|| self.0.has_remaining().then(|| one(self))).collect()
    }

    /// Copies, so that no small field holds on to what else came with it.
    fn last<M: Message + Default>(&mut self) -> Result<M, Fault> {
        M::decode(&self.rest()[..]).map_err(|_| Fault::Unreadable)
    }

    fn report(&mut self) -> Result<EdgeReport, Fault> {
        let bytes = self.rest();
        let (mut report, rest) =
            postcard::take_from_bytes::<EdgeReport>(&bytes).map_err(|_| Fault::Unreadable)?;
        report.load.readers = postcard::from_bytes(rest).unwrap_or(0);
        Ok(report)
    }

    fn plain<T: serde::de::DeserializeOwned>(&mut self) -> Result<T, Fault> {
        postcard::from_bytes(&self.rest()).map_err(|_| Fault::Unreadable)
    }

    fn message<M: Message + Default>(&mut self) -> Result<M, Fault> {
        Self(self.bytes()?).last()
    }

    fn layout(&mut self) -> Result<Layout, Fault> {
        let (regions, shards_per_region) = (self.u8()?, self.u16()?);
        let shards = u16::from(regions).checked_mul(shards_per_region).filter(|it| *it > 0);
        shards.map(|_| Layout { regions, shards_per_region }).ok_or(Fault::Unreadable)
    }

    fn run(&mut self) -> Result<MessageRun, Fault> {
        let records = self.0.clone();
        let messages = self.all(|it| {
            let (group, number, length) = (it.group()?, it.u64()?, it.length()?);
            let start = (records.len() - it.0.len()) as u32;
            it.0.advance(length);
            Ok(LoggedMessage::undated(group, number, start..start + length as u32))
        })?;
        Ok(MessageRun { records, messages })
    }

    fn seating(&mut self) -> Result<Seating, Fault> {
        let (offer, mut added) = (self.message()?, Vec::new());
        let (mut returning, mut placed) = (BTreeMap::new(), BTreeMap::new());
        for _ in 0..self.u32()? {
            let device = self.device()?;
            added.push(device);
            returning.extend(self.option()?.map(|previous| (device, previous)));
            if self.u8()? != 0 {
                placed.insert(device, self.message()?);
            }
        }
        Ok(Seating { offer, added, returning, placed, removed: self.all(Self::device)? })
    }

    fn position(&mut self) -> Result<Position, Fault> {
        let (head, epoch, sequence) = (self.u64()?, self.u64()?, self.option()?);
        let access = match (self.u8()?, self.u64()?) {
            (0, _) => Access::Open,
            (1, end) => Access::Until(end),
            (2, _) => Access::None,
            _ => Access::RolledBack,
        };
        Ok(Position { head, epoch, sequence, access, cursor: self.last()? })
    }

    fn page(&mut self) -> Result<Page, Fault> {
        let (group, from) = (self.group()?, self.u64()?);
        let content = match self.u8()? {
            0 => Content::Records(self.all(Self::bytes)?),
            1 => Content::Expired(self.u64()?),
            3 => Content::NotInMemory,
            4 => Content::Records(
                packed::read_page((group, from), &self.0).ok_or(Fault::Unreadable)?,
            ),
            _ => Content::Unavailable,
        };
        Ok(Page { group, from, content })
    }
}
