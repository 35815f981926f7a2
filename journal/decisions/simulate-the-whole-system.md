# Simulate the whole system, and judge it only by what devices saw

**Problem.** The log, the archive and the client each had a simulation or scenario tests, and each passed. But
each stood on ideal versions of the others: the client on a relay that answers at once, the archive on a perfect
log. Runs of real processes join them, but strike a few faults a minute and cannot be replayed.

**Choice.** `hawser-sim` runs the production `Node`, `Gateway` and `Device` cores on one virtual clock. It borrows
the cluster's simulated disks and links and the archive's `SimDisk`. [`docs/reliability.md`](../../docs/reliability.md)
has the fault model and the counts.

- **Real MLS, tiny groups.** Stubbing the cryptography would make seeds cheaper, but the worst bug below was in
  how keys are kept, and a stub would have hidden it.
- **Crowds apart.** Small groups folded in 27 runs of 6,000, and never repaired. With `--crowd`, 189 runs of 400 folded and 85
  repaired, at five times the cost. It is a flag, so that the other seeds do what they did.
- **Its own checker.** `hawser-checker` reads a plan and a record on disk, and has no notion of a crash that undoes
  a command. The simulator's works in memory, and asks no core what it thinks.
- **Sizes drawn small.** Segments of 1 KiB, a snapshot after every seal, no caches, 1 KiB of credit. A few hundred
  messages then reach every path of storage.
- **Ambushes.** A fault may wait for a seal, a trim, a repair or a change of voters, and strike that node at that step.
- **The operator believes the status.** A wiped node counts against the minority only until the cluster says that
  history is safe again. A status that said so too early would end in lost data.

## Bugs found
Each has a regression test of its own, since any change to a core changes what a seed does.

| Where | What happened | Fix |
|---|---|---|
| client | **Acknowledged messages were lost (P9).** After a commit, new messages are encrypted for the new epoch. If those before them then have to be encrypted again, they take later generations, yet are logged first. Receivers kept skipped keys for only 32 generations. | They keep them for 512, which follows from the 128 messages in flight. |
| client | **A new member missed messages (P9).** It was asking to rejoin an expired seat when it was added again, and took the late answer, which has no Welcome, for an unreadable one. | That answer is passed over. |
| relay | **One slow clock changed answers.** With one of three nodes down, the agreed time is the lower of two clocks. A device then stocked key packages that had expired years ago, and could not be added. | The agreed time is never below the logs' latest, plus the time since. |
| client | A Welcome kept past its thirty days, whose key the device had dropped, was reported as a member's bad commit. | It is a gap of expiry. |
| client | A seat that expired between its offer and its Entry ended the device's messages and wishes with no word of why. | It reports a gap, and its removal. |
| sequencer | If every member had left and that record had expired, a returning member asked to rejoin for ever. | The end is logged again for a member that still asks. |
| sequencer | A claim repeated two months later got its first key package again, by then expired, and the addition was refused. | A claim is remembered only while its package may be handed out. |
| client | The same refusal, from a package held or left unread through a long absence, or from a clock left behind by sleeping on an unread Ready. | An expired package is claimed again, and a package's start corrects the clock. |
| client | A silent link to the only living relay was never replaced, as that relay was never dialled again. | It is dialled after the others. |
| client | After an outage, each dead relay in the list cost an idle device up to 24 s. | Only a living relay's refusal earns the long wait. |
| client | If no living relay had refused it, each closed port still cost 24 s, those of retired relays too. | 12 s, or a fifth of the outage, and a retired relay 1.5 s. A flat 15 s, and a seventh, broke the limit on dials in a long outage. |
| cluster | A shard whose last change of voters was cut short elected nobody, but its status named no missing node. | The status follows the same rule as the cold start. |
| relay | With the page cache off and little credit, each kilobyte cost a whole read of history. | The latest four pages always stay. |
| sequencer | A message in flight when the cluster stopped for a month was acknowledged, and expired at once. | [It is kept for thirty days from the restart](thirty-days-from-the-acknowledgement.md). |
| archive | A node that was emptied and back within a second was covered by its old report for a few more, so history was called safe. Emptying a second node then lost a segment, as the third had had a full disk. | A node that lacks its own fragments never calls history settled. |
| sequencer | A leader that had not yet applied a sponsor's or revoker's enrolment refused for good. | It says to wait. |
| client | A wish was half done, and the rest was done inside a gap, or while a lookup was on its way. It ended as done at the epoch of the first half. | It names the epoch in which the device saw all of it done. |
| client | A message that was encrypted twice, and logged inside a gap, was reported under the second epoch, though the first copy had won. | It is reported with no epoch. The relay could keep each seat's late epochs, but every message would pay for that. |
| client | A key package claimed before the policy forbade its addition spoiled three commits for each wish, 20 s in all, and took the allowed additions down with it. | A new policy has the packages claimed and judged again. |
| archive | Other nodes still believed that report. | [Verdicts are dated](verdicts-are-dated.md). |
| sequencer | A deposed leader answered a Claim from its own state, so a device that had just enrolled or stocked could not be added. A Revocation could be refused likewise. | Both go through the log before they are refused. |
| relay | Reading for more of the same: any node answered a Lookup from its own state, so adding a person could miss a device that had just enrolled. | The node first has a mark put in every log, and applies it. That costs a commit's wait, and at most ten entries a second in each log for each node. |
| relay | Found by reading that fix: a leader that was elected before it knew the time waits for an idle log, and marks kept the log busy. Under steady lookups its shard took no messages until a check happened to fall between two of them. | Only a leader that reigns logs marks. |
| sequencer | A leader that had not yet applied a sender's enrolment, in another shard, refused its message for good. | It says to wait. |
| sequencer | A Stock that arrived 47 days after it was made was handed out for 30 more, though its packages last 60. | A shelf ends when its first package does. |
| sequencer | **A record expired a second after it was first served (P11).** It was in flight through two stops, of 9 and 31 days, and only the second was allowed for. It showed as a false alarm of an early gap. | Stops in a row count as one. |
| client | An offer of a seat is not saved. If a restart forgot it and the seat then expired, messages queued for it never ended. | The device knocks anyway, and takes a refusal as a gap and its removal. |
| sequencer | A leader kept one session for each volunteer. When that was a dead link beside a live one, the group stayed halted until the dead one timed out. | The turn goes to each of its sessions, up to four. |
| sequencer | Snapshots followed the order of a hash map, so a seed did not replay byte for byte. | They are written in order of key. |

No seed forked a log. The first 15,000 destroyed no record on the relay either, and we concluded too soon that none would: it took
100,000 to find the two that did. The layers had been simulated alone, and the bugs were between them.

## Still open
An idle phone that no living relay has answered still waits up to 24 s at each closed port, after two minutes of outage.

## Where the simulator was wrong
Its first rules failed runs that were right, and were changed:
- The last member was refused a leave, for a stated reason. It can leave now, and that allowance is gone.
- A removal of two devices is done even if another member has added back the first.
- A seat that began and ended over thirty days ago is owed nothing, and nor is one whose end no device saw.
- An addition is moot if a commit that no member saw has made it. A message acknowledged inside a gap may have been
  logged under an earlier epoch than its sender last used.
- Those two allowances guessed at what lay in a gap, and the first still failed a seat whose end was committed while no node
  served. The checker now has every record that any node applied. It looks up when a seat ended, and the record and epoch of
  each message saved in a gap, so it is stricter than before.
- A cluster must not be shrunk until wrong clocks are its majority. We also kept two clocks from going wrong in turn, but there
  the simulator was right, and [the system has been fixed](clocks-must-agree-at-one-moment.md).
- The operator went on adding a node that it was declaring dead, and waited on a removed node's status.

A second reader found four of these changes wider than their reasons, and narrowed them. 8,000 fresh seeds then passed.
- Any earlier removal excused a device that was still seated. It must now have come after the wish.
- An expired seat also excused a device for entering an epoch in which it had none.
- After an unseen epoch, a commit that added or removed the device was passed over too.
- Only one node's clock ever went wrong in a run. Now any minority may, and one may take over from another at once.

A seat that ended over thirty days before the run did was excused, even if its device was online meanwhile. Now it must have expired
before the device entered a later seat, and one that the device was offered is excused only by a gap or a later seat.

## The latest, from fresh seeds

- **A removal that was called moot could still happen.** Its asker was removed and added again while the request was on a slow link. The
  leader checked the targets' seats against the request's epoch, but not the asker's. Now it checks both.
- **An honest commit raised the alarm for an old Removal.** It removed one device by its committer's own wish, and carried a request about
  another that also named the first one's earlier seat. The committer now signs a fresh request in that case.
- **An addition was refused for a key package's lifetime, just after the clocks leapt.** We think that the claimer's idea of the time was set back
  between the claim and the commit, which a test reproduces; the seed itself plays differently now. The package is claimed once more.
- **A cold start waited for ever.** A node had been removed and switched off. The replica that was to summon the others held that last
  entry, but a rollback had made it forget that it was committed, so it waited for the removed node while the rest waited for it. Reports
  now carry the commit, and a replica with the same entry takes its peer's word.
- **A Welcome would not open, after 95 days away.** A node that was behind showed an old Shelf, so the device stocked again under a number that
  the relay already had. The relay kept the first last resort, and the device in time threw its secret away. A number is now never used twice.
- **A leave was never committed, with three members online.** The leader took the first three sessions that a node named, and those were dead
  links, every time. Members that have not lately wasted a turn now come first.
- **Another cold start waited for ever** (55610871101609 on `6dcc5b5`). A node that was being removed held a shard's best log, so all waited for
  it to summon them. An emptied node knew that it was removed, had no log to show that it still voted, and so kept no link to it. Reports
  now name such nodes, and whoever hears one links to them until it is up to date.
- **A returning device took 12 s for each seat** (818300700 on `c43c1a5`). Its node fetched one small run at a time, in one queue, and
  most were not needed. [Three changes](streams-are-trees-in-the-archive.md#when-fetches-have-to-queue) took that drain from 100 s to 11.

## People

The usual checks assume two fixed phones for each person, and that every intent is a user's. Links, recoveries and blocks break both, so `--people` has [its own deeds](../../testing/sim/src/people.rs) and
[checks](../../testing/sim/src/people/oracles.rs), under the same faults. They excuse a whole group for a person who has ever left it, or blocked anybody who added people to it.

Its first 1,500 seeds found [SP1](../bugs/sp1-a-request-is-erased-when-its-group-passes-to-a-blocked-person.md), and that the first fix of Y11 across a failover refused a device's reports for ten minutes if its idea of the log's time was behind.
Later ones found that a group whose admins are all blocked could wake a phone that would then hide it.

In one of 3,000 seeds a new device had no seat after 90 s, because [its Turns went to a member's dead session](../bugs/lc3-a-few-simulator-seeds-fail-untraced.md).

## Wrong guesses
- I blamed the silent links on a round trip measured across a jump of days. The estimate was capped all along.
- Capping an idle device's wait between dials at 6 s doubled its dials in a long outage, 58 against a limit of 30.
- I expected random faults to expose a vote under an old id. In 200 seeds, 31 tripped an assertion in Raft, when a
  living leader reached the impostor first, and none forked. It took a fault made for the purpose: a node helps one
  side of a cut to commit, and comes back on the other side from a backup.
