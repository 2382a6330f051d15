package origin

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/origin/standing"
	"github.com/harborline/slipway/internal/origin/state"
)

const (
	heartbeatEvery = 30 * time.Second
	// announceEvery is how often the leader looks for news for the mirror list.
	announceEvery = 500 * time.Millisecond
	// Every client fetches each new mirror list. So one in which only freshness has
	// changed is signed at most every freshnessEvery, and one with only new weights
	// every weightsEvery.
	freshnessEvery = 5 * time.Second
	weightsEvery   = time.Minute
)

// An announcer signs the notes that don't go through the log: the heartbeat and
// the mirror list. It lasts for one term as leader.
type announcer struct {
	repository string
	gateway    *gateway
	replica    *replica
	register   *fleet.Register
	originURLs func() []string
	caches     *cacheLister

	lock          *semaphore.Weighted // a mutex that can be given up on, as it is held while a quorum is asked
	lastHeartbeat time.Time
	lastList      time.Time // zero until this term's first
}

func newAnnouncer(repository string, g *gateway, register *fleet.Register, originURLs func() []string) *announcer {
	return &announcer{
		repository: repository, gateway: g, replica: g.replica, register: register, originURLs: originURLs,
		caches: &cacheLister{replica: g.replica, register: register}, lock: semaphore.NewWeighted(1),
	}
}

// announce signs a new heartbeat and a new mirror list, if they are due.
func (a *announcer) announce(ctx context.Context) error {
	if err := a.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer a.lock.Release(1)
	now := time.Now()
	posted := a.replica.board.State()
	a.register.SetOrigins(a.originURLs())
	a.register.SetUnlisted(view(a.replica, (*state.State).UnlistedMirrors))
	a.register.Published(a.replica.head().Version, now) // in case its publisher left before the commit
	list, listDue := a.nextList(posted.Mirrors, now)
	listDue = listDue || !posted.Mirrors.Time.IsZero() && a.caches.due(now)
	heartbeatOld := posted.HeartbeatNote == nil || now.Sub(a.lastHeartbeat) > heartbeatEvery
	if heartbeatOld && a.gateway.standing.Check(standing.ConfirmHead) == nil {
		if err := a.signHeartbeat(ctx, now); err != nil {
			return err
		}
	}
	if !listDue {
		return nil
	}
	return a.signList(ctx, list, now)
}

func (a *announcer) signHeartbeat(ctx context.Context, now time.Time) error {
	// A deposed leader signs nothing. The heartbeat's time is from before this
	// confirmation, so its version really was the newest at that time.
	if err := a.gateway.confirm(ctx); err != nil {
		return err
	}
	a.replica.mu.RLock()
	current := a.replica.state
	signer := current.Signer()
	heartbeat := trust.Heartbeat{Repository: a.repository, Version: current.Head().Version, KeySeq: current.Chain().Seq(), Time: now}
	a.replica.mu.RUnlock()
	a.lastHeartbeat = now
	return signAndPost(heartbeat, signer.SignHeartbeat, a.replica.board.PostHeartbeat)
}

func (a *announcer) signList(ctx context.Context, list trust.MirrorList, now time.Time) (err error) {
	signer := view(a.replica, (*state.State).Signer) // first, since a new key's dates start again
	if list.Time, err = a.dateList(ctx); err != nil {
		return err
	}
	a.lastList = now
	if err := a.caches.sign(signer, list, now); err != nil {
		return err
	}
	return signAndPost(list, signer.SignMirrors, a.replica.board.PostMirrors)
}

// dateList has the log give out the date, which orders the lists. So a later term's list is
// later, whatever the clocks say and whichever lists its leader has missed.
func (a *announcer) dateList(ctx context.Context) (time.Time, error) {
	if err := a.gateway.confirm(ctx); err != nil { // which, unlike a proposal, ends with ctx
		return time.Time{}, err
	}
	now := a.gateway.clock.now(reading{}).Round(0).UTC()
	date := state.NextListDate(a.replica.board.State().MirrorsAt(), now)
	result := a.gateway.propose(state.Command{DateList: date})
	return result.ListDate, result.Err
}

// nextList returns the mirror list as it should be but for its date, and whether to sign it in place of posted.
func (a *announcer) nextList(posted trust.MirrorList, now time.Time) (list trust.MirrorList, due bool) {
	granted := a.replica.grantedMirrors()
	revoked := func(m trust.Mirror) bool { return !granted[m.Name] }
	list = trust.MirrorList{Repository: a.repository, Origins: a.originURLs()}
	list.Mirrors = slices.DeleteFunc(a.register.Mirrors(posted.Mirrors, now), revoked)

	if posted.Time.IsZero() {
		// This node has lost the last list, but clients may have it. An empty one would replace theirs.
		return list, len(list.Mirrors) > 0 || len(granted) == 0 || a.register.Settled(now)
	}
	keyRetired := a.replica.board.State().MirrorsNote == nil
	// Mirrors and clients may hold a later list of the last leader's. The register is no better until it has settled.
	outranked := a.register.Settled(now) && a.lastList.IsZero()
	switch {
	case keyRetired, outranked, !slices.Equal(list.Origins, posted.Origins), !slices.EqualFunc(list.Mirrors, posted.Mirrors, sameAddress):
		return list, true
	case !slices.EqualFunc(list.Mirrors, posted.Mirrors, sameFreshness):
		return list, now.Sub(a.lastList) > freshnessEvery
	}
	return list, !slices.Equal(list.Mirrors, posted.Mirrors) && now.Sub(a.lastList) > weightsEvery
}

func sameAddress(a, b trust.Mirror) bool   { return a.Name == b.Name && a.URL == b.URL }
func sameFreshness(a, b trust.Mirror) bool { return a.Fresh == b.Fresh && a.Relay == b.Relay }

func signAndPost[T any](document T, sign func(T) ([]byte, error), post func([]byte) error) error {
	note, err := sign(document)
	if err != nil {
		return err
	}
	return post(note)
}
