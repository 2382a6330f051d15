package origin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A version is dated when its entry is proposed. That is wrong if the entry commits late, and
// vague while the clocks disagree, so the leader corrects such dates in a further entry.

const (
	// maxCommits bounds those that await a majority of clocks.
	maxCommits = 1024
	// settleCall has the leader answer once a second, in Unix time, has its final version.
	settleCall control.Call[int64, control.None] = "/v1/peer/settle-dates"
)

// A commitTime is when this node applied the entry that made a version.
type commitTime struct {
	version uint64
	dated   time.Time
	slack   time.Duration
	applied time.Time
}

// committed returns the time of the commit by a clock that now shows a time, and reports whether that was late.
func (c commitTime) committed(now time.Time) (at time.Time, late bool) {
	at = now.Add(-time.Since(c.applied))
	return at, at.Sub(c.dated) >= checkpoint.LateCommit
}

// commitTimes are the latest ones whose dates may need correcting, oldest first.
type commitTimes struct {
	mu    sync.Mutex
	times []commitTime
}

func (c *commitTimes) note(command state.Command, before, head uint64) {
	if trust.Epoch(before) != trust.Epoch(head) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for version := before + 1; version <= head; version++ {
		c.times = append(c.times, commitTime{version, command.Time, command.Slack, time.Now()})
	}
	c.times = c.times[max(0, len(c.times)-maxCommits):]
}

func (c *commitTimes) all() []commitTime {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.times)
}

func (c *commitTimes) forgetThrough(version uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.times = slices.DeleteFunc(c.times, func(t commitTime) bool { return t.version <= version })
}

// keepCorrectingDates does so for what commits under this leader, until ctx ends.
func (g *gateway) keepCorrectingDates(ctx context.Context, elected time.Time) {
	warn := warnOnce(g.replica.log, "can't correct the date of a version")
	delay.Every(ctx, time.Second/4, func() {
		now, slack := g.clock.span()
		commits := g.replica.commits.all()
		if len(commits) == 0 || slack > 0 || g.clock.isUnchecked() {
			return
		}
		var dates []checkpoint.Date
		for _, c := range commits {
			switch committed, late := c.committed(now); {
			case c.applied.After(elected) && (late || c.slack > 0):
				dates = append(dates, checkpoint.Date{Version: c.version, Unix: committed.Unix()})
			case elected.Sub(c.applied) < time.Second && late: // its election committed it, unless the last leader had
				dates = append(dates, checkpoint.Date{Version: c.version, Unix: c.dated.Unix(), Slack: committed.Unix() - c.dated.Unix()})
			}
		}
		if len(dates) > 0 {
			err := g.propose(state.Command{Redate: dates}).Err
			if warn(ctx, err); err != nil {
				return
			}
		}
		g.replica.commits.forgetThrough(commits[len(commits)-1].version)
	})
}

// settleDates returns once the version of a second is final. Only the leader can tell, and one of 0.8.0 can't.
func (n *node) settleDates(ctx context.Context, second int64) (err error) {
	if leader, remote := n.members.RemoteLeader(); !remote {
		_, err = n.gateway.serveSettle(ctx, control.Caller{}, second)
	} else if view(n.replica, (*state.State).AtVersion9) {
		_, err = settleCall.Do(ctx, n.replica.peers.Control(leader), second)
	}
	return err
}

// serveSettle answers a settleCall.
func (g *gateway) serveSettle(ctx context.Context, _ control.Caller, second int64) (control.None, error) {
	ctx, cancel := context.WithTimeout(ctx, checkpoint.LateCommit)
	defer cancel()
	for {
		if err := g.checkLeads(); err != nil {
			return control.None{}, err
		}
		if err := g.checkSettled(time.Unix(second, 0)); err == nil || !delay.For(ctx, time.Second/20) {
			return control.None{}, err
		}
	}
}

// checkSettled fails while a version may yet get a date in some second or before, or lose one.
func (g *gateway) checkSettled(second time.Time) error {
	now, slack := g.clock.span()
	if now.Add(slack).Before(checkpoint.SettledAt(second)) {
		return fail.As(fail.ErrUnavailable, "by the origin's clock it is only %s", now.UTC().Format(time.RFC3339))
	}
	waiting, err := g.raft.Unapplied()
	if err != nil {
		return err
	}
	if len(waiting) > 0 {
		if oldest, err := state.DecodeCommand(waiting[0]); err == nil && !oldest.Time.After(second) {
			return fail.As(fail.ErrUnavailable, "a change of that time has yet to commit")
		}
	}
	for _, c := range g.replica.commits.all() {
		if committed, late := c.committed(now); late && !c.dated.After(second) && second.Unix() < committed.Unix() {
			return fail.As(fail.ErrUnavailable, "version %d has yet to be dated", c.version)
		}
	}
	return nil
}
