package origin

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store"
)

// LogPath is where a node's log is, within its data folder.
const LogPath = logDirName + "/log"

// VerifyLog reads the log in a stopped node's data folder, and returns the versions, stages and record in it that its
// store has yet to get. It fails with [fs.ErrNotExist] if there is none or it is empty, and with
// [consensus.ErrLogDamaged].
func VerifyLog(data string, s *store.Store) (lacked []store.Problem, _ error) {
	logged := &loggedTrees{trees: map[uint64]object.ID{}, stages: map[string]loggedStage{}}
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
	check := func(what string, tree object.ID) {
		if !tree.IsZero() && !s.Sealed(tree) {
			lacked = append(lacked, store.Problem{Ref: what, Object: tree, Fault: "missing"})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(logged.stages)) {
		check("stage "+name, logged.stages[name].tree)
	}
	for _, tree := range logged.record.Trees() {
		check("the audit log", tree)
	}
	return lacked, nil
}

// loggedTrees notes the tree that a log proposes for each version, and the last for each stage and the record. A data
// folder lacks the root key, without which the state can't be replayed to tell whether the last proposal was refused.
type loggedTrees struct {
	consensus.StateMachine // nothing is fetched or saved
	trees                  map[uint64]object.ID
	stages                 map[string]loggedStage
	record                 state.Record
}

type loggedStage struct {
	tree     object.ID
	revision uint64 // the newest
}

func (l *loggedTrees) Restore(_ uint64, snapshot []byte) error {
	head, rest, err := state.SnapshotTrees(snapshot)
	l.trees[head.Version] = head.Tree
	l.record = rest.Record
	l.record.Lists = nil // the log soon lets go of them
	for _, stage := range rest.Stages.Open {
		l.stages[stage.Name] = loggedStage{stage.Tree, stage.Revisions[len(stage.Revisions)-1].Number}
	}
	return err
}

func (l *loggedTrees) Apply(_ uint64, data []byte) (any, error) {
	command, err := state.DecodeCommand(data)
	for _, v := range command.Verdicts() {
		l.trees[v.Head+1] = cmp.Or(v.Next, &state.Draft{}).Tree // an earlier one on that head made no version
		if v.Landing != nil && v.Refusal == nil {
			l.endStage(v.Landing.Name, v.Landing.Revision)
		}
	}
	if drop := command.Drop; drop != nil {
		l.endStage(drop.Name, drop.Through)
	}
	if staging := command.Staging; staging != nil {
		made := slices.DeleteFunc(staging.Additions, func(a state.Addition) bool { return !a.Made })
		stage := l.stages[staging.Stage]
		if len(made) > 0 {
			stage.revision = staging.Last + uint64(len(made))
		}
		stage.tree = cmp.Or(staging.To.Tree, staging.From)
		l.stages[staging.Stage] = stage
	}
	if archive := command.Archive; archive != nil {
		_ = l.record.Archive(*archive) // a stale one changes nothing
	}
	return nil, err
}

// endStage forgets a stage if none of its revisions may be left.
func (l *loggedTrees) endStage(name string, through uint64) {
	if through >= l.stages[name].revision {
		delete(l.stages, name)
	}
}
