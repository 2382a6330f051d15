package mirror

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/testbug"
)

func TestKnownAFullMirrorTakesAVersionThatFitsOnceCompressed(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.DiskLimit = smallDisk
		m := start(t, c)
		m.await(u.publish(files{"base": noise(1, 2<<20)}))
		u.publish(files{"mistake": noise(2, 7<<20)}) // which never fits beside 1
		m.awaitFull()
		var text []byte
		for line := 0; len(text) < 9<<20; line++ {
			text = fmt.Appendf(text, "%d%s\n", line, bytes.Repeat([]byte(" word"), 200))
		}
		// A publisher compresses, and u.publish doesn't.
		must(manifest.BuildFile(bytes.NewReader(text), func(o object.Object) error { return u.store.Put(o.Compress()) }))
		newest := u.publish(files{"mistake": nil, "text": text})

		fresh := u.config()
		fresh.DiskLimit = smallDisk
		start(t, fresh).await(newest) // so the disk is large enough
		time.Sleep(15 * time.Minute)
		var fault error
		if served := m.version(); served != newest {
			fault = fmt.Errorf("it serves version %d of %d", served, newest)
		}
		testbug.Known(t, "new-full-mirror-keeps-target-that-never-fits", fault)
	})
}
