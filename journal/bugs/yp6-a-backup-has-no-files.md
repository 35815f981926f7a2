# A backup has no copies of files

Bug: YP6

Found by: the review of what the guides admit at `598afa08`.

Open: A backup has no copies of files, so those that the relays no longer keep are lost with the phone.

**How it shows.** Ana has saved a photograph, and the relays drop it after the retention period. She makes a backup and loses her phone. The new one shows the message, and cannot fetch its file.

**Cause.** A parcel holds a file's key and hashes, and not its bytes.

**Not tried.** A backup could carry the copies that a device holds. `earlier::Store` has no access to those, and the web app keeps them outside its history, so that is new work in both drivers. `save` keeps a file for good meanwhile.

**Test.** `audit/bugs/device/yp6_a_backup_has_no_files.py`, expected to fail.
