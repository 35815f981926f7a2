# Where anyone may remove, admins are spared, so the last has a successor

**Problem.** In a trial of `a4df72f`, an admin let anyone remove and then left. The group never had an admin again, and announcements-only was switched off.
Any member could bring that about by removing her. [A13](../bugs/a13-a-group-outlived-its-last-admin.md) chose this, so that no member could make herself the successor.

| Option | Verdict |
|---|---|
| Always appoint a successor | A member removes those senior to her, and is the admin. Commits already in logs, which appointed nobody, would also become invalid for a device that has yet to read them |
| Accept a commit with or without a successor | Old logs stay valid, but the committer chooses |
| The client refuses the last admin's leave or removal | This was the first plan. It cannot refuse a revocation or an expiry, two admins can leave at once, and it binds no other client |
| A flag in the policy | It works, but timelines store policies by position of field, so it needs a migration |
| A third value of the `remove` rule | Chosen |

**Rule.** `WHO_ANYONE_SPARING_ADMINS` lets any member remove those who are not admins. No member can then cause an admin to go, which is all that A13's
succession needs. A `PolicyEdit` that says "anyone" writes this value, so both apps do, and both still call it "anyone". No stored layout changes, and
every old commit is judged as before.

**Cost.** A member can no longer remove an admin. A group that 0.1.0 opened to removals keeps the old rule until an admin sets it again, as does one that a
program gives `Who::Anyone` in a whole policy. In `audit/scenes/storm.py` the admin could be drawn to leave or be removed, and now always asks for a removal.

**Tests.** `a_group_whose_admin_lets_anyone_remove_always_has_an_admin`, and on a real relay, with a revocation in place of the leave,
`a_group_in_which_anyone_may_remove_keeps_its_name_its_rules_and_an_admin`.
