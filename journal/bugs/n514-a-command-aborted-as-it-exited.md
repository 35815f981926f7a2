# A command aborted as it exited

Bug: N514

Found by: `regions.py old_disks`, seed 881585333, on a very busy machine. One `hawser remove` died of SIGABRT, and printed no error.

**Cause.** The threads that verify a backlog each drew a seed from AWS-LC, and a command does not wait for them. AWS-LC frees its source of seeds in a destructor, and aborts if a new thread draws after that.
The command's work was saved, but its exit code was wrong. That run left no core, so the match is by the symptom: holding those threads until the exit gives the same silent abort.

**Fix.** The device's thread draws the seed, and a command does wait for that thread.

**A wrong guess.** We first suspected the health tests of AWS-LC's jitter entropy. 1,333 processes that only drew from it, and 2,680 commands with no backlog, gave no abort.
One such process took 51 ms of CPU, which every command presumably pays. Building with `AWS_LC_SYS_NO_JITTER_ENTROPY=1` should remove both that and the destructor, and was not tried.

**Test.** `audit/promises/commands.py BINARIES late_threads`.
