# Edges and rolling upgrades, and what is left

This covers the work after `33dc0d4e`. [The peak's runs](the-peak-with-collectors-and-edges.md) and each design have their own entries.

## Written, and not merged

| Branch | What | Why not |
|---|---|---|
| `restore` | Backups, restoring and restarting a group. Two million people were restored in 5 minutes. Also shedding for history's wait | The browser's and bindings' tests never ran. An admin who missed a removal made after the backup brings that person back |
| `seats` | 32,768 seats, and an open group's precedence across an edge's link | Its suites did not finish. A storm among 24,000 did not drain on a busy machine, for a cause that is not shown |
| `notices`, `languages` | Confirmed notices, and Spanish and Arabic | Unfinished |
| `pulse-reports`, `pulse-gathered` | Fewer frames between relays | Not measured, and the second fails its test on thin links |

## Not measured

- A rolling upgrade of nine real relays stalled sends for 5.0 s at a load of 109, against a limit of 3. In the simulator it is 1.0 s.
- The worst morning has run only at a 2,000th of its size.
- No gain in this work was timed by itself. Among them are turns that visit only busy shards, and an idle device's smaller credit, which may cost something at the peak.
- A newcomer's first send among 8,000 takes 0.25 s of CPU after a marked commit, and 3.2 s without one. Its wait has no quiet measurement.

## Checks that are looser, or unchecked

- The checker's `offline.rs` still excuses a sender who left within 2 s of reading.
- The audit's `readiness` scene does not check that an emptied relay serves nothing, which is now the design.
- The simulator excuses `HELD` and `ROLLED_BACK` at an enrolment for the rest of a run that has had a cold start.
- Its people's oracle owes nothing to a phone that left a direct conversation before its seat came. We first took those two failures for a loss, and took DM3's fix out for a while.
- `an_mls_rs_member_keeps_the_roll` passes over a commit that is refused because its turn ran out. It failed five times in six on a busy machine.
- One test in `backlog.spec.ts` leaves the group's screen first, as an open group saves no commits ahead.

## Leads

- `a_relay_is_full_only_when_all_its_gateways_together_are` failed once, and so did `planted::a_loss_is_caught`, in which a device did not dial for 13 s. Neither is traced.
- A returning crowd still passes through the relays on its way to edges.
- The stand-in for the next release does not change an edge's link.
- [The check of edges](checking-the-promises-with-edges.md) lists small bugs that have no line in the README.
