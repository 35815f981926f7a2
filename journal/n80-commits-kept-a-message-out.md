# A message waited over 10 s while an attacker kept committing

Bug: N80

Open: While a hostile member changes keys without pause, another member's message can occasionally wait for over 10 s.

## How it showed

In one of 20,000 `--hostile` seeds, a phone that had rejoined waited over 10 s for a message to be acknowledged. An attacker's two devices made about two commits a second throughout.

## The cause

It has not been traced.

## The fix

None has been tried.

## What it costs

Nothing.

## The test

`a_message_gets_in_within_ten_seconds_while_an_attacker_keeps_committing` replays that seed, and is expected to fail.
