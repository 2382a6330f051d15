# Where the time goes

## The questions

One machine runs out of cores at about 48 mirrors of the Internet fleet, and the push has met only 238 real ones. These need the headline's 600, which take 256 machines.

1. In which phase, and on what, does a publish spend its time at full size? Why are the last mirrors last?
2. Does 0.8.0 meet its targets there: quiet, with relays and the leader frozen, and with the origin in three regions?
3. Does release day hold with stock clients and three redirectors, when servers freeze and when they are killed?

[The scripts](experiments/full-size) are rehearsed on 26 machines first.

4. Do 2,000 mirrors keep a small change under 2.5 s, each origin node under 3,000 sockets, and a cold start to five copies? On 32 cores they run out of CPU, so this takes 25 machines of eight.
