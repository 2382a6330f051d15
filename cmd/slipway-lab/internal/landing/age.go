package landing

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A History is what an origin has been through, beside [Options.Versions].
type History struct {
	Tags, Deleted, Suites int
	// Missed packages are rebuilt while the mirror is off, and it comes back on Link.
	Missed int
	Link   units.Rate
}

const (
	originMemory, mirrorMemory = 1 << 30, 200 << 20 // as in the manual
	// perBatch packages or suites come in one version, and go in the next.
	perBatch    = 5000
	packageSize = 50_000
)

type ageing struct {
	*run
	History
}

// Age prints a line for each phase. It fails if a command is refused, a server ends or passes its memory, or the mirror gives other bytes.
func Age(ctx context.Context, o Options, h History, out io.Writer) error {
	o.Staged, o.StagedSize, o.Size = 1, 1000, units.Bytes(1000*o.Files)
	return withCluster(ctx, o, out, func(r *run) error {
		a := ageing{r, h}
		return r.inPhases(ctx, []phase{
			{"import", r.importTree}, {"versions", a.publishAndTag}, {"packages", a.turnOverPackages}, {"suites", a.turnOverSuites},
			{"commands", a.runCommands}, {"restart", a.killAll}, {"commands", a.runCommands}, {"behind", a.fallBehind}, {"memory", a.checkServers},
		})
	})
}

// publishAndTag rebuilds a few files over and over, so that the tree doesn't grow.
func (a ageing) publishAndTag(ctx context.Context) error {
	content := func(nth int) maker { return fixedFile(fmt.Append(nil, a.Seed, nth)) }
	for tag := range a.Tags {
		first, end := tag*a.Versions/a.Tags, (tag+1)*a.Versions/a.Tags
		for ; first < end; first += builders {
			err := a.sendAll(ctx, "", min(builders, end-first), builders, func(j *job, nth int) error {
				j.overwrite = true
				return j.add(fmt.Sprint("recipes/", nth), manifest.Entry{}, content(first+nth), 0)
			})
			if err != nil {
				return err
			}
		}
		head, err := a.cluster.Version(ctx, "pin", "--origin")
		if err == nil {
			_, err = a.client.Tag(ctx, control.Tagging{Name: fmt.Sprint("day-", tag), Version: head})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a ageing) turnOverPackages(ctx context.Context) error {
	if _, err := a.cluster.Run(ctx, "immutable", "add", "/gone/**/*.deb", "--timeout", "30m"); err != nil {
		return err
	}
	return a.turnOver(ctx, "gone", a.Deleted, func(nth int) (string, maker) { return fmt.Sprintf("%07d/p%07d.deb", nth/10, nth), a.small.make })
}

func (a ageing) turnOverSuites(ctx context.Context) error {
	return a.turnOver(ctx, "previews", a.Suites, func(nth int) (string, maker) { return fmt.Sprintf("%07d/Release", nth), fixedFile(release) })
}

var release = []byte("Suite: preview\nDate: Fri, 01 Jan 2027 00:00:00 UTC\n")

// turnOver publishes so many files in a folder, a batch at a time, and deletes each batch.
func (a ageing) turnOver(ctx context.Context, folder string, count int, file func(nth int) (string, maker)) error {
	for first := 0; first < count; first += perBatch {
		err := a.send(ctx, "", func(j *job) (err error) {
			for nth := first; nth < min(count, first+perBatch) && err == nil; nth++ {
				path, from := file(nth)
				err = j.add(folder+"/"+path, manifest.Entry{}, from, a.Files+nth)
			}
			return err
		})
		if err == nil {
			_, err = a.cluster.Run(ctx, "publish", "--delete", folder, "--overwrite", "--allow-mass-delete", "--timeout", "30m")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runCommands times those that history has stopped or slowed before.
func (a ageing) runCommands(ctx context.Context) error {
	a.fixes++
	name := fmt.Sprint("new", a.fixes)
	registrar := filepath.Join(a.dir, name+".key")
	proposed := filepath.Join(a.dir, name)
	if err := errors.Join(os.Mkdir(proposed, 0o755), os.WriteFile(filepath.Join(proposed, "proposed"), bytes.Repeat(release, 100), 0o644)); err != nil {
		return err
	}
	run := func(args ...string) func() error {
		return func() error { _, err := a.cluster.Run(ctx, args...); return err }
	}
	publish := func(path string, flags ...string) func() error {
		return func() error {
			_, err := a.publish(ctx, "fixer", name+"/"+path, release, append(flags, "--timeout", "10m")...)
			return err
		}
	}
	for _, command := range []struct {
		name string
		do   func() error
	}{
		{"a fix", publish("fix")},
		{"a new suite", publish("dists/next/Release")},
		{"a dry run", run("publish", proposed, "--prefix", name, "--dry-run", "--timeout", "10m")},
		{"a new folder that keeps its times", publish("imported/recipe", "--keep-times")},
		{"a grant", run("grant", "registrar", name, "-o", registrar)},
		{"a registrar's grant", run("grant", "mirror", name+"-mirror", "--key", registrar, "-o", registrar+".mirror")},
		{"a read by tag", run("cat", "--version", "day-0", "recipes/0")},
		{"a fix, until the mirror has it", func() error { _, _, err := a.fix(ctx); return err }},
	} {
		began := time.Now()
		if err := command.do(); err != nil {
			return fmt.Errorf("%s: %w", command.name, err)
		}
		fmt.Fprintf(a.out, "  %s: %.2f s\n", command.name, time.Since(began).Seconds())
	}
	return nil
}

// killAll ends when a fix has reached the mirror again.
func (a ageing) killAll(ctx context.Context) (err error) {
	for _, server := range a.cluster.Servers() {
		server.Kill()
	}
	for _, server := range a.cluster.Servers() {
		err = errors.Join(err, server.Start())
	}
	if err != nil {
		return err
	}
	version, err := a.publish(ctx, "fixer", "restarted", release, "--timeout", "10m")
	if err != nil {
		return err
	}
	return a.mirror.Await(ctx, version)
}

// fallBehind has the mirror miss some packages, and catch up while fixes make its targets expire. It is killed half way.
func (a ageing) fallBehind(ctx context.Context) error {
	a.mirror.Kill()
	pathOf := func(nth int) string { return fmt.Sprintf("missed/%05d/p%07d.bin", nth/10, nth) }
	err := a.sendAll(ctx, "", (a.Missed+9)/10, 4, func(j *job, batch int) (err error) {
		for nth := batch * 10; nth < min(a.Missed, batch*10+10) && err == nil; nth++ {
			err = j.add(pathOf(nth), manifest.Entry{}, realFiles(a.Seed, packageSize), nth)
		}
		return err
	})
	if err != nil {
		return err
	}
	missed, err := a.cluster.Version(ctx, "pin", "--origin")
	if err != nil {
		return err
	}
	limit, _ := a.Link.MarshalText() // which can't fail
	a.mirror.Args = append(slices.Clip(a.mirror.Args), "--download-limit", string(limit))
	if err := a.mirror.Start(); err != nil {
		return err
	}

	behind, caughtUp := context.WithCancel(ctx)
	defer caughtUp()
	var fixer errgroup.Group
	fixer.Go(func() (err error) {
		for nth := 0; err == nil && delay.For(behind, 2*time.Second); nth++ {
			_, err = a.publish(ctx, "fixer", fmt.Sprint("meanwhile/", nth), fmt.Append(nil, nth))
		}
		return err
	})
	delay.For(ctx, time.Duration(float64(a.Missed*packageSize)/float64(a.Link)/2*float64(time.Second)))
	a.mirror.Kill()
	if err = a.mirror.Start(); err == nil {
		err = a.mirror.Await(ctx, missed)
	}
	caughtUp()
	if err := errors.Join(err, fixer.Wait()); err != nil {
		return err
	}
	version, err := cluster.Latest(ctx, http.DefaultClient, a.mirror.URL)
	for i := 0; i < checked && err == nil; i++ {
		nth := i * a.Missed / checked
		want, _ := io.ReadAll(noise(a.Seed, uint64(nth), packageSize)) // which can't fail
		var got []byte
		if got, err = cluster.Get(ctx, http.DefaultClient, fmt.Sprintf("%s/v/%d/%s", a.mirror.URL, version, pathOf(nth))); err == nil && !bytes.Equal(got, want) {
			err = fmt.Errorf("the mirror gave other bytes for %s", pathOf(nth))
		}
	}
	return err
}

func (a ageing) checkServers(context.Context) (err error) {
	for _, server := range a.cluster.Servers() {
		allowed := uint64(originMemory)
		if server == a.mirror {
			allowed = mirrorMemory
		}
		if peak := server.Usage().PeakRSS; peak > allowed || server.Crashes() > 0 {
			err = errors.Join(err, fmt.Errorf("%s took %d MiB of its %d, and ended %d times", server.Name, peak>>20, allowed>>20, server.Crashes()))
		}
	}
	return err
}
