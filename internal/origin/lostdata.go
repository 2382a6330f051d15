package origin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

// An origin that runs on old disks, and can't tell, would use version numbers again.
// What it signed before is the evidence: a root that it lacks (see
// [gateway.haltIfUnknown]), a key list, if it has also lost a rotation, or a takedown
// order (see lostorders.go).

const (
	// lostKeysKey holds such a key list in the store's metadata. The log has no
	// entry for one, so each node that leads has to be shown it.
	lostKeysKey = "lost-key-list"
	// lostRootKey holds the newest root that came with one, for a recovery to look for.
	lostRootKey = "lost-root"
	// A leader that may be on an old disk asks mirrorsSurveyed mirrors what they have, every surveyEvery.
	mirrorsSurveyed = 16
	surveyEvery     = time.Minute
	// briefSurvey is how long they get if it has peers, since a change of leader must stay quick.
	briefSurvey = 500 * time.Millisecond
	// startSurvey is how long they get if all the members may just have started, which is so for justProven.
	startSurvey = 2 * time.Second
	justProven  = 3 * time.Second
	// newlyProven is long enough for a first survey and one more.
	newlyProven = surveyEvery * 3 / 2
)

// loadLostKeys restores what an earlier run was shown.
func (r *replica) loadLostKeys() {
	note, _ := r.store.Meta(lostKeysKey) // the store is open
	if list, err := r.first.OpenKeyList(note); err == nil {
		r.lostKeys.Store(&list)
	}
}

// checkKeysNotLost fails from when the origin is shown a key list that it lacks until it is recovered.
func (r *replica) checkKeysNotLost() error {
	lost := r.lostKeys.Load()
	if lost == nil || lost.Epoch() != r.keys().Latest().Epoch() {
		return nil
	}
	return fmt.Errorf("publishing has stopped: the origin was shown a signed key list %d that it lacks, so it has lost data; run slipway recover", lost.Seq)
}

// haltIfKeysUnknown halts publishing if note is a signed key list that the origin
// lacks. One of a later epoch is the [fence]'s concern. The root came with it, and may be nil.
func (g *gateway) haltIfKeysUnknown(ctx context.Context, note, root []byte) error {
	r := g.replica
	list, err := r.first.OpenKeyList(note)
	lacks := func() bool { return list.Epoch() == r.keys().Latest().Epoch() && list.Seq > r.keys().Seq() }
	if err != nil || !lacks() {
		return nil //nolint:nilerr // a caller need not have any
	}
	if r.checkKeysNotLost() == nil {
		if err := g.confirm(ctx); err != nil || !lacks() { // this node may merely have been behind
			return err
		}
	}
	return r.saveLostKeys(list, note, root)
}

// saveLostKeys keeps the latest key list that the origin lacks, and the newest root under that.
func (r *replica) saveLostKeys(list trust.KeyList, note, root []byte) error {
	r.savingShown.Lock()
	defer r.savingShown.Unlock()
	if r.checkKeysNotLost() == nil || list.Seq > r.lostKeys.Load().Seq {
		r.lostKeys.Store(&list)
		r.log.Error(r.haltReason())
		if err := r.store.SetMeta(lostKeysKey, note); err != nil {
			return err
		}
	}
	latest := *r.lostKeys.Load()
	saved, _ := r.first.OpenRootUnder(latest, readShown(r.store).Root) // or none
	shown, _ := r.first.OpenRootUnder(latest, root)
	if shown.Version <= saved.Version {
		return nil
	}
	return r.store.SetMeta(lostRootKey, shown.Note)
}

// surveyMirrors looks for lost data if no other node could tell this one that its disk is old: it is the
// sole voter, a member that may know more is absent, or all may just have started on old disks.
// A mirror that doesn't answer in time is done without. So are the members, who are asked meanwhile whether a recovery has replaced them.
func (l *leadership) surveyMirrors(ctx context.Context, patience time.Duration) error {
	var members []string
	if !l.isSoleVoter() {
		if doubt := l.gateway.fence.doubt(); doubt != nil && !doubt.Recent {
			members = doubt.Members
		} else if time.Since(l.provenAt) > newlyProven {
			return nil
		}
	}
	asked, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	urls := l.mirrorsToSurvey()
	errs := make([]error, len(urls))
	chain := l.replica.keys()
	client := l.replica.peers.Public(l.gateway.fence.memberURLs())
	defer client.CloseIdleConnections()
	var asking sync.WaitGroup
	asking.Go(func() { l.gateway.fence.ask(asked, members) })
	for i, url := range urls {
		mirror := wire.NewClient(url, client)
		asking.Go(func() { l.replica.compareOrders(asked, mirror) })
		asking.Go(func() {
			head, err := mirror.Head(asked, false)
			if err != nil {
				return
			}
			var keyList []byte
			if head.KeySeq > chain.Seq() {
				keyList = mirror.LastKeyList(asked, chain, chain.Seq())
			}
			l.gateway.fence.observe(keyList)
			errs[i] = errors.Join(l.gateway.haltIfUnknown(head.Root), l.gateway.haltIfKeysUnknown(ctx, keyList, head.Root))
		})
	}
	asking.Wait()
	return errors.Join(errs...)
}

// firstSurveyPatience returns how long changes wait for the mirrors under a new leader.
func (l *leadership) firstSurveyPatience() time.Duration {
	switch {
	case l.isSoleVoter():
		return peer.Timeout
	case time.Since(l.provenAt) < justProven && !l.gateway.fence.missesMember():
		return startSurvey
	}
	return briefSurvey
}

// keepSurveying repeats the survey until ctx ends, for the mirrors that were missed. Nobody waits for it.
func (l *leadership) keepSurveying(ctx context.Context) {
	warn := warnOnce(l.replica.log, "can't record what a mirror has")
	every(ctx, surveyEvery, func() { warn(ctx, l.surveyMirrors(ctx, peer.Timeout)) })
}

func (l *leadership) isSoleVoter() bool {
	for _, m := range l.raft.Status().Members {
		if m.Voter && m.ID != l.members.Self {
			return false
		}
	}
	return true
}

// mirrorsToSurvey picks at random among those that the origin or its config lists.
func (l *leadership) mirrorsToSurvey() []string {
	urls := slices.Clone(l.config.Repo.Mirrors)
	for _, m := range l.replica.board.State().Mirrors.Mirrors {
		urls = append(urls, m.URL)
	}
	slices.Sort(urls)
	urls = slices.Compact(urls)
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	return urls[:min(len(urls), mirrorsSurveyed)]
}

// hasAlwaysBeenAlone reports whether the log knows of no other node, present or past.
func (s *publishService) hasAlwaysBeenAlone() bool {
	status := s.gateway.raft.Status()
	return len(status.Members) == 1 && len(status.Former) == 0 && s.replica.keys().Latest().Epoch() == 0
}
