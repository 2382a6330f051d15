package state

import (
	"fmt"
	"strconv"
	"strings"
)

// A job that has lost its state folder, and has no name, is known only by the digest of what it asks for.
// To run it again does no harm, unless its version has been reverted since.

// noteRevert marks the requests that a revert has undone. Undoes is as in [control.Request].
func (q *requests) noteRevert(undoes string) {
	how, number, _ := strings.Cut(undoes, " ")
	version, err := strconv.ParseUint(number, 10, 64)
	if err != nil {
		return
	}
	for _, r := range q.Decisions {
		made := r.madeVersion()
		if r.Digest != "" && made != 0 && (how == "of" && made == version || how == "to" && made > version) {
			r.Reverted = true
		}
	}
}

// madeVersion returns the version that first had the request's changes, or 0.
func (r *decision) madeVersion() uint64 {
	switch {
	case !r.Made:
		return 0
	case r.Staged != nil:
		return r.LandedIn
	}
	return r.Version
}

// findReverted returns a reverted request with a digest, unless that has been made again since.
func (q *requests) findReverted(digest string) (found *decision) {
	for _, r := range q.Decisions {
		if r.Made && r.Digest == digest {
			found = r
		}
	}
	if found == nil || !found.Reverted {
		return nil
	}
	return found
}

// CheckNotReverted refuses a request that asks for just what a reverted one did.
func (s *State) CheckNotReverted(digest string) error {
	r := s.Requests.findReverted(digest)
	if r == nil {
		return nil
	}
	return fmt.Errorf("nothing was published, because this key published these very changes as version %d, which was reverted; "+
		"to publish them anew, give a new --id or --allow-undo", r.madeVersion())
}
