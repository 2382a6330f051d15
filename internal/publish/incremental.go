package publish

import (
	"archive/tar"
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// In an incremental tar each directory lists its names, and restoring it deletes all others. A
// listing is NUL-terminated names, each after a letter: Y is in this tar, D is a directory, and N is
// left to an earlier tar. Other letters describe renames.

// listingRecord holds a directory's listing in a POSIX tar. In a GNU one that is the content.
const listingRecord = "GNU.dumpdir"

func hasListing(h *tar.Header) bool {
	_, posix := h.PAXRecords[listingRecord]
	return posix || h.Typeflag == typeDumpDir
}

// refuseUnmetListings names the paths at which publishing an incremental tar's members would
// give something other than restoring it does. It has the origin refuse any name that comes or goes from now on.
func (p *Publisher) refuseUnmetListings(ctx context.Context, a *archive, d *draft, head manifest.Tree) error {
	beneath, err := p.withOwnStage(ctx, head)
	if err != nil {
		return err
	}
	var top *string // the folder that has all the listings
	listed := workcopy.NewEdits(p.StateDir)
	defer listed.Close()
	earlier := workcopy.NewEdits(p.StateDir)
	defer earlier.Close()
	held := workcopy.NewEdits(p.StateDir)
	defer held.Close()
	err = walkTar(ctx, a.reader(), func(header *tar.Header, _ uint64, content io.Reader) error {
		m, err := describe(header)
		if err != nil || !hasListing(header) {
			return skipContent(content, m.Size)
		}
		if listing, posix := header.PAXRecords[listingRecord]; posix {
			content = strings.NewReader(listing)
		}
		if err := addListing(listed, earlier, m.path, content); err != nil {
			return err
		}
		top = cmp.Or(top, new(m.path))
		for !manifest.Within(m.path, *top) {
			*top = manifest.Parent(*top)
		}
		return addHeld(ctx, held, beneath, m.path)
	})
	if err != nil {
		return err
	}
	if top != nil && !d.request.Sync {
		d.request.Expect, d.request.Intent.Listed = &head.Root, new(d.inScope(*top))
		if d.request.Intent.ListedOnStage, err = namesDigest(ctx, head, beneath, *top); err != nil {
			return err
		}
	}

	filter := a.filter()
	matters := func(c manifest.Change) bool {
		excluded, _ := filter.Excludes(c.Path, c.New.Kind == manifest.Dir) // unpacking reports a faulty ignore file
		return !excluded && !p.deletes(c.Path)
	}
	err = workcopy.Refuse(held.Without(listed), matters,
		"nothing was published, because this incremental tar deletes or renames these paths; name each with --delete, or publish a plain tar")
	if err != nil {
		return err
	}
	return workcopy.Refuse(earlier.Without(held), matters,
		"nothing was published, because this incremental tar leaves these paths to an earlier one, and the result would lack them; publish a plain tar")
}

// withOwnStage returns the head's folder for the prefix, with what the request's stage has changed there.
func (p *Publisher) withOwnStage(ctx context.Context, head manifest.Tree) (manifest.Tree, error) {
	if p.Request.Stage == "" || p.Request.Sync {
		return head, nil
	}
	staged := workcopy.NewEdits(p.StateDir)
	defer func() { staged.Close() }()
	err := p.Origin.ReadStage(ctx, control.StageRevision{Name: p.Request.Stage}, func(_ control.Stage, all changes) error {
		staged.Close()
		staged = workcopy.NewEdits(p.StateDir)
		return addBeneath(staged, string(p.Request.Scope), all)
	})
	if errors.Is(err, fail.ErrNotFound) || errors.Is(err, control.ErrDenied) { // the origin then refuses any name that it has added
		return head, nil
	}
	if err != nil {
		return head, err
	}
	made := madeNodes{head.Nodes, map[object.ID]object.Object{}}
	result, err := head.Apply(ctx, staged.Changes(""), manifest.ApplyOptions{Stamp: 1, Overwrite: true, KeepFilled: true, Put: made.put})
	return manifest.Tree{Nodes: made, Root: result.Root.Tree}, err
}

// madeNodes has some nodes in memory, in front of a version's.
type madeNodes struct {
	rest manifest.Loader
	made map[object.ID]object.Object
}

func (m madeNodes) put(node object.Object) error {
	m.made[node.ID] = node
	return nil
}

func (m madeNodes) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	if node, made := m.made[id]; made {
		return manifest.Decode(node.Plain)
	}
	return m.rest.Load(ctx, id)
}

func namesDigest(ctx context.Context, head, staged manifest.Tree, folder string) (object.ID, error) {
	from, fromErr := head.Folder(ctx, folder)
	to, toErr := staged.Folder(ctx, folder)
	if err := errors.Join(fromErr, toErr); err != nil {
		return object.ID{}, err
	}
	return control.NamesDigest(manifest.Diff(ctx, staged.Nodes, from, to))
}

// addListing adds a directory's names to listed, and those that are left to an earlier tar to earlier too.
func addListing(listed, earlier *workcopy.Edits, dir string, listing io.Reader) error {
	entries := bufio.NewScanner(listing)
	entries.Split(pathlist.SplitNUL)
	for entries.Scan() {
		entry := entries.Text()
		if entry == "" || !strings.Contains("YND", entry[:1]) {
			continue
		}
		c := manifest.Change{Path: manifest.Join(dir, entry[1:])}
		if err := manifest.CheckPath(c.Path); err != nil {
			return fail.As(fail.ErrUsage, "its listing: %w", err)
		}
		if err := listed.Add(c); err != nil {
			return err
		}
		if entry[0] == 'N' {
			if err := earlier.Add(c); err != nil {
				return err
			}
		}
	}
	if err := entries.Err(); err != nil {
		return fmt.Errorf("its listing: %w", err)
	}
	return nil
}

// addHeld adds what the head has in one of the tar's directories.
func addHeld(ctx context.Context, into *workcopy.Edits, head manifest.Tree, dir string) error {
	folder, err := head.Find(ctx, dir)
	if err != nil {
		return err
	}
	for e, err := range head.List(ctx, folder, "") {
		if err == nil {
			err = into.Add(manifest.Change{Path: manifest.Join(dir, e.Name), New: e})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
