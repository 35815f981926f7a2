//! The attacks that `--attack` can play, in the terms of `hawser-adversary`.

use hawser_adversary::{
    Action, Actors, Ask, Change, Commit, Package, Post, Rate, Removal, Tactic, Trigger, Whom,
};
use hawser_protocol::limits::{COMMIT_BYTES, MESSAGE_BYTES};
use hawser_protocol::wire::Need;
use serde::{Deserialize, Serialize};

/// The attacker is one person with this many devices, all of them in the largest group.
pub(crate) const DEVICES: usize = 33;
/// More than a relay lets its devices send, so that only the relay holds it back.
pub(crate) const RATE: Rate = Rate { requests_per_s: 2000, bytes_per_s: 64 << 20 };

/// What a hostile member of the largest group does.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub(crate) enum Assault {
    /// Nothing, as a control
    Idle,
    /// Its devices leave at once, by Removals that each name 26,000 devices that do not exist
    PaddedRemovals,
    /// Its devices keep proposing to add a device that never enrolled
    UnenrolledAdds,
    /// It sends a valid external commit every 30 ms
    Rejoins,
    /// It changes its keys by a valid commit as often as it is let
    Rotations,
    /// All its devices ask for turns, and let them lapse
    WastedLeases,
    /// It has its own devices removed one by one, and adds them again
    Churn,
    /// It sends valid commits of nearly the largest size
    LargeCommits,
    /// It sends messages of the largest size
    LargeMessages,
}

impl Assault {
    pub(crate) fn tactics(self) -> Vec<Tactic> {
        use {Actors::*, Trigger::*};
        let remove = |whom| {
            let (targets, padding) = ((whom, 1), (Whom::Invented, 0));
            let removal =
                Removal { targets, padding, whole_accounts: false, epoch_offset: 0, copies: 1 };
            Action::Ask(Ask { removal: Some(removal), ..Ask::default() })
        };
        let ask_for_turn = || Action::Ask(Ask { need: Need::Turn, ..Ask::default() });
        // Offered unasked, and again on the Turn that this earns it.
        let commits = |period_ms, commit: Commit| {
            let action = Action::Commit(Commit { obeys: true, ..commit });
            [Every(period_ms), Turn(0)].map(|when| Tactic::new(when, InRotation, action.clone()))
        };
        match self {
            Self::Idle => Vec::new(),
            Self::PaddedRemovals => Tactic::padded_removals(1000),
            Self::UnenrolledAdds => {
                let changes = vec![Change::Add(Whom::Unenrolled, 1, Package::Sound)];
                vec![Tactic::new(Every(100), All, Action::Propose { changes, padding: 0 })]
            }
            Self::Rejoins => {
                let rejoin = Commit { external: true, pipelined: true, ..Commit::default() };
                vec![Tactic::new(Every(30), First, Action::Commit(rejoin))]
            }
            Self::Rotations => commits(100, Commit::default()).into(),
            Self::WastedLeases => vec![Tactic::new(Every(100), All, ask_for_turn())],
            Self::Churn => {
                let changes = vec![Change::Add(Whom::OwnOutsiders, DEVICES, Package::Sound)];
                let mut tactics = vec![Tactic::new(Every(100), First, remove(Whom::OwnMembers))];
                tactics.extend(commits(1000, Commit { changes, ..Commit::default() }));
                tactics
            }
            Self::LargeCommits => {
                commits(1000, Commit { padding: COMMIT_BYTES * 7 / 8, ..Commit::default() }).into()
            }
            Self::LargeMessages => {
                let post = Post { count: 1, bytes: MESSAGE_BYTES - 1024, ..Post::default() };
                vec![Tactic::new(Every(100), All, Action::Post(post))]
            }
        }
    }
}
