package workload

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/client"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// A visit is a client of the Go package, as one process would have.
type visit struct {
	*actor
	client     *client.Client
	restricted bool
	final      bool
}

// visit opens the actor's state folder anew, to use the given servers or the signed list.
func (a *actor) visit(servers []string, use func(visit)) {
	o := client.Options{StateDir: a.cli.State, Mirrors: servers, Logger: slog.New(slog.DiscardHandler)}
	if servers != nil {
		o.Timeout = time.Second
	}
	c, err := client.Open(a.cli.Repo, o)
	if err != nil {
		a.Recorder.Incident("%s: %v", a.name, err)
		return
	}
	defer c.Close()
	use(visit{actor: a, client: c, restricted: servers != nil})
}

// call records one call, which fills in what it got.
func (v visit) call(ctx context.Context, read history.Read, do func(*history.Read) error) bool {
	read.Client = v.name
	read.Restricted = v.restricted
	read.Final = v.final
	read.Files = history.Files{}
	read.Start = v.Recorder.Now()
	err := do(&read)
	read.End = v.Recorder.Now()
	read.Outcome = history.OK
	if err != nil {
		read.Outcome = errorOutcome(ctx, err)
		read.Error = err.Error()
		read.All = ""
	}
	v.Recorder.Read(read)
	return err == nil
}

func errorOutcome(ctx context.Context, err error) history.Outcome {
	switch {
	case ctx.Err() != nil:
		return history.Killed
	case errors.Is(err, client.ErrExpired):
		return history.Expired
	case errors.Is(err, client.ErrCorrupt):
		return history.Corrupt
	case errors.Is(err, client.ErrUnavailable):
		return history.Unavailable
	case errors.Is(err, client.ErrNotFound):
		return history.NotFound
	}
	return history.Other
}

// session opens a session, mostly with some names given ahead, and uses it unless it is from before the run.
func (v visit) session(ctx context.Context, ask history.Ask, version uint64, use func(*client.Session)) {
	var s *client.Session
	expected := []string{v.inFolder(indexPath), v.inFolder(editedPath(v.IntN(editedFiles))), v.inFolder(editedPath(v.IntN(editedFiles)))}[:v.IntN(4)]
	if !v.call(ctx, history.Read{Ask: ask, Version: version}, func(read *history.Read) (err error) {
		switch ask {
		case history.Newest:
			s, err = v.client.Pin(ctx, expected...)
		case history.Head:
			s, err = v.client.PinOrigin(ctx)
		case history.Named:
			s, err = v.client.At(ctx, version, expected...)
		}
		if err == nil {
			read.Version = s.Version()
		}
		return err
	}) {
		return
	}
	defer s.Close()
	if s.Version() >= v.first {
		use(s)
	}
}

// files reads files in a session, and returns the last one's bytes.
func (v visit) files(ctx context.Context, s *client.Session, names ...string) (content []byte, ok bool) {
	ok = v.call(ctx, history.Read{Ask: history.Named, Version: s.Version()}, func(read *history.Read) (err error) {
		for _, name := range names {
			content, err = s.ReadFile(v.inFolder(name))
			if errors.Is(err, fs.ErrNotExist) {
				read.Files[name] = ""
			} else if err != nil {
				return err
			} else {
				read.Files[name] = history.Digest(content)
			}
		}
		return nil
	})
	return content, ok
}

// everything lists the run's folder and reads the files in it, or returns nil.
func (v visit) everything(ctx context.Context, s *client.Session) (files history.Files) {
	v.call(ctx, history.Read{Ask: history.Named, Version: s.Version(), All: "."}, func(read *history.Read) error {
		for info, err := range s.Walk(v.Recorder.Folder) {
			if err != nil {
				return err
			} else if info.IsDir() {
				continue
			}
			name := strings.TrimPrefix(info.Path(), v.Recorder.Folder+"/")
			// The suites have too many files to read each time, and the others are refused.
			if strings.HasPrefix(name, suitesDir+"/") || strings.HasPrefix(name, withdrawnDir+"/") {
				read.Files[name] = history.DigestOfSum(info.SHA256())
				continue
			}
			content, err := s.ReadFile(info.Path())
			if err != nil {
				return err
			}
			read.Files[name] = history.Digest(content)
		}
		files = read.Files
		return nil
	})
	return files
}

// fetchPackages reads the index, and a little later some of what it names.
func (v visit) fetchPackages(ctx context.Context, s *client.Session, pause time.Duration) bool {
	index, ok := v.files(ctx, s, indexPath)
	names := parseIndex(index)
	if !ok || len(names) == 0 || !v.rest(ctx, pause) {
		return false
	}
	_, ok = v.files(ctx, s, names[v.IntN(len(names))], names[v.IntN(len(names))], editedPath(v.IntN(editedFiles)))
	return ok
}

// install runs short sessions. A roaming client keeps changing its servers, so
// that it meets stale ones.
func (a *actor) install(ctx context.Context, roaming bool) {
	for a.rest(ctx, 20*time.Millisecond) {
		var servers []string
		if roaming {
			servers = a.someServers()
		}
		a.visit(servers, func(v visit) {
			for range 3 {
				ask := history.Newest
				if !roaming && a.IntN(3) == 0 {
					ask = history.Head
				}
				v.session(ctx, ask, 0, func(s *client.Session) {
					if v.fetchPackages(ctx, s, 100*time.Millisecond) && a.IntN(10) == 0 {
						v.everything(ctx, s)
					}
				})
			}
		})
	}
}

// linger reads old versions for long enough to straddle their expiry.
func (a *actor) linger(ctx context.Context) {
	for a.rest(ctx, 200*time.Millisecond) {
		newest := a.Acked()
		version := newest - min(a.Uint64N(30), newest-a.first)
		a.visit(nil, func(v visit) {
			v.session(ctx, history.Named, version, func(s *client.Session) {
				for range a.IntN(10) {
					if !v.fetchPackages(ctx, s, 300*time.Millisecond) {
						return
					}
				}
			})
		})
	}
}

// audit reads the head in full as a new client, and then from each server alone.
func (w *Workload) audit(ctx context.Context, servers []string) {
	var head uint64
	var files history.Files
	a := w.actor("auditor")
	for files == nil && a.rest(ctx, 50*time.Millisecond) {
		a.visit(nil, func(v visit) {
			v.final = true
			v.session(ctx, history.Head, 0, func(s *client.Session) {
				head = s.Version()
				files = v.everything(ctx, s)
			})
		})
	}
	if files == nil {
		w.Recorder.Incident("the head could not be read in full within %v of the end", w.Settle)
		return
	}
	if w.Stages {
		a.getStage(ctx, farmStage)
	}
	var auditing sync.WaitGroup
	for _, server := range servers {
		auditing.Go(func() { w.actor("tags "+server).auditTags(ctx, server) })
		auditing.Go(func() { w.actor("auditor "+server).auditServer(ctx, server, head, files) })
		auditing.Go(func() { w.actor("takedowns "+server).auditTakedowns(ctx, server, head) })
		auditing.Go(func() { w.actor("expiry "+server).auditExpiry(ctx, server, w.longAcked.Load()) })
	}
	auditing.Wait()
}
