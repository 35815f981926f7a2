# A roll that every member accepted could not be loaded

Bug: Z1

Found by: the independent test of the guards at `414cbc76`.

**How it showed.** A member added a hundred people whose account ids came in pairs with long common prefixes. Every member accepted the commit, and from then on every command on their devices exited with 6, "the device's saved state is damaged".

**Cause.** The roll's trie had a node for each bit that two keys share. To bound that, decoding refused a trie with over 4,096 + 4n branches. No rule for commits had that bound, and the same function loads a device's state, a relay's checkpoint and a newcomer's tree.

**Fix.** The trie compresses its paths, so n entries take 2n - 1 nodes whatever their keys. The hash and the encoding are unchanged, so a device that this had stopped opens again. The only bound left is on the number of entries, and an assertion at compile time holds the commit rule below it.

A group that cannot be loaded for any other reason is now set aside, and the device opens. Its saved parts are never rewritten, so a later version may still load them. Rejoining at once would have erased keys that, as here, nothing was wrong with.

A commit rule on the trie's shape would have changed the verdicts of old logs, and let one member's choice of people refuse another's.

**Cost.** Hashing still takes a step for each shared bit: at most 64 for each entry, against about 2.4 with random ids.

**Test.** `a_group_that_cannot_be_loaded_is_set_aside_untouched_and_the_others_go_on`, `a_roll_of_ids_that_share_long_prefixes_is_loaded_by_members_and_by_newcomers`, and `keys_that_share_long_prefixes_load_again_and_do_not_swell_the_trie`, which replaces the test that such keys are refused. The model test now holds each hash to the specification's.
