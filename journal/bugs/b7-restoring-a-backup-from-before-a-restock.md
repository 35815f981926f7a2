# A backup from before a restock of key packages misses what was sent until it rejoins

Bug: B7

Found by: the independent test of upgrades at `414cbc76`.

Open: A phone that is put back from a backup older than its last restock of key packages cannot read a group to which it was added meanwhile, up to its rejoin. It shows a gap that names the restore.

**Cause.** The Welcome, and all escrow, is sealed to keys of a package that the original drew at random after the backup. The backup holds nothing from which they follow.

**Why no fix is possible.** All that the backup has is its signature key and older secrets. If those could open the Welcome, or have members hand over its epochs, then so could the thief of any old copy, which is what replacing packages is there to end. See also [N135](n135-a-restored-victim-cannot-ask-again.md).

**Checked independently: it holds, but not by the brief alone.** The restored phone and the thief of its backup hold the same bytes and can send the same requests, so whatever serves one serves the other.
The brief's promise of delivery is broken here. Its promises say nothing of a stolen backup, so two designs would meet them. Each gives up a property of RFC 9420, on which the brief builds:

- **Derive each package from a hash ratchet that the backup has,** or renew packages with the same keys. Whoever once copied the phone then opens every later Welcome from the relays' ciphertexts, unseen, however often its keys change. That ends post-compromise security.
- **Hand the epochs to the leaf by which the copy rejoins.** Members would have to keep those secrets in a form that they can open, so any member's stolen disk would read them. That ends forward secrecy. Having senders send again gives the same to the thief of a phone that had read and deleted those messages.

What saved N135 does not carry over. There the copy holds keys that would have read the gap without poison, and the original lives to leave it something. Here the backup's keys never led into the group, and the original may never have seen it.
Restocking less often would only trade the time for which a backup is good against that for which a stolen one is. So nothing was built.

**Tried.** The gap blamed a member's key change, and the device waited for keys that could not come. Its leaf bears its own signature, so one whose secret it lacks was made by another copy. The gap's cause is now the restore, and it rejoins at once.

**Test.** `a_welcome_for_a_package_that_the_backup_lacks_is_put_down_to_the_restore`. `a_backup_from_before_a_restock_reads_what_was_sent_while_it_was_away` is expected to fail.
