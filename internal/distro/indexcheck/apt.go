package indexcheck

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/protocol/control"
)

// maxFutureTime is the default of apt's Acquire::Max-FutureTime.
const maxFutureTime = 10 * time.Second

// checkDates reports a Release that apt would refuse now.
func (c *checker) checkDates(index string, release indexfile.Info) {
	now := time.Now()
	if date := parseDate(release.Date); date != nil && date.Unix > now.Add(maxFutureTime).Unix() {
		c.problem("%q is dated %s, in the future, so apt refuses it; check the clock and time zone of the job that made it", index, date)
	}
	if until := parseDate(release.ValidUntil); until != nil && until.Unix < now.Unix() {
		c.problem("%q expired on %s, so apt refuses it; make and sign it again", index, until)
	}
}

func parseDate(field string) *control.IndexDate {
	return control.ParseIndexDate([]byte("Date: " + field + "\n"))
}

// expectForApt also requires what apt does before it downloads a file.
func (c *checker) expectForApt(index string, want expectation) {
	c.expect(index, want)
	switch {
	case len(want.sums) == 0, c.needsNo(want.path):
	case !slices.ContainsFunc(want.sums, func(s sum) bool { return s.algorithm >= indexfile.SHA256 }):
		c.wrong(index, want.path, errors.New("has no SHA-256 or SHA-512 there, so apt refuses it"))
	case want.size == indexfile.UnknownSize:
		c.wrong(index, want.path, errors.New("has no Size there, so apt refuses it"))
	}
}

// parseForApt returns errNoIndex for a text outside dists that names no file.
func (c *checker) parseForApt(format indexfile.Format, index string, visit func(*indexfile.File)) (indexfile.Info, error) {
	info, err := c.parse(format, index, visit)
	_, inDists := indexfile.ArchiveRoot(index)
	if (err == nil || errors.Is(err, indexfile.ErrCutOff)) && !inDists && !info.Recognized && !info.Blank {
		return info, errNoIndex
	}
	return info, errors.Join(err, info.Flaw)
}

// readRelease checks the indexes that a Release or InRelease lists. Archives list forms of an index
// that they don't ship, such as the uncompressed one, so one form of each is enough.
func (c *checker) readRelease(index string) error {
	var listed []expectation
	info, err := c.parseForApt(indexfile.Release, index, func(file *indexfile.File) { listed = append(listed, expectationOf(path.Dir(index), file)) })
	if err != nil {
		return err
	}
	if !info.Recognized {
		if root, inDists := indexfile.ArchiveRoot(index); inDists && path.Dir(path.Dir(index)) == path.Join(root, "dists") {
			return errors.New("it lists no files")
		}
		return errNoIndex // as a component's doesn't
	}
	c.checkDates(index, info)
	byPath := map[string]expectation{}
	for _, want := range listed {
		byPath[want.path] = want
	}
	shipped := map[string]bool{}
	for _, want := range listed {
		stem, isThere := indexfile.Stem(want.path), c.tree.has(want.path)
		shipped[stem] = shipped[stem] || isThere || c.needsNo(want.path)
		if isThere {
			c.expectForApt(index, want)
		}
		if plain, listsPlain := byPath[stem]; isThere && listsPlain && stem != want.path && !indexfile.HasUnreadCompression(want.path) {
			plain.path, plain.decompressed = want.path, true
			c.expect(index, plain)
		} else if isThere && !listsPlain && indexfile.FormatOf(stem) == indexfile.AptList {
			c.wrong(index, want.path, errors.New("is listed without its uncompressed form, so apt takes it for empty; make the Release while that is there"))
		}
		c.expectByHash(index, want)
	}
	for _, stem := range slices.Sorted(maps.Keys(shipped)) {
		if !shipped[stem] && !c.needsNo(stem) {
			c.wrong(index, stem, fs.ErrNotExist)
		}
	}
	return nil
}

// expectByHash checks those of a listed file's copies that are there.
func (c *checker) expectByHash(index string, want expectation) {
	dir := path.Join(path.Dir(want.path), indexfile.ByHashFolder)
	for _, sum := range want.sums {
		want.path = path.Join(dir, strings.Replace(strings.ToUpper(sum.algorithm.String()), "MD5", "MD5Sum", 1), sum.hex)
		if c.tree.has(want.path) {
			c.expect(index, want)
		}
	}
}

// readAptList checks the files that a Packages or Sources names.
func (c *checker) readAptList(realPath string, reading indexfile.Reading) error {
	index := reading.At
	if unlisted, _ := c.links.IsUnlisted(realPath, reading.Bases[0], c.realFolder, c.listingIn); unlisted { // neither fails
		return errNoIndex
	}
	if indexfile.HasUnreadCompression(index) && slices.ContainsFunc(indexfile.Forms(index), func(form string) bool { return !indexfile.HasUnreadCompression(form) && c.tree.has(form) }) {
		return errNoIndex // apt takes the other
	}
	base := c.baseOf(reading)
	_, err := c.parseForApt(indexfile.AptList, index, func(file *indexfile.File) { c.expectForApt(index, expectationOf(base, file)) })
	return err
}

// baseOf chooses as [indexfile.Reading] says.
func (c *checker) baseOf(reading indexfile.Reading) string {
	if len(reading.Bases) == 1 {
		return reading.Bases[0]
	}
	var first []string
	_, _ = c.parse(indexfile.AptList, reading.At, func(file *indexfile.File) { // the next reading meets any error again
		if len(first) < indexfile.BaseProbes {
			first = append(first, string(file.Name))
		}
	})
	leadsToFile := func(base string) bool {
		return slices.ContainsFunc(first, func(name string) bool {
			_, err := c.tree.resolve(path.Join(base, name))
			return err == nil
		})
	}
	return reading.Bases[max(slices.IndexFunc(reading.Bases, leadsToFile), 0)]
}

func (c *checker) realFolder(name string) (string, error) {
	realPath, _, _ := c.tree.follow(name) // which is "" if it leads nowhere
	return realPath, nil
}

// listingIn is as [indexfile.Links.IsUnlisted] needs it.
func (c *checker) listingIn(dir string) (lists func(string) bool, _ error) {
	listed, known := c.listings[dir]
	if !known {
		listed = map[string]bool{}
		for _, name := range []string{"InRelease", "Release"} {
			_, _ = c.parse(indexfile.Release, path.Join(dir, name), func(file *indexfile.File) { listed[path.Clean(string(file.Name))] = true }) // which has its own turn
		}
		c.listings[dir] = listed
	}
	if len(listed) == 0 {
		return nil, nil
	}
	return func(name string) bool { return listed[name] }, nil
}
