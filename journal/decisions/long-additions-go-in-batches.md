# A long addition goes in batches

## The problem

One commit carried a whole addition. It outlasted its lease, so anybody's key change took the epoch ([XL1](../bugs/xl1-a-large-addition-does-not-end-while-others-change.md)), and nothing was kept until it won ([XL9](../bugs/xl9-a-long-addition-starts-again-with-every-command.md)).

## The choice

The device looks up, claims and commits one [batch](../../crates/device/src/group/changes/batch.rs) at a time. The first has 256 devices, or 32 if the round trip is long. A lost epoch halves it, down to 8. A quick win doubles it, up to 1,024, or adds a quarter once it has lost.
No format or message changes, so it works with relays and members of 0.2.0.

- **Batches have no path.** A path is encrypted to every member that the earlier batches added: 80 kB for 1,000, which no lease on 3G allows for, and quadratic work in all. A path goes in only if the commit needs one for another reason. The adder's key is therefore no newer after a long addition.
- **A person's devices stay together.** Otherwise the first would make the rest due, and every member's messages would wait for them.
- **Nothing is claimed ahead.** On a thin link the Turn would wait behind the answers, and lapse.
- **Only the last batch is delegated.** Another member could add only 16, by a commit that would race the adder's.
- **A long list is saved about once a batch,** and always before a commit leaves. It is written whole, and was written for every frame of answers.
- **A list with more outsiders than seats is refused at once,** if it has over 256. A batch that is refused for good ends the addition, which names all who are left.

## Measured

By the two bugs' scripts, on three relays, one run each. The machine's 32 cores were shared, at load averages of 60 to 300. "Before" is the report's figure, with release programs.

| People | Link | A key changes every | Before | After | Build |
|---|---|---|---|---|---|
| 300 | 3G | 2.5 s | not in 90 s | 57 s | debug |
| 300 | 3G | | 28 s | 26 s | debug |
| 1,000 | 3G | | never, or 81 s with `--timeout` | 69 s, and 68 s | debug |
| 8,000 | loopback | 1 s | not in 120 s | 28 s | optimised |
| 8,000 | loopback | 1 s | | not in 90 s; 6,000 of them in 60 s | debug, beside a compilation |
| 8,000 | loopback | | 12 s | 51 s | debug |
| 30,000 | loopback | | never without `--timeout` | 158 s | debug |

The last two are 6.4 and 5.3 ms a person, so the time is in step with the list. What batches cost an optimised build in a quiet group was not measured.
One more optimised run of the busy case had not ended in 90 s. A set-up of 24,500 phones ran beside it, the scene had about two cores, and over a hundred `rotate` commands had piled up on its three devices.

## Not chosen

None of these was built.

- **A lease that grows with the holder's additions.** Any member could then hold up a group's key changes for as long as it claimed to need, and 8,000 on 3G do need minutes.
- **Batches for a restart.** Members who came in the first could write before the others were back. And a member checks only those who came with it for people whom a restore has brought back, so a later batch would escape that. So a restart, which has no rival, stays one commit, as does any founder's addition of devices by id.
- **Letting the adder's later messages go between batches.** The aim for this work was that they wait for one batch at most. But a message can be read only by its epoch's members, so one that went after the first of eight batches would silently miss the people in the other seven.
  The guides promise that a message waits for every addition that its sender asked for before it, and both cannot hold. We kept the promise. Her removals, her short additions, her other groups and everybody else's messages do not wait for the list.
