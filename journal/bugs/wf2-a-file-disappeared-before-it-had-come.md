# A disappearing photo or file was erased before it had been fetched

Bug: WF2

Found by: a trial of the web app at `f1688e7b`.

**How it showed.** With no network, opening a chat started a photo's lifetime on its blurred placeholder, and the message went while its download waited.
The command line started it on printing the file's name, and the bindings on `mark_read`. None left a gap.

**Cause.** A [lifetime starts](../decisions/lifetimes-start-when-shown.md) when a message's words are shown, and a file was taken for part of the words.

**Fix.** A message with a file is shown when its user has the file.

| Where | It starts when |
|---|---|
| The web app | The picture is drawn and in view, or the file is handed to the browser's downloads. Seeing a mention used to start it too. |
| The command line | `save` has written the file |
| The library and bindings | The message has been marked as read or shown, and its file has been fetched. Either alone would erase it unseen: an app may fetch ahead. |

**Cost.** The caption and thumbnail of a file that is never opened stay for 30 days, as any unshown message does, and then leave a gap. Hiding them until then would lose the caption of a file that cannot be fetched.

**Tests.** `a_file_begins_to_disappear_when_it_is_saved_and_not_when_its_name_is_printed`, `a_programs_file_begins_to_disappear_once_it_is_both_read_and_fetched` and `web/tests/unopened.spec.ts`.
