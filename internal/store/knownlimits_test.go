package store

import (
	"errors"
	"syscall"
	"testing"

	"github.com/harborline/slipway/internal/store/catalog"
	"github.com/harborline/slipway/internal/testbug"
)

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
