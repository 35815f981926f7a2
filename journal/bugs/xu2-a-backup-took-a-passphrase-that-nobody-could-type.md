# A backup took a passphrase that nobody could type

Bug: XU2, XA6

Found by: the independent test of the guides' commands, and the review of assumptions about libraries and formats, at `598afa08`.

**How it showed.** `HAWSER_BACKUP_PASSPHRASE` came from a file, with its line end. `backup` succeeded, and nothing that could be typed opened the file. Also, four Korean syllables passed for twelve characters if they were decomposed.

**Cause.** The passphrase was taken as it came but for NFKC, and was counted before that.

**Fix.** [One module](../../crates/chat/src/passphrase.rs) says what a passphrase is, for backups and for the device's store. A new one is normalised, trimmed and then counted. It is refused if it holds a control character, or U+FFFD, which is what a prompt makes of a terminal that is not in UTF-8.

What 0.2.0 locked is also tried as given, and with a line end or a byte-order mark, so typing the words now opens it. One with a tab inside still needs the variable.

**Cost.** A wrong passphrase is stretched six times or more, for a store or an old backup.

**Test.** `a_passphrase_from_a_file_is_the_one_that_is_typed`, and `a_backup_of_the_last_release_opens_with_or_without_the_line_end_that_it_took`.
