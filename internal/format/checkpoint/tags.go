package checkpoint

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"sort"

	"github.com/harborline/slipway/internal/base/fail"
)

// MaxTags is how many names a repository may ever use: one a day for 130 years, in about 5 MB.
const MaxTags = 50_000

// A Tag is a name that means one version for good.
type Tag struct {
	Name string
	Version
	// Deleted says that it keeps the version no longer. The name stays taken.
	Deleted bool
	// Since and Until are the Unix times between which the version was the head. Either is 0 if it is unknown.
	Since, Until int64
}

// A tag's name stands where a number may, in URLs and in file names.
var (
	tagName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)
	number  = regexp.MustCompile(`^[0-9]+$`)
)

// CheckTagName refuses text that can't name a tag.
func CheckTagName(name string) error {
	if !tagName.MatchString(name) || number.MatchString(name) || name == "latest" {
		return fail.As(fail.ErrUsage, `%.80q can't name a tag: use up to 64 letters, digits, ".", "_" and "-", `+
			`starting with a letter or digit, and neither a plain number nor "latest"`, name)
	}
	return nil
}

// SetTag adds a tag, or replaces the one with its name.
func (d *Draft) SetTag(t Tag) {
	var deleted byte
	if t.Deleted {
		deleted = 1
	}
	data := append(t.encode(), deleted)
	d.set(tags.key()+t.Name, binary.AppendUvarint(binary.AppendUvarint(data, uint64(t.Since)), uint64(t.Until)))
}

func readTag(name, value string) (Tag, error) {
	in := &reader{data: []byte(value)}
	t := Tag{Name: name, Version: readVersion(in), Deleted: in.number()&1 != 0, Since: int64(in.number()), Until: int64(in.number())}
	if in.err != nil || CheckTagName(name) != nil {
		return Tag{}, fmt.Errorf("the checkpoint's tag %.80q: %w", name, errMalformed)
	}
	return t, nil
}

// tagsAfter returns the tags of the checkpoint that some changes make of c.
func (c *Checkpoint) tagsAfter(changes []record) ([]Tag, error) {
	var all []Tag
	changed := map[string]bool{}
	for _, r := range changes {
		if section(r.key[0]) != tags {
			continue
		}
		t, err := readTag(r.key[1:], r.value)
		if err != nil {
			return nil, err
		}
		all = append(all, t)
		changed[t.Name] = true
	}
	if len(all) == 0 {
		return c.Tags(), nil
	}
	for _, t := range c.Tags() {
		if !changed[t.Name] {
			all = append(all, t)
		}
	}
	SortTags(all)
	return all, nil
}

// SortTags puts tags in order of version, and then of name.
func SortTags(list []Tag) { slices.SortFunc(list, CompareTags) }

// CompareTags is the order of [SortTags].
func CompareTags(a, b Tag) int {
	return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.Name, b.Name))
}

// Tags returns all that were ever made, as [SortTags] leaves them. The caller must not change them.
func (c *Checkpoint) Tags() []Tag {
	if c == nil {
		return nil
	}
	return slices.Clip(c.tags)
}

// Tag looks a name up.
func (c *Checkpoint) Tag(name string) (_ Tag, taken bool) {
	t, err := readTag(name, c.table().get(tags.key()+name))
	return t, err == nil
}

// TagsOf returns those that were ever given to a version.
func (c *Checkpoint) TagsOf(version uint64) []Tag {
	all := c.Tags()
	all = all[sort.Search(len(all), func(i int) bool { return all[i].Number >= version }):]
	return slices.Clip(all[:sort.Search(len(all), func(i int) bool { return all[i].Number > version })])
}

// Keeps reports whether a version has a tag that isn't deleted.
func (c *Checkpoint) Keeps(version uint64) bool {
	return slices.ContainsFunc(c.TagsOf(version), func(t Tag) bool { return !t.Deleted })
}
