package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	nodeTimeout = 2 * time.Second
	// followerWait is how long the followers get once the leader has answered.
	followerWait = 200 * time.Millisecond
	// viewAge is how long a node may give the same view of the fleet.
	viewAge   = time.Second
	pollEvery = 100 * time.Millisecond
)

// Status is the origin and its fleet, as one node sees them. It comes from the
// public pages, so it needs no key, and is not signed.
type Status struct {
	wire.Status
	fleet.View
	listed int // mirrors on the signed list, which outlasts a change of leader
	node   *wire.Client
}

func (s Status) fromLeader() bool {
	return slices.ContainsFunc(s.Members, func(m wire.Member) bool { return m.Leader && m.Healthy && m.Address == s.Name })
}

// ReadStatus returns the leader's view. If no node leads within timeout, it
// returns an error beside whatever another node says.
func ReadStatus(ctx context.Context, repo config.Repo, timeout time.Duration) (Status, error) {
	return poll(ctx, repo, askOrigin, timeout, func(Status) error { return nil })
}

// A Goal is a state of the fleet to wait for.
type Goal struct {
	Version uint64
	// Stage, if set, is what to wait for in place of a version. It is waited for as it grows.
	Stage control.StageRevision
	// Observe, if set, sees each status on the way.
	Observe func(Status)
	// Fraction is the share of all known mirrors, silent ones included, that must
	// hold the version. Zero means every running mirror. At least one always must.
	Fraction float64
	// Deadline ends the wait, whatever its progress. Zero means none.
	Deadline time.Duration
}

// AwaitFleet returns once the fleet meets the goal. It fails at the goal's
// deadline or, if that has none, once the fleet has come no closer for timeout.
// It fails at once, with [fail.ErrExpired], for a version that a recovery went on without.
func AwaitFleet(ctx context.Context, repo config.Repo, goal Goal, timeout time.Duration) (Status, error) {
	if goal.Stage.Name != "" && goal.Stage.Revision == 0 {
		delay.For(ctx, viewAge) // or a revision that was saved before this call could be missed
	}
	unmet := func(s Status) error { return cmp.Or(s.checkKept(ctx, repo, goal.Version), goal.unmet(s)) }
	if goal.Deadline == 0 {
		return poll(ctx, repo, askOrigin, timeout, unmet)
	}
	waiting, cancel := context.WithTimeout(ctx, goal.Deadline)
	defer cancel()
	status, err := poll(waiting, repo, askOrigin, goal.Deadline, unmet)
	if errors.Is(err, fail.ErrUnavailable) && ctx.Err() == nil {
		err = fail.As(fail.ErrUnavailable, "gave up after %v: %v", goal.Deadline, err)
	}
	return status, err
}

// checkKept fails unless the origin's later versions descend from that one. Only the key lists tell, once there has been a recovery.
func (s Status) checkKept(ctx context.Context, repo config.Repo, version uint64) error {
	if version == 0 || s.Version < version || trust.Epoch(version) == trust.Epoch(s.Version) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	chain, err := repo.Chain()
	if err != nil {
		return err
	}
	head, err := s.node.Head(ctx, false)
	var note []byte
	if err == nil {
		note, err = s.node.KeyList(ctx, head.KeySeq)
	}
	if err != nil {
		return fail.As(fail.ErrUnavailable, "the newest key list: %v", err)
	}
	keys, err := chain.OpenKeyList(note)
	if err != nil {
		return err
	}
	if keys.Before(version+1) != version {
		return fail.As(fail.ErrExpired, "the origin has been recovered without version %d, so no mirror will get it; publish its changes again", version)
	}
	// The range also covers the uncommitted end of the recovered log, whose numbers other nodes may have given to other changes. Those expire at once.
	last := keys.Before((trust.Epoch(version)+1)*trust.EpochSize + 1)
	for _, witness := range []uint64{version, last} {
		if _, err := s.node.Root(ctx, witness); !errors.Is(err, fail.ErrExpired) {
			return err
		}
	}
	return fail.As(fail.ErrExpired, "version %d is from before a recovery and has expired, so nothing shows that it was kept: "+
		"look for its changes in version %d, and wait for that", version, s.Version)
}

// unmet says how s falls short of the goal.
func (g *Goal) unmet(s Status) error {
	if g.Observe != nil {
		g.Observe(s)
	}
	what := fmt.Sprint("version ", g.Version)
	view, spreading := s.Stage(g.Stage.Name)
	if g.Stage.Name != "" {
		if !spreading {
			return fmt.Errorf(`no stage %q is spreading; check its name with "slipway stage", and start it with "slipway stage spread"`, g.Stage.Name)
		}
		g.Stage.Revision = max(g.Stage.Revision, view.Revision)
		what = fmt.Sprint("stage ", g.Stage)
	}
	if s.Version < g.Version {
		return fmt.Errorf("the origin is at version %d", s.Version)
	}
	var holding, running int
	var lacking []string
	var left uint64
	for _, m := range s.Mirrors {
		if !m.Alive {
			continue
		}
		running++
		switch stage := m.Stages[g.Stage.Name]; {
		case m.Version < g.Version:
			lacking = append(lacking, fmt.Sprintf("%s (at %d)", m.Name, m.Version))
			left += m.Left
		case m.Withheld:
			lacking = append(lacking, m.Name+" (which offers no version)")
		case stage.Held < g.Stage.Revision, !stage.Holds(view.Stage):
			lacking = append(lacking, m.Name)
			left += m.Left + stage.Left
		default:
			holding++
		}
	}
	known := len(s.Mirrors) + s.Unheard
	if !s.Settled { // any of the others may yet check in
		known = max(known, s.listed)
		running += known - len(s.Mirrors)
	}

	met := holding == running
	if g.Fraction > 0 {
		met = float64(holding)/float64(known) >= g.Fraction
	}
	if met && holding > 0 && view.Preparing > 0 {
		return fmt.Errorf("the origin has been preparing the landing of %s for %v", what, view.Preparing)
	}
	if met && holding > 0 {
		return nil
	}
	text := fmt.Sprintf("%d of %d mirrors have %s", holding, known, what)
	if known > running {
		text += fmt.Sprintf("; %d silent", known-running)
	}
	if !s.Settled && known > len(s.Mirrors) {
		text += "; the leader is new, and has yet to hear from some"
	}
	if len(lacking) > 0 {
		text += fmt.Sprintf("; %d bytes to go for %s", left, strings.Join(lacking[:min(len(lacking), 10)], ", "))
	}
	return errors.New(text)
}

// poll asks the origin until unmet returns nil, or has said the same for timeout.
// A [fail.ErrExpired] from unmet is final.
func poll(ctx context.Context, repo config.Repo, ask func(context.Context, config.Repo) (Status, error), timeout time.Duration, unmet func(Status) error) (Status, error) {
	var status Status
	var problem error
	var lastUnmet string
	for deadline := time.Now().Add(timeout); ; {
		answer, err := ask(ctx, repo)
		if ctx.Err() == nil || problem == nil {
			status = answer
			problem = err
		}
		if err == nil {
			problem = unmet(answer)
			if problem == nil || errors.Is(problem, fail.ErrExpired) {
				return answer, problem
			}
			if problem.Error() != lastUnmet {
				lastUnmet = problem.Error()
				deadline = time.Now().Add(timeout)
			}
		}
		late := time.Now().After(deadline) || !delay.For(ctx, pollEvery)
		if errors.Is(ctx.Err(), context.Canceled) {
			return status, ctx.Err()
		}
		if late {
			return status, fail.As(fail.ErrUnavailable, "%v", problem)
		}
	}
}

type nodeAnswer struct {
	Status
	err error
}

// askOrigin asks all nodes at once, and any other that one of them takes for the leader.
func askOrigin(ctx context.Context, repo config.Repo) (best Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	answers := make(chan nodeAnswer, 2*len(repo.Origins))
	asked := map[string]bool{}
	ask := func(address string) {
		if !asked[address] && len(asked) < cap(answers) {
			asked[address] = true
			go func() {
				status, err := askNode(ctx, "http://"+address)
				answers <- nodeAnswer{status, err}
			}()
		}
	}
	for _, address := range repo.Origins {
		ask(address)
	}
	problems := map[string][]string{}              // by node
	for heard := 0; heard != len(asked); heard++ { // asked grows
		a := <-answers
		problems[a.Name] = a.Problems
		switch {
		case best.fromLeader():
		case a.fromLeader():
			best = a.Status
			err = a.err
			giveUp := time.AfterFunc(followerWait, cancel)
			defer giveUp.Stop()
		case a.err != nil && best.Role == "":
			err = fmt.Errorf("no origin node answers: %w", a.err)
		case a.err != nil:
		default:
			best = a.Status
			err = errors.New("the origin has no leader")
			for _, m := range a.Members {
				if m.Leader {
					ask(m.Address)
				}
			}
		}
	}
	best.addProblems(problems)
	return best, err
}

// addProblems adds what the other nodes say of themselves. With no leader they mostly say the same.
func (s *Status) addProblems(byNode map[string][]string) {
	delete(byNode, s.Name)
	for _, node := range slices.Sorted(maps.Keys(byNode)) {
		for _, problem := range byNode[node] {
			if s.fromLeader() || !slices.Contains(s.Problems, problem) {
				s.Problems = append(s.Problems, node+" says: "+problem)
			}
		}
	}
}

func askNode(ctx context.Context, url string) (s Status, err error) {
	s.node = wire.NewClient(url, http.DefaultClient)
	s.Status, err = s.node.Status(ctx)
	if err != nil {
		return s, err
	}
	if !s.fromLeader() {
		return s, nil
	}
	err = s.readFleet(ctx)
	return s, err
}

// readFleet gets the leader's view of the mirrors, which any node passes on.
func (s *Status) readFleet(ctx context.Context) error {
	list, _ := s.node.Mirrors(ctx) // a new leader may have none yet
	s.listed = bytes.Count(list, []byte("\nmirror "))
	return s.node.Fleet(ctx, &s.View)
}
