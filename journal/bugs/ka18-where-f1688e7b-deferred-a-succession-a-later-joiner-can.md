# Where `f1688e7b` deferred a succession, a later joiner can post against the rule, or displace the heir

Bug: KA18

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: Where `f1688e7b` deferred a succession, a later joiner can post against the rule, or displace the heir.

- **What.** In a group whose succession `f1688e7b` deferred, a later joiner can post where only admins may. He can also displace the named heir, and choose the rule on posts
- **Harm.** Broken promise
- **Recorded in.** `decisions/no-succession-is-deferred.md:30-31`. K19 and GE2 are filed as fixed
- **Evidence.** Inferred

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
