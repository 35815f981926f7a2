# A spoilt Welcome that was over 30 days old cost the messages that were still kept

Bug: JE1

Found by: the independent check of the record at `8c198bde`.

**How it showed.** One bit of her Welcome was flipped, and she returned after 33 days. She got none of the three messages of days 20 and 33, and was told that they had expired.

**Cause.** Any Welcome that would not open, and was past retention, was put down to its age. So she asked nobody for keys. That was harmless until Welcomes were kept for two years.

**Fix.** It is put down to its age only if the device no longer has its leaf's secret.

**Test.** `a_spoilt_welcome_loses_nothing_that_is_kept_however_old_it_is` fails without the fix.
