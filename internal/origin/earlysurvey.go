package origin

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// earlySurveyLife is how long after its start an earlySurvey counts.
const earlySurveyLife = 4 * time.Second

// An earlySurvey lets the time of a silent server pass while the nodes elect a leader and catch up. It begins when
// the leader's first survey would have, if those took no time. That survey weighs what this one got, and
// waits only for the servers that refused here, or weren't asked.
type earlySurvey struct {
	began   time.Time
	mirrors []string // that it asks
	heard   sync.Map // by URL, the evidence of each server that has answered or had its time
	ended   chan struct{}
}

// earlySurveys holds the latest of each kind.
type earlySurveys struct {
	sinceTogether atomic.Pointer[earlySurvey] // lasts startSurvey
	sinceElected  atomic.Pointer[earlySurvey] // lasts briefSurvey
}

// with returns the one that had this patience, or an empty one.
func (s *earlySurveys) with(patience time.Duration) *earlySurvey {
	var survey *earlySurvey
	switch patience {
	case startSurvey:
		survey = s.sinceTogether.Load()
	case briefSurvey:
		survey = s.sinceElected.Load()
	}
	if survey == nil || time.Since(survey.began) > earlySurveyLife {
		return &earlySurvey{}
	}
	return survey
}

// mirrorsOr returns the survey's own draw from a large fleet, since any other would have to be waited for. A node that has
// just started may have known of fewer mirrors, and then takes the new draw.
func (s *earlySurvey) mirrorsOr(drawn []string) []string {
	if len(s.mirrors) == mirrorsSurveyed {
		return s.mirrors
	}
	return drawn
}

// limit returns a context for asking a server again, which ends once that has answered here, or had its time.
func (s *earlySurvey) limit(ctx context.Context, url string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		select {
		case <-s.ended:
			if _, heard := s.heard.Load(url); heard {
				cancel()
			}
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

// surveyEarly makes early surveys until ctx ends: whenever this node is elected, and whenever all the members come together until it is proven.
func (l *leadership) surveyEarly(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	whenever := func(during context.Context, met func(consensus.Status) bool, latest *atomic.Pointer[earlySurvey], patience time.Duration) {
		for l.members.Await(during, met); during.Err() == nil; l.members.Await(during, met) {
			survey := &earlySurvey{began: time.Now(), mirrors: l.mirrorsToSurvey(), ended: make(chan struct{})}
			latest.Store(survey)
			running.Go(func() { l.runEarlySurvey(ctx, survey, patience) })
			l.members.Await(during, func(s consensus.Status) bool { return !met(s) })
		}
	}
	elected := func(s consensus.Status) bool { return s.Leader.ID == l.members.Self && len(s.Members) > 1 }
	running.Go(func() { whenever(ctx, elected, &l.early.sinceElected, briefSurvey) })

	starting, started := context.WithCancel(ctx)
	defer started()
	running.Go(func() { whenever(starting, allTogether, &l.early.sinceTogether, startSurvey) })
	l.members.Await(ctx, func(s consensus.Status) bool { return s.Proven })
	delay.For(ctx, justProven)
}

func allTogether(status consensus.Status) bool {
	for _, m := range status.Members {
		if !m.Reachable {
			return false
		}
	}
	return len(status.Members) > 1
}

func (l *leadership) runEarlySurvey(ctx context.Context, survey *earlySurvey, patience time.Duration) {
	defer close(survey.ended)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var asking sync.WaitGroup
	defer asking.Wait()
	if doubt := l.gateway.fence.Doubt(); doubt != nil {
		for _, member := range doubt.Members {
			asking.Go(func() {
				l.gateway.fence.Ask(ctx, []string{member})
				if ctx.Err() != nil || !slices.Contains(doubt.Absent, member) {
					survey.heard.Store(member, evidence{})
				}
			})
		}
	}
	askMirrors(l, survey.mirrors, func(mirror *wire.Client) error {
		e, err := l.replica.askMirror(ctx, mirror)
		if err == nil || ctx.Err() != nil {
			survey.heard.Store(mirror.String(), e)
		}
		return err
	})
}
