# "Send again" made a disappearing message permanent

Bug: N181

Found by: an independent tester of the web app, by reading.

**How it showed.** In a browser, a reply that was to last an hour was refused. Its sender turned disappearing messages off, and tapped "Send again". The others got it with no lifetime, and not as a reply.

**Cause.** The page sent only the words again, and the lifetime came from the group's present setting.

**Fix.** It keeps the message that it answered, and takes the shorter of its own lifetime and the present setting.

**Cost.** None.

**Test.** "a message that is sent again still disappears, and is still a reply", in `web/tests/answers.spec.ts`, fails without the fix.

**Attacked independently** on real relays. That was in a browser, and the lifetime and the reply were right each time.
