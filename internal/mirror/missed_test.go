package mirror

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/dropped"
	"github.com/harborline/slipway/internal/store"
)

// recoverAt abandons the versions after kept.
func (u *upstream) recoverAt(kept uint64) {
	u.online = newSigner(u.T, "online")
	check(u.T, u.board.PostKeyList(must(u.offline.SignKeyList(u.board.Chain().Latest().Recover(u.online.Public(), kept)))))
	u.head.Version = trust.EpochSize
}

func TestAMirrorWithNoCheckpointSavesWhatARecoveryMissed(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		m := start(t, c)
		kept := u.publish(files{"a": []byte("one")})
		m.await(kept)
		m.await(u.publish(files{"a": []byte("missed")}))
		u.recoverAt(kept)
		m.await(u.publish(files{"a": []byte("one")}))
		eventually(t, "a tar", func() bool { return len(dropped.Tars(c.Data)) == 1 })
	})
}

func TestAMirrorSavesAllThatIsSoundOfWhatARecoveryMissed(t *testing.T) {
	for name, c := range map[string]struct {
		version          int // of the three, from 0
		folder           string
		want             map[string]string
		deleted, damaged string
	}{
		"a folder of the last version": {2, "dir", map[string]string{"dir/first": "2", "top": "3"}, "gone\x00", "dir/\x00"},
		"the top of the last version":  {2, "", map[string]string{"dir/first": "2"}, "", "./\x00"},
		"a folder of the kept version": {0, "dir", map[string]string{"dir/kept": "1", "dir/first": "2", "dir/second": "3", "top": "3"}, "gone\x00", "dir/\x00"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, u *upstream) {
				settings := u.config()
				m := start(t, settings)
				var roots []trust.SignedRoot
				for _, change := range []files{
					{"dir/kept": []byte("1"), "gone": []byte("1")},
					{"dir/first": []byte("2")},
					{"dir/second": []byte("3"), "top": []byte("3"), "gone": nil},
				} {
					m.await(u.publish(change))
					roots = append(roots, u.head)
				}
				listing := must(manifest.Tree{Nodes: u.store.Nodes(), Root: roots[c.version].Tree}.Folder(t.Context(), c.folder))
				m.stop()
				stored := must(u.store.Record(listing, nil)).Data
				rotInPacks(t, filepath.Join(settings.Data, store.DirName), stored)
				rotInPacks(t, u.storeDir, stored) // or the mirror would mend it

				u.recoverAt(roots[0].Version)
				u.head.Tree = object.ID{}
				recovered := u.publish(files{"other": []byte("4")})
				m = start(t, settings)
				m.await(recovered)
				eventually(t, "a tar", func() bool { return len(dropped.Tars(settings.Data)) == 1 })
				time.Sleep(11 * time.Minute) // for the second try
				if m.awaitsSaving(roots[2].Version) {
					t.Error("the version is never freed")
				}
				name := dropped.Tars(settings.Data)[0]
				if got := filesInTar(t, name); !maps.Equal(got, c.want) {
					t.Errorf("the tar has %q, want %q", got, c.want)
				}
				for suffix, want := range map[string]string{dropped.DeletedSuffix: c.deleted, dropped.DamagedSuffix: c.damaged} {
					if got := string(must(os.ReadFile(name + suffix))); got != want {
						t.Errorf("%s lists %q, want %q", suffix, got, want)
					}
				}
			})
		})
	}
}

// rotInPacks flips a bit of an object that a store's folder has.
func rotInPacks(t *testing.T, dir string, stored []byte) {
	t.Helper()
	for _, name := range must(filepath.Glob(filepath.Join(dir, "*", "*.pack"))) {
		pack := must(os.ReadFile(name))
		if at := bytes.Index(pack, stored); at >= 0 {
			pack[at+len(stored)/2] ^= 1
			check(t, os.WriteFile(name, pack, 0o600))
			return
		}
	}
	t.Fatal("no pack has the object")
}

func filesInTar(t *testing.T, name string) map[string]string {
	found := map[string]string{}
	for archive := tar.NewReader(bytes.NewReader(must(os.ReadFile(name)))); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return found
		}
		check(t, err)
		if header.Typeflag == tar.TypeReg {
			found[header.Name] = string(must(io.ReadAll(archive)))
		}
	}
}
