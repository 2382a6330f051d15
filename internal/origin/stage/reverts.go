package stage

import (
	"context"
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/origin/record"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A file that has been published and reverted leaves no entry, and so no stamp. Only the audit log tells of it.

func (l *landing) RevertedSince(path string) uint64 { return l.reverted[hashOf(path)] }

func (l *landing) ReadReverts(ctx context.Context, now state.Record) (reverted bool, _ error) {
	newest, known := l.recordRead, len(l.reverted)
	first := l.stage.Revisions[0]
	next := uint64(math.MaxUint64) // the revision that follows the act
	for act, err := range record.Backward(ctx, l.objects.Store, now) {
		if err != nil {
			return false, err
		}
		if number, own := strings.CutPrefix(act.Subject, l.stage.Name+"@"); own && act.Action == control.Staged {
			next, _ = strconv.ParseUint(number, 10, 64)
		}
		// The time is for a revision whose act a recovery has lost.
		if next <= first.Number || act.Time.Unix() < first.Time.Unix() || (act.Version != 0 && act.Version <= l.recordRead) {
			break
		}
		newest = max(newest, act.Version)
		if act.Action != control.Reverted {
			continue
		}
		if err := l.noteRevert(ctx, act, next); err != nil {
			return false, err
		}
	}
	l.recordRead = newest
	return len(l.reverted) > known, nil
}

func (l *landing) noteRevert(ctx context.Context, revert record.Version, nextRevision uint64) error {
	for path, err := range revert.AllPaths {
		if errors.Is(err, fail.ErrNotFound) { // the record has lost them
			return nil
		}
		if err != nil {
			return err
		}
		last, lands, err := l.Naming(ctx, string(path))
		if err != nil {
			return err
		}
		if lands && last < nextRevision {
			l.reverted[hashOf(string(path))] = revert.Version
		}
	}
	return nil
}
