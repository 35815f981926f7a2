//! The shapes of the core's larger answers. `web/src/views.ts` is generated from these, and from the
//! [rows](hawser_client::view) in them.

use hawser_client::timeline::Position;
use hawser_client::view::{Enclosure, Row, Rules};
use serde::Serialize;

/// The device, its account and its groups.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub(crate) struct Overview {
    pub(crate) person: String,
    pub(crate) device: String,
    pub(crate) federation: String,
    /// The relay that serves it. One that is stalled does not.
    pub(crate) relay: Option<String>,
    pub(crate) enrolled: bool,
    /// Why the relays will not have this device.
    pub(crate) rejection: Option<String>,
    /// Why it cannot connect until the app or the relays have been updated.
    pub(crate) version_mismatch: Option<String>,
    /// Whether the rejection is a verdict on its invitation, so that erasing the device loses nothing.
    pub(crate) invitation_refused: bool,
    /// Whether that is because it has been revoked or has expired.
    pub(crate) revoked: bool,
    /// Or because they know nothing of it, as when they were restored from an earlier backup.
    pub(crate) forgotten: bool,
    /// Whether it is to be erased once the relays have revoked it.
    pub(crate) erasing: bool,
    /// What was queued then, and has failed.
    pub(crate) undone: Vec<String>,
    /// Why its revocation is not being sent, if only the user can change that.
    pub(crate) obstacle: Option<String>,
    /// Whether something is waiting for room on the relays' disks.
    pub(crate) relays_full: bool,
    /// Whether the user wants notifications, once they have said.
    pub(crate) notifying: Option<bool>,
    pub(crate) push: Push,
    pub(crate) exchange: hawser_client::siblings::Exchange,
    /// Why the relays refuse the history that it is sending, if they do.
    pub(crate) history_refusal: Option<String>,
    /// Whether it can take a backup in.
    pub(crate) can_restore: bool,
    pub(crate) groups: Vec<Summary>,
    /// The direct conversations that have been opened, and in which nothing has been sent.
    pub(crate) unstarted: Vec<Summary>,
    #[serde(flatten)]
    pub(crate) account: OwnAccount,
    #[serde(flatten)]
    pub(crate) stored: Stored,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub(crate) struct OwnAccount {
    pub(crate) display_name: String,
    /// Why a new one was refused, until the user has dismissed that.
    pub(crate) name_refusal: Option<String>,
    /// Whether a later invitation was used before this device's, until the user has dismissed that.
    pub(crate) passed_over: bool,
    /// The groups that wait for a member to add this device.
    pub(crate) awaited: Vec<AwaitedGroup>,
    /// The person's valid devices, each with the invitation that it used.
    pub(crate) devices: Vec<OwnDevice>,
    pub(crate) announcements: Vec<Announcement>,
    /// The people who are blocked.
    pub(crate) blocks: Vec<Blocked>,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub(crate) struct Stored {
    /// Goes up whenever the history changes.
    pub(crate) applied: Position,
    /// Goes up whenever words are erased. Any that the page has kept must then be checked.
    pub(crate) erasures: usize,
    /// What messages and copies of files take, and may take.
    pub(crate) stored_bytes: u64,
    /// How much of that is copies of files, which a limit deletes first.
    pub(crate) copies_bytes: u64,
    pub(crate) limit_bytes: Option<u64>,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub(crate) struct AwaitedGroup {
    pub(crate) id: String,
    pub(crate) direct: bool,
    /// It may be unknown, and empty.
    pub(crate) adder: String,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub(crate) struct Announcement {
    /// A device that has joined the account, or null if the relays rewrote its list.
    pub(crate) device: Option<String>,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub(crate) struct Blocked {
    pub(crate) account: String,
    pub(crate) person: String,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub(crate) struct Push {
    /// The federation's VAPID key, if it has one and a relay has been reached.
    pub(crate) key: Option<Vec<u8>>,
    /// Whether the last relay that was reached had none.
    pub(crate) lacks_key: bool,
    /// If there are any, that relay pushes only to these hosts and their subdomains.
    pub(crate) hosts: Vec<String>,
    /// Whether the relays have found that they may not contact the subscription's service.
    pub(crate) forbidden: bool,
    #[cfg_attr(test, ts(type = r#""off" | "pending" | "on" | "dropped""#))]
    pub(crate) status: &'static str,
    /// Why the relays dropped the subscription.
    pub(crate) why: Option<String>,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub(crate) struct OwnDevice {
    pub(crate) device: String,
    pub(crate) invitation: String,
    /// What the user calls it, on this device.
    pub(crate) name: Option<String>,
    pub(crate) enrolled_ms: u64,
    pub(crate) revoking: bool,
}

/// A line of the list of groups.
#[derive(Default, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub(crate) struct Summary {
    pub(crate) id: String,
    /// How it stands, if it is a direct conversation. Its name is then the other person's handle.
    #[cfg_attr(test, ts(type = r#""open" | "awaiting_peer" | "awaiting_seat" | "ended" | null"#))]
    pub(crate) direct: Option<&'static str>,
    /// That person's account.
    pub(crate) peer: Option<String>,
    pub(crate) name: String,
    /// What whoever added this device calls the group, if no admin has signed that.
    pub(crate) unverified_name: Option<String>,
    #[cfg_attr(
        test,
        ts(
            type = r#""creating" | "joining" | "member" | "rejoining" | "unconfirmed" | "removed""#
        )
    )]
    pub(crate) status: &'static str,
    /// Whether the device has only its earlier messages, and has never been in it.
    pub(crate) history_only: bool,
    /// Set if a stranger added this device, until the user answers.
    pub(crate) request: Option<GroupRequest>,
    /// Why this group alone is making no progress.
    pub(crate) trouble: Option<String>,
    /// Whether it is frozen, and the user may restart it.
    pub(crate) may_restart: bool,
    /// Whether it is frozen at all. Any member may restart it once no admin is left.
    pub(crate) frozen: bool,
    /// If its restart lacks a witness: the number that confirms it, and who would be in the new group.
    pub(crate) restart_plan: Option<(u32, String)>,
    /// If a restart has made it unconfirmed: who may not belong there, and why.
    pub(crate) restart_warning: Option<String>,
    /// How its restart stands.
    pub(crate) restart: Option<String>,
    /// Whether it has been restarted, so far without this device.
    pub(crate) left_out: bool,
    /// The group that continues it.
    pub(crate) successor: Option<String>,
    /// If it has ended: the group in which its conversation goes on, unless that is only a request.
    pub(crate) next: Option<String>,
    /// How many messages wait for keys that another member must give.
    pub(crate) delayed: usize,
    pub(crate) muted: bool,
    pub(crate) unread: usize,
    pub(crate) mentioned: bool,
    /// How many messages, edits, deletions and reactions are queued.
    pub(crate) unsent: usize,
    /// The position of the latest message that has failed, until it is sent again or discarded.
    pub(crate) failure: Option<Position>,
    /// How many bytes have come of its tree, or of a large change of keys, and of how many.
    pub(crate) keys: Option<[u64; 2]>,
    /// The same for the records of its backlog.
    pub(crate) backlog: Option<(u64, u64)>,
    pub(crate) last: Option<Row>,
    /// A message of its earlier history, if that is to stand for it in the list.
    pub(crate) earlier: Option<Row>,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub(crate) struct GroupRequest {
    pub(crate) from: String,
    pub(crate) account: String,
    pub(crate) paused: bool,
    /// How long the relays keep a message.
    pub(crate) days: u32,
}

/// The group that is open.
#[derive(Default, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub(crate) struct Group {
    #[serde(flatten)]
    pub(crate) summary: Summary,
    pub(crate) topic: String,
    pub(crate) people: usize,
    pub(crate) devices: usize,
    pub(crate) epoch: Option<u64>,
    pub(crate) code: Option<String>,
    pub(crate) policy: Option<Rules>,
    /// Whether the relays will not have this device, so that nothing queued is going.
    pub(crate) rejected: bool,
    /// Whether one of this device's changes is under way.
    pub(crate) changing: bool,
    /// Whether a new name or topic is.
    pub(crate) renaming: bool,
    /// Whether the user has yet to dismiss a removal's failure. Until then no message is taken.
    pub(crate) removal_failed: bool,
    /// Set from when the user asks to leave.
    pub(crate) leaving: bool,
    /// Set once the relays have that, or the device has been removed.
    pub(crate) departed: bool,
    /// Those whom this device's restart could not add, until the user has dismissed that.
    pub(crate) unadded: Vec<String>,
    /// How many of its members' new devices could not be added before the user last wrote.
    pub(crate) passed_by: usize,
    pub(crate) read: Position,
    pub(crate) lifetime_s: u32,
}

/// A stretch of a timeline.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub(crate) struct Stretch {
    pub(crate) rows: Vec<Row>,
    pub(crate) earlier: bool,
    pub(crate) later: bool,
    pub(crate) unsent: Vec<Pending>,
}

/// A queued message. One with no text is a reaction, an edit or a deletion.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub(crate) struct Pending {
    pub(crate) id: u64,
    pub(crate) text: Option<String>,
    pub(crate) mentions: Vec<[usize; 2]>,
    pub(crate) file: Option<Enclosure>,
    pub(crate) progress: Option<[u64; 2]>,
    /// Why it may not go yet, in words that follow "Waiting".
    pub(crate) wait: Option<String>,
    /// Whether it waits for the user to finish correcting it.
    pub(crate) correcting: bool,
    pub(crate) cancellable: bool,
    pub(crate) withdrawn: bool,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub(crate) struct Member {
    pub(crate) person: String,
    pub(crate) devices: usize,
    pub(crate) admin: bool,
}

/// What the directory has found.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub(crate) struct Listing {
    /// Why a whole handle cannot be added, in words that follow it.
    pub(crate) absence: Option<String>,
    pub(crate) people: Vec<Listed>,
    pub(crate) more: bool,
    /// These two are for opening a direct conversation, if a whole handle was asked for.
    pub(crate) generation: u32,
    pub(crate) has_blocked: bool,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub(crate) struct Listed {
    pub(crate) person: String,
    pub(crate) account: String,
    pub(crate) display_name: Option<String>,
    pub(crate) devices: Vec<String>,
}

#[cfg(test)]
mod tests {
    use hawser_chat::view;
    use ts_rs::{Config, TS};

    use super::*;

    const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../web/src/views.ts");

    macro_rules! declarations {
        ($config:expr; $($view:ty),* $(,)?) => {
            [$(format!("{}export {}\n", <$view>::docs().unwrap_or_default(), <$view>::decl($config))),*]
        };
    }

    /// It rewrites a file that is out of date, so the next run passes.
    #[test]
    fn the_page_has_the_types_that_the_core_answers_with() {
        // They travel as JSON, and none comes near 2^53.
        let config = Config::new().with_large_int("number");
        let all = declarations![&config;
            Overview, AwaitedGroup, Announcement, Blocked, Push, OwnDevice, Summary, GroupRequest,
            Group, Stretch, Pending, Member, Listing, Listed, Row, view::MessageRow, view::Quote,
            Enclosure, view::Notice, view::Change, view::Addition, view::Removal, view::People, Rules,
            view::AdminsOnly, view::Unsent, view::Again, hawser_chat::siblings::Exchange,
        ];
        let heading = "// Generated from crates/web/src/views.rs by its test. Do not edit.\n";
        let wanted = format!("{heading}\n{}", all.join("\n")).replace(" \n", "\n");
        if std::fs::read_to_string(PATH).ok().as_ref() != Some(&wanted) {
            std::fs::write(PATH, wanted).unwrap();
            panic!("web/src/views.ts was out of date, and has been rewritten: commit it");
        }
    }
}
