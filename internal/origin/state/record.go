package state

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A Record is the state's part of the audit log: the latest acts, and the
// tree in the store to which the leader moves them. So it doesn't grow.
type Record struct {
	// Segments are numbered from 1. Tree holds those that follow the Closed volumes'.
	Closed   []Volume   `json:"closed,omitempty"`
	Tree     object.ID  `json:"tree,omitzero"`
	Segments uint64     `json:"segments,omitempty"`
	Pending  []Entry    `json:"pending,omitempty"` // oldest first
	Lists    []PathList `json:"lists,omitempty"`
}

// FromStage begins the subject of a landing's act.
const FromStage = "from stage "

// An Entry is an act that has yet to be archived.
type Entry struct {
	control.Act
	// Index is its place in the log, or 0 if that was before a recovery. The acts of a group share one.
	Index uint64 `json:"index"`
	// From and To are the trees before and after a version. They are equal if Paths has all that it changed.
	From object.ID `json:"from,omitzero"`
	To   object.ID `json:"to,omitzero"`
}

// An Archive adds a segment to the record's tree, with the acts up to a log index.
type Archive struct {
	Tree    object.ID `json:"tree"`
	Segment uint64    `json:"segment"`
	Through uint64    `json:"through"`
	// IDs is as from [State.UnindexedIDs]. It needs [Version8], and so does the next.
	IDs uint64 `json:"ids,omitempty"`
	// NewVolume says that the tree has only this segment and those ids.
	NewVolume bool `json:"new_volume,omitempty"`
}

// Changed lists the paths that a version changed.
type Changed struct {
	Version uint64         `json:"v"`
	Paths   []control.Path `json:"paths"`
}

// KeepPaths makes pending acts independent of their versions' trees.
func (r *Record) KeepPaths(lists []Changed) {
	for _, list := range lists {
		if i := slices.IndexFunc(r.Pending, func(e Entry) bool { return e.Version == list.Version && e.From != e.To }); i >= 0 {
			r.Pending[i].Paths, r.Pending[i].From = list.Paths, r.Pending[i].To
		}
	}
}

func (r *Record) add(index uint64, acts ...control.Act) {
	for _, act := range acts {
		r.Pending = append(r.Pending, Entry{Index: index, Act: act})
	}
}

func (s *State) executeAndRecord(index uint64, c Command) Result {
	head := s.Head()
	keys := s.chain.Seq()
	orders := s.takedowns
	edits := len(s.edits)
	var beforeLate []checkpoint.Grant
	if c.LateGrant != nil {
		beforeLate = s.allGrants()
	}
	stages, listings := s.Staged, s.listingActs(c)
	result := s.execute(c)
	if result.Err == nil {
		s.Record.add(index, s.stageActs(c, stages)...)
		s.Record.add(index, listings...)
	}

	entry := Entry{Index: index, Act: control.Act{Time: c.Time, By: c.By.Name}}
	switch {
	case s.Head().Version != head.Version:
		entry = VersionEntry(head.Root, s.Head().Root)
		entry.Index = index
		s.describeVersion(&entry, c, head.Version)
		if c.Publish != nil {
			s.Record.takePaths(&entry, *c.Publish.Next)
		}
	case s.chain.Seq() != keys:
		entry.Action = control.Rotated
		entry.Subject = fmt.Sprint("key list ", s.chain.Seq())
	case s.takedowns.Serial != orders.Serial && c.Restore == nil:
		s.describeOrder(&entry.Act, c)
	case c.Immutable != nil && len(s.unsigned.paths.Immutable) > 0:
		describeImmutable(&entry.Act, s.unsigned.paths.Immutable)
	case s.unsigned.tag != nil:
		describeTag(&entry.Act, *s.unsigned.tag)
	case c.LateGrant != nil && !reflect.DeepEqual(beforeLate, s.allGrants()):
		s.describeLateGrant(&entry.Act, c.LateGrant.Grant)
	case c.Grant != nil && len(s.edits) > edits:
		describeGrant(&entry.Act, s.Grants[c.Grant.Key].Grant)
	case c.Revoke != "" && len(s.edits) > edits:
		entry.Action = control.Revoked
		entry.Subject = c.Revoke
	default:
		return result // it changed nothing, or is the origin's own housekeeping
	}
	s.Record.Pending = append(s.Record.Pending, entry)
	return result
}

// VersionEntry is the entry for a version that was published on top of parent.
func VersionEntry(parent, root trust.Root) Entry {
	act := control.Act{
		Time: time.Unix(root.Stamp, 0).UTC(), By: root.Publisher, Action: control.Published,
		Version: root.Version, Message: control.Path(root.Message),
	}
	return Entry{Act: act, From: parent.Tree, To: root.Tree}
}

func (s *State) describeVersion(entry *Entry, c Command, before uint64) {
	entry.Time = cmp.Or(c.Time, entry.Time) // stamps may run ahead of the clock
	if c.Publish != nil && c.Publish.Name != "" {
		entry.ID, entry.Digest = c.Publish.Name, c.Publish.Digest
	}
	switch {
	case c.Recover != nil:
		c.Recover.describe(entry, before)
		entry.Action = control.Recovered
		entry.Index = 0
		for i := range s.Record.Pending {
			s.Record.Pending[i].Index = 0
		}
		for i := range s.Record.Lists {
			s.Record.Lists[i].Index = 0
		}
	case c.Publish.Landing != nil:
		entry.Subject = FromStage + c.Publish.Landing.String()
	case c.Publish.Undoes != "":
		entry.Action = control.Reverted
		entry.Subject = c.Publish.Undoes
	}
}

// takePaths makes a version's entry independent of the version's trees, which expire.
func (r *Record) takePaths(entry *Entry, d Draft) {
	switch {
	case len(d.Paths) > 0:
		entry.Paths, entry.From = d.Paths, entry.To
	case !d.List.IsZero() || len(d.Packed) > 0:
		r.Lists = append(r.Lists, PathList{Tree: d.List, Packed: d.Packed, From: entry.From, To: entry.To, Index: entry.Index})
	}
}

func (s *State) describeOrder(act *control.Act, c Command) {
	orders := s.takedowns.Orders
	order := orders[cmp.Or(c.Lift, uint64(len(orders)))-1]
	act.Subject = orderSubject(order)
	act.Message = control.Path(order.Reason)
	act.Action = control.Lifted
	if c.Takedown != nil {
		act.Action = control.TookDown
	}
	if c.Takedown != nil && c.Takedown.Path != "" {
		act.Paths = []control.Path{c.Takedown.Path}
	}
}

func orderSubject(order trust.Order) string {
	return fmt.Sprintf("order %d of SHA-256 %s", order.ID, order.File)
}

// addFoundOrders records the takedowns and lifts that a recovery has added to
// those recorded, which may be in another order. An order doesn't say when it was given, or for which path.
func (r *Record) addFoundOrders(recorded, found []trust.Order, now time.Time) {
	recordedIDs := identify(recorded)
	for i, id := range identify(found) {
		order, at := found[i], slices.Index(recordedIDs, id)
		act := control.Act{Time: now, By: recoverer, Subject: orderSubject(order), Message: control.Path(order.Reason)}
		if at < 0 || (recorded[at].Lifted && !order.Lifted) {
			given := act
			given.Action = control.TookDown
			given.PathsUnknown = true
			r.add(0, given)
		}
		if order.Lifted && (at < 0 || !recorded[at].Lifted) {
			act.Action = control.Lifted
			r.add(0, act)
		}
	}
}

func describeGrant(act *control.Act, g control.Grant) {
	act.Action, act.Subject, act.Paths = control.Granted, fmt.Sprint(g.Role, " ", g.Name), g.Prefixes
	act.Message = control.Path(g.Limits())
}

func endAction(end checkpoint.GrantState) control.Action {
	if end == checkpoint.Expired {
		return control.Expired
	}
	return control.Revoked
}

// RecordSoFar returns the record. Later commands leave it alone.
func (s *State) RecordSoFar() Record {
	record := s.Record
	record.Pending, record.Lists = slices.Clone(record.Pending), slices.Clone(record.Lists)
	return record
}

func (s *State) archive(a Archive) error {
	if err := s.Record.Archive(a); err != nil {
		return err
	}
	s.Requests.noteIndexed(a.IDs)
	return nil
}

// Archive takes in a segment. It goes by log index, not by count: a node that ran release 0.3.0 for
// longer than the leader has fewer acts pending.
func (r *Record) Archive(a Archive) error {
	if a.Segment != r.Segments+1 {
		return ErrStale
	}
	if a.NewVolume {
		r.Closed = append(slices.Clip(r.Closed), Volume{Tree: r.Tree, Last: r.Segments})
	}
	r.Tree = a.Tree
	r.Segments = a.Segment
	r.Pending = slices.DeleteFunc(r.Pending, func(e Entry) bool { return e.Index <= a.Through })
	r.Lists = slices.DeleteFunc(slices.Clone(r.Lists), func(list PathList) bool { return list.Index <= a.Through })
	return nil
}
