package origin

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/origin/dropped"
	"github.com/harborline/slipway/internal/origin/fence"
	"github.com/harborline/slipway/internal/origin/missed"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// What a node that a recovery has left behind does for the recovered origin. returner.go has the other end.

// leftBehindCall stops a node of an earlier epoch, and lists up to versionsListed of its versions.
const leftBehindCall control.Call[leftBehindQuery, []missed.Version] = "/v1/left-behind"

// leftStagesCall gives such a node's stages from the one named on, with up to revisionsListed of their revisions.
const leftStagesCall control.Call[leftStagesQuery, []state.Stage] = "/v1/left-behind/stages"

// leftTailCall takes a permit, and gives what such a node's log adds to its checkpoint.
const leftTailCall control.Call[[]byte, state.Tail] = "/v1/left-behind/tail"

type leftStagesQuery struct {
	Permit []byte `json:"permit"`
	// Stage and After name the last revision that the caller has.
	Stage string `json:"stage,omitempty"`
	After uint64 `json:"after,omitempty"`
}

const (
	revisionsListed = 10_000
	versionsListed  = 256
	// uncalledAfter is twice the longest that a recovered origin waits between calls.
	uncalledAfter = 2 * retryReturnAfter
)

type leftBehindQuery struct {
	// KeyList is the recovered origin's newest, and Permit its online key's word for the caller.
	KeyList []byte `json:"key_list"`
	Permit  []byte `json:"permit"`
	Before  uint64 `json:"before"`
	// Release, if set, says that the origin has taken them.
	Release *fence.Release `json:"release,omitempty"`
}

var errNotTheRecovered = fail.As(control.ErrDenied, "only the origin that has left this node behind may ask that")

func (n *node) serveLeftStages(_ context.Context, from control.Caller, query leftStagesQuery) (page []state.Stage, _ error) {
	if !n.fence.Permits(query.Permit, from.Key) {
		return nil, errNotTheRecovered
	}
	end, err := n.logEnd()
	if err != nil {
		return nil, err
	}
	room := revisionsListed
	for _, stage := range end.Stages.Open {
		stage.WasPublic = !isEmbargo(end.Stages, stage.Name)
		stage.Revisions = slices.DeleteFunc(slices.Clone(stage.Revisions), func(r state.Revision) bool {
			return stage.Name < query.Stage || (stage.Name == query.Stage && r.Number <= query.After)
		})
		if stage.Revisions = stage.Revisions[:min(len(stage.Revisions), room)]; len(stage.Revisions) > 0 {
			page, room = append(page, stage), room-len(stage.Revisions)
		}
	}
	return page, nil
}

func (n *node) serveLeftTail(_ context.Context, from control.Caller, permit []byte) (state.Tail, error) {
	if !n.fence.Permits(permit, from.Key) {
		return state.Tail{}, errNotTheRecovered
	}
	end, err := n.logEnd()
	return end.Tail, err
}

func (n *node) serveLeftBehind(_ context.Context, from control.Caller, query leftBehindQuery) ([]missed.Version, error) {
	n.fence.Observe(query.KeyList)
	if !n.fence.Permits(query.Permit, from.Key) {
		return nil, errNotTheRecovered
	}
	n.calledAt.Store(new(time.Now()))
	if query.Release != nil {
		n.fence.Release(*query.Release)
	}
	return n.versionsBefore(query.Before)
}

// versionsBefore lists up to versionsListed, from the newest down.
func (n *node) versionsBefore(before uint64) (versions []missed.Version, _ error) {
	add := func(v missed.Version) {
		if v.Number < before && len(versions) < versionsListed {
			versions, before = append(versions, v), v.Number
		}
	}
	inLog, err := n.versionsInLog()
	for _, v := range slices.Backward(inLog) {
		add(v)
	}
	for _, root := range n.replica.store.VersionsBefore(before, versionsListed) {
		add(missed.VersionOf(root.Root))
	}
	return versions, err
}

// rescueIfUncalled saves what a recovery lacks as a tar, if the recovered origin doesn't call.
// That may not know this node's address, or may have it itself.
func (n *node) rescueIfUncalled(ctx context.Context, dataDir string) {
	warn := warnOnce(n.log, "can't save the versions that a recovery lacks, so keep this node's folder")
	n.calledAt.Store(new(time.Now()))
	for delay.For(ctx, askOldNodesEvery) {
		if n.fence.Check() == nil || n.fence.IsReleased() {
			n.calledAt.Store(new(time.Now()))
		} else if time.Since(*n.calledAt.Load()) >= uncalledAfter {
			warn(ctx, n.rescue(ctx, dataDir))
			n.calledAt.Store(new(time.Now()))
		}
	}
}

func (n *node) rescue(ctx context.Context, dataDir string) error {
	versions, err := n.versionsBefore(math.MaxUint64)
	if err != nil || len(versions) == 0 {
		return err
	}
	head, stored := n.replica.root(versions[0].Number)
	if !stored {
		head.Version, head.Tree = versions[0].Number, versions[0].Tree
	}
	keys, latest := n.fence.Recovered(ctx)
	n.showWarrants(ctx, latest)
	lost, found := dropped.FindMissed(n.replica.store, missed.History{Keys: keys, Checkpoint: latest}, head)
	// Without a checkpoint it goes by the keys' ranges, which can cover versions that were missed. So that releases nothing.
	if latest == nil && (!found || slices.Contains(dropped.Tars(dataDir), lost.File(dataDir))) {
		return nil
	}
	end, err := n.logEnd()
	if err != nil {
		return err
	}
	staged := len(end.Stages.Open) > 0
	if !found {
		n.fence.Release(fence.Release{Staged: staged})
		return nil
	}
	contents, err := latest.Contents()
	if err != nil {
		return err
	}
	skipped, err := lost.Rescue(ctx, dataDir, slices.Concat(n.replica.takedowns().Orders, contents.Takedowns.Orders))
	if err != nil {
		return err
	}
	n.log.Warn("the recovered origin doesn't call this node, so the changes that it lacks have been saved: publish them, and then delete them",
		"version", head.Version, "changes", lost.File(dataDir), "list", lost.File(dataDir)+lost.ListSuffix(), "damaged_files", skipped)
	if latest != nil {
		n.fence.Release(fence.Release{Tar: lost.File(dataDir), LeftOut: skipped, Staged: staged})
	}
	return nil
}

// showWarrants gives the recovered origin this node's takedowns and revocations, if it lacks any.
func (n *node) showWarrants(ctx context.Context, latest *checkpoint.Checkpoint) {
	own := view(n.replica, (*state.State).Checkpoint)
	contents, _ := latest.Contents() // or it names no member
	if latest == nil || len(own.WarrantsUnknownTo(latest)) == 0 {
		return
	}
	var err error
	for _, m := range contents.Cluster.Members {
		url := "http://" + m.Address
		client := n.peers.Public([]string{url})
		defer client.CloseIdleConnections()
		if err = wire.NewClient(url, client).ShowWarrants(ctx, own); err == nil {
			return
		}
	}
	n.log.Error("the recovered origin lacks a takedown or a revocation that this node has, and can't be told: give it again", "cause", err)
}

// versionsInLog returns the versions above the store's newest, oldest first. The last may not be known
// to be committed, and yet have been acknowledged by a leader that died at once.
func (n *node) versionsInLog() (versions []missed.Version, _ error) {
	entries, err := n.raft.Unapplied() // first, since an entry may be applied meanwhile
	if err != nil {
		return nil, err
	}
	stored, _ := n.replica.store.Newest()
	head := stored.Version
	for _, root := range view(n.replica, (*state.State).Roots) {
		if root.Version > head {
			versions, head = append(versions, missed.VersionOf(root.Root)), root.Version
		}
	}
	for _, v := range verdictsIn(entries) {
		if v.Next != nil && v.Head == head {
			head++
			versions = append(versions, missed.Version{Number: head, Tree: v.Next.Tree, Publisher: v.By.Name, Message: []byte(v.Next.Message)})
		}
	}
	return versions, nil
}

// logEnd returns what all of the node's log comes to, for the same reason.
func (n *node) logEnd() (state.LogEnd, error) {
	entries, err := n.raft.Unapplied() // one that is applied meanwhile changes nothing a second time
	if err != nil {
		return state.LogEnd{}, err
	}
	var commands []state.Command
	for _, data := range entries {
		command, _ := state.DecodeCommand(data) // one that can't be read changes nothing
		commands = append(commands, command)
	}
	n.replica.mu.RLock()
	defer n.replica.mu.RUnlock()
	return n.replica.state.EndOf(commands)
}

func verdictsIn(entries [][]byte) (verdicts []state.Verdict) {
	for _, data := range entries {
		command, _ := state.DecodeCommand(data) // one that can't be read makes no version
		verdicts = append(verdicts, command.Verdicts()...)
	}
	return verdicts
}
