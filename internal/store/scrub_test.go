package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// Bad memory may change an object after it was hashed, and before its frame got a CRC.
func TestTheScrubFindsWrongBytesUnderARightCRC(t *testing.T) {
	disk := roomy(vfs.NewMem())
	s := open(t, disk)
	wrong := object.New(noise(1, 1000))
	wrong.ID = object.Sum(noise(2, 1000))
	wrong.CRC = wrong.Checksum() // as an earlier release could have stored it
	check(t, s.Put(wrong))
	check(t, s.scrub(t.Context(), unthrottled))
	if damaged, _ := s.Damaged(); !slices.Contains(damaged, wrong.ID) {
		t.Error("the scrub passed it")
	}
	check(t, s.Close())
	s = open(t, disk)
	defer s.Close()
	_, err := s.Record(wrong.ID, nil)
	wantErr(t, err, fail.ErrCorrupt)
}
