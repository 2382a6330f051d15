package publish

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testindex"
)

// uplink is an origin at the end of a link.
type uplink struct {
	Origin
	perByte time.Duration
	old     bool // it takes no patches, like release 0.3.0

	mu   sync.Mutex
	sent int
}

func (l *uplink) Upload(ctx context.Context, request string, records []object.Record) error {
	for _, record := range records {
		time.Sleep(time.Duration(len(record.Data)) * l.perByte)
		l.mu.Lock()
		l.sent += len(record.Data)
		l.mu.Unlock()
	}
	return l.Origin.Upload(ctx, request, records)
}

func (l *uplink) UploadInAnyOrder(ctx context.Context, request string, records []object.Record) error {
	return l.Upload(ctx, request, records)
}

func (l *uplink) Rebuild(ctx context.Context, order control.RebuildOrder) error {
	if l.old {
		return errors.New("404")
	}
	return l.Origin.Rebuild(ctx, order)
}

func TestASlowLinkSendsPatches(t *testing.T) {
	var editions []string
	for n := range 3 {
		editions = append(editions, string(testindex.Gzip(testindex.Text(1, 25_000, []int{3, 900}[:n]...))))
	}
	for name, c := range map[string]struct {
		perByte        time.Duration
		old, stale     bool
		copies, shrunk bool
	}{
		"slow":          {perByte: time.Microsecond, copies: true, shrunk: true},
		"fast":          {perByte: time.Nanosecond},
		"an old origin": {perByte: time.Microsecond, old: true, copies: true},
		"a wrong copy":  {perByte: time.Microsecond, stale: true, copies: true},
	} {
		t.Run(name, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, origin *testcluster.Cluster) {
				u := (&rig{origin.Repo, origin.Client(origin.AdminKey)}).user(t)
				link := &uplink{Origin: u.origin, perByte: c.perByte, old: c.old}
				copyFile := (&baseCache{dir: filepath.Join(u.state, basesDir)}).fileFor("Packages.gz")
				for i, edition := range editions { // one to measure the link, and one to copy
					if i == 2 && c.stale {
						check(t, os.WriteFile(copyFile, testindex.Gzip(testindex.Text(1, 25_000, 1)), 0o600))
					}
					link.sent = 0
					u.write("Packages.gz", edition)
					_, err := u.publish(nil, func(p *Publisher) { p.Origin = link })
					check(t, err)
				}
				if shrunk := link.sent < 50_000; shrunk != c.shrunk {
					t.Errorf("the last publish sent %d bytes", link.sent)
				}
				if _, err := os.Stat(copyFile); (err == nil) != c.copies {
					t.Errorf("the copy: %v", err)
				}
				s, err := u.reader.PinOrigin(t.Context())
				check(t, err)
				defer s.Close()
				if entry, err := s.Lstat(t.Context(), "Packages.gz"); err != nil || entry.Sum != object.Sum([]byte(editions[2])) {
					t.Errorf("the origin has other bytes: %v", err)
				}
			})
		})
	}
}

type fullDisk struct{ room int }

func (d *fullDisk) Write(p []byte) (int, error) {
	if len(p) > d.room {
		return d.room, errors.New("full")
	}
	d.room -= len(p)
	return len(p), nil
}

func TestAFullDiskLosesNothingOfASpooledFile(t *testing.T) {
	content := testindex.Noise(1, 1<<20)
	size, rest, err := spool(&fullDisk{300_000}, bytes.NewReader(content))
	check(t, err)
	if tail, _ := io.ReadAll(rest); size > 300_000 || !bytes.Equal(tail, content[size:]) {
		t.Errorf("spooled %d bytes, and %d are left", size, len(tail))
	}
}

func TestACostlyIndexIsNotedOnce(t *testing.T) {
	u := newRig(t).user(t)
	for i, step := range []struct {
		path  string
		notes int
	}{{"Packages.xz", 0}, {"pool/a_1.0.tar.xz", 0}, {"pool/a_1.0.tar.xz", 0}, {"Packages.xz", 1}, {"Packages.xz", 0}} {
		var log bytes.Buffer
		u.write(step.path, string(testindex.Noise(uint64(i), 2<<20)))
		u.write("Release", fmt.Sprint(i))
		_, err := u.publish(nil, func(p *Publisher) { p.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
		check(t, err)
		if got := strings.Count(log.String(), "mirrors must fetch 2.1 MB"); got != step.notes {
			t.Errorf("publish %d said %q", i, log.String())
		}
	}
}
