# Changed checks and the open bugs' arguments were reviewed

An independent review, by a model, read the changes to existing tests, oracles, checkers, mutants and audit scripts from `8c198bde` to `4f65e158`, five older changes, and twenty bugs' entries. It follows [the last review](changed-checks-and-new-proofs-were-reviewed-again.md).
**It was done by reading. Nothing was built or run,** so no edit or fix below has been tried.

## Checks that are now weaker

| Check | What changed | What would restore it |
|---|---|---|
| `membership/workforce.py` | `2bd0a27a` deleted this run of 300 people's roster for six weeks under faults. Neither the commit nor any entry says so, or why | `git checkout 8c198bde -- audit/bugs/membership/workforce.py` |
| `n161` in `record/known.py` | The same commit deleted it. It was probably wrong, as the audit's operator keeps invitations. `a_restore_does_not_revive_an_invitation_whose_device_was_revoked` has one relay, and not three | Bring it back from `8c198bde`, and resume with `--cancel-invitations` |
| `repeats` in DD7's script | It went with DD7's fix, whose own test has no real processes | Bring it back from `8c198bde`, with `main(repeats, old_block)` |
| `attack.rs` (JE6) | The old attacker was wrong to go on into a second seat. The new one tries no commit from then on, even once that seat's key has changed. It still tries every message | Deleting `.take_while(\|it\| !reseats(it))` restores the false alarm too. Better, skip commits only until that leaf key leaves the tree |
| `prefetch.rs` | A page may be 512 bytes short. That is harmless, but `26eb8c7f` gives no reason | `read.max_bytes >> 10` |

## Other changes

| Check | Verdict | Why |
|---|---|---|
| `stall`, `would_strand`, `tempt_with_an_old_disk`, `halts.rs`, the unaided founders' fork, and the scripts of G7 and O8 | Stricter | They are restored as the last review proposed |
| `check_woken` | Stricter | The excuse for a group that was never offered is gone. It now looks after the phones have caught up |
| Tests of CD1, GD4, N61, SD4, X3 and Y4 | Stricter | What failed or was excused must now pass. SD4's does so only on disks with room, and the rest is an expected failure |
| `two_nodes_that_cannot_reach_each_other_take_the_word_too` | As strict | It demands that all five await the operator, which is ED4's rule, where it demanded that one await a node |
| The expected failure that left `admins.rs` | As strict | It had no older member. the test of the deferral has one, and demands the same |
| `naming.rs`, `text.rs`, `people_list.rs`, the tests of bindings and alerts, and the scripts of ED3 and VB5 | Stricter | They have more cases |
| DD5's deleted script | As strict | Its recovery is a case in ED2's, with 8 s for 10 |
| The tally in `phone/seat.rs` (JE6) | As strict | It starts afresh only after skipped epochs, which the checker judges separately |
| Four mutants, and `scripts/mutants` | As strict | They take out the same lines. The new test shows that they fit, but not that they compile or are caught |
| `losses.spec.ts`, `rawclient.py`, and shared fixtures | As strict | The assertions stay |
| `audit/promise-list.md` | Mixed | D133 is stricter than it was, but weaker than at first. L5's rebuild went from 11 hours to 23 |

## Older changes

| Change | Was the old check wrong? | Is the new one as strict? |
|---|---|---|
| `is_overtaken`, in `5ea122f7` | For another member's commit, yes: the protocol begins a new place there | **No. It excuses EC2,** a refusal for the asker's own commit, which was fixed as a bug afterwards. Bind `record` in `is_taken_out`, add `let is_own = matches!(&record.body, Some(Body::Commit(it)) if it.committer == diaries[phone].device);`, and test `(is_own \|\| before.has(it)) && after.stays(it)` |
| The extra kill in `month.toml` | Yes, it compared unlike days | Stricter for the promises. It can raise the baseline of days 1 to 5, but the limit against days 6 to 10 stays, and the check has failed since (N631). Keep it. `at_s = 110` and `times = 6` would undo it |
| `has_needless_doubt` | Yes. A device cannot know that it was never copied, and relays forget a seat after 30 days | Weaker, but only from such an old removal until the next entry. Keep it. `let unknown = fates.contains(&Fate::Unknown)` would undo it |
| `skip_to`, in `7eaee1de` (E25) | Yes. Its own leap made an entry in flight look like a long stop, after which history must be kept | Yes. No assertion changed, and `thirty_days_run_from_the_acknowledgement_of_a_message_that_a_long_stop_held_up` covers that case. We differ from the earlier reviews here |
| `backlog.spec.ts`, in `b0fc612a` (E25) | Nothing shows so. No reason is recorded, and other tests still use `prefaceWorker` | Nearly. The assertions and a reload stay, but the Gap no longer arrives while the app starts. Add the body from `b0fc612a^` as a second test |

## Arguments that no fix can exist, or that an attempt failed

An attempt is *described* if its entry gives the result but no commit.

| Bug | Verdict | Attempt at what is left | Why, and any small fix |
|---|---|---|---|
| JE4 | **In part** | None | It holds for what relays keep today, and itself names a fix. Less would do: the relay's word on whether the asker wrote in those epochs. SECURITY.md already lets a lying relay hide that. It needs a new field |
| SD4 | **In part** | Yes, which caused HD2 | The proof weighs a loss against refusing messages, but the code drops history while it still takes files. **Small fix, to narrow it:** `set_disks_are_filling(self.space.level > SpaceLevel::Ample)`, at the cost of refused files |
| X3 | In part | Described, of a design that was already rejected | It holds for today's trees. Neither sound design was tried, and neither is small |
| N44 | In part | Described | It holds for an odd list, against P2. One resumed leader on an even list has no proof, and the named fix was not built |
| CD2 | In part | Hiding the group, which caused FC3 | It holds for any default. Asking her would narrow it, and was not tried |
| DD8 | Holds, given K13's rule | None | To heed an unsigned block would let a relay make a device leave |
| A25 | In part | Two, described | It holds for three nodes. Only a second was tried in place of the day, and nothing for forty nodes |
| N61 | **In part** | None | The third fix does what both paragraphs headed "Proof" rule out. Removing before asking is a reasoned choice |
| N241 | In part | Described | It holds for "every link", but not for the expected failure. A credit that follows the link is still untried |
| K19 | **In part** | None | It holds only for an automatic cure. The test of who may be named late shows that a newcomer's commit for the right heir is taken. **Small fix:** let a user ask for that commit, which trusts nobody anew |
| HD2 | Holds | Yes, the shorter hold | The relays cannot tell which of the 47 days are owed |
| SD3 | Holds for unsigned lists | None | Signed additions would end it, and are not small |
| FD5 | Holds | Yes, `c9d087f2` | The one other signer was tried, and a test of the leak is kept |
| R21 | In part, as it says | Yes, two in `491ef2fd` | Three of its four cases have no proof, and Harborline's 40 nodes are among them |
| N436 | **The proof does not hold; the attempt's failure does** | Yes, `73f93bdd` | A captured relay can end the backlog early, so this is a trade-off, which the brief allows. The table's 25 and 21 s for reading first are also the figures of a change that was not kept. The text has 36 s |
| N470 | **In part** | Several, and one caused HD1 | Some wait is unavoidable. But the test's link has 70% of the offered rate, and is not "about as fast as the log". It fails with 56 s of backlog and 62 s allowed, which the proof does not explain |
| JE2 | In part | Described. It passed, and was dropped by reading | The objection is sound, but no test shows it, and an attested time was not tried |
| N380, SE3, F11 | No proof is claimed | None, after real partial fixes | Each gives a fair reason why the next step is not small or not safe |

So JE4, X3 and N44 on an even list can lose messages, and each still has a fix to try.

## `Open:` lines that understate or misstate

| Bug | What the line should say |
|---|---|
| HD2 | History grows to 62 days where there is room. Messages stop one margin after files, which is 2% of a large disk, and the 47 days do not give way |
| SD4 | The loss begins before any file is refused. A device that stays on the earlier release still has M17 |
| K19 | Anyone may post until a successor is named, even where only admins could, and so for good in the case that is left |
| CD2 | Any valid device that was enrolled after the block makes it count, even before the revocation. So a thief's blocks count at once after a recovery, and the phone then leaves groups unseen |
| X3 | Messages are also lost if a removed reader had erased its package's secret, if no member of those epochs returns, or beyond the limits on escrow |
| SE3 | What expires early includes acknowledged messages |
| R21 | `systemctl stop` and then a start, or any restart with no `run_dir`, does what a reboot does |
| N61 | The entry has a case that needs no key. A captured relay can also now have a true revocation forgotten |
| N241 | "Over 2 s" can be 33 s for 1 MiB at 256 kbit/s, and has no bound for a new name. The target reads meanwhile |
| DD7, DD8 | The line is right, but DD7 is fixed and is still listed as open |

The other ten lines are fair.

## What was done

Four of the weaker checks and `is_overtaken` were restored as proposed, SD4 got its small fix, and the lines were corrected. N61's third fix was undone.
The rounding in `prefetch.rs` stays, as the second page is now just under 64 KiB. A page is capped by what the link has lately carried, but we did not trace which change moved that.
`workforce.py` had been deleted because it expected a roster to undo removals, and no longer does.
K19's fix would be a new command, and was not built. Nor was the second test in `backlog.spec.ts`.
