# A lone dnf is mixed beside a missing repository

State: fixed

**Found by** a model that tested 0.8.0, and left no script.

**How it showed.** With `skip_if_unavailable` and one repository that gives 404, a lone dnf had the others from two versions.

**Cause.** dnf asks four times for a missing `repomd.xml`. The repeats passed for other machines' updates, and put the rounds out of step.

**Fix.** By a model. Under [the new rules](../visits.md) a file that is missing in both versions hasn't changed, so asking for it again moves nothing, and repeats in a row count once.

**Test.** `TestDnfBesideAMissingRepositoryHasOneVersion`, seen to fail without the fix. `slipway-lab one-url` has such a client.

**Cost.** None of its own.

**What failed.** The test's first form, with 20 s between commands, passed on 0.8.0. It takes commands that follow closely for a minute.
