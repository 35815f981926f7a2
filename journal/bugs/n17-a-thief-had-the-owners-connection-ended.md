# A revoked phone could have its owner's connections ended

Bug: N17

Found by: not recorded.

**How it showed.** A revoked phone certified 2,000 keys, and sent a Hello with 2,000 cursors for each. The owner's other device, which was in 4,096 groups, was then refused as `OVERLOADED`
three times in six on a real relay. A thief who had not been revoked yet could do the same with unread Pongs, and so end the connection that would have carried the revocation.

**Cause.** The [budget for an account's sessions](h1-strangers-hoarded-pongs.md) was enforced by ending the largest. Whoever else could act in the account's name had only to fill it with smaller ones.
The leader answers most such Hellos with "not now", so each stays for 20 s.

**Fix.** A session whose Hello the node has put off goes first. An enrolled device's Hello is answered at once, and so is never among those. Otherwise the session that goes is the oldest of the device
that holds most, so that a device which has dialled again also loses its dead connection, and not the new one.

That still ended the owner's connection while it was fetching a large tree. Trees and Welcomes are refused once a person holds 48 MiB, so they cannot be piled up, and they no longer count towards
ending a session. The rest of the budget is 1 MiB for each of 64 devices, which is more than a connection holds that follows 4,096 groups and has read nothing.

**Cost.** A person may hold up to 126 MiB in a gateway thread, where it was 64. A thief who has not been revoked can still have the owner's trees put off, and could as well revoke the owner's device.

**Tests.** `a_revoked_phones_small_hellos_do_not_keep_out_its_owners_larger_one`, `a_thiefs_many_connections_do_not_end_the_one_that_would_revoke_them`,
`a_thiefs_many_devices_do_not_end_a_connection_that_is_fetching_a_tree` and `a_thiefs_many_devices_do_not_end_a_connection_that_follows_the_most_groups`.
The first has a form for a real relay, an ignored benchmark in `hostile/floods.rs`.
The third was checked independently to fail if trees count towards ending a session. The fourth passes either way, and shows only that the budget is large enough.
