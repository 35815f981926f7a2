//! Drawing tactics at random.
//!
//! This is swarm testing (Groce et al., ISSTA 2012): a run has only a few tactics, and most of them
//! repeat one fixed choice of fields. A group is stopped by one abuse that is kept up, and a fresh
//! choice for every request would hardly ever keep one up. Most fields keep their honest
//! value, or some other fault in the request would get it refused first. Sizes cluster at the protocol's limits.

use fastrand::Rng;
use hawser_protocol::limits::{
    ASK_ADDITIONS, ASK_BYTES, ASK_REMOVALS, COMMIT_BYTES, DEVICE_PROPOSALS, DISPLAY_NAME_BYTES,
    GENERATION_GAP, GROUP_INFO_BYTES, KEY_PACKAGE_BYTES, LEAF_OVERHEAD_BYTES, MESSAGE_BYTES,
    STOCK_PACKAGES,
};
use hawser_protocol::wire::Need;

use crate::tactic::{
    Action, Actors, Amend, Ask, Change, Commit, Found, Package, Post, Query, Removal, Spoil,
    Tactic, Trigger, Whom,
};

/// The encoded size of one target of a Removal.
const TARGET_BYTES: usize = 20;

impl Tactic {
    /// A few random tactics. A `stranger` shares no group with anyone, so it always founds some, and
    /// nobody founds more than `groups_max`.
    pub fn draw_swarm(seed: u64, stranger: bool, groups_max: usize) -> Vec<Self> {
        let rng = &mut Rng::with_seed(seed);
        let mut tactics =
            Vec::from_iter((0..one_of(rng, [1, 1, 1, 2, 2, 3, 4])).map(|_| Self::draw(rng)));
        // Without an answer to its Turns it lets them all lapse, which is only one way to waste them.
        if chance(rng, 40) {
            let action = match chance(rng, 80) {
                true => Action::Commit(Commit::draw(rng)),
                false => Action::Ask(Ask::draw(rng)),
            };
            let late = one_of(rng, [0, 0, 0, 50, 85, 110]);
            tactics.push(Self::new(Trigger::Turn(late), Actors::First, action));
        }
        if stranger {
            let total = one_of(rng, [1, 1, 1, 3, groups_max]);
            let found = Action::Found(Found { total, ..Found::draw(rng) });
            tactics.push(Self::new(Trigger::Every(100), Actors::First, found));
        }
        tactics
    }

    /// Keeps asking for turns, and spoils the commit of each.
    pub fn draw_poison(seed: u64) -> Vec<Self> {
        use Spoil::*;
        let rng = &mut Rng::with_seed(seed);
        let spoils = [MembershipTag, ConfirmationTag, PathSecret, PathSecret, Welcome, ExternalPub];
        let (spoil, external) = (Some(one_of(rng, spoils)), chance(rng, 25));
        let adds = !external && chance(rng, 50);
        let changes = adds.then_some(Change::Add(Whom::HonestOutsiders, 2, Package::Sound));
        let changes = Vec::from_iter(changes);
        let commit = Commit { external, changes, obeys: true, spoil, ..Commit::default() };
        let ask = Ask { need: if external { Need::Rejoin } else { Need::Turn }, ..Ask::default() };
        let period = Trigger::Every(one_of(rng, [100, 1000, 3000]));
        let actors = one_of(rng, [Actors::First, Actors::InRotation]);
        let claim = Action::Claim(Whom::HonestOutsiders, 2);
        let mut tactics = vec![
            Self::new(period, actors, Action::Ask(ask)),
            Self::new(Trigger::Turn(0), Actors::First, Action::Commit(commit)),
        ];
        tactics.extend(adds.then(|| Self::new(Trigger::Every(1000), actors, claim)));
        tactics
    }

    /// All its devices but one ask to leave at once, each with a Removal of half a megabyte.
    /// The other holds a lease meanwhile, so that they wait for one commit.
    pub fn padded_removals(period_ms: u64) -> Vec<Self> {
        let (targets, padding) = ((Whom::Itself, 1), (Whom::Invented, 26_000));
        let removal =
            Removal { targets, padding, whole_accounts: false, epoch_offset: 0, copies: 1 };
        let turn = Ask { need: Need::Turn, ..Ask::default() };
        let leave = Ask { removal: Some(removal), ..Ask::default() };
        vec![
            Self::new(Trigger::Every(300), Actors::First, Action::Ask(turn)),
            Self::new(Trigger::Every(period_ms), Actors::AllButFirst, Action::Ask(leave)),
        ]
    }

    fn draw(rng: &mut Rng) -> Self {
        use {Actors::*, Trigger::*};
        let period = Every(one_of(rng, [10, 30, 30, 100, 300, 1000, 3000]));
        let turn = Turn(one_of(rng, [0, 50, 110]));
        let on_event = one_of(rng, [turn, Collect, Epoch, Epoch, Message, Departure]);
        Self {
            trigger: if chance(rng, 70) { period } else { on_event },
            actors: one_of(rng, [First, First, InRotation, All, All, AllButFirst]),
            action: Action::draw(rng),
            mutations: if chance(rng, 15) { rng.usize(1..=3) } else { 0 },
            varies: chance(rng, 15),
        }
    }
}

impl Action {
    pub(crate) fn draw(rng: &mut Rng) -> Self {
        use Query::*;
        match rng.u32(..100) {
            0..27 => Self::Ask(Ask::draw(rng)),
            27..45 => Self::Propose {
                changes: Vec::from_iter((0..one_of(rng, [1, 1, 1, 2])).map(|_| Change::draw(rng))),
                padding: padding(rng, 2 * KEY_PACKAGE_BYTES),
            },
            45..72 => Self::Commit(Commit::draw(rng)),
            72..81 => Self::Post(Post::draw(rng)),
            81..84 => Self::Found(Found::draw(rng)),
            84..88 => Self::Stock(Package::draw(rng), count(rng, STOCK_PACKAGES)),
            88..90 => Self::Claim(Whom::draw(rng), count(rng, 64)),
            90..92 => {
                let (revoke, rename) =
                    (Amend::Revoke(Whom::draw(rng)), size(rng, DISPLAY_NAME_BYTES));
                let all = [revoke, revoke, Amend::Renew, Amend::Rename(rename), Amend::Close];
                Self::Amend(one_of(rng, all))
            }
            92..96 => {
                let enter = Enter(rng.bool());
                let query = one_of(
                    rng,
                    [
                        Follow, Unfollow, Offers, enter, Lookup, Register, Upload, Fetch, Ping,
                        Unknown,
                    ],
                );
                Self::Query(query, count(rng, 64))
            }
            96..98 => Self::Replay,
            _ => Self::Reconnect,
        }
    }
}

impl Ask {
    fn draw(rng: &mut Rng) -> Self {
        Self {
            need: one_of(rng, [Need::Nothing, Need::Proposal, Need::Turn, Need::Rejoin]),
            removal: chance(rng, 55).then(|| Removal::draw(rng)),
            additions: chance(rng, 25).then(|| (Whom::draw(rng), count(rng, ASK_ADDITIONS))),
            unreadable: chance(rng, 15),
        }
    }
}

impl Removal {
    fn draw(rng: &mut Rng) -> Self {
        let any = Whom::draw(rng);
        let targets = one_of(rng, [Whom::Itself, Whom::Itself, Whom::OwnMembers, any]);
        let copies = if chance(rng, 75) { 1 } else { count(rng, ASK_REMOVALS) };
        let filler = one_of(rng, [Whom::Invented, Whom::Invented, targets, any]);
        let bytes = if chance(rng, 60) { size(rng, ASK_BYTES) } else { 0 };
        Self {
            targets: (targets, one_of(rng, [1, 1, 1, 64])),
            padding: (filler, bytes / TARGET_BYTES / copies),
            whole_accounts: chance(rng, 20),
            epoch_offset: offset(rng),
            copies,
        }
    }
}

impl Commit {
    fn draw(rng: &mut Rng) -> Self {
        use Spoil::*;
        let spoil = one_of(rng, [MembershipTag, ConfirmationTag, PathSecret, Welcome, ExternalPub]);
        let limit = one_of(rng, [GROUP_INFO_BYTES, ASK_BYTES, ASK_BYTES, COMMIT_BYTES]);
        Self {
            external: chance(rng, 30),
            changes: Vec::from_iter((0..one_of(rng, [0, 0, 1, 1, 2])).map(|_| Change::draw(rng))),
            obeys: chance(rng, 70),
            cites: chance(rng, 50),
            omit_path: chance(rng, 15),
            padding: padding(rng, limit),
            welcome_padding: padding(rng, limit),
            spoil: chance(rng, 15).then_some(spoil),
            pipelined: chance(rng, 50),
        }
    }
}

impl Change {
    fn draw(rng: &mut Rng) -> Self {
        use Whom::*;
        let any = Whom::draw(rng);
        let most = if chance(rng, 85) { rng.usize(1..=3) } else { size(rng, DEVICE_PROPOSALS) };
        match rng.u32(..100) {
            0..50 => {
                let whom = one_of(rng, [OwnOutsiders, Unenrolled, HonestOutsiders, any]);
                Self::Add(whom, most, Package::draw(rng))
            }
            50..68 => Self::Remove(one_of(rng, [OwnMembers, any]), most),
            68..82 => Self::Update(chance(rng, 30)),
            82..86 => Self::PreSharedKey,
            86..88 => Self::ReInit,
            88..90 => Self::ExternalInit,
            _ => Self::Extensions(padding(rng, GROUP_INFO_BYTES)),
        }
    }
}

impl Whom {
    fn draw(rng: &mut Rng) -> Self {
        use Whom::*;
        let own = [Itself, OwnMembers, OwnOutsiders, Unenrolled];
        let own = one_of(rng, own);
        one_of(rng, [own, own, own, HonestMembers, HonestOutsiders, Invented])
    }
}

impl Package {
    fn draw(rng: &mut Rng) -> Self {
        match rng.u32(..20) {
            0 | 1 => Self::Expiring(one_of(rng, [-1, 0, 1, 2, 10])),
            2 => Self::SwollenLeaf(size(rng, LEAF_OVERHEAD_BYTES / 2)),
            3 => Self::Padded(size(rng, KEY_PACKAGE_BYTES)),
            4 => Self::WeakKey,
            5 => Self::Incapable,
            _ => Self::Sound,
        }
    }
}

impl Post {
    fn draw(rng: &mut Rng) -> Self {
        Self {
            count: count(rng, 32),
            bytes: padding(rng, MESSAGE_BYTES),
            kind: one_of(rng, [0, 1, 1, 2, 200]),
            sequence_offset: offset(rng),
            skipped_generations: if chance(rng, 10) {
                size(rng, GENERATION_GAP as usize)
            } else {
                0
            },
            borrowed_keys: chance(rng, 10),
        }
    }
}

impl Found {
    fn draw(rng: &mut Rng) -> Self {
        Self {
            count: one_of(rng, [1, 8, 16]),
            total: rng.usize(1..=4),
            victims: one_of(rng, [1, 2, 2, 20]),
            with_own: chance(rng, 50),
            welcomed: chance(rng, 50),
            low_ids: chance(rng, 70),
            restricted: chance(rng, 50),
            padding: padding(rng, GROUP_INFO_BYTES),
        }
    }
}

/// A size of which the protocol allows `limit`: small, anywhere below it, just below it, or above.
fn size(rng: &mut Rng, limit: usize) -> usize {
    match rng.u32(..10) {
        0 | 1 => rng.usize(..=limit.min(16)),
        2 | 3 => rng.usize(..=limit),
        4..=7 => limit - rng.usize(..=limit / 64),
        8 => limit,
        _ => limit + rng.usize(1..=1 + limit / 4),
    }
}

/// Mostly none.
fn padding(rng: &mut Rng, limit: usize) -> usize {
    if chance(rng, 15) { size(rng, limit) } else { 0 }
}

/// At least one, and mostly few.
fn count(rng: &mut Rng, limit: usize) -> usize {
    if chance(rng, 70) { rng.usize(1..=3) } else { size(rng, limit).max(1) }
}

/// An error in an epoch or a sequence number. Mostly none.
fn offset(rng: &mut Rng) -> i64 {
    if chance(rng, 85) { 0 } else { one_of(rng, [-1, 1, -9, i64::MIN, i64::MAX]) }
}

fn chance(rng: &mut Rng, percent: u32) -> bool {
    rng.u32(..100) < percent
}

fn one_of<T: Copy, const N: usize>(rng: &mut Rng, options: [T; N]) -> T {
    options[rng.usize(..N)]
}
