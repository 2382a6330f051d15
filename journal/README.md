# The journal

Why each design was chosen: the problem, the options with their numbers, and the wrong guesses. A page's figures are from the code of
its time; [the manual](../README.md#documentation) describes today's. [`experiments/`](experiments) has the designs that lost, and [`bugs/`](bugs/README.md) a page for each bug.

| Area | Page | Question |
|---|---|---|
| Testing | [testers-0.9](testers-0.9.md) | What did new testers find in 0.8.0, and in the fixes? |
| Formats | [manifest-shape](manifest-shape.md) | A tree for each directory, or one keyed by path? |
| | [chunk-size](chunk-size.md) | How finely should an index be cut, and an archive? |
| | [keys-and-notes](keys-and-notes.md) | How are signed notes encoded, and keys bounded? |
| Store | [store-layout](store-layout.md) | What holds 30 million objects in little memory: an index of its own, or Pebble? |
| | [collector](collector.md) | Reference counts, or mark and sweep? |
| | [full-disks](full-disks.md) | How is an expiry recorded when there is no room to write it? |
| | [recounts](recounts.md) | What may a seal be trusted for after a takedown or a lost pack? |
| | [lost-packs](lost-packs.md) | Must a mirror recount when it has lost one pack? |
| | [shared-walks](shared-walks.md) | Why did a replaced node run out of memory? |
| | [refs](refs.md) | What must a store keep, how does clean-up pass damage, and what does "complied" mean? |
| | [disk-layout](disk-layout.md) | How are a file's chunks kept together, and the index in memory? |
| | [update-reads](update-reads.md) | How do an update's reads follow only what changed? |
| | [huge-stores](huge-stores.md) | What grows with the packs, objects and versions? |
| | [upkeep-at-size](upkeep-at-size.md) | How do the scrub, a lost index and a recount keep up with 25 TB? |
| Origin | [consensus-library](consensus-library.md) | Which Raft library? |
| | [recovery-watch](recovery-watch.md) | How does `recover` notice a majority that still works? |
| | [declared-intent](declared-intent.md) | When does a missing file mean a deletion? |
| | [resulting-tree](resulting-tree.md) | Which indexes can a change break, and how fast is that found? |
| | [index-check](index-check.md) | How does that check get one verdict, in bounded memory and time? |
| | [record-with-the-version](record-with-the-version.md) | Where do a version's paths and old ids live? |
| | [warrants](warrants.md) | How does a true takedown outlast its key? |
| | [disclosure-tables](disclosure-tables.md) | Which calls and commands can give a file's bytes? |
| | [restart-rule](restart-rule.md) | When may a node that could be on an old disk count again? |
| | [slow-syncs](slow-syncs.md) | Why was a restarted origin silent for 45 s? |
| | [restart-proofs](restart-proofs.md) | What proves its store, and how does publishing resume with a member missing? |
| | [old-evidence](old-evidence.md) | What must end a proof, why did witnesses go, and what can't be told from a restart? |
| | [old-disks](old-disks.md) | Whose word lets an old or empty disk count? |
| | [stuck-nodes](stuck-nodes.md) | How does a node that is behind, full or hung obey orders, make room and give way? |
| | [retained-versions](retained-versions.md) | What makes a restart, a rejoin and memory grow with the versions kept? |
| | [recovery](recovery.md) | What does a recovery keep, and what stops the nodes that it left behind? |
| | [returns](returns.md) | How does all that a recovery missed come back, and when may a server let go of it? |
| | [recovery-plan](recovery-plan.md) | How is a recovery decided with no I/O, and what must it still ask? |
| | [checkpoint](checkpoint.md) | How does all of the origin's state reach mirrors, in under 2 kB a publish? |
| | [backup](backup.md) | How is a running origin backed up in files that never change? |
| | [origin-judges](origin-judges.md) | Who judges a publish, and against which head? |
| | [control-port](control-port.md) | Who gets the TLS port's connections, and how does a publisher get round a cut? |
| | [crowds-at-the-port](crowds-at-the-port.md) | How do 5,000 mirrors and a farm keep their connections? |
| | [publish-path](publish-path.md) | How does a publish reach a majority without holding up others? |
| | [origin-intake](origin-intake.md) | How is a publish acknowledged as soon as it has been sent, and why did the lead move? |
| | [replication](replication.md) | Does a follower need three ways to get a publish, and how is a node divided? |
| | [acknowledging](acknowledging.md) | Where do the milliseconds before an acknowledgement go? |
| | [group-commit](group-commit.md) | How does an origin in three regions keep up with hundreds of builders? |
| | [far-uploads](far-uploads.md) | Why is an upload to a far leader slow, and what would more connections gain? |
| | [failover](failover.md) | Why did losing a far leader take 8 s, and why does a silent node cost 2? |
| | [quick-failover](quick-failover.md) | What does losing a leader in mid-upload cost? |
| | [far-publish](far-publish.md) | Should a publisher send to every node at once? |
| | [far-failover](far-failover.md) | Where does a far failover spend its time, on real machines? |
| | [lanes-at-every-node](lanes-at-every-node.md) | Should holders wait for their own region's node? |
| | [shared-stamps](shared-stamps.md) | How does a burst keep files' dates from running ahead? |
| | [stages](stages.md) | How does a release spread ahead of its version? |
| | [many-revisions](many-revisions.md) | How does a stage take 100,000 jobs? |
| | [landing-ahead](landing-ahead.md) | How does a release of 250 GB land in a second? |
| | [slow-publish](slow-publish.md) | How does a stage keep a publish's rules while the head moves? |
| | [accepted-versions](accepted-versions.md) | How does a landing know what its authors had seen? |
| | [reruns](reruns.md) | How is a takedown or a job known again? |
| | [embargo](embargo.md) | How is a stage kept from the public, even by hash? |
| | [copy-and-move](copy-and-move.md) | How are packages promoted with no content sent? |
| | [tags](tags.md) | How is a version kept for years under one name? |
| | [limited-keys](limited-keys.md) | Who may do what, and how does a key end for good? |
| | [job-keys](job-keys.md) | How does an expired key leave? |
| | [pipelines](pipelines.md) | What does a release pipeline need around a publish? |
| | [steady-lead](steady-lead.md) | How does the lead stay put under a crowd of readers? |
| | [starved-leader](starved-leader.md) | When should a starved leader give way? |
| | [publishers-share](publishers-share.md) | What stops one publisher from filling the origin's disks? |
| | [origin-tests](origin-tests.md) | How are real elections tested on a machine of any speed? |
| | [working-copy](working-copy.md) | How does a publisher remember 2 million entries, and find what changed? |
| | [records](records.md) | What is a record of, and when does a command refuse to guess? |
| | [copy-tokens](copy-tokens.md) | How does a working copy know that it has not been refilled? |
| | [publisher-speed](publisher-speed.md) | What was serial or wasteful in a small publish, a scan and an import? |
| | [scans](scans.md) | What do the guards cost a scan? |
| | [key-search](key-search.md) | How far should a publish search for Slipway's own keys? |
| | [publish-against-0.8](publish-against-0.8.md) | Did 0.9.0's fixes slow the origin? |
| | [whole-sets](whole-sets.md) | How does a publish that sends part of a tree avoid signing a broken one? |
| | [source-trees](source-trees.md) | What do real trees and archives need: exclusions, times, secrets and the guard on deletions? |
| | [renames](renames.md) | How can a renamed directory cost no bytes for its files, and still get new times? |
| Fleet | [baseline](baseline.md) | How slow is it with no relays, and how fast are the peers? |
| | [fleet-tree](fleet-tree.md) | How are mirrors arranged to feed each other? |
| | [link-rates](link-rates.md) | How does the plan learn links and distances, and follow a change? |
| | [fleet-rival](fleet-rival.md) | One tree, or stripes over every uplink? |
| | [register](register.md) | What should the origin believe about a mirror, and how does it choose seeds? |
| | [mirror-list-order](mirror-list-order.md) | How are mirror lists ordered when the leader's clock is wrong? |
| | [transfer](transfer.md) | How does a copy fill a long link in bounded memory? |
| | [pacing](pacing.md) | Why was a long, fast link not full, and how fast should a mirror ask? |
| | [deltas](deltas.md) | How does a small change move fewer bytes than rsync? |
| | [content-patches](content-patches.md) | How do three stanzas of a gzip index cost kilobytes, and who waits for the patch? |
| | [patch-windows](patch-windows.md) | How are ten indexes, and gzip files of any size, patched in time? |
| | [zstd-patches](zstd-patches.md) | How do patches see through zstd? |
| | [xz-patches](xz-patches.md) | How do slow mirrors get patches for xz, at no cost to fast ones? |
| | [long-transfers](long-transfers.md) | How does a gigabyte flow down the tree and keep off the origin? |
| | [mesh](mesh.md) | What replaces the tree on long, lossy paths, and what did each change gain? |
| | [holders](holders.md) | What replaces the mesh, and what did each change gain? |
| | [hedges](hedges.md) | How is a wrong plan mended without harming a right one? |
| | [more-holders](more-holders.md) | How many holders should divide a change? |
| | [uplinks](uplinks.md) | What paces a long transfer, and how can weak relays help? |
| | [fix-during-stage](fix-during-stage.md) | Why was a fix slow while a stage spread? |
| | [lean-relays](lean-relays.md) | Where do a relay's CPU and a cold start's copies go? |
| | [unhurried-reads](unhurried-reads.md) | How can a long transfer cost a mirror less CPU? |
| | [fixed-costs](fixed-costs.md) | What does one more mirror cost the origin, in sockets and cold copies? |
| | [who-feeds-whom](who-feeds-whom.md) | Cells, or holders and feeders? |
| | [relay-ratings](relay-ratings.md) | How is a relay's strength learnt and remembered? |
| | [one-machine-fleet](one-machine-fleet.md) | Why are 600 mirrors on one machine slower with the mesh, and why is that kept? |
| | [ration](ration.md) | How do the origin's copies stay bounded when every mirror is starved? |
| | [scheduler-rules](scheduler-rules.md) | What is each rule of the scheduler worth, and which test would miss it? |
| | [fix-among-builders](fix-among-builders.md) | How does a fix go past hundreds of builders at the origin? |
| | [overload](overload.md) | Why was a fleet that is short of CPU slower than before? |
| | [cold-fleet](cold-fleet.md) | How does a fleet's first copy keep from waiting behind its weak relays? |
| | [relay-cpu](relay-cpu.md) | Where does a mirror's CPU time go? |
| | [coded-push](coded-push.md) | Does pushing a change with parity beat pulling it? |
| | [pushed-mirror-cost](pushed-mirror-cost.md) | What does a pushed mirror's CPU go to? |
| | [mirror-cpu](mirror-cpu.md) | How much of that could be cut, and why did the collector take the rest? |
| | [giving-up-a-push](giving-up-a-push.md) | When is asking quicker than a push that is slow? |
| | [where-the-time-goes](where-the-time-goes.md) | In which phase, and on what, do 600 real mirrors spend a publish? Why are the last ones last? |
| | [skip-ahead](skip-ahead.md) | Which version should a slow mirror aim for? |
| | [bursts](bursts.md) | Why did a burst of versions stall the fleet, and how do neighbours agree on a target? |
| | [overload-at-full-size](overload-at-full-size.md) | Where does the time go in a storm of publishes and in a cold start, before and after 0.9.0's changes? |
| | [steps](steps.md) | How does the push keep up with 100 publishes a second, or with 10 MB in each? |
| | [rebooted-mirrors](rebooted-mirrors.md) | What may a mirror offer after a reboot? |
| | [witnesses-in-a-burst](witnesses-in-a-burst.md) | How are witnesses told with few requests, and no wait? |
| | [five-years](five-years.md) | What breaks after five years of history, and at ten times that? |
| Reading | [http-reader](http-reader.md) | What does it cost to verify every byte served? |
| | [http-misses](http-misses.md) | What does a cache miss cost, and which requests had nobody timed? |
| | [whole-sessions](whole-sessions.md) | Do a second HTTP server and an allocator pay in whole sessions, and where is the roofline? |
| | [fair-shares](fair-shares.md) | How does a server stay open to all, in bounded memory and files? |
| | [readers-last](readers-last.md) | How do readers give way on a full link, with no setting? |
| | [big-mirrors](big-mirrors.md) | How does a mirror hold 20,000 downloads, and why not with sendfile? |
| | [send-cost](send-cost.md) | How do 19,000 downloads share two cores, and why is nothing sent without a copy? |
| | [cold-start](cold-start.md) | Why did a cold fleet copy small files at a third of its links' rate? |
| | [first-copy](first-copy.md) | Why is a first copy slower than 17 rsyncs? |
| | [pages](pages.md) | What do listings and error pages show, and to whom? |
| | [unpinned](unpinned.md) | How do unchanged machines and caches live with versions? |
| | [http-rules](http-rules.md) | Does the reader keep to the text of the HTTP RFCs? |
| | [client-sessions](client-sessions.md) | When is an offered version good enough? |
| | [client-choice](client-choice.md) | How does a client find near mirrors, without piling onto a few? |
| | [new-clients-and-slow-mirrors](new-clients-and-slow-mirrors.md) | What does a new client read while the mirrors are behind? |
| | [verified-indexes](verified-indexes.md) | How does a package manager get an index that no mirror can forge? |
| | [stock-recipes](stock-recipes.md) | How are rsync, dnf and pacman kept from wrong results, and readers from stopping? |
| | [client-lookups](client-lookups.md) | How do 25 files arrive in three round trips, verified? |
| | [client-cache](client-cache.md) | How does a returning client fetch only the index's edits? |
| | [client-walks](client-walks.md) | How is a distant tree walked in few round trips? |
| | [client-mount](client-mount.md) | How can rsync read whole versions without a second copy? |
| | [mount-only-answers](mount-only-answers.md) | Why does the mount no longer push pages into the kernel? |
| | [symlink-times](symlink-times.md) | What time does the mount give a file behind a symlink? |
| | [read-timeout](read-timeout.md) | When does a read give up? |
| | [takedowns](takedowns.md) | How is a file erased from signed, whole versions, and where does a record live that never stops growing? |
| | [export](export.md) | How are plain trees kept whole with no root, FUSE or store? |
| | [cache](cache.md) | What should a small disk keep? |
| | [listed-caches](listed-caches.md) | How can a small cache carry a mirror's share of the readers? |
| | [quotas](quotas.md) | How does a monthly limit last the month? |
| | [fleet-records](fleet-records.md) | Where does the origin keep what it knows of each volunteer? |
| | [redirector](redirector.md) | How does a download link last, and never splice? |
| | [immutable](immutable.md) | Which paths may be resumed blindly? |
| | [visits](visits.md) | When does a visit move to a newer version? |
| | [visits-by-rounds](visits-by-rounds.md) | Where did a visit end, in 0.8.0? |
| | [host](host.md) | Who owns the ports and certificates, and how does ACME work under a shared name? |
| | [redirector-speed](redirector-speed.md) | What does a redirect cost, and what do 100 packages at 80 ms? |
| | [redirector-history](redirector-history.md) | How does a redirector find a deleted package, and when does it commit to a version? |
| | [redirector-liveness](redirector-liveness.md) | How does a redirector know which mirrors are alive? |
| | [redirector-peers](redirector-peers.md) | How do three redirectors agree? |
| | [cdn](cdn.md) | How is an unchanged package a hit in every version? |
| Fixes of 0.7.0 | [bulky-publishes](bulky-publishes.md) | Bulky publishes queue |
| | [changed-tests-0.7](changed-tests-0.7.md) | Are the changed tests as strict as before? |
| | [doubted-checkpoints](doubted-checkpoints.md) | What a recovery does with a checkpoint that it doubts |
| | [embargo-at-origin](embargo-at-origin.md) | The origin keeps the embargo |
| | [full-mirrors](full-mirrors.md) | What does a full mirror give up? |
| | [left-behind-lease](left-behind-lease.md) | A lease against nodes that were left behind |
| | [named-files](named-files.md) | Keeping an index and its packages together |
| | [request-digests](request-digests.md) | How does the origin know that a job has landed? |
| | [restored-orders](restored-orders.md) | Giving a lifted file back to its old entries |
| Evidence | [speed](speed.md) | Why does one origin with one mirror meet or miss each target? |
| | [release-0.8-speed](release-0.8-speed.md) | What is faster or slower in 0.8.0 than in 0.7.0 and the first version? |
| | [earlier-figures](earlier-figures.md) | What did earlier releases measure? |
| | [measuring-lag](measuring-lag.md) | How is lag measured without flattering the product? |
| | [real-machines](real-machines.md) | What shows only on a real fleet? |
| | [holders-on-real-machines](holders-on-real-machines.md) | Do holders beat the mesh with 600 real mirrors, and does release day hold there? |
| | [release-day](release-day.md) | What shows only when a release, fixes, clients and faults come together? |
| | [crossing-stages-and-patches](crossing-stages-and-patches.md) | Do prepared landings, patches, summaries and jobs' keys outlast faults? |
| | [load-backlog](load-backlog.md) | Why did the lab's clients queue until memory ran out? |
| | [real-input](real-input.md) | Does the main job work on real packages? |
| | [internet-lab](internet-lab.md) | How is lag measured over long, lossy paths, and how strong is the swarm? |
| | [drills](drills.md) | Why did the fault runner miss lost stores and bad recoveries? |
| | [fault-runner](fault-runner.md) | What broke under faults, and does the judge notice? |
| | [steady-tests](steady-tests.md) | How are tests kept from failing on a busy machine? |
| | [reading](reading.md) | What did fresh readings of the code find, and what stopped a newcomer? |
| | [reading-servers](reading-servers.md) | Does a mirror keep to its memory and its download limit, and is the faster store sound? |
| | [newcomer](newcomer.md) | Where does the manual lead a new reader astray? |
| | [crossing-push-and-uploads](crossing-push-and-uploads.md) | Do the push, far uploads, full stages and the scrub outlast faults? |
| | [crossing-volunteer-features](crossing-volunteer-features.md) | Do caches, quotas, HTTPS and peers survive faults, used from the manual? |
| | [manual-by-depth](manual-by-depth.md) | How does the manual stay short for a newcomer, and lose no rule? |
| | [promises](promises.md) | What is promised, how is each promise checked, and what did that find? |
| | [changed-tests-0.8](changed-tests-0.8.md) | Are 0.8.0's changed tests as strict as before? |
| | [changed-tests-0.9](changed-tests-0.9.md) | Are the last of 0.9.0's changed tests as strict as before? |
| | [contradictions](contradictions.md) | Where did 0.8.0's manual contradict itself, and which side was right? |
| | [audit](audit.md) | Are the tests that were changed still as strict, and the outside assumptions right? |
| | [weakened-tests](weakened-tests.md) | What became of the tests that the audit found looser? |
| | [less-code](less-code.md) | What was removed, split and renamed? |
