package checkpoint

import (
	"encoding/binary"
	"slices"
)

// No record can be deleted. So once suites have used up their budget, each new one shares one of a fixed number
// of records, which keeps the dates that were set last: about 50,000 in all, in 1 MiB.
const (
	dateGroupBits = 12
	dateGroupSize = 12
)

func (h PathHash) dateGroup() string {
	return dateGroups.numbered(uint64(binary.BigEndian.Uint16(h[:]) >> (16 - dateGroupBits)))
}

// GroupSuiteDates has suites share records once they have used up their budget, as they do from release 0.9.0 on.
func (d *Draft) GroupSuiteDates() { d.groupsDates = true }

func (d *Draft) setSuiteDate(s SuiteDate) {
	own := suiteDates.ofPath(s.Folder)
	isNew := d.get(own) == ""
	if !isNew || !d.groupsDates || d.base.Used(ForSuiteDates)+d.newDates*dateRecordSize < ForSuiteDates.Limit() {
		if d.setNumber(own, uint64(s.Unix)); isNew {
			d.newDates++
		}
		return
	}
	group := readDateGroup(&reader{data: []byte(d.get(s.Folder.dateGroup()))})
	group = append(slices.DeleteFunc(group, func(other SuiteDate) bool { return other.Folder == s.Folder }), s)
	var value []byte
	for _, date := range group[max(0, len(group)-dateGroupSize):] {
		value = binary.AppendUvarint(append(value, date.Folder[:]...), uint64(date.Unix))
	}
	d.set(s.Folder.dateGroup(), value)
}

// dateRecordSize is about that of a [SuiteDate]'s own record.
const dateRecordSize = 28

func readDateGroup(in *reader) (group []SuiteDate) {
	for len(in.data) > 0 {
		var date SuiteDate
		in.fill(date.Folder[:])
		if date.Unix = int64(in.number()); in.err == nil {
			group = append(group, date)
		}
	}
	return group
}

// SuiteDate returns the [SuiteDate] of a folder, in Unix time.
func (c *Checkpoint) SuiteDate(folder string) (unix int64, found bool) {
	return c.suiteDateOf(HashPath(folder))
}

func (c *Checkpoint) suiteDateOf(folder PathHash) (unix int64, found bool) {
	if value := c.table().get(suiteDates.ofPath(folder)); value != "" {
		return int64(asNumber(value)), true
	}
	for _, date := range readDateGroup(&reader{data: []byte(c.table().get(folder.dateGroup()))}) {
		if date.Folder == folder {
			return date.Unix, true
		}
	}
	return 0, false
}
