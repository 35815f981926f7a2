# Small faults in writing and reading messages

Bug: WF9

Found by: trials of the web app and of everyday use at `f1688e7b`.

| Fault | Cause | Fix |
|---|---|---|
| A cancelled photo was a failure, and took the caption with it | Files had a way of their own to be cancelled | They are retracted like texts. The caption and the reply pass to the next file that was sent with it, or the caption goes back in the box |
| `@all` was bold (WF12), and a handle with a space only in part | The page had its own pattern for mentions | The page is given their places, by the rule that decides who is told. It goes by today's members, so the mention of one who has left is plain |
| `@ben-- come` mentioned nobody | A hyphen counted as a letter | One hyphen joins, and two are a dash |
| Suggestions were for the draft's end | The cursor was not read | They are for the text before it |
| A second notification was silent | Only the service worker set `renotify` | Both use `app/notice.ts`. It alerts once in three seconds, or a backlog would ring for each batch |
| Safari could replace a mention's push with a later one | The relay gave both one tag | A mention has its own |
| Pasted words became a picture | Only RTF counted as words | Any text does, unless it only names the picture |
| A link took in `”`, `…` or `،` | A list knew only Chinese and Japanese punctuation | Unicode's classes. A dash or an apostrophe inside a word stays, as in `Mason–Dixon` |
| A kiss with skin tones, of 35 bytes, was no reaction | The limit was 32 | It is 64. `f1688e7b` ignores a longer one, and nothing else comes of it |
| Large text was ignored, and banners could leave the list no height | Fixed sizes | The root's size is the browser's, and a pane scrolls if its list would be too short |
| An Arabic preview lost its beginning, and its lines began at the left | The line was left-to-right, and cut at its right edge | A preview and each paragraph take their words' direction. Cutting previews by lines was tried first, but the ellipsis then covered the first letters |

**Tests.** `web/tests/writing.spec.ts` and `pictures.spec.ts`; `what_is_marked_is_what_mentions`, `the_longest_emoji_is_a_reaction`, and the relays' test of a push's payload.
