# With the origin down, a package that was deleted in a burst is refused

State: fixed

**Found by** a model that read the redirector beside the new [steps](../steps.md). 0.8.0 has it too, where its mirrors skip.

**How it showed.** A package that was replaced more than four versions into a step got 503 for the whole outage, though the mirrors had it. The others waited up to 4 s.

**Cause.** The search goes back a version at a time. It waited a second for each that only the origin has, and has five.

**Fix.** By a model. While no origin node answers, it first asks up to three mirrors which version they hold, and goes straight there. If that finds nothing, it searches as before.

**Test.** `TestWithTheOriginDownAPackageIsFoundBehindALongBurst`, seen to fail without the fix, and the case.

**Cost.** Two more round trips to a mirror for each step that it crosses, in an outage.
