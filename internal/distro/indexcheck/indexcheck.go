// Package indexcheck checks that a tree on disk has every file that its apt, rpm, pacman and conda indexes name.
//
// It sees the tree as a publish would: it follows no symlink out of it, and a file that a .slipwayignore
// leaves out is missing. It checks no signature.
package indexcheck

import (
	"context"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/publish/workcopy"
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
	// Formats are the kinds of index that it found: apt, conda, pacman or rpm.
	Formats []string `json:"formats"`
	Indexes int      `json:"indexes"`
	Files   int      `json:"files"` // that they name, each counted once
	Hashed  int      `json:"hashed"`
	// Problems are the first of ProblemCount, in order of their paths.
	Problems     []string `json:"problems,omitempty"`
	ProblemCount int      `json:"problem_count"`
}

// A checker reads the indexes on one goroutine, and hashes on several.
type checker struct {
	ctx     context.Context
	tree    *tree
	skip    pathlist.Filter
	cache   *cache
	hashers errgroup.Group
	seen    map[digest]bool // of each expectation so far

	links indexfile.Links
	// channels has what the first form of each conda index names, by its stem, and listings what each suite's Release does, by its folder.
	channels   map[string]form
	listings   map[string]map[string]bool
	badPartial bool // a malformed [indexfile.PartialFile] has been reported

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
	c := &checker{ctx: ctx, tree: t, skip: pathlist.Filter{Rules: o.Skip}, cache: openCache(o.CacheDir, t.dir), seen: map[digest]bool{}, channels: map[string]form{}, listings: map[string]map[string]bool{}}
	c.hashers.SetLimit(workcopy.Workers())
	err = c.readAll()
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
		return Report{}, fail.As(fail.ErrNotFound, "%q has no apt, rpm, pacman or conda index", dir)
	}
	return c.report, nil
}

// readIndex takes its real path.
func (c *checker) readIndex(realPath string, reading indexfile.Reading) {
	name := reading.At
	format := indexfile.FormatOf(name)
	err := c.readAs(format, realPath, reading)
	if errors.Is(err, errNoIndex) {
		return
	}
	c.mu.Lock()
	c.report.Indexes++
	if at, found := slices.BinarySearch(c.report.Formats, format.Tool()); !found {
		c.report.Formats = slices.Insert(c.report.Formats, at, format.Tool())
	}
	c.mu.Unlock()
	if err != nil {
		c.problem("%q can't be read as an index: %.300v", name, err)
	}
}

func (c *checker) skips(name string, isDir bool) bool {
	skipped, _ := c.skip.Excludes(name, isDir) // it reads no ignore file, and has no budget
	return skipped
}

// needsNo reports whether a file is skipped, or is one that the archive lacks on purpose.
func (c *checker) needsNo(name string) bool {
	if !isInside(name) {
		return false
	}
	if c.skips(name, false) {
		return true
	}
	return c.isDeclared(name) && !c.tree.has(name)
}

// isDeclared reports whether an [indexfile.PartialFile] matches a path.
func (c *checker) isDeclared(name string) bool {
	declared, err := c.tree.partial.Has(name)
	if err != nil && !c.badPartial {
		c.badPartial = true
		c.problem("%v", err)
	}
	return declared
}

// An expectation is what an index says of a file.
type expectation struct {
	path string
	size int64 // or indexfile.UnknownSize
	sums []sum
	// decompressed is set if the size and sums are of what the file decompresses to.
	decompressed bool
}

type sum struct {
	algorithm indexfile.Algorithm
	hex       string
}

func expectationOf(base string, file *indexfile.File) expectation {
	want := expectation{path: path.Join(base, string(file.Name)), size: file.Size}
	for algorithm, hex := range file.Sums {
		if len(hex) > 0 {
			want.sums = append(want.sums, sum{indexfile.Algorithm(algorithm), string(hex)})
		}
	}
	return want
}

// expect checks an expectation of an index, unless another has the same.
func (c *checker) expect(index string, want expectation) {
	id := digestOf(want)
	if c.seen[id] || c.ctx.Err() != nil {
		return
	}
	c.seen[id] = true
	if c.needsNo(want.path) {
		return
	}
	c.count(&c.report.Files, want)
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

func (c *checker) count(files *int, want expectation) {
	if want.decompressed { // the file has another expectation too
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	*files++
}

func (c *checker) compare(file *os.File, want expectation) error {
	if len(want.sums) == 0 {
		return errors.New("has no hash of a known kind there")
	}
	state, err := stateOf(file)
	if err != nil {
		return err
	}
	if !want.decompressed && want.size != indexfile.UnknownSize && state.size != want.size {
		return fmt.Errorf("has %d bytes, not %d", state.size, want.size)
	}
	if c.cache.has(state, want) {
		return nil
	}
	c.count(&c.report.Hashed, want)
	match := matchSums
	if want.decompressed {
		match = c.matchDecompressed
	}
	if err := match(interruptible{c.ctx, file}, want); err != nil {
		return err
	}
	c.cache.add(state, want)
	return nil
}

func (c *checker) matchDecompressed(content io.Reader, want expectation) error {
	if err := matchSums(io.LimitReader(c.decompress(content), want.size+1), want); err != nil {
		return fmt.Errorf("isn't %q once decompressed: %w", indexfile.Stem(want.path), err)
	}
	return nil
}

func matchSums(content io.Reader, want expectation) error {
	hashes, writers := make([]hash.Hash, len(want.sums)), make([]io.Writer, len(want.sums))
	for i, sum := range want.sums {
		hashes[i] = sum.algorithm.New()
		writers[i] = hashes[i]
	}
	if _, err := io.Copy(io.MultiWriter(writers...), content); err != nil {
		return err
	}
	for i, sum := range slices.Backward(want.sums) { // so that the strongest is named
		if found := fmt.Sprintf("%x", hashes[i].Sum(nil)); !strings.EqualFold(found, sum.hex) {
			return fmt.Errorf("has %s %s, not %.128q", sum.algorithm, found, sum.hex)
		}
	}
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
