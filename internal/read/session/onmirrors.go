package session

import (
	"context"

	"github.com/harborline/slipway/internal/format/trust"
)

// Needs are what a stock tool's command requires of a version that is not the newest.
type Needs struct {
	// Paths must all be there. The caller is about to read the first.
	Paths []string
	// AtLeast is the highest version that the command's own pins name.
	AtLeast uint64
	// Lacks, if set, may find that the newest version has something else which the command needs.
	Lacks func(ctx context.Context, older, newest *Session) bool
}

// PinOnMirrors is Pin for a stock tool, which can read a folder only from servers that hold all of its version. While only the
// origin has the newest, it takes the mirrors' version and logs that, if that meets the needs and was superseded within ten minutes.
func (r *Reader) PinOnMirrors(ctx context.Context, needs Needs) (*Session, error) {
	s, err := r.pinOffered(ctx, newestOnMirrors, needs.Paths)
	if err != nil {
		return nil, err
	}
	newest, enough := s.passedOver, s.meets(ctx, needs)
	if newest == 0 && !enough {
		newest = r.NewerVersion(ctx, s)
	}
	if newest == 0 {
		return s, nil
	}
	if !enough || trust.Epoch(newest) != trust.Epoch(s.root.Version) {
		_ = s.Close() // never fails
		return r.At(ctx, newest, needs.Paths...)
	}
	r.opts.Logger.Warn("the mirrors don't have the newest version yet, so this uses theirs; slipway pin --origin takes the newest",
		"version", s.root.Version, "newest", newest)
	return s, nil
}

func (s *Session) meets(ctx context.Context, needs Needs) bool {
	if s.root.Version < needs.AtLeast {
		return false
	}
	_ = s.Locate(ctx, needs.Paths) // which only saves round trips
	for _, path := range needs.Paths {
		if _, err := s.Resolve(ctx, path); err != nil {
			return false
		}
	}
	if needs.Lacks == nil || s.passedOver == 0 {
		return true
	}
	newest, err := s.reader.Peek(ctx, s.passedOver)
	if err != nil {
		return true // it couldn't be read either
	}
	defer newest.Close()
	return !needs.Lacks(ctx, s, newest)
}

// NewerVersion returns the origin's newest version, if that is above a session's and the origin soon says so. Otherwise it returns 0.
func (r *Reader) NewerVersion(ctx context.Context, s *Session) uint64 {
	if s.passedOver != 0 || s.servers.Named() || r.shunsOrigin(s.servers) {
		return s.passedOver
	}
	if newest := r.askOriginsVersion(ctx, s.servers.Origins)(); newest > s.root.Version {
		return newest
	}
	return 0
}
