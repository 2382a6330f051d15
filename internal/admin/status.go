package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/wire"
)

const (
	nodeTimeout = 2 * time.Second
	pollEvery   = 100 * time.Millisecond
)

// Status is the origin and its fleet, as one node sees them. It comes from the
// public pages, so it needs no key, and is not signed.
type Status struct {
	wire.Status
	fleet.View
	listed int // mirrors on the signed list, which outlasts a change of leader
}

func (s Status) led() bool {
	return slices.ContainsFunc(s.Members, func(m wire.Member) bool { return m.Leader && m.Healthy && m.Address == s.Name })
}

// ReadStatus returns the leader's view. If no node leads within timeout, it
// returns an error beside whatever another node says.
func ReadStatus(ctx context.Context, repo config.Repo, timeout time.Duration) (Status, error) {
	return poll(ctx, repo, timeout, func(Status) error { return nil })
}

// AwaitFleet returns once the origin and every running mirror hold version, or
// when none of them has come closer for timeout.
func AwaitFleet(ctx context.Context, repo config.Repo, version uint64, timeout time.Duration) (Status, error) {
	return poll(ctx, repo, timeout, func(s Status) error {
		if s.Version < version {
			return fmt.Errorf("the origin is at version %d", s.Version)
		}
		var behind []string
		var left uint64
		for _, m := range s.Mirrors {
			if m.Alive && m.Version < version {
				behind, left = append(behind, fmt.Sprintf("%s (at %d)", m.Name, m.Version)), left+m.Left
			}
		}
		if len(behind) > 0 {
			return fmt.Errorf("%d mirrors lack version %d, with %d bytes to go: %s", len(behind), version, left, strings.Join(behind[:min(len(behind), 10)], ", "))
		}
		if !s.Settled && len(s.Mirrors) < max(s.listed, 1) {
			return errors.New("the leader is new, and may not have heard from every mirror")
		}
		return nil
	})
}

// poll asks the origin until unmet returns nil. A change in what it returns is progress.
func poll(ctx context.Context, repo config.Repo, timeout time.Duration, unmet func(Status) error) (Status, error) {
	var last string
	for deadline := time.Now().Add(timeout); ; {
		status, err := askOrigin(ctx, repo)
		if err == nil {
			if err = unmet(status); err == nil {
				return status, nil
			}
			if err.Error() != last {
				last, deadline = err.Error(), time.Now().Add(timeout)
			}
		}
		if time.Now().After(deadline) {
			return status, fail.As(fail.ErrUnavailable, "%v", err)
		}
		if !delay.For(ctx, pollEvery) {
			return status, ctx.Err()
		}
	}
}

// askOrigin asks all nodes at once, and any other that one of them takes for the leader.
func askOrigin(ctx context.Context, repo config.Repo) (best Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	type answer struct {
		Status
		err error
	}
	answers, asked := make(chan answer, 2*len(repo.Origins)), map[string]bool{}
	ask := func(address string) {
		if !asked[address] && len(asked) < cap(answers) {
			asked[address] = true
			go func() {
				status, err := askNode(ctx, "http://"+address)
				answers <- answer{status, err}
			}()
		}
	}
	for _, address := range repo.Origins {
		ask(address)
	}
	for heard := 0; heard != len(asked); heard++ { // asked grows
		switch a := <-answers; {
		case a.led():
			return a.Status, a.err
		case a.err != nil && best.Role == "":
			err = fmt.Errorf("no origin node answers: %w", a.err)
		case a.err != nil:
		default:
			best, err = a.Status, errors.New("the origin has no leader")
			for _, m := range a.Members {
				if m.Leader {
					ask(m.Address)
				}
			}
		}
	}
	return best, err
}

func askNode(ctx context.Context, url string) (s Status, err error) {
	node := wire.NewClient(url, http.DefaultClient)
	if s.Status, err = node.Status(ctx); err != nil || !s.led() {
		return s, err
	}
	list, err := node.Mirrors(ctx)
	if err != nil {
		return s, err
	}
	s.listed = bytes.Count(list, []byte("\nmirror "))
	s.View, err = node.Fleet(ctx)
	return s, err
}
