package origin

import (
	"context"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/state"
)

// A version is dated when its entry is proposed. That is wrong if the entry commits late, and
// vague while the clocks disagree, so the leader corrects such dates in a further entry.

// maxCommits bounds those that await a majority of clocks.
const maxCommits = 1024

// A commitTime is when this node applied the entry that made a version.
type commitTime struct {
	version uint64
	dated   time.Time
	slack   time.Duration
	applied time.Time
}

// commitTimes are the latest ones, oldest first.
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

func (c *commitTimes) take() (times []commitTime) {
	c.mu.Lock()
	defer c.mu.Unlock()
	times, c.times = c.times, nil
	return times
}

// keepCorrectingDates does so for what commits under this leader, until ctx ends.
func (g *gateway) keepCorrectingDates(ctx context.Context, elected time.Time) {
	warn := warnOnce(g.replica.log, "can't correct the date of a version")
	var dates []checkpoint.Date
	delay.Every(ctx, time.Second/4, func() {
		now, slack := g.clock.span()
		if slack > 0 || g.clock.isUnchecked() {
			return
		}
		for _, c := range g.replica.commits.take() {
			committed := now.Add(-time.Since(c.applied))
			late := committed.Sub(c.dated) >= checkpoint.LateCommit
			switch {
			case c.applied.After(elected) && (late || c.slack > 0):
				dates = append(dates, checkpoint.Date{Version: c.version, Unix: committed.Unix()})
			case elected.Sub(c.applied) < time.Second && late: // its election committed it, unless the last leader had
				dates = append(dates, checkpoint.Date{Version: c.version, Unix: c.dated.Unix(), Slack: committed.Unix() - c.dated.Unix()})
			}
		}
		if len(dates) == 0 {
			return
		}
		err := g.propose(state.Command{Redate: dates}).Err
		if warn(ctx, err); err == nil {
			dates = nil
		}
	})
}
