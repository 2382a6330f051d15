package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// packageShards is how many shards share the packages; one more has the rest.
// A commit of OSTree's or a run of rsync uses a core or two, so one for each shard
// is those tools at their quickest, at the price of having no single version of the tree.
const packageShards = 16

func shardOf(path string) string {
	rest, ok := strings.CutPrefix(path, "packages/")
	if !ok {
		return "top"
	}
	folder, _, _ := strings.Cut(rest, "/")
	number, _ := strconv.ParseUint(folder, 16, 32) // the stand-in has no other names there
	return fmt.Sprint("packages", number%packageShards)
}

// parts lists paths that together hold the whole tree, each within one shard.
func (s *source) parts() ([]string, error) {
	folders, err := os.ReadDir(filepath.Join(s.dir, "packages"))
	parts := []string{"by-name", standin.IndexPath, standin.SerialPath, standin.CatalogPath}
	for _, folder := range folders {
		parts = append(parts, "packages/"+folder.Name())
	}
	return parts, err
}

// shardedRsync makes its cold copy with an rsync for each shard, all at once.
type shardedRsync struct{ *rsync }

func (b *bench) runShardedRsync(ctx context.Context) error {
	return b.withRsyncDaemon(ctx, shardedRsync{&rsync{b}})
}

func (r shardedRsync) copyTree(ctx context.Context) (cost, error) {
	parts, err := r.source.parts()
	if err == nil {
		err = os.MkdirAll(filepath.Join(r.storeDir(), "packages"), 0o755) // or they race to make it
	}
	if err != nil {
		return cost{}, err
	}
	lists := map[string]string{}
	for _, part := range parts {
		lists[shardOf(part)] += part + "\n"
	}
	var group errgroup.Group
	return timed(func() error {
		for _, list := range lists {
			group.Go(func() error {
				_, err := r.pull(ctx, strings.NewReader(list), "--files-from=-", "--recursive", "--whole-file", "--inplace")
				return err
			})
		}
		return group.Wait()
	})
}
