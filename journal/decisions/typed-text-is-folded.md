# Typed text is folded: loosely to find, strictly to select

## The problem

Handles were made unique by their skeletons, but looked up by their bytes. On 0.1.0, `people bram` missed `Bram`, `elo` missed
`Élodie`, and a phone's curly apostrophe missed `O'Neil`. The same fault was in every comparison of typed text: `@Bot` did not mention
`bot`, a mention in Chinese needed spaces around it, `muller` missed `Müller`, a passcode in full-width digits was wrong, and a passphrase
depended on whether the keyboard composed its accents. File names kept only letters and digits, so `रिपोर्ट.pdf` became `रिपोर_ट.pdf`.

## The rule

[`text.rs`](../../crates/protocol/src/text.rs) has the forms, and the choice depends on what a wrong match costs.

| Text that | Is compared | Used for |
|---|---|---|
| selects | by compatibility caseless match, with accents | handles, group names, mentions, regions |
| finds | the same, without accents | the directory, members, messages |
| is a code | the same, as letters and ASCII digits | passcodes, agreement codes |
| is a secret | in NFKC, with its case | passphrases |

## Options

- **Select by skeleton,** which the relay already indexed. It takes `lan` for `Ian` and `Brarn` for `Bram`, so a typing error would add
  somebody else. Its order is no use for search either, as `m` is stored as `rn` and accents stay.
- **Select without accents when only one person fits.** `Muller` and `Müller` may both be handles, so the meaning of a list would change
  with who has been invited. Rejected.
- **Select by the folded form.** Chosen. Handles that fold alike have one skeleton, so at most one can exist:
  `handles_that_fold_alike_have_one_skeleton` tries each cased letter in four places.
- **Store the directory's search index.** That needs a migration, and fixes the key for good. It is rebuilt instead, by the worker
  that decodes a snapshot.
- **Reseal stores under the normalised passphrase.** That rewrites every value. Opening tries NFKC, the bytes as typed, NFC and NFD,
  each distinct form once. An ASCII passphrase costs what it did, and a wrong one with accents at most four derivations.

## Wrong guesses, and limits

- Dropping every combining mark for search would join different words in Hindi, Thai and Japanese. Only the general diacritics and the
  points of Hebrew and Arabic go.
- Word boundaries by UAX 29 would not do for mentions, as Korean joins a title to a name. In scripts without spaces any letter may
  follow a handle. So `@李明华` also alerted `李明`, until [the sender settled it](../bugs/n222-a-mention-also-names-a-shorter-handle.md).
- `admin offboard` and `invite --another-device` still want the exact spelling, which their refusal gives. They cannot be undone.
- A file's name now keeps marks, punctuation and symbols outside ASCII, and a joiner after such a character. Look-alikes of `.`, `/` and `\`
  among those are replaced. So is the Hangul filler, an invisible letter that the old rule let through.

## Links

The web app's pattern took only ASCII, and only up to a last letter, digit or slash. Both `linkify-it` and `linkifyjs` got accents, brackets, `=` and `-` right.
The first found no link in a Chinese sentence, and the second ran on past its full stop. We use the second, on text that is first cut at such punctuation and at
changes of direction. It is also cut where a script without spaces follows an ASCII letter or digit, which cut a path such as `JR東日本` until [a later trial](../runs/reading-and-lists-were-tried-as-a-user.md).
The old pattern had kept out look-alike hosts as a side effect, so now a link shows its real host whenever that is not what was written.

## Size

The WebAssembly had hardly any Unicode tables. Its data grew from 112 to 445 KB, in a build with other changes too, and about 110 KB of its code is now for text and lists.
Compressed, that build is 1.40 MB against 1.18 MB. Files are decoded by the browser, which keeps `encoding_rs` out of it. Links and lists add 11 KB to the compressed script.

## Speed

A search folds every message. The first version ran the whole pipeline on each, which was 10 to 30 times slower than 0.1.0 outside ASCII. Now each character's key is
memoised, and only a word with a combining or expanding character takes the pipeline. The two gave the same words for every character up to U+2FFFF, in two contexts.
These are nanoseconds for one sentence, over three alternating runs on a busy machine, each the best of 200 batches.

| Text | Lower case only | Whole pipeline | Memoised |
|---|---|---|---|
| English | 26 to 30 | 58 to 99 | 58 to 91 |
| German | 147 to 230 | 4,742 to 7,770 | 155 to 271 |
| Russian | 519 to 730 | 6,496 to 10,166 | 215 to 345 |
| Chinese | 322 to 358 | 3,716 to 4,212 | 161 to 177 |
