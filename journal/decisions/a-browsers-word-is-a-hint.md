# What a browser says of itself is a hint

Three faults of `a4df72f` were reproduced by scripts in Chromium, and three were found by reading how Safari behaves. None has been tried in Safari itself.
`web/tests/everyday.spec.ts` and `losses.spec.ts` imitate each.

| The app believed | But | Now | Not chosen |
|---|---|---|---|
| `navigator.onLine` | Chromium says false if the only interface is a tunnel, and nothing was sent in 60 s | Either network event starts a new search for a relay, and neither ends one | A slow probe while "offline": a second retry loop beside the library's backoff |
| `isComposing` | Safari ends the composition before it reports the Enter that did so | One capturing listener keeps such keys, and those with code 229, from every handler | A check in each handler: the passcode box and Escape had both been missed |
| A function that exists will work | A private window refuses `getDirectory` | Storage is tried at the start. An unfit browser gets advice, and no offer to erase | Matching the error's name, which differs between browsers |
| A database connection lasts | Safari closes that of a page in the background | A transaction is tried once more on a new connection. It checks the tenure again, and writes the same values, so it does not matter whether the first committed | Restarting the worker, which costs a change of key in each group that is then written in |
| Installing keeps the device | On iOS the installed app has its own storage, and the invitation was spent by then | Safari is asked to install first, and to carry the invitation by the clipboard | The invitation in the manifest's `start_url`: a static host cannot write one, and it would stay in the icon for good |
| Storage goes only when room is short | Safari deletes it after seven days without a visit | Installing first avoids that. A device that is in a tab already is told how to move | Nothing that a page can do prevents it |

A worry that proved wrong: that the tests' `setOffline` only changed `navigator.onLine`, so that every test of being offline would need a proxy. It does stop a
worker's new WebSockets too.
