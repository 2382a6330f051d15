package publish

import (
	"archive/tar"
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

var errCutOff = errors.New("the tar is cut off")

// GNU tar's own kinds of member.
const (
	typeVolumeLabel = 'V'
	typeDumpDir     = 'D' // a directory in an incremental archive, with a list of its names as content
)

// Tar publishes the members of a tar. Of several with one name, the last counts.
func (p *Publisher) Tar(ctx context.Context, stream io.Reader) error {
	var a *archive
	defer func() {
		if a != nil {
			a.close()
		}
	}()
	read := func(ctx context.Context, d *draft) (err error) {
		if a == nil {
			if a, err = p.openArchive(ctx, stream); err != nil {
				return err
			}
		}
		if err := p.unpack(ctx, a, d.newSink, d.edits); err != nil {
			return err
		}
		if err := p.refuseRewritten(ctx, a, stream, d.edits); err != nil {
			return err
		}
		return p.check(ctx, ".")
	}
	compare := func(ctx context.Context, d *draft, ticket control.Ticket) error {
		if !a.incremental {
			return nil
		}
		kept := ticket.Version
		if p.Request.Sync { // which keeps nothing that the tar lacks
			kept = 0
		}
		return p.withScope(ctx, kept, func(scope manifest.Tree) error { return p.refuseUnmetListings(ctx, a, d, scope) })
	}
	return p.runOnce(ctx, source{read, compare})
}

// unpack adds a tar's members to a set.
func (p *Publisher) unpack(ctx context.Context, a *archive, newSink func() manifest.Sink, into *workcopy.Edits) error {
	members := newMembers(p.StateDir)
	defer members.close()
	p.Progress.read.Reset()
	if err := p.hashTar(ctx, a, newSink, members); err != nil {
		return err
	}
	return members.resolve(func(m member) error {
		if a.linkTargets[m.path] {
			return nil
		}
		if !p.Request.KeepTimes {
			m.Stamp = 0
		}
		return into.Add(manifest.Change{Path: m.path, New: m.Entry})
	})
}

func (p *Publisher) hashTar(ctx context.Context, a *archive, newSink func() manifest.Sink, into *members) error {
	hashers, ctx := errgroup.WithContext(ctx)
	queue := newHashQueue(ctx, p.build)
	for range workcopy.Workers() {
		sink := newSink()
		if s, dryRun := sink.(dryRunSink); dryRun {
			s.linked = a.linkedIndexes
			sink = s
		}
		hashers.Go(func() error { return queue.hash(sink, into, &p.Progress.read) })
	}
	hashers.Go(func() error {
		defer close(queue.jobs)
		filter := a.filter()
		err := walkTar(ctx, a.reader(), func(header *tar.Header, seq uint64, content io.Reader) error {
			m, fault := describe(header)
			m.seq = seq
			if m.path == "" {
				return fault
			}
			excluded, err := filter.Excludes(m.path, m.Kind == manifest.Dir)
			switch {
			case err != nil:
				return err
			case excluded && !a.linkTargets[m.path]:
				return skipContent(content, m.Size)
			case fault != nil:
				return fault
			}
			return queue.add(m, content)
		})
		if err != nil {
			return err
		}
		return queue.flush()
	})
	return hashers.Wait()
}

// walkTar visits each member of a tar that may be compressed. A visit reads a file's content to its size.
func walkTar(ctx context.Context, r io.Reader, visit func(header *tar.Header, seq uint64, content io.Reader) error) error {
	stream, err := openTar(r)
	if err != nil {
		return err
	}
	var previous string
	for seq := uint64(0); ; seq++ {
		header, content, err := stream.next()
		switch {
		case errors.Is(err, io.EOF):
			return checkPadding(stream.source)
		case err != nil && seq > 0:
			return fmt.Errorf("%w after %.300q", err, previous)
		case errors.Is(err, tar.ErrHeader), errors.Is(err, errCutOff):
			return fmt.Errorf("%w at its start; if it is compressed by other than gzip, bzip2, xz or zstd, pipe it through its decompressor to --tar -", err)
		case err != nil:
			return err
		}
		previous = header.Name
		err = visit(header, seq, content)
		if rest, ok := content.(*tar.Reader); ok && err == nil {
			_, err = io.Copy(io.Discard, rest) // refuses a sparse file with data to spare
		}
		if cause := context.Cause(ctx); cause != nil {
			return cause
		} else if err != nil {
			return fmt.Errorf("tar member %.300q: %w", header.Name, err)
		}
	}
}

// checkPadding refuses data after the end marker, which would go unpublished.
func checkPadding(r *bufio.Reader) error {
	for {
		b, err := r.ReadByte()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case b != 0:
			return errors.New("the tar has data after its end; were two joined together?")
		}
	}
}

// describe turns a header into a member, short of a file's content. The path
// is empty for one that adds nothing.
func describe(h *tar.Header) (m member, err error) {
	if h.Typeflag == tar.TypeXGlobalHeader || h.Typeflag == typeVolumeLabel {
		return m, nil
	}
	if m.path, err = pathlist.Clean(h.Name); err != nil {
		return member{}, err
	}
	m.Stamp = manifest.StampOf(h.ModTime.Unix())
	kind := h.Typeflag
	if kind == tar.TypeReg && h.Size == 0 && strings.HasSuffix(h.Name, "/") { // as old archives mark a directory
		kind = tar.TypeDir
	}
	switch kind {
	case tar.TypeDir, typeDumpDir:
		m.Kind = manifest.Dir
		return m, nil
	case tar.TypeReg, tar.TypeCont, tar.TypeGNUSparse:
		m.Kind = manifest.File
		m.Exec = h.Mode&0o100 != 0
		m.Size = uint64(h.Size)
		if m.Size > manifest.MaxFileSize {
			return m, fmt.Errorf("holds %d bytes; the limit is 1 TiB", m.Size)
		}
	case tar.TypeSymlink:
		m.Kind = manifest.Symlink
		m.Target = h.Linkname
		if m.Target == "" || len(m.Target) >= manifest.MaxPath { // Linux counts a closing NUL
			return m, fmt.Errorf("a symlink's target must be 1 to %d bytes", manifest.MaxPath-1)
		}
	case tar.TypeLink:
		if m.Target, err = pathlist.Clean(h.Linkname); err != nil {
			return m, fmt.Errorf("hard link: %w", err)
		}
	case tar.TypeFifo:
		return m, errors.New("is a pipe; " + workcopy.OnlyKinds)
	case tar.TypeChar, tar.TypeBlock:
		return m, errors.New("is a device; " + workcopy.OnlyKinds)
	default:
		return m, fmt.Errorf("has type %q; %s", h.Typeflag, workcopy.OnlyKinds)
	}
	if m.path == "" {
		return m, errors.New("stands for the root, but is not a directory")
	}
	return m, nil
}
