# pip with a large wheel is a command behind

State: open; 0.8.0 passes, and was mixed

**Found by** a model that gave the stock tools files of a usual size.

**How it showed.** With `app` and `lib` both changed, and a second between their pages, the next command got the old version of both. The third was fresh.

**Cause.** One round shows a poll only if it had no gap of 0.5 s. "app", a gap, "lib", 3 s, "app" is also a command for `app`, and then one for `lib`, which needs `app`. To move there would mix that.

**What was weighed.** uv's new connection [tells those apart](uv-stays-stale-at-the-redirector.md). pip's doesn't, since [each of its builds](pip-that-builds-source-packages-is-mixed.md) opens one in mid-command.

**Test.** `TestKnownPipWithALargeWheelGetsTheNewestVersionAtOnce` is expected to fail. The guide now names pip among those that can be a command behind.
