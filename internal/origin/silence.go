package origin

import (
	"context"
	"time"
)

// A silence is a version that was made after its publisher had waited in vain for news. A recovery on one
// of the absent members would lack that version too, so more waiting could no longer prevent a loss. It could only
// end one sooner. That holds while this node has led without a break: mirrors could pass the version on during one.
type silence struct {
	absent []string
	term   uint64
	at     time.Time
	awake  time.Time // when this node was last seen running since
}

func (s *silence) lasts(term uint64) bool {
	// The wall clock also counts the time for which a machine was suspended.
	return s != nil && s.term == term && time.Since(s.at) < silenceLife && time.Since(s.awake.Round(0)).Abs() < recentAbsence
}

// noteUnanswered takes [control.Request.Unanswered] from a request that has made a version.
func (f *fence) noteUnanswered(absent []string) {
	if len(absent) > 0 {
		f.silence.Store(&silence{absent: absent, term: f.members.Status().Term, at: time.Now(), awake: time.Now()})
	}
}

// watchSilence renews or ends it, until ctx ends.
func (f *fence) watchSilence(ctx context.Context) {
	every(ctx, askWhileAbsent, func() {
		last := f.silence.Load()
		var next *silence
		if last.lasts(f.members.Status().Term) && f.missesMember() {
			next = new(*last)
			next.awake = time.Now()
		}
		f.silence.CompareAndSwap(last, next)
	})
}
