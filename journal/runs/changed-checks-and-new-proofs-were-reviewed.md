# Changed checks and new proofs were reviewed

An independent review read the tests, oracles, checkers and audit scripts that changed from `5e2f8dd9` to `8495624a`, `074df779` and `9317fba0`. The commits from `e8b29c23` to `bf903d15` had been reviewed already.
**Nothing was built or run,** so no edit or fix below has been tried. Tests inside the crates' sources were only searched for removed names and assertions.

## Checks that are now weaker

| Check | What changed | What would restore it |
|---|---|---|
| `overload.rs`, at ten times the capacity | The test is unchanged, but `65529ce1` chose a setting "with which the tests' seed keeps the goal". Other seeds and settings gave 74 to 89%. That is choosing the seed by another way | Take seed 1's pass for no evidence. N613 should give the new range, and not say "just under" 85% |
| `slow_history.rs`, and the simulator's phones | The default of `lead_after_records` is now off, but the phones are pinned to 1,024 or 2. So none has the default, and the backlog of 1,100 is met by sending ahead. N436's expected failure now passes, yet its entry is open and still calls that test one | Put `Config::default().lead_after_records` back in `world/phones.rs`. Try backlogs of 1,100 and 10,000, as expected failures if need be |
| `has_supplier` in `check/excuses.rs` | After a seed failed, it excuses a removed victim whom only later members could answer. That reader used to have to show the message as undecryptable, and may now lose it in silence. The old excuse stays too, so the oracle does not demand X3's fix | Take `can_answer` out of `has_supplier`. Excuse a removed reader only if no supplier `can_answer`, and the message `has_ended()` or is still counted as delayed |
| `check_share` in the simulator | After a seed failed, one request of 15 days ends both checks for that phone, and one of a day allows eight times as many joins. That follows M17's weaker promise | Replace the `continue` by leaving only the overdue requests out of both sums |
| `promises/verdict.py` | `make promises` used to fail on any broken statement. It now excuses three as R21, but two of those are said to be fixed: the clean restart among nine, and the restart among forty | Delete the last two entries of `KNOWN` |
| `audit/relays.py` | It sets `list_lifetime_s` for every relay that has none, so the audit never tries the default's wait for `admin resume` | Delete that, and have the audit's operator resume, as `Fleet::await_resumed` does |
| The scripts in `audit/bugs` | 187 files were deleted. Each bug's entry names a test, but we did not compare them. C1's says that only real relays have shown part of its fix | Bring back `c1_snapshots_never_arrive.py` |
| `restarts.py deposed` | Its control no longer cuts the leader off, so nothing shows that the message reaches one that is | Before `leader.mend()`, demand over 25,000 bytes in the leader's receive queue |
| `would_strand` and `removes_founder` in `check/intents.rs` | Both are new excuses for a refusal, and wider than their rules. One counts a revocation at any time, and the other a founder who has left and come back | Demand a revocation before the refusal, and a founder who has kept her place |
| `with_two_of_seven_dead_and_one_file_stored_every_change_finishes` | It no longer waits for the logs to be trimmed | Log enough for a trim, and call `await_archived` again |
| `traces.spec.ts` | After Y2, no browser test shows an unseen message being erased, with its gap | Keep the old assertions in a test that moves the relays' clock too |

## Changes that are as strict

| Check | Why |
|---|---|
| The tests of leases | The lease has gone. `confirmations.rs` and `boundary.rs` test its successor, the latter with no wait. A24's expected failure lost only its mark |
| `after_three_seconds_a_lagging_relay_answers…` | Twenty messages of 7,000 bytes became three of 47,000, which the journal does not mention. It still checks its premise, and asserts the same |
| The tests of A25 and N61 | Honest nodes now attest the true list. Two of N61's have all nine nodes lie |
| The tests of a removal's masks | Removals carry none now. `thieves.rs` attacks their successor, and the victims are owed more |
| `backlogs.rs` and `backlog.spec.ts` | They demand the opposite, as K12 turned reading ahead off. No browser test now shows `Newest.tsx` |
| The tests of N114 and N166 | They demand the new remedies, and no longer the old wishes |
| `seat.rs` and `audit/check.py`, on late messages | They allow only epochs of the seat that ended |
| `check/messages.rs` and `audit/people.py` | The one still finds each saved message in the log. The other drops a refusal only for want of a seat, and only with a repeat |
| `disks.rs`, `suspensions.rs`, `codes.rs`, `rollback.rs`, `foreign.rs`, `phone.rs` | Their scenes or drivers follow new rules, and the assertions stay |

The checker is stricter in two ways: a change may wait only 40 s, and a rollback fails a run. The audit no longer lets age excuse a missed epoch.

## The 25 checks that had been eased earlier

Five are restored, four are as strict, and sixteen are weaker. Where the old form fails, it should be an expected failure with a bug's entry.

| Id | Check | Today | What would restore it |
|---|---|---|---|
| E1 | Votes, on a thin way in | Restored | |
| E2 | Votes, on thin ways out | Restored, with its premise | |
| E3 | `overload.rs` | **Weaker.** The other seeds are back as expected failures | In `commits_that_are_late…` also assert `report.cleared.as_secs() < 7`. In `a_flood_waits_behind_everybody…` make `0.45` `0.6` |
| E4 | Failover with a slow disk | **Weaker** | In `failover/scene.rs` make `6 * SYNC` `5 * SYNC` |
| E5 | `feeding.rs`: links and crossings | **Weaker** | Use `(22, 1.3), (36, 1.1)`. Subtract `2.0` for `usual`, and delete the two lines that measure it |
| E6 | `feeding.rs`: a region serves | **Weaker** | `run_until(secs(12), all_serve)` |
| E7 | `admission/window.rs` | **Weaker** | Make `9_500_000` `9_800_000` |
| E8 | Datagrams share frames | **Weaker** | Make `2500.0` `2000.0` |
| E9 | A relay that lacks one shard | **Weaker** | Narrow to `20_000`. Replace the loop by `port.talk(5000)`, then assert `!is_current`, the stalls and `kept`, and last `say(…, 2000)` |
| E10 | `balance/tests.rs` | Restored: 20 s is an expected failure (N612) | |
| E11 | N182's surge | As strict: no failure in 64 seeds. No new run of the 1,000 is recorded | |
| E12 | N198 | As strict: a new scene has one stranger and a revocation | |
| E13 | A removal that ends as expired | **Weaker,** narrowly and by design | Make that arm of `is_just` `=> false` |
| E14 | The rarest paths | As strict: all the old seeds run, and five hits are still needed | |
| E15 | Changes that are queued offline | **Weaker,** by design | Undo `bb6f902d` in the tests: `queue` for `ask_live`, asking before `go_online`, and the old condition in `Asked::later` |
| E16 | The audit, on revoked devices | As strict. Its last edit is sound: it excuses only what follows the device's last commit and last message | |
| E17 | `HAWSER_HARSH=behind` | **Weaker** | Delete `&& !world.shape.hostile` in `run.rs`, and spare only those phones the siege's deadlines |
| E18 | `restarts.py deposed` | **Weaker** | Loop over both transports. Over QUIC, send a message that fits one flight, and scale the 25,000 to it |
| E19 | `storm.py` | **Weaker.** Removing the admin is now forbidden, but her leave is not | Move the admin only if `3 <= inside.index(admin) < 8`, and look up who is admin in each round |
| E20 | D21 and D3 | **Weaker.** D3 now needs the operator by default | Bring back N200's expected failure from before `f23944a3`. Add one in which a cluster off loopback resumes unaided |
| E21 | Writes while catching up | Restored: 12, with four pages counted apart | |
| E22 | A snapshot of over 1 GiB | Restored | |
| E23 | A damaged copy in the log | **Weaker** | Bring it back from before `794d8ecb`, demanding `Damaged` or the original's bytes |
| E24 | The checker's waits; `bad_networks` | **Weaker.** Deliveries now leave out time offline too, though that is reported | Drop `+ offline` in `requests.rs`, `deliveries.rs`, `catch_up.rs`, `entry_waits.rs` and `newest.rs`. Time `phone.say` against `STALL_S`, for a brief and a lasting sender |
| E25 | Four small ones | **Weaker,** but for Turkish case, which real relays test | In `skip_to` use `let before = applied()`. In `files.spec.ts` delete `tall`, and scroll to each file. In `backlog.spec.ts` go to `about:blank` in place of `ada.offline` |

## Arguments that no fix can exist

M9's, K14's and B7's were not read for this.

| Bug | Verdict | What it overlooks |
|---|---|---|
| B14 | **Holds** | Nothing that would be a whole fix. The brief forbids loss and promises no disappearing, so the choice is right |
| B9 | **Holds** | The changelog at `414cbc76` calls that version unreleased, so the proof rests on counting its guide as released |
| N61 | **Holds for an unaided device,** as it says | Its second run loses acknowledged data, which takes more than the brief's minority. If nodes attested that their cluster had never been restored, the runs would differ. It also omits that the second run needs Y's sponsor revoked after the restore |
| R21 | **Holds if C is lost just as B reboots.** It rests on the rule about old disks, and the brief allows the wait | While C is long down, A and B can commit that every quorum needs both. A then has every entry, and B's reboot is safe. The price is a stop if A dies before C is back. A counter outside the disk also does not go back with it |
| N44 | **A trade-off** | "The two must go on" is not in the brief, which prefers refusing to forking. Larger quorums are dismissed only for three nodes, and Harborline has 40. R21's cold start on an even list relies on a single common node, which may be the resumed one |
| JA5 | **A trade-off** | Its second run needs every relay to lie. The brief asks for no such alarm, and devices already trust a majority's signatures on a nonce. Those could cover the time |
| H18 | **Proves only that a gap needs a limit** | A slow sender could seal its message to one member who stays, for that one to post in the current epoch. That needs no gap. The brief allows the delay |
| N78 | **Holds for orders of turns, but not for additions** | An Add by value has no membership tag, and the leader already hands such additions to other members' turns. It could demand them, though a committer then needs a way to decline one that is not attested. A reseat could likewise stand for a rejoin |
| Y4 | **Does not hold** | It shows that the device cannot be seated now, and not that the addition must fail. Its owner could get a place on the roll, and the device a seat when it next stocks |
| X3 | **Holds for "What cannot be done", but not for "What is left"** | The limit of 128 MiB protects memory, and held messages could go to the disk. A member that was added in the same commit need not take the asker's word: that commit has the key packages, and its own transcript hash vouches for it |
| N470 | **No proof** | It names a fix, which is to slow all writes. The brief allows that |

X3's cases and N44 break the brief's promises on loss and forks, and each has a fix or a narrowing left to try.
