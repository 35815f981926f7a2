//! Every kind of fault.

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Fault {
    Kill,
    PowerCut,
    Blackout,
    Handover,
    Pause,
    Wipe,
    Rollback,
    /// A node helps one side of a cut to commit, and comes back on the other side without that.
    Defection,
    LoseMinority,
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
    RetireNode,
    DeclareDead,
    PhoneCrash,
    PhoneLinkReset,
    PhoneLinkSilent,
    PhoneLinkSlow,
}

#[rustfmt::skip]
pub(super) const FAULTS: [Fault; 28] = {
    use Fault::*;
    [Kill, PowerCut, Blackout, Handover, Pause, Wipe, Rollback, Defection, LoseMinority, BitRot,
     Partition, OneWayCut, Flapping, BadWeather, SlowDisk, BrokenDisk, FullDisk, SlowJobs, WrongClock,
     MonotonicLeap, DaysPass, AddNode, RetireNode, DeclareDead, PhoneCrash, PhoneLinkReset, PhoneLinkSilent,
     PhoneLinkSlow]
};
