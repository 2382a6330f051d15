# zypper with a large repository is a command behind

State: open; 0.8.0 is worse

**Found by** a model that followed an earlier tester's lead.

**How it showed.** With two repositories changed, the first refresh kept the old version of both. Later ones were fresh.

**Cause.** One round shows a poll only if it had no gap of 0.5 s, and zypper builds each repository's cache before it asks for the next. With the gap, its requests are also those of "A", and then of a slow "B A".

**An attempt.** A model allowed zypper's round any gap under 3 s. [That](../experiments/visit-rules/fresher-zypper.patch) took its stale slow polls from 315 to 233 of 20,000. But in the two lives with other repositories its mixed commands rose from 7 to 17 of 40,000, so it was dropped.

**Test.** `TestKnownZypperWithALargeRepositoryGetsTheNewestVersionAtOnce` is expected to fail. The guide now names zypper among those that can be a command behind.
