# Changed checks and new proofs were reviewed again

An independent review, by a model, read the changes to existing tests, oracles, checkers and audit scripts from `9317fba0` to `f76bc6b0`. No workload file changed. It follows [the last review](changed-checks-and-new-proofs-were-reviewed.md).
**Nothing was built or run,** so no edit or fix below has been tried. The bug scripts' shared library was only skimmed, and tests inside the crates' sources were read only up to `3f8e1fa3`.

## Checks that are now weaker

| Check | What changed | What would restore it |
|---|---|---|
| `check_pushes` in `people/oracles.rs` | It excuses a push for any group that the phone was never offered. So a relay could withhold a blocked person's group, and still wake the phone for it | Delete the alternative `phone.diary.offers.iter().all(…)`, and let sleeping phones fetch their offers first |
| G7's script | It was deleted, as five weeks away no longer leave a group unconfirmed. We found no other check that `roster apply` goes on beside such a group | Bring it back from `20248f03`, with an absence that outlasts key history |
| `worker_opens_client` in O8's script | It was deleted while its `fork` case still failed | Bring it back. Demand success with `spawn`, and a prompt `Stopped` with `fork` |
| `stall` in `availability.rs` (PD5) | Leaving out time with no seat is right. But it takes the longest seated part, so two waits of 19 s for one message pass | Add up `waits`, in place of `waits.max()` |
| `has_needless_doubt` in `check/messages.rs` | Any device may call a message's fate unknown after an old removal, though it was never restored and has no gap | `let unknown = fates.contains(&Fate::Unknown)` |
| `tempt_with_an_old_disk` | It starts node 1 again for every caller, so an old disk alone may now halt that node unnoticed | Start only node 0, except in N44's test |
| `restored_founders_whose_list_has_not_expired…` | It passes by turning `resumes_unaided` off. That is the default, but `list_lifetime_s = 0` still allows the fork | Keep the old body too, as an expected failure |
| `promises/verdict.py` | It excuses four more statements: stalls of up to 23 s (N230) and 160 s (PD3), changes of up to 100 s (PD3), and one of D192 (CD2). That is how open bugs are marked, but PD3's slow changes were never traced | Delete the last four entries of `KNOWN` |
| `report/days.rs` (PD2) | Key history may go on growing, by design. No run on real relays sees it expire | Make both `1.0` in `COSTS` `0.0`, which must fail while it is kept for two years |
| Gaps in `seat.rs` (LD3) | It allows further gaps, but only in epochs that began over 30 days ago | Demand `self.gaps.is_empty()` again. The brief does not need that |

## Other changes

| Check | Verdict | Why |
|---|---|---|
| Tests of A24, A25, H18, J9, N44, N61, N78, N161, N198, N380, N511, X3 and Y4 | Stricter | Expected failures must now pass. Those of A25 and N61 have honest nodes to attest, and N161's has the operator |
| `Succession::check`, `lies.rs`, `captured.rs`, `naming.rs`, `forgeries.rs`, `upgrades/people.rs`, `costs.rs`, `losses.spec.ts`, `text.spec.ts` | Stricter | They have more assertions or cases |
| The audit's scenes, `melee.py` and `weather.py` | Stricter | They run on the default, and fail if a minority's faults need the operator |
| `record/checker.py` (PD4) | As strict | Each new excuse is tied to a request or to the last reading. It now sees holes before a decline |
| `stall` for a device with no seat (LD1); `--overtime`; `load.sh`, `surge.sh` | As strict | The limits stay, and every finding still fails the script |
| `two_regions_cut_from_each_other…` | As strict | No node may serve while cut from a leader, and all must serve in the end |
| `lost_echoes` | As strict | It tries up to five times for its premise, but judges every try |
| `backlogs.rs`, `backlogs.py`, `readiness.py`, `down_for_days`, `retention.rs`, `insiders.rs`, `additions.rs`, `ordering.rs`, `balance.rs` | As strict | They reach their premises in other ways. `backlogs.rs` allows 3 s and not 0.2 s, but against a backlog of six minutes |
| `admins.rs`, `answers.rs`, `parting.rs`, `restored.rs`, `timelines.rs`, `lists.rs`, `shorter_list.rs`, `disks.rs`, the sequencer's `limits.rs` and `removals.rs`, and the checks of leases and late messages | As strict | They demand the new rules in place of the old |
| Fleets and fixtures that set `list_lifetime_s = 0` | As strict | They behave as before. But that is no longer the default, which `hawser-load` so never tries |
| `halts.rs`, `foreign.rs`, `labels.rs`, `base_delay.rs`; new names, fields and imports | As strict | The assertions stay. `halts.rs` would hang on endless Retries, so its loop needs a bound |
| The deleted scripts of C4, JA5, K19, R21 and SB3 | Not compared | Each entry names a quicker test |

## Checks that were weaker before

| Check | Today |
|---|---|
| E3, E4, E6, E17, E18, E19, E23 | Restored. E3's flood at 0.6 is an expected failure |
| E5, E7, E8 | Expected failures at their old limits (K27) |
| E9 | As strict. The old assertions are back. The link is a tenth as wide, and the premise is asserted |
| `slow_history.rs` and the phones' default, `has_supplier`, `check_share`, `deposed`, `removes_founder`, the seven nodes' trim, C1's script | Restored as proposed. `check_share` still allows M17's eightfold joins |
| `audit/relays.py` | Restored for the scenes and three scripts |
| R21's excuses in `verdict.py` | Right again, since those fixes were undone |
| `would_strand` | Partly restored. A revocation with no noted time still counts, as `None` is the least. Use `is_some_and`, and note the time of each |
| `traces.spec.ts` | Not restored, and could be |
| `overload.rs`'s chosen setting | It stands. N613's summary still says "just under" 85% for 74%, and its last line calls a test an expected failure that no longer is |

| Id | Does the old form contradict anything? | What is left to do |
|---|---|---|
| E13 | Yes. The removal would undo a later addition, against D73 | Nothing |
| E15 | Yes, D73 as it now is. That is the cost of A3's fix: with no trusted clock, an earlier unread change looks like a later one | Nothing |
| E20 | D3's does, as an unaided cold start can fork a group (R3). Two more tests in `expiry.rs` now need the operator. **D21's does not,** if unsafe drains are refused, which N200 says was not tried | Bring back N200's expected failure, or refuse such drains |
| E24 | `bad_networks` times acknowledgements again. Counting time offline would contradict the requirement that `hawser-load` count only real waits | Nothing |
| E25 | **No.** Only `files.spec.ts` has been restored since | In `retention.rs`'s `skip_to` use `let before = applied()`. In `backlog.spec.ts` go to `about:blank` in place of `ada.offline` |

## Arguments that no fix can exist

| Bug | Verdict | What it overlooks |
|---|---|---|
| HC5 | **Does not hold** | It reads `414cbc76`'s rules rightly, but there is a third choice. Commit the policy with no admin, which both releases accept, and name the successor once all members have upgraded. Anyone may post meanwhile. Also, "it loses nothing" needs an upgrade before those messages expire. A stopped device that connects daily loses them then, against the brief |
| N436 | **Does not hold,** though the brief allows the delay | A captured relay can also end the backlog before the evidence, so reading all that it shows is no guarantee. A majority now [signs which members are revoked](../decisions/senders-recheck-members-daily.md), at a cost that does not grow with the backlog. A sender could read the commits, ask that, and send. It would miss only a revocation that was also kept from the nodes. Nor does the proof explain the tests' changes of relay |
| N44 | **Holds against P2 and D2, but is a trade-off against the brief** | The brief promises that data survives a minority's crash, and not that writes go on. It prefers refusing to forking. On an even list, such as Harborline's 40, the proof needs two machines put back. One should be safe there, but the entry names no test of that |
| R21 | **Holds for an odd list, at the two moments that it names.** The brief allows the wait | It does not cover even lists, such as 40, where the fix was undone for its own bugs. Nor does it cover a clean stop, or a counter outside the disk, such as a TPM's. Its reasons against the case of a node that is long down show difficulty, and not impossibility |
| VB5 | **Holds only that some command must stay** | It does not justify staying after one hour. A relay can now hold what a device has left, which answers the objection to a longer limit. The entry and the README say "a day old", but `OVERDUE_MS` and D133 say an hour, and a group that is still to be joined counts at any age |
