package publish

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/publish/workcopy"
	"github.com/harborline/slipway/internal/read/session"
)

// amend checks out the result of a revert in a temporary folder, runs the user's
// command there, and adds the revert and what the command changed to the draft. Of two
// changes to a path, the first counts.
func (u *undoPlanner) amend(ctx context.Context, head *session.Session, reverse *workcopy.Edits, d *draft) error {
	result := &unpublished{Session: head, nodes: map[object.ID][]byte{}}
	applied, err := head.Tree().Apply(ctx, reverse.Changes(u.prefix), manifest.ApplyOptions{
		Stamp: time.Now().Unix(), Overwrite: u.overwrite, Put: result.put,
	})
	if err != nil {
		return err
	}
	result.top = applied.Root.Tree
	in, err := u.amendedFolder(ctx, result.Tree())
	if err != nil {
		return err
	}

	scratch, err := os.MkdirTemp("", "slipway-revert-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	options := workcopy.Options{
		Repo: u.Repo, StateDir: filepath.Join(scratch, "state"), Tree: filepath.Join(scratch, "tree"),
		Prefix: new(manifest.Join(u.prefix, in)), Temporary: true,
	}
	if err := os.Mkdir(options.Tree, 0o777); err != nil {
		return err
	}
	wc, err := workcopy.Open(ctx, options)
	if err != nil {
		return err
	}
	defer wc.Close()
	if err := wc.Checkout(ctx, result, nil, &u.Progress.read); err != nil {
		return fmt.Errorf("copy the result for --run: %w", err)
	}

	if err := u.Amend(ctx, options.Tree); err != nil {
		return fmt.Errorf("nothing was published, because --run failed: %w", err)
	}
	amendments := wc.NewEdits()
	defer amendments.Close()
	scan := u.newScan(d.newSink, amendments)
	scan.Exclude = nil // the ignore files are for the trees that they came from
	if err := wc.Scan(ctx, scan); err != nil {
		return err
	}
	if err := addAll(d.edits, in, amendments.Changes("")); err != nil {
		return err
	}
	if err := addAll(d.edits, "", reverse.Changes("")); err != nil {
		return err
	}
	// A folder that the command has made again no longer takes with it what it had gained.
	return u.diff(ctx, result, head.Root().Tree, result.top, d.edits)
}

// amendedFolder returns where --run-in leads in a tree, relative to the prefix.
func (u *undoPlanner) amendedFolder(ctx context.Context, tree manifest.Tree) (string, error) {
	folder, _, err := tree.Resolve(ctx, manifest.Join(u.prefix, u.AmendIn))
	if _, absent := errors.AsType[*manifest.NoPathError](err); absent {
		return u.AmendIn, nil // the checkout says so, if it matters
	}
	if err != nil {
		return "", err
	}
	if !manifest.Within(folder, u.prefix) {
		return "", fail.As(fail.ErrUsage, "--run-in: %q leads to %q, which is outside the prefix", u.AmendIn, folder)
	}
	return strings.TrimPrefix(strings.TrimPrefix(folder, u.prefix), "/"), nil
}

// unpublished is a [workcopy.Version] that differs from a session's by some
// manifest nodes that only this process has.
type unpublished struct {
	*session.Session
	top   object.ID
	nodes map[object.ID][]byte
}

func (v *unpublished) put(node object.Object) error {
	v.nodes[node.ID] = node.Plain
	return nil
}

func (v *unpublished) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	if encoded, ok := v.nodes[id]; ok {
		return manifest.Decode(encoded)
	}
	return v.Session.Load(ctx, id)
}

func (v *unpublished) Tree() manifest.Tree { return manifest.Tree{Nodes: v, Root: v.top} }

func (v *unpublished) DiffTrees(ctx context.Context, from, to object.ID) changes {
	return manifest.Diff(ctx, v, from, to)
}
