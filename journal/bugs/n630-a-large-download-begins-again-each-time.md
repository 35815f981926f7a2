# A large download begins again each time that another process takes over the device

Bug: N630

Found by: the checks of the unreleased work at `4b984d6`.

Open: A large download begins again each time that another process takes over the device.

**Cause.** What a download has brought is kept only in memory, and a process hands the device over by dropping it. Two waiting commands do that every 2 s. It is a case of J13.

[The unreleased work](../decisions/the-unreleased-work.md) saved unfinished downloads at each handover. That needs a new format of the store, and J13's rule, that a holder keeps the device while it makes progress, should make most of it needless, so it was not ported.

**Not reached.** No fix has been tried.

**Test.** None yet.
