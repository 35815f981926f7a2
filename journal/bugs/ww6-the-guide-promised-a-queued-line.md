# The guide promised a `queued` line that `send` does not print

Bug: WW6

Found by: the independent test of the clients after `598afa08`.

**How it showed.** `send --json --no-wait` prints nothing, nor does a `send` that exits with 4.

**Cause.** The guide was wrong. No release has printed `queued` but when other lines of the same command failed, as the exit code then does not say which are queued.

**Fix.** The guide says so. Printing more could confuse a script that takes each line for a saved message.
