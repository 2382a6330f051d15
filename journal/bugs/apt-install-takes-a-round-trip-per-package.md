# apt took a round trip for each package

State: fixed

**Found by** a model that tested clients and connectors. No release had it.

**How it showed.** 200 small packages took 32 s from a mirror 150 ms away, against 4 s on 0.6.0.

**Cause.** [An earlier fix](failed-apt-update-moves-the-pin.md) looks each package up to choose its pin, and apt gave the method one request at a time.

**Fix.** By a model. The method lets apt send requests ahead, and looks up all that are waiting in one exchange. Skipping the lookup when there is one pin would have helped only until the second update.

**Test.** `TestAptsWaitingPackagesAreLookedUpTogether`, seen to fail without the shared lookup.

**Cost.** The same download takes 6 s.
