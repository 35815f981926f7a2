# A node is not ready, and has no vote, until it holds its share of history

Voting and serving [no longer wait](only-readiness-waits-for-history.md). Readiness still does.

## The problem

The rule is that a node which comes back with an old or empty disk catches up before it votes or answers. We had applied it to the
logs alone. The audit emptied two disks of five, waited for `/readyz`, destroyed two other nodes, and lost history: the first two
had rebuilt a third of their fragments.

**Our first fix was wrong.** We said that four of five had been damaged, added `hawser admin wait`, and changed the guide and the test
to wait for that. Our reason was that a sound gateway would otherwise be idle for hours. But an orchestrator reads `/readyz`, not our
guide, so the loss was still there for whoever did the usual thing. We had traded data for capacity, and made a test that had found a
real fault stop looking for it.

## Options

Only the last was built.

| | Why not |
|---|---|
| Hold down only `/readyz` | The node would still vote, so "may one more be lost?" would have two answers. |
| Wait for the leaders' [verdict](verdicts-are-dated.md) that history is safe | It takes two or three rounds of a second, and is never given while a full minority is down. |
| Wait until the audit finds nothing lacking | It finds nothing in a catalogue that is still empty, and under load it may never be done. |
| **Fix a debt at a place in each log, and pay it off** | |

## The choice

1. A new process has each shard's leader log its *arrival*. The leader first forgets what the node had told it, so every manifest that
   counts on the old disk comes before that entry. This also closes the case of a restart so quick that nobody saw it.
2. On applying it, the node owes a fragment of every segment and file so far. Load adds nothing to that, so repair ends.
3. It lists its disk, and reads back a sample, or everything if the sample shows damage. Reading 2.5 TB would make every restart take over an hour.
4. A debt ends when the fragment is there, has expired, or is beyond repair. That last is said only when too few are left even if every
   silent holder has one, so a node that is merely down is waited for.
5. Until then its answers to heartbeats say that it is not complete, and the leader leaves it a learner. Repair needs a leader, and nothing
   of the learner but its disk.

## The one exception: a cold start

After a power cut to all, no node can check its share, since it needs a leader to log its arrival, and a leader to rebuild what it lacks.
If nobody voted first, nobody ever would. So a cold start gives votes to nodes that have not checked. It is unanimous, so it needs
no trust in any of them. It passes over those that are emptied or already know that they lack fragments, unless one has the best log, or
they are a majority. No node serves or is ready until it has checked.

The model now lets a swap or a cold start pass over any one node. It found no fork in 1,672,736 states (two terms, two faults) and
7,132,609 (three terms, one fault; in `make soak`).

## What it costs

Measured on one busy machine, without and with the wait. Each stall is the worst of its kind in a run, and every promise held in every run.

| | Before | After |
|---|---|---|
| From start to ready with a good disk: five relays, 100 MiB of files, 14 restarts | 0.37-0.58 s | 0.45-0.98 s |
| With an empty disk, 6 restarts | 0.45-0.68 s | 4.0-4.9 s |
| `failover`: a disk is emptied; one is rolled back; the worst fault | 1.3, 2.0, 2.4 s | 1.3-1.5, 2.0-2.1, 2.2 s |
| `minority`, in which nothing restarts | 3.6 s | 4.3 and 3.1 s |
| `blackout`, all lose power | 8.2, 8.4, 8.2 s | 8.3, 8.7, 8.4 s |
| Two regions lose power | 8.3, 8.6, 8.2 s | 8.5, 8.3, 8.2 s |
| All are cut off, and nothing restarts | 11.8, 12.3, 11.8 s | 11.8, 14.7, 11.8 s |

So a cold start takes about 0.2 s longer: it needs one more commit. We did not trace the 14.7 s. While a complete node still waited for its next
heartbeat to serve, the two power cuts stalled for 8.1-8.6 s and 8.5-8.8 s, against 8.3 s and 8.0-8.3 s.

An emptied node is out for as long as it takes to read all history: about a day for 39 TB, by arithmetic. The cluster can spare one node
fewer for that day, which was already true of its history. A restart also lists every fragment first, some 2.4 million at that size; we
have not timed that.

## What else had to change

Repair had never been waited for, so its delays had never mattered.

- A node that had let a placement stall was passed over for a minute, even after a restart.
- Recoding always went first, and could keep a vote waiting for hours, or for ever. They now take turns.
- Only four segments were rebuilt at once, however small. Now up to 32 are.
- A disk stopped counting as emptied, for a cold start, only when it got its vote. The leader now says when its log has caught up.
- A killed process can leave a fragment whose name is not synced, so a directory is synced when first listed. `a_restarted_relay_syncs_the_names_of_the_fragments_that_it_finds` fails without that.

## Checked

`blackbox` with seed 537616570, waiting only for `/readyz`, loses history on `6dcc5b5` and holds now. The simulator takes the next minority's disks
the moment that a node is ready; with readiness planted back as it was, 11 of 400 seeds failed. Three soaks as the change went in, of 34,000
fresh seeds in all, had no failure, and took 12,151 disks at that moment.

In a whole audit on the first version, fourteen runs held and `crowd` failed: its tree had not recovered in time. The machine had ten times more work
than cores, and its phones ran 4 s late. It held with the same seed, 108551339, when given the processors first.
