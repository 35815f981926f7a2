# The default policy let any member remove any other

Bug: A24

**How it showed.** In a group that a program made with `Policy::default()`, an ordinary member removed the group's creator.

**Cause.** The default was the schema's empty message: no admins, and anyone may do anything. The command line and the web app set a stricter policy, but the library did not.

**Fix.** In the schema, `remove` now defaults to admins. `create_group` makes the creator the admin if the policy leaves something to admins and names
none, and `found` refuses such a policy. The old default is `Policy::open()`.

**Cost.** `Policy` has moved to a proto2 file, as proto3 has no such defaults. Its three rules are always encoded, which takes up to six more bytes in a group's context. A policy
from before this change that let anyone remove now reads as leaving that to admins.

**Test.** `by_default_the_creator_is_the_admin_and_no_other_member_may_remove`. Every test that used `Policy::default()` now uses `Policy::open()`, which is the same policy as before.
`a_commit_may_be_only_as_large_as_what_it_does` pads a policy by repeating a field. It now repeats `remove`, so that the policy is still the open one.

Those changes were checked independently. `Policy::open()` has the three rules and the empty list of the old default. The padded policy has the same length as before, and still decodes as the open one, so
the commit is refused for its size alone. Two examples keep `Policy::default()`, and remove nobody.
