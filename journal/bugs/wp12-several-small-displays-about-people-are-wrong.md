# Several small displays about people are wrong

Bug: WP12

Found by: the independent test of the web app at `414cbc76`.

Open: A first enrolment is shown as "joined on a new device".

**How it showed.** An instant double click on Join showed a long error. A topic that fitted its field was refused in bytes. A first enrolment is announced as "joined on a new device".

**Cause.** Join could be asked twice, and the limit is in bytes.

**Fix.** Join acts once, and the refusal says how many characters must go. The announcement is unchanged: the change of the roll does not say whether a person has had a device before, and the words are true of both cases.

**Test.** "a stranger's group says what is so, and can be deleted once it is left", in `web/tests/truth.spec.ts`; "every epoch can be compared, and limits and waits are put plainly", in `web/tests/truth.spec.ts`.
