package workcopy

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

// reconcile decides a checkout. It takes the incoming changes paired with the
// local edits, both from the record, and emits steps from the disk's entry to
// the wanted one. A step whose two entries are the same is only to be recorded.
func (p *planner) reconcile(pairs iter.Seq2[pairing, error], emit func(step Edit, fromRecord bool) error) error {
	var (
		blocked, ignoredInTheWay, strays conflicts

		obstacle    string // the last local file or symlink to be kept
		addedDir    string // the last outermost local directory to be kept
		replacedDir string // the last directory that a file or symlink is to replace
	)
	beneath := func(path, dir string) bool { return dir != "" && manifest.Within(path, dir) }
	for pair, err := range pairs {
		if err != nil {
			return err
		}
		incoming := pair.left != nil
		step := stepOf(pair)
		if step.removes() && p.ignored.covers(step.Path) {
			if beneath(step.Path, replacedDir) {
				ignoredInTheWay.addOutermost(step.Path)
			}
			if incoming {
				p.leftovers = append(p.leftovers, control.Path(step.Path))
			}
			continue
		}

		edited := pair.right.changes() && !step.Old.Same(step.New)
		if edited && !p.discards(step) {
			if incoming || (step.Old.Kind != manifest.Absent && beneath(step.Path, replacedDir)) {
				blocked.add(step.Path)
			} else if step.Old.Kind == manifest.Dir && isLeaf(step.New) && withinAny(step.Path, p.discard) {
				ignoredInTheWay.addOutermost(step.Path) // a publish would take it for the deletion of that file
			} else if p.distrustsEdits() || (p.partial && step.removes()) {
				strays.addOutermost(step.Path)
			}
			if isLeaf(step.Old) {
				obstacle = step.Path
			} else if step.Old.Kind == manifest.Dir && !beneath(step.Path, addedDir) {
				addedDir = step.Path
			}
			continue
		}
		if step.removes() && p.ignored.holders[step.Path] {
			if beneath(step.Path, addedDir) { // a record has no entry without its parents
				continue
			}
			p.leftovers = append(p.leftovers, control.Path(step.Path))
			step.New = step.Old
		}
		if step.New.Kind != manifest.Absent && beneath(step.Path, obstacle) {
			blocked.add(obstacle)
		}
		if step.Old.Kind == manifest.Dir && isLeaf(step.New) {
			replacedDir = step.Path
		}
		if err := emit(step, !incoming); err != nil {
			return err
		}
	}
	unexplained := "these paths differ from the version, and no record says whether they are new or out of date; move them aside, or give --discard PATH"
	if p.stale == refilled {
		unexplained = "this tree " + wasRefilled + "; " + unexplained + ", or " + syncAdvice
	}
	return errors.Join(
		blocked.err(inTheWay),
		ignoredInTheWay.err("these ignored paths are in the way, and are never discarded; move them aside"),
		strays.err(unexplained),
	)
}

// stepOf returns what would make the disk agree with the version at a path.
func stepOf(pair pairing) Edit {
	incoming := pair.left
	local := pair.right
	switch {
	case local == nil:
		return *incoming
	case incoming == nil:
		return Edit{Change: manifest.Change{Path: local.Path, Old: local.New, New: local.Old}, seen: local.seen}
	}
	return Edit{Change: manifest.Change{Path: local.Path, Old: local.New, New: incoming.New}, seen: local.seen}
}

func (e Edit) removes() bool { return e.Old.Kind != manifest.Absent && e.New.Kind == manifest.Absent }

// discards reports whether a local edit is to be thrown away. An ignored file's edit has no other
// copy, and an ignore file's may be all that protects one, so those go only if they are named.
func (p *planner) discards(step Edit) bool {
	protected := p.ignored.covers(step.Path) || p.ignored.neededFiles[step.Path]
	if !protected || step.Old.Kind == manifest.Absent {
		return withinAny(step.Path, p.discard)
	}
	return slices.ContainsFunc(p.discard, func(named string) bool {
		return named == step.Path || (manifest.Within(step.Path, named) && p.ignored.covers(named))
	})
}

// refuseDifferences refuses steps that would change the disk, other than those to discard.
// A new leftover counts, since a later checkout may remove it.
func (p *planner) refuseDifferences(steps iter.Seq2[Edit, error]) error {
	var differing conflicts
	for _, path := range p.leftovers {
		if !p.settled[string(path)] && !withinAny(string(path), p.discard) {
			differing.addOutermost(string(path))
		}
	}
	for step, err := range steps {
		if err != nil {
			return err
		}
		// A folder that the version has is made on the way to what is discarded in it.
		onTheWay := step.New.Kind == manifest.Dir && step.Old.Kind == manifest.Absent &&
			slices.ContainsFunc(p.discard, func(named string) bool { return manifest.Within(named, step.Path) })
		if !step.Old.Same(step.New) && !withinAny(step.Path, p.discard) && !onTheWay {
			differing.add(step.Path)
		}
	}
	return differing.err("the origin has been recovered, and may have lost what this tree has at these paths; " +
		"to restore that publish the tree with --base N, and --sync for its deletions, or to take the origin's give --discard PATH")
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

// addOutermost lets a directory stand for what it holds.
func (c *conflicts) addOutermost(path string) {
	if c.total == 0 || !manifest.Within(path, c.last) {
		c.add(path)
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
