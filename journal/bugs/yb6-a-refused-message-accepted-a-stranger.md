# A refused message accepted a stranger

Bug: YB6

Found by: the independent check of a record of requests at `598afa08`.

**How it showed.** Her `send` to a stranger's group, where only admins post, exited with 3. He was a contact all the same, so a name then picked his other group, and he read what she meant for others.

**Cause.** Consent was given when a message or a removal was queued.

**Fix.** Queuing only lifts the quota. [Consent follows](../decisions/only-declining-stops-reading.md) once the log has it, and if all fails the group is a request again.

**Test.** `what_a_strangers_group_refuses_accepts_nothing_even_if_the_device_could_not_know`.
