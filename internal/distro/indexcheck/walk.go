package indexcheck

import (
	"io/fs"
	"iter"
	"path"
	"slices"

	"github.com/harborline/slipway/internal/distro/indexfile"
)

// A layout has what decides where clients find a tree's indexes.
type layout struct {
	// named are the real paths of the entries with an index's name.
	named []string
	// links has the symlinks to folders, and those with such a name, by the real path that they lead to.
	links map[string][]string
}

func (l *layout) linksTo(end string) iter.Seq[string] { return slices.Values(l.links[end]) }

// walk adds what a real folder has, at any depth.
func (c *checker) walk(dir string, into *layout) error {
	entries, err := c.tree.list(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name, isLink := path.Join(dir, entry.Name()), entry.Type() == fs.ModeSymlink
		if !entry.IsDir() && !isLink && !indexfile.HasIndexName(name) {
			continue
		}
		excluded, err := c.tree.excluded.Excludes(name, entry.IsDir())
		switch {
		case err != nil:
			return err
		case excluded || c.skips(name, entry.IsDir()):
		case entry.IsDir():
			if err := c.walk(name, into); err != nil {
				return err
			}
		default:
			c.note(name, isLink, into)
		}
	}
	return c.ctx.Err()
}

func (c *checker) note(name string, isLink bool, into *layout) {
	if indexfile.HasIndexName(name) {
		into.named = append(into.named, name)
	}
	if !isLink {
		return
	}
	if end, mode, err := c.tree.follow(name); err == nil && (mode.IsDir() || indexfile.HasIndexName(name)) {
		into.links[end] = append(into.links[end], name)
	}
}

// readAll reads each index in each way that clients do, which is as the origin does.
func (c *checker) readAll() error {
	found := &layout{links: map[string][]string{}}
	if err := c.walk(".", found); err != nil {
		return err
	}
	c.links = found.linksTo
	for _, name := range found.named {
		file, _ := c.tree.resolve(name) // reading it meets the same error
		for _, reading := range c.links.Readings(name, file) {
			if !c.skips(reading.At, false) {
				c.readIndex(name, reading)
			}
		}
	}
	return c.ctx.Err()
}
