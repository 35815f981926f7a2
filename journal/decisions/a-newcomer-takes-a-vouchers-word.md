# A newcomer takes any checked member's word, or else checks all in batches

**The problem.** A newcomer whose adder had ended, or was itself unchecked, [looked up every member](a-majority-attests-device-lists.md). Among 8,000 on forty relays that took 38 s, 19 s of its processor and 63 MB, and 8,000 signatures of every node.

**The design.**

- A member whose check has passed, and whose rejoin is not in doubt, puts a CheckNote in its commits. It is then a *voucher*: once the nodes attest it, the newcomer's check ends, as it would by its adder.
  The Entry's signer must be attested too, or have gone. The newcomer then makes the daily check, as the full one would have found a revocation that the relay hides.
- With no voucher, it asks for 32 lists in each attested Lookup, with at most 64 of those unanswered. It verifies each list itself. A batch only clears devices, and whoever it does not clear is looked up alone.

**Why a voucher gives a thief nothing.** In his own group no valid device passes its check, so none vouches. In an honest group where a captured relay hides his revocation, he could already have an honest member carry his Addition and sign a marked Welcome.

| Option | Why not |
|---|---|
| Nodes sign which members are valid | [Built and removed](members-are-checked-by-range.md): it rests on a captured leader's entries |
| Vouchers alone | A quiet group has no commit |
| The leader has somebody commit for the newcomer | More scheduling, and somebody must be online |
| Any authentic message vouches | Earlier releases write without the check |

**Measured,** once, with the command line in a group of 8,000 on forty real relays. The machine's load average was about 200, so **the waits mean little:** a plain send took 1.3 to 2.2 s, and takes 0.3 s on a quiet one.

| | Its CPU | Up | Down | Wait |
|---|---|---|---|---|
| A newcomer's first send at `f1688e7b`, on a quieter machine | 19 s | 700 kB | 63 MB | 38 s |
| With no voucher | 3.2 s | 193 kB | 4.4 MB | 24 s |
| With a voucher | 0.25 s | 8.5 kB | 125 kB | 4.7 s |
| The day's first send at `f1688e7b`, likewise | 0.35 s | 177 kB | 138 kB | 5.6 s |
| The day's first send, three times | 0.20 to 0.22 s | 8.1 to 8.4 kB | 125 kB | 3.1 to 4.8 s |

With no voucher the processor alone misses the 3 s that was asked for. It verifies 8,000 lists and 5,250 attestations on one thread. That run also went over all the unchecked members at each answer, which a queue has since ended. It was not profiled, or measured again.

**A trap.** Nodes ignore `devices` and `handle` beside `names`. Under one label, a relay could add a name to the daily check and have them sign that nobody is revoked. So a batch's statement has its own.

**Tests.** `newcomer_checks` in the device's tests, and `roll::newcomers` in the simulator.
