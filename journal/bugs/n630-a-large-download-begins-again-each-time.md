# A large download began again each time that another process took over the device

Bug: N630

Found by: the checks of the unreleased work at `4b984d6`.

**Cause.** What a download has brought is kept only in memory, and two waiting commands passed the device every 2 s.

**Fix.** The holder keeps the device until a download that is moving is whole. See J13. [The unreleased work](../decisions/the-unreleased-work.md) saved unfinished downloads instead, which needs a format of its own.

**Test.** `a_download_keeps_the_device_until_it_ends_or_stands_still`.
