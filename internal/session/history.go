package session

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/trust"
)

// rootsAtOnce is how many versions History asks for together.
const rootsAtOnce = 32

// History yields the session's root and then the earlier ones that its servers
// hold, newest first. It crosses the gap that a recovery leaves in the numbers,
// and ends at rootsAtOnce in a row that none holds.
func (s *Session) History(ctx context.Context) iter.Seq2[trust.SignedRoot, error] {
	return func(yield func(trust.SignedRoot, error) bool) {
		if !yield(s.root, nil) {
			return
		}
		keys := s.reader.state.chain().Latest()
		next := keys.Before(s.root.Version)
		for found := true; found && next > 0; {
			var replies [rootsAtOnce]reply[trust.SignedRoot]
			var asking sync.WaitGroup
			for i := 0; i < rootsAtOnce && next > 0; i++ {
				version := next
				next = keys.Before(next)
				asking.Go(func() { replies[i].value, replies[i].err = s.earlierRoot(ctx, version) })
			}
			asking.Wait()
			found = false
			for _, r := range replies {
				if r.err == nil && r.value.Version == 0 {
					continue
				}
				found = true
				if !yield(r.value, r.err) || r.err != nil {
					return
				}
			}
		}
	}
}

// earlierRoot returns a zero root for a version that the servers say they lack.
func (s *Session) earlierRoot(ctx context.Context, version uint64) (trust.SignedRoot, error) {
	l := s.servers
	if !l.named() {
		l.mirrors = l.mirrors[:min(len(l.mirrors), 2)] // most of the range may be expired
		l.spares = nil
	}
	root, _, err := first(ctx, l.waves(), s.reader.askRoot(version))
	said, _ := errors.AsType[refusals](err)
	if slices.ContainsFunc(said, func(r reply[struct{}]) bool { return lacksVersion(r.err) && (l.named() || l.isOrigin(r.from)) }) {
		return trust.SignedRoot{}, nil
	} else if err != nil {
		return root, fmt.Errorf("version %d: %w", version, err)
	}
	return root, nil
}
