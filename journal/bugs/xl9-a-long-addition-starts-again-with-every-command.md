# A long addition starts again with every command

Bug: XL9

Found by: the independent test of limits at `598afa08`. What follows is of that commit.

**How it showed.** A long addition starts again with every command.

`xl9_a_long_addition_starts_again_with_every_command.py`. **Hang. Plain use.**

- **Steps.** In a quiet group, Ada runs `add --from FILE` with no `--timeout`: 1,000 people on the 3g link, or 30,000 on loopback. She follows its advice, and runs `status`, `send`, `status` and `send`.
- **Expected.** "Without `--timeout`, a wait goes on while it makes progress", or else the next commands finish it.
- **Got.** `add` exits with 4 after 30 s, and says that it "goes out with the next command". Each `status` exits with 0, and each `send` with 4. After all five, neither message has gone, and only 16 are added, once another member has connected.
  With `--timeout 10m` it takes 81 s on that link, and all is well. `restart` of a group of 32,768 also exited with 4 after 32 s, and needed a command with a long timeout.
- **Runs.** 2 of 2 on the 3g link, and 1 of 1 on loopback. The control passed once.
- **Promise.** P14; docs/cli.md, "Offline, and killed".
- **Cause (read).** Lookups and claims are no progress to the command (`cli/src/member/session.rs:377`, `client/src/native/catch_up.rs:127`). None of them is saved (`device/src/group/changes/claims.rs:3`), and no commit is made until all are in. So each command begins again.
  The work also grows faster than the list: 11 s for 8,000, 28 s for 16,000 and 105 s for 32,765, once each. `Claims::advance` scans all targets at every call (`claims.rs:67`).
- **Rule.** Commit a long addition in batches, so that its progress is saved and seen. That would end XL1 too.

**Fix.** Each [batch](../decisions/long-additions-go-in-batches.md) is in the log before the next is claimed, so a command that ends loses one batch's claims at most. Lookups, claims and batches count as a command's progress.
A restart is still one commit. Its claims count as progress, but its upload does not, and they are made again if the command is killed.

**Tests.** `a_long_addition_goes_on_from_where_the_last_run_ended`, and `audit/bugs/signal/xl9_a_long_addition_starts_again_with_every_command.py`.
