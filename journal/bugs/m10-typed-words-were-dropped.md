# Typed words were dropped

Bug: M10

Found by: the independent review of `48cb672` (the web app).

**How it showed.** If another tab took the device while sends were waiting, Send afterwards emptied the box and did nothing, until a reload. A failed save, an edit
and a reload each lost what had been typed.

**Cause.** A call could be posted to a worker that had no driver yet. It was never answered, and every later send waited behind it. Typed words lived only in the
composer, which goes when the app stops, and which an edit overwrote.

**Fix.** A call fails at once while no worker runs. `web/src/app/drafts.ts` keeps each group's words, apart from any edit, until the device has taken them or the user gives them up.
Those that fail go back in the box, in order. They are sealed in the vault within half a second, and the browser asks before it leaves a page with unsaved words. Where the
user may no longer write, the words are shown until they are discarded.

**Cost.** Up to two small transactions a second while someone types. If the app stops just as it saves a message, the words may be both sent and back in the box.

**Tests.** In `web/tests/losses.spec.ts`: "messages still go after a takeover that came while some were waiting", "words that could not be saved go back in the box",
"a draft outlasts an edit" and "a draft outlasts a reload and a removal, and goes once it is sent". They wait as long as every other test does, and no longer for 15 s.

Checked independently: each longer wait is for a state that never comes without the fix, so the tests are as strict.
