package origin

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/origin/standing"
	"github.com/harborline/slipway/internal/trust"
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

	lock          *semaphore.Weighted // a mutex that can be given up on, as it is held while a quorum is asked
	lastHeartbeat time.Time
	lastList      time.Time // zero until this term's first
	lastDate      reading   // of listDate, when that list was signed

	mu sync.Mutex
	// forgotten is the time of the latest list that a mirror has shown, under key list forgottenSeq.
	forgotten    time.Time
	forgottenSeq uint64
}

func newAnnouncer(repository string, g *gateway, register *fleet.Register, originURLs func() []string) *announcer {
	return &announcer{
		repository: repository, gateway: g, replica: g.replica, register: register, originURLs: originURLs,
		lock: semaphore.NewWeighted(1),
	}
}

// announce signs a new heartbeat and a new mirror list, if they are due.
func (a *announcer) announce(ctx context.Context) error {
	if err := a.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer a.lock.Release(1)
	now := time.Now()
	board := a.replica.board
	posted := board.State()
	a.register.SetOrigins(a.originURLs())
	a.register.Published(a.replica.head().Version, now) // in case its publisher left before the commit
	list, listDue := a.nextList(posted.Mirrors, now)
	heartbeatOld := posted.HeartbeatNote == nil || now.Sub(a.lastHeartbeat) > heartbeatEvery
	heartbeatDue := heartbeatOld && a.gateway.standing.Check(standing.ConfirmHead) == nil
	if !listDue && !heartbeatDue {
		return nil
	}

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

	if heartbeatDue {
		a.lastHeartbeat = now
		if err := signAndPost(heartbeat, signer.SignHeartbeat, board.PostHeartbeat); err != nil {
			return err
		}
	}
	if !listDue {
		return nil
	}
	a.lastDate = reading{list.Time, now}
	// A list replaces only an earlier one, whatever the clocks say.
	if latest := a.latestList(); !list.Time.Round(0).After(latest) {
		list.Time = latest.Add(time.Millisecond)
	}
	a.lastList = now
	return signAndPost(list, signer.SignMirrors, board.PostMirrors)
}

// listDate is this node's time, unless most members' clocks show that to be slow. A list that
// is dated too early may lose to one of the last leader's.
func (a *announcer) listDate() time.Time {
	clock := a.gateway.clock
	own := clock.own().Round(0)
	if agreed := clock.now(reading{}); agreed.After(own) {
		return agreed
	}
	return own
}

// noteList takes the list, if any, that a mirror has sent because an earlier leader
// signed it and this one lacks it. It returns the latest list's time.
func (a *announcer) noteList(note []byte) time.Time {
	chain := a.replica.board.Chain()
	if list, err := chain.OpenMirrors(note); err == nil {
		a.mu.Lock()
		if a.forgottenSeq != chain.Seq() || list.Time.After(a.forgotten) {
			a.forgotten = list.Time
			a.forgottenSeq = chain.Seq()
		}
		a.mu.Unlock()
	}
	return a.latestList()
}

// latestList returns the latest time in any list that the current key is known to have signed.
func (a *announcer) latestList() time.Time {
	posted := a.replica.board.State()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.forgottenSeq == posted.Chain.Seq() && a.forgotten.After(posted.MirrorsAt()) {
		return a.forgotten
	}
	return posted.MirrorsAt()
}

// nextList returns the mirror list as it should be, and whether to sign it in place of posted.
func (a *announcer) nextList(posted trust.MirrorList, now time.Time) (list trust.MirrorList, due bool) {
	a.register.SetTakedownInForce(a.replica.takedowns().InForce())
	granted := a.replica.grantedMirrors()
	revoked := func(m trust.Mirror) bool { return !granted[m.Name] }
	list = trust.MirrorList{Repository: a.repository, Time: a.listDate(), Origins: a.originURLs()}
	list.Mirrors = slices.DeleteFunc(a.register.Mirrors(posted.Mirrors, now), revoked)

	if posted.Time.IsZero() {
		// This node has lost the last list, but clients may have it. An empty one would replace theirs.
		return list, len(list.Mirrors) > 0 || len(granted) == 0 || a.register.Settled(now)
	}
	keyRetired := a.replica.board.State().MirrorsNote == nil
	// Mirrors and clients may hold a later list of the last leader's. The register is no better until it has settled.
	clockWasSlow := list.Time.Sub(a.lastDate.now()) > clockTolerance
	outranked := a.register.Settled(now) && (a.lastList.IsZero() || clockWasSlow || a.latestList().After(posted.Time))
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
