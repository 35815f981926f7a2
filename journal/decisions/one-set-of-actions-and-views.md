# Every app plans actions, and shows notices, through the same code

## The problem

The command line knew "my message" by handle and the web app by account. Each had its own guard against demoting the last admin, and its own way of sorting a commit into who joined, left or linked a device.
The bindings had none of it, so a bot could not edit, react, block or set rules. The page's types were a copy of what `json!` calls happened to build, and nothing compared the two.

## Actions

| Option | Why not |
|---|---|
| The device makes the checks | It has no history, so it cannot tell whose a message is |
| A variant for each thing that a user can do | Every new kind of payload would add one, and an arm in each driver |
| **Four variants, with a payload judged by its traits** | |

`GroupAction::plan` is pure. Each driver looks up the one message that it names, and carries out the plan.
The command line's `remove` shares only the plan's two tests. It asks the relay about people in a backlog first, and a second check would turn "already out of the group" into an error.

## Views

A timeline entry was translated four times. The two that are for people, the command line's words and the page's rows, now come from one `Notice`.
The other two are published shapes: `--json` and the bindings' events. Each is a direct match on the entry, and a step between would only have made a fifth.

`ts-rs` writes `web/src/views.ts` from the rows and the core's larger answers, and a test fails when that is out of date. It is in no program.
The requests' types and a few small answers are still written by hand.

## A new kind of payload

It needs its schema; its description, which is `Payload::traits` and one arm in `conversation/kinds.rs`; a file of its own; and its renderers, which are `view::MessageRow` with the page's component, the command line's `json.rs` and `text.rs`, and the bindings' `Message`.
A kind with state, such as a poll's votes, would also have changed the web app's stored segments. It now keeps that in `MessageView::extras`, which is stored only where it is not empty.
