# Two kinds of command that worked in 0.1.0 exited with 2

Bug: B9

Found by: the independent test of upgrades at `414cbc76`.

Groups called `Maße` and `Masse` could no longer be named, and `remove GROUP dara --from EMPTY` did not remove Dara.

**Cause.** Names were compared only when folded, and an empty list refused the whole command.

**Fix.** Among groups that a name fits, one that is spelt so wins if the user has made or accepted it. The people who are typed beside an empty list are dealt with, and the exit code is 10.
An empty list alone still exits with 2, as the guide has promised since, because it may be a failed export. That is an upgrade step.

**Tests.** `spelling_tells_apart_groups_of_the_users_whose_names_fit_each_other` and `an_empty_list_does_not_spare_somebody_who_is_named_beside_it`.

**Proof,** by an independent check, that the case which is left has no fix. The guide of 0.1.0 says nothing of an empty list, and that of `414cbc76` says that one is refused. The same command cannot both succeed and fail,
so only refusing it keeps every program working that follows a released guide. It loses nothing: the list names nobody, and the error says so.

[An independent review](../runs/changed-checks-and-new-proofs-were-reviewed.md) found that the proof holds.
