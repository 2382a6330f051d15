# Keys that can be handed out

A model made these for 0.6.0. [The manual](../docs/keys.md) has the result. Before, adding a volunteer or reading the record needed the key whose theft means a new repository, and no key ended.

## One table
Each call used to name a role, and the admin passed for any. That can't say "the admin or an auditor". Calls now name a permission, and `control/permission.go` says who has it.
Add-only is a row there, but a flag in the grant and not a role in the certificate: a publisher on 0.5.0 refuses a certificate whose role it doesn't know.

## What ends a key
| Option | Verdict |
|---|---|
| The certificate's dates | Not built. Every node would judge by its own clock, an open connection would outlive them, and a clock set back revives the key. |
| Comparing the leader's clock with an end in the grant | Not built. It revives keys in the same way, after a change of leader too. |
| Counted running time alone, as for retention | Not built. Downtime lengthens it, which is right for a version and wrong for a key, and ticks are a minute apart. |
| **An event in the log, at the earlier of the clock and the count** | Chosen. A wrong clock can end a key early, or by two ticks late, but can't undo the event. |

A leader that sees a key is due doesn't refuse it: it first commits an empty command, whose date ends the key. Otherwise a caller could be told "expired" and be let in by the next leader.
Every command's date does the same before the command is applied, so a publish that was admitted in time and commits late doesn't land.

The first plan was to mark an expired key as revoked. That would have blocked the main use: a builder with a key for an hour stages a package, and the indexer lands it the next day.
So expiry is a state of its own, which a revocation can still replace.

## Recovery
An expiry that no source heard of can only be told from clocks. Ending every key with a TTL at each recovery would be safe, but would orphan volunteers with a key for a year.
So such keys are suspended, mirrors' too, and come back only if the recovering machine's clock, the newest stamp, the origin's clock and the admin's all agree that there is time left.
If all four are wrong, and still later than the grant, the key gets at most its TTL again, on the admin's word.

`grant resume` sent the whole grant back. An admin on 0.5.0 would have dropped the fields that it doesn't know, and so made a full key. The origin now keeps the suspended grant's limits, whatever is sent.
In the other direction, a 0.5.0 leader would ignore the fields, so limited grants use a call that it lacks, and a 0.6.0 leader waits for the cluster version. That was tried by hand at each step of a rolling upgrade.

## Who signs a volunteer's certificate
| Option | Verdict |
|---|---|
| Origin nodes | Not built. Every node's config would need a new certificate that may issue others. |
| The admin, ahead of time, as a stock of blank keys | Not built. A name is in the certificate. |
| **The registrar, as an intermediate authority** | Chosen. A chain of two counts only as a registrar's over a mirror's. A mirror on 0.5.0 can't use such a key. |

Reading the code as a thief of that key found three ways out, each now refused and tested:

- Revocations and ids go by name. A mirror granted under a former publisher's name, and then revoked, would have blocked that publisher's staged changes.
- A grant's key may be written as its hash. A mirror with a publisher's hash would have overwritten that publisher's record in the checkpoint.
- A mirror granted with the admin's public key, and revoked, made the admin's staged changes count as revoked.

## Add-only
"The path held nothing" isn't enough in a stage, which is judged on a preview. Where another builder has staged a deletion the preview has nothing, and an addition there would land as a change. The rule looks at the head as well.
An ignore file is an addition, but decides what other publishers send, so it is refused. A builder can't replace its own staged file: that would need an owner for each path, and a new version number does as well.
