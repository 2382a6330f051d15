# Rotations lock out a far, new machine

State: fixed

**Found by** a model that aged an origin, and then used it from afar.

**How it showed.** After 156 rotations, a machine with no state that was 250 ms away got exit 6 from `pin` and `mirror --once`, and exit 8 from a publish that had landed.

**Cause.** Everyone fetched the key lists in turn, a round trip each. Each list repeats all earlier keys, so their bytes also grow with the square of their number.

**Fix.** A client fetches only the newest list (`Chain.SkipTo`), and so does `status --wait`. Mirrors, caches and redirectors must pass on all of them, for released clients, and ask for 16 at once.

Skipping loses the check of `previous`, which showed a fork. But each list adds a new key, so two chains that have forked differ in a key, and the later list must begin with the keys that the reader has.

| Option | Why not |
|---|---|
| Fetch them all, many at once | Calculated at 84 bytes a key: 1 MB after 156 rotations, but 50 MB after three years of daily ones, for every CI job. |
| Write the newest into `repo.toml` | Every rotation would outdate that file, and released readers take its list for the first. |
| Send the newest and the others' signatures, and work out their texts | A new call, and only servers would gain, once each. |

**Test.** `TestANewReaderFetchesOnlyTheNewestKeyList`, `TestAServerFetchesEveryKeyListInFewRoundTrips`, `TestListsCanBeSkippedButNotAFork`

**Cost.** Each pin lists the state folder. A new mirror still takes all the lists' bytes, and `recover` still reads them in turn, with no time limit on the whole.
