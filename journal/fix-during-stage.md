# A fix while a stage spreads

## The question for real machines

On [release day](holders-on-real-machines.md#the-second-answer-with-600-again) a routine fix had a p99 of 6.4 s while the stage spread, and under 3 s otherwise. The simulator doesn't show that, and one machine
can't carry a full group of holders at the stage's pace. Where do the seconds go: in the origin's queue, the relays' uplinks, their CPU, or new connections? And what holds the stage to 8 MB/s?

The smallest cluster that has shown both is 103 machines, with all of `asia` and a quarter of the rest.

The first run's traces showed four causes, and none shows in the simulator. So the same 103 machines run again: do the changes help, and is a larger group of holders better where a relay sends only 45 MB/s?

A third run asks whether 24 holders beat 16 once the other mirrors have feeders, whether a relay should send to other relays first, and what more holders cost when some freeze.
