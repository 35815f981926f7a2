# The relay validates commits, and so sees the roster

*From reading RFC 9420 and other systems; nothing here was a matter of measurement.*

## The problem

The relay accepts one commit for each epoch, for good. If members then refuse that commit, the group
is stuck. And the relay must cut a removed device off in the record that removes it, so it has to
know what a commit does.

## Options

- **Encrypted handshakes**, with the roster change declared beside them (XMTP validates nothing).
  The relay learns less, but any member can wedge the group with random bytes, or declare one thing
  and commit another.
- **Public handshakes, partly checked** (Wire). Cheaper, and leaves the same hole for every rule
  that is skipped.
- **Public handshakes, checked by the members' own code** (Air).

## The choice

The last. `rules::judge_commit` is one function of the tree, the bytes and the record's time, and
the relay and every member call it. The relay needs the roster for routing anyway, so the only new
thing that it learns is the tree's shape, which it uses to steer repair.

Without secrets it still cannot check a confirmation tag or an encrypted path secret. The promises
that members agree and that all can decrypt therefore assume an honest committer.
