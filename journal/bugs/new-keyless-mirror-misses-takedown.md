# A keyless mirror misses a takedown while its relays are cut off

State: fixed

**Found by** a model's independent test. 0.4.0 has it too.

**How it showed** The relays lost their route to the origin, and a file was taken down. Keyless mirrors that could reach the origin still gave it 120 s later, and reported no problem.

**Cause** Orders reached such a mirror only through relays. A relay that is cut off answers like one with no news, and only a check-in told a mirror the origin's serial.

**Fix** A mirror with no key, or whose check-ins fail, asks an origin node for its head every 10 s. It takes them in random order, since one may be cut off too.

**Test** `TestAKeylessMirrorHearsOfAnOrderThatItsRelayMisses`, seen to fail without the fix. The tester's script passes, after 9 s.

**Cost** Each such mirror sends the origin a small request every 10 s, as one with a key does.

**For the changelog** A mirror without a key learns of takedowns from the origin when its relays are cut off.
