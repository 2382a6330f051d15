package checkpoint

import (
	"encoding/binary"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
)

// LateCommit is how long after the start of its date a version must be committed, or be dated anew. It is over a second, since dates are rounded down.
const LateCommit = 2 * time.Second

// SettledAt returns the time from which no new version keeps a date in some second.
func SettledAt(second time.Time) time.Time { return time.Unix(second.Unix(), 0).Add(LateCommit) }

// A Date is when a version was committed. That is usually its stamp, but stamps
// run ahead of the clock in a burst, and fall behind it in a long publish.
type Date struct {
	Version uint64 `json:"v"`
	Unix    int64  `json:"t"`
	// Slack is how many seconds later it may have been.
	Slack int64 `json:"s,omitempty"`
}

func (d Date) encode() []byte {
	value := binary.AppendUvarint(binary.AppendUvarint(nil, d.Version), uint64(d.Unix))
	if d.Slack > 0 {
		return binary.AppendUvarint(value, uint64(d.Slack))
	}
	return value
}

// parseDate reads an absent record as the zero Date.
func parseDate(value string) Date {
	in := reader{data: []byte(value)}
	return Date{Version: in.number(), Unix: int64(in.number()), Slack: int64(in.number())}
}

// SetDate notes the date of a version of the current epoch.
func (d *Draft) SetDate(date Date) { d.set(dates.numbered(date.Version%Recent), date.encode()) }

// SetOldDate notes one from before a recovery, where the new epoch's can't displace it.
func (d *Draft) SetOldDate(date Date) {
	d.set(dates.numbered(Recent+date.Version%Recent), date.encode())
}

// Date returns the record of a version's date, if there is one.
func (c *Checkpoint) Date(version uint64) (_ Date, found bool) {
	for _, slot := range []uint64{version % Recent, Recent + version%Recent} {
		if date := parseDate(c.table().get(dates.numbered(slot))); date.Version == version {
			return date, true
		}
	}
	return Date{}, false
}

// DateOf returns the date of a recent or a tagged version, and otherwise its stamp. That is
// right unless a record has been displaced or a recovery has lost it, since release 0.6.0 wrote none where the two were equal.
func (c *Checkpoint) DateOf(root trust.Root) (_ Date, known bool) {
	if date, found := c.Date(root.Version); found {
		return date, true
	}
	for _, t := range c.TagsOf(root.Version) {
		if t.Since != 0 {
			return Date{Version: root.Version, Unix: t.Since}, true
		}
	}
	displaced := parseDate(c.table().get(dates.numbered(root.Version % Recent))).Version
	return Date{Version: root.Version, Unix: root.Stamp}, displaced < root.Version && trust.Epoch(c.Signed().Version) <= trust.Epoch(root.Version)
}

// PublishedAt returns the best guess at a version's date, in Unix time.
func (c *Checkpoint) PublishedAt(root trust.Root) int64 {
	date, _ := c.DateOf(root)
	return date.Unix
}
