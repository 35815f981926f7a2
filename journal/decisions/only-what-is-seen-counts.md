# Only what can be seen counts, and a double tap acts once

The web app had three tests of whether something was seen, and a guard against double taps on some buttons. Each new sheet or button could miss them. These choices were made by argument.

- **One function says whether the page is in sight:** the tab is in front and no sheet is open. Lifetimes, mentions and the read mark all ask it.
- **A search shows no words of an unshown message.** Starting a lifetime after a second in view would still lose messages to a slow typist. It costs one tap to read such a hit.
- **The spot that was tapped is covered for 500 ms,** for every button and link, or until the user types. A guard on a button cannot know that another has slid under the finger. A click's own count was passed over, as it leaves to each browser what a double tap is. It costs half a second between deliberate taps on one spot.
