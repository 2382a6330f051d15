package workcopy

import (
	"cmp"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
)

// A staleness is a reason why the differences between a tree and its record may not be its user's
// edits. It lasts until a checkout finishes, or a publish makes the repository equal to the tree.
type staleness string

const (
	notStale staleness = ""
	// refilled says that the tree's token was not the record's.
	refilled staleness = "refilled"
	// unproven says that nothing shows whether the tree is the one that was recorded. It may
	// publish what is new, but [Copy.GuardUndo] keeps it from undoing anything.
	unproven staleness = "unproven"
	// cutOff says that a checkout ended without sealing its step log.
	cutOff staleness = "cut off"
	// wentBack says that the tree has repeated a request from before its own last publish or checkout.
	wentBack staleness = "went back"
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
	return l.stalenessOf(found, folderIdentity(c.Tree)), nil
}

func (l label) stalenessOf(found tokens, folder string) staleness {
	// A tree that was never checked out may be filled by a tool that knows nothing of tokens, and removes them.
	removed := len(found) == 0 && l.PublishedToken
	otherFolder := len(found) == 0 && l.Folder != "" && l.Folder != folder
	switch {
	case !l.owns(found) && !removed:
		return refilled
	case !l.owns(found), otherFolder, l.OldToken:
		return cmp.Or(l.Stale, unproven)
	}
	return l.Stale
}

// refuseForeignToken is for a tree with no record. With a token it is a working copy of unknown age.
func (c *Copy) refuseForeignToken() error {
	found, err := c.readTokens()
	if err != nil {
		return err
	}
	if len(found) == 0 {
		return nil
	}
	return fail.As(ErrRefused, "conflict: nothing was published, because %q has a working copy's token in %s, but this tree has no record here, so its files may be out of date; "+
		"to adopt it run checkout, to publish all of its files give --base N, or "+syncAdvice, c.options.Tree, pathlist.TokenDir)
}

// refuseStale keeps a publish from going by a stale record.
func (c *Copy) refuseStale() error {
	if !c.Recorded() {
		return c.refuseForeignToken()
	}
	stale, err := c.staleness()
	if err != nil {
		return err
	}
	switch stale {
	case refilled:
		return fail.As(ErrRefused, "conflict: nothing was published, because %q %s, so what differs from its record may be out of date; "+
			"to see those paths run checkout, to take the repository's run checkout --discard ., or "+syncAdvice, c.options.Tree, wasRefilled)
	case wentBack:
		return fail.As(ErrRefused, "conflict: nothing was published, because %q has gone back to the changes of an older --id, which weren't published again; "+
			"run checkout to take the repository's files, and then make any edit that you still want, or "+syncAdvice, c.options.Tree)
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
	c.clearsStale, err = c.staleness()
	return err
}

// clearStale ends the staleness that some work has dealt with, but not one that has arisen since.
func (l *label) clearStale(s staleness) {
	if l.Stale == s {
		l.Stale = notStale
	}
}
