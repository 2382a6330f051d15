package trust

import (
	"errors"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
)

func TestOnlyARootThatARecoveryCutOffIsNoForgery(t *testing.T) {
	signer := func() Signer {
		secret, _, err := GenerateKey("k")
		return must(NewSigner(must(secret, err)))
	}
	offline, rotated, recovered, current := signer(), signer(), signer(), signer()
	first := FirstKeyList(repository, rotated.Public())
	second := first.Rotate(recovered.Public(), 5)
	chain := must(NewChain(repository, offline.Public()))
	for _, list := range []KeyList{first, second, second.Recover(current.Public(), 9)} {
		chain = must(chain.Extend(must(offline.SignKeyList(list))))
	}
	for _, test := range []struct {
		key     Signer
		version uint64
		want    error
	}{
		{recovered, 9, nil},
		{recovered, 10, ErrAbandoned},
		{recovered, 5, fail.ErrCorrupt},
		{recovered, EpochSize + 1, fail.ErrCorrupt},
		{rotated, 10, fail.ErrCorrupt},
		{current, 10, fail.ErrCorrupt},
	} {
		_, err := chain.OpenRoot(must(test.key.SignRoot(Root{Repository: repository, Version: test.version})).Note)
		if !errors.Is(err, test.want) || errors.Is(err, fail.ErrCorrupt) != errors.Is(test.want, fail.ErrCorrupt) {
			t.Errorf("version %d by %s: got %v, want %v", test.version, test.key, err, test.want)
		}
	}
}
