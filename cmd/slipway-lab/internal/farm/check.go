package farm

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
)

// check holds every acknowledgement against what the nodes serve.
func (f *farm) check(ctx context.Context) error {
	if err := checkOrder(f.acked); err != nil {
		return err
	}
	head := f.acked[len(f.acked)-1].version
	if err := f.awaitAll(ctx, head); err != nil {
		return err
	}
	for _, n := range f.nodes {
		if err := checkServer(ctx, n.URL, f.acked); err != nil {
			return fmt.Errorf("%s: %w", n.Name, err)
		}
	}
	return nil
}

// checkOrder sorts the publishes by version. Each must have made just one, in an order that agrees with real time.
func checkOrder(acked []ack) error {
	slices.SortFunc(acked, func(a, b ack) int { return cmp.Compare(a.version, b.version) })
	lastBegun := acked[0]
	for i, a := range acked[1:] {
		if a.version != acked[i].version+1 {
			return fmt.Errorf("the next version acknowledged after %d is %d", acked[i].version, a.version)
		}
		if a.end.Before(lastBegun.start) {
			return fmt.Errorf("version %d was acknowledged before the publish of version %d began", a.version, lastBegun.version)
		}
		if a.start.After(lastBegun.start) {
			lastBegun = a
		}
	}
	return nil
}

// checkServer wants each publish's files in its own version and in the last, but not in the one before its own.
func checkServer(ctx context.Context, server string, sorted []ack) error {
	client := &http.Client{Transport: &http.Transport{}, Timeout: patience}
	defer client.CloseIdleConnections()
	get := func(version uint64, f file) ([]byte, error) {
		return cluster.Get(ctx, client, fmt.Sprintf("%s/v/%d/%s", server, version, f.path))
	}
	for i, a := range sorted {
		for _, f := range a.files {
			for _, version := range []uint64{a.version, sorted[len(sorted)-1].version} {
				content, err := get(version, f)
				if err != nil {
					return err
				}
				if sha256.Sum256(content) != f.sum {
					return fmt.Errorf("version %d has wrong bytes in %s", version, f.path)
				}
			}
			if i == 0 {
				continue
			}
			if _, err := get(a.version-1, f); !errors.Is(err, fs.ErrNotExist) {
				return cmp.Or(err, fmt.Errorf("version %d has %s, which was acknowledged in the next", a.version-1, f.path))
			}
		}
	}
	return nil
}
