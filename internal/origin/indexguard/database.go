package indexguard

import (
	"path"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
)

// A pairing is an rpm database, and the hash of an XML list.
type pairing struct {
	database content
	sum      string
}

// judgeDatabase judges the SQLite form that a new repomd.xml names, unless it was made from the XML form.
// The catalog leaves those out: to tell takes a block of bzip2, which a restart would unpack for every repository.
func (c *check) judgeDatabase(primaries indexfile.Primaries) error {
	if primaries.Database == "" {
		return nil
	}
	file, err := c.now.find(path.Join(c.index.Bases[0], primaries.Database))
	if file.Kind != manifest.File {
		return err
	}
	database := c.index.listAt(indexfile.PrimaryDatabase, primaries.Database, file)
	pair := pairing{database.content(), primaries.Sum}
	isMadeFrom, _ := c.after.pairings.get(pair)
	if !isMadeFrom {
		err = c.after.ReadText(c.ctx, c.after.Source, file.Entry, func(plain *indexfile.Plain) { isMadeFrom = indexfile.IsMadeFrom(plain, pair.sum) })
	}
	if err != nil {
		return err
	}
	if isMadeFrom {
		c.after.pairings.add(pair, true)
		return nil
	}
	c.excuses.add(&c.excuses.always, c.mark.path)
	list := (&round{Step: c.Step}).newCheck(c.now, task{c.mark, database})
	list.isNew = true
	return list.run()
}
