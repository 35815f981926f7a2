# An operator's key cannot be revoked, a captured relay can replay an old removal

Bug: K26

Found by: the review of the project's own records at `414cbc76`.

All three were written down only as limits.

**An operator's key.** A node checked only that the root had certified it. `hawser admin revoke-operators` now makes a new one, and the authority signs that every earlier one has ended. Shard 0 logs that.
A node takes orders before it has applied its log, so it also keeps the date in `learned/`, and reads it from `federation.toml`. One that was down, and is not given that file, obeys the old key until it has caught up, and the command names such nodes.
All operators share one name, so all need the new key, and each order costs one more visit to the node's thread.
The test is `a_revoked_operator_is_refused_by_every_node_even_before_it_has_its_log`.

**An old Removal.** A member knew when a device's seat began only if it had seen that. The tree has since come to record it, so a late joiner now goes by the tree, and refuses the Turn. That costs nothing.
The test is `an_old_removal_does_not_fool_a_late_joiner`, which used to assert that it did. A Removal of a whole person that release 0.1.0 signed can still mislead a late joiner, as that release kept no record of when a person joined.

**The room for files.** The daily allowance was each node's own, in memory, and nothing counted what a person held. Each stored part now names its payer and size in spare bits of its mark, so the count is replicated
and needs no new format. A person is refused once she holds more than is left, of `files.total_gib` or on a majority of the disks. So she gets at most half, but always 25 MiB, which is one file. The disks' room is counted as if each node held a whole copy,
which understates it in a large cluster. Parts that earlier releases stored count against nobody. The test is `one_person_leaves_room_for_the_files_of_others_until_hers_expire`.
