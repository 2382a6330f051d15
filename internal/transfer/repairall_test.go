package transfer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// forgetful has lost the objects of an expired version.
type forgetful struct {
	*library
	lost map[object.ID]bool
}

func (f forgetful) Objects(ctx context.Context, ids []object.ID, wait time.Duration, each func(object.Record) error) error {
	return f.library.Objects(ctx, ids, wait, func(r object.Record) error {
		if f.lost[r.ID] {
			r = object.Record{ID: r.ID, Codec: object.Missing}
		}
		return each(r)
	})
}

// More objects are beyond repair than the store lists at once.
func TestObjectsThatNobodyHasHoldUpNoOthers(t *testing.T) {
	const oldFiles, newFiles = 17_000, 3000
	secret, _, err := trust.GenerateKey("test")
	check(t, err)
	signer, err := trust.NewSigner(secret)
	check(t, err)
	for name, harm := range map[string]func(pack string, size int64) error{
		"packs deleted": func(pack string, _ int64) error { return os.Remove(pack) },
		"packs zeroed":  func(pack string, size int64) error { return errors.Join(os.Truncate(pack, 0), os.Truncate(pack, size)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, dir := forgetful{newLibrary(t), map[object.ID]bool{}}, t.TempDir()
			s := openStore(t, dir)
			for i, count := range []int{oldFiles, newFiles} {
				files := map[string][]byte{}
				for file := range count {
					content := fmt.Appendf(nil, "%d of edition %d", file, i)
					files[fmt.Sprintf("%d/%d", file/100, file)] = content
					source.lost[object.Sum(content)] = i == 0
				}
				source.head, source.files = object.ID{}, map[string][]byte{}
				root, err := signer.SignRoot(trust.Root{
					Repository: "test", Version: uint64(i + 1), Tree: source.publish(1, files), Stamp: 1, Retention: 1e9, Publisher: "test",
				})
				check(t, err)
				check(t, errors.Join(Sync(t.Context(), s, source.pool(), root.Tree, SyncOptions{}), s.Commit(root)))
			}
			check(t, s.Close())
			packs, err := filepath.Glob(filepath.Join(dir, "packs", "*"))
			check(t, err)
			for _, pack := range packs {
				info, err := os.Stat(pack)
				check(t, err)
				check(t, harm(pack, info.Size()))
			}

			s = openStore(t, dir)
			_ = s.Verify(t.Context(), func(store.Problem) {}) // which finds the damage, as the scrub would
			err = RepairAll(t.Context(), s, poolOf(source), slog.New(slog.DiscardHandler))
			if incomplete, ok := errors.AsType[*fetch.IncompleteError](err); !ok || incomplete.Refusals != 1 {
				t.Fatalf("the repair gave %v", err)
			}
			source.checkCopy(s)
			_, _, err = s.AcquireWhole(2)
			check(t, err)
		})
	}
}
