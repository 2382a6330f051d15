package origin

import (
	"context"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/origin/fence"
	"github.com/harborline/slipway/internal/origin/missed"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// What a node that a recovery has left behind does for the recovered origin. returner.go has the other end.

// leftBehindCall stops a node of an earlier epoch, and lists up to versionsListed of its versions.
const leftBehindCall control.Call[leftBehindQuery, []missed.Version] = "/v1/left-behind"

const versionsListed = 256

type leftBehindQuery struct {
	// KeyList is the recovered origin's newest, and Permit its online key's word for the caller.
	KeyList []byte `json:"key_list"`
	Permit  []byte `json:"permit"`
	Before  uint64 `json:"before"`
	// Release, if set, says that the origin has taken them.
	Release *fence.Release `json:"release,omitempty"`
}

func (n *node) serveLeftBehind(_ context.Context, from control.Caller, query leftBehindQuery) (versions []missed.Version, _ error) {
	n.fence.Observe(query.KeyList)
	if !n.fence.Permits(query.Permit, from.Key) {
		return nil, fail.As(control.ErrDenied, "only the origin that has left this node behind may ask that")
	}
	if query.Release != nil {
		n.fence.Release(*query.Release)
	}
	add := func(v missed.Version) {
		if v.Number < query.Before && len(versions) < versionsListed {
			versions, query.Before = append(versions, v), v.Number
		}
	}
	inLog, err := n.versionsInLog()
	for _, v := range slices.Backward(inLog) {
		add(v)
	}
	for _, root := range n.replica.store.VersionsBefore(query.Before, versionsListed) {
		add(missed.VersionOf(root.Root))
	}
	return versions, err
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

func verdictsIn(entries [][]byte) (verdicts []state.Verdict) {
	for _, data := range entries {
		command, _ := state.DecodeCommand(data) // one that can't be read makes no version
		verdicts = append(verdicts, command.Verdicts()...)
	}
	return verdicts
}
