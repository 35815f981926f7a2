# Deleted words stayed on disk behind a delayed message

Bug: YP2

Found by: the review of what the guides admit at `598afa08`.

**How it showed.** A poisoned commit delays one of Ben's messages on Ana's phone, and his later ones wait behind it as plaintext. He deletes one of those, and its words stay there for up to 60 days.

**Cause.** A deletion was only noted beside the message that waited, and one from the same device waited in that queue too.

**Fix.** A deletion acts as soon as it is read. The message becomes a deletion of itself, as in a timeline, and its waiting edits are emptied.

**What is left.** A flood that has been paged out, beyond 64 MiB, keeps edits whose message is in another page. A disappearing message has not been shown while it waits, so its lifetime has not begun.

**Test.** `words_that_wait_behind_a_delayed_message_go_with_their_deletion`.
