package workcopy

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/spill"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A stage says what the pending edits are, and names their file.
type stage string

const (
	// publishing edits were sent, or were about to be, and may have landed.
	publishing stage = "publishing"
	// writing edits are a checkout's, which the disk may hold any part of.
	writing stage = "writing"
	// recording edits are on disk, and the record may hold any part of them.
	recording stage = "recording"
)

type pending struct {
	Stage       stage     `json:"stage"`
	Request     string    `json:"request,omitempty"`   // when publishing
	Publisher   string    `json:"publisher,omitempty"` // of the request; release 0.4.0 left it out
	Whole       bool      `json:"whole,omitempty"`     // the request is of a whole tree
	List        string    `json:"list,omitempty"`      // see [Copy.SetList]; release 0.4.0 left it out
	Base        *base     `json:"base,omitempty"`      // when recording a finished checkout
	Fetched     bool      `json:"fetched,omitempty"`   // when recording any checkout
	Head        uint64    `json:"head,omitempty"`      // when the request began
	Serial      uint64    `json:"serial,omitempty"`
	ClearsStale staleness `json:"cures,omitempty"`   // if the request lands
	Repeats     uint64    `json:"repeats,omitempty"` // the version that an earlier request made under this one's id
}

// A Settler decides a request for good, and says whether it landed.
type Settler func(ctx context.Context, request, publisher string) (_ control.Outcome, landed bool, _ error)

// Resume finishes whatever an earlier run left pending.
func (c *Copy) Resume(ctx context.Context, settle Settler) error {
	var p pending
	err := durable.ReadJSON(c.file(pendingName), &p)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	c.work = p
	edits, err := c.load(p.Stage)
	if err != nil {
		return err
	}
	defer edits.Close()
	switch p.Stage {
	case writing:
		return c.salvage(ctx, edits)
	case recording:
		return c.finish(edits.all, p.Base)
	}
	if p.Repeats != 0 {
		return c.resumeRepeated(ctx, edits)
	}
	switch outcome, landed, err := settle(ctx, p.Request, p.Publisher); {
	case errors.Is(err, control.ErrForgotten):
		return c.recordUnknown(edits)
	case err != nil:
		return err
	case landed:
		if err := c.keepResumed(p, outcome, edits); err != nil {
			return err
		}
		return c.Landed(edits)
	}
	return c.Abandon()
}

// Sending saves a request and its edits. It comes before the request is sent.
// Partial says that they come from less than a whole tree.
func (c *Copy) Sending(ticket control.Ticket, edits *Edits, partial bool) error {
	if err := c.begin(ticket.Version, partial); err != nil {
		return err
	}
	if edits.Changed() {
		if err := c.forgetOutcome(); err != nil {
			return err
		}
	}
	if err := c.flush(edits); err != nil {
		return err
	}
	request := pending{Stage: publishing, Request: ticket.ID, Publisher: ticket.Publisher, Head: ticket.Version, Whole: !partial, List: c.list, ClearsStale: c.clearsStale}
	if err := c.start(request, edits); err != nil {
		return err
	}
	c.startDraft(edits.edits.Load())
	return nil
}

// Landed enters the edits of the saved request in the record.
func (c *Copy) Landed(edits *Edits) error {
	err := c.relabel(func(l *label) {
		l.Partial = l.Partial && !c.work.Whole
		l.clearStale(c.work.ClearsStale)
		l.Seen = max(l.Seen, c.work.Head)
	})
	if err != nil {
		return err
	}
	if c.draft == nil {
		return c.finish(edits.all, nil)
	}
	if err := c.adoptDraft(); err != nil {
		return err
	}
	return c.conclude()
}

// recordUnknown is for a saved request whose edits may have been made.
func (c *Copy) recordUnknown(edits *Edits) error {
	c.stopDraft()
	return c.finish(markUnknown(edits), nil)
}

// Abandon drops the pending work, which must have had no effect.
func (c *Copy) Abandon() error {
	c.stopDraft()
	if err := os.Remove(c.file(pendingName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	err := durable.SyncDir(c.dir) // before the edits' files go, or are used again
	for _, s := range []stage{publishing, writing, recording, draftName, stepLogName} {
		if err == nil {
			err = os.RemoveAll(c.file(string(s)))
		}
	}
	return err
}

// start saves new work, under the next serial.
func (c *Copy) start(p pending, edits *Edits) (err error) {
	if p.Serial, err = c.nextSerial(); err != nil {
		return err
	}
	return c.save(p, edits)
}

func (c *Copy) save(p pending, edits *Edits) error {
	if err := c.renewToken(p.Stage, edits); err != nil {
		return err
	}
	c.work = p
	if err := edits.sorter.Save(c.file(string(p.Stage))); err != nil {
		return err
	}
	return durable.WriteJSON(c.file(pendingName), p)
}

func (c *Copy) load(s stage) (*Edits, error) {
	sorter, err := spill.Load(c.file(string(s)))
	return &Edits{sorter: sorter}, err
}

func (c *Copy) finish(edits iter.Seq2[Edit, error], newBase *base) error {
	cause := byPublish
	if c.work.Fetched {
		cause = byCheckout
	}
	if err := updateRecord(c.file(recordName), edits, newBase, cause); err != nil {
		return err
	}
	return c.conclude()
}

// conclude drops the pending work, which the record has taken.
func (c *Copy) conclude() error {
	if err := c.relabel(func(l *label) { l.Serial = c.work.Serial }); err != nil {
		return err
	}
	return c.Abandon()
}

// recordEdits records edits that the disk already holds.
func (c *Copy) recordEdits(edits *Edits, work pending) error {
	work.Stage, work.Serial = recording, c.work.Serial
	if err := c.save(work, edits); err != nil {
		return err
	}
	return c.finish(edits.all, work.Base)
}

// recordFetched records what a checkout has written.
func (c *Copy) recordFetched(written *Edits, newBase *base) error {
	edits := c.NewEdits()
	defer edits.Close()
	if err := c.addFromRecord(edits, written); err != nil {
		return err
	}
	return c.recordEdits(edits, pending{Base: newBase, Fetched: true})
}

// addFromRecord adds edits with what the record has as their Old, and not a local edit that was discarded.
func (c *Copy) addFromRecord(into, edits *Edits) (err error) {
	rec, err := readRecord(c.file(recordName))
	if err != nil {
		return err
	}
	defer rec.close()
	recorded := rec.cursor()
	defer func() { err = errors.Join(err, recorded.close()) }()
	for e, err := range edits.all {
		if err != nil {
			return err
		}
		e.Old = recorded.get(e.Path).Entry
		if err := into.add(e); err != nil {
			return err
		}
	}
	return nil
}

// unknownFile has content that no version has.
var unknownFile = manifest.Entry{Kind: manifest.File, Size: 1, Sum: object.ID{1}}

// markUnknown is for a request of which the origin can't say whether it landed. It
// records each changed path as an unknown file. The next publish then sends the
// path again, which succeeds where the origin already agrees with the disk, and is a conflict
// anywhere else.
func markUnknown(edits *Edits) iter.Seq2[Edit, error] {
	return func(yield func(Edit, error) bool) {
		for e, err := range edits.all {
			if !yield(e.unknown(), err) {
				return
			}
		}
	}
}

func (e Edit) unknown() Edit {
	switch {
	case e.fingerprintOnly():
		return e
	case e.Old.Kind == manifest.Dir || e.New.Kind == manifest.Dir: // it may have entries beneath it
		return Edit{Change: manifest.Change{Path: e.Path, Old: e.Old, New: manifest.Entry{Kind: manifest.Dir}}}
	}
	return Edit{Change: manifest.Change{Path: e.Path, New: unknownFile}}
}
