package bench

import (
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// ostree commits a branch for each shard to an archive repository, which the
// mirror pulls from nginx.
type ostree struct{ *bench }

func (b *bench) runOSTree(ctx context.Context) error {
	if !b.wants(compared...) {
		return nil
	}
	o := &ostree{b}
	settings := "[core]\nrepo_version=1\nmode=archive-z2\nmin-free-space-percent=0\n[archive]\nzlib-level=1\n" +
		"[remote \"origin\"]\ngpg-verify=false\nurl=http://" + b.peerAddr() + "\n"
	for _, repo := range []string{o.originDir(), o.storeDir()} {
		_, err := ostreeCommand(repo, "init", "--mode=archive").Output(ctx)
		if err := errors.Join(err, os.WriteFile(filepath.Join(repo, "config"), []byte(settings), 0o644)); err != nil {
			return err
		}
	}
	server := b.nginx()
	server.Place = b.origin.Do
	return b.withServer(ctx, server, b.nginxSettings(b.peerAddr(), o.originDir()), b.peerAddr(), func() error { return b.compare(ctx, o) })
}

func ostreeCommand(repo, verb string, args ...string) process.Command {
	return command("ostree", append([]string{verb, "--repo=" + repo}, args...)...)
}

// mirrored is false if no row times a pull, since the first takes many times as
// long as the import. The other rows then use the origin's repository.
func (o *ostree) mirrored() bool { return o.wants("copy", "update") }

func (o *ostree) originDir() string { return filepath.Join(o.dir, "origin") }

func (o *ostree) storeDir() string {
	if !o.mirrored() {
		return o.originDir()
	}
	return filepath.Join(o.dir, "mirror")
}

func byBranch(files []standin.File) map[string][]standin.File {
	branches := map[string][]standin.File{}
	for _, f := range files {
		branches[shardOf(f.Path)] = append(branches[shardOf(f.Path)], f)
	}
	return branches
}

// commit times a commit to each branch, all at once, with these arguments.
func (o *ostree) commit(ctx context.Context, arguments map[string][]string) (cost, error) {
	var group errgroup.Group
	return timed(func() error {
		for branch, args := range arguments {
			group.Go(func() error {
				_, err := ostreeCommand(o.originDir(), "commit", append(args, "--branch="+branch, "--no-xattrs")...).Output(ctx)
				return err
			})
		}
		return group.Wait()
	})
}

func (o *ostree) importTree(ctx context.Context) (cost, error) {
	parts, err := o.source.parts()
	if err != nil {
		return cost{}, err
	}
	arguments := map[string][]string{}
	for _, own := range parts {
		branch := shardOf(own)
		others := ""
		for _, part := range parts {
			if shardOf(part) != branch {
				others += "/" + part + "\n"
			}
		}
		skipList := filepath.Join(o.dir, branch+".skip")
		if err := os.WriteFile(skipList, []byte(others), 0o644); err != nil {
			return cost{}, err
		}
		arguments[branch] = []string{"--skip-list=" + skipList, "--tree=dir=" + o.source.dir}
	}
	return o.commit(ctx, arguments)
}

// publish lays the changed files over their branches. Staging them is not timed.
func (o *ostree) publish(ctx context.Context, c change) (cost, error) {
	staging := filepath.Join(o.Scratch, "staging")
	defer os.RemoveAll(staging)
	arguments := map[string][]string{}
	for branch, files := range byBranch(c.files) {
		dir := filepath.Join(staging, branch)
		if err := standin.WriteDir(ctx, dir, slices.Values(files)); err != nil {
			return cost{}, err
		}
		arguments[branch] = []string{"--base=" + branch, "--tree=dir=" + dir}
	}
	return o.commit(ctx, arguments)
}

func (o *ostree) scan(ctx context.Context) (cost, error) { return o.importTree(ctx) }

func (o *ostree) pull(ctx context.Context, branches []string) (cost, error) {
	if !o.mirrored() {
		return cost{}, nil
	}
	return measure(ctx, ostreeCommand(o.storeDir(), "pull", append([]string{"--mirror", "--disable-static-deltas", "origin"}, branches...)...), io.Discard)
}

func (o *ostree) copyTree(ctx context.Context) (cost, error) {
	branches, err := ostreeCommand(o.originDir(), "refs").Output(ctx)
	if err != nil {
		return cost{}, err
	}
	return o.pull(ctx, strings.Fields(branches))
}

func (o *ostree) update(ctx context.Context, c change) (cost, error) {
	return o.pull(ctx, slices.Collect(maps.Keys(byBranch(c.files))))
}

func (o *ostree) free(ctx context.Context, c change) (cost, error) {
	if _, err := o.update(ctx, c); err != nil {
		return cost{}, err
	}
	return measure(ctx, ostreeCommand(o.storeDir(), "prune", "--refs-only", "--depth=0"), io.Discard)
}

func (o *ostree) sum(ctx context.Context, path string) (string, error) {
	content, err := ostreeCommand(o.storeDir(), "cat", shardOf(path), path).Output(ctx)
	return sumOf([]byte(content)), err
}
