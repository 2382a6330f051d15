package store

import (
	"bytes"
	"errors"
	"io/fs"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
)

func TestAnExtentKeepsNoPackFromCompaction(t *testing.T) {
	t.Parallel()
	s := open(t, spacious(plainFS()))
	defer kill(s)
	kept := noise(1, 10_000)
	publish(t, s, 1, build(t, files{"kept": kept, "dropped": noise(2, 60_000)}))
	publish(t, s, 2, build(t, files{"kept": kept}))
	locate := func() Extent {
		_, at, err := s.NewCursor(0).Locate(object.Sum(kept), nil)
		check(t, err)
		got := make([]byte, len(kept))
		if _, err := at.Pack.ReadAt(got, at.Offset); err != nil || !bytes.Equal(got, kept) {
			t.Fatalf("the extent holds other bytes: %v", err)
		}
		return at
	}
	before := locate()
	check(t, errors.Join(s.Expire(1), s.Collect(ctx)))
	_, err := before.Pack.ReadAt(make([]byte, 1), before.Offset)
	wantErr(t, err, fs.ErrClosed)
	locate()
}
