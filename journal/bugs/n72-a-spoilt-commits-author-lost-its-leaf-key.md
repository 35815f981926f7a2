# The author of a spoilt commit lost the messages of its own gap

Bug: N72

Found by: an independent check of the promises, at `f76e966`.

**How it showed.** On real relays, `audit/promises/poison.sh` flipped a bit in one commit's membership tag, while devices came and went and the leader was killed. The commit's author went offline, and
five others rejoined one by one before the group was reseated. Of the 40 members, the author alone never read the 100 messages of those epochs, nor 87 later ones that waited behind them.

**Cause.** Those epochs' secrets were [sealed to each leaf](x3-a-poisoned-epoch-cannot-be-read.md). The author's leaf was the one that its own commit had made. It looked for that private key
in its old leaf, its Updates and its key packages, but not in its pending commit, which it then erased.

**Fix.** It looks there too.

**Cost.** The device keeps that leaf key until the gap is filled, as every other victim keeps its own.

**Test.** `the_author_of_a_commit_that_was_spoilt_as_it_left_misses_nothing`.

Checked independently, by reading: the key is taken only if its public half is the leaf's in that epoch. No fault was found.
