//! Every kind of fault.

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Fault {
    Kill,
    PowerCut,
    Blackout,
    Handover,
    Pause,
    /// The node's thread or the consensus thread stops, and the rest go on.
    Hang,
    Wipe,
    Rollback,
    /// A node helps one side of a cut to commit, and comes back on the other side without that.
    Defection,
    LoseMinority,
    /// A whole minority is emptied at once, those that serve first.
    Massacre,
    /// The archive's reads fail for a while.
    ReadsFail,
    BitRot,
    Partition,
    OneWayCut,
    Flapping,
    BadWeather,
    SlowDisk,
    BrokenDisk,
    FullDisk,
    /// Another program takes most or all of the room on some small disks, or on all. It is not
    /// among [`FAULTS`], as most runs have disks without a limit.
    Squeeze,
    SlowJobs,
    WrongClock,
    /// A monotonic clock leaps either way, alone or with the wall clock.
    MonotonicLeap,
    DaysPass,
    AddNode,
    /// Several nodes are added and removed in one command, or that is called off.
    Replace,
    RetireNode,
    DeclareDead,
    PhoneCrash,
    PhoneRestore,
    PhoneLinkReset,
    PhoneLinkSilent,
    PhoneLinkSlow,
    /// One edge or all are killed, or lose power. Only runs with edges have this and the next four.
    EdgeKill,
    EdgePause,
    /// An edge hears no relay, but its devices hear it.
    EdgeCut,
    EdgeLinkSlow,
    EdgeDrain,
}

#[rustfmt::skip]
pub(super) const FAULTS: [Fault; 29] = {
    use Fault::*;
    [Kill, PowerCut, Blackout, Handover, Pause, Hang, Wipe, Rollback, Defection, LoseMinority, BitRot,
     Partition, OneWayCut, Flapping, BadWeather, SlowDisk, BrokenDisk, FullDisk, SlowJobs, WrongClock,
     MonotonicLeap, DaysPass, AddNode, RetireNode, DeclareDead, PhoneCrash, PhoneLinkReset, PhoneLinkSilent,
     PhoneLinkSlow]
};
