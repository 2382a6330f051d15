package mirror

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/store"
)

func TestLedgerOfManyPagesIsReadAsItWasSaved(t *testing.T) {
	t.Parallel()
	s, err := store.Open(t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	want := retentionState{UnservedFrom: 7}
	for version := range uint64(1000) {
		want.Ledger.Add(3*version+1, time.Hour)
		want.Ledger.Advance(time.Second)
	}
	saveErr := saveMeta(s, retentionKey, want) // in one piece, as release 0.5.0 has it
	for range 9 {
		pages, got, err := loadLedger(s)
		if err := errors.Join(saveErr, err); err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("read %d terms at %v, want %d at %v", len(got.Ledger.Terms), got.Ledger.Now, len(want.Ledger.Terms), want.Ledger.Now)
		}
		want.Ledger.Advance(8 * time.Minute)
		want.Ledger.Hold(301)
		for _, version := range want.Ledger.Due() {
			want.Ledger.Remove(version)
		}
		saveErr = pages.save(want)
	}
	if left, _ := s.Meta(pageKey(0)); left != nil {
		t.Error("the page of expired versions is still stored")
	}
}
