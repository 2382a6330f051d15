package origin

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store"
)

// LogPath is where a node's log is, within its data folder.
const LogPath = logDirName + "/log"

// VerifyLog reads the log in a stopped node's data folder, and returns the versions in it that its
// store has yet to get. It fails with [fs.ErrNotExist] if there is none or it is empty, and with
// [consensus.ErrLogDamaged].
func VerifyLog(data string, s *store.Store) (lacked []store.Problem, _ error) {
	logged := loggedTrees{trees: map[uint64]object.ID{}}
	lastIndex, err := consensus.InspectLog(filepath.Join(data, logDirName), logged)
	if err != nil {
		return nil, err
	}
	if lastIndex == 0 {
		return nil, errors.Join(errors.New("the log is empty"), fs.ErrNotExist)
	}
	// A node keeps a tree before it logs the entry, and lists the version later.
	newest, _ := s.Newest()
	for _, version := range slices.Sorted(maps.Keys(logged.trees)) {
		if tree := logged.trees[version]; version > newest.Version && !tree.IsZero() && !s.Sealed(tree) {
			lacked = append(lacked, store.Problem{Version: version, Object: tree, Fault: "missing"})
		}
	}
	return lacked, nil
}

// loggedTrees notes the tree that a log proposes for each version. A data folder lacks the root
// key, without which the state can't be replayed to tell whether the last publish was refused.
type loggedTrees struct {
	consensus.StateMachine // nothing is fetched or saved
	trees                  map[uint64]object.ID
}

func (l loggedTrees) Restore(_ uint64, snapshot []byte) error {
	head, err := state.SnapshotHead(snapshot)
	l.trees[head.Version] = head.Tree
	return err
}

func (l loggedTrees) Apply(_ uint64, data []byte) (any, error) {
	command, err := state.DecodeCommand(data)
	for _, v := range command.Verdicts() {
		l.trees[v.Head+1] = cmp.Or(v.Next, &state.Draft{}).Tree // an earlier one on that head made no version
	}
	return nil, err
}
