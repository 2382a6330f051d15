package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
)

// A key has lapsed once its end has passed, whether or not it was revoked first. From [Version8] on, the state then
// forgets it, which leaves it as void as any unknown key. There are two exceptions:
//   - A stage has its changes, or those of its jobs. "revoke" must still be able to block them.
//   - It is among the latest. Its holder is then told why it fails, and a delayed copy of its grant changes nothing.
//
// journal/job-keys.md has the reasons.
const (
	keptLapsed = 1000
	// forgetEvery is how many keys lapse between two looks at the stages.
	forgetEvery = 100
)

// lapseKeys follows every command. The keys that are due have just ended.
func (s *State) lapseKeys(c Command, due []checkpoint.KeyHash) {
	if !s.AtVersion8() {
		return
	}
	known := len(s.Lapsed)
	for _, key := range due {
		for _, g := range s.findHashed(key) {
			s.lapse(g)
		}
	}
	if c.Raise != 0 || c.Recover != nil || c.LateGrant != nil {
		s.lapseStrays(c.Time)
	}
	if s.AtVersion9() {
		s.Lapses += uint64(len(s.Lapsed) - known)
	}
	if len(s.Lapsed) >= s.Held+keptLapsed+forgetEvery || (s.Held > 0 && (len(s.unsigned.endings) > 0 || c.Recover != nil)) {
		s.forgetLapsed()
	}
}

// mayHaveForgotten reports whether a key could have been granted, lapsed and been forgotten since Lapses had a value.
func (s *State) mayHaveForgotten(since *uint64) bool {
	return since != nil && s.Lapses >= *since+keptLapsed
}

// lapse also drops a key's prefixes, which are of no more use.
func (t *grantTable) lapse(g grant) {
	t.Lapsed = append(t.Lapsed, g.Key)
	if len(g.Prefixes) > 0 {
		g.Prefixes = nil
		t.put(g)
	}
}

// lapseStrays deals with the keys that ended under an earlier release or in another history, and so have no countdown.
func (t *grantTable) lapseStrays(now time.Time) {
	tracked := map[string]bool{}
	for _, key := range t.Lapsed {
		tracked[key] = true
	}
	for _, c := range t.Countdowns {
		for _, g := range t.findHashed(checkpoint.HashKey(c.Key)) {
			tracked[g.Key] = true
		}
	}
	var strays []grant
	for _, g := range t.Grants {
		if !g.inForce() && g.isBrief() && !tracked[g.Key] {
			strays = append(strays, g)
		}
	}
	slices.SortFunc(strays, func(a, b grant) int { return cmp.Or(a.Expires.Compare(b.Expires), cmp.Compare(a.Key, b.Key)) })
	for _, g := range strays {
		if g.Expired || !now.Before(g.Expires) {
			t.lapse(g)
		} else {
			t.startCountdown(g.Grant, now)
		}
	}
}

// isBrief reports whether a key was never meant to last.
func (g grant) isBrief() bool { return g.TTL != 0 || g.Maker != "" }

func (s *State) forgetLapsed() {
	staged := map[string]bool{}
	for _, stage := range s.Staged.Open {
		for _, r := range stage.Revisions {
			for _, by := range r.keys() {
				staged[by.Key], staged[by.Maker] = true, true
			}
		}
	}
	held := map[string]bool{}
	for key := range staged {
		if g, known := s.findGrant(key); known {
			held[g.Key] = true
		}
	}
	old := s.Lapsed[:max(0, len(s.Lapsed)-keptLapsed)]
	var kept []string
	for _, key := range old {
		if held[key] {
			kept = append(kept, key)
		} else if g, known := s.Grants[key]; known && !g.inForce() {
			s.remove(key)
			s.edits = append(s.edits, grantEdit{checkpoint.Grant{Key: checkpoint.HashKey(key)}, true})
		}
	}
	s.Held, s.Lapsed = len(kept), append(kept, s.Lapsed[len(old):]...)
}
