package workload

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// UseRedirectors has machines update from the archive as apt does, each request at any redirector, until ctx ends.
func (w *Workload) UseRedirectors(ctx context.Context, redirectors []string) {
	var users sync.WaitGroup
	for i := range 2 {
		users.Go(func() {
			for a := w.actor(fmt.Sprint("new machines ", i)); a.rest(ctx, 200*time.Millisecond); {
				a.newMachine(redirectors).install(ctx, history.Newest)
			}
		})
	}
	users.Go(func() {
		a := w.actor("returning machine")
		for m := a.newMachine(redirectors); a.rest(ctx, time.Second); {
			m.install(ctx, history.Named) // it may be stale
		}
	})
	users.Wait()
}

// AuditRedirector waits for a new machine to get the last acknowledged version.
func (w *Workload) AuditRedirector(ctx context.Context, redirector string) {
	ctx, cancel := context.WithTimeout(ctx, w.Settle)
	defer cancel()
	for a := w.actor("auditor of " + redirector); a.newMachine([]string{redirector}).install(ctx, history.Newest) < w.Acked(); {
		if !a.rest(ctx, 100*time.Millisecond) {
			w.Recorder.Incident("%s didn't give version %d within %v of the end", redirector, w.Acked(), w.Settle)
			return
		}
	}
}

// A machine is one visitor of the redirectors, who tell it apart by its User-Agent.
type machine struct {
	*watcher
	agent       string
	redirectors []string
}

func (a *actor) newMachine(redirectors []string) machine {
	m := machine{a.watcher(""), fmt.Sprintf("Debian APT-HTTP/1.3 (2.6.%d)", a.serial.Add(1)), redirectors}
	m.http.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return m
}

// install reads the indexes, and then asks for a package. It returns their version, or 0.
// All new visits are recorded as one client's, since none may get a lower version than an earlier one.
func (m machine) install(ctx context.Context, ask history.Ask) uint64 {
	defer m.http.CloseIdleConnections()
	update := history.Read{Ask: ask, Client: "visits of " + string(ask) + " versions", Restricted: true, Files: history.Files{}}
	var list []byte
	for _, name := range []string{history.ReleaseFile, history.PackageList} {
		var got *reply
		m.rest(ctx, 200*time.Millisecond) // so that versions come in between
		if list, got = m.fetch(ctx, &update, name); got == nil {
			break
		}
		version := number(got.Get("Slipway-Version"))
		update.Version, update.Files[name] = cmp.Or(update.Version, version), history.Digest(list)
		if version != update.Version {
			update.Outcome, update.Error = history.Other, fmt.Sprintf("one update named versions %d and %d", update.Version, version)
		}
	}
	m.Recorder.Read(update)
	if update.Outcome != history.OK {
		return 0
	}
	for name, digest := range packagesIn(list) {
		if m.rest(ctx, 100*time.Millisecond) {
			m.fetchPackage(ctx, update.Version, name, digest)
		}
	}
	return update.Version
}

// fetchPackage records a redirect as a claim that the version which it names has the listed bytes.
func (m machine) fetchPackage(ctx context.Context, listedIn uint64, name, digest string) {
	read := history.Read{Ask: history.Named, Client: "a visit's packages", Restricted: true, Version: listedIn}
	content, got := m.fetch(ctx, &read, name)
	switch {
	case read.Outcome == history.NotFound: // right only once the list's version is gone
		read.Outcome = history.Expired
	case got == nil:
	case got.status == http.StatusFound:
		_, pinned, _ := strings.Cut(got.Get("Location"), "/v/")
		version, file, _ := strings.Cut(pinned, "/")
		read.Version, read.Files = number(version), history.Files{name: digest}
		if read.Version == 0 || file != m.inFolder(name) {
			read.Outcome, read.Error = history.Other, fmt.Sprintf("%s was redirected to %s", name, got.Get("Location"))
		}
	default:
		read.Files = history.Files{name: history.Digest(content)}
	}
	m.Recorder.Read(read)
}

// fetch tries the redirectors in a random order, until one answers.
func (m machine) fetch(ctx context.Context, read *history.Read, name string) (content []byte, got *reply) {
	if read.Start == 0 {
		read.Start = m.Recorder.Now()
	}
	for _, i := range m.Perm(len(m.redirectors)) {
		var try history.Read
		m.server = m.redirectors[i]
		content, got = m.send(ctx, &try, http.MethodGet, "/"+m.inFolder(name), http.Header{"User-Agent": {m.agent}})
		read.End, read.Outcome, read.Error = try.End, try.Outcome, try.Error
		if try.Outcome != history.Silent && try.Outcome != history.CutOff && try.Outcome != history.Unavailable {
			return content, got
		}
	}
	read.Outcome = history.Unavailable
	return nil, nil
}
