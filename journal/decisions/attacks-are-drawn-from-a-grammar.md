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

**With each fix taken out by itself,** on `865dd77`, seeds 0 to 2,969. The patches are in `crates/sim/mutants`. Seeds 1643 and 2774 fail without any patch, and are not counted.

| Patch | First seed | Seeds that catch it |
|---|---|---|
| `padded-removals` | 913 | 1 |
| `unchecked-proposals` | 120 | 22 |
| `unbounded-strangers` | 7 | 187 |
| `unpaced-commits` | 474, or 1184 for the first starved message | 6 |

The last three runs were stopped with one or two batches of up to 120 seeds unfinished, so their counts are lower bounds. The first is a thin margin:
any change to the traces can move that seed beyond the 2,000 that `make mutants` runs.
The traces had changed by `d29d7f2`, and none of the eight seeds that we replayed still caught its patch. In short runs from seed 0 there, `unchecked-proposals` was
caught by seed 24 and `unpaced-commits` by seed 223. We did not search again for `padded-removals` or `unbounded-strangers`.

On `02aa977`, `make mutants` passed. None of seeds 0 to 1,999 failed without a patch.

| Patch | First seed | Seeds that catch it |
|---|---|---|
| `padded-removals` | 333 | 1 |
| `unchecked-proposals` | 254 | 12 |
| `unbounded-strangers` | 9 | 154 |
| `unpaced-commits` | 582 | 5 |

## New faults

| Found by | What happened | Outcome |
|---|---|---|
| Simulator | One person's 8 to 36 devices each had a place in the queue and wasted a lease in turn, so an honest rotation waited over 10 s. | [Places and penalties go by the person](no-member-can-stop-a-group.md). |
| Simulator | A device could never leave a group in which only the attacker could commit. | [Declining needs no commit](strangers-get-a-quota.md). |
| Load generator | Valid commits padded to 10 MB took delivery p99 to 5.3 s, and other groups' excess to 3.5 s, in a group of 150. | A commit may be only as large as what it does. |
| Load generator | One person's 33 devices posting 127 KB messages took it to 12.8 s, and that person's removal took 5.1 s. | A rate limit on bytes times members. |
| Simulator | A member that kept poisoning used up its victims' rate limits, so they stayed without keys. | Such a rejoin is not charged to its victim. |
| Simulator | One person's devices put the quorum of accusers out of reach. | The quorum counts people. |
| Simulator | A rotation that was asked for during a gap needed a second commit after the rejoin, and starved. | The rejoin counts as the rotation. |
| Simulator | A device that was added again passed over an earlier membership whose offer had been held back. | A Seat names the one before it. |
| Simulator | A commit sent just after its lease beat the next holder, time after time. | That holder has the next turn. |
| Simulator | An honest commit was refused for good, and then accepted. | That refusal is no longer final. |
| Simulator | A contact's groups became requests when it stopped being a contact, beyond the quota's count. | They stay in the contacts' quota. |
| Simulator | Two people's false reports suspended an honest person for an hour in a small group. | A few accusers cost seconds. |
| Simulator | A member that poisoned every turn kept an honest Add from ever being committed. | It is held while its victims rejoin. |
| Simulator, with no attack involved | A node's time ran 2 s ahead when both of its clocks leapt together. | Fixed in `9ca67e1`. |

The two runs of the load generator were debug builds on a machine at a load of 54, where the control gave 0.27 s.

## The soak

**It is not clean.** On `44950bd` we started 50,688 seeds from 700000000, and 45 failed. Three batches, of 5,120 seeds in all, were stopped before their end,
at least in part because of the endless runs below; 7 of the 45 are theirs. Of the 45,530 seeds that passed in the other batches,
95% had no wait over 2 s in the group under attack, and 97% none in the honest group.

The last two fixes above came afterwards. On `8b3c684` we replayed only those 45, and 18 still fail. A seed may also pass just because its trace has changed.
Of 1,200 new seeds from 900000000 on that commit, one failed: 900000806, by a wait of over 5 s in an honest group.

| Failure | On `44950bd` | On `8b3c684` | A seed |
|---|---|---|---|
| An honest person is suspended | 10 | 0 | 700042624 |
| An Add waits over 10 s. In the five that we traced, its author was poisoned again and again. | 10 | 0 | 700049979 |
| A wait of over 5 s in an honest group while the phone reconnects. In the one that we traced, it dialled dead addresses 1.4 s apart, with no attack involved. | 8 | 6 | 700005364 |
| A wait of over 14 s in a group that an attacker founded. Not diagnosed. | 8 | 7 | 700013914 |
| Other waits in the group under attack, one of them a leave that took over 90 s. Not diagnosed. | 4 | 4 | 700027243, 700037884 |
| A phone is not told of its removal from an attacker's group (P4). Not diagnosed. | 2 | 0 | 700027036 |
| After faults, poison leaves no moment at which every phone is idle, which the check waits for (P12) | 2 | 0 | 700016976 |
| A rotation is called done by a commit that the phone could not read (P14) | 1 | 1 | 700044189 |

An earlier soak, on `8c65e54`, also had one seed, 700038713, in which a node's time was 71 ms ahead after faults of two nodes' clocks.

## At 8,000 members

`workloads/siege.toml` with `--attack`, on `675aa64`, one run each. Nine relays were on three otherwise idle six-core VMs, 70, 80 and 150 ms apart, and
`hawser-load play` on six eight-core VMs. The checker found every promise kept in every run.

| Attack | Delivery p99 in the group | The attacker's removal | Other groups' excess p99 |
|---|---|---|---|
| Goal | 2,000 ms | 3,000 ms | 100 ms |
| `idle` | 573 | 335 | 17 |
| `rejoins` | 581 | 348 | 24 |
| `rotations` | 581 | 338 | 23 |
| `churn` | 585 | 328 | 26 |
| `padded-removals` | 602 | 350 | 32 |
| `unenrolled-adds` | 501 | 336 | 28 |
| `wasted-leases` | 493 | 328 | 21 |
| `large-commits` | 520 | 336 | 32 |
| `large-messages` | 618 | 343 | **241, missed** |

The rate limit let only two messages of 127 KB through in 40 s. But each is about 400 MB for the gateways to send at once, and delayed other groups for about 0.6 s.
Gateways would have to pace a large fan-out by its bytes.

## Wrong guesses

- **More abuse in a run is not a harder test.** At first a run had up to four tactics, each with several odd fields. The unenrolled Add was then drawn in 10% of
  seeds and caused none of the failures that we traced in 1,000: some other field got the proposal refused, or another tactic's Ask replaced it. With fewer tactics and mostly honest fields, 4 did.
- **We blamed attacks for three waits that were right.** A leave waits if no honest member is online to commit it. A message waits for a file of 2.5 MB before it, so files are
  small in these runs. And where an attacker founds a group with no Welcome, a dozen members rejoin at one a second, so such groups have a longer limit.
- **The load generator's control was no control.** The idle attacker made seven commits, because its devices were offered their seats before they were given their keys, and rejoined.
- **The oracle had two faults of its own.** It began to time work while a paused node had yet to resume, which failed two seeds of 50,000. And it waited for a moment with no
  rejoin under way, which never comes in a group that is poisoned without pause, so a few seeds never ended. It now stops 90 s after the attacker's removal, with every bound still checked.
