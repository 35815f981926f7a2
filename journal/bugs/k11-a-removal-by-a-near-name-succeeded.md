# The library's removal of `ipek` succeeded, and `İpek` read on

Bug: K11

Found by: the review of known leads at `414cbc76`, through the bindings

**Cause.** An addition asks the directory, which takes `ipek` for `İpek` if nobody else fits. A removal goes by the roll alone, found no such member, and ended as having nothing to do. The messages behind it then went.

**Fix.** A removal fails, with those messages, if one of its names selects no member but may select one. The reason gives her handle.
Removing her would be a guess: `ipek` may be somebody else, and a removal must not wait for the directory.

**Test.** `a_removal_by_a_name_that_only_nearly_fits_a_member_fails_with_the_messages_behind_it`.
