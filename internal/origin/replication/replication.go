// Package replication copies a publish's objects from the origin's leader to its
// followers. A log entry holds only the hash of a tree, so the objects travel
// beside the log. A follower gets them at up to three moments:
//
//  1. During the upload, in batches ([Forwarder.Forward]). This overlaps the copy
//     with the upload, which is most of the time that a large publish takes.
//  2. When the leader has built the new tree, before it proposes it
//     ([Forwarder.SendTree]). The log is in order, so an entry whose objects were
//     still on their way would hold up every entry behind it.
//  3. When the entry arrives ([Fetcher.Tree]). The follower doesn't store or
//     acknowledge the entry until it holds the whole tree.
//
// Safety rests on the third alone. The first may fail or be skipped at any point. If the
// second fails on too many followers, nothing is proposed: the entry would block the log,
// and with it the expiry that could make room. journal/replication.md has what each gains.
//
// A small publish skips both prefetches. Its objects are pushed beside its entry ([Pusher]), as
// are the nodes that any publish remakes on a later head. So it commits in one round trip.
//
// Both prefetches use chain replication: the leader sends each follower a
// [Request] to fetch from the follower before it, so the leader's link carries
// only one copy. The nearest comes first. Far ones are instead all pushed an upload's first
// batches, over lanes ([BulkCall]), though a stage's only while few wait. Those go round a
// follower that has stalled (progress.go).
package replication

import (
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// PrefetchCall has a follower fetch what the leader is about to propose. [Follower.Prefetch] answers it.
const PrefetchCall control.Call[Request, control.None] = "/v1/peer/fetch"

// chainWait is how long a follower waits for the one before it to get an object.
const chainWait = 200 * time.Millisecond

// A Request asks a follower to fetch a batch of an upload's objects, or a whole tree.
type Request struct {
	// Upload names the job whose lease keeps the objects.
	Upload string `json:"upload"`
	// Objects are fetched first. With a Tree, they save a round trip for each of its levels.
	Objects []object.ID `json:"objects,omitempty"`
	// ObjectBytes, if set, is their mean size, by which the fetch spreads them over several connections.
	ObjectBytes int `json:"object_bytes,omitempty"`
	// Pushed are on their way already. Those that no earlier request named have PushedBytes.
	Pushed      []object.ID `json:"pushed,omitempty"`
	PushedBytes int         `json:"pushed_bytes,omitempty"`
	// Extends is the last tree of the stage whose next one Tree is.
	Extends object.ID `json:"extends,omitzero"`
	// Staged says that a batch is for a stage, and so makes way for versions.
	Staged bool `json:"staged,omitempty"`
	// Tree is zero for a batch.
	Tree object.ID `json:"tree,omitzero"`
	// UploadBytes is the size of the upload that Tree was made from. That much of the fetch counts against its publisher.
	UploadBytes uint64 `json:"upload_bytes,omitempty"`
	// From are the members to ask, in order. The first may still be fetching too,
	// and the last is the leader.
	From []uint64 `json:"from"`
	// Takedowns is the serial of the orders that Tree was checked against.
	Takedowns uint64 `json:"takedowns,omitempty"`
}
