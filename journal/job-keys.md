# Jobs' keys: how does an expired key leave?

**The problem.** In 0.7.0 every key that was ever granted stayed in the state and in the checkpoint, and each grant or expiry hashed, sorted and set them all.
A grant took 27 ms of CPU after 6,000 keys, against 4 ms when new. At about 190,000 the checkpoint was full, and no key could be granted again. A pipeline also needed `admin.key` to make a key for a job.

A checkpoint can't delete a record: mirrors ask for "what changed since number N", and released ones must go on doing so.

| Option | Why not |
|---|---|
| Let checkpoints delete records | Every released mirror would compute another digest, and stop following. |
| Overwrite an expired key's record with an empty one | The record's key stays. At about 40 bytes each the checkpoint still fills, after 400,000 keys. Used only for keys that 0.7.0 wrote. |
| Keep all keys with `--ttl` out of the checkpoint | A recovery from mirrors would lose a mirror's one-year key, and `grant resume` would have nothing to resume. |
| Numbered slots that are used again | Bounded, but the state needs a map from key to slot and a free list. |
| Put a job's limits and end in its certificate, with no log entry | Only a clock could end it, so a clock that is set back would revive it. The permanent record wouldn't say who was granted what. |
| **Keys with `--ttl` share 4,096 records, chosen by hash** | Chosen. Taking a key out rewrites its group, and needs no other state. Released mirrors pass the new section on. |

Only the last was built.

**What is remembered.** A key stays while a stage has its changes or its jobs', since `revoke` must still block those. The latest 1,000 to 1,100 stay too, without their prefixes.
The first plan forgot a key at once. Its holder would then be told "no grant" a second after the end, and a delayed copy of the grant would give it a second life. A count bounds that memory where a period wouldn't, and needs no clock.

**Jobs' keys.** The job's certificate is signed by its maker's, and the origin reads the maker's key from the TLS chain. That key is saved with each staged revision, so revoking the maker blocks them even after a recovery that knows nothing else of the job.
Publishers' certificates have no CA flag, so the signature is checked directly and the role decides who may issue: keys that 0.7.0 granted can make jobs' keys.
A job's key enters the checkpoint only when it is revoked. So a recovery ends them all, and a job has to be started again. Jobs use their maker's share of connections and calls, or one publisher could take any number of shares.

| `grant-after-many-job-keys`, 6,000 keys | 0.7.0 (from the stress study) | Now, on a busy machine |
|---|---|---|
| CPU for a grant: new, aged | 4 ms, 27 ms | 5.8 ms, 6.4 ms |
| Checkpoint when aged | about 500 kB | 187 kB, of which about 85 kB name earlier checkpoints |

**What remains.** A grant still scans the remembered keys for its name. A copy of a grant that arrives after its key and 1,000 others have expired would grant it again.
A revocation's warrant stays for good, at 130 bytes. Keys with `--ttl` get none once the checkpoint has 12 MiB, so that revoking every job's key can't end all grants.
