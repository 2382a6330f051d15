// Package replica makes every decision for one node of the replicated log. It has
// no socket, disk, clock or goroutine: messages and ticks go in, and work for a
// [Host] comes out, so a test can order every event.
//
// # The restart rule
//
// Raft relies on each node remembering its vote and the entries that it has
// acknowledged. A node that is started on a backup or a new disk has forgotten
// them, and usually can't tell. If it votes as before, it and one follower that
// lags can elect a leader that lacks committed entries.
//
// So each start of a node, a boot, draws a random id and is in one of two states:
//
//   - Unproven, where it begins. It votes, stores entries and can even lead, but
//     it counts only towards a quorum of every voter. It answers no reader.
//   - Proven, for the rest of the boot, once its log is known to be current and
//     its store is whole (proof.go). It counts as any Raft node does.
//
// A quorum is a majority of the voters counting only the proven, or else every
// voter. The invariant is that any two quorums share a node that remembers what
// it promised to the earlier one. Two proven majorities do, as in Raft. A quorum
// of every voter does too, provided that at most a minority is rolled back and
// not yet proven again: one of any majority's nodes is then intact. That second
// kind of quorum is what lets a cluster start after all of its machines rebooted.
// It says nothing if there is one voter, or every disk is empty. Such a cluster
// waits for an outsider's word (vouch.go).
//
// # How the rule is kept
//
// The package wraps an unmodified [raft.RawNode], and chooses which messages it
// sees and when:
//
//   - A message is taken only from the sender's newest known boot, and only if it
//     names this one (peers.go). So a forgotten promise can't arrive late.
//   - Votes and acknowledgements reach raft only as far as they make a quorum
//     (quorum.go, election.go, leader.go).
//   - Entries and snapshots reach raft only once their objects are here (fetch.go).
//   - Nothing is promised to a peer before it is on disk and, if this node is
//     proven, in the mark (save.go, mark.go).
//
// Every entry point changes the state and then calls advance, which starts
// whatever work has become possible.
package replica
