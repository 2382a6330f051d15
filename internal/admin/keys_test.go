package admin

import (
	"path/filepath"
	"testing"

	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/testrepo"
	"github.com/harborline/slipway/internal/trust"
)

func TestARotationWithNoAnswerCountsUnlessTheOldKeyWentOn(t *testing.T) {
	dir := t.TempDir()
	if err := Init(dir, "test", []string{"127.0.0.1:1"}, DefaultRetention); err != nil {
		t.Fatal(err)
	}
	repo := testrepo.Must(config.LoadRepo(filepath.Join(dir, RepoFile)))
	root := testrepo.Must(loadRootKey(filepath.Join(dir, RootKeyFile), repo))
	first := testrepo.Must(repo.Chain())
	rotated, _, err := root.appendKeyList(first, func(key string) trust.KeyList { return first.Latest().Rotate(key, 7) })
	if err == nil {
		err = root.saveLists(first, rotated.Note(2))
	}
	if err != nil {
		t.Fatal(err)
	}
	for newest, lists := range map[uint64]uint64{3: 2, 7: 2, 8: 1} {
		if chain, err := root.withUnconfirmed(first, nil, func(*trust.Chain) uint64 { return newest }); err != nil || chain.Seq() != lists {
			t.Errorf("with version %d known: %d lists, %v", newest, chain.Seq(), err)
		}
	}
}
