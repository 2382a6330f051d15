# An unproven node wins the election, and gives way

State: fixed

**Found by** a model, in a fault run with far nodes (seed 1010042).

**How it showed.** A node on an old store was elected, wasn't proven in 3 s, and stepped down. Publishes waited 8.2 s.

**Cause.** With every voter up, an unproven node could win as well as any.

**Fix.** While it hears a proven majority, it neither stands nor goes on from a pre-vote. That ends after 4.5 s, since those nodes may not reach each other.

**Test.** `TestAnUnprovenNodeLetsAProvenMajorityElectOneOfTheirOwn`. The seed was not run again.

**Cost.** If only the unproven node can be elected, that takes 4.5 s longer.
