package swarm

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

const (
	// ahead is how many torrents a mirror waits for at once.
	ahead = 3
	// calmAfter is how long a mirror that has a change leaves its core to the swarm,
	// before it works out another torrent.
	calmAfter = 3 * time.Second
)

// Mirror is a member of the swarm. Over HTTP it answers just what a watcher asks.
type Mirror struct {
	Node
	Neighbours []roster.Mirror
	First      standin.State // the tree before the publishes
	Publishes  []lag.Publish
	Torrent    func(lag.Publish) []byte

	whole lag.Progress // publishes up to the first that it lacks
}

// Run takes part in the swarm until ctx ends. It calls ready once it waits for the first torrents.
func (m *Mirror) Run(ctx context.Context, ready func()) error {
	peers, err := addresses(ctx, m.Neighbours)
	if err != nil {
		return err
	}
	group, running := errgroup.WithContext(ctx)
	session, err := m.start(running)
	if err != nil {
		return err
	}
	group.Go(func() error { return m.noteWhole(session) })
	group.Go(func() error {
		ready := sync.OnceFunc(ready)
		defer ready()
		for n, p := range m.Publishes {
			if n >= ahead {
				ready()
				if !m.whole.Await(running, n-ahead+1) || !m.awaitCalm(running, n-ahead+2) {
					return nil
				}
				if err := session.removeOld(m.Publishes[n-ahead]); err != nil {
					return err
				}
			}
			if err := errors.Join(session.add("add", p, m.Torrent(p)), session.connect(p, peers)); err != nil {
				return err
			}
		}
		return nil
	})
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// awaitCalm waits for calmAfter, unless so many publishes are whole sooner, as in a burst.
func (m *Mirror) awaitCalm(ctx context.Context, count int) bool {
	calm, cancel := context.WithTimeout(ctx, calmAfter)
	defer cancel()
	m.whole.Await(calm, count)
	return ctx.Err() == nil
}

func (m *Mirror) noteWhole(session *session) error {
	done := map[string]bool{}
	for {
		name, err := session.read("done ")
		if err != nil {
			return err
		}
		done[name] = true
		count := m.whole.Count()
		for count < len(m.Publishes) && done[nameOf(m.Publishes[count])] {
			count++
		}
		m.whole.Reach(count, time.Now())
	}
}

// Handler serves /latest, /watch, and each version's serial and the files that changes wrote.
func (m *Mirror) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/latest", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, m.whole.Count()+1) })
	mux.HandleFunc("/watch", func(_ http.ResponseWriter, r *http.Request) {
		version, _ := strconv.Atoi(r.FormValue("whole")) // a bad request gets its answer at once
		wait, _ := time.ParseDuration(r.FormValue("wait"))
		ctx, cancel := context.WithTimeout(r.Context(), wait)
		defer cancel()
		m.whole.Await(ctx, version-1)
	})
	mux.HandleFunc("/v/{version}/{path...}", func(w http.ResponseWriter, r *http.Request) {
		version, err := strconv.Atoi(r.PathValue("version"))
		if err != nil || version < 1 || version > m.whole.Count()+1 {
			w.WriteHeader(http.StatusConflict)
			return
		}
		m.serveFile(w, r, m.Publishes[:version-1], r.PathValue("path"))
	})
	return mux
}

// serveFile answers for the tree after the given publishes.
func (m *Mirror) serveFile(w http.ResponseWriter, r *http.Request, publishes []lag.Publish, path string) {
	tree := m.First
	var file string
	for _, p := range publishes {
		tree = p.After
		for _, f := range p.Payload {
			if f.Path == path {
				file = filepath.Join(m.Dir, nameOf(p), f.Path)
			}
		}
	}
	switch {
	case path == standin.SerialPath:
		fmt.Fprint(w, tree)
	case file != "":
		http.ServeFile(w, r, file)
	default:
		http.NotFound(w, r)
	}
}
