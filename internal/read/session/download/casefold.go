package download

import (
	"errors"
	"hash/maphash"
	"iter"
	"math/rand/v2"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
	"golang.org/x/text/unicode/norm"

	"github.com/harborline/slipway/internal/format/manifest"
)

// ErrCaseClash ends a download at a name that the disk would take for an earlier one.
var ErrCaseClash = errors.New("it differs only in case from another name in its folder, and this disk can't hold both")

// clashes finds names that differ only in case, among paths that come in tree order.
type clashes struct {
	seed maphash.Seed
	open []siblings // by depth, for the last path
}

// siblings is the names so far in one folder.
type siblings struct {
	last   string
	folded map[uint64]struct{} // hashed, so a folder of 500,000 takes about 10 MB
}

// add notes a path. It returns any part of it that folds to the same as an earlier one.
func (c *clashes) add(path string) (clashing []string) {
	dir := ""
	for depth, name := range strings.Split(path, "/") {
		dir = manifest.Join(dir, name)
		if depth == len(c.open) {
			c.open = append(c.open, siblings{folded: map[uint64]struct{}{}})
		}
		here := &c.open[depth]
		if here.last == name {
			continue
		}
		here.last = name
		c.open = c.open[:depth+1]
		key := maphash.String(c.seed, strings.ToLower(strings.ToUpper(norm.NFD.String(name))))
		if _, seen := here.folded[key]; seen {
			clashing = append(clashing, dir)
		}
		here.folded[key] = struct{}{}
	}
	return clashing
}

// checkCase refuses a path that has a twin in another case, if its folder ignores case.
func (c *cursor) checkCase(path string) error {
	if _, err := c.beside(path); err != nil {
		return err
	}
	probe := partialPrefix + strconv.FormatUint(rand.Uint64(), 36)
	fd, err := unix.Openat(c.fd, probe, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return c.failure(path, err)
	}
	err = unix.Close(fd)
	if unix.Fstatat(c.fd, strings.ToUpper(probe), new(unix.Stat_t), 0) == nil {
		err = ErrCaseClash
	}
	return c.failure(path, errors.Join(err, unix.Unlinkat(c.fd, probe, 0)))
}

// distinct passes items on, and fails at the first whose path isn't clean, or would
// take another's place on the disk.
func (d *writer) distinct(items iter.Seq2[manifest.Item, error]) iter.Seq2[manifest.Item, error] {
	return func(yield func(manifest.Item, error) bool) {
		at := d.cursor()
		defer at.close()
		names := clashes{seed: maphash.MakeSeed()}
		for item, err := range items {
			if err == nil {
				err = manifest.CheckPath(item.Path)
			}
			for _, path := range names.add(item.Path) {
				if err == nil {
					err = at.checkCase(path)
				}
			}
			if !yield(item, err) {
				return
			}
		}
	}
}
