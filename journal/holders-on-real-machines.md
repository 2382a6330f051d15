# Holders on real machines

## The question

On one machine 600 mirrors are short of CPU, and 100 on the Internet fleet are too: the lab delivers a fifth of their packets late. The simulator has no CPU, disk or real TCP.
So neither can say whether [holders](holders.md) beat the mesh, which is already deleted, once each mirror has cores of its own. Nor has release day ever had more than eight mirrors.

1. What is the routine p99 with 600 mirrors on lossy paths, against 0.5.0 on the same machines? Where does the rest of the time go?
2. Does release day hold there: 400 builders, ten times the clients, and the leader and a tenth of the relays killed?

The smallest cluster that has the headline's 600 mirrors is 256 machines. [The scripts](experiments/real-machines) were first rehearsed on 24.
