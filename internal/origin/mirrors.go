package origin

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/mirrorcheck"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
)

const (
	// startChecksEvery is how soon after its first check-in a mirror is checked.
	startChecksEvery = 200 * time.Millisecond
	// checksAtOnce bounds the connections to mirrors. Each mirror has one at most.
	checksAtOnce = 256

	// Every client fetches each new mirror list. So one in which only freshness has
	// changed is signed at most every freshnessEvery, and one with only new weights
	// every weightsEvery.
	freshnessEvery = 5 * time.Second
	weightsEvery   = time.Minute

	// toldCall gets the leader's [fleet.Told], or nil if it has the given sum.
	toldCall control.Call[uint64, fleet.Told] = "/v1/peer/told"
	// toldKey is where a node saves it, as JSON, every saveToldEvery.
	toldKey       = "origin/told/1"
	saveToldEvery = 5 * time.Second
)

func (n *node) newRegister() *fleet.Register {
	told := n.savedTold()
	granted := n.grantedMirrors()
	for name := range told {
		if !granted[name] {
			delete(told, name)
		}
	}
	return fleet.NewRegister(n.originURLs(), n.head().Root, told, time.Now())
}

func (n *node) grantedMirrors() map[string]bool {
	return view(n.replica, func(s *state.State) map[string]bool { return s.Granted(credential.Mirror) })
}

// checkMirrors runs the checks from outside that the register asks for, until the term ends.
func (n *node) checkMirrors(t *term) {
	checker := mirrorcheck.Checker{Store: n.store, Chain: n.board.Chain, Origins: n.originURLs}
	checker.TakenDown = func(file object.ID) bool { return n.takedowns().Check(file) != nil }
	var checks sync.WaitGroup
	defer checks.Wait()
	var running atomic.Int64
	every(t.ctx, startChecksEvery, func() {
		for _, check := range t.register.DueChecks(checksAtOnce-int(running.Load()), time.Now()) {
			running.Add(1)
			checks.Go(func() {
				defer running.Add(-1)
				outcome := checker.Check(t.ctx, check)
				if outcome.WrongBytes {
					n.log.Warn("a mirror serves wrong bytes, and is unlisted", "mirror", check.Name, "cause", outcome.Failure)
				}
				t.register.Checked(check, outcome, time.Now())
			})
		}
	})
}

// nextList returns the mirror list as it should be, and whether to sign it in place of posted.
func (n *node) nextList(t *term, posted trust.MirrorList, now time.Time) (list trust.MirrorList, due bool) {
	t.register.SetTakedownInForce(n.takedowns().InForce())
	granted := n.grantedMirrors()
	revoked := func(m trust.Mirror) bool { return !granted[m.Name] }
	list = trust.MirrorList{Repository: n.config.Repo.Name, Time: now, Origins: n.originURLs()}
	list.Mirrors = slices.DeleteFunc(t.register.Mirrors(posted.Mirrors, now), revoked)

	if posted.Time.IsZero() {
		// This node has lost the last list, but clients may have it. An empty one would replace theirs.
		return list, len(list.Mirrors) > 0 || len(granted) == 0 || t.register.Settled(now)
	}
	same := func(equal func(a, b trust.Mirror) bool) bool {
		return slices.EqualFunc(list.Mirrors, posted.Mirrors, equal)
	}
	switch {
	case n.board.State().MirrorsNote == nil: // its key has been retired
		return list, true
	case !slices.Equal(list.Origins, posted.Origins), !same(func(a, b trust.Mirror) bool { return a.Name == b.Name && a.URL == b.URL }):
		return list, true
	case !same(func(a, b trust.Mirror) bool { return a.Fresh == b.Fresh && a.Relay == b.Relay }):
		return list, now.Sub(t.listsAt) > freshnessEvery
	}
	return list, !slices.Equal(list.Mirrors, posted.Mirrors) && now.Sub(t.listsAt) > weightsEvery
}

// keepTold saves the leader's [fleet.Told] on this node, which may lead next, until ctx ends.
// The table is a lower bound, so one that is old or missing is never wrong.
func (n *node) keepTold(ctx context.Context) {
	saved := n.savedTold().Sum()
	every(ctx, saveToldEvery, func() {
		told, err := n.ownTold(ctx, control.Caller{}, saved)
		if leader := n.standing.Load().Leader; leader.ID != 0 && leader.ID != n.config.ID {
			told, err = toldCall.Do(ctx, n.peers.client(leader), saved)
		}
		if err != nil || told == nil {
			return
		}
		encoded, _ := json.Marshal(told) // a map of strings to numbers always encodes
		if n.store.SetMeta(toldKey, encoded) == nil {
			saved = told.Sum()
		}
	})
}

// ownTold answers a toldCall.
func (n *node) ownTold(_ context.Context, _ control.Caller, sum uint64) (fleet.Told, error) {
	t := n.term.Load()
	if t == nil {
		return nil, errNotLeader
	}
	if told := t.register.Told(); told.Sum() != sum {
		return told, nil
	}
	return nil, nil
}

func (n *node) savedTold() (told fleet.Told) {
	encoded, _ := n.store.Meta(toldKey)
	_ = json.Unmarshal(encoded, &told) // none is saved at first
	return told
}
