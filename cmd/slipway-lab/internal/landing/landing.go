// Package landing times a large stage from its spread until a mirror serves it, on an origin that has a full-sized
// tree and a long history. The nodes and the mirror share this machine, and fixes are published throughout.
// [Age] checks what else such an origin and its mirror must still do.
package landing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// Options size the tree and the stage.
type Options struct {
	Binary           string
	Seed             uint64
	Nodes            int
	Files, Staged    int
	Size, StagedSize units.Bytes
	Versions, Jobs   int
	Real             bool // the staged files share no bytes
	Index            bool // the landing brings a list of them
	Disk             string
	Out              string // a folder for logs, or ""
}

const (
	// retention lets the earlier versions expire, as those of a year would have.
	retention    = time.Minute
	betweenFixes = 250 * time.Millisecond
	// aftermath is how long fixes are still timed once the mirror serves the release.
	aftermath = 10 * time.Second
	checked   = 50
)

type run struct {
	Options
	out          io.Writer
	dir          string
	cluster      *cluster.Cluster
	mirror       *cluster.Server
	client       *control.Client
	large, small *template
	makeStaged   maker
	fixes        int
}

// Run prints a line for each phase, and last the seconds from the landing's start until the mirror serves it.
func Run(ctx context.Context, o Options, out io.Writer) error {
	return withCluster(ctx, o, out, func(r *run) error {
		if err := r.inPhases(ctx, []phase{{"import", r.importTree}, {"ageing", r.age}, {"building", r.build}}); err != nil {
			return err
		}
		if err := r.amongFixes(ctx, "spreading", r.spread); err != nil {
			return err
		}
		return r.land(ctx)
	})
}

// withCluster calls use while the servers of a new repository run.
func withCluster(ctx context.Context, o Options, out io.Writer, use func(*run) error) (err error) {
	r := &run{Options: o, out: out}
	if r.dir, err = os.MkdirTemp(o.Disk, "landing"); err != nil {
		return err
	}
	defer os.RemoveAll(r.dir)
	if err := r.makeTemplates(); err != nil {
		return err
	}
	var origins []string
	for i := range o.Nodes {
		origins = append(origins, fmt.Sprintf("127.0.0.%d:7000", i+1))
	}
	r.cluster, err = cluster.Init(ctx, cluster.Options{
		Binary: o.Binary, Dir: r.dir, Logs: cmp.Or(o.Out, r.dir), Retention: retention,
		Origins: origins,
	})
	if err != nil {
		return err
	}
	defer r.cluster.Close()
	if err := r.start(ctx); err != nil {
		return err
	}
	return use(r)
}

type phase struct {
	name string
	do   func(context.Context) error
}

func (r *run) inPhases(ctx context.Context, phases []phase) error {
	for _, phase := range phases {
		began := time.Now()
		if err := phase.do(ctx); err != nil {
			return fmt.Errorf("%s, with seed %d: %w", phase.name, r.Seed, err)
		}
		fmt.Fprintf(r.out, "%-10s %v; %s\n", phase.name, sample.Of(time.Since(began)), r.peaks())
	}
	return nil
}

func (r *run) makeTemplates() (err error) {
	each := int64(r.StagedSize) / int64(r.Staged)
	if r.large, err = newTemplate(r.Seed, each); err != nil {
		return err
	}
	if r.small, err = newTemplate(r.Seed, int64(r.Size-r.StagedSize)/int64(max(1, r.Files-r.Staged))); err != nil {
		return err
	}
	r.makeStaged = r.large.make
	staged := r.large.entry.Size * uint64(r.Staged)
	tree := staged + r.small.entry.Size*uint64(r.Files-r.Staged)
	if r.Real {
		r.makeStaged, staged = realFiles(r.Seed, each), uint64(each)*uint64(r.Staged)
	}
	fmt.Fprintf(r.out, "the tree has %v in %d files, and the stage %v in %d\n", units.Bytes(tree), r.Files, units.Bytes(staged), r.Staged)
	return nil
}

func (r *run) start(ctx context.Context) error {
	if err := r.cluster.StartOrigins(); err != nil {
		return err
	}
	repo, err := config.LoadRepo(r.cluster.Repo)
	if err != nil {
		return err
	}
	if r.client, err = control.Open(repo, r.cluster.Key, 5*time.Minute); err != nil {
		return err
	}
	if r.mirror, err = r.cluster.AddMirror(ctx, "mirror", "127.0.0.9:8000", nil); err != nil {
		return err
	}
	return r.mirror.Start()
}

func (r *run) peaks() string {
	var origin uint64
	for _, node := range r.cluster.Origins {
		origin = max(origin, node.Usage().PeakRSS)
	}
	return fmt.Sprintf("peak memory so far %d MiB on an origin node, %d MiB on the mirror", origin>>20, r.mirror.Usage().PeakRSS>>20)
}

// publish runs that command on one file.
func (r *run) publish(ctx context.Context, user, path string, content []byte, flags ...string) (uint64, error) {
	cli := r.cluster.CLI
	cli.State = filepath.Join(r.dir, user)
	folder, err := os.MkdirTemp(r.dir, user)
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(folder)
	if err := os.WriteFile(filepath.Join(folder, filepath.Base(path)), content, 0o644); err != nil {
		return 0, err
	}
	return cli.Version(ctx, append([]string{"publish", folder, "--prefix", filepath.Dir(path)}, flags...)...)
}

// fix returns how long one took to be acknowledged, and to reach the mirror. It lies among the staged packages.
func (r *run) fix(ctx context.Context) (acknowledged, served time.Duration, _ error) {
	r.fixes++
	path := fmt.Sprintf("%s/fix%d", filepath.Dir(pathOf(r.rebuilt(r.fixes*7919%r.Staged))), r.fixes)
	content, _ := io.ReadAll(noise(r.Seed+1, uint64(r.fixes), 20_000)) // which can't fail
	began := time.Now()
	version, err := r.publish(ctx, "fixer", path, content)
	if err != nil {
		return 0, 0, err
	}
	acknowledged = time.Since(began)
	err = r.mirror.Await(ctx, version)
	return acknowledged, time.Since(began), err
}

// amongFixes times some work, and the fixes that are published meanwhile.
func (r *run) amongFixes(ctx context.Context, name string, work func(context.Context) error) error {
	if _, _, err := r.fix(ctx); err != nil { // so the mirror is current
		return err
	}
	working, done := context.WithCancel(ctx)
	var fixer errgroup.Group
	var acknowledged, served []sample.Seconds
	fixer.Go(func() error {
		for more := true; more; more = delay.For(working, betweenFixes) {
			answer, arrival, err := r.fix(ctx)
			if err != nil {
				return err
			}
			acknowledged, served = append(acknowledged, sample.Of(answer)), append(served, sample.Of(arrival))
		}
		return nil
	})
	began := time.Now()
	err := work(ctx)
	took := time.Since(began)
	done()
	if err := errors.Join(err, fixer.Wait()); err != nil {
		return fmt.Errorf("%s, with seed %d: %w", name, r.Seed, err)
	}
	fmt.Fprintf(r.out, "%-10s %v; %d fixes acknowledged in %v, and served in %v; %s\n",
		name, sample.Of(took), len(served), sample.Summarize(acknowledged), sample.Summarize(served), r.peaks())
	return nil
}

func (r *run) spread(ctx context.Context) error {
	if _, err := r.cluster.Run(ctx, "stage", "spread", stageName); err != nil {
		return err
	}
	_, err := r.cluster.Run(ctx, "status", "--wait-stage", stageName, "--deadline", "6h", "--timeout", "30m")
	return err
}

func (r *run) land(ctx context.Context) error {
	command := func() (uint64, error) { return r.cluster.Version(ctx, "publish", "--from-stage", stageName) }
	if r.Index {
		index, err := r.index(r.makeStaged, r.Files)
		if err != nil {
			return err
		}
		command = func() (uint64, error) {
			return r.publish(ctx, "indexer", indexPath, index, "--from-stage", stageName, "--overwrite")
		}
	}
	for _, server := range r.cluster.Servers() { // as days of waiting would
		if err := server.Evict(); err != nil {
			return err
		}
	}
	var acknowledged, served time.Duration
	err := r.amongFixes(ctx, "landing", func(ctx context.Context) error {
		began := time.Now()
		version, err := command()
		if err != nil {
			return err
		}
		acknowledged = time.Since(began)
		if err := r.mirror.Await(ctx, version); err != nil {
			return err
		}
		served = time.Since(began)
		delay.For(ctx, aftermath)
		return r.check(ctx)
	})
	if err == nil {
		fmt.Fprintf(r.out, "acknowledged after %v, and served after\n%.2f\n", sample.Of(acknowledged), served.Seconds())
	}
	return err
}

// check reads some of the staged files from the mirror.
func (r *run) check(ctx context.Context) error {
	version, err := cluster.Latest(ctx, http.DefaultClient, r.mirror.URL)
	for i := 0; i < checked && err == nil; i++ {
		file := r.rebuilt(i * r.Staged / checked)
		want, makeErr := r.makeStaged(uint64(r.Files+file), discard)
		got, getErr := cluster.Get(ctx, http.DefaultClient, fmt.Sprintf("%s/v/%d/%s", r.mirror.URL, version, pathOf(file)))
		if err = errors.Join(makeErr, getErr); err == nil && object.Sum(got) != want.Sum {
			err = fmt.Errorf("the mirror gave other bytes for %s", pathOf(file))
		}
	}
	return err
}
