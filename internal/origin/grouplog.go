package origin

import (
	"cmp"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/origin/sequencer"
	"github.com/harborline/slipway/internal/origin/state"
)

// A groupLog is this node's store and log, as a [sequencer.Log].
type groupLog struct {
	replica    *replica
	gateway    *gateway
	replicator *replication.Leader
}

func (l groupLog) Head() sequencer.Head {
	return view(l.replica, headOf)
}

func headOf(s *state.State) sequencer.Head {
	root := s.Head()
	return sequencer.Head{Version: root.Version, Head: commit.Head{
		Tree: root.Tree, Count: root.Count, Stamp: root.Stamp, Takedowns: s.Takedowns().Takedowns, Paths: s.Paths(),
	}}
}

// Store first pushes the group's objects, so that they travel while this disk syncs.
func (l groupLog) Store(group []sequencer.Item) (release func(), err error) {
	var objects, trees, lists []object.ID
	var parent object.ID // of the last tree
	for _, item := range group {
		if item.Next != nil {
			objects = append(objects, item.Objects...)
			trees = append(trees, item.Next.Tree)
			lists = append(lists, item.Next.List)
			parent = item.Basis.Tree
		}
	}
	if len(trees) > 0 {
		l.replicator.Push(objects)
		l.replica.patches.Prepare(parent, trees[len(trees)-1])
	}
	releaseTrees, err := l.replica.entryRefs.KeepAll(trees, 0)
	releaseLists, listErr := l.replica.recordRefs.KeepAll(lists, 0)
	return func() {
		releaseTrees()
		releaseLists()
	}, cmp.Or(err, listErr)
}

func (l groupLog) Append(command state.Command) (wait func() state.Result) {
	return l.gateway.append(l.replica.pace(command))
}
