package mirror

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAServerWithADamagedIndexDeniesNoObject(t *testing.T) {
	simulateFleet(t, 1, func(t *testing.T, f *flotilla) {
		m, content := f.leaves[0], string(noise(1, 1000))
		version := f.Publish(map[string]string{"f": content})
		m.await(version)
		m.stop() // which writes the index out
		m.start(t).await(version)
		runs := testrepo.Must(filepath.Glob(filepath.Join(m.settings.Data, store.DirName, "index", "*.run")))
		if len(runs) == 0 {
			t.Fatal("the index is not on the disk")
		}
		for _, run := range runs {
			file := testrepo.Must(os.OpenFile(run, os.O_WRONLY, 0))
			_, err := file.Write(make([]byte, 64))
			check(t, errors.Join(err, file.Close()))
		}
		ids := []object.ID{object.Sum([]byte(content))}
		err := wire.NewClient(m.url, http.DefaultClient).Objects(t.Context(), ids, 0, func(r object.Record) error {
			if r.Codec == object.Missing {
				t.Error("it says that it lacks a sound object")
			}
			return nil
		})
		if err != nil && !strings.Contains(err.Error(), "cut short") { // as a reply is that leaves one out
			t.Errorf("one object that it can't look up fails the whole batch: %v", err)
		}
	})
}
