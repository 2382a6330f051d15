package fetch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// sourceFaults is how one source has failed one job.
type sourceFaults struct {
	refused     map[object.ID]error // objects that it lacked or spoiled
	lastErr     error
	interrupted bool // lastErr is a silence, or came in the middle of a reply
}

// shortfall describes what a job is missing, or is nil if nothing is.
func (j *job) shortfall() *IncompleteError {
	if j.Done() {
		return nil
	}
	ids := j.Missing()
	kind := fail.ErrUnavailable
	var reasons, refusers, fullRefusers []string
	interrupted := false
	for name, t := range j.troubles {
		interrupted = interrupted || t.interrupted
		if slices.ContainsFunc(ids, func(id object.ID) bool { return t.refused[id] != nil }) {
			refusers = append(refusers, name)
		}
		if !slices.ContainsFunc(ids, func(id object.ID) bool { return t.refused[id] == nil }) {
			fullRefusers = append(fullRefusers, name)
		}
		reason := cmp.Or(t.refused[ids[0]], t.lastErr)
		if reason != nil {
			reasons = append(reasons, fmt.Sprintf("%s: %v", name, reason))
		}
		spoiled := func(id object.ID) bool { return errors.Is(t.refused[id], fail.ErrCorrupt) }
		if errors.Is(reason, fail.ErrCorrupt) || slices.ContainsFunc(ids, spoiled) {
			kind = fail.ErrCorrupt
		}
	}
	slices.Sort(reasons)
	const shown = 4
	if len(reasons) > shown {
		reasons = append(reasons[:shown], fmt.Sprintf("and %d more", len(reasons)-shown))
	}
	return &IncompleteError{
		IDs:          ids,
		Refusals:     j.fewestRefusals(ids),
		Refusers:     refusers,
		FullRefusers: fullRefusers,
		Gained:       len(ids) < len(j.Wants()),
		Interrupted:  interrupted,
		kind:         kind,
		reasons:      cmp.Or(strings.Join(reasons, "; "), "none is known"),
	}
}

func (j *job) fewestRefusals(ids []object.ID) int {
	fewest := len(j.troubles)
	for _, id := range ids {
		refusals := 0
		for _, t := range j.troubles {
			if t.refused[id] != nil {
				refusals++
			}
		}
		fewest = min(fewest, refusals)
	}
	return fewest
}

// IncompleteError lists the objects that no source gave. It is
// fail.ErrCorrupt if a source sent a wrong copy of one, and otherwise
// fail.ErrUnavailable.
type IncompleteError struct {
	IDs []object.ID
	// Refusals is how many sources, at the least, answered for each of them that
	// they have no sound copy. The other sources didn't answer.
	Refusals int
	// Refusers names the sources that answered so for any of them, and FullRefusers those that did for all.
	Refusers, FullRefusers []string
	// Gained says that other objects did arrive.
	Gained bool
	// Interrupted says that a source went silent or broke off a reply, and so may yet give them.
	Interrupted bool

	kind    error
	reasons string // what each source did
}

func (e *IncompleteError) Error() string {
	what := "object " + e.IDs[0].String()
	if len(e.IDs) > 1 {
		what = fmt.Sprintf("%d objects", len(e.IDs))
	}
	return fmt.Sprintf("no server could give %s: %s", what, e.reasons)
}

func (e *IncompleteError) Unwrap() error { return e.kind }

// A CancelledError is the error of a fetch's context, with what the sources had said by then.
type CancelledError struct {
	error
	Left *IncompleteError
}

func (e *CancelledError) Unwrap() error { return e.error }

// merge joins two errors, either of which may be nil.
func (e *IncompleteError) merge(other *IncompleteError) *IncompleteError {
	if e == nil || other == nil {
		return cmp.Or(e, other)
	}
	if errors.Is(other, fail.ErrCorrupt) {
		e, other = other, e
	}
	e.IDs = append(e.IDs, other.IDs...)
	e.Refusers = append(e.Refusers, other.Refusers...)
	e.Gained = e.Gained || other.Gained
	e.Interrupted = e.Interrupted || other.Interrupted
	e.Refusals = min(e.Refusals, other.Refusals)
	return e
}
