package publish

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/read/session/download"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A rig is a real origin.
type rig struct {
	repo   config.Repo
	origin *control.Client
}

func newRig(t *testing.T) *rig {
	c := testcluster.Start(t, testcluster.Options{})
	return &rig{c.Repo, c.Client(c.AdminKey)}
}

// A user has a state folder and a working copy.
type user struct {
	*rig
	t          *testing.T
	dir, state string
	prefix     *string
	reader     *session.Reader
}

func (r *rig) user(t *testing.T) *user {
	u := &user{rig: r, t: t, dir: t.TempDir(), state: t.TempDir()}
	var err error
	u.reader, err = session.Open(session.Options{Repo: r.repo, StateDir: u.state, Timeout: testcluster.Timeout})
	check(t, err)
	t.Cleanup(func() { u.reader.Close() })
	return u
}

func (u *user) write(path, content string) {
	path = filepath.Join(u.dir, path)
	check(u.t, os.MkdirAll(filepath.Dir(path), 0o755))
	check(u.t, os.WriteFile(path, []byte(content), 0o644))
}

type option func(*Publisher)

func (u *user) run(options []option, work func(*Publisher) error) (outcome control.Outcome, _ error) {
	p := &Publisher{
		Origin: u.origin, Reader: u.reader, Repo: u.repo, StateDir: u.state, Prefix: u.prefix, Prune: true,
		Patience: testcluster.Timeout, Logger: slog.New(slog.DiscardHandler),
		Report: func(o control.Outcome) error { outcome = o; return nil },
	}
	for _, set := range options {
		set(p)
	}
	err := work(p)
	return outcome, err
}

// publish scans the whole working copy if listed is nil.
func (u *user) publish(listed []string, options ...option) (control.Outcome, error) {
	return u.run(options, func(p *Publisher) error { return p.Tree(u.t.Context(), u.dir, listOf(listed)) })
}

func listOf(paths []string) iter.Seq2[string, error] {
	if paths == nil {
		return nil
	}
	return func(yield func(string, error) bool) {
		for _, path := range paths {
			if !yield(path, nil) {
				return
			}
		}
	}
}

func (u *user) tar(archive []byte, options ...option) (control.Outcome, error) {
	return u.run(options, func(p *Publisher) error { return p.Tar(u.t.Context(), bytes.NewReader(archive)) })
}

func (u *user) revert(version uint64, options ...option) (control.Outcome, error) {
	return u.run(options, func(p *Publisher) error { return p.Revert(u.t.Context(), Reversal{Version: version}) })
}

func (u *user) checkout(v *flakyVersion, discard ...string) error {
	ctx := u.t.Context()
	wc, err := workcopy.Open(ctx, workcopy.Options{Repo: u.repo, StateDir: u.state, Tree: u.dir, Prefix: u.prefix, Reader: u.reader})
	check(u.t, err)
	defer wc.Close()
	check(u.t, wc.Resume(ctx, func(context.Context, string, string) (control.Outcome, bool, error) {
		return control.Outcome{}, false, errors.New("a publish is pending")
	}))
	v.Session, err = u.reader.PinOrigin(ctx)
	check(u.t, err)
	defer v.Close()
	return wc.Checkout(ctx, v, discard, new(workcopy.Tally))
}

// head reads the newest version beneath the user's prefix.
func (u *user) head() tree {
	s, err := u.reader.PinOrigin(u.t.Context())
	check(u.t, err)
	defer s.Close()
	top := manifest.Entry{Tree: s.Root().Tree}
	if u.prefix != nil {
		top, err = s.Lstat(u.t.Context(), *u.prefix)
		check(u.t, err)
	}
	got := tree{}
	for c, err := range s.DiffTrees(u.t.Context(), object.ID{}, top.Tree) {
		check(u.t, err)
		got[c.Path] = show(c.New)
	}
	return got
}

func readTree(t *testing.T, root string) tree {
	got := tree{}
	check(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		e := manifest.Entry{Kind: manifest.Dir}
		switch {
		case err != nil || path == root:
			return err
		case info.Name() == pathlist.TokenDir:
			return filepath.SkipDir
		case info.Mode().IsRegular():
			var content []byte
			content, err = os.ReadFile(path)
			e = manifest.Entry{Kind: manifest.File, Exec: info.Mode()&0o100 != 0, Sum: object.Sum(content)}
		case !info.IsDir():
			e.Kind = manifest.Symlink
			e.Target, err = os.Readlink(path)
		}
		got[path[len(root)+1:]] = show(e)
		return err
	}))
	return got
}

// A fault befalls a publisher's first request.
type fault int

const (
	loseReply   fault = iota // it lands, unheard
	loseRequest              // it never arrives
	loseUploads              // a new leader gets it, without its objects
)

type faultyOrigin struct {
	Origin
	fault fault
	over  atomic.Bool
}

func failing(f fault) option {
	return func(p *Publisher) { p.Origin = &faultyOrigin{Origin: p.Origin, fault: f} }
}

func (o *faultyOrigin) Upload(ctx context.Context, request string, records []object.Record) error {
	if o.fault == loseUploads && !o.over.Load() {
		return nil
	}
	return o.Origin.Upload(ctx, request, records)
}

func (o *faultyOrigin) UploadInAnyOrder(ctx context.Context, request string, records []object.Record) error {
	return o.Upload(ctx, request, records)
}

func (o *faultyOrigin) Publish(ctx context.Context, request control.Request, changes changes) (control.Outcome, error) {
	if request.DryRun || o.over.Swap(true) || o.fault == loseUploads {
		return o.Origin.Publish(ctx, request, changes)
	}
	if o.fault == loseReply {
		_, _ = o.Origin.Publish(ctx, request, changes)
	}
	return control.Outcome{}, fail.ErrUnknownOutcome
}

// A meter counts what a publisher offers and uploads.
type meter struct {
	Origin
	mu                sync.Mutex
	offered, uploaded int
	bytes             int
	asked             bool
}

func (m *meter) option(p *Publisher) { m.Origin, p.Origin = p.Origin, m }

func (m *meter) Missing(ctx context.Context, request string, ids []object.ID) ([]object.ID, error) {
	m.mu.Lock()
	m.offered += len(ids)
	m.asked = true
	m.mu.Unlock()
	return m.Origin.Missing(ctx, request, ids)
}

func (m *meter) Upload(ctx context.Context, request string, records []object.Record) error {
	m.mu.Lock()
	if !m.asked {
		m.offered += len(records)
	}
	for _, r := range records {
		m.uploaded, m.bytes = m.uploaded+1, m.bytes+r.Size
	}
	m.mu.Unlock()
	return m.Origin.Upload(ctx, request, records)
}

func (m *meter) UploadInAnyOrder(ctx context.Context, request string, records []object.Record) error {
	return m.Upload(ctx, request, records)
}

var errInterrupted = errors.New("interrupted")

// A flakyVersion is a session that can lose a checkout's base, or stop short.
type flakyVersion struct {
	*session.Session
	baseExpired bool
	stopAfter   int    // items downloaded; negative for never
	midway      func() // runs once the checkout has made its plan
	ready       func() // runs once a batch is whole, before it is placed
	downloaded  int
}

func steady() *flakyVersion { return &flakyVersion{stopAfter: -1} }

func (v *flakyVersion) DiffTrees(ctx context.Context, from, to object.ID) changes {
	if v.baseExpired && !from.IsZero() {
		return func(yield func(manifest.Change, error) bool) { yield(manifest.Change{}, fail.ErrUnavailable) }
	}
	return v.Session.DiffTrees(ctx, from, to)
}

func (v *flakyVersion) Download(ctx context.Context, dir string, items iter.Seq2[manifest.Item, error], hooks download.Hooks) error {
	if v.midway != nil {
		v.midway()
	}
	if announce := hooks.Ready; announce != nil && v.ready != nil {
		hooks.Ready = func(temps map[string]string) error {
			defer v.ready()
			return announce(temps)
		}
	}
	err := v.Session.Download(ctx, dir, func(yield func(manifest.Item, error) bool) {
		for item, err := range items {
			if v.downloaded == v.stopAfter || !yield(item, err) {
				return
			}
			v.downloaded++
		}
	}, hooks)
	if err == nil && v.stopAfter >= 0 {
		return errInterrupted
	}
	return err
}
