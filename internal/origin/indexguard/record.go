package indexguard

import (
	"cmp"
	"io"
	"path"
	"strings"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// What can be wrong with a name.
const (
	missing    = "would be missing"
	otherBytes = "would have another size or hash"
)

// A tally counts an index's broken names, as far as is worth knowing.
type tally struct {
	first, wrong string
	count        int
}

const maxBroken = 1001

func (t *tally) add(name, wrong string) {
	if t.count++; t.count == 1 || name < t.first {
		t.first, t.wrong = name, wrong
	}
}

func (t *tally) isFull() bool { return t.count > maxBroken }

// verdict returns err, unless that is nil.
func (t *tally) verdict(i *index, err error) error {
	const advice = "make the index again from the head and publish it with the change, list what the archive never carries in a " + indexfile.PartialFile
	const problem = "%q names %.4096q, which %s"
	switch {
	case err != nil || t.count == 0:
		return err
	case t.isFull():
		return faultf(advice, problem+", and over %d more that would be missing or different", i.At, t.first, t.wrong, maxBroken-1)
	case t.count > 1:
		return faultf(advice, problem+", and %d more that would be missing or different", i.At, t.first, t.wrong, t.count-1)
	}
	return faultf(advice, problem, i.At, t.first, t.wrong)
}

// compare says what is wrong with the file that a record leads to, as far as its entry shows.
func (f *finder) compare(name string, r indexfile.Record) (file manifest.Item, wrong string, err error) {
	switch file, err = f.find(name); {
	case err != nil:
	case file.Kind != manifest.File:
		wrong = missing
	case r.Contradicts(file.Size, file.Sum):
		wrong = otherBytes
	}
	return file, wrong, err
}

// judgeRecord counts a record if it is broken and has no excuse. It holds if it will pass for as long as its path and the exemptions read the same.
// inherited has the records of the index's last version, whose files need not be hashed again.
func (c *check) judgeRecord(r indexfile.Record, inherited indexfile.Subset, broken *tally) (holds bool, _ error) {
	name := path.Join(c.base, r.Name)
	if c.came.Has(r.KeyAt(name)) {
		return true, nil
	}
	file, wrong, err := c.now.compare(name, r)
	if err == nil && wrong == "" {
		wrong, err = c.compareOtherSum(name, r, file, !c.isNew || inherited.Has(r))
	}
	if err != nil || wrong == "" {
		return err == nil, err
	}
	if excused, err := c.isExcused(name, r, wrong); excused || err != nil {
		return false, err
	}
	if wrong == missing {
		holds, err = c.exempt.Has(name)
	}
	if !holds && err == nil {
		broken.add(name, wrong)
	}
	return holds && r.Signature == indexfile.NoSignature, err
}

// isExcused has the excuses that depend on more than the second tree.
func (c *check) isExcused(name string, r indexfile.Record, wrong string) (bool, error) {
	if r.Signature != indexfile.NoSignature {
		if needed, err := c.needsSignature(name, r); !needed || err != nil {
			return true, err
		}
	}
	if !c.isNew {
		_, was, err := c.previous.compare(name, r)
		if was == otherBytes || was == wrong || err != nil {
			return true, err
		}
	}
	if c.isNew && wrong != missing {
		return false, nil
	}
	return c.isTakenDown(name, r)
}

// needsSignature reports whether clients would ask for a pacman signature that is missing. They did if the first tree has it.
func (c *check) needsSignature(name string, r indexfile.Record) (bool, error) {
	signed, err := c.now.find(strings.TrimSuffix(name, indexfile.PacmanSignature))
	if signed.Kind != manifest.File || r.Signature == indexfile.Signed {
		return signed.Kind == manifest.File, err
	}
	was, err := c.previous.find(name)
	return was.Kind == manifest.File, err
}

// isTakenDown reports whether a record is that of a file which a takedown has erased.
func (c *check) isTakenDown(name string, r indexfile.Record) (bool, error) {
	if algorithm, sum, given := r.Sum(); given && algorithm == indexfile.SHA256 && c.after.TakenDown != nil && c.after.TakenDown(sum) {
		return true, nil
	}
	for _, f := range []*finder{c.now, c.previous} {
		file, err := f.follow(name)
		if err != nil || (file.Kind == manifest.File && f.Withdrawn(file.Entry) && !r.Contradicts(file.Size, file.Sum)) {
			return true, err
		}
	}
	return false, nil
}

// compareOtherSum reads a file if its record has no SHA-256, unless the first tree has the same of both.
func (c *check) compareOtherSum(name string, r indexfile.Record, file manifest.Item, hadRecord bool) (wrong string, _ error) {
	algorithm, want, given := r.Sum()
	if (!given || algorithm == indexfile.SHA256) && !r.HasMalformedSum() {
		return "", nil
	}
	was, err := c.previous.find(name)
	switch isSame := was.Kind == manifest.File && was.Sum == file.Sum; {
	case err != nil || (hadRecord && isSame):
		return "", err
	case !given && !c.isNew && was.Kind == manifest.File: // so it can only be taken to be that file's
		return otherBytes, nil
	case !given:
		return "", nil
	}
	got, err := c.sumOf(file.Entry, algorithm)
	switch {
	case err == nil && got != want:
		return otherBytes, nil
	case err == nil || c.ctx.Err() != nil:
		return "", c.ctx.Err()
	case c.after.Unsent:
		return "", nil
	}
	return "", &UnavailableError{Path: name, Changed: was.Sum != file.Sum, Err: err}
}

type sumKey struct {
	top       object.ID
	algorithm indexfile.Algorithm
}

func (c *check) sumOf(file manifest.Entry, algorithm indexfile.Algorithm) (indexfile.ShortSum, error) {
	ref, _ := file.Ref()
	key := sumKey{ref.ID, algorithm}
	if sum, found := c.after.sums.get(key); found {
		return sum, nil
	}
	content, h := c.after.open(c.ctx, file), algorithm.New()
	defer content.stop()
	_, err := io.Copy(h, content)
	if err = cmp.Or(err, c.ctx.Err()); err != nil {
		return 0, err
	}
	sum := indexfile.Shorten(h.Sum(nil))
	c.after.sums.add(key, sum)
	return sum, nil
}
