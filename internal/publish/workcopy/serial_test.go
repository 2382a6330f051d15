package workcopy

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/control"
)

func TestALinkMayBePointedBackOnlyAtALaterRecord(t *testing.T) {
	send := func(t *testing.T, c *Copy) {
		edits, err := scan(t, c, Scan{})
		check(t, errors.Join(err, c.Sending(control.Ticket{ID: "id", Version: 1}, edits, false)))
	}
	settle := func(t *testing.T, c *Copy, landed bool) {
		check(t, c.Resume(t.Context(), func(context.Context, string, string) (control.Outcome, bool, error) {
			return control.Outcome{}, landed, nil
		}))
	}
	// Slot a has published, and then slot b through the link.
	for name, test := range map[string]struct {
		then    func(t *testing.T, a, b *Copy)
		refused bool
	}{
		"a's folder gets a later time": {func(t *testing.T, a, _ *Copy) {
			check(t, os.Chtimes(a.dir, time.Time{}, time.Now().Add(time.Hour)))
		}, true},
		"a publishes":            {func(t *testing.T, a, _ *Copy) { send(t, a); settle(t, a, true) }, false},
		"a's publish is refused": {func(t *testing.T, a, _ *Copy) { send(t, a); settle(t, a, false) }, true},
		"a's publish is settled after b has sent another": {func(t *testing.T, a, b *Copy) { send(t, a); send(t, b); settle(t, a, true) }, true},
		"neither has a serial": {func(t *testing.T, a, b *Copy) {
			drop := func(l *label) { l.Serial = 0 }
			check(t, errors.Join(a.relabel(drop), b.relabel(drop)))
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			write(t, "a/f", "b/f")
			check(t, os.Symlink("b", "link"))
			openTree := func(tree string) *Copy {
				c, err := Open(t.Context(), Options{StateDir: "state", Tree: tree})
				check(t, err)
				return c
			}
			a, b := openTree("a"), openTree("link")
			for _, c := range []*Copy{a, b} {
				send(t, c)
				settle(t, c, true)
			}
			test.then(t, a, b)
			a.Close()
			b.Close()

			check(t, errors.Join(os.Remove("link"), os.Symlink("a", "link")))
			c := openTree("link")
			defer c.Close()
			if err := c.Follow(t.Context()); errors.Is(err, ErrTwoRecords) != test.refused {
				t.Errorf("got %v", err)
			}
		})
	}
}
