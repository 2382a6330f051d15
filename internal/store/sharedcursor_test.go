package store

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

func TestASharedCursorReadsOnceWithinItsLimitAndObeysATakedown(t *testing.T) {
	t.Parallel()
	s := open(t, spacious(plainFS()))
	defer kill(s)
	first, second := noise(1, 3000), noise(2, 3000)
	publish(t, s, 1, build(t, files{"first": first, "second": second}))
	cursor := s.NewSharedCursor(4000, time.Hour)
	locate := func(content []byte) *byte {
		r, _, err := cursor.Locate(object.Sum(content), nil)
		if err != nil || !bytes.Equal(r.Data, content) {
			t.Fatalf("it gave other bytes: %v", err)
		}
		return &r.Data[0]
	}
	if once, again := locate(first), locate(first); once != again {
		t.Error("an object was read twice")
	}
	if once, again := locate(second), locate(second); once == again {
		t.Error("an object was kept beyond the limit")
	}
	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, first)}), s.Erase(ctx)))
	_, _, err := cursor.Locate(object.Sum(first), nil)
	wantErr(t, err, fail.ErrNotFound)
}
