# A rename erased the topic, and a newcomer kept an old name

Bug: A17

Found by: the independent review of `48cb672` (races between requests; the promises, checked from outside).

**How it showed.** One admin set a group's topic. Another, whose device had not connected since, renamed the group, and the topic was gone for everybody. A `rename` and a `topic` that
were both queued offline undid each other too. And someone who was added at the moment of a rename kept the old name, shown as verified.

**Cause.** Name and topic were one signed text, so a change to either carried a copy of the other as its sender last saw it. A Welcome holds the name from when its commit was built, and a
rename that is logged afterwards under the old epoch is one that the newcomer cannot read.

**Fix.** The name and the topic are signed and sent separately, and a Welcome carries both. The apps send only the half that was edited. If a commit that adds anyone may have been built before a
change, the member that made the change and the commit's author each send it again. A repeat names the record that it repeats, and is ignored by whoever has that or a later one, so it undoes nothing and
is shown only to those that had missed it.

**Cost.** The protocol gains `GroupName.record` and a second extension in the Welcome, and the device's store changes its layout. A change of both halves is two messages. The first addition after a rename
costs one or two messages that nobody sees. A newcomer that was caught in the race shows the old name until either of those two members is next connected.

**Tests.** `a_newcomer_learns_a_name_that_was_set_as_it_was_added`, `a_new_name_and_a_new_topic_both_stand_whoever_queued_them`,
`a_welcomes_committer_corrects_its_name_if_the_renamer_has_gone_offline` and `a_repeat_undoes_no_later_name`.

The web app said that whoever had changed only the topic had set the name, and its form threw away words that the device turned down as too long. Both are mended, and tried in `web/tests/answers.spec.ts`.
