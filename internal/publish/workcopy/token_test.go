package workcopy

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
)

// checkedOut returns a recorded working copy with a token.
func checkedOut(t *testing.T) (*Copy, tokens) {
	c := open(t, "a")
	commit(t, c, nil, "+a")
	none := c.NewEdits()
	defer none.Close()
	check(t, c.renewToken(writing, none))
	held, err := c.readTokens()
	check(t, err)
	return c, held
}

func TestACrashDuringARenewalIsNoRefill(t *testing.T) {
	for _, renamed := range []bool{false, true} {
		c, old := checkedOut(t)
		next := c.scope() + ".next"
		check(t, c.relabel(func(l *label) { l.NextToken = next }))
		if renamed {
			check(t, c.replaceTokens(old, next, writing))
		}
		write(t, "b")
		commit(t, c, nil, "+b")

		// A backup from that moment may have either token, and lacks b.
		for _, outdated := range []string{old[0], next} {
			current, err := c.readTokens()
			check(t, errors.Join(err, c.replaceTokens(current, outdated, writing)))
			if _, err := scan(t, c, Scan{}); !errors.Is(err, ErrRefused) {
				t.Errorf("renamed %v, then restored with %s: %v", renamed, outdated, err)
			}
		}
	}
}

func TestARenewalNamesTheNewTokenBeforeTheTreeHasIt(t *testing.T) {
	c, old := checkedOut(t)
	write(t, "b")
	edits, err := scan(t, c, Scan{})
	check(t, err)
	write(t, filepath.Join(pathlist.TokenDir, old[0]+"-unremovable", "x"))
	if err := c.renewToken(publishing, edits); err == nil {
		t.Fatal("the renewal went through")
	}
	if l, err := readLabel(c.dir); err != nil || l.NextToken == "" {
		t.Errorf("got %+v, %v", l, err)
	}
}

func TestARefillDuringTheScanIsRefused(t *testing.T) {
	c, _ := checkedOut(t)
	write(t, "b")
	_, err := scan(t, c, Scan{Build: func(_ string, content io.Reader, sink manifest.Sink) (manifest.Entry, error) {
		e, err := manifest.StreamFile(content, sink)
		return e, errors.Join(err, os.RemoveAll(pathlist.TokenDir))
	}})
	if !errors.Is(err, ErrRefused) {
		t.Errorf("got %v", err)
	}
}

func TestAPublishedTokenIsNotFetched(t *testing.T) {
	for path, fetched := range map[string]bool{
		".slipway-copy": false, ".slipway-copy/t": false, "sub/.slipway-copy/t": false, "sub/.slipway-copy.txt": true,
	} {
		incoming := NewEdits(t.TempDir())
		check(t, addIncoming(incoming, path, fileState{}, unknownFile))
		if incoming.Changed() != fetched {
			t.Errorf("%s is fetched: %v", path, !fetched)
		}
		incoming.Close()
	}
}
