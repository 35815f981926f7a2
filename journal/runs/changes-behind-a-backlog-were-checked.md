# Changes behind a backlog were checked independently

A tester who wrote none of it tried [early removals and wishes' positions](../decisions/wishes-have-positions.md), [names as commits](../decisions/names-are-group-state.md),
[commits fetched first](../decisions/commits-are-fetched-first.md) and [retention](../decisions/retention-is-what-a-relay-presents.md). `audit/promises/backlogs.py` has the cases. They ran on three real relays,
in a debug build on a saturated machine, after release 0.1.0 had written the devices, the groups and the backlog.

They found [N240](../bugs/n240-a-removal-outlived-a-sleep.md), [N241](../bugs/n241-a-removal-can-still-wait-for-a-backlog.md), [N242](../bugs/n242-upgraded-relays-derived-other-history.md),
[N243](../bugs/n243-a-restored-rename-undid-its-originals.md) and [N244](../bugs/n244-messages-outran-the-first-page-of-commits.md).

## What held

- With 100,000 messages unread, the target was out of the epoch of a message that was sent 2 s after the command began. That held for a second removal, a repeated one, a newcomer and a leave.
  It held for an asker that was restored, was behind in four groups, had not seen its Welcome, or was promoted or added again in its backlog.
- With each relay in turn killed as the command began, it was confirmed within 2 s. No confirmed removal failed on catching up, or undid a later addition.
- A device that had saved several groups' commits read every message that was kept, and learnt names from expired commits. One that had been removed got no later message or topic.
- Saved commits that a restore of every relay had lost were replaced, with no alarm.
- After a real restore had lost a retention of 180 days, a device showed a gap with the warning, and went on.
- `melee.py` held on seed 723476218, with its stricter check of names.
- A device dialled past silent addresses, through HTTP proxies that want a password or answer a byte at a time, and through SOCKS5. No error showed a password.

**Wrong guesses.** We expected a Removal that is sent again after a restart to take out the new tablet of somebody who had returned, and one that names a departed member to spoil the next. Neither does.

**Left as it is.** A forbidden removal is reported only after catching up, but is never called done. Release 0.1.0 did not document the output of `remove --json`, and gave a null epoch for a removal
that was so already, so the changelog now says to use `changed`. If every address is silent, a command that gives up after 4 s names no cause. `NO_PROXY` takes no port and no `*.` prefix.

**Not run.** Slow links and many newcomers were tried only in process, the latter with a lowered limit. We did not try a removal between two pages of a ranged read, prefetching on a slow link, routing by TLS name, or a browser.

## The tests that those changes altered

| Change | Verdict |
|---|---|
| Ordering tests ask while online | As the rule requires. The offline half was tested only for removals, and now is for additions too. |
| The histories accept offline refusals | Looser, as the rule is. They also excuse a device that was only dialling, which the rule does not. The ordering tests cover that case. |
| Both checkers accept a refused leave | Sound: each demands an addition in the log. Before, such a leave was called done while the device stayed. |
| One scene drops early Asks | It no longer reaches its state otherwise. The path without the drop had no test, and now has. |
| Name tests | As strict. Two expected failures became plain tests, and the refusals are now exact. |
| N198's expected failure | It has a control and needs no seed. But it takes six strangers where the bug had one, so passing it would not show that the bug is gone. |
| Sleeping adders in the simulator | More faults, and the same checks. |
| Up to 500 seeds for the simulator's coverage | Eased for every path, for the sake of one. The others must again be covered in 200. |
| Two retention tests replaced | One demanded the order that the rule gives up. The new ones cover both bugs, a forged period and the erasing of keys. |
| Names in `melee.py` | Stricter. |
| D73 and L26 | D73 gained only the rule's refusal. L26 became narrower. |
