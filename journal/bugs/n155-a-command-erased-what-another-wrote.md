# A command erased what another had written in the operator's folder

Bug: N155
Found by: an independent tester of the fix of N146, and one of the operator's tools

**How it showed.** While `replace` or `remove` waited, the operator certified a node in the same folder. When the first command ended, that node was gone from `federation.toml`, and `add` did not know it.
Two `certify` commands at once lost a node in ten tries of ten. Three `renew` commands at once left a key that did not match its certificate in 9 tries of 60. Every command exited with 0.

**Cause.** A command read the file once, and later wrote its whole copy back. The lock of [N146](n146-two-commands-shared-one-draft.md) covered the writing of one file only.

**Fix.** There is one lock, on the federation's folder. A command takes it, reads the file again, replaces only the entries that it has changed itself, and writes.
`certify` chooses its ids under the lock, and `certify`, `forget` and `init` hold it throughout. `renew` holds it while it writes a key and its certificate.

**Cost.** A command may wait while another writes, and fails if the file can no longer be read, where it used to overwrite it. If two commands change the same node's entry at once, the later one's stands.
On a file system without locks the file is still read again, but commands that write at the same moment are not kept apart.

**Tests.** These fail without the fix: `a_command_that_has_waited_keeps_what_others_wrote_in_the_folder_meanwhile`,
`commands_that_certify_at_once_give_out_different_ids_and_never_one_name_twice` and `a_renewal_waits_for_another_that_is_under_way`.

**Attacked independently** on real relays. Nothing was found.
