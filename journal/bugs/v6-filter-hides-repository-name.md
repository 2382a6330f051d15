# The secret filter hides the repository's name

State: fixed

**Found by** a model that tested [the filter](v5-20-key-in-variable-is-printed.md) before its release.

**How it showed** With a repository named `harborline-packages`, an error said `stat /srv/[hidden]/tree`. Keys' names and any twelve zeros were hidden too.
So was a path that a commit message in the environment named between a URL and an `@`.

**Cause** A signing key is written `NAME+HASH+BYTES`, which the filter took for one random word, and `repo.toml` has two public ones and a hash of zeros.
The pattern for a password with spaces ran from any `://` to the line's last `@`.

**Fix** The name before a key, and that hash, are dropped before words are judged. That pattern applies only to a URL that starts a value.

**Test** `TestTheNameInAKeyIsShown` and `TestOrdinaryInputIsShown`, which were seen to fail.

**Cost** In a URL in the middle of a sentence, a password with a space wasn't hidden. In 0.7.0 it is, if it has no slash and a letter follows any leading digits: `TestAPasswordWithASpaceIsHiddenInASentence` was seen to fail.
