package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
	"github.com/harborline/slipway/internal/read/session/serverset"
)

const (
	// staleAfter is how long proof that a version was the newest stays convincing.
	staleAfter = 10 * time.Minute
	// heartbeatLag is how much older than a server's newest version its heartbeat can be. The origin signs two in that time.
	heartbeatLag = time.Minute
	// lingerNamed is [serverset.Linger] for servers that the caller named.
	lingerNamed = 500 * time.Millisecond
	retryPause  = 200 * time.Millisecond
	// staleOfferWait bounds a pin that has only stale offers, as all are by a wrong clock.
	staleOfferWait = 7 * time.Second
)

// ErrNothingPublished is the origin's word that it has no version yet. It Is fail.ErrNotFound.
var ErrNothingPublished = fail.As(fail.ErrNotFound, "nothing has been published yet")

// offer is a server's verified head.
type offer struct {
	root      trust.SignedRoot
	heartbeat trust.Heartbeat // zero if it had none that verifies
	lists     []listOffer
	takedowns uint64 // the serial that the server claims
	behind    bool   // by the server's own word
}

// newestAt is the last moment at which the root is proven to have been the
// newest. A replaying server can't move it forward.
// A time far ahead proves nothing: after one jump of the origin's clock, stamps
// stay ahead until that date, and every stale server would look fresh.
func (o offer) newestAt() (at time.Time) {
	credible := func(t time.Time) bool { return t.After(at) && time.Until(t) < staleAfter }
	stamp := time.Unix(o.root.Stamp, 0)
	if o.heartbeat.Version <= o.root.Version && credible(o.heartbeat.Time) {
		at = o.heartbeat.Time
		if stamp.Sub(at) > heartbeatLag { // a burst has put it ahead of the clock
			return at
		}
	}
	if credible(stamp) {
		return stamp
	}
	return at
}

func (o offer) fresh() bool { return time.Since(o.newestAt()) < staleAfter }

// Pin opens a session on the newest version on offer, never below the floor.
// Paths that the caller expects to read are asked for meanwhile, which saves a
// round trip or more and has no bearing on the version chosen.
func (r *Reader) Pin(ctx context.Context, expected ...string) (*Session, error) {
	return r.pinOffered(ctx, newestOffered, expected)
}

// A goal is the version that a pin seeks.
type goal int

const (
	newestOffered goal = iota
	newestOnMirrors
	// originsHead asks only origin nodes, each of which must confirm its head with a quorum.
	originsHead
)

func (r *Reader) pinOffered(ctx context.Context, want goal, expected []string) (*Session, error) {
	return retry(ctx, r, len(r.opts.Mirrors) == 0, func(ctx context.Context) (*Session, error) {
		set := r.chooseServers(ctx)
		if set.Named() {
			return r.pin(ctx, set, [][]*wire.Client{set.Mirrors}, newestOffered, lingerNamed, expected)
		}
		return r.pin(ctx, set, set.ExploringWaves(), want, serverset.Linger, expected)
	})
}

// PinOrFloor is Pin for a caller that must go on while the servers are behind the floor, or there is no room to raise it.
// It then opens the floor's version, most of which they have.
func (r *Reader) PinOrFloor(ctx context.Context) (*Session, error) {
	s, err := r.Pin(ctx)
	if !someBehind(err) && !isFull(err) {
		return s, err
	}
	floor, floorErr := r.floor.highest()
	if floor.Version == 0 {
		return nil, cmp.Or(floorErr, err)
	}
	if isFull(err) {
		r.opts.Logger.Warn("there is no room to save a newer version's root, so this stays at its version", "version", floor.Version, "error", err)
	}
	return r.At(ctx, floor.Version)
}

// behindError is an offer below the floor.
type behindError struct{ offered, seen uint64 }

func (e behindError) Error() string {
	return fmt.Sprintf("it offers version %d, and this client has seen %d", e.offered, e.seen)
}

// someBehind reports whether a pin failed though a server offered a version.
func someBehind(err error) bool {
	said, _ := errors.AsType[hedge.Refusals](err)
	return slices.ContainsFunc(said, func(r hedge.Reply[struct{}]) bool { return errors.As(r.Err, new(behindError)) })
}

// PinOrigin opens a session on the origin's head: no version acknowledged
// before the call is newer. Content still comes from mirrors where they have it.
func (r *Reader) PinOrigin(ctx context.Context) (*Session, error) {
	return retry(ctx, r, true, func(ctx context.Context) (*Session, error) {
		set := r.known()
		origins := set.Origins
		if set.Named() {
			origins = r.servers(set.OriginURLs)
		}
		learnt := slices.DeleteFunc(slices.Clone(origins), r.inRepoFile)
		s, err := r.pin(ctx, set, hedge.Waves(slices.Concat(serverset.Without(origins, learnt), learnt), 1), originsHead, 0, nil)
		if r.OriginIsEmpty(err) {
			return nil, ErrNothingPublished
		}
		return s, err
	})
}

// OriginIsEmpty reports whether a pin failed because a node said that there is no version, which for
// a pin of the head it confirms with a quorum. That word isn't signed, so a client that has seen a version doesn't take it.
func (r *Reader) OriginIsEmpty(pinErr error) bool {
	said, _ := errors.AsType[hedge.Refusals](pinErr)
	empty := func(reply hedge.Reply[struct{}]) bool {
		return errors.Is(reply.Err, wire.ErrNoVersion) && r.inRepoFile(reply.From)
	}
	if !slices.ContainsFunc(said, empty) || errors.Is(pinErr, fail.ErrCorrupt) {
		return false
	}
	floor, err := r.floor.highest()
	return err == nil && floor.Version == 0
}

func (r *Reader) inRepoFile(origin *wire.Client) bool {
	return slices.Contains(r.opts.Repo.OriginURLs(), origin.String())
}

// newestElsewhere returns the highest version that repo.toml's nodes and some mirrors soon offer.
func (r *Reader) newestElsewhere(ctx context.Context, set serverset.Set) uint64 {
	ctx, cancel := context.WithTimeout(ctx, 2*hedge.Delay)
	defer cancel()
	servers := slices.Concat(r.servers(r.opts.Repo.OriginURLs()), set.Mirrors[:min(len(set.Mirrors), serverset.SampleSize)])
	ask := func(ctx context.Context, c *wire.Client) (offer, error) { return r.askHead(ctx, c, false) }
	best, _ := r.bestOffer(hedge.Ask(ctx, [][]*wire.Client{servers}, ask, func(offer) bool { return false }, 0))
	return best.root.Version
}

// retry repeats an attempt that needs the origin through a start or an election, and any attempt while a server is silent.
func retry[T any](ctx context.Context, r *Reader, needsOrigin bool, attempt func(context.Context) (T, error)) (result T, err error) {
	if err := r.state.reloadKeys(); err != nil {
		return result, err
	}
	ctx = r.timed(ctx)
	for deadline := time.Now().Add(r.opts.Timeout); ; {
		result, err = attempt(ctx)
		if (!needsOrigin && !someSilent(err)) || !mayPass(err) || !time.Now().Before(deadline) {
			return result, err
		}
		if needsOrigin && !delay.For(ctx, retryPause) {
			return result, fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}

func someSilent(err error) bool {
	said, _ := errors.AsType[hedge.Refusals](err)
	return slices.ContainsFunc(said, func(r hedge.Reply[struct{}]) bool { return errors.Is(r.Err, hedge.ErrSilent) })
}

// mayPass reports whether a failure could end by itself. One server's lies don't
// end the wait for another that is down.
func mayPass(err error) bool {
	said, _ := errors.AsType[hedge.Refusals](err)
	down := func(r hedge.Reply[struct{}]) bool {
		return errors.Is(r.Err, fail.ErrUnavailable) && !hedge.LacksVersion(r.Err)
	}
	return errors.Is(err, fail.ErrUnavailable) || slices.ContainsFunc(said, down)
}

// pin asks servers for their heads, raises the floor to the one that it takes, and opens a session
// on that. See [hedge.Ask] for waves and linger.
func (r *Reader) pin(ctx context.Context, set serverset.Set, waves [][]*wire.Client, want goal, linger time.Duration, expected []string) (_ *Session, err error) {
	linearizable := want == originsHead
	floor, err := r.floor.highest()
	if err != nil {
		return nil, err
	}
	if set.Named() {
		set.Feed(r.pool) // so that the pool hears of those that fail here
	}
	early := r.startEarlyLookup(ctx, waves[0][0], 0, expected)
	defer early.cancelIf(&err)
	ask := func(ctx context.Context, c *wire.Client) (offer, error) {
		seen := floor.Version
		if linearizable && !r.inRepoFile(c) { // it may have joined since, or a recovery may have left it behind
			seen = max(seen, r.newestElsewhere(ctx, set))
		}
		o, err := r.askHead(ctx, c, linearizable)
		// A server that fails is also a poor source of content, unless it was only cut short.
		excused := errors.Is(ctx.Err(), context.Canceled)
		if set.Named() { // one that refuses at once may be restarting, and is cheap to ask again
			excused = errors.Is(err, syscall.ECONNREFUSED)
		}
		if err != nil {
			if !excused {
				r.pool.BackOff(c, err)
			}
			return o, err
		}
		if o.root.Version < seen {
			return o, behindError{o.root.Version, seen}
		}
		return o, nil
	}
	// A stale offer is kept, but further servers are asked in the hope of a better one.
	hoping, giveUp := context.WithCancel(ctx)
	defer giveUp()
	began := time.Now()
	superseded, originsVersion := func(offer) bool { return false }, func() uint64 { return 0 }
	// With no floor, the client may follow a job on another machine that has read a newer version.
	if floor.Version == 0 && !linearizable && !r.shunsOrigin(set) {
		originsVersion = r.askOriginsVersion(hoping, set.Origins)
		superseded = func(o offer) bool { return o.behind || o.root.Version < originsVersion() }
	}
	enough := func(o offer) bool {
		if linearizable || (o.fresh() && !superseded(o)) {
			return true
		}
		hope := staleOfferWait
		if want == newestOnMirrors && o.fresh() { // it will do
			hope = originWait
		}
		time.AfterFunc(hope-time.Since(began), giveUp)
		return false
	}
	replies := hedge.Ask(hoping, waves, ask, enough, linger)
	if !linearizable {
		replies = serverset.Sweep(ctx, r.chooser, set, replies, ask)
	}
	set = serverset.Learn(ctx, r.chooser, set, replies)

	best, holders := r.bestOffer(replies)
	if len(holders) == 0 {
		return nil, fmt.Errorf("no server offers a version: %w", hedge.Refused(ctx, replies))
	}
	if !linearizable && !best.fresh() {
		r.opts.Logger.Warn("no server could show that this version is still the newest; the servers or this machine's clock may be off",
			"version", best.root.Version, "last_known_newest", best.newestAt().UTC().Format(time.RFC3339))
	}
	var passedOver uint64
	if want == newestOnMirrors {
		if older, mirrors := r.mirrorsOffer(ctx, set, replies, best, holders); len(mirrors) > 0 {
			passedOver = best.root.Version
			best, holders = older, mirrors
		} else if newest := originsVersion(); newest > best.root.Version { // a silent mirror has used up the time to ask it
			passedOver = newest
		}
	}
	best.lists = listOffers(replies)
	if sources := r.listSources(best.lists, set); !set.Named() && sources != nil && r.listAged() {
		r.inBackground(func(ctx context.Context) { _ = r.refreshList(ctx, sources, best.lists...) })
	}

	floor, err = r.raise(best.root)
	if err != nil {
		return nil, err
	}
	if floor.Version > best.root.Version { // another process got further meanwhile
		return r.newSession(offer{root: floor}, set, holders, false, early), nil
	}
	s := r.newSession(best, set, holders, true, early)
	s.passedOver = passedOver
	return s, nil
}

// bestOffer returns the highest version among the replies, and the servers that
// offered it. It marks as failed any reply whose key has turned out to be retired.
func (r *Reader) bestOffer(replies []hedge.Reply[offer]) (best offer, holders []*wire.Client) {
	for i, reply := range replies {
		o := reply.Value
		if reply.Err == nil {
			_, replies[i].Err = r.state.chain().OpenRoot(o.root.Note)
		}
		if replies[i].Err != nil || o.root.Version < best.root.Version {
			continue
		}
		if o.root.Version > best.root.Version {
			best = o
			holders = nil
		} else if o.newestAt().After(best.newestAt()) {
			best = o
		}
		holders = append(holders, reply.From)
	}
	return best, holders
}

func (r *Reader) askHead(ctx context.Context, c *wire.Client, linearizable bool) (offer, error) {
	head, err := c.Head(ctx, linearizable)
	if err != nil {
		return offer{}, err
	}
	_ = r.fetchKeyLists(ctx, c, head.KeySeq) // to learn of a rotation even while the old key still explains the root
	root, err := r.openRoot(ctx, c, head.Root)
	if err != nil {
		return offer{}, err
	}
	heartbeat, _ := r.state.chain().OpenHeartbeat(head.Heartbeat) // without one, the offer is merely stale
	return offer{root, heartbeat, []listOffer{{c, head.MirrorsAt}}, head.Takedowns, head.Behind}, nil
}

// At opens a session on the version named, which may be below the floor. It
// takes expected paths as Pin does.
func (r *Reader) At(ctx context.Context, version uint64, expected ...string) (*Session, error) {
	return r.open(ctx, version, true, expected)
}

// Peek is At for a caller that gives nothing of the version to anyone. It leaves the floor where it is.
func (r *Reader) Peek(ctx context.Context, version uint64) (*Session, error) {
	return r.open(ctx, version, false, nil)
}

func (r *Reader) open(ctx context.Context, version uint64, raises bool, expected []string) (*Session, error) {
	if version == 0 {
		return nil, fail.As(fail.ErrNotFound, "there is no version 0")
	}
	return retry(ctx, r, len(r.opts.Mirrors) == 0, func(ctx context.Context) (_ *Session, err error) {
		set := r.chooseServers(ctx)
		early := r.startEarlyLookup(ctx, set.Waves()[0][0], version, expected)
		defer early.cancelIf(&err)
		root, holders, err := r.findRoot(ctx, &set, version)
		confirmed := err == nil
		if !confirmed {
			// A mirror that skipped the version has no root for it, but may well have
			// its content. This client has the root if it has pinned it before.
			root, holders, err = r.savedRoot(version, err)
		}
		if err == nil && raises {
			_, err = r.raise(root)
		}
		if err != nil {
			return nil, err
		}
		return r.newSession(offer{root: root}, set, holders, confirmed, early), nil
	})
}

// FirstHolder returns the first of the caller's servers to show that it still has a version. If none does,
// the error is fail.ErrExpired if any says so.
func (r *Reader) FirstHolder(ctx context.Context, version uint64, urls []string) (string, error) {
	servers := r.trustedServers(urls)
	// The time is short, and the origin comes last, so there are only two waves.
	n := min(len(servers), 1)
	replies := hedge.Ask(ctx, [][]*wire.Client{servers[:n], servers[n:]}, r.askRoot(version), hedge.AnyAnswer, 0)
	if holders := succeeded(servers, replies); len(holders) > 0 {
		return urls[slices.Index(servers, holders[0])], nil
	}
	if slices.ContainsFunc(replies, func(r hedge.Reply[trust.SignedRoot]) bool { return errors.Is(r.Err, fail.ErrExpired) }) {
		return "", errExpired(version)
	}
	return "", hedge.Refused(ctx, replies)
}

// OriginExpired reports whether the first origin node to answer has let a version go. [Reader.At] would also hear out each silent server, in case it has kept it.
func (r *Reader) OriginExpired(ctx context.Context, version uint64) bool {
	expired, _, _ := hedge.First(ctx, [][]*wire.Client{r.known().Origins}, func(ctx context.Context, c *wire.Client) (bool, error) {
		_, err := c.Root(ctx, version)
		if errors.Is(err, fail.ErrExpired) {
			return true, nil
		}
		return false, err
	})
	return expired
}

// SeemsYoung reports whether a version that this client has seen is, by its stamp, far from expiring.
func (r *Reader) SeemsYoung(version uint64) bool {
	root, err := r.floor.saved(version)
	return err == nil && young(offer{root: root}.newestAt(), root.Retention)
}

// findRoot returns a version's root and the servers that gave it, or says why
// none did. It reorders set by what it learns of the servers' speed.
func (r *Reader) findRoot(ctx context.Context, set *serverset.Set, version uint64) (root trust.SignedRoot, holders []*wire.Client, err error) {
	linger := serverset.Linger
	if set.Named() {
		linger = 0
	}
	replies := hedge.Ask(ctx, set.ExploringWaves(), r.askRoot(version), hedge.AnyAnswer, linger)
	replies = serverset.Sweep(ctx, r.chooser, *set, replies, r.askRoot(version))
	*set = serverset.Learn(ctx, r.chooser, *set, replies)
	for _, reply := range replies {
		if reply.Err == nil {
			root = reply.Value
			holders = append(holders, reply.From)
		}
	}
	if len(holders) > 0 {
		return root, holders, nil
	}

	err = hedge.Refused(ctx, replies)
	said, ok := errors.AsType[hedge.Refusals](err)
	if !ok {
		return root, nil, err
	}
	if set.Expired(said, r.SeemsYoung(version)) {
		return root, nil, errExpired(version)
	}
	if origins := set.OriginsLacking(said); len(origins) > 0 {
		head, _, err := hedge.First(ctx, hedge.Waves(origins, 1), func(ctx context.Context, c *wire.Client) (offer, error) { return r.askHead(ctx, c, true) })
		if err == nil && head.root.Version < version {
			return root, nil, fail.As(fail.ErrNotFound, "there is no version %d: the newest is %d", version, head.root.Version)
		}
	}
	return root, nil, fmt.Errorf("no server can give version %d: %w", version, err)
}

// savedRoot is the fallback when findRoot has failed with cause. It returns this client's own copy of the root,
// and the servers that are up but lack the version. It returns cause if there is no such copy or server, or the
// version has expired.
func (r *Reader) savedRoot(version uint64, cause error) (root trust.SignedRoot, live []*wire.Client, err error) {
	said, _ := errors.AsType[hedge.Refusals](cause)
	for _, reply := range said {
		if errors.Is(reply.Err, wire.ErrNotHeld) {
			live = append(live, reply.From)
		}
	}
	root, err = r.floor.saved(version)
	if err == nil {
		_, err = r.state.chain().OpenRoot(root.Note) // its key may have been retired since
	}
	if err != nil || len(live) == 0 {
		return root, nil, cause
	}
	return root, live, nil
}

func (r *Reader) askRoot(version uint64) hedge.Question[trust.SignedRoot] {
	return func(ctx context.Context, c *wire.Client) (trust.SignedRoot, error) {
		note, err := c.Root(ctx, version)
		if err != nil {
			return trust.SignedRoot{}, err
		}
		root, err := r.openRoot(ctx, c, note)
		if err != nil {
			return root, err
		}
		if root.Version != version {
			return root, fail.As(fail.ErrCorrupt, "it sent the root of version %d for %d", root.Version, version)
		}
		return root, nil
	}
}

func (r *Reader) openRoot(ctx context.Context, c *wire.Client, note []byte) (trust.SignedRoot, error) {
	return verify(ctx, r, c, note, (*trust.Chain).OpenRoot)
}

// verify opens a note, fetching key lists from c for as long as its key is unknown.
func verify[T any](ctx context.Context, r *Reader, c *wire.Client, note []byte, open func(*trust.Chain, []byte) (T, error)) (T, error) {
	for first := true; ; first = false {
		chain := r.state.chain()
		document, err := open(chain, note)
		if !isUnknownKey(err) {
			return document, err
		}
		wanted := chain.Seq() + 1
		if !first { // so it has missed several
			head, _ := c.Head(ctx, false) // or they are tried in turn
			wanted = max(wanted, head.KeySeq)
		}
		keyErr := r.fetchKeyLists(ctx, c, wanted)
		if errors.Is(keyErr, fail.ErrNotFound) {
			return document, err
		}
		if keyErr != nil {
			return document, keyErr
		}
	}
}

func isUnknownKey(err error) bool { return errors.Is(err, trust.ErrUnknownKey) }
