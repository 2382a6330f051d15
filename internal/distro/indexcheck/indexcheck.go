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

	"github.com/harborline/slipway/internal/base/decompress"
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

// byHashFolder has copies of indexes, which clients ask for only by hash. aptly keeps symlinks of its own there.
const byHashFolder = "by-hash"

var compressions = []string{".gz", ".bz2", ".xz", ".zst"}

// formatOf goes by a file's path, and returns nil for most.
func formatOf(name string) format {
	base := path.Base(name)
	switch stem := withoutCompression(base); {
	case path.Base(path.Dir(path.Dir(name))) == byHashFolder:
		return nil
	case slices.Contains(indexfile.UnreadCompressions, path.Ext(base)) && formatOf(strings.TrimSuffix(name, path.Ext(base))) != nil:
		return func(*checker, string) error {
			return errors.New("only gzip, bzip2, xz and zstd can be; if another form of it has the same packages, --skip this one")
		}
	case isRelease(name):
		return readRelease
	case stem == "Packages", stem == "Sources":
		return readAptList
	case base == "repomd.xml" && path.Base(path.Dir(name)) == "repodata":
		return readRepomd
	case stem == "repodata.json", stem == "current_repodata.json":
		return readRepodata
	case slices.Contains([]string{".db", ".files"}, path.Ext(strings.TrimSuffix(stem, ".tar"))):
		return readPacman
	}
	return nil
}

// withoutCompression takes off the extension of a format that the check can read.
func withoutCompression(name string) string {
	if ext := path.Ext(name); slices.Contains(compressions, ext) {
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

	outerReleases  []string        // outside dists, and not yet read
	linkedReleases map[string]bool // the real paths of those in dists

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
	c := &checker{ctx: ctx, tree: t, skip: pathlist.Filter{Rules: o.Skip}, cache: openCache(o.CacheDir, t.dir), seen: map[digest]bool{}, linkedReleases: map[string]bool{}}
	c.hashers.SetLimit(workcopy.Workers())
	err = c.walk(".", false)
	for _, name := range c.outerReleases {
		if !c.linkedReleases[name] {
			c.readIndex(name, readRelease)
		}
	}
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
		case isRelease(name):
			c.meetRelease(name)
		default:
			c.readIndex(name, read)
		}
	}
	return c.ctx.Err()
}

// meetRelease puts off one outside dists. Debian keeps those in zzz-dists, and clients read them only through symlinks in dists.
func (c *checker) meetRelease(name string) {
	if _, inDists := archiveRoot(name); !inDists {
		c.outerReleases = append(c.outerReleases, name)
		return
	}
	if target, err := c.tree.resolve(name); err == nil {
		c.linkedReleases[target] = true
	}
	c.readIndex(name, readRelease)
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
	path string
	size int64 // or unknownSize
	sums []sum
	// decompressed is set if the size and sums are of what the file decompresses to.
	decompressed bool
}

type sum struct{ algorithm, hex string }

func (e *expectation) addSum(algorithm, hex string) {
	if algorithms[algorithm] != nil && hex != "" {
		e.sums = append(e.sums, sum{algorithm, hex})
	}
}

// addStrongest is for pacman and conda, which unlike apt check only one hash.
func (e *expectation) addStrongest(sha256, md5 string) {
	e.addSum("sha256", sha256)
	if sha256 == "" {
		e.addSum("md5", md5)
	}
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
	if !want.decompressed && want.size != unknownSize && state.size != want.size {
		return fmt.Errorf("has %d bytes, not %d", state.size, want.size)
	}
	if c.cache.has(state, want) {
		return nil
	}
	c.count(&c.report.Hashed, want)
	match := matchSums
	if want.decompressed {
		match = matchDecompressed
	}
	if err := match(interruptible{c.ctx, file}, want); err != nil {
		return err
	}
	c.cache.add(state, want)
	return nil
}

func matchDecompressed(content io.Reader, want expectation) error {
	plain, err := decompress.Reader(content)
	if err == nil {
		err = matchSums(io.LimitReader(plain, want.size+1), want)
	}
	if err != nil {
		return fmt.Errorf("isn't %q once decompressed: %w", withoutCompression(want.path), err)
	}
	return nil
}

func matchSums(content io.Reader, want expectation) error {
	hashes, writers := make([]hash.Hash, len(want.sums)), make([]io.Writer, len(want.sums))
	for i, sum := range want.sums {
		hashes[i] = algorithms[sum.algorithm]()
		writers[i] = hashes[i]
	}
	if _, err := io.Copy(io.MultiWriter(writers...), content); err != nil {
		return err
	}
	for i, sum := range want.sums {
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
