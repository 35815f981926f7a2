# What the fixes after `598afa08` left

The README's known issues are what is open. This lists what was tried and failed, what there was no time for, and the leads that were not followed.

## The last independent tests

Three tests of `3a89e705` found 17 bugs: UC1, UC2, UO1 to UO6, and UW2 to UW10. Three tests of their fixes, at `06dce360`, found 15: SP2 to SP8, SR1 to SR5, TG1, TG2 and TL3. Fixes had caused four of those.
**When this was written, no independent test had run the fixes to those 15,** nor those to UO5, UO6, UW8, UW9, TK2, TK3, TL1, TL2 and ZE3. Nor did one reach VR8, TR2, KA34, KA4, VP7 or ZB3.

At `06dce360`, recorded loads with failing relays and edges showed no loss, fork or leak in 14,600 acknowledged sends and 2,606 commands. One of three seeds stalled for 41 s on an overloaded machine, and for 36 s at `3a89e705`.
Nine relays and three edges of `598afa08` were upgraded, rolled back and finished under load, with a longest stall of 1.5 s.

## How far each open bug has got

An independent reader classed them, and did not check older proofs again.

| State | Bugs |
|---|---|
| A checked proof, of the whole or of what a fix left | B7, B14, BR1, FD5, H18, K14, KA6, KA24, N44, N61, SR2, VB5, VR8 |
| A proof of a part | A25, EH1, KA5, KA15, N78, N84, N85, N470, R21, X3, YF4, YF5 |
| An attempt that failed | KA18, KA25, KA26, KA38, RR4, XE6, XP33, YW1, ZB3 |
| Fixed in part | EH4, F11, KA11, KA16, KA23, KA29, N148, N230, N590, SP4, TH2, TR1, UO6, V4, WO2, XK3, XP34, YP4, ZH6 |
| No fix, real attempt or proof | **YP3**, **TF2**, KA19, KA21, KA27, KA28, PD3, TF3, WO1, XP32 |

A25 and R21 have had no attempt for an even list of nodes. The patches for YP3, KA5, KA16, KA21, KA23 and WO1 in [`tried/`](../tried) only take out a guard, to show what it is for.

**Losses and leaks with a fix left to try:** X3, whose two patches pass its test but lack a migration and a review; RR4, whose attempt failed for a cause that was not traced; YP3, by a second cursor; and KA5, TH2, TF2, YF5 and ZH6.
[TH2](../bugs/th2-a-revoked-phones-proof-erases-her-own-messages.md) was caused by VP1's fix, which was kept.

## Weak checks

- These have no expected failure: KA27, KA28, TF3, XP32, XP34's collapse, XF10, KA18's heir, KA23's third case, N78's 30 s, YP4 on one node, N590 after the loss of a minority, and TF2's notes and WMV.
- A script that is named after an open bug may break in any way. So nothing guards the fixed part of EH4.
- `founders.rs` no longer has a `resume` from an operator's clock that is days behind.
- XP3 was closed by runs of one of its two cases on a quiet machine, with no change.

## Not run

- The worst morning at full size since XP34's fixes, and `peak-loss.toml` since TL1's and TL3's.
- [The long checks](the-long-checks.md) on the final code.
- The package under a running systemd, Firefox by an independent test, and forged notes between a person's own devices.

## Leads

- With edges and power cuts, three runs failed the check of pushes. One miss fits KA29, two were for devices that were later removed, and one push came 5.7 s after a removal.
- Linked devices sometimes disagreed on what is unread, and earlier messages counted as unread. Four messages from before an upgrade were never shown as unread. One follower exited with -1.
- A `devices share` that is queued while a group is frozen fails at the restart, and that phone stays out.
- One disk image from before a restore, and a power cut, stop writes. `status` then names the wrong disks to empty.
- While a device is barred, `send @PERSON` says that its owner has no device, though he has another. With a frozen conversation, `decline @PERSON` exits with 4.
- Old words stay on a restored phone if their author and the admins are all on phones that never read the change.
- `marks_pass_only_what_was_shown_and_choices_outlast_groups_whatever_fails` fails on a direct conversation's settings at seed 72, which CI does not play. On one earlier commit, seed 2 left a message unread on a linked phone. Neither was traced.
- `export` of 2 million messages took 1 GB of memory, which grows with the history.
- Links carry no copies of files, and a person's own attachments are in no backup unless she has saved them.
- `status` sometimes uses its whole timeout and exits with 0, as with a queued `leave`.
- Commands that are killed within 2.5 s never finish a large addition on a slow link, as the batch's size is not saved.
- [Earlier leads](the-fixes-to-restarts-people-and-edges-were-checked.md#leads) that no bug's entry names still stand.
