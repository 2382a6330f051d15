package farm

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/units"
)

const (
	// filesPerBuild makes a burst of 400 a full release day's 1 GB.
	filesPerBuild = 25
	betweenFixes  = 4 * time.Second
)

// release is release day with no mirrors. It times routine publishes while a burst of builders add to a stage, and then lands that.
func (f *farm) release(ctx context.Context) (string, error) {
	change := standin.State{Seed: f.Seed}.NextRelease(filesPerBuild * f.Burst)
	archives, files, err := f.deal(ctx, change.Payload)
	if err != nil {
		return "", err
	}
	before := f.nodes[home].Usage().CPU
	building, built := context.WithCancel(ctx)
	var fixes []sample.Seconds
	var fixer errgroup.Group
	fixer.Go(func() error {
		for delay.For(building, betweenFixes) {
			took, err := f.publish(ctx, "fixer", routineFile)
			if err != nil {
				return err
			}
			fixes = append(fixes, took)
		}
		return nil
	})
	builds, err := f.stageAll(ctx, archives)
	built()
	if err := errors.Join(err, fixer.Wait()); err != nil {
		return "", err
	}
	cpu := f.nodes[home].Usage().CPU - before
	landing, err := f.run(ctx, "indexer", files, nil, "--from-stage", "farm")
	return fmt.Sprintf("fixes: %v; builders of %v: %v; the leader's CPU: %v; landing: %v",
		fixes, units.Bytes(change.Size()), builds, sample.Of(cpu), landing), err
}

// deal writes a tar for each builder, and returns one of its files to check.
func (f *farm) deal(ctx context.Context, all []standin.File) (archives []string, files []file, _ error) {
	for i := range f.Burst {
		var own []standin.File
		for n := i; n < len(all); n += f.Burst {
			own = append(own, all[n])
		}
		archive := filepath.Join(f.dir, fmt.Sprintf("build-%d.tar", i))
		if err := standin.WriteTarFile(ctx, archive, own); err != nil {
			return nil, nil, err
		}
		archives = append(archives, archive)
		files = append(files, file{own[0].Path, sha256.Sum256(own[0].Bytes())})
	}
	return archives, files, nil
}

// stageAll starts a builder for each tar at one moment, and times them from then.
func (f *farm) stageAll(ctx context.Context, archives []string) (sample.Spread, error) {
	start := time.Now()
	times := make([]sample.Seconds, len(archives))
	builders, ctx := errgroup.WithContext(ctx)
	for i, archive := range archives {
		builders.Go(func() error {
			_, _, err := f.cliOf(fmt.Sprint("builder-", i)).Insist(ctx, "publish", "--tar", archive, "--stage", "farm")
			times[i] = sample.Of(time.Since(start))
			return err
		})
	}
	err := builders.Wait()
	return sample.Summarize(times), err
}
