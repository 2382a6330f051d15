# After a recovery, apt without the archive's key keeps a lost index, and exits 0

State: open

**Found by** a model that compared the check with what apt sends.

**How it showed.** A machine with `trusted=yes` and no key got 200 for `InRelease`, ignored it for its earlier `Date`, and went on offering a package that gives 404.

**Cause.** [The 409](plain-apt-keeps-a-lost-release.md) goes by `If-Modified-Since`. apt keeps an `InRelease` that it can't verify under the name `Release`, so it sends no time, and its request is that of a machine with no lists.

**Fix.** None in the server, which can't tell the two apart. Refusing both would stop every new machine until the next `Release`, and going by address would refuse the new containers of any host that had updated. Only a later `Date` moves apt, and that needs the archive's key.
So `recover` now says to sign each suite again whenever versions may have been lost.

**Test.** `TestKnownAptWithoutTheKeyIsToldOfALostRelease`, expected to fail.

**Cost.** None.
