# The origin dies ahead of the mirrors, and no index is given

State: fixed

**Found by** a model that read the redirector's choice of version.

**How it showed.** A version that only the origin had was offered after 10 s. The origin then died, and every index gave 503.

**Cause.** There is no going back from a version, and only its manifest had been fetched.

**Fix.** By a model. Such a version is offered only once the indexes that no mirror has are in the redirector's cache, as far as half of that holds them.

**Test.** `TestIndexesOutlastAnOriginThatDiesAheadOfTheMirrors`, seen to fail without the fix.

**Cost.** That version is offered later, by the time that its indexes take. Its new packages still give 503 until the origin is back. A redirector that starts, or hears of the version from a peer, offers it at once and fetches them meanwhile.

**What failed.** On paper: raising the floor only when a visit takes the version passes the case, where no client asks. With any readers at all it changes nothing.
