# A mirror takes another repository's origin folder

State: fixed

**Found by** a model's independent test in this round.

**How it showed** It served that repository's files under its own version numbers. An origin node did the same on another repository's mirror folder.

**Cause** Only mirrors recorded an owner, and nothing checked the stored roots against `repo.toml`.

**Fix** `bulletin.Open`, which every server passes, refuses a store whose newest root none of the repository's keys signed. It then records the first key list,
so that a store which later loses a key list still opens.

**Test** `TestAMirrorRefusesAnotherRepositorysOrigin`, seen to fail without the fix. The find's script passes.

**Cost** One more key in the catalog.

**For the changelog** A server refuses a data folder that holds another repository.
