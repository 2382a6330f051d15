package publish

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

const receiptFormat = 1

// A receipt is the saved request of a publish that has no working copy. A later
// run knows itself for a retry by having the same changes. While its own run
// lives, a receipt's file is locked.
type receipt struct {
	Format  int       `json:"format"`
	Request string    `json:"request"`
	Changes object.ID `json:"changes"`
	// Release 0.4.0 left these four out.
	Repository string `json:"repository,omitempty"` // a hash of its root key
	Publisher  string `json:"publisher,omitempty"`
	Revert     bool   `json:"revert,omitempty"`
	// Job is the ticket's.
	Job string `json:"job,omitempty"`
	// Terms is the digest of what Changes leaves out and the result may yet depend on.
	Terms object.ID `json:"terms,omitzero"`
	// Landed is set by a later run with other changes, for the retry yet to come.
	Landed *control.Outcome `json:"landed,omitempty"`
	// Unknown says that the origin can no longer tell whether it landed. That retry must then be refused.
	Unknown bool `json:"unknown,omitempty"`
}

// precedesRecovery reports whether a recovery may have lost the outcome that the receipt has.
func (r receipt) precedesRecovery(head uint64) bool {
	return r.Landed != nil && trust.Epoch(r.Landed.Version) < trust.Epoch(head)
}

// receiptOutbox keeps a receipt in requests/PUBLISHER/ in the state folder.
type receiptOutbox struct {
	*Publisher
	own *flock.Flock
	// adopted marks an earlier run's receipt, which stays until its outcome is reported.
	adopted bool
	// superseded are the receipts of the same changes with no id, which go once this request has landed.
	superseded []string
	job        string // as in [receipt]
}

// runOnce publishes a source that has no record.
func (p *Publisher) runOnce(ctx context.Context, from source) error {
	box, err := p.newReceiptOutbox()
	if err != nil {
		return err
	}
	defer box.unlock()
	return p.run(ctx, from, box)
}

func (p *Publisher) newReceiptOutbox() (*receiptOutbox, error) {
	return &receiptOutbox{Publisher: p}, durable.MkdirAll(p.StateDir, 0o700)
}

func (box *receiptOutbox) save(ctx context.Context, ticket control.Ticket, d *draft) (*control.Outcome, error) {
	digests, err := box.digests(d)
	if err != nil {
		return nil, err
	}
	dir := filepath.Join(box.StateDir, "requests", workcopy.ShortHash(box.Repo.RootKey+"\x00"+ticket.Publisher))
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	// The holder may be waiting for the origin for as long as we would.
	turn, err := workcopy.Lock(ctx, filepath.Join(dir, "lock"), 2*box.Patience+time.Second)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	defer turn.Close()
	box.job = ticket.Job
	earlier, err := box.settleOrphans(ctx, dir, digests, ticket.Version)
	if err != nil {
		return nil, err
	}
	if earlier.Landed != nil && box.Request.Name != "" && earlier.Publisher == ticket.Publisher {
		box.adopted = false // the origin knows the name, and alone can tell whether this run asks for more
		return nil, nil
	}
	if earlier.Landed != nil {
		sameTerms := earlier.Terms.IsZero() || earlier.Terms == digests.terms
		return earlier.Landed, box.checkRetry(ctx, ticket, d, *earlier.Landed, sameTerms)
	}
	path := filepath.Join(dir, workcopy.ShortHash(ticket.ID)+".json")
	r := receipt{
		Format: receiptFormat, Request: ticket.ID, Changes: digests.own, Terms: digests.terms,
		Repository: workcopy.ShortHash(box.Repo.RootKey), Publisher: ticket.Publisher, Job: box.job, Revert: box.reversal != nil,
	}
	if err := durable.WriteJSON(path, r); err != nil {
		return nil, err
	}
	box.own = flock.New(path)
	return nil, box.own.Lock()
}

// requestDigests are what the receipts of one request may hold.
type requestDigests struct {
	own     object.ID
	unnamed object.ID // own, if the request had no id
	terms   object.ID // own, and the exclusions or the revert's command that the result depends on
}

func (d requestDigests) match(r receipt) bool { return r.Changes == d.own }

func (box *receiptOutbox) digests(sent *draft) (d requestDigests, err error) {
	if d.own, err = box.digest(box.Request.Name, box.changes(sent.edits)); err != nil {
		return d, err
	}
	d.unnamed = d.own
	if box.Request.Name != "" {
		d.unnamed, err = box.digest("", box.changes(sent.edits))
	}
	d.terms = d.own
	if x := sent.request.Intent.Exclusions; x != nil && sent.dependsOnExclusions() {
		d.terms = object.Sum(fmt.Appendf(nil, "%s %q %q", d.own, x.Patterns, x.Files))
	}
	if r := box.reversal; r != nil && r.Amend != nil {
		d.terms = object.Sum(fmt.Appendf(nil, "%s %q %q", d.own, r.AmendIn, r.AmendText))
	}
	return d, err
}

// digest leaves out the message, the base and the files' times, which a script
// works out afresh when it retries.
func (box *receiptOutbox) digest(name string, all changes) (object.ID, error) {
	terms := fmt.Sprintf("%s %q\n", cmp.Or(box.revertKey, "0"), name)
	if box.Request.Sync {
		terms += fmt.Sprintf("sync %q\n", box.Request.Scope)
	}
	if r := box.Request; r.Stage != "" || r.FromStage.Name != "" {
		terms += fmt.Sprintf("stage %q from %q\n", r.Stage, r.FromStage)
	}
	return digestChanges(terms+box.Copies.Digest(), all)
}

func digestChanges(terms string, all changes) (object.ID, error) {
	hash := sha256.New()
	hash.Write([]byte(terms))
	var encoded []byte
	for change, err := range all {
		if err != nil {
			return object.ID{}, err
		}
		change.New.Stamp = 0
		encoded = manifest.AppendChange(encoded[:0], change)
		hash.Write(encoded)
	}
	return object.ID(hash.Sum(nil)), nil
}

// settleOrphans settles the receipts in dir whose runs are gone. If one of this request
// has landed, it adopts that receipt and returns it. It also reads the
// receipts of this machine's other keys, which it can't settle.
func (box *receiptOutbox) settleOrphans(ctx context.Context, dir string, digests requestDigests, head uint64) (none receipt, _ error) {
	box.superseded = nil
	requests := filepath.Dir(dir)
	files, err := fs.Glob(os.DirFS(requests), "*/*.json")
	if err != nil {
		return none, err
	}
	for _, file := range files {
		lock := flock.New(filepath.Join(requests, file), flock.SetFlag(os.O_RDONLY))
		var r receipt
		orphan, err := lock.TryLock()
		if orphan && filepath.Dir(lock.Path()) == dir {
			r, err = box.settleReceipt(ctx, lock.Path(), digests, head)
		} else if orphan {
			r, err = box.readOtherKeysReceipt(lock.Path(), digests, head)
		}
		if err == nil && r.Landed != nil && digests.match(r) {
			box.own = lock
			box.adopted = true
			return r, nil
		}
		_ = lock.Close()
		if err == nil {
			err = box.refuseUndoingOwnRevert(r)
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) { // its run has just finished
			return none, err
		}
		if r.Changes == digests.unnamed || digests.match(r) {
			box.superseded = append(box.superseded, lock.Path())
		}
	}
	return none, nil
}

const publishAnew = "to publish them anew, give a new --id"

// settleReceipt returns the zero receipt for one that it has removed.
func (box *receiptOutbox) settleReceipt(ctx context.Context, path string, digests requestDigests, head uint64) (r receipt, _ error) {
	if err := durable.ReadJSON(path, &r); err != nil {
		return r, err
	}
	if r.Format != receiptFormat {
		return r, fmt.Errorf("%s has format %d, which this slipway cannot read", path, r.Format)
	}
	retry := digests.match(r)
	if retry && r.precedesRecovery(head) {
		r.Landed = nil
	}
	mayBeDropped := retry && r.Landed != nil && r.Landed.Staged != nil
	if r.Landed == nil && !r.Unknown || mayBeDropped {
		switch outcome, applied, err := box.Settle(ctx, r.Request, ""); {
		case errors.Is(err, control.ErrForgotten):
			r.Unknown = r.Landed == nil
		case err != nil:
			return r, err
		case !applied:
			return receipt{}, os.Remove(path)
		default:
			r.Landed = &outcome
		}
		if err := durable.WriteJSON(path, r); err != nil {
			return r, err
		}
	}
	if retry && r.Unknown && box.Request.Name == "" { // the origin knows a name for longer
		return r, errors.New(`an interrupted run may have published these changes, long ago or before a recovery; check "slipway log", and ` + publishAnew)
	}
	return r, nil
}

// readOtherKeysReceipt returns the zero receipt for one of another repository.
func (box *receiptOutbox) readOtherKeysReceipt(path string, digests requestDigests, head uint64) (r receipt, _ error) {
	if err := durable.ReadJSON(path, &r); err != nil {
		return receipt{}, err
	}
	if r.Repository != workcopy.ShortHash(box.Repo.RootKey) {
		return receipt{}, nil
	}
	if box.job != "" && r.Job == box.job && digests.match(r) { // an earlier run of this job, whose name the origin knows
		r.Landed = nil
		return r, nil
	}
	if (r.Landed == nil || r.precedesRecovery(head)) && digests.match(r) {
		return r, fmt.Errorf(`an interrupted run with the key of %q may have published these changes; run this with that key, or check "slipway log", and %s`,
			r.Publisher, publishAnew)
	}
	return r, nil
}

func (box *receiptOutbox) remove(_ *workcopy.Edits, applied bool) error {
	defer box.unlock()
	if box.own == nil || (box.adopted && !applied) {
		return nil
	}
	paths := []string{box.own.Path()}
	if applied {
		paths = slices.Concat(box.superseded, paths)
	}
	for _, path := range paths {
		if err := errors.Join(os.RemoveAll(path), durable.SyncDir(filepath.Dir(path))); err != nil {
			return err
		}
	}
	return nil
}

func (box *receiptOutbox) repeated(_ context.Context, edits *workcopy.Edits, _ uint64) error {
	return box.remove(edits, false)
}

func (box *receiptOutbox) unlock() {
	if box.own != nil {
		_ = box.own.Close() // exiting unlocks it too
		box.own = nil
		box.adopted = false
	}
}
