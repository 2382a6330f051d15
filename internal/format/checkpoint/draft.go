package checkpoint

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/format/trust"
)

// A Draft is the next checkpoint, as changes to the last. Its work follows those changes.
type Draft struct {
	base    *Checkpoint
	head    Version
	changes map[string]string

	keepsOldIDs  bool
	groupsGrants bool
	groupsDates  bool
	newDates     uint64 // that have a record of their own
}

// Next begins the checkpoint that follows c. If c is nil, it is the first.
func (c *Checkpoint) Next() *Draft {
	signed := c.Signed()
	return &Draft{base: c, head: Version{signed.Version, signed.Root}, changes: map[string]string{}}
}

func (d *Draft) get(key string) string {
	if value, changed := d.changes[key]; changed {
		return value
	}
	return d.base.table().get(key)
}

func (d *Draft) set(key string, value []byte) {
	if d.get(key) != string(value) {
		d.changes[key] = string(value)
	}
}

func (d *Draft) setNumber(key string, n uint64) { d.set(key, binary.AppendUvarint(nil, n)) }

// push adds a value to a ring: a section whose nth value takes the place of the one [Recent]
// before it, so that nothing need be deleted. It returns that one, if any.
func (d *Draft) push(ring section, value []byte) (dropped string) {
	count := asNumber(d.get(ring.key()))
	slot := ring.numbered(count % Recent)
	dropped = d.get(slot)
	d.set(slot, value)
	d.setNumber(ring.key(), count+1)
	return dropped
}

// Add adds all the contents, in their order.
func (d *Draft) Add(all Contents) {
	for _, v := range all.Versions {
		d.AddVersion(v)
	}
	d.raise(idsFrom, all.IDsFrom)
	d.AddOldIDs(all.OldIDs)
	d.AddID(all.IDs...)
	d.raise(endingsFrom, all.EndingsFrom)
	for _, e := range all.Endings {
		d.AddEnding(e)
	}
	for _, r := range all.Reverted {
		d.AddReverted(r)
	}
	for _, g := range all.Grants {
		d.SetGrant(g)
	}
	for _, t := range all.Tags {
		d.SetTag(t)
	}
	d.AddPathRules(all.Paths)
	for _, w := range all.Warrants {
		d.AddWarrant(w)
	}
	d.SetCluster(all.Cluster)
	d.SetStages(all.Stages)
	d.SetRevisions(all.Revisions)
	d.SetTakedowns(all.Takedowns)
	for _, r := range all.Recoveries {
		d.set(recoveries.numbered(r.Epoch), r.encode())
	}
}

// AddVersion makes a version the head.
func (d *Draft) AddVersion(v Version) {
	d.head = v
	d.push(versions, v.encode())
}

// AddID adds publishes that have landed.
func (d *Draft) AddID(added ...ID) {
	blocks := map[int]*[filterBlock]byte{} // a large landing displaces many ids into each
	for _, id := range added {
		dropped := d.push(ids, id.encode())
		if dropped == "" {
			continue
		}
		old := readID(&reader{data: []byte(dropped)})
		if !d.keepsOldIDs {
			d.raise(idsFrom, old.Version+1)
			continue
		}
		for at, bit := range probes(old.Key(), old.Doubtful) {
			block := blocks[at/filterBlock]
			if block == nil {
				block = new([filterBlock]byte)
				blocks[at/filterBlock] = block
			}
			block[at%filterBlock] |= bit
		}
	}
	for number, block := range blocks {
		d.mergeOldIDs(number*filterBlock, block[:])
	}
}

func (d *Draft) raise(s section, version uint64) {
	d.setNumber(s.key(), max(version, asNumber(d.get(s.key()))))
}

// SetCluster replaces the members.
func (d *Draft) SetCluster(c Cluster) { d.set(members.key(), c.encode()) }

// SetTakedowns replaces the orders. They stay a note of their own, which is what readers fetch.
func (d *Draft) SetTakedowns(orders trust.SignedTakedowns) { d.set(takedowns.key(), orders.Note) }

// Sign returns the next checkpoint, under the chain's current key. If neither that key nor
// any record has changed, it returns the last one.
func (d *Draft) Sign(chain *trust.Chain, signer trust.Signer) (*Checkpoint, error) {
	last := d.base.Position()
	if len(d.changes) == 0 && last.KeySeq == chain.Seq() {
		return d.base, nil
	}
	if d.base != nil {
		d.changes[ancestorKey(last)] = ancestorValue(last)
	}
	changes := make([]record, 0, len(d.changes))
	for key, value := range d.changes {
		changes = append(changes, newRecord(key, last.Seq+1, value))
	}
	slices.SortFunc(changes, compareRecords)
	records := d.base.table().with(changes)
	if records.bytes() > MaxSize-2*trust.MaxCheckpointNote {
		return nil, fmt.Errorf("the checkpoint would have %d bytes; the limit is %d", records.bytes(), MaxSize)
	}
	signed, err := signer.SignCheckpoint(trust.Checkpoint{
		Repository: chain.Repository(), KeySeq: chain.Seq(), Seq: last.Seq + 1,
		Version: d.head.Number, Root: d.head.Root, Records: records.digest(), Size: records.bytes(),
	})
	if err != nil {
		return nil, err
	}
	return d.base.followedBy(signed, records, changes)
}
