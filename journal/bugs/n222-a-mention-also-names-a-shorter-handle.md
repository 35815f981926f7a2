# A mention also names the owner of a shorter handle

Bug: N222

Found by: [an independent trial](../runs/reading-and-lists-were-tried-as-a-user.md).

Fixed by [having the sender settle it](../../crates/device/src/base/mentions.rs): the longest of the members' handles wins.

**How it showed.** With both in a group, `search --mentions` on `李明`'s device listed `@李明华 来`.

**Cause.** Each device looks only for its own handle, and in [scripts without spaces](../decisions/typed-text-is-folded.md) any letter may follow that.

**Options.**

- *Require a space.* That misses most mentions in those scripts, which is worse.
- *Each reader compares the members' handles.* A conversation does not know who the members were when a message came, and a delayed message would be judged by a later list.
- *The sender lists all whom it mentions.* Messages of release 0.1.0, and of other programs, would then mention nobody.
- *The sender lists the members whom the words only seem to mention.* Chosen. It already reads the members, for the push. The field `not_mentioned` is absent from nearly every message,
  and a false one can only keep its sender's own message from alerting somebody.

**Limits.** A message that release 0.1.0 sent still alerts both. So does one that is too near the size limit to hold the field.

**Tests.** `of_the_members_handles_the_one_that_fits_best_is_mentioned`, and `a_name_or_a_mention_means_the_handle_that_fits_it_best` with real devices.
