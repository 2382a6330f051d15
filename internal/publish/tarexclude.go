package publish

import (
	"bytes"
	"errors"
	"io"
	"path"
	"strings"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/pathlist"
)

// maxIgnoreBytes bounds the ignore files of one tar, which are held in memory.
// Each counts for its path too.
const maxIgnoreBytes = 16 << 20

// tarExclusions gathers what to leave out of a tar. An ignore file may come after
// the members that it names, so only the command line's rules apply on the way in.
type tarExclusions struct {
	rules       *pathlist.Rules
	commandLine pathlist.Filter
	ignoreFiles map[string][]byte // by directory
	bytes       uint64
}

func newTarExclusions(rules *pathlist.Rules) *tarExclusions {
	return &tarExclusions{rules: rules, commandLine: pathlist.Filter{Rules: rules.CommandLine()}, ignoreFiles: map[string][]byte{}}
}

// skips reports whether a member need not be read at all.
func (x *tarExclusions) skips(m member) bool {
	excluded, _ := x.commandLine.Excludes(m.path, m.Kind == manifest.Dir) // it reads no file, so it can't fail
	return excluded
}

// note keeps a member if it is an ignore file, and returns its content unread.
func (x *tarExclusions) note(m member, content io.Reader) (io.Reader, error) {
	dir, name := path.Split(m.path)
	if name != pathlist.IgnoreFile {
		return content, nil
	}
	if m.Kind != manifest.File {
		return nil, errors.New("is a link or a directory; make it a file")
	}
	x.bytes += m.Size + uint64(len(m.path))
	if x.bytes > maxIgnoreBytes {
		return nil, errors.New("takes the tar's ignore files over 16 MiB")
	}
	text := make([]byte, m.Size)
	_, err := io.ReadFull(content, text)
	x.ignoreFiles[strings.TrimSuffix(dir, "/")] = text
	return bytes.NewReader(text), err
}

// filter has all the rules, once the whole tar has been read.
func (x *tarExclusions) filter() *pathlist.Filter {
	return &pathlist.Filter{Rules: x.rules, Enter: func(dir string, rules *pathlist.Rules) (*pathlist.Rules, error) {
		if text, ok := x.ignoreFiles[dir]; ok {
			return rules.With(dir, bytes.NewReader(text))
		}
		return rules, nil
	}}
}
