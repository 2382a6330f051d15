package publish

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/control"
)

// askAgainAfter covers a change of leader. A publish that begins again sooner has just had its
// answers, and a silent member would hold it up a second time.
const askAgainAfter = 10 * time.Second

// An inquiry gives some servers their full time to show a later key list.
type inquiry struct {
	control.Doubt
	began  time.Time
	ended  chan struct{} // closed once they have answered, or that time is up
	silent []string      // the servers whose time ran out; read it only once it has ended
}

// A heeded inquiry is about a ticket's doubt.
type heeded struct {
	*inquiry
	recent bool
}

// awaitBriefly gives the servers the time that near ones need.
func (q *inquiry) awaitBriefly() {
	select {
	case <-q.ended:
	case <-time.After(control.RecentAskTimeout - time.Since(q.began)):
	}
}

// awaitInFull returns once the servers have had all the time that each doubt calls for.
func awaitInFull(inquiries []heeded) {
	for _, q := range inquiries {
		if q.recent {
			q.awaitBriefly()
		} else {
			<-q.ended
		}
	}
}

// covers reports whether another inquiry would only repeat this one.
func (q *inquiry) covers(doubt control.Doubt) bool {
	if q == nil || q.KeySeq != doubt.KeySeq || time.Since(q.began) >= askAgainAfter {
		return false
	}
	return !slices.ContainsFunc(doubt.Absent, func(url string) bool { return !slices.Contains(q.Absent, url) })
}

const (
	// An early inquiry counts only while it is under way or has just ended, since a link may heal.
	earlyLife = 2 * control.AskTimeout
	// maxEarly allows for nodes that each miss different members.
	maxEarly = 8
)

// inquireEarly lets the time of silent servers pass during an election, and asks them again while that lasts. See journal/failover.md.
func (f *fenced) inquireEarly(ctx context.Context, doubt control.Doubt) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.early = slices.DeleteFunc(f.early, func(q *inquiry) bool { return time.Since(q.began) >= earlyLife })
	if f.earlyFor(doubt, control.AskTimeout) == nil && len(f.early) < maxEarly {
		f.early = append(f.early, f.ask(ctx, doubt, new(inquiry)))
	}
}

// earlyFor returns the oldest early inquiry under maxAge, of the same members and as many mirrors, or nil. It needs mu.
func (f *fenced) earlyFor(doubt control.Doubt, maxAge time.Duration) *inquiry {
	for _, q := range f.early {
		if time.Since(q.began) < maxAge && q.covers(doubt) && len(q.Mirrors) >= len(doubt.Mirrors) {
			return q
		}
	}
	return nil
}

// inquire gives the servers their full time once, however often a publish begins, so that its waits don't add up.
func (f *fenced) inquire(ctx context.Context, doubt control.Doubt) *inquiry {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.last.covers(doubt) {
		return f.last
	}
	early := f.earlyFor(doubt, earlyLife)
	if early == nil {
		early = new(inquiry)
	} else {
		doubt.Mirrors = early.Mirrors // one random draw is as good as another
	}
	f.last = f.ask(ctx, doubt, early)
	return f.last
}

// ask asks all of a doubt's servers, but doesn't wait for those that have been silent throughout an early inquiry, and since.
// Any other may have been recovered after it answered or refused. The zero inquiry excuses none.
func (f *fenced) ask(ctx context.Context, doubt control.Doubt, early *inquiry) *inquiry {
	q := &inquiry{Doubt: doubt, began: time.Now(), ended: make(chan struct{})}
	answers := doubt.Answers(ctx, f.chain)
	go func() {
		awaited := doubt.Servers()
		earlyEnded := early.ended
		for len(awaited) > 0 {
			var done []string
			select {
			case answer := <-answers:
				f.learn(answer.KeyList)
				done = []string{answer.Server}
				if answer.TimedOut {
					q.silent = append(q.silent, answer.Server)
				} else {
					f.answered.Store(answer.Server, time.Now())
				}
			case <-earlyEnded:
				earlyEnded = nil
				done = f.silentSince(early)
			}
			awaited = slices.DeleteFunc(awaited, func(server string) bool { return slices.Contains(done, server) })
		}
		close(q.ended)
		for answer := range answers {
			f.learn(answer.KeyList)
		}
	}()
	return q
}

// silentSince returns the servers that let an ended inquiry's time run out, and have answered no other since it began.
func (f *fenced) silentSince(q *inquiry) []string {
	return slices.DeleteFunc(slices.Clone(q.silent), func(server string) bool {
		at, found := f.answered.Load(server)
		return found && !at.(time.Time).Before(q.began)
	})
}
