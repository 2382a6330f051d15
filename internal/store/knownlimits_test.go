package store

import (
	"errors"
	"syscall"
	"testing"

	"github.com/harborline/slipway/internal/store/catalog"
	"github.com/harborline/slipway/internal/testbug"
	"github.com/harborline/slipway/internal/trust"
)

func TestKnownPiecesThatArriveAfterTheOrderAreErased(t *testing.T) {
	t.Parallel()
	file := noise(7, 300_000)
	piece := file[:3000]
	for name, send := range map[string]func(*Store) error{
		"a patch": func(s *Store) error {
			return putAll(s, build(t, files{"patch": append([]byte("insert "), piece...)}))
		},
		"an upload that breaks off": func(s *Store) error { return s.Put(build(t, files{"file": file}).objects[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			s := open(t, onePack())
			defer kill(s)
			publish(t, s, 1, build(t, files{"file": file}))
			orders := []trust.Order{orderAgainst(t, file)}
			check(t, errors.Join(s.Withdraw(orders), s.Erase(ctx)))
			if packsHold(t, s, piece) {
				t.Fatal("the order erased nothing")
			}

			// The ballast keeps the pack from being worth compacting.
			other := noise(2, 3000)
			publish(t, s, 2, build(t, files{"ballast": noise(9, 12*len(file)), "other": other}))
			check(t, errors.Join(s.Lease("upload"), send(s), s.Release("upload"), s.Collect(ctx), s.Erase(ctx)))
			var fault error
			if packsHold(t, s, piece) {
				fault = errors.New("a pack holds a piece of the file")
			}

			check(t, errors.Join(s.Withdraw(append(orders, orderAgainst(t, other))), s.Erase(ctx)))
			if packsHold(t, s, piece) {
				t.Fatal("the piece outlasts a later takedown")
			}
			testbug.Known(t, "100-complied-with-bytes-in-a-pack", fault)
		})
	}
}

func TestKnownAStoreOpensWithABadSectorInItsCatalog(t *testing.T) {
	t.Parallel()
	options, tr := onePack(), release(t, 1)
	s := open(t, options)
	publish(t, s, 1, tr)
	check(t, s.Close())
	bad := &scratchedFS{FS: options.FS, name: catalog.FileName}
	bad.to.Store(512)
	options.FS = bad

	s, fault := openSized("/data/store", options.Options, options.minPack)
	if fault == nil {
		check(t, errors.Join(s.Collect(ctx), s.Close()))
	} else {
		wantErr(t, fault, syscall.EIO)
	}

	bad.to.Store(0) // the disk recovers, and nothing may have been lost
	s = open(t, options)
	defer kill(s)
	wantOnly(t, s, tr)
	testbug.Known(t, "088-bad-sector-or-lost-index", fault)
}
