# 84. `member remove` counts a stuck follower, and publishing stops

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** One follower's disk was full, the other was removed, and nothing could commit again.

**Cause** The check for a quorum counted any voter that was proven.

**Fix** It counts only those that can store entries and have reached the commit index within 1.5 s. Too few that can store is a refusal. Too few that keep up is tried again until the timeout.

**Test** `TestARemovalDoesNotCountAFollowerThatIsStuck` fails on 0.4.0. The case remove-counts-stuck-follower passes.

**Cost** A removal waits for a slow follower that the quorum would need.

**For the changelog** `member remove` is refused while the members that would remain could not commit.
