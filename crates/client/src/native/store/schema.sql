-- One row. `proof` is nothing, sealed, and so tells a wrong secret from a damaged file.
CREATE TABLE IF NOT EXISTS seal (
    passphrase INTEGER NOT NULL, salt BLOB NOT NULL, seed BLOB NOT NULL, proof BLOB NOT NULL
) STRICT;

-- The device's state. SQLite moves these rows about, and may leave copies behind.
CREATE TABLE IF NOT EXISTS pairs (
    slot INTEGER PRIMARY KEY, key BLOB NOT NULL UNIQUE, sealed BLOB NOT NULL
) STRICT;

-- The seed of the pair in each slot, or zeros. Rows are appended and then only overwritten, at
-- the same size, so they never move and each seed is in the file just once.
CREATE TABLE IF NOT EXISTS seeds (slot INTEGER PRIMARY KEY, seed BLOB NOT NULL) STRICT;
CREATE TABLE IF NOT EXISTS free_slots (slot INTEGER PRIMARY KEY) STRICT;

CREATE TABLE IF NOT EXISTS timeline (
    position INTEGER PRIMARY KEY, group_id BLOB NOT NULL, errand INTEGER,
    seed BLOB NOT NULL, sealed BLOB NOT NULL
) STRICT;
CREATE INDEX IF NOT EXISTS timeline_by_group ON timeline (group_id);
CREATE INDEX IF NOT EXISTS timeline_by_errand ON timeline (group_id, errand)
    WHERE errand IS NOT NULL;
CREATE INDEX IF NOT EXISTS timeline_endings ON timeline (position) WHERE errand IS NOT NULL;

-- Numbers that are no secret: the region, bookmarks, habits, and the messages sent under each key.
CREATE TABLE IF NOT EXISTS notes (name TEXT PRIMARY KEY, number INTEGER NOT NULL)
    STRICT, WITHOUT ROWID;

-- The parts that have been fetched of the file in each entry. They go when the entry is replaced.
CREATE TABLE IF NOT EXISTS copies (
    position INTEGER NOT NULL, part INTEGER NOT NULL, seed BLOB NOT NULL, sealed BLOB NOT NULL,
    PRIMARY KEY (position, part)
) STRICT;

-- The index of messages, in blocks that go by the position at which each began.
CREATE TABLE IF NOT EXISTS blocks (
    first INTEGER PRIMARY KEY, seed BLOB NOT NULL, sealed BLOB NOT NULL
) STRICT;

-- Each block's summary. The range of its messages' records is not sealed, as relays know those.
CREATE TABLE IF NOT EXISTS summaries (
    group_id BLOB NOT NULL, first INTEGER NOT NULL, lowest INTEGER NOT NULL, highest INTEGER NOT NULL,
    seed BLOB NOT NULL, sealed BLOB NOT NULL, PRIMARY KEY (group_id, first)
) STRICT, WITHOUT ROWID;

-- A second copy of the timers in each block that has any, as they cannot be had from the timeline.
CREATE TABLE IF NOT EXISTS timers (
    first INTEGER PRIMARY KEY, seed BLOB NOT NULL, sealed BLOB NOT NULL
) STRICT;

-- The first group of each restarted group's conversation, under whose id the notes have its settings.
CREATE TABLE IF NOT EXISTS restarts (group_id BLOB PRIMARY KEY, conversation BLOB NOT NULL)
    STRICT, WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS restarts_by_conversation ON restarts (conversation);

-- The ledger of deletions, in pages that go by their first records. Some hold words that must expire.
CREATE TABLE IF NOT EXISTS ledger (
    group_id BLOB NOT NULL, first INTEGER NOT NULL, expiry_ms INTEGER,
    seed BLOB NOT NULL, sealed BLOB NOT NULL, PRIMARY KEY (group_id, first)
) STRICT;
CREATE INDEX IF NOT EXISTS ledger_by_expiry ON ledger (expiry_ms) WHERE expiry_ms IS NOT NULL;
