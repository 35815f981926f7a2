# One pure function says whether a message may be encrypted, and why not

**The problem.** A review of `f1688e7b` counted ten functions in six files that shared this decision. An eleventh, `Group::hold`, explained it to the user, and left out the daily check of
members, a restored device's key change and a pending succession. The web app then showed only "Sending". Intent 0 meant "hold everything", and message 0 "skip the holds".
That was too coarse: an Answer, which gives away epochs' secrets, skipped them too, and was safe only because another function withdrew it first.

**The rule.** Three of the ten went with [the lead](the-lead-is-a-copy.md). For the rest, [`posting.rs`](../../crates/device/src/group/dispatch/sending.rs) reduces a group to plain `SendFacts`, and
[`permit`](../../crates/device/src/group/send/permit.rs) maps those and a message's class to a permit, a `Wait` or a refusal. The permit's only method consumes it and encrypts. The apps show the same function's `Wait`.
`Group::advance` still skips its requests while offline, paused or behind, but the permit would refuse by itself.

| Class | Waits for changes and checks of members | Needs the right to post |
|---|---|---|
| The user's | Yes, but only for the user's earlier changes | Yes |
| A repeat of the name | Until it is queued | Yes |
| Evidence of a revocation | No | Yes |
| Want | No | No |
| Answer | Yes, for later changes too. A queued one is withdrawn | No |

**Options.** None of the rejected ones was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which reason, of several | The first in `Wait`'s order, with changes of members before "offline" | The order of the old checks would have turned the documented `waiting_for: addition` into "offline" whenever no relay answered. |
| The new reasons in JSON | A new field, `wait` | More values in `waiting_for` would break a script that takes null to mean that no change of members is awaited. |
| A queued repeat of the name | It passes holds, as before | Held, it would keep evidence of a revocation from the front of the outbox. Withdrawn, the repeat would be lost. |
| Quotas and full disks | Pacing, in the outbox | They say nothing of who can read a ciphertext, and have their own notices. |

**Wrong guesses.** "May it be queued" looked like the same question as "may it be encrypted". But it is a queued message that makes a restored device change its key, so an Answer that waited for the change would wait for ever.
`may_queue` is the permit with that one exception. And a refusal needs two forms: a deletion that is no longer an admin's gets a blank, while a member who may not post cannot send even that.

**What changed.** Wants and Answers no longer wait for a succession that may give the device the right to post, which they do not need. Nothing else was meant to, and the client's tests passed unchanged.

**Tests.** The permit's own have a table of 17 facts against 7 classes, and every pair of facts. `waits.rs` in the client's tests and `waits.spec.ts` bring reasons about for real. `tidy` fails if other code in the client encrypts a message.
