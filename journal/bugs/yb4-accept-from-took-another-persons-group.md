# `accept --from` took another person's group

Bug: YB4

Found by: the independent check of a record of requests at `598afa08`.

**How it showed.** `accept Stewards --from ben` exited with 0 for a group of that name that Sam, a contact, had made. Her roster then put her workers in it.

**Cause.** The name was compared only with a request's adder, and a contact's group is no request.

**Fix.** It is compared with whoever added her. A device forgets that once she has accepted, so the command notes the name for its own repeat, and refuses any other.

**Test.** `accept_from_takes_only_a_group_that_this_person_added_the_user_to`.
