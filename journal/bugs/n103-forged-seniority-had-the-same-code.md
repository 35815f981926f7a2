# A forged seniority did not show in the agreement code

Bug: N103

Found by: not recorded.

**How it showed.** The senior member of a group came back after 40 days, and needed a new tree. A captured relay gave it false epochs of joining, in a GroupInfo that a junior member had signed. It rejoined, and had the same agreement code as everybody else.
When the last admin left, it expected the forger to succeed, and rejected the true commit.

**Cause.** [Seniority](a13-a-group-outlived-its-last-admin.md) is not in the group's context, so no secret depends on it. Of all that decides whether a commit is valid, it alone could differ between members whose codes agreed.

**Fix.** The hash of seniority is the context from which the agreement hash is exported. A relay and a member that a device knew can still give it a false tree after a break, as they always could, but comparing codes now shows this forgery like any other.

**Cost.** The agreement hash has a new definition, and so stores have a new format. The member on `mls-rs` in `an_mls_rs_member_joins_talks_commits_and_agrees` exports with the hash that it already computed, and its assertions are unchanged.

**Test.** `the_agreement_code_shows_a_seniority_that_a_relay_and_a_member_have_forged`.

**Attacked independently.** Honest members of different seniority have the same code after Welcomes, rejoins, reseats and restores (`requests_that_meet_a_reseat_are_carried_out_and_members_of_any_seniority_agree`). The changed `mls-rs` test is stricter than it was: its member works out seniority by itself, and must now agree on that too.
