# 111. Publishes were unfinished on 1 Mbit/s when a run ended

State: only slow; no promise is broken

**Found by** a model's run on 248 machines: 12 of 48 pairs of a publish and a mirror were unfinished.

**Cause** The lab ends a run once the fast mirrors have the last publish, unless it is given `--await-slow`, and counts what is then unserved. That run had four publishes and
twelve such mirrors. The fast ones needed 1 to 2.5 s and the slow ones about 12, so each slow mirror would lack the last publish: twelve pairs. The run's flags and records are gone, so
this is inferred from the counts and the lab's code.

The 10 s of the promise hold on unshaped links only. On a slow link the promise is that a mirror finishes. `slipway-lab slow lone`, run again on seed 1, has 10 MB cross
1 Mbit/s in 88 and 89 s, for a floor of 80, with at most 1.04 times the bytes.

**Fix** None. The median of 11.9 s still misses its target of 8.

**Test** `slipway-lab slow lone`, and `TestALinkThatHasSlowedIsNotFilledTwice`.
