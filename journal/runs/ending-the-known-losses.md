# Ending the known losses after f1688e7b, and what is left

The known issues went from 57 to 38. Those that lose or expose messages are now the seven that have proofs. No speed work was done.

## Independent checks

| Of | Found |
|---|---|
| [Seating](trying-to-break-seating.md) | Four ways to miss a message, all fixed |
| [Blocks](trying-to-break-blocks.md) | One loss and one wrong name, both fixed, and BK5 |
| [The promises, on even lists](even-lists-leaps-and-successions-were-checked.md) | No loss, leak or fork in 55,077 deliveries under 90 faults. Six checks had become less strict |

The last of those came before the fixes that the other two led to, the division of the client and the payloads' traits.

`make audit` held 20 of 20 at `eeb4248b`, with seed 845347099 and programs of the `bench` profile.

## Stalls on four relays

The check of the promises saw `every-fault.toml` break the bound on stalls, on both builds, while its load generator was starved. With the generator under 4 ms late, and both builds side by side, every promise held in all four runs.

| Longest stall of a send, s | `f1688e7b` | `eeb4248b` |
|---|---|---|
| A pause | 3.0, 2.4 | 4.5, 3.3 |
| A power cut | 3.1, 2.7 | 4.9, 4.8 |
| The first partition | 3.3, 3.4 | 6.2, 4.0 |
| The wrong clock | 0.6, 1.3 | 19.8, 19.7 |

So an even list [pays for its confirmations](../decisions/a-quorum-confirms-every-entry.md) in failovers too. The last row looked like a fault of clocks, and is not. In the run that we traced, it is one sender that had no seat yet: its addition, which other runs made at 22 s, was made only in the drain. Its adder probably went offline before the slower join had been handed over. That was not confirmed.

## Checks that are weaker than they were

- `at_ten_times_what_the_links_carry_goodput_never_dips` is an expected failure of [N613](../bugs/n613-overload-misses-its-goals-with-some-seeds.md), with a floor.
- `capped_links.rs` and `relay_load.rs` time an entry from its logging, so they do not bound the wait for its confirmation.
- The simulator, the harness and the audit follow leaps of the clocks, so only `relays/clocks.rs` and the independent check run the default.
- GE2's script no longer reaches a deferred state, and the simulator's `stalls` soak does not check that it reaches its path.
- JE2's fix gave up the alarm for a relay that lies about the time.

These new tests were not seen to fail without their changes: those of JE5, of who asked, of the permit and its reasons, of WF5 and WF6 in the core, of long emoji, of pushes' tags, and of the relays' refusals of blocked people. The ledger of `414cbc76` is encoded by hand in its test.

## Not done

- One set of actions and views for the three front ends, and owners for `Group`'s fields, which only have their folders so far.
- The simulator does not send a payload that is to be passed over, and nobody has tried to break that flag.
- `make promises`, `make month`, `make soak`, `make mutants` and the fuzzers were not run. Scripts that write in a request by its name may need its id.
- The unit's new settings were not run under systemd. ST1 was run only with a lowered limit.

## Small bugs and leads

- A sender is not told of a device that it could not seat. A phone whose invitation expired over 30 days before any member connected is not due. A member who keeps making people due spends some of a sender's quota.
- The list of groups that a phone waits for is not saved, and is empty for an account with over 256 entries in its list.
- `groups` took 70 s to list 4,200 on a busy machine, and pushes cover only 4,096.
- Killing a whole browser just after Send can still lose the words. Firefox can [delete a device on a full disk](../bugs/wf16-an-evicted-device-was-said-to-be-kept.md).
- A member cannot delete her own message where only admins post. An error capitalises a file's name. A link swallows `—word`.
- Leaps of under two hours add up. In a group whose succession `f1688e7b` deferred, a later joiner can post until a member who saw that connects.
- A group that a program founded with `AnyoneSparingAdmins` and no admins looped on its first addition. Its creator is now made an admin, but the loop was not traced, and such a group of an earlier release was not tried.
- `in_a_cold_start_nodes_that_had_fallen_behind_are_counted_on_for_earlier_history` failed once, at a load of over 100, by refusing to declare a node dead. That was not traced.
- `a_pause_during_a_bare_majoritys_election` probably passes by its seed: a trial build failed 49 of 60.
