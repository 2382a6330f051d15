package workcopy

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
)

// reconcile decides a checkout. It takes the incoming changes paired with the
// local edits, both from the record, and emits steps from the disk's entry to
// the wanted one. A step whose two entries are the same is only to be recorded.
func reconcile(pairs iter.Seq2[pairing, error], discard []string, emit func(Edit) error) error {
	var (
		blocked     conflicts
		obstacle    string // the last local file or symlink to be kept
		replacedDir string // the last directory that a file or symlink is to replace
	)
	beneath := func(path, dir string) bool { return dir != "" && manifest.Within(path, dir) }
	for pair, err := range pairs {
		if err != nil {
			return err
		}
		incoming := pair.left
		local := pair.right
		var step Edit
		switch {
		case local == nil:
			step = *incoming
		case incoming == nil:
			step = Edit{manifest.Change{Path: local.Path, Old: local.New, New: local.Old}, local.seen}
		default:
			step = Edit{manifest.Change{Path: local.Path, Old: local.New, New: incoming.New}, local.seen}
		}

		edited := local != nil && !local.fingerprintOnly() && !step.Old.Same(step.New)
		if edited && !withinAny(step.Path, discard) {
			if incoming != nil || (step.Old.Kind != manifest.Absent && beneath(step.Path, replacedDir)) {
				blocked.add(step.Path)
			}
			if isLeaf(step.Old) {
				obstacle = step.Path
			}
			continue
		}
		if step.New.Kind != manifest.Absent && beneath(step.Path, obstacle) {
			blocked.add(obstacle)
		}
		if step.Old.Kind == manifest.Dir && isLeaf(step.New) {
			replacedDir = step.Path
		}
		if err := emit(step); err != nil {
			return err
		}
	}
	return blocked.err(inTheWay)
}

// refuseToRemoveFiles refuses steps that would take a file or symlink off the disk,
// other than those to discard.
func refuseToRemoveFiles(steps iter.Seq2[Edit, error], discard []string) error {
	var survivors conflicts
	for step, err := range steps {
		if err != nil {
			return err
		}
		if isLeaf(step.Old) && !step.Old.Same(step.New) && !withinAny(step.Path, discard) {
			survivors.add(step.Path)
		}
	}
	return survivors.err(`the origin has been recovered, and this may be the only copy of these files; publish the tree again with --base, or give --discard PATH`)
}

func withinAny(path string, dirs []string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool { return manifest.Within(path, dir) })
}

func isLeaf(e manifest.Entry) bool { return e.Kind == manifest.File || e.Kind == manifest.Symlink }

// conflicts lists the first few paths that a checkout would overwrite.
type conflicts struct {
	text  strings.Builder
	last  string
	total int
}

const (
	maxListed = 100
	inTheWay  = "these local edits are in the way; move them aside, or give --discard PATH"
)

func (c *conflicts) add(path string) {
	if path == c.last {
		return
	}
	c.last = path
	c.total++
	if c.total <= maxListed {
		fmt.Fprintf(&c.text, "\n  %q", path)
	}
}

func (c *conflicts) err(advice string) error {
	if c.total == 0 {
		return nil
	} else if c.total > maxListed {
		fmt.Fprintf(&c.text, "\n  and %d more", c.total-maxListed)
	}
	return fail.As(fail.ErrConflict, "conflict: %s:%s", advice, c.text.String())
}
