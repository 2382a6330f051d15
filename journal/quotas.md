# Quotas

**The problem.** The only monthly cap was a rate. 1 TB a month is 3 Mbit/s, at which a 2 MB package took 5.6 s from an idle mirror. A limit of zero meant unlimited, and a night-only mirror built from cron delayed a takedown by 34 s.
A model designed, built and measured this. [The reference](../docs/reference/mirror.md#quotas) has the rules.

## Spreading a month

A weight is only a share, and no server knows how much traffic a share will bring. So it takes feedback.

| Option | |
|---|---|
| Report what is left, over the time left, as a rate | Weights are relative, and the fleet is mostly idle. Most of the quota would go unused. Not built. |
| Full weight until the quota is gone | With demand at 20 times the limit, the mirror serves for a day and a half. Not built. |
| Follow a straight line from the start of the month | A first copy of 400 GB would put a new 1 TB mirror to rest for 12 days. Not built. |
| **A leaky bucket, which drains at what is left over the time left (kept)** | It holds a day's worth. The weight is halved as it passes a half, three quarters, and so on. Fetching lowers the pace, but doesn't fill it. |

In `TestALimitIsSpreadOverTheMonth`, demand swings through each day, and readers follow the weight up to four minutes late. The aim is nine tenths of the limit.

| Demand at full weight, in limits a month | Used by the 15th | Used in all | Time off the list |
|---|---|---|---|
| 0.5 | 0.24 | 0.50 | None |
| 2 | 0.44 | 0.89 | None |
| 20 | 0.45 | 0.90 | None |
| 300 | 0.46 | 0.90 | None |

That is a model. No real fleet has run for a month.

No weight holds back other mirrors, so a throttled one stops relaying. It stays that way for a day, since it would otherwise change the fleet's plans each time that its bucket crossed the half.

At the limit it refuses even readers who have pinned it. The other choice, serving them for ever, makes the limit a wish, since unpinned URLs and `--mirror` bring readers that no list controls. The last tenth is their time to finish, and every pin names other servers.

## Hours

A pause cancels the tasks that fetch content, and its end starts them again. They already resume after a restart, so none of them knows of pauses. Pausing the pool of sources instead would have stopped repairs too, and left transfers open that an erasure waits for.

A store can't say that it has complied while it has loose chunks that may be a withdrawn file's. So that one case lifts the pause until the version is whole.

## Zero

Zero is refused where text is read, by the setting's name, so that one check covers flags, variables and config files. In the structs it still means none.
