package publish

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// asideWindows is enough to keep up with the fastest decoder.
const asideWindows = 2

var windowCopies = sync.Pool{New: func() any { return new([searchWindow]byte) }}

// An aside searches windows on other cores, while the decoder that made them goes on.
type aside struct {
	searches errgroup.Group
	found    atomic.Value // the kind of a secret
}

func newAside() *aside {
	a := new(aside)
	a.searches.SetLimit(asideWindows)
	return a
}

// search begins on a copy of a window, and returns what has been found so far.
func (a *aside) search(window []byte, archive bool) string {
	room := windowCopies.Get().(*[searchWindow]byte)
	text := room[:copy(room[:], window)]
	a.searches.Go(func() error {
		defer windowCopies.Put(room)
		if secret := findInWindow(text, archive); secret != "" {
			a.found.Store(secret)
		}
		return nil
	})
	return a.secret()
}

// finish returns what any window held.
func (a *aside) finish() string {
	_ = a.searches.Wait() // none fails
	return a.secret()
}

func (a *aside) secret() string {
	secret, _ := a.found.Load().(string)
	return secret
}
