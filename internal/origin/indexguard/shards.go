package indexguard

import (
	"path"
	"strings"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
)

// judgeShards follows the check of conda's list of shards, which has their hashes. The catalog leaves shards out, since a channel
// has tens of thousands, and keeps old ones. So the new ones are judged, and the others only if the step may take a package away.
func (c *check) judgeShards() error {
	takes := len(c.lostPackages) > 0 || len(c.links) > 0
	if !c.isNew && !takes {
		return nil
	}
	known, err := c.after.summarize(c.ctx, c.index)
	if err != nil || known.Packages == "" {
		return err
	}
	old, err := c.lastShards(known)
	if err != nil {
		return err
	}
	type shard struct {
		path   string
		record indexfile.Name
		isNew  bool
	}
	var shards []shard
	err = c.after.withList(c.ctx, c.index, nil, func(_ *summary, list *indexfile.List, _ *indexfile.Meter) error {
		shards = shards[:0]
		for r := range list.Records() {
			if isNew := c.isNew && !old.Has(r); isNew || (takes && c.shardMayMatter(r.Key())) {
				shards = append(shards, shard{path.Join(c.index.Bases[0], r.Name), r.Key(), isNew})
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	base := path.Join(c.index.Bases[0], known.Packages)
	return inParallel(c.ctx, c.after, len(shards), func(f *finder, at int) error {
		file, err := f.find(shards[at].path)
		if file.Kind != manifest.File { // which the list's own check has excused
			return err
		}
		one := c.newCheck(f, task{c.mark, fileAsIndex(indexfile.CondaShard, shards[at].path, file)})
		one.isNew, one.base = shards[at].isNew, base
		return one.excuse(one.judgeShard(shards[at].record))
	})
}

// lastShards returns those of the list that a new one replaces, if their packages were in the same folder.
func (c *check) lastShards(known *summary) (old indexfile.Subset, _ error) {
	if len(c.earlier) == 0 || c.earlier[0].Bases[0] != c.index.Bases[0] {
		return old, nil
	}
	err := c.before.withList(c.ctx, c.earlier[0], nil, func(last *summary, list *indexfile.List, _ *indexfile.Meter) error {
		if last.Packages == known.Packages {
			old = list.Except(nil)
		}
		return nil
	})
	if isUnavailable(err) {
		return old, nil
	}
	return old, err
}

func (c *check) shardMayMatter(record indexfile.Name) bool {
	names, found := c.after.shards.get(record)
	return !found || names.Intersects(c.all)
}

func (c *check) judgeShard(record indexfile.Name) error {
	if c.isNew {
		if err := c.after.mayRead(c.ctx, c.index); err != nil {
			return err
		}
	}
	was, err := c.previous.find(c.index.At)
	if err != nil {
		return err
	}
	isChecked := contentOf(indexfile.CondaShard, was.Entry) == c.index.content() && strings.Contains(c.index.At, was.Sum.String()) // so it is the one that its record means
	return c.after.withList(c.ctx, c.index, nil, func(known *summary, list *indexfile.List, meter *indexfile.Meter) error {
		if isChecked && known != withdrawn {
			if names, err := list.Names(meter); err == nil {
				c.after.shards.add(record, names)
			}
		}
		records := list.Mentioning(c.all)
		if c.isNew {
			if records = list.Records(); known != withdrawn && !known.isReadable() {
				return unreadable(c.index.At, known)
			}
		}
		var broken tally
		for r := range records {
			if _, err := c.judgeRecord(r, indexfile.Subset{}, &broken); err != nil || broken.isFull() {
				return broken.verdict(c.index, err)
			}
		}
		return broken.verdict(c.index, nil)
	})
}
