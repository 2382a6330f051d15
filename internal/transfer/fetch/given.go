package fetch

import (
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

// Given is what a source has sent of one version's shreds. See [SourceStats] for the fields.
type Given struct {
	Bytes           uint64
	Waited, Sending time.Duration
	PassedOver      bool
}

// NoteGiven adds to a source's record.
func (p *Pool) NoteGiven(source Source, given Given) {
	p.noteOf(source, func(s *schedule.Source, _ time.Time) {
		s.Verified += given.Bytes
		s.Waited += given.Waited
		s.Sending += given.Sending
		if given.PassedOver {
			s.PassedOver++
		}
	})
}

// CountPushed adds bytes that came unasked to [Pool.Received].
func (p *Pool) CountPushed(bytes int) { p.received.Add(uint64(bytes)) }

// SawRate notes that the link has carried so much, outside the pool.
func (p *Pool) SawRate(rate units.Rate) {
	p.note(func(time.Time) { p.scheduler.SawRate(float64(rate)) })
}

// ExpectPush is [schedule.Scheduler.ExpectPush].
func (p *Pool) ExpectPush(version uint64, bytes int, length time.Duration) {
	p.update(func(now time.Time) { p.scheduler.ExpectPush(version, bytes, length, now) })
}

// PushStalled is [schedule.Scheduler.PushStalled].
func (p *Pool) PushStalled() { p.update(p.scheduler.PushStalled) }

// YieldOrigin is [schedule.Scheduler.YieldOrigin].
func (p *Pool) YieldOrigin() { p.update(p.scheduler.YieldOrigin) }
