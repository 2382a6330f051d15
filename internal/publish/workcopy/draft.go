package workcopy

import (
	"context"
	"errors"
	"os"

	"github.com/harborline/slipway/internal/base/durable"
)

// minDraft is the number of edits from which a draft saves noticeable time.
const minDraft = 200

// A draft is a copy's first record, written under another name while the origin
// decides its request. Nothing reads one that an earlier run left.
type draft struct {
	cancel context.CancelFunc
	done   chan struct{}
	err    error // set before done is closed
}

// startDraft begins on the saved edits, if they are many and there is no record.
func (c *Copy) startDraft(count uint64) {
	if count < minDraft || exists(c.file(recordName)) {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	d := &draft{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(d.done)
		d.err = c.writeDraft(ctx)
	}()
	c.draft = d
}

func (c *Copy) writeDraft(ctx context.Context) error {
	edits, err := c.load(publishing)
	if err != nil {
		return err
	}
	defer edits.Close()
	if err := os.RemoveAll(c.file(draftName)); err != nil {
		return err
	}
	return updateRecord(c.file(draftName), func(yield func(Edit, error) bool) {
		for e, err := range edits.all {
			if !yield(e, errors.Join(err, ctx.Err())) {
				return
			}
		}
	}, nil, byPublish)
}

// adoptDraft makes the draft the record.
func (c *Copy) adoptDraft() error {
	defer c.stopDraft()
	<-c.draft.done
	if c.draft.err != nil {
		return c.draft.err
	}
	if err := os.Rename(c.file(draftName), c.file(recordName)); err != nil {
		return err
	}
	return durable.SyncDir(c.dir)
}

func (c *Copy) stopDraft() {
	if c.draft != nil {
		c.draft.cancel()
		<-c.draft.done
		c.draft = nil
	}
}
