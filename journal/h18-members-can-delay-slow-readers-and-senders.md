# Members can delay slow readers, slow senders and each other

Bug: H18

Open: A member can keep slow readers of a small group behind with large or costly messages, a long stream of removals holds up senders on slow links, and five or more members who lie together can keep an honest person from changing a group for up to an hour.

No fix was attempted. Three of its four parts now have a test, and each is expected to fail.

| How it shows | Cause | What a fix needs | Test |
|---|---|---|---|
| One member of a small group posts large messages faster than a reader that has fallen behind fetches history. | Groups of up to 16 have no limit on a person's bytes but the gateway's 2 MiB a second. | A limit there too, or pages that are read ahead. | `one_member_cannot_fill_a_small_groups_log_faster_than_a_reader_catches_up` |
| A sender with a round trip of a second gets no message in while an admin removes one member after another. | Each removal shuts out the messages in flight, and the next waits only 600 ms. | Longer gaps in a long stream, which would delay removals beyond their goal of a second. | `a_stream_of_removals_does_not_starve_a_slow_sender` |
| Eight of twelve people report a sound commit as unreadable, and its author may not commit for two minutes. | A relay cannot check a report, so it goes by their number. | A proof of poison that the relay can check. | `false_reports_by_many_people_delay_an_honest_persons_changes_by_seconds` |
| Every reader derives up to 1,000 keys for each of a member's messages. | The limit on skipped generations applies to each message. | A budget for each sender and epoch. | None. The simulator does not charge for computing. |
