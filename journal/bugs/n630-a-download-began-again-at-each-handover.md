# A tree's download began again whenever the device changed process

Bug: N630

Found by: `transports.py resumed_downloads`, seed 827321416. In three of its first nine cases, no relay's share of a tree added to the last one's.

**Cause.** What a download had brought was kept only in memory, and [processes hand the device over](../decisions/processes-pass-the-device.md) by dropping it. Two commands that both wait for the relay do that every 2 s.
So a newcomer whose tree takes longer never joined while they waited, nor while a script polled beside `notify`, nor by any number of commands with a short `--timeout`. Large commits go the same way. Nothing was lost.

**A wrong guess.** We first blamed the check, as on loopback the window grows to more than a relay's quota. A trace then showed two connections with one `LinkId`, so there had been two devices.

| Option | |
|---|---|
| Keep the device while it downloads, as for a file's part | Not built. A removal would wait behind it, and others give up after 20 s, which is less than a large tree takes. |
| Save each chunk | Not built. Credit would wait for the disk. |
| **Save unfinished downloads as a process lets go** | One write, and only if there are any. |

**Fix.** The native store keeps them in one sealed pair, until a run ends with nothing to wait for. A run that has restored one begins with a credit of 8 KiB, and not 64, as a relay repeats all of that before it hears what the device has.
At 256 kbit/s, 64 KiB would take a whole turn of 2 s. A process that is killed, and a browser that reloads, still begin again.

**Test.** `transports.py shared_downloads`, in which the tree takes 8 s. Each figure is one run on a shared machine, with a debug build after the fix.

| | Before | After |
|---|---|---|
| Two commands wait at once | Not in 60 s | 16.6 s |
| A script polls beside `notify` | Not in 60 s | 14.0 s |
| Each command has 3 s | Not in 60 s | 12.2 s |
