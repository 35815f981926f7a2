# After a fast clock was put right, the web app went on erasing messages early

Bug: N174

Found by: an independent tester of the web app.

**How it showed.** A browser's clock was two hours fast while the page was open, and was then put right. A message that was to last an hour was erased as it arrived, and left only a gap. That went on until the page was reloaded.

**Cause.** The worker has a clock that never goes back, as the device needs, and that follows the wall clock forwards. It gave that to the history too, so the largest time that it had ever seen stood.

**Fix.** The history and the dates of entries go by the wall clock, as in the native client. The worker judges the history's timeout by that clock too, or it would take a message to be due and spin.

**Cost.** None. A clock that is set back now makes messages last longer, as it does on the command line.

**Test.** "a fast clock that has been put right erases nothing early", in `web/tests/traces.spec.ts`, fails without the fix.

**Attacked independently** on real relays. That was in a browser. A clock that was 48 hours slow erases a message early once it is put right, which is N118.
