# A phone that was switched off kept an earlier invitation's device out

Bug: GD2

Found by: the independent test of the fixes at `211d478a`.

**How it showed.** Ana's only device in a group came from the later of two invitations, and was off but not revoked. She enrolled with the earlier one. An admin was online, and it never joined.

**Cause.** [J9's fix](j9-two-invitations-for-one-person-that-are.md) offered such a device only in groups where her place was vacant, or held by a device that it supersedes.

**Fix.** It is offered in the groups of all her devices.

**Test.** `it_does_so_too_if_the_later_one_is_only_switched_off`.
