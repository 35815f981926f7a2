//! All that the page can ask for.

use hawser_client::timeline::Position;
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub(crate) enum Request {
    Overview {},
    Group {
        group: String,
    },
    Timeline {
        group: String,
        around: Option<Position>,
    },
    Codes {
        group: String,
        since: u64,
    },
    Members {
        group: String,
        filter: String,
        limit: usize,
        also: Option<Vec<String>>,
    },
    #[serde(rename = "doubt")]
    UnverifiedRejoin {
        group: String,
        limit: usize,
    },
    Presence {
        group: String,
        people: Vec<String>,
    },
    Respell {
        people: Vec<String>,
        group: Option<String>,
        handles: Vec<String>,
    },
    Onward {
        groups: Vec<String>,
    },
    Search {
        words: String,
        limit: usize,
        group: Option<String>,
    },
    Limit {
        bytes: Option<u64>,
    },
    Mention {
        group: String,
        after: Position,
    },
    Locate {
        group: String,
        record: u64,
    },
    Reactors {
        group: String,
        position: Position,
    },
    Names {
        people: Vec<String>,
        max_age_ms: u64,
    },
    GroupsNamed {
        words: String,
    },
    ReadList {
        text: String,
    },
    Lacking {
        device: String,
    },

    Create {
        name: String,
        people: Vec<String>,
        announcements: bool,
    },
    Direct {
        person: String,
        /// These two are from a lookup, if there was a connection.
        account: Option<String>,
        generation: Option<u32>,
    },
    Send(Sending),
    Correct {
        group: String,
        id: u64,
        text: Option<String>,
        done: bool,
    },
    CheckRoom {
        bytes: u64,
    },
    Discard {
        group: String,
        position: Position,
    },
    React {
        group: String,
        record: u64,
        emoji: String,
    },
    Edit {
        group: String,
        record: u64,
        text: String,
        replaces: Option<Position>,
    },
    Delete {
        group: String,
        record: u64,
    },
    Retract {
        group: String,
        id: u64,
    },
    CancelFetch {
        position: Position,
    },
    Label {
        group: String,
        name: Option<String>,
        topic: Option<String>,
    },
    Add {
        group: String,
        people: Vec<String>,
    },
    Remove {
        group: String,
        people: Vec<String>,
    },
    PrepareToSend {
        group: String,
    },
    DismissFailure {
        group: String,
    },
    DismissUnadded {
        group: String,
    },
    Leave {
        group: String,
    },
    Clear {
        group: String,
    },
    Confirm {
        group: String,
        number: u32,
    },
    Accept {
        group: String,
    },
    Decline {
        group: String,
    },
    DeclineFrom {
        account: String,
    },
    Block {
        account: String,
        person: String,
    },
    Unblock {
        account: String,
    },
    Retry {
        group: String,
    },
    Restart {
        group: String,
    },
    Rotate {
        group: String,
    },
    Rule {
        group: String,
        rule: Rule,
        admins_only: bool,
    },
    Admins {
        group: String,
        people: Vec<String>,
        admin: bool,
    },
    Read {
        group: String,
        position: Position,
    },
    Shown {
        group: String,
        position: Position,
    },
    SawMention {
        group: String,
        position: Position,
    },
    Mute {
        group: String,
        muted: bool,
    },
    Lifetime {
        group: String,
        seconds: u32,
    },
    Notify {
        wanted: bool,
    },
    SubscribePush {
        endpoint: String,
        p256dh: Vec<u8>,
        auth: Vec<u8>,
        app_url: String,
    },
    UnsubscribePush {},
    OpenGroup {
        group: Option<String>,
    },
    Awake {
        awake: bool,
    },
    Link {},
    Erase {},
    KeepDevice {},
    Share {
        device: String,
    },
    Dismiss {
        device: Option<String>,
    },
    DismissName {},
    DismissLoss {},
    BeginExport {
        group: String,
    },
    Step {},
    DismissPassedOver {},
    NameDevice {
        device: String,
        name: String,
    },

    // These answer with a ticket, and the news brings the rest.
    Lookup {
        person: String,
        prefix: bool,
    },
    Revoke {
        device: String,
    },
    Name {
        name: String,
    },
    Fetch {
        group: String,
        position: Position,
    },
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Sending {
    pub(super) group: String,
    pub(super) text: String,
    pub(super) reply_to: Option<u64>,
    pub(super) lifetime_s: Option<u32>,
    /// The failed message that this sends again.
    pub(super) replaces: Option<Position>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) enum Rule {
    Add,
    Remove,
    Post,
}
