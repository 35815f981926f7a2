//! The grammar of attacks: what is sent, by which devices, and when.
//!
//! The types follow the device protocol's requests and RFC 9420's proposals field by field. Each
//! field offers the value that an honest client would choose, and others.

use hawser_protocol::wire::Need;

/// One thing that an attacker does again and again.
#[derive(Debug, Clone)]
pub struct Tactic {
    /// When.
    pub trigger: Trigger,
    /// Which of its devices act. A Turn or a Collect always triggers the device that it came to.
    pub actors: Actors,
    /// What each of them sends.
    pub action: Action,
    /// How many random mutations each request gets after it is signed and encoded.
    pub mutations: usize,
    /// Whether the action is drawn afresh each time.
    pub varies: bool,
}

impl Tactic {
    /// A tactic that always sends this action, unmutated.
    pub fn new(trigger: Trigger, actors: Actors, action: Action) -> Self {
        Self { trigger, actors, action, mutations: 0, varies: false }
    }
}

/// When a tactic is played.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Trigger {
    /// With this period, in milliseconds.
    Every(u64),
    /// After this percentage of a Turn's lease has passed.
    Turn(u64),
    /// On a Collect.
    Collect,
    /// When a commit enters the log.
    Epoch,
    /// When an honest member's message enters the log.
    Message,
    /// When a departure enters the log.
    Departure,
}

/// Which of an attacker's devices play a tactic.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Actors {
    /// The first that can.
    First,
    /// Another one each time.
    InRotation,
    /// All at once.
    All,
    /// All but the first, at once.
    AllButFirst,
}

/// What a device sends, or does to its connection.
#[derive(Debug, Clone)]
pub enum Action {
    /// An Ask.
    Ask(Ask),
    /// A Propose.
    Propose {
        /// Its proposals.
        changes: Vec<Change>,
        /// The bytes of authenticated data in each.
        padding: usize,
    },
    /// A Commit, whether or not the device has a Turn.
    Commit(Commit),
    /// Some Posts.
    Post(Post),
    /// Some Creates.
    Found(Found),
    /// A Stock of this many key packages, and a last resort like them.
    Stock(Package, usize),
    /// Claims for the key packages of up to this many devices.
    Claim(Whom, usize),
    /// An Amendment to its account.
    Amend(Amend),
    /// This many requests that only read, or that belong to files.
    Query(Query, usize),
    /// The last request of any of the attacker's devices, or the last record that it saw, again.
    Replay,
    /// Hangs up and dials again.
    Reconnect,
}

/// The fields of an Ask.
#[derive(Debug, Clone, Default)]
pub struct Ask {
    /// What it claims to need.
    pub need: Need,
    /// The Removals that it carries.
    pub removal: Option<Removal>,
    /// It carries Additions for up to this many such devices.
    pub additions: Option<(Whom, usize)>,
    /// Whether it reports the current epoch as unreadable.
    pub unreadable: bool,
}

/// Signed Removals.
#[derive(Debug, Clone)]
pub struct Removal {
    /// The real targets, and how many of them.
    pub targets: (Whom, usize),
    /// The further targets that fill it up, and how many of them. They repeat if they run out.
    pub padding: (Whom, usize),
    /// Whether it means all the devices of the targets' owners.
    pub whole_accounts: bool,
    /// Added to the current epoch.
    pub epoch_offset: i64,
    /// How many Removals there are. Each has its own targets.
    pub copies: usize,
}

/// The fields of a Commit.
#[derive(Debug, Clone, Default)]
pub struct Commit {
    /// An external commit that replaces the device's own leaf. It has no `changes`.
    pub external: bool,
    /// Its own proposals.
    pub changes: Vec<Change>,
    /// Whether it makes the removals, additions or reseat that the device's Turn asks for.
    pub obeys: bool,
    /// Whether it cites the proposals of the device's Turn.
    pub cites: bool,
    /// Whether it leaves out the path, where RFC 9420 allows that.
    pub omit_path: bool,
    /// Bytes added to its authenticated data, in a field that Warrants do not have.
    pub padding: usize,
    /// Bytes added to its Welcome.
    pub welcome_padding: usize,
    /// What is unsound in a way that the relay cannot see.
    pub spoil: Option<Spoil>,
    /// Each commit assumes that the last one won, and does not wait to see.
    pub pipelined: bool,
}

/// A secret part of a commit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[expect(missing_docs, reason = "they are named as in RFC 9420")]
pub enum Spoil {
    MembershipTag,
    ConfirmationTag,
    PathSecret,
    Welcome,
    ExternalPub,
}

/// Some MLS proposals of one type.
#[derive(Debug, Clone)]
pub enum Change {
    /// Adds of up to this many devices. Others' key packages are as they were claimed.
    Add(Whom, usize, Package),
    /// Removes of up to this many devices.
    Remove(Whom, usize),
    /// An Update, and whether it changes the certificate for that of another of its devices.
    Update(bool),
    /// A resumption PreSharedKey for the current epoch.
    PreSharedKey,
    /// A ReInit.
    ReInit,
    /// An ExternalInit.
    ExternalInit,
    /// GroupContextExtensions that leave all to the attacker, with this many bytes of padding.
    Extensions(usize),
}

/// A kind of device.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Whom {
    /// The device that acts.
    Itself,
    /// The attacker's other devices in the group.
    OwnMembers,
    /// Its enrolled devices outside the group.
    OwnOutsiders,
    /// Its devices that have a certificate, but never enrolled.
    Unenrolled,
    /// Honest devices in the group.
    HonestMembers,
    /// Honest devices outside the group.
    HonestOutsiders,
    /// Ids that no device has.
    Invented,
}

/// A kind of key package for one of the attacker's own devices.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Package {
    /// As an honest client makes it.
    Sound,
    /// Its lifetime ends this many seconds from now.
    Expiring(i64),
    /// Its leaf lists this many more extension types.
    SwollenLeaf(usize),
    /// It has an extension of this many bytes.
    Padded(usize),
    /// Its init key is a point of low order.
    WeakKey,
    /// Its leaf does not support the policy's extension.
    Incapable,
}

/// The fields of some Posts.
#[derive(Debug, Clone, Default)]
pub struct Post {
    /// How many.
    pub count: usize,
    /// The length of each plaintext.
    pub bytes: usize,
    /// Its first byte, which says what the rest is.
    pub kind: u8,
    /// Added to the sequence number.
    pub sequence_offset: i64,
    /// How many of its keys the device passes over first.
    pub skipped_generations: usize,
    /// Whether another of the attacker's devices encrypts it.
    pub borrowed_keys: bool,
}

/// New groups that honest devices never asked to be in.
#[derive(Debug, Clone)]
pub struct Found {
    /// How many at a time.
    pub count: usize,
    /// How many in all.
    pub total: usize,
    /// How many honest devices are put in each.
    pub victims: usize,
    /// Whether the attacker's other devices are put in too.
    pub with_own: bool,
    /// Whether they are added by a commit, with a Welcome, rather than be in the first tree.
    pub welcomed: bool,
    /// Whether the groups' ids sort before all others.
    pub low_ids: bool,
    /// Whether only the attacker may add, remove and post.
    pub restricted: bool,
    /// Bytes added to the group context.
    pub padding: usize,
}

/// A change to an account.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Amend {
    /// Revokes one such device.
    Revoke(Whom),
    /// Renews the device.
    Renew,
    /// Sets a display name of this length.
    Rename(usize),
    /// Closes the account, which only the authority may.
    Close,
}

/// A request that changes no group.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Query {
    /// A Follow from the first record.
    Follow,
    /// An Unfollow.
    Unfollow,
    /// An Offers with no cursors.
    Offers,
    /// An Enter, and whether it is for a rejoin.
    Enter(bool),
    /// A Lookup of everyone.
    Lookup,
    /// Registers its own grant again.
    Register,
    /// The first slice of a part that is never finished.
    Upload,
    /// A Fetch of a part that does not exist.
    Fetch,
    /// A Ping.
    Ping,
    /// A request with a random field number and random fields, as a later schema might have.
    Unknown,
}
