// Package indexcheck checks that a tree on disk has every file that its apt, rpm and pacman indexes name.
//
// It sees the tree as a publish would: it follows no symlink out of it, and a file that a .slipwayignore
// leaves out is missing. It checks no signature.
package indexcheck

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/pathlist"
	"github.com/harborline/slipway/internal/workcopy"
)

// maxProblems is how many a report lists.
const maxProblems = 100

// Options configures a [Check].
type Options struct {
	// Exclude is what the publish will leave out, besides what ignore files do.
	Exclude *pathlist.Rules
	// Skip has the paths that need not be right, or there.
	Skip *pathlist.Rules
	// CacheDir, unless empty, remembers the files that have passed, so that they aren't read again.
	CacheDir string
}

// A Report is what a check found.
type Report struct {
	Indexes int `json:"indexes"`
	Files   int `json:"files"` // that they name, each counted once
	Hashed  int `json:"hashed"`
	// Problems are the first of ProblemCount, in order of their paths.
	Problems     []string `json:"problems,omitempty"`
	ProblemCount int      `json:"problem_count"`
}

// A format reads one kind of index, and passes each file that it names to [checker.expect].
type format func(c *checker, index string) error

// errNoIndex is a file that only has the name of one.
var errNoIndex = errors.New("not an index")

// unreadCompressions are the other extensions that apt or pacman accept.
var unreadCompressions = []string{".lz4", ".lzma", ".lz", ".lzo", ".lrz", ".Z"}

// formatOf goes by a file's path, and returns nil for most.
func formatOf(name string) format {
	base := path.Base(name)
	switch stem := withoutCompression(base); {
	case slices.Contains(unreadCompressions, path.Ext(base)) && formatOf(strings.TrimSuffix(name, path.Ext(base))) != nil:
		return func(*checker, string) error {
			return errors.New("only gzip, bzip2, xz and zstd can be; if another form of it has the same packages, --skip this one")
		}
	case base == "Release", base == "InRelease":
		return readRelease
	case stem == "Packages", stem == "Sources":
		return readAptList
	case base == "repomd.xml" && path.Base(path.Dir(name)) == "repodata":
		return readRepomd
	case slices.Contains([]string{".db", ".files"}, path.Ext(strings.TrimSuffix(stem, ".tar"))):
		return readPacman
	}
	return nil
}

// withoutCompression takes off the extension of a format that the check can read.
func withoutCompression(name string) string {
	if ext := path.Ext(name); slices.Contains([]string{".gz", ".bz2", ".xz", ".zst"}, ext) {
		return strings.TrimSuffix(name, ext)
	}
	return name
}

// A checker reads the indexes on one goroutine, and hashes on several.
type checker struct {
	ctx     context.Context
	tree    *tree
	skip    pathlist.Filter
	cache   *cache
	hashers errgroup.Group
	seen    map[digest]bool // of each expectation so far

	mu     sync.Mutex
	report Report
}

// Check finds the indexes in dir, and compares each file that they name with its size and hash.
// The error is [fail.ErrCorrupt] if the report has problems.
func Check(ctx context.Context, dir string, o Options) (Report, error) {
	t, err := openTree(dir, o.Exclude)
	if err != nil {
		return Report{}, err
	}
	c := &checker{ctx: ctx, tree: t, skip: pathlist.Filter{Rules: o.Skip}, cache: openCache(o.CacheDir, t.dir), seen: map[digest]bool{}}
	c.hashers.SetLimit(workcopy.Workers())
	err = c.walk(".", false)
	_ = c.hashers.Wait() // they report problems, and return no error
	c.cache.save(err == nil && c.report.ProblemCount == 0)
	switch {
	case ctx.Err() != nil:
		return Report{}, ctx.Err()
	case err != nil:
		return Report{}, err
	case c.report.ProblemCount > 0:
		return c.report, fail.As(fail.ErrCorrupt, "the tree doesn't match its indexes; problems: %d", c.report.ProblemCount)
	case c.report.Indexes == 0:
		return Report{}, fail.As(fail.ErrNotFound, "%q has no apt, rpm or pacman index", dir)
	}
	return c.report, nil
}

// walk reads the indexes in a folder. It follows no symlink to a folder from behind another.
func (c *checker) walk(dir string, linked bool) error {
	entries, err := c.tree.list(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name := path.Join(dir, entry.Name())
		read := formatOf(name)
		follow := !linked && entry.Type() == fs.ModeSymlink && c.movesIndexes(name)
		if read == nil && !entry.IsDir() && !follow {
			continue
		}
		excluded, err := c.tree.excluded.Excludes(name, entry.IsDir())
		switch {
		case err != nil:
			return err
		case excluded || c.skips(name, entry.IsDir()):
		case entry.IsDir() || follow:
			if err := c.walk(name, linked || follow); err != nil {
				return err
			}
		default:
			c.readIndex(name, read)
		}
	}
	return c.ctx.Err()
}

// movesIndexes reports whether a symlink leads to a folder of indexes, and has clients look for their packages elsewhere than its real path does.
func (c *checker) movesIndexes(link string) bool {
	const index = "/index"
	root, inDists := archiveRoot(link + index)
	if !inDists && path.Base(link) != "repodata" {
		return false
	}
	target, mode, err := c.tree.follow(link)
	if err != nil || !mode.IsDir() || target == "." || strings.HasPrefix(link, target+"/") {
		return false
	}
	realRoot, reallyInDists := archiveRoot(target + index)
	return !inDists || !reallyInDists || realRoot != root
}

func (c *checker) readIndex(name string, read format) {
	err := read(c, name)
	if errors.Is(err, errNoIndex) {
		return
	}
	c.mu.Lock()
	c.report.Indexes++
	c.mu.Unlock()
	if err != nil {
		c.problem("%q can't be read as an index: %.300v", name, err)
	}
}

func (c *checker) skips(name string, isDir bool) bool {
	skipped, _ := c.skip.Excludes(name, isDir) // it reads no ignore file, and has no budget
	return skipped
}

// An expectation is what an index says of a file.
type expectation struct {
	path      string
	size      int64 // or unknownSize
	algorithm string
	sum       string
}

const unknownSize = -1

// expect checks an expectation of an index, unless another has the same.
func (c *checker) expect(index string, want expectation) {
	id := digestOf(want)
	if c.seen[id] || c.ctx.Err() != nil {
		return
	}
	c.seen[id] = true
	if isInside(want.path) && c.skips(want.path, false) {
		return
	}
	c.mu.Lock()
	c.report.Files++
	c.mu.Unlock()
	file, err := c.tree.open(want.path)
	if err != nil {
		c.wrong(index, want.path, err)
		return
	}
	c.hashers.Go(func() error {
		defer file.Close()
		if err := c.compare(file, want); err != nil {
			c.wrong(index, want.path, err)
		}
		return nil
	})
}

func (c *checker) compare(file *os.File, want expectation) error {
	newHash, known := algorithms[want.algorithm]
	if !known || want.sum == "" {
		return errors.New("has no hash of a known kind there")
	}
	state, err := stateOf(file)
	if err != nil {
		return err
	}
	if want.size != unknownSize && state.size != want.size {
		return fmt.Errorf("has %d bytes, not %d", state.size, want.size)
	}
	if c.cache.has(state, want) {
		return nil
	}
	hash := newHash()
	if _, err := io.Copy(hash, interruptible{c.ctx, file}); err != nil {
		return err
	}
	c.mu.Lock()
	c.report.Hashed++
	c.mu.Unlock()
	if found := fmt.Sprintf("%x", hash.Sum(nil)); !strings.EqualFold(found, want.sum) {
		return fmt.Errorf("has %s %s, not %.128q", want.algorithm, found, want.sum)
	}
	c.cache.add(state, want)
	return nil
}

func (c *checker) wrong(index, name string, why error) {
	if errors.Is(why, fs.ErrNotExist) {
		why = errors.New("is missing")
	}
	c.problem("%.4096q, named by %q, %v", name, index, why)
}

func (c *checker) problem(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := &c.report
	r.ProblemCount++
	text := fmt.Sprintf(format, args...)
	at, _ := slices.BinarySearch(r.Problems, text)
	r.Problems = slices.Insert(r.Problems, at, text)
	r.Problems = r.Problems[:min(len(r.Problems), maxProblems)]
}

type interruptible struct {
	ctx context.Context
	io.Reader
}

func (r interruptible) Read(p []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.Reader.Read(p)
}
