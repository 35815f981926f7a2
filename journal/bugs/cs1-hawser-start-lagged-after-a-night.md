# `hawser start` lagged after a night

Bug: CS1

Found by: [the independent test of cold starts](../runs/trying-to-break-cold-starts.md).

**How it showed.** Started again after a night, the relay dated messages 9.6 hours early, and after a month 744. An invitation that had expired still enrolled. Nothing said so, as the command logs only errors.

**Cause.** A relay [follows no leap of over two hours](../decisions/a-leap-waits-for-the-operator.md) without its operator's word. `admin resume` used to give that at each cold start, and nobody now has to run it.

**Fix.** Whoever runs `hawser start` is the operator, so the command gives the word, before the relay takes devices. It also warns if earlier invitations are held.

**Cost.** A machine whose clock is far ahead when the command is run expires history early, as it does with `resume`. A leap while the relay runs is still not followed.

**Test.** `after_a_night_or_a_month_it_dates_messages_truly_and_links_devices` fails without the fix.
