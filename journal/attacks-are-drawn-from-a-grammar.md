# Draw attacks from a grammar, and judge by honest members' progress

## The problem

A review found four ways for one member to stop a group, or for a stranger to silence a phone: padded Removals, a proposal to add a device that never
enrolled, thousands of junk groups, and a stream of rejoins. The simulator had passed 100,000 seeds, because all its devices were honest. The fuzzers had passed
too, because they ask only whether the relay and the members agree on each verdict, and never whether the group can go on. Four scripted tests would have
shown only that those four were fixed.

## Options

*Only the last was built.*

| Attacker | Why not |
|---|---|
| The product's client, behind a filter that rewrites its frames | It takes any commit that it did not make for proof that it is a stale copy, and drops its keys. It cannot pipeline commits, and backs off when refused. |
| Random bytes, or mutated requests alone | All four attacks are well-formed and properly signed. |
| **A small client of its own, driven by a grammar** | It has to be kept in step with the protocol. |

The grammar has a type for each request, whose fields offer the honest value and others. A mutator that knows only the wire format covers
the fields that the grammar lacks. A run has a few tactics, and most repeat one choice of fields, as in swarm testing. The same core plays fixed tactics
in the load generator.

The oracle is a time limit on every honest message, delivery, wish and rejoin, while the attack goes on. A check that everything drains afterwards would have
missed two of the four, which end when the attacker stops. For the same reason the attacker is removed only after longer than the limit.

## What it finds

**Before the fixes,** on `ee4bc36` with the weights of `41b3b68`, seeds 0 to 999. We told the causes apart by replaying each failure.

| Fault | First seed | Seeds of 1,000 |
|---|---|---|
| Padded Removals: a record of 17 MB | 9 | 3 |
| An Add of a device that never enrolled | 89 | 4 |
| Junk groups crowd out honest ones | 10 | 29 |
| A stream of rejoins | 59 | at least 2 |

## New faults

| Found by | What happened | Outcome |
|---|---|---|
| Simulator | One person's 8 to 36 devices each had a place in the queue and wasted a lease in turn, so an honest rotation waited over 10 s. | [Places and penalties go by the person](no-member-can-stop-a-group.md). |
| Simulator | A device could never leave a group in which only the attacker could commit. | [Declining needs no commit](strangers-get-a-quota.md). |
| Load generator | Valid commits padded to 10 MB took delivery p99 to 5.3 s, and other groups' excess to 3.5 s, in a group of 150. | A commit may be only as large as what it does. |
| Load generator | One person's 33 devices posting 127 KB messages took it to 12.8 s, and that person's removal took 5.1 s. | A rate limit on bytes times members. |
| Simulator, with no attack involved | A node's time ran 2 s ahead when both of its clocks leapt together. | Fixed in `9ca67e1`. |

The two runs of the load generator were debug builds on a machine at a load of 54, where the control gave 0.27 s.

## Wrong guesses

- **More abuse in a run is not a harder test.** At first a run had up to four tactics, each with several odd fields. The unenrolled Add was then drawn in 10% of
  seeds and caused none of the failures that we traced in 1,000: some other field got the proposal refused, or another tactic's Ask replaced it. With fewer tactics and mostly honest fields, 4 did.
- **We blamed attacks for three waits that were right.** A leave waits if no honest member is online to commit it. A message waits for a file of 2.5 MB before it, so files are
  small in these runs. And where an attacker founds a group with no Welcome, a dozen members rejoin at one a second, so such groups have a longer limit.
- **The load generator's control was no control.** The idle attacker made seven commits, because its devices were offered their seats before they were given their keys, and rejoined.
