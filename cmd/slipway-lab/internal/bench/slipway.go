package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/mirror"
)

const (
	originPort = 7000
	mirrorAddr = network.HubAddr + ":8080"
	stopGrace  = 30 * time.Second
)

// slipway is the product: an origin of one node, and a mirror.
type slipway struct {
	*bench
	cluster  *cluster.Cluster
	mirror   *cluster.Server
	web      *http.Client
	home     string
	head     uint64
	freeings []cost // by the mirror's own clock
}

func (b *bench) runSlipway(ctx context.Context) error {
	var following []row
	for _, r := range rows {
		if r.onStandIn != nil && b.wants(r.name) {
			following = append(following, r)
		}
	}
	if len(following) > 0 || b.wants(compared...) {
		if err := b.withRepository(ctx, "standin", 48*time.Hour, func(s *slipway, ctx context.Context) error {
			return s.standInRows(ctx, following)
		}); err != nil {
			return err
		}
	}
	for _, r := range rows {
		if r.onEmpty != nil && b.wants(r.name) {
			if err := b.withRepository(ctx, r.name, cmp.Or(r.retention, 10*time.Second), r.onEmpty); err != nil {
				return fmt.Errorf("%s: %w", r.name, err)
			}
		}
	}
	return nil
}

func (s *slipway) standInRows(ctx context.Context, following []row) error {
	if err := s.compare(ctx, s); err != nil {
		return err
	}
	if len(s.freeings) > 0 {
		s.report("free alone", s.freeings)
	}
	for _, r := range following {
		if err := r.onStandIn(s, ctx); err != nil {
			return fmt.Errorf("%s: %w", r.name, err)
		}
	}
	return nil
}

// withRepository runs work on a new, empty repository whose mirror is stopped,
// and reports the servers' peak memory.
func (b *bench) withRepository(ctx context.Context, name string, retention time.Duration, work func(*slipway, context.Context) error) (err error) {
	s := &slipway{bench: b, home: filepath.Join(b.dir, name), web: &http.Client{Transport: &http.Transport{DisableCompression: true}}}
	s.cluster, err = cluster.Init(ctx, cluster.Options{Binary: b.Binary, Dir: s.home, Logs: s.home,
		Origins: []string{s.originAddr(0)}, Retention: retention, Place: b.origin.Do})
	defer func() {
		s.cluster.Close()
		err = errors.Join(err, removeTree(s.home))
	}()
	if err := errors.Join(err, s.cluster.StartOrigins()); err != nil {
		return err
	}
	if s.mirror, err = s.cluster.AddMirror(ctx, "mirror", mirrorAddr, nil); err != nil {
		return err
	}
	// It stays out of the fleet, whose members measure their links when they join.
	s.mirror.Command = s.reader(nil).Command("mirror", "--listen", mirrorAddr, "--data", s.mirror.Data)
	if err := work(s, ctx); err != nil {
		for _, server := range s.cluster.Servers() {
			log, _ := os.ReadFile(server.Log) // only a help with err
			err = fmt.Errorf("%w\n%s: %s", err, server.Name, log[max(len(log)-500, 0):])
		}
		return err
	}
	b.report(name+" servers", nil, "origin "+mebibytes(s.cluster.Origins[0].Usage().PeakRSS), "mirror "+mebibytes(s.mirror.Usage().PeakRSS))
	return nil
}

func (s *slipway) originAddr(node int) string {
	return fmt.Sprintf("%s:%d", s.origin.Addr, originPort+2*node)
}

// reader returns a client that has read nothing yet.
func (s *slipway) reader(place process.Place) cluster.CLI {
	return cluster.CLI{Binary: s.Binary, Repo: s.cluster.Repo, Place: place, State: filepath.Join(s.home, fmt.Sprint("reader-", time.Now().UnixNano()))}
}

// publishing times a command that must make the next version.
func (s *slipway) publishing(ctx context.Context, c process.Command) (cost, error) {
	s.head++
	return s.reaching(ctx, c)
}

// reaching times a command that must print the newest version's number.
func (s *slipway) reaching(ctx context.Context, c process.Command) (cost, error) {
	var out bytes.Buffer
	used, err := measure(ctx, c, &out)
	if err != nil {
		return used, err
	}
	if got := strings.TrimSpace(out.String()); got != strconv.FormatUint(s.head, 10) {
		return used, fmt.Errorf("%s printed %q, not version %d", c.Args[0], got, s.head)
	}
	return used, nil
}

// publishStream publishes files as a tar stream over the newest version.
func (s *slipway) publishStream(ctx context.Context, files iter.Seq[standin.File]) (cost, error) {
	c := s.cluster.Command("publish", "--tar", "-")
	if s.head > 0 {
		c.Args = append(c.Args, "--base", fmt.Sprint(s.head))
	}
	r, w, err := os.Pipe()
	if err != nil {
		return cost{}, err
	}
	defer r.Close()
	if _, err := unix.FcntlInt(w.Fd(), unix.F_SETPIPE_SZ, 1<<20); err != nil {
		return cost{}, errors.Join(err, w.Close())
	}
	go func() {
		defer w.Close()
		_ = standin.WriteTar(ctx, w, files) // publish refuses a stream that is cut short
	}()
	c.Stdin = r
	return s.publishing(ctx, c)
}

func (s *slipway) importTree(ctx context.Context) (cost, error) {
	if s.Stream {
		return s.publishStream(ctx, s.source.now.Tree().All())
	}
	return s.publishing(ctx, s.cluster.Command("publish", s.source.dir))
}

func (s *slipway) syncOnce(ctx context.Context, place process.Place, data string) (cost, error) {
	return s.reaching(ctx, s.reader(place).Command("mirror", "--once", "--data", data))
}

func (s *slipway) copyTree(ctx context.Context) (cost, error) {
	return s.syncOnce(ctx, nil, s.mirror.Data)
}

// publish and scan freeze the mirror, so that update can time it alone.
func (s *slipway) publish(ctx context.Context, c change) (cost, error) {
	s.mirror.Pause()
	if s.Stream {
		return s.publishStream(ctx, slices.Values(c.files))
	}
	publish := s.cluster.Command("publish", s.source.dir, "--paths-from", "-")
	publish.Stdin = strings.NewReader(c.paths())
	return s.publishing(ctx, publish)
}

func (s *slipway) scan(ctx context.Context) (cost, error) {
	s.mirror.Pause()
	return s.publishing(ctx, s.cluster.Command("publish", s.source.dir))
}

func (s *slipway) update(ctx context.Context, _ change) (cost, error) {
	return timed(func() error {
		s.mirror.Resume()
		return s.await(ctx, s.mirror)
	})
}

// await starts a server if it is down, and returns within a fiftieth of the time
// that it takes to offer the newest version.
func (s *slipway) await(ctx context.Context, server *cluster.Server) error {
	if err := server.Start(); err != nil {
		return err
	}
	for start := time.Now(); server.Running() && delay.For(ctx, time.Since(start)/50); {
		if latest, err := cluster.Latest(ctx, s.web, server.URL); err == nil && latest == s.head {
			return nil
		}
	}
	return errors.Join(fmt.Errorf("%s never offered version %d", server.Name, s.head), ctx.Err())
}

// free times a run with --once, which frees what it supersedes but also starts,
// updates and stops. The mirror says how much of that went on the freeing.
func (s *slipway) free(ctx context.Context, _ change) (cost, error) {
	var out bytes.Buffer
	used, err := measure(ctx, s.reader(nil).Command("mirror", "--once", "--json", "--data", s.mirror.Data), &out)
	var synced mirror.Synced
	err = cmp.Or(err, json.Unmarshal(out.Bytes(), &synced))
	if err == nil && synced.Version != s.head {
		err = fmt.Errorf("the mirror reached version %d, not %d", synced.Version, s.head)
	}
	if synced.CleanUpSeconds > 0 {
		s.freeings = append(s.freeings, cost{took: time.Duration(synced.CleanUpSeconds * float64(time.Second))})
	}
	return used, err
}

func (s *slipway) sum(ctx context.Context, path string) (string, error) {
	if !s.mirror.Running() {
		if err := s.startAfterOnce(ctx); err != nil {
			return "", err
		}
	}
	content, err := cluster.Get(ctx, s.web, s.url(s.mirror, path))
	return sumOf(content), err
}

// startAfterOnce starts the mirror, which must have kept only the newest version.
func (s *slipway) startAfterOnce(ctx context.Context) error {
	if err := s.await(ctx, s.mirror); err != nil {
		return err
	}
	var status struct{ Retained int }
	body, err := cluster.Get(ctx, s.web, s.mirror.URL+"/status")
	err = errors.Join(err, json.Unmarshal(body, &status))
	if err != nil {
		return err
	}
	if status.Retained != 1 {
		return fmt.Errorf("the mirror kept %d versions", status.Retained)
	}
	return nil
}

func (s *slipway) storeDir() string { return s.mirror.Data }

func (s *slipway) url(server *cluster.Server, path string) string {
	return fmt.Sprintf("%s/v/%d/%s", server.URL, s.head, path)
}
