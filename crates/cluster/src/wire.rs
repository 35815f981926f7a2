//! The items that nodes send each other inside frames.
//!
//! An item is a tag and its fields. Replica ids go without their node, which the link implies, and
//! Raft messages leave out the fields that are zero: an acknowledgement takes about 25 bytes and a
//! commit notice about 7. Any change here needs a new [version](crate::Cluster::version).

mod dissent;
pub(crate) mod fetch;

use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType, Message, MessageType};

pub(crate) use self::dissent::Dissent;
use self::fetch::FetchItem;
use crate::branch::Branch;
use crate::clock::Telling;
use crate::codec::{Malformed, Reader, Writer};
use crate::expiry::Freshness;
use crate::ids::{NodeId, ReplicaId, ShardId};
use crate::membership::Membership;
use crate::node_list::NodeList;
use crate::offer::{Offer, OfferId};
use crate::payload::{Leader, Payload, PayloadId, Reference};
use crate::promise::{Answer, Question};
use crate::request::Request;
use crate::restart_marker::Tenure;
use crate::urgency::Urgency;

/// The first byte of a hello. It stays as it is, and turns away the releases that had no rolling upgrades.
pub(crate) const VERSION: u8 = 18;

pub(crate) enum Item {
    NodeHeartbeat(NodeHeartbeat),
    Datagram(Bytes),
    Bulletin(Bytes),
    /// A committed list of nodes, for a peer that has an older one.
    NodeList(NodeList),
    /// Asks shard 0's leader to change the list of nodes.
    Request(Request),
    /// The removed nodes that still vote, and so may lead, for a peer whose log may not show that.
    Leavers(Vec<NodeId>),
    /// The receiver is [repeating the frames](crate::lane::Inbox::rewound_session) of this session.
    Rewound(u64),
    /// An encoded item that a third node carries between two that have no link.
    Detour(Route, Bytes),
    Replica(ShardId, ShardItem),
}

pub(crate) enum ShardItem {
    /// Heartbeats and their answers have fields of our own: see `replica::adapter`.
    Raft(Message),
    /// An append in which some entries have no data, but a reference to it, in order. Whatever the
    /// receiver lacks before it, it is to fetch.
    AbridgedAppend(Message, Vec<Reference>),
    Payload(Payload),
    /// Asks for a payload that is overdue.
    PayloadRequest(PayloadId),
    /// Asks an overdue payload's forwarder whether it is running.
    PayloadProbe(PayloadId),
    /// Answers either: the sender has passed the payload on, or will when it comes.
    PayloadPending(PayloadId),
    /// The entry at this position is committed. Needs no answer.
    Commit(Position),
    Report(Report),
    /// Answers a report of a log that has [diverged](crate::branch) from the sender's.
    Diverged(Box<Dissent>),
    /// Asks a replica to give up its id and pledge to a cold start.
    RecoveryVoteRequest {
        envelope: Envelope,
        /// Whether no log holds anything of the application's.
        founding: bool,
    },
    Fetch(Leader, FetchItem),
    /// Asks a leader which index the read with this id must wait for.
    Read(u64, Urgency),
    /// That id, and the index.
    ReadIndex(u64, u64),
    /// Asks a follower whether it is still in the sender's term, and to confirm what that has proposed.
    Confirm(Envelope, Question),
    Confirmed(Envelope, Answer),
    Offer(Box<Offer>),
    /// Tells an offer's collector that this replica has confirmed it.
    Witness(OfferId, ReplicaId),
    /// Tells whoever has an offer that the leader has logged the entry.
    Cleared(OfferId),
}

/// Sent to every peer on every heartbeat.
#[derive(Clone, Copy, Default)]
pub(crate) struct NodeHeartbeat {
    /// The sender's clock, which means nothing to anyone else.
    pub(crate) stamp: u64,
    /// The last stamp that the sender had from the receiver.
    pub(crate) echo: u64,
    /// How many milliseconds before `stamp` that came.
    pub(crate) held_ms: u64,
    pub(crate) clock: Telling,
    /// Its waking clock, to a tenth of a second.
    pub(crate) awake: Duration,
    pub(crate) tenure: Tenure,
    /// A checksum of the voters that it is in touch with, itself included.
    pub(crate) circle: u16,
    /// Whether the sender votes in every shard, and is caught up.
    pub(crate) current: bool,
    /// Whether the sender is active and serving, on a disk that keeps up.
    pub(crate) fit: bool,
    /// Whether the sender's disk has lately been slow. This is only for operators.
    pub(crate) slow_disk: bool,
    /// How long its log takes to sync, or zero if that is not slow. None unless it votes in every shard.
    pub(crate) sync_time: Option<Duration>,
    pub(crate) node_list_version: u64,
    /// The sender's [`Config::nodes_per_leader`](crate::Config::nodes_per_leader).
    pub(crate) nodes_per_leader: u8,
    /// How many other voters the sender is in touch with.
    pub(crate) degree: u32,
    /// The time between heartbeats that it is configured with. It is sent rounded up to 10 ms.
    pub(crate) interval: Duration,
    /// How long its round trips to its neighbours spend in queues.
    pub(crate) link_delay: Duration,
    /// How far behind it is with applying the logs.
    pub(crate) lag: Duration,
    /// Whether it is [much slower](crate::slowness) than its neighbours.
    pub(crate) slow: bool,
    /// Whether it is far behind on some shard, and so would rather fetch them all.
    pub(crate) catching_up: bool,
    /// Whether its disk is [slow to read](crate::read_times).
    pub(crate) slow_reads: bool,
    /// Whether it would have each region's shards [gathered](crate::gathering).
    pub(crate) gathers: bool,
}

/// A place in a log. The better of two logs is the one whose end is greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position {
    pub(crate) term: u64,
    pub(crate) index: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Envelope {
    pub(crate) from: ReplicaId,
    pub(crate) to: ReplicaId,
    pub(crate) term: u64,
}

/// Sent to every peer, on every heartbeat, by a replica that has no leader. A leader answers by
/// taking it on; the leaderless use it to see who should stand, or whether to start cold.
#[derive(Clone, Debug)]
pub(crate) struct Report {
    pub(crate) id: ReplicaId,
    /// Already durable, unless `syncing`.
    pub(crate) term: u64,
    /// Whether its term, or a request or an answer in an election, is waiting for its disk.
    pub(crate) syncing: bool,
    /// Whether it was `syncing` only lately, by the measure of how long that took.
    pub(crate) just_synced: bool,
    pub(crate) end: Position,
    /// The last entry that it knows to be committed.
    pub(crate) commit: Position,
    /// Zero if no membership has been applied.
    pub(crate) lineage: u64,
    /// As of the end of the log.
    pub(crate) branch: Branch,
    pub(crate) whole: bool,
    /// Whether its log has held anything of the application's.
    pub(crate) used: bool,
    /// Whether it started with no log, which can be no old image.
    pub(crate) started_empty: bool,
    /// Whether its node has caught up with the leaders since it started, or has an operator's word.
    pub(crate) vouched_for: bool,
    /// Of its node's list. Release 0.2.0 takes an abstention for a stale list.
    pub(crate) freshness: Freshness,
    /// Whether it hears every node, and its cold start lacks nothing but an operator's word.
    pub(crate) awaits_operator: bool,
    /// Whether it means to stand in its turn.
    pub(crate) eager: bool,
    /// The replica for whose cold start, in this term, `id` was drawn. None until the term is durable.
    pub(crate) pledge: Option<ReplicaId>,
    /// Nodes that an operator has declared dead to the sender.
    pub(crate) dead: Vec<NodeId>,
    /// Removed nodes that still have a vote in its log, so that a cold start may need them.
    pub(crate) leavers: Vec<NodeId>,
}

/// The two ends of the link that an item came by.
#[derive(Clone, Copy)]
pub(crate) struct Route {
    pub(crate) from: NodeId,
    pub(crate) to: NodeId,
}

const RAFT_TYPES: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];
/// The tags that begin here are Raft messages, in the order above.
const FIRST_RAFT_TAG: u8 = 19;

impl Item {
    pub(crate) fn encode(&self, out: &mut Writer) {
        match self {
            Self::NodeHeartbeat(node_heartbeat) => {
                out.byte(0);
                out.varint(node_heartbeat.stamp);
                out.varint(node_heartbeat.echo);
                out.varint(node_heartbeat.held_ms);
                let Telling { time, set_ago, read_ago } = node_heartbeat.clock;
                // Rounding must not lengthen the time for which the clock was steady.
                for span in [time, set_ago, read_ago + Duration::from_micros(999)] {
                    out.varint(span.as_millis() as u64);
                }
                out.byte(node_heartbeat.current.into());
                out.byte(node_heartbeat.fit.into());
                out.byte(node_heartbeat.slow_disk.into());
                out.varint(node_heartbeat.sync_time.map_or(0, |it| it.as_millis() as u64 + 1));
                out.varint(node_heartbeat.node_list_version);
                out.byte(node_heartbeat.nodes_per_leader);
                out.varint(node_heartbeat.degree.into());
                for delay in [node_heartbeat.link_delay, node_heartbeat.lag] {
                    out.varint(delay.as_millis().min(u16::MAX.into()) as u64);
                }
                out.byte(node_heartbeat.slow.into());
                out.varint(node_heartbeat.awake.as_millis() as u64 / 100);
                out.varint(node_heartbeat.tenure.id.into());
                out.varint(node_heartbeat.tenure.writes);
                out.varint(node_heartbeat.circle.into());
                let NodeHeartbeat { catching_up, slow_reads, gathers, interval, .. } =
                    *node_heartbeat;
                let flags =
                    u64::from(catching_up) | u64::from(slow_reads) << 1 | u64::from(gathers) << 2;
                let interval_cs = interval.as_millis().div_ceil(10) as u64;
                out.varint(flags | interval_cs << 3);
            }
            Self::Datagram(bytes) | Self::Bulletin(bytes) => {
                out.byte(if matches!(self, Self::Datagram(_)) { 1 } else { 35 });
                out.bytes(bytes);
            }
            Self::NodeList(node_list) => {
                out.byte(2);
                node_list.encode(out);
            }
            Self::Leavers(nodes) => {
                out.byte(8);
                out.varint(nodes.len() as u64);
                nodes.iter().for_each(|node| out.node(*node));
            }
            Self::Rewound(session) => {
                out.byte(15);
                out.varint(*session);
            }
            Self::Detour(route, bytes) => {
                out.byte(18);
                out.node(route.from);
                out.node(route.to);
                out.bytes(bytes);
            }
            Self::Request(request) => {
                out.byte(3);
                request.encode(out);
            }
            Self::Replica(shard, item) => {
                out.byte(item.tag());
                out.varint(shard.0.into());
                item.encode(out);
            }
        }
    }

    pub(crate) fn decode(input: &mut Reader, route: Route) -> Result<Self, Malformed> {
        Ok(match input.byte()? {
            0 => Self::NodeHeartbeat(NodeHeartbeat::decode(input)?),
            1 => Self::Datagram(input.bytes()?),
            2 => Self::NodeList(NodeList::decode(input)?),
            3 => Self::Request(Request::decode(input)?),
            8 => Self::Leavers(input.list(Reader::node)?),
            15 => Self::Rewound(input.varint()?),
            18 => Self::Detour(Route { from: input.node()?, to: input.node()? }, input.bytes()?),
            35 => Self::Bulletin(input.bytes()?),
            tag => Self::Replica(ShardId(input.short()?), ShardItem::decode(tag, input, route)?),
        })
    }
}

impl NodeHeartbeat {
    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let head = Self {
            stamp: input.varint()?,
            echo: input.varint()?,
            held_ms: input.varint()?,
            clock: Telling {
                time: Duration::from_millis(input.varint()?),
                set_ago: Duration::from_millis(input.varint()?),
                read_ago: Duration::from_millis(input.varint()?),
            },
            current: input.flag()?,
            fit: input.flag()?,
            slow_disk: input.flag()?,
            sync_time: input.short()?.checked_sub(1).map(|ms| Duration::from_millis(ms.into())),
            node_list_version: input.varint()?,
            nodes_per_leader: input.byte()?,
            degree: input.short()?.into(),
            link_delay: Duration::from_millis(input.short()?.into()),
            lag: Duration::from_millis(input.short()?.into()),
            slow: input.flag()?,
            awake: Duration::from_millis(input.varint()?.saturating_mul(100)),
            tenure: Tenure { id: input.varint()? as u32, writes: input.varint()? },
            circle: input.short()?,
            ..Self::default()
        };
        let bits = input.varint()?;
        let interval = Duration::from_millis((bits >> 3).saturating_mul(10));
        let [catching_up, slow_reads, gathers] = [1, 2, 4].map(|bit| bits & bit != 0);
        Ok(Self { catching_up, slow_reads, gathers, interval, ..head })
    }
}

impl ShardItem {
    fn tag(&self) -> u8 {
        match self {
            Self::Commit(_) => 4,
            Self::Report(_) => 5,
            Self::RecoveryVoteRequest { .. } => 6,
            Self::Fetch(..) => 7,
            Self::Read(..) => 30,
            Self::ReadIndex(..) => 31,
            Self::AbridgedAppend(..) => 9,
            Self::Payload(_) => 10,
            Self::PayloadRequest(_) => 11,
            Self::PayloadProbe(_) => 12,
            Self::PayloadPending(_) => 13,
            Self::Confirm(..) => 16,
            Self::Confirmed(..) => 17,
            Self::Offer(_) => 32,
            Self::Witness(..) => 33,
            Self::Cleared(_) => 34,
            Self::Diverged(_) => 14,
            Self::Raft(message) => {
                let position = RAFT_TYPES.iter().position(|kind| *kind == message.msg_type);
                FIRST_RAFT_TAG + position.expect("we provoke no other kind of message") as u8
            }
        }
    }

    fn encode(&self, out: &mut Writer) {
        match self {
            Self::Commit(position) => position.encode(out),
            Self::Report(report) => report.encode(out),
            Self::Confirm(envelope, question) => {
                envelope.encode(out);
                question.encode(out);
            }
            Self::Confirmed(envelope, answer) => {
                envelope.encode(out);
                answer.encode(out);
            }
            Self::Offer(offer) => offer.encode(out),
            Self::Witness(id, by) => {
                id.encode(out);
                out.nonce(*by);
            }
            Self::Cleared(id) => id.encode(out),
            Self::Diverged(dissent) => dissent.encode(out),
            Self::RecoveryVoteRequest { envelope, founding } => {
                envelope.encode(out);
                out.byte((*founding).into());
            }
            Self::Fetch(leader, item) => {
                leader.encode(out);
                item.encode(out);
            }
            Self::Read(id, urgency) => {
                out.varint(*id);
                out.byte((*urgency == Urgency::Prompt).into());
            }
            Self::ReadIndex(id, index) => [id, index].into_iter().for_each(|it| out.varint(*it)),
            Self::Raft(message) => encode_raft(message, out),
            Self::AbridgedAppend(append, references) => {
                encode_raft(append, out);
                out.varint(references.len() as u64);
                references.iter().for_each(|reference| reference.encode(out));
            }
            Self::Payload(payload) => payload.encode(out),
            Self::PayloadRequest(id) | Self::PayloadProbe(id) | Self::PayloadPending(id) => {
                id.encode(out)
            }
        }
    }

    fn decode(tag: u8, input: &mut Reader, route: Route) -> Result<Self, Malformed> {
        Ok(match tag {
            4 => Self::Commit(Position::decode(input)?),
            5 => Self::Report(Report::decode(input, route)?),
            6 => Self::RecoveryVoteRequest {
                envelope: Envelope::decode(input, route)?,
                founding: input.flag()?,
            },
            7 => Self::Fetch(Leader::decode(input)?, FetchItem::decode(input)?),
            30 => Self::Read(
                input.varint()?,
                if input.flag()? { Urgency::Prompt } else { Urgency::Lazy },
            ),
            31 => Self::ReadIndex(input.varint()?, input.varint()?),
            9 => {
                let append = decode_raft(MessageType::MsgAppend, input, route)?;
                let references: Vec<_> =
                    input.list(|it| Reference::decode(it, append.entries.len()))?;
                if !references.is_sorted_by(|a, b| a.offset < b.offset) {
                    return Err(Malformed("reference"));
                }
                Self::AbridgedAppend(append, references)
            }
            10 => Self::Payload(Payload::decode(input)?),
            11 => Self::PayloadRequest(PayloadId::decode(input)?),
            12 => Self::PayloadProbe(PayloadId::decode(input)?),
            13 => Self::PayloadPending(PayloadId::decode(input)?),
            16 => Self::Confirm(Envelope::decode(input, route)?, Question::decode(input)?),
            17 => Self::Confirmed(Envelope::decode(input, route)?, Answer::decode(input)?),
            32 => Self::Offer(Box::new(Offer::decode(input)?)),
            33 => Self::Witness(OfferId::decode(input)?, input.nonce(route.from)?),
            34 => Self::Cleared(OfferId::decode(input)?),
            14 => Self::Diverged(Box::new(Dissent::decode(input, route)?)),
            _ => {
                let kind = RAFT_TYPES.get(usize::from(tag - FIRST_RAFT_TAG));
                Self::Raft(decode_raft(*kind.ok_or(Malformed("tag"))?, input, route)?)
            }
        })
    }
}

impl Position {
    pub(crate) fn encode(&self, out: &mut Writer) {
        out.varint(self.term);
        out.varint(self.index);
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { term: input.varint()?, index: input.varint()? })
    }
}

impl Envelope {
    fn encode(&self, out: &mut Writer) {
        out.nonce(self.from);
        out.nonce(self.to);
        out.varint(self.term);
    }

    fn decode(input: &mut Reader, route: Route) -> Result<Self, Malformed> {
        let (from, to) = (input.nonce(route.from)?, input.nonce(route.to)?);
        match input.varint()? {
            // Raft takes a message of term zero for one of its own.
            0 => Err(Malformed("term")),
            term => Ok(Self { from, to, term }),
        }
    }
}

impl Report {
    fn encode(&self, out: &mut Writer) {
        out.byte(
            u8::from(self.vouched_for)
                | u8::from(self.awaits_operator) << 1
                | u8::from(self.freshness == Freshness::Fresh) << 2
                | u8::from(self.freshness == Freshness::Unknown) << 3,
        );
        out.nonce(self.id);
        out.varint(self.term);
        out.byte(self.syncing.into());
        out.byte(self.just_synced.into());
        self.end.encode(out);
        self.commit.encode(out);
        out.varint(self.lineage);
        self.branch.encode(out);
        out.byte(self.whole.into());
        out.byte(self.used.into());
        out.byte(self.started_empty.into());
        out.byte(self.eager.into());
        out.varint(self.pledge.map_or(0, |id| id.0));
        for nodes in [&self.dead, &self.leavers] {
            out.varint(nodes.len() as u64);
            nodes.iter().for_each(|node| out.node(*node));
        }
    }

    fn decode(input: &mut Reader, route: Route) -> Result<Self, Malformed> {
        let flags = input.byte()?;
        Ok(Self {
            id: input.nonce(route.from)?,
            term: input.varint()?,
            syncing: input.flag()?,
            just_synced: input.flag()?,
            end: Position::decode(input)?,
            commit: Position::decode(input)?,
            lineage: input.varint()?,
            branch: Branch::decode(input)?,
            whole: input.flag()?,
            used: input.flag()?,
            started_empty: input.flag()?,
            vouched_for: flags & 1 != 0,
            awaits_operator: flags & 2 != 0,
            freshness: match flags & 12 {
                4 => Freshness::Fresh,
                8 => Freshness::Unknown,
                _ => Freshness::Stale,
            },
            eager: input.flag()?,
            pledge: Some(input.varint()?).filter(|id| *id != 0).map(ReplicaId),
            dead: input.list(Reader::node)?,
            leavers: input.list(Reader::node)?,
        })
    }
}

/// After the envelope, one bit for each field says whether it is there.
fn encode_raft(message: &Message, out: &mut Writer) {
    let Message { from, to, term, index, log_term, commit, commit_term, reject_hint, .. } =
        *message;
    Envelope { from: ReplicaId(from), to: ReplicaId(to), term }.encode(out);
    let (reject, transfer) = (message.reject.into(), u64::from(!message.context.is_empty()));
    let count = message.entries.len() as u64;
    let fields = [index, log_term, commit, commit_term, reject_hint, reject, transfer, count];
    out.byte(fields.iter().rev().fold(0, |bits, field| bits << 1 | u8::from(*field != 0)));
    fields.into_iter().filter(|field| *field != 0).for_each(|field| out.varint(field));
    encode_entries(&message.entries, out);
}

pub(crate) fn encode_entries(entries: &[Entry], out: &mut Writer) {
    for entry in entries {
        out.varint(entry.term << 1 | u64::from(entry.entry_type != EntryType::EntryNormal));
        out.bytes(&entry.data);
    }
}

/// Reads `count` entries, which follow the one at `index`.
pub(crate) fn decode_entries(
    input: &mut Reader,
    index: u64,
    count: u64,
) -> Result<Vec<Entry>, Malformed> {
    let entry = |offset: u64| {
        let (header, data) = (input.varint()?, input.bytes()?);
        let entry_type =
            [EntryType::EntryNormal, EntryType::EntryConfChangeV2][header as usize & 1];
        let index = index.checked_add(offset).ok_or(Malformed("index"))?;
        let entry = Entry { entry_type, term: header >> 1, index, data, ..Entry::default() };
        Membership::from_entry(&entry).map(|_| entry)
    };
    (1..=count).map(entry).collect()
}

fn decode_raft(kind: MessageType, input: &mut Reader, route: Route) -> Result<Message, Malformed> {
    let Envelope { from, to, term } = Envelope::decode(input, route)?;
    let (bits, mut fields) = (input.byte()?, [0; 8]);
    for (bit, field) in fields.iter_mut().enumerate() {
        if bits >> bit & 1 == 1 {
            *field = input.varint()?;
        }
    }
    let [index, log_term, commit, commit_term, reject_hint, reject, transfer, count] = fields;
    Ok(Message {
        msg_type: kind,
        from: from.0,
        to: to.0,
        term,
        index,
        log_term,
        commit,
        commit_term,
        reject_hint,
        reject: reject != 0,
        context: if transfer != 0 { raft::CAMPAIGN_TRANSFER.into() } else { Bytes::new() },
        entries: decode_entries(input, index, count)?.into(),
        ..Message::default()
    })
}
