# A list of people is read as CSV, and no column is guessed

## The problem

Each app of 0.1.0 split a file at its line feeds. Excel's byte-order mark became part of the first handle, and quoted cells, a trailing
separator or a second column spoilt every one. The error was always that somebody "has no device", and it named one person only. An empty
file passed for a finished removal.

## The rule

[`PeopleList`](../../crates/chat/src/people_list.rs) reads the text with the `csv` crate. No handle can hold a comma, semicolon, tab or bar, so whichever of those
is commonest is the delimiter. The handles are in the only column, or in the one that is headed `handle`. Whatever could be misread refuses the
whole file and names its row. A name that is merely unknown fails by itself, with its row and its cause: misspelt, not enrolled, off-boarded or without a device.
The relay already sent the lists of accounts that have no device, so the protocol did not change.

## Options

- **Take the first column, or the one with the most known handles.** A column of first names holds other people's handles. Rejected.
- **Fall back to Windows-1252.** It cannot be told from the other legacy encodings, and one wrong letter is another person. The row is
  refused, with advice. Such bytes in the other columns do no harm. A byte-order mark selects UTF-16.
- **Resolve typed names before the change is queued.** That needs a relay, and an addition can be queued offline. So a wish keeps names as they were
  typed, in a [`HandleSet`](../../crates/device/src/base/handle_set.rs), which [folds](typed-text-is-folded.md) them and is stored as the old sets were. With folding in the lookup alone, removing `Bram` would not
  call off a queued addition of `bram`.

## Traps

- The `csv` crate skips empty lines, which a spreadsheet counts, and takes an unclosed quotation mark to run to the end of the file. In a column of notes
  that would lose every later person in silence.
- Skipping all that is above the heading would let a person called Handle hide the earlier rows. A title must be set apart by a blank row, or be narrower.

## Results

Three small lists were rewritten in 114 ways, and each was added to a group on a real relay.

| List | Same people | Refused, whole or in part | Other |
|---|---|---|---|
| Text | 11 | 1 | 0 |
| CSV, one column, no heading | 19 | 18 | 1, which had only its first row left |
| CSV, three columns with headings | 44 | 20 | 0 |

Most refusals were of variants that change a name or empty the file. The others had a second column or a title but no heading, a row of totals or units, or no column of handles.
A file of 8,000 unknown names gave 8,000 rows and causes.
