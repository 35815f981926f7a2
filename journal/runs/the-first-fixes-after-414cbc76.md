# The first fixes after 414cbc76, and what is left of them

## Independent checks

| Of | Found | Coverage |
|---|---|---|
| The record at `414cbc76` | JA1 to JA5 | Of 388 promises, 136 held at least in part, 80 broke and 172 were not checked. One random record, of 4,843 commands and 15 faults, held. |
| The clients at `414cbc76` | VA1 to VA17 | Chromium, Python, Kotlin and the command line |
| The operator's tools at `414cbc76` | SA1 to SA5 | No load. SA1, SA2 and SA4 seem to share a cause: a restored log reuses the lost log's terms and indexes. |
| The fixes to relays | CA1 | The first cases held. N380, N437, N515, N570, N571, N611 and N650 were only read. |
| The fixes to devices | GA1 to GA3 | Most first cases held. J12's took 4.9 s against 4 s once, and F18's gave no verdict. No upgrade was tried. |
| The fixes to storage and the web app | WA1 to WA4 | Under half an hour |

GA2, GA3, WA1, WA2 and WA4 came with the fixes. Those stay, as the bugs that they ended were worse.

[The next fixes](the-second-fixes-after-414cbc76.md) took in those that were then written but not merged.

## Checks that are owed

- Few fixes ran with round trips of 80 and 200 ms. `make audit`, `make demo`, the soak and the cost in speed were not run.
- The tests of the storage limit and of what is seen were not run against the old code. WK6's and B13's screens have no test.
- Nobody else has judged the changes to `access.spec.ts`, `notices.spec.ts`, `addresses.rs`, `a_damaged_store_is_an_error_and_never_a_panic`, `a_group_is_inspected_and_a_revoked_device_is_put_out_of_it` and the roll's test of chosen keys.
- Judged weaker, or not provably as strict: a test in `files/mod.rs` no longer checks that `send` exits with 0; N147's extra kill may raise the month's baseline; `siege.rs` replaces some seeds' tactics.
- The scripts in `audit/bugs` run by `make bugs`, and not yet in CI or `make promises`. They have not been run there as a whole. Those of fixed bugs should go where a quicker test covers them, and K11's does not expect the refusal. Entries that say "None yet" lack a test.
- G18's first case held after J2's fix, which should end WP2 and WP4 too. They stay listed until each has been checked.
- In one run of CI, relays of two separate tests began a clean shutdown within 11 ms of each other, unasked. We take that for a signal from outside the tests, and did not find its sender.

## Leads

- Three messages that were queued offline after 38 days away left the queue, and a member who had been away for 55 read none. **This may be a loss.**
- Off-boarded phones enrolled again, once, after the guide's start from nothing.
- A clerk's credential can exceed `CREDENTIAL_BYTES`, so 14,000 padded leaves might pass the limit on a tree.
- After N650's fix, one group's unreadable history may hold up a session's others. Repair may still pass over slow members (I1). A longer `add` widens N166.
- VA2 may come of edge-triggered polling in `crossterm`, and VA1 is inside `rustyline-async`.
