package mirror

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/testbug"
)

func TestAKeylessMirrorOnARestoredSnapshotOffersNoOlderVersion(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		m := start(t, c)
		m.await(u.publish(files{"file": {1}}))
		m.stop()
		// A snapshot passes for the original, and under another path it has no mark, as after a reboot.
		snapshot := u.config()
		check(t, os.CopyFS(snapshot.Data, os.DirFS(c.Data)))
		check(t, disk.WriteIdentity(filepath.Join(snapshot.Data, store.DirName, identityFile)))
		m = start(t, c)
		m.await(u.publish(files{"file": noise(2, 1<<20)}))
		m.expect("/latest", http.StatusOK, []byte("2\n"))
		m.stop()

		u.refuseContent()
		var fault error
		if status, body := start(t, snapshot).get("/latest"); status == http.StatusOK {
			fault = fmt.Errorf("it had offered version 2, and offers %q", body)
		}
		testbug.Known(t, "050-restored-mirror-goes-back", fault)
	})
}
