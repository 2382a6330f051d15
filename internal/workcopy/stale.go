package workcopy

import (
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/pathlist"
)

// A staleness is a reason why the differences between a tree and its record may not be its user's
// edits. It lasts until a checkout finishes, or a publish makes the repository equal to the tree.
type staleness string

const (
	notStale staleness = ""
	// refilled says that the tree's token was not the record's.
	refilled staleness = "refilled"
	// cutOff says that a checkout ended without sealing its step log.
	cutOff staleness = "cut off"
)

func (c *Copy) staleness() (staleness, error) {
	if !c.Recorded() {
		return notStale, nil
	}
	l, err := readLabel(c.dir)
	if err != nil {
		return notStale, err
	}
	found, err := c.readTokens()
	if err != nil {
		return notStale, err
	}
	if !l.owns(found) {
		return refilled, nil
	}
	return l.Stale, nil
}

// refuseStale keeps a publish from going by a stale record.
func (c *Copy) refuseStale() error {
	stale, err := c.staleness()
	if err != nil {
		return err
	}
	switch stale {
	case refilled:
		return fail.As(ErrRefused, "conflict: nothing was published, because %q %s, so what differs from its record may be out of date; "+
			"to see those paths run checkout, to take the repository's run checkout --discard ., or "+syncAdvice, c.options.Tree, wasRefilled)
	case cutOff:
		return fail.As(ErrRefused, "conflict: nothing was published, because a checkout of %q was killed or lost power, and its work can't be told from yours; "+
			"run checkout to finish it and then check your edits, or "+syncAdvice, c.options.Tree)
	}
	return nil
}

const (
	wasRefilled = "has been refilled or restored (its token in " + pathlist.TokenDir + " is missing, old or another copy's)"
	syncAdvice  = "to make the repository equal to this tree publish it with --sync --base N"
)

// SetSync says that this publish makes the repository equal to the tree, whatever the record has.
// [Copy.AfterOverlay] takes that back if the publish leaves out a recorded path.
func (c *Copy) SetSync() (err error) {
	c.syncClearsStale, err = c.staleness()
	return err
}

// clearStale ends the staleness that some work has dealt with, but not one that has arisen since.
func (l *label) clearStale(s staleness) {
	if l.Stale == s {
		l.Stale = notStale
	}
}
