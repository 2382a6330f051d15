package farm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
)

// staged has builders add to one stage at one moment. An indexer then fetches their files and lands them with an index.
func (f *farm) staged(ctx context.Context) (string, error) {
	start := time.Now()
	before := len(f.acked)
	builders, building := errgroup.WithContext(ctx)
	for i := range f.Burst {
		builders.Go(func() error {
			archive, files := f.archive(smallFile, fmt.Sprintf("farm/builder-%d/staged.pkg", i))
			_, err := f.run(building, fmt.Sprint("builder-", i), files, archive, "--tar", "-", "--stage", "farm")
			return err
		})
	}
	if err := builders.Wait(); err != nil {
		return "", err
	}
	built := sample.Of(time.Since(start))

	// Those acknowledgements were of revisions. The landing's must account for all their files.
	var files []file
	var reruns int
	for _, a := range f.acked[before:] {
		files = append(files, a.files...)
		reruns += a.reruns
	}
	f.acked = f.acked[:before]

	revision, err := f.cliOf("indexer").Command("get", "--stage", "farm", "-o", filepath.Join(f.dir, "fetched")).Output(ctx)
	if err != nil {
		return "", err
	}
	archive, index := f.archive(1000*f.Burst, "farm/index")
	if _, err := f.run(ctx, "indexer", append(files, index...), archive, "--tar", "-", "--from-stage", "farm@"+strings.TrimSpace(revision)); err != nil {
		return "", err
	}
	f.acked[before].reruns += reruns
	return fmt.Sprintf("%v to one version, of which the builders took %v", sample.Of(time.Since(start)), built), nil
}

// amongBuilders times publishes while the steady builders keep adding to a stage.
// The stage never lands, so only the publishes are read back.
func (f *farm) amongBuilders(ctx context.Context) (string, error) {
	start := time.Now()
	builders, building := errgroup.WithContext(ctx)
	var ended atomic.Bool
	var added atomic.Int64
	for i := range f.Steady {
		builders.Go(func() error {
			cli := f.cliOf(fmt.Sprint("stager-", i))
			for !ended.Load() {
				archive, _ := f.archive(stagedFile, fmt.Sprintf("staged/%d.pkg", f.serial.Add(1)))
				cmd := cli.Command("publish", "--tar", "-", "--stage", "farm")
				cmd.Stdin = bytes.NewReader(archive)
				if _, err := cmd.Output(building); err != nil {
					return err
				}
				added.Add(stagedFile)
			}
			return nil
		})
	}
	times, err := f.routine(ctx)
	ended.Store(true)
	if err := errors.Join(err, builders.Wait()); err != nil {
		return "", err
	}
	built := time.Now()
	err = f.settle(ctx)
	megabytes := float64(added.Load()) / 1e6
	return fmt.Sprintf("%s; the builders added %.0f MB, at %.1f a second, and every node had it %v later",
		times, megabytes, megabytes/built.Sub(start).Seconds(), sample.Of(time.Since(built))), err
}
