# After a restore, the handle of somebody who is invited again goes on meaning her lost account

Bug: XO6

Found by: the independent test of the operator's tools at `598afa08`. What follows is of that commit.

- **Steps.** Eight people enrol after the backup and exchange direct messages with Ana. She blocks a ninth, Sam. After the restore all are invited again under their handles, as the command says. Ana writes to each with `send @PERSON`, and each answers.
- **Got.** For about half of them, by the order of ids:
  - `read @PERSON` shows the frozen conversation, and not the answer.
  - `send @PERSON --no-wait` exits with 0, and queues in the frozen one. It is not delivered, although a working conversation exists.
- `blocked` lists Sam, yet his direct message is accepted. In a separate run, `block sam` then listed him twice, and after `unblock sam` he was still listed.
- **Promise.** docs/cli.md: "Two people have one" conversation, and any command names it as `@PERSON`. P9, D192, R147.
- **Cause.** crates/device/src/device/direct.rs:65-68 picks by handle, and a frozen conversation does not count as ended. Blocks are kept by account and shown by handle.
- **Rule.** When a lookup gives a known handle another account, end or carry over all that the device keeps for the old one, and tell the user.

**Fix.** Of several accounts with one handle, `@PERSON` means the one whose conversation is not frozen, and then the one read last. On a cluster that has lost entries, the relays also refuse an adder whose handle is on the block list. Blocking her again replaces the old entry.

**Tests.** `a_handle_that_is_invited_again_means_the_new_account_and_stays_blocked`, and `audit/bugs/restores/xo6_a_reinvited_persons_handle_means_her_lost_account.py`.
