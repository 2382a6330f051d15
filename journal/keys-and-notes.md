# Keys and signed notes

These choices were reasoned, not measured.

**Quoting.** A root's ID is the hash of its text, and the text holds a publisher's message. `strconv.Quote` is the obvious encoder, but
which characters it escapes follows the Unicode tables of the Go release. Two origin nodes built with different releases could then
disagree on a root's bytes, and a newer reader would refuse an older root as not canonical. Strings are escaped by byte instead. The
cost: a message that isn't ASCII is unreadable in the raw note.

**One description for both directions.** Each note lists its lines once, and that list drives the encoder and the parser. The parser is
lenient, then encodes its result and compares. Canonical form thus needs no rules of its own, at the cost of one encoding a parse.

**Bounded ranges.** With an open-ended range for the current key, a thief could sign version 2⁶⁴ − 1, and every client that saw it would
refuse all real versions for ever. So each range ends within a billion numbers (31 years at a publish a second), and recovery starts
above the end. Rotation hands on the rest of the range, so that numbers stay consecutive in ordinary use.

**Lists that repeat every key.** A list of changes would be shorter. But with all keys in each list a root is checked against the newest
list alone, and "ranges only shrink" is a comparison of two lists. The size limit allows roughly 2,000 rotations.

**No clock in TLS.** The origin must survive clocks that jump by days, and certificates that expire would turn that into an outage.
They never expire, and revocation is replicated state. The gap that this leaves: a publisher can't learn that an origin node's own
credential was stolen.

**A silent misread in config files.** The TOML library skips `UnmarshalText` whenever it can assign a value directly, so
`limit = 10` was accepted as ten bytes a second, and a bare 48 for a time would have meant 48 ns. A test of error messages found it.
`config.Decode` now runs each value through its type's parser first.
