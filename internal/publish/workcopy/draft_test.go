package workcopy

import (
	"context"
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/protocol/control"
)

func TestADraftBecomesTheRecordOnlyIfItsRequestLands(t *testing.T) {
	killed := func(landed bool) func(*Copy, *Edits) error {
		return func(c *Copy, _ *Edits) error {
			<-c.draft.done
			check(t, c.draft.err)
			c.draft = nil
			return c.Resume(t.Context(), func(context.Context, string, string) (control.Outcome, bool, error) {
				return control.Outcome{}, landed, nil
			})
		}
	}
	for name, test := range map[string]struct {
		end      func(*Copy, *Edits) error
		recorded bool
	}{
		"landed":             {(*Copy).Landed, true},
		"refused":            {func(c *Copy, _ *Edits) error { return c.Abandon() }, false},
		"killed, and landed": {killed(true), true},
		"killed, and lost":   {killed(false), false},
	} {
		t.Run(name, func(t *testing.T) {
			c := open(t)
			for i := range minDraft {
				write(t, fmt.Sprint(i))
			}
			edits, err := scan(t, c, Scan{})
			check(t, err)
			check(t, c.Sending(control.Ticket{ID: "id", Version: 1}, edits, false))
			check(t, test.end(c, edits))
			again, err := scan(t, c, Scan{})
			check(t, err)
			if want := map[bool]uint64{false: minDraft}[test.recorded]; again.edits.Load() != want || exists(c.file(draftName)) {
				t.Errorf("%d edits, want %d; a draft is left: %v", again.edits.Load(), want, exists(c.file(draftName)))
			}
		})
	}
}
