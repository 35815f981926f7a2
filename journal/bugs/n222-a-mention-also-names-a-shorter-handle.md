# A mention also names the owner of a shorter handle

Bug: N222

Found by: [an independent trial](../runs/reading-and-lists-were-tried-as-a-user.md).

Open: A mention of `李明华` also alerts `李明`, even in a muted group, as one of `Bram de Vries` alerts `Bram`; nobody misses a mention by this.

**How it showed.** With both in a group, `search --mentions` on `李明`'s device listed `@李明华 来`.

**Cause.** Each device looks only for its own handle, and in [scripts without spaces](../decisions/typed-text-is-folded.md) any letter may follow that.

**Why it is not fixed.** Requiring a space would miss most mentions in those scripts, which is worse. The longest handle among the members should win, but a conversation does not know who the members were when a message came.

**Test.** `a_mention_in_a_script_without_spaces_names_one_person` is expected to fail.
