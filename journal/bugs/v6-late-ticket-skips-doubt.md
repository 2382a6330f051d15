# A new leader that is late with its ticket is believed without its doubt

State: fixed

**Found by** a model that read how a publish follows a change of leader, and then delayed that one call in a test.

**How it showed** A publisher had its ticket when `recover` ran on the leader. The two nodes that were left behind elected another, which acknowledged the publish. The publisher could reach the recovered node, but never asked it, so the publish was lost.

**Cause** A publisher learns whom a new leader misses from a second ticket, for which it waits 2 s. If none came, it sent the request anyway and believed the reply.

**Fix** It then asks again before it believes an acknowledgement. If the origin has gone by then, the outcome is unknown, and the next run settles it.

**Test** `TestANewLeaderThatIsLateWithItsDoubtIsNotBelievedWithoutIt`, seen to fail without the fix.
