package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/pack"
)

func TestABitThatFlipsAfterTheHashIsNotGivenForItsCRC(t *testing.T) {
	text := func() object.Object { return object.New(bytes.Repeat([]byte("some text "), 100)) }
	received := func(o object.Object) object.Object {
		o, err := o.VerifyToStore(nil)
		check(t, err)
		return o
	}
	flip := func(o object.Object) object.Object {
		o.Data[len(o.Data)/2] ^= 1
		return o
	}
	for name, o := range map[string]object.Object{
		"received":                flip(received(text())),
		"received compressed":     flip(received(text().Compress())),
		"made here":               flip(text()),
		"before it is compressed": flip(received(text())).Compress(),
		"after it is compressed":  flip(received(text()).Compress()),
	} {
		t.Run(name, func(t *testing.T) {
			s := open(t, roomy(vfs.NewMem()))
			defer s.Close()
			err := s.Put(o)
			if err == nil {
				_, err = s.Record(o.ID, nil)
			}
			wantErr(t, err, fail.ErrCorrupt)

			check(t, s.Put(text()))
			_, err = s.Get(t.Context(), o.ID)
			check(t, err)
		})
	}
}

func TestABitThatFlipsDuringCompactionIsNotGivenForItsCRC(t *testing.T) {
	s := open(t, roomy(vfs.NewMem()))
	defer s.Close()
	o := object.New(noise(1, 1000))
	check(t, s.Put(o))
	_, err := s.scan(s.packs.get(1), func(item pack.Item) error {
		item.Data[0] ^= 1
		return s.move(item)
	})
	check(t, err)
	_, err = s.Record(o.ID, nil)
	wantErr(t, err, fail.ErrCorrupt)
}
