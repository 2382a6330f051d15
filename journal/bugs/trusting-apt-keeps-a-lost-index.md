# After a recovery, apt without the archive's key keeps a lost index, and exits 0

State: fixed for a suite that has `Release.gpg`; open for one with `InRelease` alone

**Found by** a model that compared the check with what apt sends.

**How it showed.** A machine with `trusted=yes` and no key got 200 for `InRelease`, ignored it for its earlier `Date`, and went on offering a package that gives 404.

**Cause.** [The 409](plain-apt-keeps-a-lost-release.md) goes by `If-Modified-Since`. apt keeps an `InRelease` that it can't verify under the name `Release`, so it sends no time, and its request is that of a machine with no lists.

**Fix.** By a model. Such an apt does send its time when it asks for `Release`. So while a suite's `Release` is from before a recovery, and [serves as well as its `InRelease`](recovery-shuts-new-apt-out-of-a-suite-with-a-binary-release-gpg.md), an apt that names no time gets 404 for `InRelease`.
A new machine goes on with `Release` and `Release.gpg`. One that holds a lost `Release` gets the 409 for it, and under `trusted=yes` apt 2.6 then fetches the recovered lists without it.

**Test.** `TestAptWithoutTheKeyIsToldOfALostRelease`, and the case. `TestKnownAptWithoutTheKeyIsToldOfALostRelease` has the suite with no `Release.gpg`, which a new machine that has the key needs.

**Cost.** After any recovery, new machines make two more requests for each suite until it is signed again.

**A wrong guess** was that the server can't tell the two apart, since their first requests are the same. Refusing both would stop every new machine, and going by address would refuse the new containers of any host that had updated.

**An attempt at the rest.** The two differ only once `InRelease` has been refused, and a new machine then needs a `Release.gpg`. A later model [cut one out of `InRelease`](../experiments/split-inrelease/try.sh). Beside the published `Release`, apt 2.6 gave `BADSIG`, since a clear signature leaves out the last newline.
It took the pair only with that newline removed. So a server would have to give other bytes for `Release` than the version has, even at a pinned URL, which caches keep and `slipway cmp` checks. That would be a wrong answer to every new machine, to spare a few after a recovery.
