package checkpoint

import (
	"encoding/binary"

	"github.com/harborline/slipway/internal/trust"
)

// SetPublishedAt notes the Unix time at which a version was committed. That is usually its stamp, and
// then needs no record. But stamps run ahead of the clock in a burst, and fall behind it in a long publish.
func (d *Draft) SetPublishedAt(root trust.Root, unix int64) {
	if unix != root.Stamp {
		d.set(dates.numbered(root.Version%Recent), binary.AppendUvarint(binary.AppendUvarint(nil, root.Version), uint64(unix)))
	}
}

// PublishedAt returns that time for a recent or a tagged version, and otherwise its stamp.
func (c *Checkpoint) PublishedAt(root trust.Root) int64 {
	for _, t := range c.TagsOf(root.Version) {
		if t.Since != 0 {
			return t.Since
		}
	}
	in := reader{data: []byte(c.table().get(dates.numbered(root.Version % Recent)))}
	if version, unix := in.number(), in.number(); in.err == nil && version == root.Version {
		return int64(unix)
	}
	return root.Stamp
}
