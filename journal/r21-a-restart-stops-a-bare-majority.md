# With the largest minority dead, one restart stops the cluster

Bug: R21

Open: While the largest minority of relays is down, restarting one more stops reads and writes until the missing relays are back or are declared dead, and so does one relay that stays down after a power cut to all; nothing is lost.

**How it shows.** With one relay of three down, `systemctl restart` of another leaves both waiting for the first.

**Cause.** It is the design. A restarted node [cannot trust its disk](every-restart-is-suspect.md), so it has no vote until a leader has caught it
up, and a [cold start](cold-starts-are-unanimous.md) waits for every node.

**What was done.** The operator is warned. `hawser relay --check`, which the guide says to run before any restart, asks the running relay and warns if the
cluster has no node to spare. A relay that is told to stop in that state logs an error. This costs one more field in the status, and is no fix.

**Why a reboot cannot be made safe.** Of nodes A, B and C, let an entry be on B and C alone. C dies, and B reboots. If B's disk was put back from
before that entry, then A and B hold exactly what they would if the entry had never been written, and hear the same. Resuming in the one case means resuming in
the other, which loses the entry and can accept a second commit for its epoch. Anything that B writes to prove its disk current goes back with the disk. Dropping
C automatically is unsafe too, as it may only be cut off.

**What is left to try.** A restart of the process alone could be made safe. Each replica's id, term and vote, and the serial of the last write begun, would be kept in a
file in memory, such as under `/run`, which no backup holds. The ids would be resumed only if the log ends at that serial or the one before. It was not attempted: it changes
the argument that no voter survives a restart, so the model must be extended first, and a fork is worse than a wait.

**Tests.** `a_bare_majority_outlasts_the_restart_of_one_of_its_processes` is an expected failure. `a_restart_that_would_stop_the_cluster_is_warned_of` shows the warning.
