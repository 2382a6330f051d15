package workcopy

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// A record keeps a hash of each file or symlink that has left a path, in about 30 bytes, so that its return shows.

// A departure says what took some content from a path.
type departure string

const (
	neverLeft  departure = ""
	byPublish  departure = "p"
	byCheckout departure = "c" // and so by a revert, or somebody else's publish
)

func historyKey(path string, e manifest.Entry) []byte {
	sum := object.Sum(fmt.Appendf(nil, "%s\x00%s\x00%s\x00%v", path, e.Sum, e.Target, e.Exec))
	return append([]byte(historyPrefix), sum[:16]...)
}

// departureOf says how some content last left a path.
func (c *cursor) departureOf(path string, e manifest.Entry) departure {
	if c.it == nil || !isLeaf(e) || isFormerIndex(path) {
		return neverLeft
	}
	key := historyKey(path, e)
	if !c.at(c.it.SeekGE(key), key) {
		return neverLeft
	}
	value, err := c.it.ValueAndErr()
	c.err = err
	return departure(value)
}

// isFormerIndex reports whether a path is where repo-add keeps the previous database, which no reader uses.
func isFormerIndex(path string) bool {
	return strings.HasSuffix(strings.TrimSuffix(path, ".sig"), ".old") && filename.IsRewritten(path)
}

// RefuseReturns refuses every edit that takes a path back to content that it has had.
func (c *Copy) RefuseReturns(edits *Edits) error {
	rec, err := readRecord(c.file(recordName))
	if err != nil {
		return err
	}
	defer rec.close()
	history := rec.cursor()
	err = Refuse(edits.Changes(""), history.goesBack,
		"nothing was published, because these paths of %q are back to earlier content; "+
			"if you mean it give --allow-undo, or to take the repository's run checkout with --discard PATH", c.options.Tree)
	return cmp.Or(history.close(), err)
}

func (c *cursor) goesBack(e manifest.Change) bool { return c.departureOf(e.Path, e.New) != neverLeft }

// GuardUndo refuses those of a scan's edits that would undo a publish, and may not be its user's doing.
// ForeignTimes says that the files have another machine's times, which may go back.
func (c *Copy) GuardUndo(edits *Edits, foreignTimes bool) (err error) {
	stale, err := c.staleness()
	if err != nil {
		return err
	}
	rec, err := readRecord(c.file(recordName))
	if err != nil {
		return err
	}
	defer rec.close()
	history := rec.cursor()
	defer func() { err = cmp.Or(history.close(), err) }()
	restored, err := c.looksRestored(rec, history, edits, foreignTimes)
	if err != nil {
		return err
	}
	deletes := func(e manifest.Change) bool { return e.Old.Kind != manifest.Absent && e.New.Kind == manifest.Absent }
	returns := func(e manifest.Change) bool { return history.departureOf(e.Path, e.New) == byCheckout }
	if stale == unproven || restored {
		err = Refuse(edits.Changes(""), func(e manifest.Change) bool { return deletes(e) || history.goesBack(e) },
			"nothing was published, because %q may be a new or restored folder (no token in %s vouches for its files), and would delete these paths or take them back to older content; "+
				"to delete nothing give --base N, to take the repository's run checkout --discard ., or if you mean it give --allow-undo", c.options.Tree, pathlist.TokenDir)
	} else if err = Refuse(edits.Changes(""), returns, ""); errors.Is(err, ErrRefused) {
		// To discard an index and keep a deletion would break a set. The list may be cut short, so the cause comes first.
		causeFirst := func(yield func(manifest.Change, error) bool) {
			for _, matters := range []func(manifest.Change) bool{returns, deletes} {
				for e, err := range edits.Changes("") {
					if (err != nil || matters(e)) && !yield(e, err) {
						return
					}
				}
			}
		}
		err = Refuse(causeFirst, func(manifest.Change) bool { return true },
			"nothing was published, because these paths are back to what a checkout replaced (or a publish did), or are deleted with those, and may have been copied from an older tree; "+
				"if you mean it give --allow-undo, or to take the repository's run checkout with --discard PATH for each")
	}
	return err
}
