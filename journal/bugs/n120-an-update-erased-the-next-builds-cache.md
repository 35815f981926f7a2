# An update of the web app erased the next build's cache

Bug: N120

Found by: not recorded.

**How it showed.** One build was waiting to take over, and a later one was being fetched, when the app's last tab closed. The later build then ran with no cache, so the app did not open offline until the release after that.

**Cause.** A build that takes over deletes every other cache, and that included the one being filled.

**Fix.** It deletes nothing while a later build is installing or waiting. That one does so in its turn.

**Cost.** If that later build fails to install, an old cache stays until the next update.

**Test.** "a build that takes over does not erase the next one as that is being fetched", in `web/tests/updates.spec.ts`.

**Attacked independently.** By reading, nothing was found. A worker answers only from its own cache, so one that is left over is never served.
