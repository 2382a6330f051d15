package publish

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"path"
	"strings"

	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// maxIgnoreBytes bounds the ignore files of one tar, which are held in memory.
// Each counts for its path too.
const maxIgnoreBytes = 16 << 20

// A tarScan is what must be known of a whole tar before its first member is uploaded. An
// ignore file may come after the members that it names.
type tarScan struct {
	rules *pathlist.Rules
	tally *workcopy.Tally

	ignoreFiles map[string][]byte // by directory
	ignoreBytes uint64
	hardLinks   bool
	incremental bool
	// anyOpen says that others may read some member, and anyClosed that some member shuts them out.
	anyOpen, anyClosed bool
	// linkTargets are the excluded members whose content a hard link publishes.
	linkTargets map[string]bool
	// linkedIndexes are the members to which a hard link gives an index's name.
	linkedIndexes map[string]bool
}

func (s *tarScan) firstPass(ctx context.Context, r io.Reader) error {
	s.ignoreFiles = map[string][]byte{}
	commandLine := pathlist.Filter{Rules: s.rules.CommandLine()}
	return walkTar(ctx, r, func(header *tar.Header, _ uint64, content io.Reader) error {
		m, err := describe(header)
		if m.Size > manifest.MaxFileSize || (m.path == "" && err != nil) { // the other faults matter only if it isn't left out
			return err
		}
		s.tally.Paths.Add(1)
		s.tally.Bytes.Add(m.Size)
		s.hardLinks = s.hardLinks || header.Typeflag == tar.TypeLink
		s.incremental = s.incremental || hasListing(header)
		s.notePermissions(m, workcopy.Permissions(header.Mode))
		dir, name := path.Split(m.path)
		dir = strings.TrimSuffix(dir, "/")
		if name != pathlist.IgnoreFile {
			return skipContent(content, m.Size)
		}
		// An ignore file counts even if it is itself left out.
		if excluded, _ := commandLine.Excludes(dir, true); excluded && dir != "" { // it reads no file, so it can't fail
			return skipContent(content, m.Size)
		}
		return s.keepIgnoreFile(dir, m, content)
	})
}

func (s *tarScan) keepIgnoreFile(dir string, m member, content io.Reader) error {
	if targetDir, name := path.Split(m.Target); m.Kind == manifest.Absent && name == pathlist.IgnoreFile { // a hard link to another
		if text, kept := s.ignoreFiles[strings.TrimSuffix(targetDir, "/")]; kept {
			m.Kind = manifest.File
			m.Size = uint64(len(text))
			content = bytes.NewReader(text)
		}
	}
	if m.Kind != manifest.File {
		return errors.New("is a link or a directory; make it a file")
	}
	s.ignoreBytes += m.Size + uint64(len(m.path))
	if s.ignoreBytes > maxIgnoreBytes {
		return errors.New("takes the tar's ignore files over 16 MiB")
	}
	s.ignoreFiles[dir] = make([]byte, m.Size)
	_, err := io.ReadFull(content, s.ignoreFiles[dir])
	return err
}

// findLinkTargets reads the tar once more, if it has hard links.
func (s *tarScan) findLinkTargets(ctx context.Context, r io.Reader) error {
	if !s.hardLinks {
		return nil
	}
	s.linkTargets, s.linkedIndexes = map[string]bool{}, map[string]bool{}
	links := s.filter()
	targets := s.filter()
	return walkTar(ctx, r, func(header *tar.Header, _ uint64, content io.Reader) error {
		m, err := describe(header)
		if err != nil || header.Typeflag != tar.TypeLink {
			return skipContent(content, m.Size)
		}
		linkExcluded, linkErr := links.Excludes(m.path, false)
		targetExcluded, err := targets.Excludes(m.Target, false)
		if targetExcluded && !linkExcluded {
			s.linkTargets[m.Target] = true
		}
		if !linkExcluded && indexfile.MayBeRead(m.path) {
			s.linkedIndexes[m.Target] = true
		}
		return errors.Join(linkErr, err)
	})
}

func (s *tarScan) notePermissions(m member, p workcopy.Permissions) {
	isDir := m.Kind == manifest.Dir
	s.anyOpen = s.anyOpen || ((isDir || m.Kind == manifest.File) && p.Open())
	s.anyClosed = s.anyClosed || (m.path != "" && p.Hides(m.Kind, m.path))
}

// refusePrivate reads the tar once more, if it may publish a closed member and isn't private throughout.
func (s *tarScan) refusePrivate(ctx context.Context, r io.Reader, allowed workcopy.PrivatePaths, build workcopy.Builder) error {
	if !s.anyOpen || !s.anyClosed {
		return nil
	}
	filter := s.filter()
	return walkTar(ctx, r, func(header *tar.Header, _ uint64, content io.Reader) error {
		m, _ := describe(header) // a fault is reported when the member is read
		if m.path == "" || !allowed.Refuses(m.Kind, m.path, workcopy.Permissions(header.Mode)) {
			return skipContent(content, m.Size)
		}
		excluded, err := filter.Excludes(m.path, m.Kind == manifest.Dir)
		if err != nil {
			return err
		}
		if excluded && !s.linkTargets[m.path] {
			return skipContent(content, m.Size)
		}
		if m.Kind == manifest.File && m.Size <= workcopy.MaxKeyFile {
			_, err = build(m.path, io.LimitReader(content, int64(m.Size)), manifest.Discard)
		}
		return cmp.Or(err, workcopy.RefusePrivate(m.path))
	})
}

// filter returns all the rules, for one goroutine.
func (s *tarScan) filter() *pathlist.Filter {
	compiled := map[string]*pathlist.Rules{} // since a tar's members come in any order
	return &pathlist.Filter{Rules: s.rules, Enter: func(dir string, rules *pathlist.Rules) (_ *pathlist.Rules, err error) {
		text, ok := s.ignoreFiles[dir]
		if !ok {
			return rules, nil
		}
		if compiled[dir] == nil {
			compiled[dir], err = rules.With(dir, bytes.NewReader(text))
		}
		return compiled[dir], err
	}}
}

// skipContent passes over a member's content.
func skipContent(content io.Reader, size uint64) error {
	if stream, verbatim := content.(*tarStream); verbatim && size > tarBuffer && stream.detach(int64(size)) != nil {
		return nil
	}
	_, err := io.CopyN(io.Discard, content, int64(size))
	return err
}
