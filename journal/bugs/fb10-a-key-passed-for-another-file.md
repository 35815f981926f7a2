# `attach --once` called another file saved

Bug: FB10

Found by: the independent test of the fixes at `5cf4e5b8`, as a lead.

With the same key and caption but another file, the command exited with 0 and sent nothing.

**Cause.** Only the words were compared.

**Fix.** The file is sealed again under the first message's key, and the digests are compared. Nothing new is stored, and those bytes go nowhere. A text does not pass for a message with a file either.

**Cost.** A repeat encrypts and hashes the file once.

**Test.** `a_key_that_was_used_for_another_file_is_refused`.
