package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// farGet fetches 25 small files with no earlier state or connection.
func (s *slipway) farGet(ctx context.Context) error {
	const roundTrip = 100 * time.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	far, err := s.hub.AddFarHost(ctx, 1, roundTrip)
	if err != nil {
		return err
	}
	out := filepath.Join(s.home, "fetched")
	get := func(files []standin.File) process.Command {
		c := s.reader(far.Do).Command("get", "--mirror", s.mirror.URL, "-o", out, "--paths-from", "-")
		c.Stdin = strings.NewReader(change{files: files}.paths())
		return c
	}
	curl := func(files []standin.File) process.Command {
		c := process.Command{Path: "curl", Args: []string{"--silent", "--fail", "--create-dirs"}, Place: far.Do}
		for _, f := range files {
			c.Args = append(c.Args, s.url(s.mirror, f.Path), "-o", filepath.Join(out, f.Path))
		}
		return c
	}
	run := func(name string, times int, fetcher func([]standin.File) process.Command) error {
		costs, err := repeat(times, func() (cost, error) {
			defer os.RemoveAll(out)
			files := popular(s.source.now.Tree(), 25)
			used, err := measure(ctx, fetcher(files), io.Discard)
			return used, errors.Join(err, checkFolder(out, files))
		})
		if err == nil {
			s.report(name, costs)
		}
		return err
	}
	return errors.Join(run("far-get", s.Repeat, get), run("far-get by curl", 1, curl))
}

func checkFolder(dir string, files []standin.File) error {
	for _, f := range files {
		if content, err := os.ReadFile(filepath.Join(dir, f.Path)); err != nil || string(content) != string(f.Bytes()) {
			return errors.Join(fmt.Errorf("the copy of %s is wrong", f.Path), err)
		}
	}
	return nil
}

// farCopy makes a second mirror, and compares what it stored with what its link
// could have carried from its start to its exit.
func (s *slipway) farCopy(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	far, err := s.hub.AddFarHost(ctx, 2, 300*time.Millisecond)
	if err != nil {
		return err
	}
	if err := far.Shape(ctx, s.FarRate, s.FarRate/2); err != nil {
		return err
	}
	data := filepath.Join(s.home, "far")
	defer os.RemoveAll(data)
	used, err := s.syncOnce(ctx, far.Do, data)
	if err != nil {
		return err
	}
	stored, err := spaceTaken(data)
	if err == nil {
		_, err = s.cluster.Run(ctx, "verify", "--data", data)
	}
	if err == nil {
		s.report("far-copy", []cost{used}, fmt.Sprintf("%.1f%% of %v", 100*float64(stored)/used.took.Seconds()/float64(s.FarRate), &s.FarRate))
	}
	return err
}
