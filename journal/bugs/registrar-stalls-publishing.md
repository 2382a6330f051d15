# A registrar stalled publishing

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed.** A registrar's key that grants mirrors over 500 connections makes every publish wait 12 to 24 s and growing, and its own revocation wait up to 42 s.

**Cause.** A registrar had no share of calls, so all of its commands entered the log ahead of a publish.

**Fix.** Each key has one grant or revocation under way at a time. Beside 3,137 grants the slowest publish then took 0.4 s. Each grant still costs time for every key that there has been.

**Test.** `TestARegistrarHasOneCommandInTheLogAtATime`.

**Cost.** One registrar makes a grant for each round trip of the origin, at most.
