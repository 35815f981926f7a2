# A piped `send --once --reply-to` that is resumed in a direct conversation's next group answers the wrong message

Bug: ZC4

Found by: the independent test of the fixes that followed `598afa08`.

Open: A piped `send --once --reply-to` that is resumed in a direct conversation's next group answers the wrong message.

- **Harm:** "please do" is shown as the answer to another question. **Takes:** a piped `send --once K --reply-to N @ben`, resumed after the conversation has begun again.
- **Expected:** exit 2, as with a new key. **Got:** exit 0, and the new lines answer the new generation's #N.
- **Promise:** docs/cli.md, "a command that is given a number which an earlier one may have too exits with 2".
- **Cause:** `Destination::find` returns before `check_number` for a repeat, and `prepare` changes the group without it. **Runs:** 3 of 3.

**Fix.** None has been tried.

**Test.** `audit/bugs/device/zc4_a_resumed_reply_answers_another_message.py`, expected to fail.
