package sequencer

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/origin/state"
)

const (
	// groupsInFlight is how many may await a quorum at once. More would shorten the wait
	// for a group, but make groups smaller, and each costs every node five syncs.
	groupsInFlight = 4
	// A group is full at maxGroup verdicts, or once they take maxGroupBytes of an entry's 4 MiB.
	maxGroup      = 256
	maxGroupBytes = 512 << 10
)

// A pending verdict has been submitted.
type pending struct {
	Item
	after   Head
	outcome chan state.Result
	decided chan struct{}
}

func (s *Sequencer) enqueue(p *pending) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == 0 {
		s.idle = make(chan struct{})
	}
	s.open++
	s.tip = p.after
	p.decided = make(chan struct{})
	s.newest = p.decided
	if p.Next != nil {
		s.recent = append(s.recent, p.after)
	}
	s.waiting = append(s.waiting, p)
	if !s.grouping {
		s.grouping = true
		go s.commitWaiting()
	}
}

// commitWaiting starts one group after another, until no verdict is waiting.
func (s *Sequencer) commitWaiting() {
	for {
		s.inFlight <- struct{}{}
		group, broken := s.nextGroup()
		if len(group) == 0 {
			<-s.inFlight
			return
		}
		began := time.Now()
		// Groups that set out together would come back together, and leave the next to wait a whole round trip.
		spaced := time.After(time.Duration(s.latency.Load() / groupsInFlight))
		finished := make(chan struct{})
		wait := s.start(group, broken)
		go func() {
			s.finish(group, wait())
			s.latency.Store(int64(time.Since(began)))
			<-s.inFlight
			close(finished)
		}()
		select {
		case <-spaced:
		case <-finished:
		}
	}
}

func (s *Sequencer) nextGroup() (group []*pending, broken bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	count := 0
	for size := 0; count < min(len(s.waiting), maxGroup) && size < maxGroupBytes; count++ {
		encoded, _ := json.Marshal(s.waiting[count].Verdict) // the log meets the same error
		size += len(encoded)
	}
	group = slices.Clone(s.waiting[:count])
	s.waiting = slices.Delete(s.waiting, 0, count)
	s.grouping = count > 0
	return group, s.broken
}

// start stores a group and appends it to the log. wait returns an outcome for each verdict.
func (s *Sequencer) start(group []*pending, broken bool) (wait func() []state.Result) {
	stale := slices.Repeat([]state.Result{{Err: state.ErrStale}}, len(group))
	if broken {
		return func() []state.Result { return stale }
	}
	var items []Item
	var verdicts []state.Verdict
	for _, p := range group {
		items = append(items, p.Item)
		verdicts = append(verdicts, p.Verdict)
	}
	release, err := s.log.Store(items)
	if err != nil {
		release()
		// The fault may be one tree's, and a refusal needs no room. So the others try again.
		stale[max(0, slices.IndexFunc(items, func(i Item) bool { return i.Next != nil }))].Err = err
		return func() []state.Result { return stale }
	}
	committed := s.log.Append(state.GroupOf(verdicts))
	return func() []state.Result {
		defer release()
		result := committed()
		if result.Group != nil {
			return result.Group
		}
		return slices.Repeat([]state.Result{result}, len(group))
	}
}

func (s *Sequencer) finish(group []*pending, results []state.Result) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, p := range group {
		result := results[i]
		made := result.Outcome.Made && !result.Outcome.Repeated && result.Outcome.Version == p.after.Version
		if (p.Next != nil && !made) || errors.Is(result.Err, state.ErrStale) {
			s.broken = true
		}
		p.outcome <- result
		close(p.decided)
	}
	s.open -= len(group)
	head := s.log.Head()
	s.recent = slices.DeleteFunc(s.recent, func(h Head) bool { return h.Version < head.Version || (s.open == 0 && !h.Same(head.Head)) })
	if s.open == 0 {
		s.broken = false
		close(s.idle)
	}
}
