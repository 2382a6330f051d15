package origin

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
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

// surveyMirrors looks for lost data if no other node could tell this one that its disk is old: it is the
// sole voter, a member that may know more is absent, or all may just have started on old disks. It also
// looks while a checkpoint from before a recovery may turn up.
// A mirror that doesn't answer in time is done without. So are the members, who are asked meanwhile whether a recovery has replaced them.
func (l *leadership) surveyMirrors(ctx context.Context, patience time.Duration) error {
	var members []string
	if !l.members.SoleVoter() {
		if doubt := l.gateway.fence.Doubt(); doubt != nil && !doubt.Recent {
			members = doubt.Members
		} else if time.Since(l.provenAt) > newlyProven && !l.registrar.late.expected() {
			return nil
		}
	}
	asked, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var asking sync.WaitGroup
	defer asking.Wait()
	early := l.early.with(patience)
	for _, member := range members {
		asking.Go(func() {
			asked, cancel := early.limit(asked, member)
			defer cancel()
			l.gateway.fence.Ask(asked, []string{member})
		})
	}
	return errors.Join(askMirrors(l, early.mirrorsOr(l.mirrorsToSurvey()), func(mirror *wire.Client) error {
		url := mirror.String()
		asked, cancel := early.limit(asked, url)
		defer cancel()
		e, _ := l.replica.askMirror(asked, mirror) // any part counts
		err := l.weigh(ctx, url, e)
		if earlier, heard := early.heard.Load(url); heard {
			err = errors.Join(err, l.weigh(ctx, url, earlier.(evidence)))
		}
		return err
	})...)
}

// weigh acts on what a mirror has shown.
func (l *leadership) weigh(ctx context.Context, mirror string, e evidence) error {
	l.gateway.fence.Observe(e.keyList)
	l.registrar.late.consider(mirror, e)
	return l.gateway.haltIfLost(ctx, e)
}

// askMirrors puts a question to some mirrors at once.
func askMirrors[T any](l *leadership, urls []string, ask func(*wire.Client) T) []T {
	client := l.replica.peers.Public(l.gateway.fence.MemberURLs())
	defer client.CloseIdleConnections()
	results := make([]T, len(urls))
	var asking sync.WaitGroup
	for i, url := range urls {
		asking.Go(func() { results[i] = ask(wire.NewClient(url, client)) })
	}
	asking.Wait()
	return results
}

// firstSurveyPatience returns how long changes wait for the mirrors under a new leader.
func (l *leadership) firstSurveyPatience() time.Duration {
	switch {
	case l.members.SoleVoter():
		return peer.Timeout
	case time.Since(l.provenAt) < justProven && !l.gateway.fence.MissesMember():
		return startSurvey
	}
	return briefSurvey
}

// keepSurveying repeats the survey until ctx ends, for the mirrors that were missed. Nobody waits for it.
func (l *leadership) keepSurveying(ctx context.Context) {
	warn := warnOnce(l.replica.log, "can't record what a mirror has")
	delay.Every(ctx, surveyEvery, func() { warn(ctx, l.surveyMirrors(ctx, peer.Timeout)) })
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
