# Some Korean and Japanese links are cut short

Bug: VA9

Found by: the independent test of the clients at `414cbc76`.

**How it showed.** `https://port.example/rota/2027년_1월.pdf` led to `/rota/2027`.

**Cause.** Any Hangul or hiragana after ASCII was taken for a particle.

**Fix.** A link that begins the text or follows a space is cut only at a known particle. Looking for more of an address after the letters was tried first, and still cut the names of articles.

**Test.** "a link is the address that was written, and search needs no accents", in `web/tests/text.spec.ts`.
