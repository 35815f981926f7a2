# Several small displays about people are wrong

Bug: WP12

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** An instant double click on Join showed a long error. A topic that fitted its field was refused in bytes. A first enrolment was announced as "joined on a new device".

**Cause.** Join could be asked twice, and the limit is in bytes. A commit's entry did not say whether a person had had a device before.

**Fix.** Join acts once, and the refusal says how many characters must go. A commit's `first_seated` names those whose reserved place had never had a device, and both apps say only that they joined.

**Test.** "a person is added before enrolling, and a recovery code brings her group and role back", in `web/tests/recovery.spec.ts`; "a stranger's group says what is so, and can be deleted once it is left", in `web/tests/truth.spec.ts`; "every epoch can be compared, and limits and waits are put plainly", in `web/tests/truth.spec.ts`.
