package release

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// hashPaths returns the public addresses of a few of the release's files that are one object each.
func (d *Day) hashPaths() (paths []string) {
	const few, smallest, largest = 8, 1 << 10, 8 << 10
	for _, f := range d.files {
		if len(paths) < few && smallest <= f.Size && f.Size <= largest {
			paths = append(paths, fmt.Sprintf("/objects/%x", sha256.Sum256(f.Bytes())))
		}
	}
	return paths
}

// askByHash asks each server for each of those files, all at once, and passes on the answers.
func (d *Day) askByHash(ctx context.Context, servers []string, answered func(url string, err error)) {
	client := &http.Client{Transport: &http.Transport{}, Timeout: 20 * time.Second}
	defer client.CloseIdleConnections()
	var asking sync.WaitGroup
	for _, path := range d.hashPaths() {
		for _, server := range servers {
			asking.Go(func() {
				_, err := cluster.Get(ctx, client, server+path)
				answered(server+path, err)
			})
		}
	}
	asking.Wait()
}

// checkEmbargo asks every server for staged files by hash. Watchers and clients look for them by path, in every version.
func (d *Day) checkEmbargo(ctx context.Context) error {
	servers := slices.Clone(d.origins)
	for _, m := range d.Record.Mirrors {
		servers = append(servers, m.URL)
	}
	var refused atomic.Int64
	d.askByHash(ctx, servers, func(url string, err error) {
		if err == nil {
			d.Record.Wrong(url + " gave a staged file before it was spread")
		} else if errors.Is(err, fs.ErrNotExist) {
			refused.Add(1)
		}
	})
	d.hashesRefused = int(refused.Load())
	return ctx.Err()
}

// audit downloads the release's version, and compares every byte with what the builders and the fixes sent.
func (d *Day) audit(ctx context.Context, release lag.Publish) error {
	// The embargo's check means nothing unless the same requests succeed now.
	var given atomic.Bool
	d.askByHash(ctx, d.origins, func(_ string, err error) { given.CompareAndSwap(false, err == nil) })
	if !given.Load() {
		return errors.New("no origin node gives a released file by its hash, so the embargo went unchecked")
	}

	dir := filepath.Join(d.publisher.Dir, "audit")
	defer os.RemoveAll(dir)
	if _, _, err := d.publisher.Publisher.Insist(ctx, "get", "--version", fmt.Sprint(release.Version), "-o", dir); err != nil {
		return err
	}
	state, err := standin.ReadState(filepath.Join(dir, standin.SerialPath))
	if err != nil {
		return err
	}
	if state != release.After {
		return fmt.Errorf("version %d holds %q, not %q", release.Version, state, release.After)
	}
	files, err := standin.CheckDir(ctx, dir)
	if err != nil {
		return fmt.Errorf("the release is wrong: %w", err)
	}
	d.audited = files
	return nil
}
