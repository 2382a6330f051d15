package origin

import (
	"context"
	"slices"
	"sync"
)

// An intake is the work that a leader does on an upload before its publish is
// asked for. All of it is a head start: the publish does whatever is left.
type intake struct {
	*forwarder
	*foresight
	stop context.CancelFunc
}

// intakes are one term's, by the name of the upload.
type intakes struct {
	mu     sync.Mutex
	byName map[string]*intake
}

func (n *node) intake(t *term, upload string) *intake {
	t.intakes.mu.Lock()
	defer t.intakes.mu.Unlock()
	if t.intakes.byName[upload] == nil {
		ctx, stop := context.WithCancel(t.ctx)
		t.intakes.byName[upload] = &intake{n.newForwarder(ctx, upload), newForesight(ctx, n.checker, n.background.Go), stop}
	}
	return t.intakes.byName[upload]
}

// end stops the work on an upload. If more of it comes, that starts afresh.
func (s *intakes) end(upload string) {
	s.endIf(func(name string) bool { return name == upload })
}

// keepOnly stops the work on uploads that have been abandoned.
func (s *intakes) keepOnly(uploads []string) {
	s.endIf(func(name string) bool { return !slices.Contains(uploads, name) })
}

func (s *intakes) endIf(over func(upload string) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, in := range s.byName {
		if over(name) {
			in.stop()
			delete(s.byName, name)
		}
	}
}
