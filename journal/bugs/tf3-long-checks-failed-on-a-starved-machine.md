# Long checks failed on a starved machine

Bug: TF3

Found by: [the long checks](../runs/the-long-checks.md), at `3a89e705`.

Open: On a machine with many times more work than cores, an accelerated month never cleared its backlog and told two devices that messages had expired, and other long checks stalled for 22 to 37 s. None of that was traced.

**Cause.** Not known. The load average was 230 to 300 on 32 cores, and the month's days pass in seconds, so a starved device can fall 30 days behind. But no run on a quiet machine has shown that the load is the cause.

**Fix.** None has been tried.

**Tests.** `make month`, and `poison.sh` and `steady-month` in `make promises`. None is marked as expected to fail, and CI runs none.
