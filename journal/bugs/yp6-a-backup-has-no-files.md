# A backup had no copies of files

Bug: YP6

Found by: the review of what the guides admit at `598afa08`.

**How it showed.** Ana has saved a photograph, and the relays drop it after the retention period. She makes a backup and loses her phone. The new one shows the message, and cannot fetch its file.

**Cause.** A parcel holds a file's key and hashes, and not its bytes.

**Fix.** After its parcels, a backup holds each file of which the device has a whole copy. The web app keeps those outside its history, so `Backup` asks its driver for each, and `Restore` hands each back once it has checked it against its message's hashes.
A file that the device has never fetched, or whose message is to disappear, is not in it.

**Cost.** A backup is as much larger as those files. One file, of at most 25 MiB, is in memory at a time, and 32 bytes for each message that has one.

**Test.** `audit/bugs/device/yp6_a_backup_has_no_files.py`, and "a backup holds the files that the phone has" in `web/tests/earlier.spec.ts`.
