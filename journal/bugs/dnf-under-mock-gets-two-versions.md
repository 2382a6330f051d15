# dnf under mock gets two versions

State: fixed

**Found by** a model that tested 0.8.0, and left no script.

**How it showed.** dnf with mock's User-Agent had two repositories from two versions. This was reproduced with plain requests, and not with mock.

**Cause.** A client that wasn't on the list of package managers lost its visit after 15 s of silence.

**Fix.** By a model. Every client has the two minutes. How it asks is told from the entry point's name, and whoever has asked for one gets its packages as a package manager does.

**Test.** `TestAnUnknownClientHasOneVersionOfEveryFileThroughALongSilence`, seen to fail without the fix. `slipway-lab one-url` has a dnf under another name.

**Cost.** A script's visit lasts 2 minutes, in place of 15 s.
