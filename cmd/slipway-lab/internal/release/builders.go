package release

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// A build is one builder's addition to the stage.
type build struct {
	dir      string // for its archive and its state
	took     sample.Seconds
	revision uint64
	reruns   int
}

func (b build) archive() string { return filepath.Join(b.dir, "packages.tar") }

// prepareBuilds deals the release's files out in turn, so that builders share every folder.
func (d *Day) prepareBuilds(ctx context.Context) error {
	for i := range d.Builders {
		var files []standin.File
		for n := i; n < len(d.files); n += d.Builders {
			files = append(files, d.files[n])
		}
		b := build{dir: filepath.Join(d.publisher.Dir, fmt.Sprint("builder-", i)), took: sample.Never}
		if err := os.Mkdir(b.dir, 0o700); err != nil {
			return err
		}
		if err := standin.WriteTarFile(ctx, b.archive(), files); err != nil {
			return err
		}
		d.builds = append(d.builds, b)
	}
	return nil
}

// build starts every builder at once, and returns the stage's last revision.
func (d *Day) build(ctx context.Context) (revision uint64, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	for i := range d.builds {
		b := &d.builds[i]
		cli := d.publisher.Publisher
		cli.State = filepath.Join(b.dir, "state")
		cli.Nice = 19 // real builders take no CPU from the host that publishes the fixes
		group.Go(func() error {
			output, reruns, err := cli.Insist(ctx, "publish", "--tar", b.archive(), "--stage", d.publisher.Stage)
			b.reruns = reruns
			if b.revision, err = cluster.ParseNumber(output, err); err != nil {
				return err
			}
			b.took = sample.Of(time.Since(d.Record.Began()))
			return os.RemoveAll(b.dir)
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	return uint64(len(d.builds)), checkRevisions(d.builds)
}

// checkRevisions wants each build to have made just one revision.
func checkRevisions(builds []build) error {
	var revisions []uint64
	for _, b := range builds {
		revisions = append(revisions, b.revision)
	}
	slices.Sort(revisions)
	for i, revision := range revisions {
		if revision != uint64(i+1) {
			return fmt.Errorf("the next revision acknowledged after %d is %d", i, revision)
		}
	}
	return nil
}
