package publish

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/durable"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/workcopy"
)

const receiptFormat = 1

// A receipt is the saved request of a publish that has no working copy. A later
// run knows itself for a retry by having the same changes. While its own run
// lives, a receipt's file is locked.
type receipt struct {
	Format  int       `json:"format"`
	Request string    `json:"request"`
	Changes object.ID `json:"changes"`
	// Landed is set by a later run with other changes, for the retry yet to come.
	Landed *control.Outcome `json:"landed,omitempty"`
}

// receiptOutbox keeps a receipt in requests/PUBLISHER/ in the state folder.
type receiptOutbox struct {
	*Publisher
	own *flock.Flock
	// adopted marks an earlier run's receipt, which stays until its outcome is reported.
	adopted bool
}

// runOnce publishes a source that has no record.
func (p *Publisher) runOnce(ctx context.Context, read source) error {
	box, err := p.newReceiptOutbox()
	if err != nil {
		return err
	}
	defer box.unlock()
	return p.run(ctx, read, box)
}

func (p *Publisher) newReceiptOutbox() (*receiptOutbox, error) {
	return &receiptOutbox{Publisher: p}, durable.MkdirAll(p.StateDir, 0o700)
}

func (box *receiptOutbox) save(ctx context.Context, ticket control.Ticket, edits *workcopy.Edits) (*control.Outcome, error) {
	digest, err := box.digest(edits)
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
	if earlier, err := box.settleOrphans(ctx, dir, digest); earlier != nil || err != nil {
		return earlier, err
	}
	path := filepath.Join(dir, workcopy.ShortHash(ticket.ID)+".json")
	if err := durable.WriteJSON(path, receipt{Format: receiptFormat, Request: ticket.ID, Changes: digest}); err != nil {
		return nil, err
	}
	box.own = flock.New(path)
	return nil, box.own.Lock()
}

// digest leaves out the message, the base and the files' times, which a script
// works out afresh when it retries.
func (box *receiptOutbox) digest(edits *workcopy.Edits) (object.ID, error) {
	hash := sha256.New()
	fmt.Fprintf(hash, "%s %q\n", cmp.Or(box.intent, "0"), box.Request.Name)
	if box.Request.Sync {
		fmt.Fprintf(hash, "sync %q\n", box.Request.Scope)
	}
	var encoded []byte
	for change, err := range box.changes(edits) {
		if err != nil {
			return object.ID{}, err
		}
		change.New.Stamp = 0
		encoded = manifest.AppendChange(encoded[:0], change)
		hash.Write(encoded)
	}
	return object.ID(hash.Sum(nil)), nil
}

// settleOrphans settles the receipts whose runs are gone. If one with the given
// digest has landed, it adopts that receipt and returns its outcome.
func (box *receiptOutbox) settleOrphans(ctx context.Context, dir string, digest object.ID) (*control.Outcome, error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".json" {
			continue
		}
		lock := flock.New(filepath.Join(dir, file.Name()), flock.SetFlag(os.O_RDONLY))
		var r receipt
		orphan, err := lock.TryLock()
		if orphan {
			r, err = box.settleReceipt(ctx, lock.Path(), digest)
		}
		if err == nil && r.Landed != nil && r.Changes == digest {
			box.Logger.Warn("an interrupted run had already published these changes; to publish them anew, run this again", "version", r.Landed.Version)
			box.own = lock
			box.adopted = true
			return r.Landed, nil
		}
		_ = lock.Close()
		if err != nil && !errors.Is(err, os.ErrNotExist) { // its run has just finished
			return nil, err
		}
	}
	return nil, nil
}

func (box *receiptOutbox) settleReceipt(ctx context.Context, path string, digest object.ID) (r receipt, _ error) {
	if err := durable.ReadJSON(path, &r); err != nil || r.Landed != nil {
		return r, err
	} else if r.Format != receiptFormat {
		return r, fmt.Errorf("%s has format %d, which this slipway cannot read", path, r.Format)
	}
	outcome, applied, err := box.Settle(ctx, r.Request)
	switch {
	case errors.Is(err, control.ErrForgotten) && r.Changes == digest:
		return r, errors.Join(errors.New(`these changes may have been published long ago; check "slipway log", and run this again to publish them anew`), os.Remove(path))
	case err != nil && !errors.Is(err, control.ErrForgotten):
		return r, err
	case !applied:
		return r, os.Remove(path)
	}
	r.Landed = &outcome
	if r.Changes == digest {
		return r, nil
	}
	return r, durable.WriteJSON(path, r)
}

func (box *receiptOutbox) remove(_ *workcopy.Edits, applied bool) error {
	defer box.unlock()
	if box.own == nil || (box.adopted && !applied) {
		return nil
	}
	return errors.Join(os.Remove(box.own.Path()), durable.SyncDir(filepath.Dir(box.own.Path())))
}

func (box *receiptOutbox) unlock() {
	if box.own != nil {
		_ = box.own.Close() // exiting unlocks it too
		box.own = nil
		box.adopted = false
	}
}
