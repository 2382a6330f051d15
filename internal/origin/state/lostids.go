package state

import (
	"fmt"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
)

// A recovery may keep versions whose ids no source gave. Nothing then tells a new job from one that
// runs again, and would undo whatever has followed it. So for a while an unknown id may change
// nothing, unless it ends in that recovery's first version, as none from before it can.

// LostIDsWindow is that while.
const LostIDsWindow = 7 * 24 * time.Hour

// lostIDs is the last such recovery, or zero.
type lostIDs struct {
	Epoch uint64 `json:"epoch"`
	Since int64  `json:"since"` // its stamp, which may be long past when the origin starts, or follow a slow clock
	// Waiting says that the origin has yet to run since. FirstRun is when it did, or 0 if that time proved wrong.
	Waiting  bool  `json:"waiting,omitempty"`
	FirstRun int64 `json:"first_run,omitempty"`
}

// maxSetBack is more than sound clocks differ by.
const maxSetBack = time.Hour

func (l *lostIDs) noteRunning(now time.Time) {
	switch {
	case now.IsZero():
	case l.Waiting:
		l.FirstRun, l.Waiting = now.Unix(), false
	case now.Add(maxSetBack).Unix() < l.FirstRun: // the clock was fast then
		l.FirstRun = 0
	}
}

func lastToLoseIDs(recoveries []checkpoint.Recovery) (last lostIDs) {
	for _, r := range recoveries {
		if r.LostIDs && r.Epoch > last.Epoch {
			last = lostIDs{Epoch: r.Epoch, Since: r.Stamp}
		}
	}
	return last
}

// noteLostIDs follows a recovery. One that loses no more ids leaves the week as it was.
func (s *State) noteLostIDs(recoveries []checkpoint.Recovery) {
	last := lastToLoseIDs(recoveries)
	if s.AtVersion7() && last.Epoch == s.LostIDs.Epoch {
		return
	}
	last.Waiting = s.AtVersion7() && last.Epoch == s.chain.Latest().Epoch()
	s.LostIDs = last
}

// CheckNewName reports why a name that has no outcome yet can't make a version or a revision at Unix time now.
func (s *State) CheckNewName(name string, now int64) error {
	if name == "" || s.LostIDs.Epoch == 0 {
		return nil
	}
	lost := s.LostIDs
	lost.noteRunning(time.Unix(now, 0))
	until := time.Unix(max(lost.Since, lost.FirstRun), 0).Add(LostIDsWindow).UTC()
	ending := fmt.Sprint("@", s.LostIDs.Epoch*trust.EpochSize+1)
	if now >= until.Unix() || strings.HasSuffix(name, ending) {
		return nil
	}
	return fmt.Errorf("nothing was published, because a recovery lost ids, and this job may have landed before: "+
		"if it hasn't, end its --id in %s, as every new id must until %s", ending, until.Format(time.RFC3339))
}
