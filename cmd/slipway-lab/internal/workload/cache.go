package workload

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/harborline/slipway/client"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// UseCache has a stock tool and Slipway's client read through a cache, until ctx ends.
func (w *Workload) UseCache(ctx context.Context, cache string) {
	var users sync.WaitGroup
	users.Go(func() { cacheUser{w.actor("cache").watcher(cache)}.read(ctx) })
	users.Go(func() { w.actor("cache's client").installThrough(ctx, cache) })
	users.Wait()
}

// AuditCache waits for a cache to give the index of the last acknowledged version.
func (w *Workload) AuditCache(ctx context.Context, cache string) {
	ctx, cancel := context.WithTimeout(ctx, w.Settle)
	defer cancel()
	u := cacheUser{w.actor("cache").watcher(cache)}
	defer u.http.CloseIdleConnections()
	for version := u.newest(ctx); version < w.Acked() || u.fetch(ctx, version, indexPath) == nil; version = u.newest(ctx) {
		if !u.rest(ctx, 100*time.Millisecond) {
			w.Recorder.Incident("the cache didn't give version %d within %v of the end", w.Acked(), w.Settle)
			return
		}
	}
}

func (a *actor) installThrough(ctx context.Context, cache string) {
	for a.rest(ctx, 100*time.Millisecond) {
		a.visit([]string{cache}, func(v visit) {
			v.session(ctx, history.Newest, 0, func(s *client.Session) {
				if v.fetchPackages(ctx, s, 100*time.Millisecond) && a.IntN(10) == 0 {
					v.everything(ctx, s)
				}
			})
		})
	}
}

// A cacheUser reads over plain HTTP, verifying nothing. The judge holds the cache to what a mount
// promises: it is one client that lasts for the whole run, and may fail to give a file.
type cacheUser struct{ *watcher }

func (u cacheUser) read(ctx context.Context) {
	defer u.http.CloseIdleConnections()
	for u.rest(ctx, 90*time.Millisecond) {
		version := u.newest(ctx)
		if version < u.first {
			continue
		}
		if u.IntN(4) == 0 { // perhaps one that it has never offered, or that has expired
			version -= min(u.Uint64N(30), version-u.first)
		}
		if names := parseIndex(u.fetch(ctx, version, indexPath)); len(names) > 0 {
			u.fetch(ctx, version, names[u.IntN(len(names))])
		}
		u.fetch(ctx, version, editedPath(u.IntN(editedFiles)))
		u.fetch(ctx, version, []string{u.bulkPath(), u.anyListPath(), u.anySuitePath()}[u.IntN(3)])
		if name := u.anyOrdered(); name != "" {
			u.fetch(ctx, version, name)
		}
	}
}

func (u cacheUser) newest(ctx context.Context) uint64 {
	read := history.Read{Ask: history.Newest}
	body, _ := u.get(ctx, &read, "/latest", "")
	read.Version = number(string(body))
	u.asClient(&read)
	u.Recorder.Read(read)
	return read.Version
}

// fetch returns a file's bytes, or nil.
func (u cacheUser) fetch(ctx context.Context, version uint64, name string) []byte {
	read := history.Read{Ask: history.Named, Version: version}
	content, got := u.get(ctx, &read, fmt.Sprintf("/v/%d/%s", version, u.inFolder(name)), "")
	u.asClient(&read)
	u.recordFile(&read, name, history.Digest(content), got)
	return content
}

func (u cacheUser) asClient(read *history.Read) {
	read.Server = ""
	read.Client = u.name
	read.Mount = true
	read.Restricted = true
	if read.Outcome == history.Silent || read.Outcome == history.CutOff {
		read.Outcome = history.Unavailable
	}
}
