//! What the conductor and its crowds say to each other, over pipes.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use hawser_checker::{Attack, Besieged, Observations, Positions};
use hawser_protocol::wire::PushSubscription;
use hawser_workload::GroupId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::assault::Assault;
use crate::census::Census;
use crate::script::Script;

/// The first thing that a crowd is told. It answers once its phones are made.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Casting {
    pub(crate) script: Script,
    /// The crowd's share of the devices, as index and count.
    pub(crate) part: (u32, u32),
    /// The federation's directory, with the authority's key.
    pub(crate) federation: PathBuf,
    /// `NAME=ADDRESS` for relays that are not where the federation says.
    pub(crate) addresses: Vec<String>,
    /// A time near the run's start, in milliseconds. With the authority's key, it fixes every key.
    pub(crate) run_id: u64,
    pub(crate) out: PathBuf,
    /// How many cores it should count on.
    pub(crate) cores: usize,
    /// How far back the relays' clocks start.
    pub(crate) clock_behind: Duration,
    /// Whether devices' links are to be given the workload's round trips.
    pub(crate) add_distance: bool,
    /// How long after time 0 a commit is to be poisoned, if one is, and how.
    pub(crate) poison: Option<(Duration, Spoil)>,
    /// What a hostile member of the largest group does, if it has one.
    pub(crate) assault: Option<Assault>,
    /// How many of the devices that the plan has offline may be connected at once, if not all.
    pub(crate) shift: Option<usize>,
    /// When the plan must start, whether or not set-up has ended.
    pub(crate) deadline: Option<Moment>,
    /// Whether its phones only stand in for another part's: each enrols, and hangs up at once.
    pub(crate) stand_in: bool,
}

/// The part of a commit to poison.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub(crate) enum Spoil {
    /// The membership tag
    MembershipTag,
    /// The confirmation tag
    ConfirmationTag,
    /// The path secrets for the half of the tree that its author is not in
    PathSecrets,
    /// The Welcome, in the first commit that has one
    Welcome,
    /// That Welcome, and the GroupInfo by which its victims must then rejoin
    GroupInfo,
}

/// Each is answered by one [`Answer`], when it has been carried out.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Cue {
    /// Every device connects and publishes key packages.
    Enrol,
    /// One member of each group registers it.
    Found,
    /// The devices of `population.push` subscribe, each with its number after this endpoint.
    Subscribe(PushSubscription),
    /// Plays a round of the past. Actors first reach the epochs given for their groups.
    Past {
        round: usize,
        epochs: Vec<(GroupId, u64)>,
    },
    /// The past is over, and devices that start offline go offline.
    Present,
    /// Starts the plan, whose time 0 is given. Answered at once.
    Play(Moment),
    Count,
    /// Operations that still wait for a seat are moot. [`Cue::Stop`] says so too.
    GiveUp,
    /// The phones hang up, and the record is closed.
    Stop {
        ended: Moment,
    },
    /// The attacks are made, and the crowd exits.
    Finish,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    Done,
    /// The latest epochs that its own requests began, in the groups of that round.
    Epochs(Vec<(GroupId, u64)>),
    Counted(Census),
    Finished(Findings),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Word {
    Answer(Answer),
    /// A phone has just sent a commit that a fault may be waiting for.
    Commit(GroupId),
}

/// What a crowd knows beyond its record.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Findings {
    pub(crate) independent_devices: u64,
    pub(crate) lag_p99: Duration,
    pub(crate) down_bytes: BTreeMap<String, u64>,
    pub(crate) decrypted_by_tier: [u64; 2],
    pub(crate) attacks: Vec<Attack>,
    pub(crate) besieged: Option<Besieged>,
    pub(crate) secrets: Vec<Vec<u8>>,
    pub(crate) positions: Positions,
}

impl Findings {
    /// Takes in another crowd's.
    pub(crate) fn merge(&mut self, other: Self) {
        self.independent_devices += other.independent_devices;
        self.lag_p99 = self.lag_p99.max(other.lag_p99);
        self.decrypted_by_tier =
            [0, 1].map(|it| self.decrypted_by_tier[it] + other.decrypted_by_tier[it]);
        for (link, bytes) in other.down_bytes {
            *self.down_bytes.entry(link).or_default() += bytes;
        }
        self.attacks.extend(other.attacks);
        self.besieged = self.besieged.or(other.besieged);
        self.secrets.extend(other.secrets);
        self.positions.merge(other.positions);
    }

    pub(crate) fn observations(&self, name: String, cpu: Duration) -> Observations {
        Observations {
            name,
            client_cpu_s: cpu.as_secs_f64(),
            decrypted_by_tier: self.decrypted_by_tier,
            down_bytes: self.down_bytes.clone(),
            frame_lag_p99_ms: self.lag_p99.as_secs_f64() * 1e3,
            independent_devices: self.independent_devices,
            attacks: self.attacks.clone(),
            besieged: self.besieged,
            ..Observations::default()
        }
    }
}

/// An instant in a form that another process can read.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Moment(pub(crate) SystemTime);

impl From<Instant> for Moment {
    fn from(at: Instant) -> Self {
        let (wall, now) = (SystemTime::now(), Instant::now());
        Self(wall + at.saturating_duration_since(now) - now.saturating_duration_since(at))
    }
}

impl From<Moment> for Instant {
    fn from(Moment(at): Moment) -> Self {
        let (wall, now) = (SystemTime::now(), Instant::now());
        at.duration_since(wall).map_or_else(|past| now - past.duration(), |ahead| now + ahead)
    }
}

pub(crate) fn write(pipe: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    let body = postcard::to_stdvec(value).map_err(io::Error::other)?;
    pipe.write_all(&[&(body.len() as u64).to_le_bytes(), &body[..]].concat())?;
    pipe.flush()
}

pub(crate) fn read<T: DeserializeOwned>(pipe: &mut impl Read) -> io::Result<T> {
    let mut length = [0; 8];
    pipe.read_exact(&mut length)?;
    let mut body = vec![0; u64::from_le_bytes(length) as usize];
    pipe.read_exact(&mut body)?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}
