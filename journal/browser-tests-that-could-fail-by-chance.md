# Browser tests that could fail by chance

These were found by reading the tests, and none had been seen to fail. Each still asserts what it did.

| Test | What was left to chance | What it does now |
|---|---|---|
| "words that could not be saved go back in the box" | It slept, and then took away all room. Any other save could stop the app before the words were typed. | Just the saves that hold the words fail. Other tests meet Chromium's own quota. |
| "a profile holds no words in the clear, nor the seed of a key that was used" | It could close the page between a save and the destruction of the seeds which that replaced. The next start destroys those, but the test looked first. | It holds the app between two saves. |
| Those that wait for a toast or a progress bar | Either goes by itself, perhaps while the test is not running. | The page records each one that it shows. |
| "a search leads far back into a long timeline, which scrolls" | The last line had to be seen within 50 ms of one of the scrolls. | It scrolls to the end, and then looks. |
| "the app still opens after an update" | Each opening had three seconds in which to update. | Each waits for its update. |
| "full relays refuse a file, then hold a message back" | The relays' reserve was set by the free space of a disk that others were using. | Their data is on a tmpfs of its own. Only where user namespaces are forbidden is it still on the real disk. |

Checked independently: the first five are as strict as before, but for one thing. The page recorded toasts and progress bars that were hidden too, so the tests would have passed
if no toast were ever shown. It now records only those that are visible.

The last two were checked independently, by reading. The test of full relays asserts all that it did. The test of a swap asks the same of the page and never repeats that assertion, but it would now miss a fault that split the commit only some of the time. The test without popovers is stricter, as its toast must be visible.

"someone whose phone is swapped in one commit" can still fail by chance. Only an epoch's first turn may add as well as remove, so a connection that closes during that turn makes two commits.
For a while the test set its scene again when that happened. That was less strict, and has been undone.
