//! What nodes send each other outside the logs. Losing any of it costs only a retry.
//!
//! A new kind, or a new layout under a new tag, may be sent only once its [version](hawser_protocol::Versions) is in force.

use bytes::{Buf, BufMut, Bytes};
use hawser_archive::DiskSpace;
use hawser_cluster::Lane;
use hawser_protocol::limits::MESSAGE_BYTES;
use hawser_protocol::wire::{Message, Notice, Request, Retention, SignedCount, request::Kind};
use hawser_protocol::{DeviceId, GroupId};

use crate::admin::Condition;
use crate::balance::{EdgeReport, Report};
use crate::link::{Caller, SessionId};

#[derive(Debug, Clone, PartialEq)]
pub(crate) enum Datagram {
    /// To a shard's leader, from a device on the sending node.
    /// It has the low bits of the time at which it was sent, in milliseconds.
    /// From version 7 on, a Post may be sent [packed](Request::packed). It is decoded as a Post.
    Request(Caller, u16, Request),
    /// For a device on the receiving node.
    Notice(Caller, Notice),
    /// Who there is following this group, and is up to date?
    PresenceQuery {
        group: GroupId,
        is_repeat: bool,
    },
    Present(GroupId, Vec<Caller>),
    /// To every node: whether any device is due a seat in a group that the sender leads.
    SeatsDue(GroupId, bool),
    Archive(Bytes),
    /// To every node: the sender's load.
    Report(Report),
    /// To the nodes of the sender's region: how many milliseconds its [backlogs](crate::backlogs) wait.
    Crowded(u32),
    /// To the nodes of the sender's region: its edges' names and latest reports.
    Edges(Vec<(String, EdgeReport)>),
    /// To every node: the sender's disk, and what else is wrong with it.
    Space(DiskSpace, Condition),
    /// To shard 0's leader: the operator's change.
    Retain(Retention),
    /// To shard 0's leader: the sender's signature on the latest count of the nodes.
    Count(SignedCount),
    /// To shard 0's leader: the change of the nodes is about to stop the sender's shards.
    ChangeBlocks,
    /// To every node: a device's clock has borne out the nodes' after a cold start.
    WitnessedTime(u64),
}

#[derive(Debug, thiserror::Error)]
#[error("a datagram is malformed, or is of a kind that this version does not know")]
pub(crate) struct Unreadable;

impl Datagram {
    /// The bytes, and the lane to send them on. Every Post fits the first, so Posts keep order.
    pub(crate) fn encode(&self) -> (Lane, Bytes) {
        let mut out = Vec::new();
        match self {
            Self::Request(caller, sent_ms, request) => {
                out.put_u8(1);
                put_caller(caller, &mut out);
                out.put_u16(*sent_ms);
                request.encode_raw(&mut out);
            }
            Self::Notice(caller, notice) => put_addressed(2, caller, notice, &mut out),
            Self::PresenceQuery { group, is_repeat } => {
                out.put_u8(3);
                out.put_slice(&group.to_bytes());
                out.put_u8((*is_repeat).into());
            }
            Self::SeatsDue(group, are_due) => {
                out.put_u8(37);
                out.put_slice(&group.to_bytes());
                out.put_u8((*are_due).into());
            }
            Self::Present(group, callers) => {
                out.put_u8(4);
                out.put_slice(&group.to_bytes());
                callers.iter().for_each(|caller| put_caller(caller, &mut out));
            }
            Self::Report(Report { devices, delay_ms, room, intake, .. }) => {
                out.put_u8(7);
                [devices, delay_ms, room, intake].into_iter().for_each(|it| out.put_u32(*it));
            }
            Self::Crowded(wait_ms) => {
                out.put_u8(69);
                out.put_u32(*wait_ms);
            }
            Self::Edges(reports) => {
                out.put_u8(71);
                let readers = Vec::from_iter(reports.iter().map(|(_, it)| it.load.readers));
                postcard::to_io(&(reports, readers), &mut out).expect("it is plain data");
            }
            Self::Space(space, condition) => {
                out.put_u8(8);
                out.put_u64(space.capacity_bytes);
                out.put_u64(space.free_bytes);
                out.put_u64(space.reserve_bytes);
                out.put_u64(space.unarchived_bytes);
                out.put_u64(space.cache_bytes);
                out.put_u8(space.unwritable.into());
                out.put_u8(condition.certificate_expired.into());
                out.put_u8(condition.history_stuck.into());
                condition.unheard.iter().for_each(|node| out.put_u16(*node));
            }
            Self::Retain(retention) => {
                out.put_u8(9);
                retention.encode_raw(&mut out);
            }
            Self::Count(count) => {
                out.put_u8(10);
                count.encode_raw(&mut out);
            }
            Self::ChangeBlocks => out.put_u8(11),
            Self::WitnessedTime(time_ms) => {
                out.put_u8(70);
                out.put_u64(*time_ms);
            }
            Self::Archive(bytes) => return (Lane::Bulk, [&[5], &bytes[..]].concat().into()),
        }
        let is_upload =
            matches!(self, Self::Request(_, _, Request { kind: Some(Kind::Upload(_)) }));
        (
            if is_upload || out.len() > MESSAGE_BYTES + 1024 { Lane::Bulk } else { Lane::Log },
            out.into(),
        )
    }

    pub(crate) fn decode(mut bytes: Bytes) -> Result<Self, Unreadable> {
        Ok(match bytes.try_get_u8().map_err(|_| Unreadable)? {
            1 => Self::Request(
                get_caller(&mut bytes)?,
                bytes.try_get_u16().map_err(|_| Unreadable)?,
                get_message::<Request>(&bytes)?.unpacked().ok_or(Unreadable)?,
            ),
            2 => Self::Notice(get_caller(&mut bytes)?, get_message(&bytes)?),
            3 => Self::PresenceQuery {
                group: GroupId::from_bytes(get_id(&mut bytes)?),
                is_repeat: bytes.try_get_u8().map_err(|_| Unreadable)? != 0,
            },
            4 => {
                let group = GroupId::from_bytes(get_id(&mut bytes)?);
                let callers =
                    std::iter::from_fn(|| bytes.has_remaining().then(|| get_caller(&mut bytes)));
                Self::Present(group, callers.collect::<Result<_, _>>()?)
            }
            37 => Self::SeatsDue(
                GroupId::from_bytes(get_id(&mut bytes)?),
                bytes.try_get_u8().map_err(|_| Unreadable)? != 0,
            ),
            5 => Self::Archive(bytes),
            7 => Self::Report(Report {
                devices: bytes.try_get_u32().map_err(|_| Unreadable)?,
                delay_ms: bytes.try_get_u32().map_err(|_| Unreadable)?,
                room: bytes.try_get_u32().map_err(|_| Unreadable)?,
                intake: bytes.try_get_u32().map_err(|_| Unreadable)?,
                ..Report::default()
            }),
            69 => Self::Crowded(bytes.try_get_u32().map_err(|_| Unreadable)?),
            71 => Self::Edges(get_edges(&bytes)?),
            8 => Self::Space(
                DiskSpace {
                    capacity_bytes: bytes.try_get_u64().map_err(|_| Unreadable)?,
                    free_bytes: bytes.try_get_u64().map_err(|_| Unreadable)?,
                    reserve_bytes: bytes.try_get_u64().map_err(|_| Unreadable)?,
                    unarchived_bytes: bytes.try_get_u64().map_err(|_| Unreadable)?,
                    cache_bytes: bytes.try_get_u64().map_err(|_| Unreadable)?,
                    unwritable: bytes.try_get_u8().map_err(|_| Unreadable)? != 0,
                },
                get_condition(&mut bytes)?,
            ),
            9 => Self::Retain(get_message(&bytes)?),
            10 => Self::Count(get_message(&bytes)?),
            11 => Self::ChangeBlocks,
            70 => Self::WitnessedTime(bytes.try_get_u64().map_err(|_| Unreadable)?),
            _ => return Err(Unreadable),
        })
    }
}

fn put_addressed(kind: u8, caller: &Caller, message: &impl Message, out: &mut Vec<u8>) {
    out.reserve_exact(1 + size_of::<Caller>() + message.encoded_len());
    out.put_u8(kind);
    put_caller(caller, out);
    message.encode_raw(out);
}

fn put_caller(caller: &Caller, out: &mut Vec<u8>) {
    out.put_u64(caller.session.0);
    out.put_slice(&caller.device.to_bytes());
}

fn get_caller(bytes: &mut Bytes) -> Result<Caller, Unreadable> {
    let session = SessionId(bytes.try_get_u64().map_err(|_| Unreadable)?);
    Ok(Caller { session, device: DeviceId::from_bytes(get_id(bytes)?) })
}

fn get_edges(bytes: &[u8]) -> Result<Vec<(String, EdgeReport)>, Unreadable> {
    let (mut reports, rest): (Vec<(String, EdgeReport)>, _) =
        postcard::take_from_bytes(bytes).map_err(|_| Unreadable)?;
    let readers: Vec<u32> = postcard::from_bytes(rest).unwrap_or_default();
    reports.iter_mut().zip(readers).for_each(|((_, it), readers)| it.load.readers = readers);
    Ok(reports)
}

fn get_condition(bytes: &mut Bytes) -> Result<Condition, Unreadable> {
    let certificate_expired = bytes.try_get_u8().map_err(|_| Unreadable)? != 0;
    let history_stuck = bytes.try_get_u8().map_err(|_| Unreadable)? != 0;
    let unheard = std::iter::from_fn(|| bytes.has_remaining().then(|| bytes.try_get_u16()));
    let unheard = unheard.collect::<Result<_, _>>().map_err(|_| Unreadable)?;
    Ok(Condition { certificate_expired, history_stuck, unheard })
}

fn get_id(bytes: &mut Bytes) -> Result<[u8; 16], Unreadable> {
    bytes.try_get_u128().map(u128::to_be_bytes).map_err(|_| Unreadable)
}

/// Copies, so that what the sequencer keeps does not hold on to a peer's whole frame.
fn get_message<M: Message + Default>(bytes: &[u8]) -> Result<M, Unreadable> {
    M::decode(bytes).map_err(|_| Unreadable)
}

#[cfg(test)]
mod tests {
    use hawser_protocol::wire::{Claim, Retry};

    use super::*;

    #[test]
    fn every_kind_survives_the_trip_and_no_part_of_one_panics() {
        let (device, group) = (DeviceId::from_bytes([3; 16]), GroupId::from_bytes([9; 16]));
        let caller = Caller { session: SessionId(7 << 56 | 5), device };
        let load = Report { devices: 9, delay_ms: 4, room: 7, intake: 2, ..Report::default() };
        let edge = EdgeReport {
            region: 1,
            address: "pier:7".into(),
            load: Report { readers: 3, ..load },
            is_draining: true,
        };
        for datagram in [
            Datagram::Request(caller, 7, Claim { id: 4, device, ..<_>::default() }.into()),
            Datagram::Notice(caller, Retry {}.into()),
            Datagram::PresenceQuery { group, is_repeat: true },
            Datagram::SeatsDue(group, true),
            Datagram::Report(load),
            Datagram::Crowded(300),
            Datagram::Edges(vec![("pier".into(), edge)]),
            Datagram::Space(
                DiskSpace {
                    capacity_bytes: 9,
                    free_bytes: 5,
                    reserve_bytes: 2,
                    unarchived_bytes: 1,
                    cache_bytes: 3,
                    unwritable: true,
                },
                Condition {
                    certificate_expired: true,
                    history_stuck: false,
                    unheard: vec![2, 300],
                },
            ),
            Datagram::Retain(Retention { serial: 1, days: 7, ..Retention::default() }),
            Datagram::Count(SignedCount { nodes: 3, issued_ms: 7, ..SignedCount::default() }),
            Datagram::ChangeBlocks,
            Datagram::Present(group, vec![caller; 3]),
            Datagram::Archive(Bytes::from_static(b"piece")),
        ] {
            let (_, bytes) = datagram.encode();
            for len in 0..bytes.len() {
                assert_ne!(Datagram::decode(bytes.slice(..len)).ok().as_ref(), Some(&datagram));
            }
            assert_eq!(Datagram::decode(bytes).unwrap(), datagram);
        }
    }
}
