# A late answer doubled every later fetch

Bug: N611

Found by: tracing each fetch in the scene of [N470](n470-a-shards-catch-up-is-starved.md).

Fixed: a request has a number, and only the answer with that number frees the window.

**How it showed.** One importer's answers each had the size of the window before last, and seemed to take no time. In two seconds it received 470 KB, and its log grew by 280.

**Cause.** A follower gives up a request after 1.2 s, and asks again. The first answer then came, and passed for the second's, so a third request left while the second was under way. That never ended by itself.
Entries crossed the link twice, and the delay that sizes the window was timed from the wrong request, so that this importer also crowded out the others. A returning region's link is at its fullest just as it begins to fetch.

**Test.** `a_late_answer_does_not_pass_for_that_to_the_next_request`.
