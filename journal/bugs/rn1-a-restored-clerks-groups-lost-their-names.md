# A restored clerk's groups lost their names

Bug: RN1

Found by: a lead of the independent tests at `8c198bde`, reproduced on `f1688e7b`.

A clerk's device was put back from before a roster, while nobody had enrolled. It rejoined the roster's groups, but they had no names, and a repeat of the roster called every row a problem. Its advice, `hawser create`, would have made each group twice.

**Cause.** A group holds only a salted digest of its name. Until somebody joins, the text and the salt are on the founder's device alone.

**Fix.** A new group's salts are derived from the founding device's key and the group's id. So that device can test a name against the digest, and `roster apply` renames each nameless group to the name in its file that fits. Later renames keep random salts. Whoever steals that key can test guesses at a first name, which the phone would have shown anyway.

**Not chosen.** Matching groups to names by their members. Two groups can have the same.

**What is left.** A group that an earlier release made, or that is in no roster, needs `hawser rename`, and the roster now says so. The name was on no other disk.

The same lead said that `#N/A` under `groups` made a group. It did, and such a row is now a problem. Only the English names of the errors are known.

**Tests.** `a_clerk_that_is_restored_from_before_a_roster_gets_its_groups_names_back` and `a_failed_formula_makes_no_group`.
