# All damage to a log is found when the node starts, and costs it only that log

**Problem.** A flipped bit in an older `.raftlog` made the relay exit at every start. The design was already to set a damaged log
aside and rejoin empty, without a vote until caught up. So the question was which damage missed that path.

**A wrong guess.** From reading, we blamed the panic hook, which ended the process before the `catch_unwind` around `raft-engine`
could act. That is a real fault, and the hook is now installed after the start. But it takes a hole in the log to make the engine
panic, and no single flipped bit did so. We found the causes by trying them all: a test makes a log of 1,295 bytes in five files,
and flips a bit in each byte in turn.

| Bytes | What happened | Now |
|---|---|---|
| 56 | The last record of an older file. The engine tries to cut it off, through a descriptor opened for reading. We took the error for a failing disk, and exited, every time. | That error is damage. |
| 84 | An entry that a snapshot covers. Nothing read it at the start. A purge that copies it would stop the node, again after each restart. | Those entries are read at the start. |
| 307 | The last file of the *rewrite queue*, to which purges copy old records. The engine cut it short without an error. In 197 cases an idle shard lost its last entry and still called itself whole. | A second mark says where that queue ended. |
| 848 | Reported as damage, or harmless. | |

The third is no crash loop, and is worse: the disk passed for sound while it lacked an entry that it had acknowledged. A
restarted node has no vote, and a cold start tolerates a minority of rolled-back disks, so it would have taken a second fault to
lose anything. For the same reason the first mark is now also written when writes pause. It used to wait for the next write.

| Option, not built | Why not |
|---|---|
| Note that a start is under way, and set the log aside if the last one never finished | It catches any crash, but also a power cut during the start, which strikes every node at once. |
| The engine's strictest recovery mode | It refuses a torn last write, which every power cut may leave. |
| Keep the shards, or the prefix, that can still be read | Each record holds writes of many shards. The log is small, and peers resend it. |

The log's identity moved out of the engine into a plain file, so that `hawser relay --check` can read it beside a running node.

**The first test on real relays passed for the wrong reason.** It had the wrong length for a file's header, so the engine refused
the header instead. We noticed because it passed before the hook had been moved. It now asserts the reason that the node logs.
