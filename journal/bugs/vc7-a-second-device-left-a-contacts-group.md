# A second device left a contact's group

Bug: VC7

Found by: the independent test of the clients at `e8b29c23`.

**How it showed.** Ana accepted Ben's group on her phone. He then added her to a group that she had once declined, or whose only admin she had blocked. Her laptop left it, and in the second case took the phone with it.

**Cause.** The laptop knew only that Ben's group was kept, so he was no contact there. Not knowing a contact passed for proof of a stranger.

**Fix.** An acceptance is a signed answer in the account's list, and counts on every device. Linking a device no longer counts as one. A device that lacks the members of any accepted group hides what it would leave only as a stranger's, until another device keeps it.

**Cost.** A signature of 64 bytes for each accepted group, and room for 5,120 more answers in a list. A device that lacks one of the person's groups keeps a hidden seat where it used to leave. An acceptance outlasts its device's revocation, as a new phone needs it.

**Test.** `no_device_leaves_a_group_that_a_contact_of_another_device_adds_it_to` and `an_acceptance_that_a_relay_forges_makes_no_contacts`.
